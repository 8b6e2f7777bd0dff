"""Maximum-weight partial matching of integer vectors by dot product, with a duality certificate over all pairs."""

import math
from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.auction import Auction
from fedmatch.assignment.tasks import ScanPool
from fedmatch.assignment.tiles import compute_dense_maxima

VECTOR_NORM = 2048
UNIT = VECTOR_NORM**2  # The dot product of a correlation of 1.
GAP_TOLERANCE = 1e-3
MAX_NORM = 2800  # Keeps every weight below 2**24, as scan keys require.
MAX_DIMENSION = 512
MAX_SIZE = 1_000_000
_MAX_SLACK = int(GAP_TOLERANCE * UNIT)
_EXCESS_SHARE = 0.35  # Of the tolerance; spent on ending the auction's slow tail.
_MAX_REPAIRS = 2
_FULL_MATCHING_MARGIN = UNIT // 64


@dataclass(frozen=True)
class Assignment:
    """A matching, sorted by row, and its certificate.

    The duals are non-negative and `row_duals[i] + column_duals[j] >= left[i] @ right[j] - threshold` for all pairs of
    nonzero vectors, so their sum is an upper bound on the objective of every matching.
    """

    rows: Array
    columns: Array
    dots: Array
    row_duals: Array
    column_duals: Array
    mean_gap: float  # The bound minus the objective, in correlation units per nonzero vector of the smaller side.


def _compute_squared_norms(left: Array, right: Array) -> list[Array]:
    """Validate both sides and return the squared norms of their vectors."""
    squared_norms = []
    for name, vectors in (("left", left), ("right", right)):
        if vectors.dtype != np.int16 or vectors.ndim != 2:
            raise ValueError(f"{name} must be a 2-D int16 array, got {vectors.dtype} with shape {vectors.shape}")
        if len(vectors) > MAX_SIZE or not 1 <= vectors.shape[1] <= MAX_DIMENSION:
            raise ValueError(f"{name} has shape {vectors.shape}; it must be within ({MAX_SIZE}, 1 to {MAX_DIMENSION})")
        squared_norms.append(np.einsum("ij,ij->i", vectors, vectors, dtype=np.int64))
        if (largest := squared_norms[-1].max(initial=0)) > MAX_NORM**2:
            raise ValueError(f"{name} has a vector of norm {math.sqrt(largest):.0f}; the maximum is {MAX_NORM}")
    if left.shape[1] != right.shape[1]:
        raise ValueError(f"left and right must have the same dimension, got {left.shape[1]} and {right.shape[1]}")
    return squared_norms


def find_best_dots(left: Array, right: Array) -> Array:
    """Return the exact maximum dot product of each row of `left` with the rows of `right`."""
    _compute_squared_norms(left, right)
    if len(right) == 0:
        raise ValueError("right has no rows")
    return compute_dense_maxima(left, right)


def _certify_matching(auction: Auction, feasible_duals: Array, threshold: int) -> Assignment:
    """Return the auction's matching by entry rank, with its gap computed from the vectors and the duals alone."""
    rows, columns = auction.rows, auction.columns
    partners = rows.state.partners[rows.entries]
    row_ranks = np.flatnonzero(partners >= 0)
    column_ranks = np.searchsorted(columns.entries, partners[row_ranks])
    left, right = rows.layout["vectors"].take(row_ranks, axis=0), columns.layout["vectors"].take(column_ranks, axis=0)
    dots = np.einsum("ij,ij->i", left, right, dtype=np.int32)
    row_duals = feasible_duals.astype(np.int64) + max(auction.settings.threshold - threshold, 0)
    column_duals = columns.duals[columns.entries].astype(np.int64)
    gap = int(row_duals.sum()) + int(column_duals.sum()) - int(dots.sum()) + threshold * len(dots)
    return Assignment(row_ranks, column_ranks, dots, row_duals, column_duals, gap / (UNIT * len(row_duals)))


def _run_until_certified(auction: Auction, threshold: int) -> Assignment:
    # Rounding weights down adds less than one quantum to a row's slack of epsilon.
    epsilon = (_MAX_SLACK + 1 - auction.settings.quantum) & -auction.settings.quantum
    # If the threshold was raised, an unmatched row adds the difference to the gap, so the auction has to finish.
    excess_share = _EXCESS_SHARE if auction.settings.threshold == threshold else 0
    auction.solve(epsilon, int(excess_share * epsilon * len(auction.rows.entries)))
    for attempt in range(_MAX_REPAIRS + 2):
        feasible_duals = auction.compute_feasible_duals()
        result = _certify_matching(auction, feasible_duals, threshold)
        if result.mean_gap <= GAP_TOLERANCE:
            return result
        if attempt < _MAX_REPAIRS:
            auction.repair_rows(feasible_duals, epsilon)
        elif attempt == _MAX_REPAIRS:
            auction.finish_exactly(epsilon)
    raise RuntimeError(f"the mean duality gap is {result.mean_gap:.3g} after exact passes; expected {GAP_TOLERANCE}")


def solve_assignment(left: Array, right: Array, threshold: int, *, pool: ScanPool | None = None) -> Assignment:
    """Maximise `sum(left[i] @ right[j] - threshold)` over one-to-one pairs, with a `mean_gap` of `GAP_TOLERANCE`.

    Zero vectors stay unmatched. The result is a pure function of `left`, `right` and `threshold`.
    """
    squared_norms, threshold = _compute_squared_norms(left, right), int(threshold)
    if abs(threshold) >= 1 << 31:
        raise ValueError(f"threshold must fit in 32 bits, got {threshold}")
    sides, indices = (left, right), [np.flatnonzero(values).astype(np.int32) for values in squared_norms]
    smaller, larger = (0, 1) if len(indices[0]) <= len(indices[1]) else (1, 0)
    duals, pairs = [np.zeros(len(side), np.int64) for side in sides], [np.zeros(0, np.int32) for _ in sides]
    max_dot = math.isqrt(int(squared_norms[0].max(initial=0)) * int(squared_norms[1].max(initial=0)))
    if max_dot == 0 or threshold >= max_dot:
        return Assignment(pairs[0], pairs[1], np.zeros(0, np.int32), duals[0], duals[1], 0.0)

    # All thresholds below every dot product have the same optimum, which matches the whole smaller side.
    limited_threshold = max(threshold, -max_dot - _FULL_MATCHING_MARGIN)
    vectors = [sides[side].take(indices[side], axis=0) for side in (smaller, larger)]
    auction = Auction(vectors[0], vectors[1], limited_threshold, pool)
    result = _run_until_certified(auction, threshold)
    for side, order, ranks, ranked_duals in (
        (smaller, auction.rows.order, result.rows, result.row_duals),
        (larger, auction.columns.order, result.columns, result.column_duals),
    ):
        ranked_indices = indices[side][order]
        pairs[side], duals[side][ranked_indices] = ranked_indices[ranks], ranked_duals
    by_row = np.argsort(pairs[0])
    return Assignment(pairs[0][by_row], pairs[1][by_row], result.dots[by_row], duals[0], duals[1], result.mean_gap)
