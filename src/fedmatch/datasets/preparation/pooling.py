"""The contributor floor: the means of a feature over disjoint pools of neighbouring meta-cells.

A cell contributes to a feature if its value is above the feature's background, and the excess is its signal. A pool
needs enough contributors and donors, and no donor may dominate its signal. Its values are capped at the third
largest. The pools depend only on the dataset and the feature, so links and releases read the same means. See
journal/prepare-floors.md.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MAX_SHIFTED_BACKGROUND, MIN_CONTRIBUTOR_COUNT, PooledFeatures
from fedmatch.datasets.preparation.blocks import (
    Block,
    compress_matrix,
    compute_offsets,
    concatenate_blocks,
    expand_block,
    split_range,
)
from fedmatch.datasets.preparation.noise import (
    MAX_DRAW_COUNT,
    MAX_RESCALED_CELL_COUNT,
    DonorNoise,
    compute_noise,
    create_strata,
    restore_scale,
    select_draw,
    sum_strata,
)
from fedmatch.datasets.preparation.normalization import (
    Normalization,
    get_normalization,
    normalize_block,
    read_normalized_blocks,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.preparation.zero_levels import BlockReader, remove_zero_levels
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_inlined, compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows

_BACKGROUND_CELL_COUNT = 1000
_AVERAGED_RANK_OFFSETS = np.arange(-5, 6)
_MIN_GROUP_COUNT = 8
_MAX_SIGNAL_RATIO = 2
"""One donor's signal is at most this multiple of the other contributors' together."""
_MIN_RETAINED_SHARE = 1 / 3
"""Of a feature's signal. See journal/gene-quality.md."""
_MAX_TOTALS_BYTES = 2**30
_GROUP_MASK = 2**24 - 1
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
    noise: DonorNoise | None
    has_strict_floors: bool = False
    """As in `PreparedDataset`. Pools are then also validated after their cap."""


class FeatureMeans(NamedTuple):
    values: Array
    """float32[feature, meta-cell]"""
    shifts: Array
    """float32[feature, meta-cell]: what pooling adds to the mean of the clipped values. Empty without limits."""
    deviations: Array
    """float32[feature]: the standard deviation over the shared cells, with the background for suppressed ones."""
    is_suppressed: Array
    """bool[feature], as in `PooledFeatures`."""


class _Totals(NamedTuple):
    """Indexed by meta-cell and feature."""

    sums: Array
    """With a last index for the values, their squares and, if there are limits, the clipped values."""
    largest: Array
    """With a last index for the `MIN_CONTRIBUTOR_COUNT` largest nonzero values, descending and padded with -inf.

    Each is a float32 that is widened to float64, and has its cell's group in the bits of `_GROUP_MASK`.
    """
    contributor_counts: Array
    signals: Array
    """With a last index for the group."""


def create_membership(
    metacells: Array,
    cell_order: Array,
    donors: Array | None,
    min_donor_count: int,
    neighbors: Array,
    noise: DonorNoise | None,
) -> Membership:
    """Group the donors so that memory does not grow with their number. Without a donor floor, group the cells."""
    cells = cell_order[metacells[cell_order] >= 0]
    groups = np.zeros(len(metacells), np.int32)
    if donors is None or min_donor_count == 1:
        groups[cells] = np.arange(len(cells)) % _MIN_GROUP_COUNT
        return Membership(metacells, groups, MIN_CONTRIBUTOR_COUNT, np.array(neighbors, np.int64), noise)
    cell_counts = np.bincount(donors[cells[metacells[cells] < len(neighbors)]], minlength=donors.max() + 1)
    ranks = np.argsort(np.argsort(-cell_counts, kind="stable"))
    groups[cells] = ranks[donors[cells]] % max(_MIN_GROUP_COUNT, 2 * min_donor_count)
    return Membership(metacells, groups, min_donor_count, np.array(neighbors, np.int64), noise)


@compile_inlined
def _insert_value(largest: Array, row: int, column: int, value: float) -> None:
    for rank in range(MIN_CONTRIBUTOR_COUNT):
        previous = largest[row, column, rank]
        largest[row, column, rank], value = max(previous, value), min(previous, value)


@compile_inlined
def _compute_signal(value: float, background: float) -> float:
    signal = np.float32(max(np.float32(value) - np.float32(background), np.float32(0)))
    return float(np.int32(signal.view(np.int32) & _SIGNAL_MASK).view(np.float32))


@compile_kernel
def _add_block(
    block: Block, metacells: Array, groups: Array, backgrounds: Array, limits: Array, totals: _Totals
) -> None:
    for row in range(len(metacells)):
        metacell, group = metacells[row], groups[row]
        if metacell < 0:
            continue
        for entry in range(block.offsets[row], block.offsets[row + 1]):
            feature, value = int(np.uint32(block.features[entry])), block.values[entry]
            totals.sums[metacell, feature, 0] += value
            totals.sums[metacell, feature, 1] += np.float64(value) * value
            if len(limits):
                totals.sums[metacell, feature, 2] += min(max(value, limits[feature, 0]), limits[feature, 1])
            key = np.int64(np.float64(value).view(np.int64) | group).view(np.float64)
            _insert_value(totals.largest, metacell, feature, key)
            totals.contributor_counts[metacell, feature] += value > backgrounds[feature]
            totals.signals[metacell, feature, group] += np.float32(_compute_signal(value, backgrounds[feature]))


class _Contributors(NamedTuple):
    """The fields of `_Totals` for one feature, indexed by pool."""

    largest: Array
    """float64[pool, 1, rank], with a further last row as scratch space."""
    counts: Array
    signals: Array
    background: float
    min_group_count: int
    validates_caps: bool


@compile_inlined
def _merge_largest(largest: Array, source: int, target: int) -> None:
    for rank in range(MIN_CONTRIBUTOR_COUNT):
        _insert_value(largest, target, 0, largest[source, 0, rank])


@compile_kernel
def _get_max_signal_ratio(min_group_count: int) -> int:
    return _MAX_SIGNAL_RATIO * (2 if min_group_count == 2 else 1)


@compile_kernel
def _is_valid_union(contributors: _Contributors, first: int, second: int) -> bool:
    """Return whether the pools `first` and `second`, which may be the same, together meet the contributor floor."""
    largest, counts, signals, background, min_group_count, validates_caps = contributors
    if counts[first] + (counts[second] if second != first else 0) < MIN_CONTRIBUTOR_COUNT:
        return False
    group_count, total, maximum = 0, 0.0, 0.0
    for group in range(signals.shape[1]):
        signal = signals[first, group] + signals[second, group]
        group_count, total, maximum = group_count + (signal > 0), total + signal, max(maximum, signal)
    ratio = _get_max_signal_ratio(min_group_count)
    is_valid = group_count >= min_group_count and maximum <= ratio * (total - maximum)
    if not (is_valid and validates_caps):
        return is_valid
    union, total, maximum = len(counts), 0.0, 0.0
    for rank in range(MIN_CONTRIBUTOR_COUNT):
        largest[union, 0, rank] = largest[first, 0, rank]
    if second != first:
        _merge_largest(largest, second, union)
    cap = _compute_signal(largest[union, 0, -1], background)
    for group in range(signals.shape[1]):
        capped = np.float64(signals[first, group]) + signals[second, group] * (second != first)
        for rank in range(MIN_CONTRIBUTOR_COUNT - 1):
            if np.float64(largest[union, 0, rank]).view(np.int64) & _GROUP_MASK == group:
                capped -= np.float64(_compute_signal(largest[union, 0, rank], background)) - cap
        total, maximum = total + capped, max(maximum, capped)
    return maximum <= ratio * (total - maximum)


@compile_kernel
def _find_root(parents: Array, metacell: int) -> int:
    while parents[metacell] != metacell:
        parents[metacell] = parents[parents[metacell]]
        metacell = parents[metacell]
    return metacell


@compile_kernel
def _build_pools(neighbors: Array, contributors: _Contributors) -> Array:
    """Return each meta-cell's pool, or -1 if it is suppressed. The arrays of `contributors` are overwritten.

    The first pass joins pools that both miss the floor, which keeps pools small. It treats meta-cells without a
    contributor like any other, because otherwise a pool would show where its contributors are. The second pass joins
    the rest to valid pools, unless they have so few contributors that the background describes them better.
    """
    counts, signals = contributors.counts, contributors.signals
    parents, sizes = np.arange(len(neighbors)), np.ones(len(neighbors), np.int64)
    is_valid = np.empty(len(neighbors), np.bool_)
    for metacell in range(len(neighbors)):
        is_valid[metacell] = _is_valid_union(contributors, metacell, metacell)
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
            is_union_valid = _is_valid_union(contributors, root, other)
            if is_union_valid or not is_second_pass:
                parents[root], is_valid[other] = other, is_union_valid
                counts[other] += counts[root]
                sizes[other] += sizes[root]
                _merge_largest(contributors.largest, root, other)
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


@compile_kernel
def _cap_pools(pools: Array, largest: Array, limits: Array, sums: Array) -> Array:
    """Cap each pool's values at its third largest, in `sums[kind, meta-cell]`. Return each meta-cell's cap, or NaN."""
    pool_largest = np.full((len(pools), 1, MIN_CONTRIBUTOR_COUNT), -np.inf, np.float32)
    members, caps = np.flatnonzero(pools >= 0), np.full(len(pools), np.nan, np.float32)
    for metacell in members:
        for rank in range(MIN_CONTRIBUTOR_COUNT):
            _insert_value(pool_largest, pools[metacell], 0, largest[metacell, rank])
    for metacell in members:
        caps[metacell] = cap = np.float64(pool_largest[pools[metacell], 0, -1])
        for rank in range(MIN_CONTRIBUTOR_COUNT - 1):
            value = max(np.float64(largest[metacell, rank]), cap)
            sums[0, metacell] -= value - cap
            sums[1, metacell] -= value * value - cap * cap
            if len(limits):
                sums[2, metacell] -= min(max(value, limits[0]), limits[1]) - min(max(cap, limits[0]), limits[1])
    return caps


def _misses_signal(retained: Array, group_signals: Array, min_group_count: int) -> Array:
    """Return for each feature whether `retained` is too little of its signal in all shared cells.

    A total that one donor dominates misses the floor itself, so it counts as too large without being compared.
    """
    totals, maxima = sum_rows(group_signals), group_signals.max(axis=1)
    is_dominated = maxima > _get_max_signal_ratio(min_group_count) * (totals - maxima)
    return is_dominated | (retained < _MIN_RETAINED_SHARE * totals)


def average_features(
    read_blocks: Callable[..., Iterator[tuple[slice, Block]]],
    feature_indices: Array,
    backgrounds: Array,
    membership: Membership,
    workers: Workers,
    limits: Array | None = None,
) -> FeatureMeans:
    """Return the pooled means of the distinct `feature_indices`, whose normalised values `read_blocks` yields.

    `backgrounds` and `limits`, which holds the lower and upper bound of clipping, have a row for each source feature.
    """
    metacells, groups, min_group_count, neighbors, noise, has_strict_floors = membership
    sizes, group_count = np.bincount(metacells[metacells >= 0]), int(groups.max()) + 1
    feature_count, shared_count, sum_count = len(feature_indices), len(neighbors), 2 if limits is None else 3
    backgrounds, bounds = backgrounds[feature_indices], np.zeros((0, 2)) if limits is None else limits[feature_indices]
    values, shifts = (np.empty((count, len(sizes)), np.float32) for count in (feature_count, len(bounds)))
    deviations = np.empty(feature_count, np.float32)
    group_signals = np.empty((feature_count, group_count))
    pools, caps = np.empty((feature_count, shared_count), np.int32), np.empty((shared_count, feature_count), np.float32)

    def sum_batch(batch: slice) -> _Totals:
        shape = len(sizes), batch.stop - batch.start
        totals = _Totals(
            np.zeros((*shape, sum_count)),
            np.full((*shape, MIN_CONTRIBUTOR_COUNT), -np.inf),
            np.zeros(shape, np.int32),
            np.zeros((*shape, group_count), np.float32),
        )
        for rows, block in read_blocks(feature_indices[batch]):
            _add_block(block, metacells[rows], groups[rows], backgrounds[batch], bounds[batch], totals)
        return totals

    def average_feature(totals: _Totals, first_index: int, index: int) -> None:
        column, background = index - first_index, float(backgrounds[index])
        sums = totals.sums[:, column].T.copy()
        keys, counts, signals = (array[:shared_count, column].copy() for array in totals[1:])
        largest, keys = keys.astype(np.float32), np.vstack([keys, keys[:1]]).reshape(shared_count + 1, 1, -1)
        group_signals[index] = sum_rows(np.ascontiguousarray(signals.T))
        contributors = _Contributors(keys, counts, signals, background, min_group_count, has_strict_floors)
        pools[index] = _build_pools(neighbors, contributors)
        clipped_means = sums[-1] / sizes
        caps[:, index] = _cap_pools(pools[index], largest, bounds[index : index + 1].ravel(), sums)
        values[index] = means = _average_pools(pools[index], sums[0], sizes, background)
        squares = _average_pools(pools[index], sums[1], sizes, background * background)
        moments = sum_rows((np.stack([means, squares]) * sizes)[:, :shared_count]) / sizes[:shared_count].sum()
        deviations[index] = np.sqrt(max(moments[1] - moments[0] * moments[0], 0))
        if limits is not None:
            shifts[index] = _average_pools(pools[index], sums[2], sizes, background) - clipped_means

    batch_size = max(1, _MAX_TOTALS_BYTES // (len(sizes) * (28 + 8 * sum_count + 4 * group_count)))
    for batch in split_range(feature_count, batch_size):
        workers.run_items(partial(average_feature, sum_batch(batch), batch.start), range(feature_count)[batch])
    if noise is not None:
        # A donor's capped values are known only once the pools are, so this takes another pass over the source.
        strata = create_strata(noise, metacells)
        stratum_sums = sum_strata(strata, read_blocks(feature_indices, stage="Adding noise"), caps)
        is_rescaled = has_strict_floors and sizes[:shared_count].sum() <= MAX_RESCALED_CELL_COUNT

        def draw_means(index: int, draw_index: int) -> Array:
            background, normals = float(backgrounds[index]), noise.draw_normals(feature_indices[index], draw_index)
            additions = compute_noise(strata, stratum_sums[index].copy(), pools[index], background, normals)
            means = values[index, :shared_count]
            noisy_means = means + _average_pools(pools[index], additions, sizes[:shared_count], 0.0)
            noisy_means = np.maximum(noisy_means, np.minimum(means, background))
            return restore_scale(noisy_means, means, background) if is_rescaled else noisy_means

        def add_noise(index: int) -> None:
            draws = map(partial(draw_means, index), range(MAX_DRAW_COUNT if has_strict_floors else 1))
            values[index, :shared_count] = select_draw(draws, values[index, :shared_count], float(backgrounds[index]))

        workers.run_items(add_noise, range(feature_count))
    retained = np.array(
        [
            sum_rows(np.maximum(means - background, 0)[None] * sizes[:shared_count])[0]
            for means, background in zip(values[:, :shared_count], backgrounds, strict=True)
        ]
    )
    is_suppressed = (pools.max(axis=1, initial=-1) >= 0) & _misses_signal(retained, group_signals, min_group_count)
    return FeatureMeans(values, shifts, deviations, is_suppressed)


def _average_deficits(
    read_blocks: Callable[..., Iterator[tuple[slice, Block]]],
    feature_indices: Array,
    backgrounds: Array,
    membership: Membership,
    workers: Workers,
) -> Array:
    """Return the pooled means of `max(background - value, 0)`, with the floors, caps and noise of any feature."""

    def read_deficits(indices: Array, **options: str) -> Iterator[tuple[slice, Block]]:
        for rows, block in read_blocks(indices, **options):
            yield rows, compress_matrix(np.maximum(backgrounds[indices] - expand_block(block, len(indices)), 0))

    return average_features(read_deficits, feature_indices, np.zeros_like(backgrounds), membership, workers).values


def _center_means(values: Array, sizes: Array) -> Array:
    """A source's centre includes suppressed and local cells, so the z-score of a zero count would reveal them."""
    signals = values - values.min(axis=1, keepdims=True)
    return signals - sum_rows(signals * sizes)[:, None] / sizes.sum()


def pool_features(
    dataset: PreparedDataset,
    source: CellSource,
    feature_indices: Array,
    *,
    thread_count: int = 1,
    report_progress: Callable[[str, float], None] | None = None,
) -> PooledFeatures:
    """Pool any distinct features. The values are what `linkable_values` would hold.

    Where that is a nonzero background, the pooled deficit is subtracted: a rare lineage can lack a ubiquitous gene.
    The offsets of a batch correction are removed first, and z-scores are centred again on the pooled means.
    """
    workers = Workers(thread_count, report_progress)
    donors = None if dataset.cell_donors is None else dataset.restore_input_order(dataset.cell_donors[:])
    noise = None
    if dataset.metacell_clusters is not None and donors is not None:
        clusters = dataset.metacell_clusters[:]
        noise = DonorNoise(dataset.noise_secret, dataset.donor_names, dataset.feature_names, clusters, donors)
    membership = create_membership(
        dataset.find_contributing_metacells(),
        dataset.cell_order[:],
        donors,
        dataset.floors.min_donor_count,
        dataset.neighbors[: dataset.shared_metacell_count],
        noise,
    )._replace(has_strict_floors=dataset.has_strict_floors)
    normalization = get_normalization(dataset)
    backgrounds = np.zeros(len(dataset.feature_factors), np.float32)
    if dataset.feature_backgrounds is not None:
        backgrounds[:] = dataset.feature_backgrounds
    read_blocks: BlockReader = partial(read_normalized_blocks, source, normalization, workers=workers)
    is_centered = (backgrounds[feature_indices] < 0) & normalization.is_identity
    if normalization.is_identity and donors is not None and dataset.floors.min_donor_count > 1:
        # The links have the means of the other features, and a feature must have only one set of means.
        is_candidate = (backgrounds != 0) & (backgrounds < MAX_SHIFTED_BACKGROUND)
        is_candidate |= ~np.isin(source.feature_names, dataset.linkable_features)
        is_candidate |= dataset.has_strict_floors and dataset.side == "rna"  # Its links lack the offsets too.
        candidates = feature_indices[is_candidate[feature_indices]]
        read_blocks, shifted_indices = remove_zero_levels(read_blocks, candidates, donors, membership.metacells >= 0)
        backgrounds[shifted_indices] = 0
        is_centered |= np.isin(feature_indices, shifted_indices)
    means = average_features(read_blocks, feature_indices, backgrounds, membership, workers)
    values = means.values
    is_suppressed = values == backgrounds[feature_indices, None]
    if len(rows := np.flatnonzero(is_suppressed.any(axis=1) & (backgrounds[feature_indices] != 0))):
        deficits = _average_deficits(read_blocks, feature_indices[rows], backgrounds, membership, workers)
        minima = -np.inf if dataset.value_scale == "scaled" else np.minimum(values[rows], 0)  # Noise can overshoot.
        values[rows] = np.maximum(values[rows] - deficits * is_suppressed[rows], minima)
    is_centered &= (dataset.value_scale == "scaled") | is_suppressed.all(axis=1)
    values[is_centered] = _center_means(values[is_centered], np.bincount(membership.metacells + 1)[1:])
    return PooledFeatures(values, means.deviations, means.is_suppressed)


def fit_backgrounds(sample: list[Block], normalization: Normalization, *, is_averaged: bool = False) -> Array:
    """Return the float32 normalised value that each feature has where it is absent: its 5th percentile in `sample`.

    That is 0 for counts and their logarithms, and the value of a zero count in scaled or centred data.
    With `is_averaged`, a percentile that only one cell has is replaced by the mean of the adjacent ranks.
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
    features = np.flatnonzero(is_negative | is_positive)
    indices = (offsets[:-1] + rank - zero_counts * is_positive)[features]
    backgrounds[features] = values[indices]
    if is_averaged and len(features):
        bounds = offsets[features, None], offsets[features + 1, None] - 1
        adjacent = values[np.clip(indices[:, None] + _AVERAGED_RANK_OFFSETS, *bounds)].astype(np.float64)
        is_rare = np.count_nonzero(adjacent == values[indices, None], axis=1) < MIN_CONTRIBUTOR_COUNT
        backgrounds[features[is_rare]] = sum_rows(adjacent)[is_rare] / adjacent.shape[1]
    return backgrounds
