"""Two cheap steps that narrow the duality gap of an unfinished auction. Neither changes the auction's state."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.dense import solve_densely
from fedmatch.assignment.products import compute_dot
from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.assignment.state import AuctionState, Side
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel

_SWEEP_COUNT = 2
_DAMPING = 3
_MAX_SHIFT = 23
_MAX_ACTIVE_COUNT = 2048
_COMPLETION_EPSILONS = (512, 96)


@compile_borrowing
def _raise_alternatives(bidders: AuctionState, entries: Array, prices: Array, scores: Array, offers: Array) -> None:
    """Raise each bidder's `scores` and each target's `offers` to the best among the unmatched candidate pairs."""
    for entry in entries:
        targets, weights = bidders.candidates.targets[entry], bidders.candidates.weights[entry]
        dual, partner, score = bidders.duals[entry], bidders.partners[entry], scores[entry]
        for slot in range(CANDIDATE_COUNT):
            target = targets[slot]
            weight = weights[slot] * (target != partner)
            score, offers[target] = max(score, weight - prices[target]), max(offers[target], weight - dual)
        scores[entry] = score


@compile_borrowing
def _shift_duals(rows: AuctionState, columns: AuctionState, row_scores: Array, column_scores: Array) -> None:
    for row, column in enumerate(rows.partners):
        if column >= 0 and rows.labels[row] < 0 and columns.labels[column] < 0:
            shift = (row_scores[row] - rows.duals[row] - column_scores[column] + columns.duals[column] + 1) // _DAMPING
            shift = max(min(shift, _MAX_SHIFT, columns.duals[column]), -_MAX_SHIFT, -rows.duals[row])
            rows.duals[row] += shift
            columns.duals[column] -= shift


def center_prices(rows: Side, columns: Side) -> Array:
    """Return column prices at which both entries of a pair are about equally far from their best alternatives.

    A bid leaves the bidder epsilon below its best alternative, which counts towards the gap.
    """
    if not (rows.has_candidates and columns.has_candidates):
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
    dots = np.empty(len(rows), np.int16)
    for index in range(len(rows)):
        dots[index] = compute_dot(left[rows[index]], right[columns[index]])
    return dots


def rank_dots(dots: Array) -> Array:
    """Return the indices of the int16 `dots` by descending value and then by index."""
    return np.argsort(-dots, kind="stable")


def complete_matching(rows: Side, columns: Side, threshold: int) -> Array:
    """Return the partners of the rows after matching the active rows with the active columns."""
    partners = rows.state.partners.copy()
    active_rows, active_columns = rows.find_active_entries(), columns.find_active_entries()
    if len(active_rows) and len(active_columns) and max(len(active_rows), len(active_columns)) <= _MAX_ACTIVE_COUNT:
        vectors = rows.index.vectors[active_rows], columns.index.vectors[active_columns]
        (_, positions), _ = solve_densely(*vectors, threshold, _COMPLETION_EPSILONS)
        partners[active_rows] = np.where(positions < 0, -1, active_columns[positions])
    return partners
