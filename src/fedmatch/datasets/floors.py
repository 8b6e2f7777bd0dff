"""The privacy floors of a dataset. journal/prepare-floors.md has the reason for each value."""

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel

MIN_CONTRIBUTOR_COUNT = 3
"""With two contributors, whoever knows one cell's value can subtract it and get the other's."""
MAX_SHIFTED_BACKGROUND = 0.5
"""A nonzero background below this can be a zero count that centring or a batch correction has shifted."""


class Floors(msgspec.Struct, frozen=True):
    """What every value that leaves a site rests on, at least."""

    min_cell_count: int
    """Distinct non-empty cells in a meta-cell."""
    min_donor_count: int
    """Donors in a meta-cell, and among the contributors to a feature's mean. With 1, no rule on donors applies."""


@compile_kernel
def compute_donor_limit(cell_count: int, min_donor_count: int) -> int:
    """Return the most cells that one donor may have in a group of `cell_count` cells.

    From a floor of 3 on, no donor has the majority. Two donors would have to be exactly equal, so they get two thirds.
    """
    return cell_count if min_donor_count == 1 else cell_count * 2 // min(min_donor_count + 1, 4)


@compile_kernel
def meets_floors(donors: Array, min_cell_count: int, min_donor_count: int) -> bool:
    """Return whether a group of cells, given as their non-negative `donors`, may be described by a shared value."""
    if len(donors) < max(min_cell_count, 1):
        return False
    counts = np.bincount(donors)
    limit = compute_donor_limit(len(donors), min_donor_count)
    return bool(np.count_nonzero(counts) >= min_donor_count and counts.max() <= limit)
