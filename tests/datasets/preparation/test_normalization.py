import numpy as np
import pytest

from fedmatch.datasets.preparation.blocks import compress_matrix, expand_block
from fedmatch.datasets.preparation.normalization import fit_normalization, normalize_block


def normalize_markers(values, value_scale):
    block, marker_count = compress_matrix(values.astype(np.float32)), values.shape[1]
    normalization = fit_normalization([block], marker_count, "protein", value_scale)
    return expand_block(normalize_block(block, normalization, np.arange(marker_count)), marker_count)


@pytest.mark.parametrize("dropped_count", [0, 1])
def test_a_centered_log_ratio_is_normalized_like_the_logarithm(dropped_count):
    generator = np.random.default_rng(0)
    is_detected = generator.random((2000, 60)) < generator.uniform(0.2, 0.7, (2000, 1))
    logarithms = np.log1p(generator.lognormal(3, 1, is_detected.shape) * is_detected)
    ratios = logarithms - logarithms.mean(axis=1, keepdims=True)
    actual, expected = (normalize_markers(values[:, dropped_count:], "log") for values in (ratios, logarithms))
    np.testing.assert_allclose(actual, expected, atol=1e-3)


@pytest.mark.parametrize("total", [1, 100])
def test_genes_with_a_small_total_are_log_transformed(total):
    generator = np.random.default_rng(0)
    counts = generator.poisson(generator.lognormal(-0.5, 1.5, 1000), (200, 1000))

    def normalize_genes(values, value_scale):
        block = compress_matrix(values.astype(np.float32))
        return normalize_block(block, fit_normalization([block], 1000, "rna", value_scale), np.arange(1000)).values

    actual = normalize_genes(total * counts / counts.sum(axis=1, keepdims=True), "intensities")
    assert np.corrcoef(actual, normalize_genes(counts, "counts"))[0, 1] > 0.99


def test_block_of_one_feature_does_not_hold_the_memory_of_the_others():
    block = compress_matrix(np.ones((100, 1000), np.float32))
    normalization = fit_normalization([block], 1000, "rna", "counts")
    selected = normalize_block(block, normalization, np.array([7]))
    for array in (selected.features, selected.values):
        assert (array if array.base is None else array.base).size == 100
