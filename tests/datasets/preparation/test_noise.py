from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from scipy.optimize import brentq

from fedmatch.datasets.donor_weights import compute_donor_weights
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.noise import DonorNoise
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.datasets.sources.formats import open_source
from fedmatch.synthetic.sites import describe_pair
from fedmatch.synthetic.writer import write_site
from tests.datasets.preparation.fixtures import (
    cap_values,
    generate_counts,
    get_feature_names,
    pool_features,
    write_matrix,
)
from tests.datasets.preparation.test_pooling import DONORS, generate_values, prepare_values


def find_equal_weights(cell_counts):
    """Return weights of sum 1 that are equal, except where that would exceed 1.5 times a donor's share."""
    limits = 1.5 * cell_counts / cell_counts.sum()
    return np.minimum(limits, brentq(lambda weight: np.minimum(limits, weight).sum() - 1, 0, 1))


def compute_additions(values, clusters, donors, background, normals, signs):
    """Return each cell's `offset - d` of docs/preparation.md. Every intermediate has one element for each cell."""
    values = pd.Series(values)
    by_stratum = values.groupby([clusters, donors])
    counts, weights = by_stratum.transform("size"), by_stratum.size().groupby(level=0).transform(find_equal_weights)
    weights = weights[list(zip(clusters, donors, strict=True))].to_numpy()
    means = (values * weights / counts).groupby(clusters).transform("sum")
    deviations = by_stratum.transform("mean") - means
    variances = np.square(values - by_stratum.transform("mean")).groupby(clusters).transform("mean")
    levels = np.maximum(means - background, 0)
    gains = deviations.groupby(donors).transform("sum") / levels.groupby(donors).transform("sum")
    joint_gains = gains.fillna(0)
    for _ in range(3):
        mean_gains = (joint_gains * weights / counts).groupby(clusters).transform("sum")
        totals = (deviations + mean_gains * levels).groupby(donors).transform("sum")
        joint_gains = (totals / levels.groupby(donors).transform("sum")).fillna(0)
    residuals = deviations - gains.fillna(0) * levels
    errors = (residuals / (1 + counts * residuals**2 / (9 * variances))).fillna(0)
    donor_weights = np.bincount(donors, weights / counts * values.groupby(clusters).transform("size")) / len(values)
    scaled_signs = 2 * signs * donor_weights.max() / np.linalg.norm(donor_weights)
    terms = normals[donors] * weights * (2 * deviations - 1.25 * errors) / np.maximum(1 - weights, 0.5)
    offsets = (terms / counts).groupby(clusters).transform("sum")
    for donor in np.unique(donors):
        rows = donors == donor
        shares = pd.Series(weights * rows / counts).groupby(clusters).transform("sum")
        weight, effect = shares.mean(), gains.fillna(0)[rows].mean() * np.minimum(levels, 2 * levels[rows].mean())
        offsets += effect * (weight - shares + 2 * normals[donor] * (weight / (1 - weight) - shares / (1 - shares)))
        offsets += effect * 2 * scaled_signs[donor] * weight / (1 - weight)
        remainder = (joint_gains - gains.fillna(0))[rows].mean() * np.minimum(levels, 2 * levels[rows].mean())
        offsets += remainder * (weight - shares) * (1 + 2 * normals[donor])
    return (offsets - deviations).to_numpy()


def test_donors_weigh_the_same_unless_a_cell_would_exceed_its_limit():
    random = np.random.default_rng(0)
    counts = random.geometric(random.choice([0.9, 0.3, 0.01], (200, 7))) - 1
    counts[0], counts[1:, 0] = 0, counts[1:, 0] + 1
    weights = compute_donor_weights(counts, are_equal=True).cells
    assert np.isfinite(weights).all()
    shares = (weights * counts)[1:] / counts[1:].sum(axis=1, keepdims=True)
    np.testing.assert_allclose(shares, list(map(find_equal_weights, counts[1:])), atol=1e-9)
    assert (shares.max(axis=1) <= counts[1:].max(axis=1) / counts[1:].sum(axis=1) + 1e-9).all()


@pytest.mark.parametrize("value_scale", ["log", "scaled"])
def test_pool_means_follow_the_documented_formula(tmp_path, monkeypatch, value_scale):
    values = generate_values()
    values = (values - values.mean(axis=0)) / values.std(axis=0) if value_scale == "scaled" else values
    options = {"value_scale": value_scale, "min_metacell_donors": 3, "extra_genes": tuple(get_feature_names(30))}
    dataset = prepare_values(tmp_path, values, "rna", **options)
    no_noise = np.zeros(dataset.shared_metacell_count)
    monkeypatch.setattr("fedmatch.datasets.preparation.pooling.compute_noise", lambda *_: no_noise)
    plain = prepare_values(tmp_path, values, "rna", **options)
    rows = np.flatnonzero((metacells := dataset.find_contributing_metacells()) >= 0)
    metacells, donors = metacells[rows], dataset.restore_input_order(dataset.cell_donors)[rows]
    clusters = dataset.metacell_clusters[metacells]
    noise = DonorNoise(dataset.noise_secret, dataset.donor_names, dataset.feature_names, clusters, donors)
    for feature in range(4):
        means, background = plain.linkable_values[feature, metacells], dataset.feature_backgrounds[feature]
        pools = [means == mean for mean in np.unique(means) if mean != background]
        capped, expected = np.full(len(rows), background, float), means.copy()
        for pool in pools:
            capped[pool] = cap_values(values[rows[pool], feature])
        draws = noise.draw_normals(feature), noise.draw_signs(feature)
        additions = compute_additions(capped, clusters, donors, background, *draws)
        for pool in pools:
            expected[pool] = max((capped + additions)[pool].mean(), min(capped[pool].mean(), background))
        np.testing.assert_allclose(dataset.linkable_values[feature, metacells], expected, rtol=1e-5, atol=1e-7)
    assert np.mean(dataset.linkable_values != plain.linkable_values) > 0.8


def test_the_noise_keeps_the_scale_of_a_marker_gene_in_300_cells(tmp_path):
    write_site(describe_pair(300, 1, "balanced")[1], path := tmp_path / "rna.h5ad", thread_count=1)
    options = PrepareOptions("rna", donor_column="donor", min_metacell_donors=3, is_uncorrected=True)
    dataset = prepare_dataset(path, tmp_path / "dataset", options, thread_count=1)
    datasets = [replace(dataset, metacell_clusters=None)]
    datasets += [replace(dataset, noise_secret=bytes([index])) for index in range(100)]
    with open_source(path, "rna") as source:
        genes = np.array([source.feature_names.index("CD14")])
        means = np.vstack([pool_features(variant, source, genes).values for variant in datasets])
    is_monocyte = means[0] > means[0].max() / 2
    contrasts = means[:, is_monocyte].mean(axis=1) - means[:, ~is_monocyte].mean(axis=1)
    ratios = contrasts[1:] / contrasts[0]
    assert 0.5 < ratios.min() < 0.9
    assert 1.1 < ratios.max() < 1.5


SINGLE_DRAW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a dataset of 0.3.0 keeps its first draw")


@pytest.mark.parametrize("has_strict_floors", [True, pytest.param(False, marks=SINGLE_DRAW)])
@pytest.mark.parametrize("cell_count", [400, 1600])
def test_the_noise_of_four_unequal_donors_erases_no_marker_gene(tmp_path, cell_count, has_strict_floors):
    counts, types = generate_counts(cell_count, 300)
    values, donors = np.log1p(counts).astype(np.float32), np.arange(cell_count) % 4
    values[:, 0] = (types == 0) * np.log1p(np.random.default_rng(1).poisson(np.array([0.5, 1, 3, 9])[donors]))
    path = write_matrix(tmp_path, values, donor=donors.astype(str))
    options = PrepareOptions("rna", donor_column="donor", min_metacell_donors=3, is_uncorrected=True, value_scale="log")
    dataset = prepare_dataset(path, tmp_path / "dataset", options, thread_count=1)
    dataset = replace(dataset, has_strict_floors=has_strict_floors)
    datasets = [replace(dataset, metacell_clusters=None)]
    datasets += [replace(dataset, noise_secret=bytes([index])) for index in range(40)]
    with open_source(path, "rna") as source:
        means = np.vstack([pool_features(variant, source, np.array([0])).values for variant in datasets])
    levels = means[:, means[0] > means[0].max() / 2].mean(axis=1)
    ratios = levels[1:] / levels[0]
    assert 0.5 < ratios.min() < 0.9
    assert 1.1 < ratios.max() < 1.5


def test_draws_are_standard_normal_and_depend_only_on_the_secret_and_the_names():
    names = tuple(map(str, range(5000)))
    noise = DonorNoise(b"secret", names, ("CD4", "CD8A"), None, None)
    draws = noise.draw_normals(1)
    assert (draws.mean(), draws.std()) == pytest.approx((0, 1), abs=0.04)
    assert (noise._replace(donor_names=names[1:], feature_names=("CD8A",)).draw_normals(0) == draws[1:]).all()
    for other in (noise.draw_normals(0), noise.draw_normals(1, 1), noise._replace(secret=b"other").draw_normals(1)):
        assert abs(np.corrcoef(draws, other)[0, 1]) < 0.05


def test_signs_depend_on_the_set_of_donors():
    names = tuple(map(str, range(5000)))
    noise = DonorNoise(b"secret", names, ("CD4", "CD8A"), None, None)
    signs = noise.draw_signs(1)
    assert set(signs) == {-1, 1} and abs(signs.mean()) < 0.05
    assert (noise._replace(feature_names=("CD8A",)).draw_signs(0) == signs).all()
    others = [noise.draw_signs(0), noise.draw_signs(1, 1), noise._replace(secret=b"other").draw_signs(1)]
    for other in (*others, noise._replace(donor_names=names[:-1]).draw_signs(1)):
        assert abs(np.corrcoef(signs[: len(other)], other)[0, 1]) < 0.05


def test_difference_of_two_datasets_hides_a_removed_donor(tmp_path):
    effects = np.random.default_rng(6).normal(0, 0.3, (12, 300))
    values = (2 + np.log1p(generate_counts(len(DONORS), 300)[0]) + effects[DONORS]).astype(np.float32)
    genes = tuple(get_feature_names(300))
    options = PrepareOptions(
        "rna", donor_column="donor", min_metacell_donors=3, is_uncorrected=True, value_scale="log", extra_genes=genes
    )
    means = []
    for is_included in (DONORS >= 0, DONORS > 0):
        path = write_matrix(tmp_path, values[is_included], donor=DONORS[is_included].astype(str))
        dataset = prepare_dataset(path, path.with_suffix(""), options, thread_count=1, site_secret=b"secret")
        means.append(dataset.linkable_values[:, : dataset.shared_metacell_count].mean(axis=1))
        assert dataset.shared_cell_count > 0.9 * is_included.sum()
    assert np.corrcoef(values.mean(axis=0) - values[DONORS > 0].mean(axis=0), effects[0])[0, 1] > 0.9
    assert np.corrcoef(means[0] - means[1], effects[0])[0, 1] < 0.6
