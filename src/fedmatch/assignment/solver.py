"""Maximum-weight partial matching of integer vectors by dot product, with a duality certificate over all pairs."""

import math
from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment import schedule
from fedmatch.assignment.auction import Auction
from fedmatch.assignment.products import DIMENSION, MAX_NORM, pad_vectors
from fedmatch.assignment.refinement import center_prices, complete_matching, compute_pair_dots, rank_dots
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import freeze_array

VECTOR_NORM = 110  # Rounding 16 coordinates keeps it within `MAX_NORM`.
UNIT = VECTOR_NORM**2  # The dot product of a correlation of 1.
GAP_TOLERANCE = 1e-3
MAX_SIZE = 1_000_000
_EXTRA_PASS_COUNT, _EXTRA_ROUND_COUNT = 40, 100
_MAX_STALLED_PASS_COUNT = 4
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

    def rank_pairs(self) -> Array:
        """Return the indices of the pairs by descending dot product, and then by row."""
        return rank_dots(self.dots)


@compile_kernel
def _sum_squares(vectors: Array) -> Array:
    sums = np.empty(len(vectors), np.int64)
    for row in range(len(vectors)):
        total = 0
        for axis in range(vectors.shape[1]):
            total += vectors[row, axis] * vectors[row, axis]
        sums[row] = total
    return sums


def _compute_squared_norms(left: Array, right: Array) -> list[Array]:
    """Validate both sides and return the squared norms of their vectors."""
    squared_norms = []
    for name, vectors in (("left", left), ("right", right)):
        if vectors.dtype != np.int8 or vectors.ndim != 2:
            raise ValueError(f"{name} must be a 2-D int8 array, got {vectors.dtype} with shape {vectors.shape}")
        if len(vectors) > MAX_SIZE or not 1 <= vectors.shape[1] <= DIMENSION:
            raise ValueError(f"{name} has shape {vectors.shape}; it must be within ({MAX_SIZE}, 1 to {DIMENSION})")
        squared_norms.append(_sum_squares(freeze_array(vectors, np.int8)))
        if (largest := squared_norms[-1].max(initial=0)) > MAX_NORM**2:
            raise ValueError(f"{name} has a vector of norm {math.sqrt(largest):.0f}; the maximum is {MAX_NORM}")
    if left.shape[1] != right.shape[1]:
        raise ValueError(f"left and right must have the same dimension, got {left.shape[1]} and {right.shape[1]}")
    return squared_norms


def _certify_matching(auction: Auction, prices: Array, threshold: int) -> Assignment:
    """Return the auction's matching by entry, with a gap that is computed from the vectors and `prices` alone.

    The bound holds for every matching, so the auction continues without another scan while that can close the gap.
    """
    rows, columns = auction.rows, auction.columns
    row_duals = auction.compute_feasible_duals(prices).astype(np.int64) + auction.threshold - threshold
    column_duals = prices[columns.entries].astype(np.int64)
    gaps: list[float] = []
    for _ in range(_EXTRA_PASS_COUNT):
        partners = complete_matching(rows, columns, auction.threshold)
        row_entries = np.flatnonzero(partners >= 0).astype(np.int32)
        dots = compute_pair_dots(rows.index.vectors, columns.index.vectors, row_entries, partners[row_entries])
        gap = int(row_duals.sum()) + int(column_duals.sum()) - int(dots.sum()) + threshold * len(dots)
        mean_gap = gap / (UNIT * len(row_duals))
        gaps.append(mean_gap)
        if len(gaps) - gaps.index(min(gaps)) > _MAX_STALLED_PASS_COUNT:
            break
        unmatched_sum = int(row_duals[rows.get_partners() < 0].sum()) + columns.sum_active_duals()
        if not (0 < mean_gap - GAP_TOLERANCE < unmatched_sum / (UNIT * len(row_duals)) and auction.compute_excess()):
            break
        auction.run_passes(schedule.choose_settings(auction)._replace(round_count=_EXTRA_ROUND_COUNT))
    return Assignment(row_entries, partners[row_entries], dots, row_duals, column_duals, mean_gap)


def _run_until_certified(auction: Auction, threshold: int) -> Assignment:
    schedule.solve_approximately(auction)
    for repair_count in range(len(schedule.REPAIR_EXCESSES) + 1):
        if repair_count:
            schedule.repair_auction(auction, repair_count)
        result = _certify_matching(auction, center_prices(auction.rows, auction.columns), threshold)
        if result.mean_gap <= GAP_TOLERANCE:
            return result
    schedule.finish_exactly(auction)
    result = _certify_matching(auction, auction.columns.duals, threshold)
    if result.mean_gap <= GAP_TOLERANCE:
        return result
    raise RuntimeError(f"the mean duality gap is {result.mean_gap:.3g} after exact passes; expected {GAP_TOLERANCE}")


def solve_assignment(left: Array, right: Array, threshold: int) -> Assignment:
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
    vectors = [
        pad_vectors(sides[side].take(indices[side], axis=0), len(indices[side]), slice(None))
        for side in (smaller, larger)
    ]
    auction = Auction(vectors[0], vectors[1], limited_threshold)
    result = _run_until_certified(auction, threshold)
    for index, side, entries, side_duals in (
        (smaller, auction.rows, result.rows, result.row_duals),
        (larger, auction.columns, result.columns, result.column_duals),
    ):
        entry_indices = np.empty(len(side.duals), np.int32)
        entry_indices[side.entries] = ordered_indices = indices[index][side.order]
        pairs[index], duals[index][ordered_indices] = entry_indices[entries], side_duals
    positions = np.full(len(left), -1)
    positions[pairs[0]] = np.arange(len(pairs[0]))
    by_row = positions[positions >= 0]
    return Assignment(pairs[0][by_row], pairs[1][by_row], result.dots[by_row], duals[0], duals[1], result.mean_gap)
