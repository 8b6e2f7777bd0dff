"""The floor on distinct donors in a meta-cell, and the correction of donor effects."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, partition_cells
from fedmatch.datasets.preparation.scan import select_sample
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.errors import InputError

_MAX_SAMPLE_CELLS = 2**16
_CLUSTER_COUNT = 20
_CLUSTERING_COUNT = 6
_UPDATES_PER_CLUSTERING = 3
_PRIOR_CELL_COUNT = 20
"""Shrinks the offset of a donor with few cells towards zero."""


def read_donors(source: CellSource, donor_column: str) -> Array:
    return read_named_donors(source, donor_column)[0]


def read_named_donors(source: CellSource, donor_column: str) -> tuple[Array, tuple[str, ...]]:
    """Return each cell's donor as an int32 index into the sorted donor names, and those names."""
    if donor_column not in source.column_names:
        raise InputError(f"donor column {donor_column!r} does not exist; the columns are {list(source.column_names)}")
    donors, values = source.read_column(donor_column).factorize()
    if (donors < 0).any():
        raise InputError(f"donor column {donor_column!r} has no value for {np.count_nonzero(donors < 0)} cells")
    names, indices = np.unique([str(value) for value in values], return_inverse=True)
    return indices.astype(np.int32)[donors], tuple(names.tolist())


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


def _subtract_offsets(components: Array, offsets: Array) -> Array:
    return np.rint(np.clip(components - offsets, -32767, 32767)).astype(np.int16)


def _fit_offsets(components: Array, donors: Array, donor_count: int) -> Array:
    """Fit `components = cluster mean + donor offset`, so that a donor's composition is not taken for its offset."""
    divisors = np.bincount(donors, minlength=donor_count)[:, None] + _PRIOR_CELL_COUNT

    def average_by_donor(values: Array) -> Array:
        return np.stack([np.bincount(donors, column, donor_count) for column in values.T], axis=1) / divisors

    offsets = average_by_donor(components)
    for _ in range(_CLUSTERING_COUNT):
        clusters = partition_cells(_subtract_offsets(components, offsets[donors]), _CLUSTER_COUNT, 1, Workers())
        for _ in range(_UPDATES_PER_CLUSTERING):
            centroids = compute_centroids(_subtract_offsets(components, offsets[donors]), clusters)
            offsets = average_by_donor(components - centroids[clusters.get_metacells(len(components))])
    return offsets


def remove_donor_offsets(components: Array, cells: Array, donors: Array) -> None:
    """Subtract each donor's offset from the rows `cells` of the int16 `components`, in place."""
    sample = select_sample(cells, _MAX_SAMPLE_CELLS)
    offsets = _fit_offsets(components[sample], donors[sample], donors.max() + 1)
    for chunk in split_range(len(cells), 2**16):
        rows = cells[chunk]
        components[rows] = _subtract_offsets(components[rows], offsets[donors[rows]])
