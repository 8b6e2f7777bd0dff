import numpy as np
import pytest

from fedmatch.numerics.sampling import draw_sample


@pytest.mark.parametrize("offset", [0.0, 0.37, 1.0])
@pytest.mark.parametrize(("row_count", "count"), [(1, 5), (40, 1000), (1000, 40)])
def test_a_systematic_sample_has_equal_steps_in_the_cumulative_weight(row_count, count, offset):
    weights = np.append(np.random.default_rng(0).integers(0, 4, row_count - 1, np.uint16), np.uint16(1))
    ends = np.cumsum(weights)
    expected = np.searchsorted(ends[:-1], (np.arange(count) + offset) * (ends[-1] / count), side="right")
    np.testing.assert_array_equal(draw_sample(weights, count, offset), expected)
