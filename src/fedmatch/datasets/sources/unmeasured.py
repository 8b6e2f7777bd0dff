"""Finds markers that were not measured in some cells and were filled with zeros, as an outer join of panels does."""

from collections.abc import Sequence

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.matrices import Matrix, densify, sample_blocks

_SAMPLE_BLOCK_SIZE = 512
_MIN_CELL_COUNT = 100
_MIN_REPORTED_DETECTION_RATE = 0.1
_MIN_ZERO_RATE = 0.99
"""Below 1, because a run of zeros may extend beyond its batch by chance."""
_MIN_COINCIDENCE = 0.7
# The detection rates that the absent markers must reach in the other cells. A single one may be absent from a tissue.
_RUN_EVIDENCE = ((2, 0.95), (3, 0.7))
_JOINT_EVIDENCE = ((3, 0.95),)


def _find_zero_runs(is_zero: Array) -> Array:
    """Return a mask of the rows in runs of at least `_MIN_CELL_COUNT` zeros."""
    runs = np.cumsum(~is_zero)
    return is_zero & (np.bincount(runs, is_zero)[runs] >= _MIN_CELL_COUNT)


def _find_joint_zeros(is_zero: Array, column: Array) -> Array:
    """Return a mask of the rows in which `column` of `is_zero` and all columns that mostly equal it are set."""
    if not _MIN_CELL_COUNT <= np.count_nonzero(column) < len(column):
        return column
    coincidences = is_zero[column].mean(axis=0) - is_zero[~column].mean(axis=0)
    return np.asarray(is_zero[:, coincidences >= _MIN_COINCIDENCE].all(axis=1))


def _find_absent_markers(is_zero: Array, is_member: Array, evidence: Sequence[tuple[int, float]]) -> list[int]:
    """Return the markers that only the cells `is_member` lack, if they reach a (count, rate) pair of `evidence`."""
    member_count = np.count_nonzero(is_member)
    if min(member_count, len(is_member) - member_count) < _MIN_CELL_COUNT:
        return []
    is_absent = is_zero[is_member].mean(axis=0) >= _MIN_ZERO_RATE
    member_rates, other_rates = (1 - is_zero[rows].mean(axis=0) for rows in (is_member, ~is_member))
    # Another batch has the remaining markers as often as the other cells do. Debris and other cell types do not.
    is_similar = np.minimum(member_rates, other_rates) >= np.maximum(member_rates, other_rates) / 2
    has_evidence = any(np.count_nonzero(other_rates[is_absent] >= rate) >= count for count, rate in evidence)
    if not has_evidence or is_similar[~is_absent].mean() < 0.5:
        return []
    return np.flatnonzero(is_absent & (other_rates >= _MIN_REPORTED_DETECTION_RATE)).tolist()


def find_unmeasured_markers(matrix: Matrix) -> list[int]:
    """Return the columns that are zero throughout a batch: consecutive rows, or rows that lack the same markers."""
    is_zero = np.concatenate([densify(block) == 0 for block in sample_blocks(matrix, _SAMPLE_BLOCK_SIZE)])
    is_zero = is_zero[~is_zero.all(axis=1)]
    markers: set[int] = set()
    for column in is_zero.T:
        markers.update(_find_absent_markers(is_zero, _find_zero_runs(column), _RUN_EVIDENCE))
        markers.update(_find_absent_markers(is_zero, _find_joint_zeros(is_zero, column), _JOINT_EVIDENCE))
    return sorted(markers)
