import numpy as np
import pytest

from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner, ScanSettings
from fedmatch.assignment.solver import UNIT
from fedmatch.assignment.state import Side
from fedmatch.synthetic.assignment import generate_clusters


def create_sides(*arguments, **options):
    return [Side(np.pad(side, [(0, 0), (0, 16 - side.shape[1])])) for side in generate_clusters(*arguments, **options)]


@pytest.mark.parametrize("stride", [1, 37])
@pytest.mark.parametrize("threshold", [-UNIT, UNIT // 2])
@pytest.mark.parametrize(("dimension", "spread", "depth"), [(2, 0.3, 1), (3, 0.01, 9), (16, 0.3, UNIT), (16, 1, 30)])
def test_exactly_pruned_scans_equal_a_dense_scan(dimension, spread, depth, threshold, stride):
    generator = np.random.default_rng(dimension)
    rows, columns = create_sides(generator, (700, 6000), dimension, spread=spread)
    prices = columns.duals[columns.entries] = generator.integers(0, UNIT // 50, 6000)
    entries, scanner = rows.entries[::stride].copy(), Scanner(rows.index, columns.index)
    weights = rows.index.vectors[entries].astype(int) @ columns.index.vectors[columns.entries].T - threshold
    hints = np.where(entries < 400, columns.entries[(weights - prices).argsort(axis=1)[:, -3]], -1)

    maxima = scanner.find_maxima(columns.duals, ScanSettings(threshold), entries, hints)
    assert np.array_equal(maxima, (weights - prices).max(axis=1, initial=0))

    candidates = rows.state.candidates
    scanner.find_candidates(columns.duals, ScanSettings(threshold, depth=depth), entries, hints, candidates)
    assert np.array_equal(candidates.bounds[entries], maxima)
    for entry, row_weights, maximum in zip(entries, weights, maxima, strict=True):
        is_filled = candidates.weights[entry] > 0
        positions = np.searchsorted(columns.entries, candidates.targets[entry, is_filled])
        assert len(set(positions)) == len(positions)
        assert np.array_equal(candidates.weights[entry, is_filled], row_weights[positions])
        assert (row_weights - prices)[positions].max(initial=0) == maximum


def test_identical_queries_get_different_ones_of_many_equal_targets():
    rows, columns = create_sides(np.random.default_rng(0), (128, 2048), 16, cluster_count=1, spread=0)
    settings, candidates = ScanSettings(0, scale=4, depth=100), rows.state.candidates
    scanner = Scanner(rows.index, columns.index)
    scanner.find_candidates(columns.duals, settings, rows.entries, rows.get_partners(), candidates)
    assert len(np.unique(candidates.targets[rows.entries])) > 2 * CANDIDATE_COUNT
