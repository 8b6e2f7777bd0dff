"""The floor on distinct donors in a meta-cell."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.partition import Partition
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError


def read_donors(source: CellSource, donor_column: str) -> Array:
    """Return each cell's donor as an int32 code, numbered by first appearance."""
    if donor_column not in source.column_names:
        raise InputError(f"donor column {donor_column!r} does not exist; the columns are {list(source.column_names)}")
    donors, _ = source.read_column(donor_column).factorize()
    if (donors < 0).any():
        raise InputError(f"donor column {donor_column!r} has no value for {np.count_nonzero(donors < 0)} cells")
    return donors.astype(np.int32)


def count_donors(partition: Partition, donors: Array) -> Array:
    """Return the number of distinct donors in each meta-cell."""
    metacells = partition.get_metacells(len(donors))[partition.order].astype(np.int64)
    return np.bincount(np.unique(metacells * len(donors) + donors[partition.order]) // len(donors))


def merge_metacells(partition: Partition, donors: Array, min_donors: int) -> Partition:
    """Merge adjacent meta-cells until each has `min_donors` distinct donors."""
    stored_donors, offsets, members = donors[partition.order], [0], set()
    for start, stop in zip(partition.offsets[:-1], partition.offsets[1:], strict=True):
        members.update(stored_donors[start:stop].tolist())
        if len(members) >= min_donors:
            offsets.append(stop)
            members.clear()
    offsets[-1] = len(partition.order)
    return Partition(partition.order, np.array(offsets, np.int64))
