"""Rejected: the columns' candidates from the rows' lists, instead of from a scan. See journal/assignment-speed.md.

`transpose_candidates` can replace the first scan of the columns in `Auction._run_pass`.
"""

import numpy as np
from fedmatch.assignment.tiles import EXCLUDED_PRICE

from fedmatch.assignment.scan import CANDIDATE_COUNT
from fedmatch.numerics.kernels import compile_borrowing


@compile_borrowing
def insert_rows(rows, columns, entries):
    """Keep the best row of each residue class in each column's list."""
    for entry in entries:
        offers, slot = rows.candidates[entry], entry % CANDIDATE_COUNT
        for offer in range(CANDIDATE_COUNT):
            candidates, weight = columns.candidates[offers[offer]], offers[CANDIDATE_COUNT + offer]
            if weight - rows.duals[entry] > candidates[CANDIDATE_COUNT + slot] - rows.duals[candidates[slot]]:
                candidates[slot], candidates[CANDIDATE_COUNT + slot] = entry, weight


def transpose_candidates(rows, columns, depth=21_000):
    columns.state.candidates[:] = np.repeat([0, -EXCLUDED_PRICE], CANDIDATE_COUNT)
    columns.state.bounds[:] = np.maximum(columns.duals - depth, 0)
    insert_rows(rows.state, columns.state, rows.entries)
