import numpy as np
import pytest

from fedmatch.numerics.residuals import COMPONENT_COUNT, encode_residuals, measure_variances
from tests.method.cell_reference import decode_residuals

OFFSETS = np.array([0, 10, 45, 100])


@pytest.mark.parametrize("component_count", [1, 13, 50])
def test_residuals_are_within_half_a_step(component_count):
    random = np.random.default_rng(0)
    cells = (100 * random.standard_t(3, (100, component_count))).astype(np.int16)
    centers, deviations = random.normal(size=(3, component_count)), random.uniform(0.5, 2, component_count)
    words = encode_residuals(cells, np.full(component_count, 0.01), OFFSETS, centers, deviations)
    expected = ((0.01 * cells - np.repeat(centers, np.diff(OFFSETS), axis=0)) / deviations)[:, :COMPONENT_COUNT]
    errors = (decode_residuals(words, deviations) / deviations)[:, :COMPONENT_COUNT] - expected
    assert (np.abs(errors) <= np.abs(expected).max(axis=1, keepdims=True) / 16 + 1e-5).all()


def test_variances_ignore_uncounted_cells_and_cap_the_farthest():
    cells, is_counted = np.random.default_rng(0).integers(-100, 100, (100, 5), np.int16), np.arange(100) % 7 > 0
    cells[[3, 14]] = 30_000
    variances = measure_variances(cells, np.full(5, 0.5), OFFSETS, is_counted)
    for actual, members in zip(variances, np.split(np.arange(100), OFFSETS[1:-1]), strict=True):
        values = 0.5 * cells[members[is_counted[members]]]
        squares = np.square(values - values.mean(axis=0))
        distances = squares.sum(axis=1, keepdims=True)
        weights = np.minimum(np.sort(distances, axis=0)[-2] / distances, 1)
        np.testing.assert_allclose(actual, (weights * squares).mean(axis=0), rtol=1e-5)
