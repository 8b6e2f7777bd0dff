import numpy as np
import pytest

from fedmatch.assignment.pruning import ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, create_request
from fedmatch.assignment.solver import UNIT
from fedmatch.assignment.state import Side
from fedmatch.synthetic.assignment import generate_clusters


@pytest.mark.parametrize(("dimension", "spread", "depth"), [(2, 0.3, 0), (3, 0.01, 64), (16, 0.3, UNIT), (40, 1, 9000)])
def test_exactly_pruned_scans_equal_a_dense_scan(dimension, spread, depth):
    generator = np.random.default_rng(dimension)
    left, right = generate_clusters(generator, (700, 6000), dimension, spread=spread)
    rows, columns = Side(left, 0), Side(right, 1)
    prices = generator.integers(0, UNIT // 50, len(right))
    columns.duals[columns.entries] = prices
    settings = ScanSettings(UNIT // 2, depth=depth)
    weights = (left[rows.order].astype(float) @ right[columns.order].T.astype(float)).astype(int) - UNIT // 2
    scanner = Scanner(rows.index, columns.index)
    hints = np.where(np.arange(700) < 400, columns.entries[(weights - prices).argsort(axis=1)[:, -3]], -1)
    request = create_request(rows.entries, hints)

    maxima = scanner.find_maxima(columns.duals, settings, request)
    assert np.array_equal(maxima, (weights - prices).max(axis=1, initial=0))

    candidates, bounds = np.empty((len(left), 2 * CANDIDATE_COUNT), np.int32), np.empty(len(left), np.int32)
    scanner.find_candidates(columns.duals, settings, request, np.arange(700, dtype=np.int32), candidates, bounds)
    for row_weights, slots, bound in zip(weights, candidates.reshape(700, 2, -1), bounds, strict=True):
        entries, candidate_weights = slots[:, slots[1] >= 0]
        ranks, scores = np.searchsorted(columns.entries, entries), row_weights - prices
        assert len(set(ranks)) == len(ranks)
        assert np.array_equal(candidate_weights, row_weights[ranks])
        assert scores[ranks].max(initial=0) == scores.max(initial=0)
        assert np.delete(scores, ranks).max() <= bound <= scores.max(initial=0)


def test_noise_gives_similar_queries_different_candidates_with_exact_weights():
    left, right = generate_clusters(np.random.default_rng(0), (128, 2048), 16, cluster_count=1, spread=0.003)
    rows, columns, distinct_counts = Side(left, 0), Side(right, 1), []
    request, outputs = create_request(rows.entries, rows.get_partners()), np.arange(128, dtype=np.int32)
    candidates, bounds = np.empty((128, 2 * CANDIDATE_COUNT), np.int32), np.empty(128, np.int32)
    for noise in (0, 2500):
        settings = ScanSettings(0, radius_scale=6, depth=30_000, noise=noise)
        Scanner(rows.index, columns.index).find_candidates(
            columns.duals, settings, request, outputs, candidates, bounds
        )
        targets, weights = np.hsplit(candidates, 2)
        expected = (rows.vectors[rows.entries, None].astype(int) * columns.vectors[targets]).sum(axis=2)
        assert np.array_equal(weights, expected)
        distinct_counts.append(len(np.unique(targets)))
    assert distinct_counts[1] > 5 * distinct_counts[0]
