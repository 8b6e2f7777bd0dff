import numpy as np
import pytest

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from tests.datasets.preparation.fixtures import (
    LINKABLE_GENES,
    cap_values,
    compute_purity,
    generate_counts,
    get_feature_names,
    get_members,
    prepare_file,
    prepare_matrix,
    write_matrix,
)


@pytest.mark.parametrize(("side", "feature_count"), [("protein", 8), ("protein", 100), ("rna", 6000)])
def test_metacells_partition_the_cells_by_type(tmp_path, side, feature_count):
    counts, labels = generate_counts(1003, feature_count)
    dataset = prepare_matrix(tmp_path, counts, side)
    assert (dataset.cell_count, dataset.metacell_count, dataset.value_scale) == (1003, 100, "counts")
    assert sorted(dataset.cell_order) == list(range(1003))
    assert dataset.min_metacell_size == np.diff(dataset.metacell_offsets).min() == 10
    assert compute_purity(dataset, labels) > 0.9
    assert dataset.neighbors.shape == (100, 15)
    assert dataset.read_cell_names().to_pylist() == [f"cell-{index}" for index in range(1003)]
    assert dataset.read_coordinates() is None


def test_metacell_count_and_size_follow_the_options(tmp_path):
    path = write_matrix(tmp_path, generate_counts()[0])
    assert prepare_file(path, metacell_count=23).metacell_count == 23
    dataset = prepare_file(path, min_metacell_size=37)
    assert (dataset.metacell_count, dataset.min_metacell_size) == (27, 37)


def test_metacell_components_are_the_means_of_cell_components(tmp_path):
    dataset = prepare_matrix(tmp_path, generate_counts(1000, 300)[0])
    cells = np.split(dataset.cell_components * dataset.component_scales, dataset.metacell_offsets[1:-1])
    np.testing.assert_allclose(dataset.metacell_components, [rows.mean(axis=0) for rows in cells], atol=1e-4)


@pytest.mark.parametrize("value_scale", ["log", "scaled"])
def test_transformed_genes_are_not_transformed_again(tmp_path, value_scale):
    counts, labels = generate_counts()
    values = np.log1p(counts)
    if value_scale == "scaled":
        values = (values - values.mean(axis=0)) / values.std(axis=0)
    dataset = prepare_matrix(tmp_path, values, "rna", extra_genes=tuple(get_feature_names(30)))
    assert dataset.value_scale == value_scale
    expected = [cap_values(values[rows]).mean(axis=0) for rows in get_members(dataset)]
    assert np.isclose(dataset.linkable_values.T, expected, atol=1e-5).mean() > 0.9  # The others are pooled.
    assert compute_purity(dataset, labels) > 0.9


def test_intensities_may_be_negative(tmp_path):
    counts, labels = generate_counts()
    intensities = counts * 30 + np.random.default_rng(1).normal(0, 20, counts.shape).astype(np.float32)
    assert intensities.min() < 0
    assert compute_purity(prepare_matrix(tmp_path, intensities, value_scale="intensities"), labels) > 0.9


def test_rna_keeps_only_linkable_and_extra_genes(tmp_path):
    dataset = prepare_matrix(tmp_path, generate_counts(400, 200)[0], "rna", extra_genes=("FEATURE7",))
    assert dataset.linkable_features == (*LINKABLE_GENES, "FEATURE7")
    assert dataset.linkable_values.shape == (5, 40)


def test_rna_without_linkable_genes_is_prepared(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.datasets.preparation.fixtures.LINKABLE_GENES", [])
    assert prepare_matrix(tmp_path, generate_counts(400, 200)[0], "rna").linkable_values.shape == (0, 40)


def test_empty_cells_count_towards_no_floor_and_no_mean(tmp_path):
    counts, _ = generate_counts(2000)
    is_empty = np.arange(2000) % 10 < 7
    counts[is_empty] = 0
    dataset = prepare_matrix(tmp_path, counts)
    assert (dataset.empty_cell_count, dataset.metacell_count) == (1400, 60)
    assert min(np.count_nonzero(~is_empty[rows]) for rows in get_members(dataset)) == 10
    assert is_empty[dataset.cell_order[-1400:]].all()
    assert not dataset.cell_components[-1400:].any()
    without_empty_cells = prepare_matrix(tmp_path, counts[~is_empty])
    np.testing.assert_allclose(dataset.linkable_values, without_empty_cells.linkable_values, atol=1e-5)


def test_constant_features_change_nothing(tmp_path):
    counts, _ = generate_counts()
    padded = np.hstack([counts, np.zeros((1000, 1), np.float32), np.full((1000, 1), 500, np.float32)])
    expected, actual = prepare_matrix(tmp_path, counts), prepare_matrix(tmp_path, padded)
    components = (dataset.restore_input_order(dataset.cell_components) for dataset in (actual, expected))
    np.testing.assert_allclose(*components, atol=2)
    assert not actual.linkable_values[-2:].any()


def test_duplicate_rows_count_towards_no_floor_and_no_mean(tmp_path):
    counts, _ = generate_counts(400)
    rows = np.concatenate([np.arange(400), np.repeat(np.arange(50), 9)])
    expected, actual = prepare_matrix(tmp_path, counts), prepare_matrix(tmp_path, counts[rows])
    np.testing.assert_array_equal(actual.linkable_values, expected.linkable_values)
    np.testing.assert_array_equal(actual.metacell_components, expected.metacell_components)
    assert [set(rows[members]) for members in get_members(actual)] == list(map(set, get_members(expected)))
    assert sorted(rows[actual.find_contributing_metacells() >= 0]) == list(range(400))


@pytest.mark.filterwarnings("ignore:Observation names are not unique")
def test_stored_cell_names_are_unique(tmp_path):
    names = ["a", "b", "a", *(f"é-{index}" for index in range(297))]
    dataset = prepare_file(write_matrix(tmp_path, generate_counts(300)[0], names))
    assert dataset.read_cell_names().to_pylist() == ["a", "b", "a-1", *names[3:]]


@pytest.mark.parametrize("side", ["protein", "rna"])
def test_feature_scaled_by_1000_keeps_the_components(tmp_path, side):
    counts, _ = generate_counts(feature_count=60)
    datasets = [prepare_matrix(tmp_path, counts * np.float32([factor] + [1] * 59), side) for factor in (1, 1000)]
    before, after = (dataset.cell_components[np.argsort(dataset.cell_order), :4] for dataset in datasets)
    residuals = np.linalg.lstsq(before.astype(float), after.astype(float))[1]
    assert residuals.sum() < 0.02 * np.square(after, dtype=float).sum()


def test_sample_of_sorted_input_covers_every_type(tmp_path, monkeypatch):
    monkeypatch.setattr("fedmatch.datasets.preparation.scan._MAX_MODEL_ENTRIES", 5000)
    monkeypatch.setattr("fedmatch.datasets.preparation.blocks._MAX_BLOCK_ROWS", 100)
    counts, labels = generate_counts(3000)
    order = np.argsort(labels)
    dataset = prepare_matrix(tmp_path, counts[order])
    assert compute_purity(dataset, labels[order]) > 0.97
    assert abs(dataset.metacell_components[:, 0].mean()) < 0.25 * dataset.metacell_components[:, 0].std()


def test_donor_correction_mixes_donors_within_types(tmp_path):
    counts, labels = generate_counts(3000)
    generator = np.random.default_rng(1)
    donors = generator.integers(4, size=3000)
    values = np.log1p(counts) + generator.uniform(0, 3, (4, 30))[donors]
    path = write_matrix(tmp_path, values, donor=donors.astype(str))
    stated = {"donor_column": "donor", "value_scale": "log", "is_uncorrected": True}
    assert compute_purity(prepare_file(path, "rna", correct_donors=False, **stated), donors) > 0.95
    for options in ({}, {"min_metacell_donors": 3}):
        dataset = prepare_file(path, "rna", **stated, **options)
        assert compute_purity(dataset, donors) < 0.7
        assert compute_purity(dataset, labels) > 0.95
        assert dataset.metacell_count > 150


def test_every_stage_reports_completion(tmp_path):
    progress = {}
    path = write_matrix(tmp_path, generate_counts()[0])
    prepare_dataset(
        path, tmp_path / "output", PrepareOptions("protein"), thread_count=2, report_progress=progress.__setitem__
    )
    assert len(progress) >= 5
    assert set(progress.values()) == {1.0}
