import numpy as np
import pytest
from scipy import sparse, stats

from fedmatch.synthetic.sampling import TABLE_SIZE, RandomStream, compute_exponential

STREAM = RandomStream("test")


def test_exponential_matches_numpy():
    values = np.linspace(-10, 10, 1001)
    np.testing.assert_allclose(compute_exponential(values), np.exp(values), rtol=1e-7)


def test_normal_columns_are_standardized_and_uncorrelated():
    values = np.hstack([STREAM.draw_normal(100_000, 3), STREAM.derive("other").draw_normal(100_000, 3)])
    np.testing.assert_allclose(values.mean(axis=0), 0, atol=0.015)
    np.testing.assert_allclose(np.cov(values.T), np.eye(6), atol=0.015)


def test_values_depend_on_the_row_id_and_not_on_the_position():
    row_ids = np.array([7, 2, 9])
    np.testing.assert_array_equal(STREAM.draw_uniform(row_ids, 4), STREAM.draw_uniform(10, 4)[row_ids])


@pytest.mark.parametrize(("rate", "effective_rate"), [(0, 0), (0.05, 0.05), (3, 3), (200, 200), (1e6, 600)])
def test_poisson_counts_follow_the_distribution(rate, effective_rate):
    counts = STREAM.draw_poisson(np.arange(50_000), np.full((50_000, 1), float(rate))).ravel()
    frequencies = np.cumsum(np.bincount(counts)) / len(counts)
    np.testing.assert_allclose(frequencies, stats.poisson.cdf(np.arange(len(frequencies)), effective_rate), atol=0.01)


def test_transcripts_follow_the_gene_tables_and_saturate():
    tables = np.array([np.repeat([0, 2, 2, 2], TABLE_SIZE // 4), np.full(TABLE_SIZE, 4)], np.uint16)
    program_counts = np.array([[0, 0], [0, 300]] + [[100, 1]] * 500, np.uint16)
    counts = sparse.csr_array(STREAM.draw_transcripts(np.arange(502), program_counts, tables, 5), (502, 5)).toarray()
    assert counts[:2].tolist() == [[0, 0, 0, 0, 0], [0, 0, 0, 0, 255]]
    np.testing.assert_allclose(counts[2:].mean(axis=0), [25, 0, 75, 0, 1], atol=0.7)
    assert counts[2:, 0].var() == pytest.approx(100 * 0.25 * 0.75, rel=0.2)
