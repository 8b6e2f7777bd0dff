"""The contributor floor: the means of a feature over disjoint pools of neighbouring meta-cells.

A cell contributes to a feature if its value is above the feature's background, and the excess is its signal. A pool
needs enough contributors and donors, and no donor may dominate its signal. The pools depend only on the dataset and the
feature, so links and releases in any combination are functions of the same means. See journal/prepare-floors.md.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, concatenate_blocks, split_range
from fedmatch.datasets.preparation.normalization import (
    Normalization,
    get_normalization,
    normalize_block,
    read_normalized_blocks,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows

_BACKGROUND_CELL_COUNT = 1000
_MIN_GROUP_COUNT = 8
_MAX_SIGNAL_RATIO = 2
"""One donor's signal is at most this multiple of the other contributors' together."""
_MAX_TOTALS_BYTES = 2**30
_SIGNAL_MASK = 0x7FFF0000
"""Keeps 8 significant bits of a float32, so that sums of signals are exact, whatever the order of the rows."""


class Membership(NamedTuple):
    """The meta-cells of a source's rows, as pooling needs them."""

    metacells: Array
    """int32[input row]; -1 for cells that enter no mean."""
    groups: Array
    """int32[input row]: the cell's group of donors. Distinct groups have distinct donors, and bound their shares."""
    min_group_count: int
    neighbors: Array
    """int64[shared meta-cell, rank]. Later meta-cells are local and are not pooled."""


class FeatureMeans(NamedTuple):
    values: Array
    """float32[feature, meta-cell]"""
    shifts: Array
    """float32[feature, meta-cell]: what pooling adds to the mean of the clipped values. Empty without limits."""
    deviations: Array
    """float32[feature]: the standard deviation over the shared cells, with the background for suppressed ones."""


class _Totals(NamedTuple):
    """Indexed by meta-cell and feature."""

    sums: Array
    square_sums: Array
    clipped_sums: Array
    contributor_counts: Array
    signals: Array
    """With a last index for the group."""


def create_membership(
    metacells: Array, cell_order: Array, donors: Array | None, min_donor_count: int, neighbors: Array
) -> Membership:
    """Group the donors so that memory does not grow with their number. Without a donor floor, group the cells."""
    cells = cell_order[metacells[cell_order] >= 0]
    groups = np.zeros(len(metacells), np.int32)
    if donors is None or min_donor_count == 1:
        groups[cells] = np.arange(len(cells)) % _MIN_GROUP_COUNT
        return Membership(metacells, groups, MIN_CONTRIBUTOR_COUNT, np.array(neighbors, np.int64))
    cell_counts = np.bincount(donors[cells[metacells[cells] < len(neighbors)]], minlength=donors.max() + 1)
    ranks = np.argsort(np.argsort(-cell_counts, kind="stable"))
    groups[cells] = ranks[donors[cells]] % max(_MIN_GROUP_COUNT, 2 * min_donor_count)
    return Membership(metacells, groups, min_donor_count, np.array(neighbors, np.int64))


@compile_kernel
def _add_block(
    block: Block, metacells: Array, groups: Array, backgrounds: Array, limits: Array, totals: _Totals
) -> None:
    for row in range(len(metacells)):
        metacell, group = metacells[row], groups[row]
        if metacell < 0:
            continue
        for entry in range(block.offsets[row], block.offsets[row + 1]):
            feature, value = np.uint32(block.features[entry]), block.values[entry]
            totals.sums[metacell, feature] += value
            totals.square_sums[metacell, feature] += np.float64(value) * value
            if len(limits):
                totals.clipped_sums[metacell, feature] += min(max(value, limits[feature, 0]), limits[feature, 1])
            signal = np.float32(max(value - backgrounds[feature], np.float32(0)))
            totals.contributor_counts[metacell, feature] += signal > 0
            totals.signals[metacell, feature, group] += np.int32(signal.view(np.int32) & _SIGNAL_MASK).view(np.float32)


@compile_kernel
def _is_valid_union(counts: Array, signals: Array, first: int, second: int, min_group_count: int) -> bool:
    """Return whether the pools `first` and `second`, which may be the same, together meet the contributor floor."""
    if counts[first] + (counts[second] if second != first else 0) < MIN_CONTRIBUTOR_COUNT:
        return False
    group_count, total, largest = 0, 0.0, 0.0
    for group in range(signals.shape[1]):
        signal = signals[first, group] + signals[second, group]
        group_count, total, largest = group_count + (signal > 0), total + signal, max(largest, signal)
    ratio = _MAX_SIGNAL_RATIO * (2 if min_group_count == 2 else 1)
    return group_count >= min_group_count and largest <= ratio * (total - largest)


@compile_kernel
def _find_root(parents: Array, metacell: int) -> int:
    while parents[metacell] != metacell:
        parents[metacell] = parents[parents[metacell]]
        metacell = parents[metacell]
    return metacell


@compile_kernel
def _build_pools(neighbors: Array, counts: Array, signals: Array, min_group_count: int) -> Array:
    """Return each meta-cell's pool, or -1 if it is suppressed. `counts` and `signals` are overwritten.

    The first pass joins pools that both miss the floor, which keeps pools small. It treats meta-cells without a
    contributor like any other, because otherwise a pool would show where its contributors are. The second pass joins
    the rest to valid pools, unless they have so few contributors that the background describes them better.
    """
    parents, sizes = np.arange(len(neighbors)), np.ones(len(neighbors), np.int64)
    is_valid = np.empty(len(neighbors), np.bool_)
    for metacell in range(len(neighbors)):
        is_valid[metacell] = _is_valid_union(counts, signals, metacell, metacell, min_group_count)
    pending = np.flatnonzero(~is_valid)
    for step in range(2 * neighbors.shape[1]):
        is_second_pass, pending_count = step >= neighbors.shape[1], 0
        for index in range(len(pending)):
            metacell = int(pending[index])
            root = _find_root(parents, metacell)
            if is_valid[root] or (is_second_pass and 2 * counts[root] < sizes[root]):
                continue
            pending[pending_count] = metacell
            pending_count += 1
            other = _find_root(parents, neighbors[metacell, step % neighbors.shape[1]])
            if other == root or is_valid[other] != is_second_pass:
                continue
            is_union_valid = _is_valid_union(counts, signals, root, other, min_group_count)
            if is_union_valid or not is_second_pass:
                parents[root], is_valid[other] = other, is_union_valid
                counts[other] += counts[root]
                sizes[other] += sizes[root]
                for group in range(signals.shape[1]):
                    signals[other, group] += signals[root, group]
        pending = pending[:pending_count]
    pools = np.empty(len(neighbors), np.int64)
    for metacell in range(len(neighbors)):
        root = _find_root(parents, metacell)
        pools[metacell] = root if is_valid[root] else -1
    return pools


@compile_kernel
def _average_pools(pools: Array, sums: Array, sizes: Array, background: float) -> Array:
    """Return each meta-cell's pool mean, or `background`. Meta-cells beyond `pools` get their own mean."""
    pool_sums, pool_sizes, means = np.zeros(len(pools) + 1), np.zeros(len(pools) + 1), sums / sizes
    for metacell in range(len(pools)):
        pool_sums[pools[metacell]] += sums[metacell]
        pool_sizes[pools[metacell]] += sizes[metacell]
    for metacell in range(len(pools)):
        pool = pools[metacell]
        means[metacell] = pool_sums[pool] / pool_sizes[pool] if pool >= 0 else background
    return means


def average_features(
    read_blocks: Callable[[Array], Iterator[tuple[slice, Block]]],
    feature_indices: Array,
    backgrounds: Array,
    membership: Membership,
    workers: Workers,
    limits: Array | None = None,
) -> FeatureMeans:
    """Return the pooled means of the distinct `feature_indices`, whose normalised values `read_blocks` yields.

    `backgrounds` and `limits`, which holds the lower and upper bound of clipping, have a row for each source feature.
    """
    metacells, groups, min_group_count, neighbors = membership
    sizes, group_count = np.bincount(metacells[metacells >= 0]), int(groups.max()) + 1
    values = np.empty((len(feature_indices), len(sizes)), np.float32)
    shifts = np.empty((0 if limits is None else len(feature_indices), len(sizes)), np.float32)
    deviations = np.empty(len(feature_indices), np.float32)

    def average_batch(batch: slice) -> None:
        features, shape = feature_indices[batch], (len(sizes), batch.stop - batch.start)
        batch_backgrounds, batch_limits = (
            backgrounds[features],
            np.zeros((0, 2)) if limits is None else limits[features],
        )
        sums, square_sums, clipped_sums = np.zeros(shape), np.zeros(shape), np.zeros(shape)
        totals = _Totals(
            sums, square_sums, clipped_sums, np.zeros(shape, np.int32), np.zeros((*shape, group_count), np.float32)
        )
        for rows, block in read_blocks(features):
            _add_block(block, metacells[rows], groups[rows], batch_backgrounds, batch_limits, totals)

        def average_column(column: int) -> None:
            counts, signals = (
                array[: len(neighbors), column].copy() for array in (totals.contributor_counts, totals.signals)
            )
            pools, background = (
                _build_pools(neighbors, counts, signals, min_group_count),
                float(batch_backgrounds[column]),
            )
            values[batch][column] = means = _average_pools(pools, sums[:, column].copy(), sizes, background)
            squares = _average_pools(pools, square_sums[:, column].copy(), sizes, background * background)
            moments = sum_rows((np.stack([means, squares]) * sizes)[:, : len(pools)]) / sizes[: len(pools)].sum()
            deviations[batch][column] = np.sqrt(max(moments[1] - moments[0] * moments[0], 0))
            if limits is not None:
                clipped = clipped_sums[:, column].copy()
                shifts[batch][column] = _average_pools(pools, clipped, sizes, background) - clipped / sizes

        workers.run_items(average_column, range(len(features)))

    for batch in split_range(len(feature_indices), max(1, _MAX_TOTALS_BYTES // (len(sizes) * (28 + 4 * group_count)))):
        average_batch(batch)
    return FeatureMeans(values, shifts, deviations)


def pool_features(
    dataset: PreparedDataset,
    source: CellSource,
    feature_indices: Array,
    *,
    donors: Array | None = None,
    thread_count: int = 1,
    report_progress: Callable[[str, float], None] | None = None,
) -> Array:
    """Return float32[feature, shared meta-cell]: for any distinct features, what `linkable_values` would hold.

    `donors` has the donor of each input row, for a dataset of format version 1, which does not store them.
    """
    workers = Workers(thread_count, report_progress)
    if dataset.cell_donors is not None:
        donors = dataset.restore_input_order(dataset.cell_donors[:])
    membership = create_membership(
        dataset.find_contributing_metacells(),
        dataset.cell_order[:],
        donors,
        dataset.floors.min_donor_count,
        dataset.neighbors[: dataset.shared_metacell_count],
    )
    normalization = get_normalization(dataset)
    backgrounds = np.zeros(len(dataset.feature_factors), np.float32)
    if dataset.feature_backgrounds is not None:
        backgrounds[:] = dataset.feature_backgrounds
    read_blocks = partial(read_normalized_blocks, source, normalization, workers=workers)
    return average_features(read_blocks, np.asarray(feature_indices), backgrounds, membership, workers).values


def fit_backgrounds(sample: list[Block], normalization: Normalization) -> Array:
    """Return the float32 normalised value that each feature has where it is absent: its 5th percentile in `sample`.

    That is 0 for counts and their logarithms, and the value of a zero count in scaled or centred data.
    """
    feature_count = len(normalization.feature_factors)
    row_ends = np.cumsum([block.row_count for block in sample])
    block = concatenate_blocks(sample[: np.searchsorted(row_ends, _BACKGROUND_CELL_COUNT) + 1])
    block = normalize_block(block, normalization, np.arange(feature_count))
    rank = block.row_count // 20
    values = block.values[np.lexsort((block.values, block.features))]
    offsets = compute_offsets(np.bincount(block.features, minlength=feature_count))
    negative_counts = np.bincount(block.features[block.values < 0], minlength=feature_count)
    zero_counts = block.row_count - np.diff(offsets)
    is_negative, is_positive = rank < negative_counts, rank >= negative_counts + zero_counts
    backgrounds = np.zeros(feature_count, np.float32)
    backgrounds[is_negative] = values[offsets[:-1][is_negative] + rank]
    backgrounds[is_positive] = values[(offsets[:-1] + rank - zero_counts)[is_positive]]
    return backgrounds
