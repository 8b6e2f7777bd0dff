import numpy as np
import pytest

from fedmatch.assignment.auction import Side
from fedmatch.assignment.pruning import EXACT_RADIUS_SCALE, ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner
from fedmatch.assignment.solver import UNIT
from fedmatch.synthetic.assignment import generate_clusters


@pytest.mark.parametrize(("dimension", "spread", "quantum"), [(2, 0.3, 1), (3, 0.01, 64), (16, 0.3, 8), (40, 1, 1)])
def test_exactly_pruned_scans_equal_a_dense_scan(dimension, spread, quantum):
    generator = np.random.default_rng(dimension)
    left, right = generate_clusters(generator, (700, 6000), dimension, spread=spread)
    rows, columns = Side(left, 0), Side(right, 1)
    prices = generator.integers(0, UNIT // 50, len(right)) & -quantum
    columns.duals[columns.entries] = prices
    settings = ScanSettings(UNIT // 2, quantum, EXACT_RADIUS_SCALE)
    weights = (left[rows.order].astype(float) @ right[columns.order].T.astype(float)).astype(int) - UNIT // 2
    scanner = Scanner(rows.index, columns.index)

    maxima = scanner.find_maxima(columns.duals, settings, rows.entries, np.zeros(len(left), np.int32))
    assert np.array_equal(maxima, (weights - prices).max(axis=1, initial=0))

    candidates, bounds = np.empty((len(left), 2 * CANDIDATE_COUNT), np.int32), np.empty(len(left), np.int32)
    scanner.find_candidates(columns.duals, settings, rows.entries, np.arange(700, dtype=np.int32), candidates, bounds)
    for row_weights, slots, bound in zip(weights & -quantum, candidates.reshape(700, 2, -1), bounds, strict=True):
        entries, candidate_weights = slots[:, slots[1] >= 0]
        ranks, scores = np.searchsorted(columns.entries, entries), row_weights - prices
        assert len(set(ranks)) == len(ranks)
        assert np.array_equal(candidate_weights, row_weights[ranks])
        assert scores[ranks].max(initial=0) == scores.max(initial=0)
        assert np.delete(scores, ranks).max() <= bound <= scores[ranks].min(initial=max(scores.max(), 0))
