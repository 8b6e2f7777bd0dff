"""The donors of a source, and the correction of their effects."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.checks import check_spellings
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import compile_kernel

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
    check_spellings(donor_column, names.tolist())
    return indices.astype(np.int32)[donors], tuple(names.tolist())


@compile_kernel
def count_donors(partition: Partition, donors: Array) -> Array:
    """Return the number of distinct donors in each meta-cell."""
    stored_donors, counts = donors[partition.order], np.zeros(len(partition.offsets) - 1, np.int64)
    last_metacells = np.full(donors.max() + 1, -1)
    for metacell in range(len(counts)):
        for donor in stored_donors[partition.offsets[metacell] : partition.offsets[metacell + 1]]:
            counts[metacell] += last_metacells[donor] != metacell
            last_metacells[donor] = metacell
    return counts


@compile_kernel
def _add_residuals(components: Array, groups: Array, centroids: Array, clusters: Array, sums: Array) -> None:
    for row in range(len(components)):
        for column in range(components.shape[1]):
            sums[groups[row], column] += components[row, column] - centroids[clusters[row], column]


def _average_residuals(components: Array, groups: Array, group_count: int, centroids: Array, clusters: Array) -> Array:
    """Return each group's mean difference from the centroids of its cells' clusters, shrunk towards zero."""
    sums = np.zeros((group_count, components.shape[1]))
    _add_residuals(components, groups, centroids, clusters, sums)
    return sums / (np.bincount(groups, minlength=group_count)[:, None] + _PRIOR_CELL_COUNT)


@compile_kernel
def _subtract_offsets(components: Array, offsets: Array, groups: Array, corrected: Array) -> Array:
    for row in range(len(components)):
        for column in range(components.shape[1]):
            value = components[row, column] - offsets[groups[row], column]
            corrected[row, column] = np.rint(min(max(value, -32767.0), 32767.0))
    return corrected


def _fit_offsets(components: Array, donors: Array, donor_count: int) -> Array:
    """Fit `components = cluster mean + donor offset`, so that a donor's composition is not taken for its offset."""
    corrected, origin = np.empty_like(components), np.zeros((1, components.shape[1]))
    offsets = _average_residuals(components, donors, donor_count, origin, np.zeros_like(donors))
    for _ in range(_CLUSTERING_COUNT):
        _subtract_offsets(components, offsets, donors, corrected)
        partition = partition_cells(corrected, _CLUSTER_COUNT, 1, Workers())
        clusters = partition.get_metacells(len(components))
        for _ in range(_UPDATES_PER_CLUSTERING):
            centroids = compute_centroids(_subtract_offsets(components, offsets, donors, corrected), partition)
            offsets = _average_residuals(components, donors, donor_count, centroids, clusters)
    return offsets


def remove_donor_offsets(components: Array, donors: Array) -> None:
    """Subtract each donor's offset in place from the int16 `components`, whose rows are in pseudorandom order."""
    offsets = _fit_offsets(components[:_MAX_SAMPLE_CELLS], donors[:_MAX_SAMPLE_CELLS], donors.max() + 1)
    _subtract_offsets(components, offsets, donors, components)
