"""Two cheap steps that narrow the duality gap of an unfinished auction. Neither changes the auction's state."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.assignment.state import AuctionState, Side
from fedmatch.assignment.tiles import compute_dot
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel

_SWEEP_COUNT = 2
_DAMPING = 3
_MAX_SHIFT = 8000
_PAIRS_PER_ROW = 16  # Limits the dense matrix between the active entries.


@compile_borrowing
def _raise_alternatives(bidders: AuctionState, entries: Array, prices: Array, scores: Array, offers: Array) -> None:
    """Raise each bidder's `scores` and each target's `offers` to the best among the unmatched candidate pairs."""
    for entry in entries:
        candidates, dual, partner = bidders.candidates[entry], bidders.duals[entry], bidders.partners[entry]
        score = scores[entry]
        for slot in range(CANDIDATE_COUNT):
            target = np.uint32(candidates[slot])
            weight = candidates[CANDIDATE_COUNT + slot] * (candidates[slot] != partner)
            score, offers[target] = max(score, weight - prices[target]), max(offers[target], weight - dual)
        scores[entry] = score


@compile_borrowing
def _shift_duals(rows: AuctionState, columns: AuctionState, row_scores: Array, column_scores: Array) -> None:
    for row, column in enumerate(rows.partners):
        if column >= 0 and rows.labels[row] < 0 and columns.labels[column] < 0:
            shift = (row_scores[row] - rows.duals[row] - column_scores[column] + columns.duals[column]) // _DAMPING
            shift = max(min(shift, _MAX_SHIFT, columns.duals[column]), -_MAX_SHIFT, -rows.duals[row])
            rows.duals[row] += shift
            columns.duals[column] -= shift


def center_prices(rows: Side, columns: Side) -> Array:
    """Return column prices at which both entries of a pair are about equally far from their best alternatives.

    A bid leaves the bidder epsilon below its best alternative, which counts towards the gap.
    """
    if columns.seen_prices is None:
        return columns.duals
    row_state, column_state = (side.state._replace(duals=side.duals.copy()) for side in (rows, columns))
    for _ in range(_SWEEP_COUNT):
        row_scores, column_scores = np.zeros_like(rows.duals), np.zeros_like(columns.duals)
        _raise_alternatives(row_state, rows.entries, column_state.duals, row_scores, column_scores)
        _raise_alternatives(column_state, columns.entries, row_state.duals, column_scores, row_scores)
        _shift_duals(row_state, column_state, row_scores, column_scores)
    return column_state.duals


@compile_kernel
def compute_pair_dots(left: Array, right: Array, rows: Array, columns: Array) -> Array:
    dots = np.empty(len(rows), np.int32)
    for index in range(len(rows)):
        dots[index] = compute_dot(left[rows[index]], right[columns[index]])
    return dots


def rank_dots(dots: Array) -> Array:
    """Return the indices of `dots` by descending value and then by index; a stable argsort is slower."""
    return np.sort(-dots.astype(np.int64) << 32 | np.arange(len(dots))) & 0xFFFFFFFF


@compile_borrowing
def _add_free_pairs(rows: Array, columns: Array, row_partners: Array, column_partners: Array) -> None:
    for index in range(len(rows)):
        row, column = rows[index], columns[index]
        if row_partners[row] < 0 and column_partners[column] < 0:
            row_partners[row], column_partners[column] = column, row


def complete_matching(rows: Side, columns: Side, threshold: int) -> Array:
    """Return the partners of the rows after pairing the active rows and columns greedily."""
    partners = rows.state.partners.copy()
    active_rows, active_columns = rows.find_active_entries(), columns.find_active_entries()
    if len(active_rows) * len(active_columns) <= _PAIRS_PER_ROW * len(rows.entries):
        pair_rows, pair_columns = np.repeat(active_rows, len(active_columns)), np.tile(active_columns, len(active_rows))
        dots = compute_pair_dots(rows.vectors, columns.vectors, pair_rows, pair_columns)
        positive = np.flatnonzero(dots > threshold)
        order = positive[rank_dots(dots[positive])]
        _add_free_pairs(pair_rows[order], pair_columns[order], partners, columns.state.partners.copy())
    return partners
