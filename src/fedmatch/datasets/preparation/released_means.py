"""The pool means of any features of a prepared dataset, for a release. The source is read once for all of them."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import TypeVar

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MAX_SHIFTED_BACKGROUND, PooledFeatures
from fedmatch.datasets.preparation.blocks import Block, map_selected_rows
from fedmatch.datasets.preparation.distortion import DistortionCheck
from fedmatch.datasets.preparation.noise import DonorNoise
from fedmatch.datasets.preparation.normalization import get_normalization, normalize_block
from fedmatch.datasets.preparation.pooling import Membership, Pooler, PoolMeans, create_membership
from fedmatch.datasets.preparation.pools import (
    Contributors,
    Pools,
    add_contributor,
    create_contributors,
    reduce_means,
    reduce_value,
)
from fedmatch.datasets.preparation.transposition import Column, ColumnFile, generate_column_files
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.preparation.zero_levels import ZeroLevels
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.linear_algebra import sum_rows

_Result = TypeVar("_Result")


@compile_inlined
def _split_member(member: np.uint64) -> tuple[np.uint64, np.uint64]:
    """Return the meta-cell and the stratum."""
    return np.uint64(np.uint32(member)), member >> np.uint64(32)


@compile_borrowing
def _find_members(rows: Array, cells: Array, members: Array) -> None:
    for entry in range(len(members)):
        members[entry] = cells[np.uint32(rows[entry])]


@compile_borrowing
def _add_column(values: Array, members: Array, groups: Array, background: float, contributors: Contributors) -> None:
    for entry in range(len(members)):
        metacell, stratum = _split_member(members[entry])
        add_contributor(contributors, metacell, groups[stratum], values[entry], background)


@compile_borrowing
def _add_capped_column(
    values: Array, members: Array, groups: Array, pools: Pools, background: float, pool_sums: Array, stratum_sums: Array
) -> None:
    """`pool_sums` has the capped values. A row of `stratum_sums` has the reweighted ones, and their squares."""
    for entry in range(len(members)):
        metacell, stratum = _split_member(members[entry])
        pool, value = pools.indices[metacell], values[entry]
        cap = pools.caps[pool]
        capped = np.float64(value if value < cap else cap) if pool else 0.0
        pool_sums[pool] += capped
        reduced = reduce_value(capped, groups[stratum], pools.reductions, pool, background)
        stratum_sums[stratum, 0] += reduced
        stratum_sums[stratum, 1] += reduced * reduced


def _find_counted_rows(dataset: PreparedDataset) -> tuple[Array, Array]:
    """Return the ascending input rows without the duplicates, and the index of each among them in stored order."""
    rows = dataset.cell_order[:] if dataset.is_duplicate is None else dataset.cell_order[:][~dataset.is_duplicate[:]]
    sorted_rows, order = np.unique(rows, return_inverse=True)
    return sorted_rows, order


def _read_membership(dataset: PreparedDataset, rows: Array, order: Array, donors: Array | None) -> Membership:
    noise = None
    if dataset.metacell_clusters is not None and donors is not None:
        clusters = dataset.metacell_clusters[:]
        noise = DonorNoise(dataset.noise_secret, dataset.donor_names, dataset.feature_names, clusters, donors)
        noise = noise._replace(
            has_equal_weights=dataset.has_equal_weights, fits_gains_jointly=not dataset.has_outdated_pools
        )
    metacells, neighbors = (
        dataset.find_contributing_metacells()[rows],
        dataset.neighbors[: dataset.shared_metacell_count],
    )
    membership = create_membership(metacells, order, donors, dataset.floors.min_donor_count, neighbors, noise)
    lineages = None if dataset.pool_lineages is None else dataset.pool_lineages[:]
    return membership._replace(has_strict_floors=dataset.has_strict_floors, lineages=lineages)


class _ColumnPooler:
    """Pools columns that have an element for each of `input_rows`."""

    def __init__(self, dataset: PreparedDataset, feature_names: tuple[str, ...]) -> None:
        self._is_scaled, self._is_identity = dataset.value_scale == "scaled", get_normalization(dataset).is_identity
        self.input_rows, order = _find_counted_rows(dataset)
        donors = None
        if dataset.cell_donors is not None:
            donors = dataset.restore_input_order(dataset.cell_donors[:])[self.input_rows]
        membership = _read_membership(dataset, self.input_rows, order, donors)
        self._pooler, is_shared = Pooler(membership), membership.metacells >= 0
        self._check = DistortionCheck(membership, dataset.metacell_populations[: self._pooler.shared_count])
        strata = self._pooler.strata.indices if self._pooler.strata else membership.groups
        stratum_count = self._pooler.strata.cell_counts.size if self._pooler.strata else self._pooler.group_count
        # A further meta-cell, which is suppressed, and a further stratum take the local cells.
        metacells = np.where(is_shared, membership.metacells, self._pooler.shared_count)
        self._cells = (np.where(is_shared, strata, stratum_count).astype(np.int64) << 32 | metacells).view(np.uint64)
        self._stratum_groups = np.zeros(stratum_count + 1, np.uint32)
        self._stratum_groups[strata[is_shared]] = membership.groups[is_shared]
        self._backgrounds = backgrounds = np.zeros(len(dataset.feature_factors), np.float32)
        if dataset.feature_backgrounds is not None:
            backgrounds[:] = dataset.feature_backgrounds
        # The links have the means of the other features, and a feature must have only one set of means.
        self._is_candidate = (backgrounds != 0) & (backgrounds < MAX_SHIFTED_BACKGROUND)
        self._is_candidate |= ~np.isin(feature_names, dataset.linkable_features)
        self._is_candidate |= dataset.has_strict_floors and dataset.side == "rna"  # Its links lack the offsets too.
        self._zero_levels = None
        if self._is_identity and donors is not None and dataset.floors.min_donor_count > 1:
            self._zero_levels = ZeroLevels(donors, is_shared)

    def _average_column(self, column: Column, feature: int, background: float) -> PoolMeans:
        pooler, members = self._pooler, np.empty(len(column.rows), np.uint64)
        _find_members(column.rows, self._cells, members)  # Later, it would evict the records from the cache.
        contributors = create_contributors(pooler.shared_count + 1, pooler.group_count)
        _add_column(column.values, members, self._stratum_groups, background, contributors)
        pools = pooler.build_pools(contributors, background)
        sums, stratum_sums = np.zeros(len(pools.caps)), np.zeros((len(self._stratum_groups), 2))
        padded_pools = pools._replace(indices=np.append(pools.indices, np.uint32(0)))
        _add_capped_column(column.values, members, self._stratum_groups, padded_pools, background, sums, stratum_sums)
        means = reduce_means(pools, np.append(background, sums[1:] / pools.cell_counts[1:]))
        stratum_sums = stratum_sums[:-1].T.copy()
        deviation = pooler.compute_deviation(pools, means, stratum_sums, background)
        pooled = PoolMeans(pools, means.astype(np.float32), deviation)
        if pooler.strata:
            pooler.add_noise(pooled, stratum_sums, feature, background)
        return pooled

    def pool_column(self, column: Column, feature: int) -> PooledFeatures:
        """Where a mean is a nonzero background, the pooled deficit is subtracted: a lineage can lack a ubiquitous gene.

        The offsets of a batch correction are removed first, and z-scores are centred again on the pooled means.
        """
        background = float(self._backgrounds[feature])
        is_centered = background < 0 and self._is_identity
        levels = self._zero_levels if self._is_candidate[feature] else None
        if levels and (unshifted := levels.subtract_levels(*column)) is not None:
            column, background, is_centered = Column.compress_values(unshifted), 0.0, True
        pooled = self._average_column(column, feature, background)
        values = pooled.values
        is_background = values == background
        if background and is_background.any():
            deficits = Column.compress_values(np.maximum(background - column.expand_values(len(self._cells)), 0))
            minima = -np.inf if self._is_scaled else np.minimum(values, 0)  # Noise can overshoot.
            values = np.maximum(values - self._average_column(deficits, feature, 0.0).values * is_background, minima)
        is_suppressed, is_omitted = self._check.flag_feature(column, values, background)
        is_suppressed &= len(pooled.means) > 1 or bool(np.ptp(values))  # A withheld feature must equal an absent one.
        if is_centered and (self._is_scaled or is_background.all()):
            # A source's centre includes suppressed and local cells, so the z-score of a zero count would reveal them.
            signals, sizes = values - values.min(), self._pooler.sizes
            values = (signals - sum_rows(signals[None] * sizes) / sizes.sum()).astype(np.float32)
        deviations = np.array([pooled.deviation], np.float32)
        return PooledFeatures(values[None], deviations, np.array([is_suppressed]), is_omitted[None])


def map_pooled_features(
    function: Callable[[PooledFeatures], _Result],
    dataset: PreparedDataset,
    source: CellSource,
    feature_indices: Array,
    workers: Workers,
) -> Iterator[_Result]:
    """Yield `function` of each of the distinct features. Their values are what `linkable_values` would hold."""
    pooler = _ColumnPooler(dataset, source.feature_names)
    normalization, is_counted = get_normalization(dataset), np.zeros(dataset.cell_count, bool)
    is_counted[pooler.input_rows] = True

    def read_blocks(indices: Array) -> Iterator[Block]:
        def normalize_rows(_: Array, block: Block) -> Block:
            return normalize_block(block, normalization, indices)

        return map_selected_rows(source, normalize_rows, is_counted, workers, "Reading features")

    def map_feature(columns: ColumnFile, start: int, index: int) -> _Result:
        return function(pooler.pool_column(columns.read_column(index), int(feature_indices[start + index])))

    for start, columns in generate_column_files(
        read_blocks, feature_indices, len(pooler.input_rows), dataset.directory
    ):
        yield from workers.map_items(
            partial(map_feature, columns, start), range(columns.feature_count), "Pooling features"
        )
