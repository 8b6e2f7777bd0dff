"""The weights of donors in the means of a cluster of meta-cells. See journal/donor-weights.md."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.linear_algebra import sum_rows

_MAX_CELL_WEIGHT = 1.5
"""The largest weight of a cell, relative to the plain mean of its cluster.

It bounds the influence of a donor who has few cells there.
"""


class DonorWeights(NamedTuple):
    cells: Array
    """float64[cluster, donor]: the weight of each of the donor's cells. Their mean in a cluster is 1."""
    donors: Array
    """float64[donor]: its weight in the whole dataset. Their sum is 1."""


def compute_donor_weights(cell_counts: Array, are_equal: bool) -> DonorWeights:
    """`cell_counts` is indexed by cluster and donor. Without `are_equal`, all cells weigh the same.

    With it, all donors of a cluster weigh the same, except those limited by `_MAX_CELL_WEIGHT`. No donor then weighs
    more than the largest share of the cells, so the floors' limit on one donor still holds.
    """
    weights = np.ones(cell_counts.shape)
    if are_equal:
        counts = np.sort(cell_counts, axis=1)
        limited_totals = _MAX_CELL_WEIGHT * (counts.cumsum(axis=1) - counts)
        # A column assumes that the donors before it are limited. Any wrong assumption leaves less to the others.
        totals = (counts.sum(axis=1, keepdims=True) - limited_totals) / np.arange(counts.shape[1], 0, -1)
        weights = np.minimum(totals.max(axis=1, keepdims=True) / np.maximum(cell_counts, 1), _MAX_CELL_WEIGHT)
    return DonorWeights(weights, sum_rows((weights * cell_counts).T) / cell_counts.sum())
