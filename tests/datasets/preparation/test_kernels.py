import numpy as np
import pytest
from scipy.spatial.distance import cdist

from fedmatch.datasets.preparation.denoising import denoise_cells, fit_whitening
from fedmatch.datasets.preparation.graph import DonorPenalty, find_nearest_keys, find_neighbors
from fedmatch.datasets.preparation.partition import compute_centroids, partition_cells, refine_partition
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.elementary import apply_signed_log1p
from tests.datasets.preparation.fixtures import generate_counts, prepare_matrix


def test_signed_log1p_matches_numpy():
    magnitudes = np.geomspace(1e-9, 1e37, 10_000, dtype=np.float32)
    values = np.concatenate([magnitudes, -magnitudes])
    expected = np.sign(values) * np.log1p(np.abs(values))
    apply_signed_log1p(values)
    np.testing.assert_allclose(values, expected, rtol=1e-6, atol=1e-7)


@pytest.mark.parametrize("feature_count", [20, 300])
def test_leading_components_span_the_lapack_subspace(tmp_path, feature_count):
    values = np.log1p(generate_counts(500, feature_count)[0])
    dataset = prepare_matrix(tmp_path, values, "rna")
    expected = np.linalg.svd((values - values.mean(axis=0)) / values.std(axis=0), full_matrices=False)[0][:, :4]
    actual = np.linalg.qr(dataset.cell_components[np.argsort(dataset.cell_order), :4].astype(float))[0]
    assert np.linalg.svd(expected.T @ actual)[1].min() > 0.99


@pytest.mark.parametrize("point_count", [20, 513, 1300])
def test_neighbors_match_exhaustive_search(point_count):
    points = np.random.default_rng(0).normal(size=(point_count, 10))
    distances = cdist(points, points) + np.diag(np.full(point_count, np.inf))
    neighbors = find_neighbors(points, Workers(2))
    np.testing.assert_allclose(np.take_along_axis(distances, neighbors, 1), np.sort(distances)[:, :15], atol=0.02)


def test_approximate_neighbors_are_found_in_similar_tiles():
    points = (np.random.default_rng(0).normal(size=(4000, 3)) * 1000).astype(np.int16)
    order = partition_cells(points, 400, 10, Workers()).order
    expected = np.argsort(cdist(points[order], points[order]), axis=1)[:, 1:16]
    actual = find_neighbors(points[order], Workers(), searched_tile_count=10)
    assert (actual[:, :, None] == expected[:, None, :]).any(axis=2).mean() > 0.95


def test_too_few_points_are_refused():
    with pytest.raises(ValueError, match="15 rows are too few"):
        find_neighbors(np.eye(15), Workers())


def test_refinement_lowers_the_variance_and_keeps_the_sizes():
    points = (np.random.default_rng(0).normal(size=(2000, 8)) * 1000).astype(np.int16)
    partition = partition_cells(points, 150, 10, Workers())
    sizes = np.diff(partition.offsets)

    def compute_variance():
        return np.square(points - compute_centroids(points, partition)[partition.get_metacells(2000)]).mean()

    initial_variance = compute_variance()
    refine_partition(points, partition, Workers())
    assert compute_variance() < 0.95 * initial_variance
    assert sorted(partition.order) == list(range(2000))
    np.testing.assert_array_equal(np.diff(partition.offsets), sizes)


def test_nearest_keys_match_exhaustive_search():
    points, keys = np.split(np.random.default_rng(0).normal(size=(664, 10)), [600])
    distances = cdist(points, keys)
    actual = np.take_along_axis(distances, find_nearest_keys(points, keys, 6), 1)
    np.testing.assert_allclose(actual, np.sort(distances)[:, :6], atol=0.02)


@pytest.mark.parametrize("max_smoothed_cells", [3000, 1500])
def test_denoising_separates_overlapping_clusters(monkeypatch, max_smoothed_cells):
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._MAX_SMOOTHED_CELLS", max_smoothed_cells)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._LANDMARK_COUNT", 96)
    generator = np.random.default_rng(0)
    labels = generator.integers(10, size=3000)
    centers = generator.normal(size=(10, 40)) * 0.7
    points = ((centers[labels] + generator.normal(size=(3000, 40))) * 1000).astype(np.int16)

    def compute_label_agreement(coordinates):
        return (labels[find_neighbors(coordinates, Workers())] == labels[:, None]).mean()

    denoised, _ = denoise_cells(
        points, fit_whitening(points, Workers()), DonorPenalty(0.0, np.zeros(3000, np.int32)), Workers()
    )
    assert 1 - compute_label_agreement(denoised) < 0.5 * (1 - compute_label_agreement(points))


def test_identical_points_have_distinct_neighbors():
    neighbors = find_neighbors(np.zeros((30, 4)), Workers())
    assert all(len({row, *neighbors[row]}) == 16 for row in range(30))


@pytest.mark.parametrize("seed", range(20))
def test_partition_keeps_the_floor_on_degenerate_points(seed):
    generator = np.random.default_rng(seed)
    cell_count, min_size = generator.integers(600, 900), int(generator.integers(2, 30))
    metacell_count = int(generator.integers(20, cell_count // min_size + 1))
    points = generator.choice([-32767, 0, 32767], (cell_count, seed % 4 + 1), p=[0.01, 0.9, 0.09]).astype(np.int16)
    partition = partition_cells(points, metacell_count, min_size, Workers(2))
    assert sorted(partition.order) == list(range(cell_count))
    assert len(partition.offsets) == metacell_count + 1
    assert np.diff(partition.offsets).min() >= min_size


def test_denoising_keeps_a_type_apart_that_is_too_rare_for_a_landmark(monkeypatch):
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._MAX_SMOOTHED_CELLS", 2000)
    monkeypatch.setattr("fedmatch.datasets.preparation.denoising._LANDMARK_COUNT", 64)
    generator, is_rare = np.random.default_rng(0), np.arange(30_000) % 500 == 499
    points = generator.normal(size=(len(is_rare), 40))
    points[is_rare, :4] += 4
    points, penalty = (points * 1000).astype(np.int16), DonorPenalty(0.0, np.zeros(len(points), np.int32))

    def measure_separation(is_exact):
        denoised, _ = denoise_cells(points, np.eye(40), penalty, Workers(), is_exact=is_exact)
        return (denoised[is_rare, :4].mean() - denoised[~is_rare, :4].mean()) / 4000

    assert measure_separation(False) > 1.5 * measure_separation(True)
