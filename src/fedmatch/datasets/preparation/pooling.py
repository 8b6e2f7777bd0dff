"""The means of features under the contributor floor, the caps and the noise, which `pools` and `noise` define."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT
from fedmatch.datasets.preparation.blocks import Block, compute_offsets, concatenate_blocks, split_range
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
from fedmatch.datasets.preparation.normalization import Normalization, normalize_block
from fedmatch.datasets.preparation.pools import (
    Contributors,
    PoolFloor,
    Pools,
    Totals,
    add_value,
    average_pools,
    build_pools,
    cap_pools,
    create_graph,
    create_totals,
    reduce_means,
    sum_products,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows

_BACKGROUND_CELL_COUNT = 1000
_AVERAGED_RANK_OFFSETS = np.arange(-5, 6)
_MIN_GROUP_COUNT = 8
_MAX_TOTALS_BYTES = 2**30
_ENTRIES_PER_SORT, _METACELLS_PER_TASK = 2**23, 2**12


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
    """The field of the same name in `PreparedDataset`. Pools are then also validated after their cap."""
    lineages: Array | None = None
    """`PreparedDataset.pool_lineages`. With them, dominated pools are also reweighted."""


class FeatureMeans(NamedTuple):
    values: Array
    """float32[feature, meta-cell]"""
    shifts: Array
    """float32[feature, meta-cell]: what pooling adds to the mean of the clipped values. Empty without limits."""
    deviations: Array
    """float32[feature]: the standard deviation over the shared cells, with the background for suppressed ones."""
    noiseless_values: Array
    """`values` before the noise. Nothing that leaves the site may depend on them."""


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


class PoolMeans(NamedTuple):
    """One feature, to which `Pooler.add_noise` adds the noise."""

    pools: Pools
    means: Array
    """float32[pool]"""
    deviation: float
    local_means: Array = np.zeros(0, np.float32)
    shifts: Array | None = None
    """float64[meta-cell]"""

    @property
    def values(self) -> Array:
        """float32[meta-cell]"""
        return np.concatenate([self.means.take(self.pools.indices), self.local_means])


class Pooler:
    """The steps from the totals of one feature to its means. The noise needs the caps, and so a second pass."""

    def __init__(self, membership: Membership) -> None:
        metacells, groups, self._min_group_count, neighbors, self._noise, self._has_strict_floors, lineages = membership
        self.sizes, self.group_count = np.bincount(metacells[metacells >= 0]).astype(np.float64), int(groups.max()) + 1
        self.shared_count, self._graph = len(neighbors), create_graph(neighbors, lineages)
        self._lowers_weights = lineages is not None
        self._shared_sizes = self.sizes[: self.shared_count]
        self.shared_cell_count = int(self._shared_sizes.sum())
        self.strata = None if self._noise is None else create_strata(self._noise, metacells)

    def build_pools(self, contributors: Contributors, background: float) -> Pools:
        """`contributors` has a record for each shared meta-cell, and is overwritten."""
        floor = PoolFloor(background, self._min_group_count, self._has_strict_floors, self._lowers_weights)
        return build_pools(self._graph, contributors, floor, self._shared_sizes)

    def average_totals(self, totals: Totals, column: int, background: float, bounds: Array) -> PoolMeans:
        """`bounds` has the limits of clipping, or is empty. The `column` of `totals` may be overwritten."""
        sums, local = np.ascontiguousarray(totals.sums[:, column]), slice(self.shared_count, None)
        records = totals.contributors.keys[column :: totals.sums.shape[1]][: self.shared_count]
        contributors = Contributors.view_records(np.ascontiguousarray(records))
        largest = contributors.keys[:, : MIN_CONTRIBUTOR_COUNT - 1].astype(np.float32)
        pools = self.build_pools(contributors, background)
        clipped_means = sums[:, 2] / self.sizes if len(bounds) else None
        cap_pools(pools, largest, bounds, sums)
        local_means = sums[local].T / self.sizes[local]
        backgrounds = background, background * background, background
        means, squares, *clipped = map(partial(average_pools, pools), sums.T.copy(), backgrounds)
        means, reduced = reduce_means(pools, means), slice(1, len(pools.reductions.groups))
        if clipped:
            clipped[0][reduced] = np.minimum(clipped[0][reduced], means[reduced])
        mean, square = (
            sum_products(item[pools.indices], self._shared_sizes) / self.shared_cell_count for item in (means, squares)
        )
        shifts = np.append(clipped[0][pools.indices], local_means[2]) - clipped_means if clipped else None
        deviation = np.sqrt(max(square - mean * mean, 0))
        return PoolMeans(pools, means.astype(np.float32), deviation, local_means[0].astype(np.float32), shifts)

    def compute_deviation(self, pools: Pools, means: Array, stratum_sums: Array, background: float) -> float:
        """Return the standard deviation of the reweighted values. `stratum_sums` is as in `add_noise`."""
        mean = sum_products(means, pools.cell_counts) / self.shared_cell_count
        squares = sum_rows(stratum_sums[1:2])[0] + pools.cell_counts[0] * background * background
        return float(np.sqrt(max(squares / self.shared_cell_count - mean * mean, 0)))

    def add_noise(self, pooled: PoolMeans, stratum_sums: Array, feature: int, background: float) -> None:
        """Change `pooled.means`. `stratum_sums` is the feature's element of `sum_strata`."""
        pools, means, noise, strata = pooled.pools, pooled.means, self._noise, self.strata
        assert noise and strata
        is_rescaled = self._has_strict_floors and self.shared_cell_count <= MAX_RESCALED_CELL_COUNT

        def draw_means(draw_index: int) -> Array:
            draw = noise.draw_factors(feature, draw_index, strata.weights.donors)
            additions = compute_noise(strata, stratum_sums.copy(), pools.indices, background, draw)
            noisy_means = np.maximum(means + average_pools(pools, additions, 0.0), np.minimum(means, background))
            return restore_scale(noisy_means, means, background, pools.metacell_counts) if is_rescaled else noisy_means

        draws = map(draw_means, range(MAX_DRAW_COUNT if self._has_strict_floors else 1))
        means[:] = select_draw(draws, means, background, pools.metacell_counts)


@compile_kernel
def _add_block(
    block: Block, metacells: Array, groups: Array, backgrounds: Array, limits: Array, totals: Totals, rows: Array
) -> None:
    for row in rows:
        metacell, group = metacells[row], groups[row]
        for entry in range(block.offsets[row], block.offsets[row + 1]):
            feature, value = int(np.uint32(block.features[entry])), block.values[entry]
            add_value(totals, metacell, feature, group, value, backgrounds[feature])
            if len(limits):
                totals.sums[metacell, feature, 2] += min(max(value, limits[feature, 0]), limits[feature, 1])


def _merge_blocks(blocks: Iterator[tuple[slice, Block]]) -> Iterator[tuple[slice, Block]]:
    parts, start, entry_count = [], 0, 0
    for rows, block in blocks:
        parts.append(block)
        if (entry_count := entry_count + len(block.values)) >= _ENTRIES_PER_SORT:
            yield slice(start, rows.stop), concatenate_blocks(parts)
            parts, start, entry_count = [], rows.stop, 0
    if parts:
        yield slice(start, rows.stop), concatenate_blocks(parts)


def _sort_rows(metacells: Array, metacell_count: int) -> list[Array]:
    """Return the rows of disjoint ranges of meta-cells, ordered so that their totals are read from memory once."""
    rows = np.argsort((metacells + 1).astype(np.min_scalar_type(metacell_count)), kind="stable")
    return np.split(rows, np.searchsorted(metacells[rows], range(0, metacell_count, _METACELLS_PER_TASK)))[1:]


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
    pooler, metacells, groups = Pooler(membership), membership.metacells, membership.groups
    feature_count, metacell_count, sum_count = len(feature_indices), len(pooler.sizes), 2 if limits is None else 3
    backgrounds, bounds = backgrounds[feature_indices], np.zeros((0, 2)) if limits is None else limits[feature_indices]
    features: list[PoolMeans] = []

    def sum_batch(batch: slice) -> Totals:
        totals = create_totals(metacell_count, batch.stop - batch.start, sum_count, pooler.group_count)
        for rows, block in _merge_blocks(read_blocks(feature_indices[batch])):
            add_rows = partial(
                _add_block, block, metacells[rows], groups[rows], backgrounds[batch], bounds[batch], totals
            )
            workers.run_items(add_rows, _sort_rows(metacells[rows], metacell_count))
        return totals

    def average_feature(totals: Totals, first_index: int, index: int) -> PoolMeans:
        background, feature_bounds = float(backgrounds[index]), bounds[index : index + 1].ravel()
        return pooler.average_totals(totals, index - first_index, background, feature_bounds)

    def add_noise(sums: Array, index: int) -> PoolMeans:
        pooled, background = features[index], float(backgrounds[index])
        if len(pooled.pools.reductions.groups) > 1:  # The totals hold the squares at the full weights.
            deviation = pooler.compute_deviation(pooled.pools, pooled.means, sums[index], background)
            pooled = pooled._replace(deviation=deviation)
        pooler.add_noise(pooled, sums[index], feature_indices[index], background)
        return pooled

    def stack_values() -> Array:
        return np.array([feature.values for feature in features], np.float32).reshape(-1, metacell_count)

    batch_size = max(
        1, _MAX_TOTALS_BYTES // (metacell_count * (32 + 8 * sum_count + 4 * max(pooler.group_count, _MIN_GROUP_COUNT)))
    )
    for batch in split_range(feature_count, batch_size):
        features += workers.map_items(
            partial(average_feature, sum_batch(batch), batch.start), range(feature_count)[batch]
        )
    values = noiseless_values = stack_values()
    if pooler.strata and feature_count:
        blocks = read_blocks(feature_indices, stage="Adding noise")
        sums = sum_strata(pooler.strata, blocks, groups, [feature.pools for feature in features], backgrounds)
        features = list(workers.map_items(partial(add_noise, sums), range(feature_count)))
        values = stack_values()
    return FeatureMeans(
        values,
        np.array([feature.shifts for feature in features[: len(bounds)]], np.float32).reshape(-1, metacell_count),
        np.array([feature.deviation for feature in features], np.float32),
        noiseless_values,
    )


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
