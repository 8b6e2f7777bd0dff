import numpy as np
import pytest

from fedmatch.method.shard.coupling import Sample, couple_samples
from fedmatch.numerics.vectors import normalize_rows
from fedmatch.protocol.spec import Parameters


@pytest.mark.parametrize("sample_size", [5000, 10_000_000])
def test_a_sample_size_above_the_row_count_solves_the_same_assignment_as_all(sample_size):
    vectors = np.random.default_rng(0).standard_normal((2, 1000, 8), np.float32)
    samples = [Sample(normalize_rows(rows), np.ones(1000, np.uint16)) for rows in vectors]
    actual, expected = (couple_samples(samples, Parameters(sample_size=size), 7) for size in (sample_size, None))
    np.testing.assert_array_equal(actual.rows, expected.rows)
