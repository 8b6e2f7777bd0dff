"""One label for each cell from the labels of all partners. See journal/atlas-consensus.md."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array

_WEIGHT_SCALE = 1 << 16
"""Votes are integers, so their sum does not depend on the order of the partners."""


class Consensus(NamedTuple):
    names: tuple[str, ...]
    """Sorted."""
    codes: Array
    """int32[cell]: an index into `names`, or -1 for a cell without a vote."""
    scores: Array
    """float32[cell]: the weight of the votes for the label, divided by the number of partners. NaN without a vote."""


def convert_to_votes(weights: Array) -> Array:
    """Return a positive uint32 for each of `weights`, which lie between 0 and 1."""
    return np.maximum(np.rint(weights.astype(np.float32) * _WEIGHT_SCALE).astype(np.uint32), 1)


class VoteCounter:
    """Holds four bytes for each cell and label, for any number of partners."""

    def __init__(self, cell_count: int) -> None:
        self._cell_count, self._partner_count = cell_count, 0
        self._totals: dict[str, Array] = {}

    def add_partner(self, names: Sequence[str], codes: Array, weights: Array) -> None:
        """Count one partner's labels. Cells with the code -1, or with an empty one of `names`, get no vote.

        `weights` lie between 0 and 1. Several codes may have the same name.
        """
        self._partner_count += 1
        for code, name in enumerate(names):
            if name:
                rows = np.flatnonzero(codes == code)
                if name not in self._totals:
                    self._totals[name] = np.zeros(self._cell_count, np.uint32)
                self._totals[name][rows] += convert_to_votes(weights[rows])

    def compute_consensus(self) -> Consensus:
        """The label with the largest total wins. Of equal ones, the first in sorted order does."""
        names = tuple(sorted(self._totals))
        codes, best_totals = np.full(self._cell_count, -1, np.int32), np.zeros(self._cell_count, np.uint32)
        for code, name in enumerate(names):
            codes[self._totals[name] > best_totals] = code
            np.maximum(best_totals, self._totals[name], out=best_totals)
        scores = (best_totals / (max(self._partner_count, 1) * _WEIGHT_SCALE)).astype(np.float32)
        return Consensus(names, codes, np.where(codes >= 0, scores, np.float32("nan")))
