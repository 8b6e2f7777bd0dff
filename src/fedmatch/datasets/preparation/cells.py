"""The distinct non-empty cells of a source, in the order of their hashes."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.partition import Partition
from fedmatch.datasets.preparation.sampling import EMPTY_HASH


class ExpandedPartition(NamedTuple):
    rows: Array
    """int32[cell]: the input row of each stored cell."""
    metacell_offsets: Array
    is_duplicate: Array


class DistinctCells(NamedTuple):
    """Cell `i` has the values of the input rows `sorted_rows[offsets[i]:offsets[i + 1]]`. Empty rows come before."""

    sorted_rows: Array
    offsets: Array

    @property
    def rows(self) -> Array:
        """The input row that represents each cell."""
        return self.sorted_rows[self.offsets[:-1]]

    @property
    def empty_count(self) -> int:
        return int(self.offsets[0])

    def get_indices(self) -> Array:
        """Return the cell of each input row; -1 for an empty one."""
        return Partition(self.sorted_rows[self.empty_count :], self.offsets).get_metacells(len(self.sorted_rows))

    def expand_partition(self, partition: Partition) -> ExpandedPartition:
        """Put each duplicate row behind its cell in `partition`, and the empty rows into the last meta-cell."""
        copy_counts = np.diff(self.offsets)[partition.order]
        ends = np.cumsum(copy_counts)
        copy_indices = np.arange(ends[-1]) - np.repeat(ends - copy_counts, copy_counts)
        rows = self.sorted_rows[np.repeat(self.offsets[partition.order], copy_counts) + copy_indices]
        return ExpandedPartition(
            np.concatenate([rows, self.sorted_rows[: self.empty_count]]),
            np.concatenate([[0], ends[partition.offsets[1:-1] - 1], [len(self.sorted_rows)]]),
            np.pad(copy_indices > 0, (0, self.empty_count)),
        )


def find_distinct_cells(cell_hashes: Array, donors: Array) -> DistinctCells:
    """Group equal rows. The copy of the first donor represents them, so that the order of the rows has no effect."""
    sorted_rows = np.lexsort((donors, cell_hashes)).astype(np.int32)
    hashes = np.concatenate([np.array([EMPTY_HASH], np.uint64), cell_hashes[sorted_rows]])
    return DistinctCells(sorted_rows, np.append(np.flatnonzero(hashes[1:] != hashes[:-1]), len(sorted_rows)))
