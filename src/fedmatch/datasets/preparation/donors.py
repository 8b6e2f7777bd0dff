"""The donors of a source, and the correction of their effects."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.partition import Partition, partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.annotations import drop_unused_categories
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.donor_values import check_donor_values
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows

_MAX_SAMPLE_CELLS = 2**16
_CLUSTER_COUNT = 20
_CLUSTERING_COUNT = 10
_UPDATES_PER_CLUSTERING = 3
_PRIOR_CELL_COUNT = 20
"""Shrinks the offset of a donor with few cells towards zero."""
_MIN_MIXING = 0.1
"""A donor is isolated if its cells share their clusters with less than this fraction of the expected other cells."""


class RowDonors(NamedTuple):
    indices: Array
    """int32[input row]: an index into `names`, or 0 if that is empty."""
    names: tuple[str, ...]
    """Sorted."""


def read_donors(source: CellSource, donor_column: str, *, checks_values: bool = True) -> RowDonors:
    if donor_column not in source.column_names:
        raise InputError(f"donor column {donor_column!r} does not exist; the columns are {list(source.column_names)}")
    column = drop_unused_categories(source.read_column(donor_column))
    if missing_count := np.count_nonzero(column.codes < 0):
        raise InputError(f"donor column {donor_column!r} has no value for {missing_count} cells")
    names, indices = np.unique([str(value) for value in column.categories], return_inverse=True)
    if checks_values:
        source.check_donor_column(donor_column)
        check_donor_values(donor_column, names.tolist(), source.cell_count)
    return RowDonors(indices.astype(np.int32)[column.codes], tuple(names.tolist()))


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
def _add_to_groups(components: Array, groups: Array, sums: Array) -> None:
    for row in range(len(components)):
        for column in range(components.shape[1]):
            sums[groups[row], column] += components[row, column]


@compile_kernel
def _subtract_offsets(components: Array, offsets: Array, groups: Array, corrected: Array) -> None:
    for row in range(len(components)):
        for column in range(components.shape[1]):
            value = components[row, column] - offsets[groups[row], column]
            corrected[row, column] = np.rint(min(max(value, -32767.0), 32767.0))


def subtract_offsets(components: Array, offsets: Array, groups: Array, output: Array | None = None) -> Array:
    """Return the int16 `components` minus the rounded `offsets[groups]`, in `output` if that is given."""
    output = np.empty_like(components) if output is None else output
    _subtract_offsets(components, offsets, groups, output)
    return output


def _average_clusters(components: Array, donors: Array, offsets: Array) -> tuple[Array, Array]:
    """Cluster the corrected cells. Return the cell count and the uncorrected mean of each cluster and donor."""
    corrected = subtract_offsets(components, offsets, donors)
    clusters = partition_cells(corrected, _CLUSTER_COUNT, 1, Workers()).get_metacells(len(components))
    groups, shape = clusters * len(offsets) + donors, (_CLUSTER_COUNT, len(offsets))
    counts, sums = np.bincount(groups, minlength=shape[0] * shape[1]), np.zeros((shape[0] * shape[1], offsets.shape[1]))
    _add_to_groups(components, groups, sums)
    return counts.reshape(shape), (sums / np.maximum(counts, 1)[:, None]).reshape(*shape, -1)


def _sum_weighted(values: Array, weights: Array) -> Array:
    """Return the weighted sum of the matrices `values[i]`, whose rows have the weights `weights[i]`, in index order."""
    return sum(
        (matrix * row_weights[:, None] for matrix, row_weights in zip(values, weights, strict=True)), np.zeros(1)
    )


def _initialize_offsets(components: Array, donors: Array, donor_count: int) -> Array:
    """Return zero offsets, except for isolated donors: no cluster relates them to the others, so use their means."""
    counts, means = _average_clusters(components, donors, np.zeros((donor_count, components.shape[1])))
    donor_sizes = counts.sum(axis=0)
    mixing = sum_rows((counts * (1 - counts / counts.sum(axis=1, keepdims=True))).T)
    is_isolated = mixing < _MIN_MIXING * donor_sizes * (1 - donor_sizes / len(donors))
    return _sum_weighted(means, counts * is_isolated / (donor_sizes + _PRIOR_CELL_COUNT))


def _fit_offsets(components: Array, donors: Array, donor_count: int) -> Array:
    """Fit `components = cluster mean + donor offset`, so that a donor's composition is not taken for its offset.

    A cluster counts for a donor as far as other donors share it, so one patient's tumour does not set the offset.
    """
    offsets = _initialize_offsets(components, donors, donor_count)
    for _ in range(_CLUSTERING_COUNT):
        counts, means = _average_clusters(components, donors, offsets)
        shares, donor_sizes = counts / counts.sum(axis=1, keepdims=True), counts.sum(axis=0)
        weights = np.sqrt(counts) * np.square(np.square(1 - shares))
        weights *= donor_sizes / (donor_sizes + _PRIOR_CELL_COUNT) / np.maximum(sum_rows(weights.T), 1e-30)
        for _ in range(_UPDATES_PER_CLUSTERING):
            centroids = _sum_weighted((means - offsets).swapaxes(0, 1), shares.T)
            fitted = _sum_weighted(means - centroids[:, None], weights)
            offsets = np.where(weights.any(axis=0)[:, None], fitted, offsets)
    return offsets


def fit_donor_offsets(components: Array, donors: Array) -> Array:
    """Return each donor's offset in the int16 `components`, whose rows are in pseudorandom order."""
    return _fit_offsets(components[:_MAX_SAMPLE_CELLS], donors[:_MAX_SAMPLE_CELLS], donors.max() + 1)
