"""Partial matchings of small problems of any dimension, by a forward auction on the stored matrix.

Prices start from 0 and rise in small steps, so this suits weights that are small after subtracting the costs.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.products import (
    BLOCK_SIZE,
    DIMENSION,
    MAX_DOT,
    MAX_SHIFT_COUNT,
    WIDTH,
    Integer,
    Ring,
    add_rows,
    compute_bias,
    compute_biases,
    create_ring,
    fill_values,
    pack_blocks,
    pad_vectors,
    raise_maxima,
    repeat_vector,
    store_vectors,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing

MAX_DENSE_DIMENSION = DIMENSION * (MAX_SHIFT_COUNT // WIDTH)
MAX_COST = 6000
"""The largest cost in magnitude. It keeps every difference of a dot product and a price within int16."""
EPSILON = 8
_EXCLUDED_PRICE = MAX_DOT + MAX_COST


class DenseMatching(NamedTuple):
    rows: Array
    columns: Array
    gap: int
    """The sum of feasible duals minus that of the pairs' weights; at most `EPSILON` for each pair."""


class _DenseSide(NamedTuple):
    costs: Array  # The duals plus the threshold, padded like the other side's matrix.
    partners: Array


@compile_borrowing
def _fill_dots(vectors: Array, blocks: Array, ring: Ring, dots: Array) -> None:
    slab_count = vectors.shape[1] // DIMENSION
    for first_row in range(0, len(vectors), 2):
        for half in range(2):
            bias = 0
            for slab in range(slab_count):
                values = vectors[first_row + half, slab * DIMENSION : (slab + 1) * DIMENSION]
                repeat_vector(ring, half, slab * WIDTH, values.view(np.uint16))
                bias += compute_bias(values)
            fill_values(dots[first_row + half], -bias)
        add_rows(blocks, ring.values, slab_count, dots[first_row], dots[first_row + 1])


@compile_borrowing
def _find_best_score(dots: Array, prices: Array) -> int:
    best = np.int16(-32768)
    for column in range(len(dots)):
        best = max(best, np.int16(dots[column] - prices[column]))
    return int(best)


@compile_borrowing
def _find_column(dots: Array, prices: Array, score: int) -> int:
    last = np.int16(0)
    for column in range(len(dots)):
        last = max(last, np.int16(column if np.int16(dots[column] - prices[column]) == np.int16(score) else 0))
    return int(last)


@compile_borrowing
def _find_best_scores(dots: Array, prices: Array, scores: Array) -> None:
    for row in range(len(scores)):
        scores[row] = _find_best_score(dots[row], prices)


@compile_borrowing
def _find_capped_maxima(dots: Array, caps: Array, maxima: Array) -> None:
    for row in range(len(maxima)):
        values, best = dots[row], np.int16(-MAX_DOT)
        for column in range(len(caps)):
            best = max(best, min(values[column], caps[column]))
        maxima[row] = best


@compile_borrowing
def _raise_price(dots: Array, prices: Array, best: int, floor: Integer, epsilon: Integer) -> int:
    """Bid for the column with the `best` score, and return it. The bidder keeps a score of at least `floor`."""
    column = _find_column(dots, prices, best)
    prices[column] = _EXCLUDED_PRICE
    prices[column] = dots[column] - max(_find_best_score(dots, prices) - epsilon, floor)
    return column


@compile_borrowing
def _run_pass(dots: Array, threshold: int, epsilon: int, bidders: _DenseSide, targets: _DenseSide) -> None:
    """Let the unmatched `bidders` with a positive dual bid, and those that they displace."""
    for first_entry in range(len(bidders.partners)):
        entry = np.int64(first_entry)
        while entry >= 0 and bidders.partners[entry] < 0 and bidders.costs[entry] > threshold:
            best = _find_best_score(dots[entry], targets.costs)
            if best <= 0:
                bidders.costs[entry] = threshold
                break
            target = _raise_price(dots[entry], targets.costs, best, np.int64(0), epsilon)
            bidders.costs[entry] = dots[entry, target] - targets.costs[target] + threshold
            bidders.partners[entry], targets.partners[target], entry = target, entry, np.int64(targets.partners[target])
            if entry >= 0:
                bidders.partners[entry], bidders.costs[entry] = -1, max(bidders.costs[entry], threshold + 1)


@compile_borrowing
def _release_rows(dots: Array, threshold: int, epsilon: int, rows: _DenseSide, columns: _DenseSide) -> None:
    """Unmatch the rows whose best score exceeds their dual by more than `epsilon`, and raise that dual."""
    for row, column in enumerate(rows.partners):
        cost = _find_best_score(dots[row], columns.costs) + threshold
        if cost > rows.costs[row] + (epsilon if column >= 0 else 0):
            rows.costs[row], rows.partners[row] = cost, -1
            if column >= 0:
                columns.partners[column] = -1


@compile_borrowing
def _place_bids(dots: Array, row_costs: Array, prices: Array, owners: Array) -> None:
    """A column never loses its last bidder, so the price of an unmatched one is still its cost."""
    for first_row in range(len(row_costs)):
        row = np.int64(first_row)
        while row >= 0:
            best = _find_best_score(dots[row], prices)
            if best <= row_costs[row]:
                break
            column = _raise_price(dots[row], prices, best, np.int64(row_costs[row]), np.int64(EPSILON))
            owners[column], row = row, np.int64(owners[column])


class DotMatrix:
    """The dot products of two non-empty int8 matrices of norms up to `MAX_NORM`; `right` has under 2**15 rows."""

    def __init__(self, left: Array, right: Array) -> None:
        row_count, column_count = self._shape = len(left), len(right)
        if left.shape[1] > MAX_DENSE_DIMENSION or column_count > (1 << 15) - BLOCK_SIZE:
            raise ValueError(f"the shapes {left.shape} and {right.shape} are too large for a stored matrix")
        left = pad_vectors(left, row_count + row_count % 2, slice(row_count))
        right = pad_vectors(right, column_count + -column_count % BLOCK_SIZE, slice(column_count))
        self._dots = allocate_aligned((len(left), len(right)), np.int16)
        _fill_dots(left, pack_blocks(right).ravel(), create_ring(), self._dots)

    def find_maxima(self, step: int) -> tuple[Array, Array]:
        """Return each row's maximum over every `step`-th column, and each column's over every `step`-th row."""
        row_count, column_count = self._shape
        caps, row_maxima = np.full(self._dots.shape[1], -MAX_DOT, np.int16), np.empty(row_count, np.int16)
        caps[:column_count:step] = MAX_DOT
        _find_capped_maxima(self._dots, caps, row_maxima)
        return row_maxima, self._dots[:row_count:step, :column_count].max(axis=0)

    def match_rows(self, row_costs: Array, column_costs: Array) -> DenseMatching:
        """Maximise the sum of the pairs' weights, which are the dot products minus the int16 costs."""
        prices, scores = allocate_aligned(self._dots.shape[1:], np.int16), np.empty_like(row_costs)
        prices[:], prices[: len(column_costs)] = _EXCLUDED_PRICE, column_costs
        owners = np.full(len(column_costs), -1, np.int32)
        _place_bids(self._dots, row_costs, prices, owners)
        _find_best_scores(self._dots, prices, scores)
        rows = owners[columns := np.flatnonzero(owners >= 0)]
        weights = self._dots[rows, columns].astype(np.int32) - row_costs[rows] - column_costs[columns]
        row_duals = np.maximum(scores.astype(np.int32) - row_costs, 0)
        column_duals = prices[: len(owners)].astype(np.int32) - column_costs
        return DenseMatching(rows, columns, int(row_duals.sum() + column_duals.sum() - weights.sum()))


def solve_densely(left: Array, right: Array, threshold: int, epsilons: tuple[int, ...]) -> list[tuple[Array, Array]]:
    """Return each side's duals and partners after forward and reverse passes with a falling epsilon."""
    forward, reverse, sides = DotMatrix(left, right)._dots, DotMatrix(right, left)._dots, []
    for size, padded_size in ((len(left), reverse.shape[1]), (len(right), forward.shape[1])):
        sides.append(_DenseSide(allocate_aligned((padded_size,), np.int16), np.full(size, -1, np.int32)))
        sides[-1].costs[:], sides[-1].costs[:size] = _EXCLUDED_PRICE, threshold
    rows, columns = sides
    for epsilon in epsilons:
        _release_rows(forward, threshold, epsilon, rows, columns)
        _run_pass(forward, threshold, epsilon, rows, columns)
        _run_pass(reverse, threshold, epsilon, columns, rows)
    return [(side.costs[: len(side.partners)] - np.int16(threshold), side.partners) for side in sides]


def find_best_dots(left: Array, right: Array) -> Array:
    """Return the maximum dot product of each row of `left` with the non-empty `right`. Both have up to 16 axes."""
    blocks = pack_blocks(pad_vectors(left, len(left) + -len(left) % BLOCK_SIZE, slice(len(left))))
    right, ring = pad_vectors(right, len(right), slice(None)), create_ring()
    words, offsets = right.view(np.uint16), -compute_biases(right)
    maxima, shift_count = np.full((len(blocks), BLOCK_SIZE), -MAX_DOT, np.int16), (len(right) + 1) // 2
    selection = np.resize(np.arange(len(right), dtype=np.uint32), 2 * shift_count + WIDTH)
    for start in range(0, shift_count, MAX_SHIFT_COUNT):
        length = min(MAX_SHIFT_COUNT, shift_count - start)
        for half in range(2):
            store_vectors(ring, half, words, offsets, selection[half * shift_count + start :][: length + WIDTH])
        for block, block_maxima in zip(blocks, maxima, strict=True):
            raise_maxima(block, ring.values, ring.offsets, length, block_maxima)
    return maxima.ravel()[: len(left)]
