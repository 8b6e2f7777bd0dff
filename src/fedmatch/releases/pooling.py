"""Disjoint pools of neighbouring meta-cells, each with enough contributing cells and donors to be released.

The pools depend only on the dataset and on the gene or column, never on a run or on the other requested genes. Repeated
releases therefore give the same pool means, and no difference of two of them isolates a cell.
See journal/release-pooling.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel


class Contributors(NamedTuple):
    """The cells of each meta-cell that count towards the floors."""

    cell_counts: Array
    """int32[metacell]"""
    donors: Array
    """int32[metacell, min_donor_count]: distinct donors, padded with -1."""


def create_contributors(metacell_count: int, min_donor_count: int) -> Contributors:
    return Contributors(np.zeros(metacell_count, np.int32), np.full((metacell_count, min_donor_count), -1, np.int32))


@compile_kernel
def _insert_donor(donors: Array, metacell: int, donor: int) -> None:
    for column in range(donors.shape[1]):
        if donors[metacell, column] < 0 or donors[metacell, column] == donor:
            donors[metacell, column] = donor
            return


@compile_kernel
def add_contributors(contributors: Contributors, metacells: Array, donors: Array) -> None:
    """Count one cell for each element of the int32 arrays `metacells` and `donors`."""
    for index in range(len(metacells)):
        contributors.cell_counts[metacells[index]] += 1
        _insert_donor(contributors.donors, metacells[index], donors[index])


@compile_kernel
def _find_root(parents: Array, metacell: int) -> int:
    while parents[metacell] != metacell:
        parents[metacell] = parents[parents[metacell]]
        metacell = parents[metacell]
    return metacell


@compile_kernel
def _merge_pools(
    neighbors: Array, groups: Array, contributors: Contributors, min_cell_count: int, pools: Array
) -> None:
    counts, donors = contributors
    parents = np.arange(len(neighbors))
    # The first pass merges only pools that both miss a floor, which keeps pools small; the second one takes any.
    for pass_index in range(2):
        for rank in range(neighbors.shape[1]):
            for metacell in range(len(neighbors)):
                root = _find_root(parents, metacell)
                neighbor = neighbors[metacell, rank]
                if (counts[root] >= min_cell_count and donors[root, -1] >= 0) or groups[neighbor] != groups[metacell]:
                    continue
                other = _find_root(parents, neighbor)
                if other == root or (pass_index == 0 and counts[other] >= min_cell_count and donors[other, -1] >= 0):
                    continue
                parents[root] = other
                counts[other] += counts[root]
                for column in range(donors.shape[1]):
                    if donors[root, column] >= 0:
                        _insert_donor(donors, other, donors[root, column])
    for metacell in range(len(neighbors)):
        root = _find_root(parents, metacell)
        pools[metacell] = root if counts[root] >= min_cell_count and donors[root, -1] >= 0 else -1


def build_pools(
    neighbors: Array, contributors: Contributors, min_cell_count: int, groups: Array | None = None
) -> Array:
    """Return each meta-cell's pool, or -1 if it is suppressed. Only meta-cells with equal `groups` share a pool.

    `contributors` is overwritten.
    """
    pools = np.empty(len(neighbors), np.int64)
    groups = np.zeros(len(neighbors), np.int64) if groups is None else groups.astype(np.int64)
    _merge_pools(np.array(neighbors, np.int32), groups, contributors, min_cell_count, pools)
    return pools


def average_pools(pools: Array, sums: Array, sizes: Array) -> Array:
    """Return the mean over the cells of each meta-cell's pool, or NaN, from each meta-cell's sum and cell count."""
    pool_sums, pool_sizes = (np.bincount(pools + 1, weights)[pools + 1] for weights in (sums, sizes))
    return np.where(pools >= 0, pool_sums / pool_sizes, np.nan)


def smooth_values(values: Array, neighbors: Array) -> Array:
    """Average `values` over each meta-cell and its neighbours. NaN is skipped and stays NaN."""
    known_values, is_known = np.nan_to_num(values), ~np.isnan(values)
    sums, counts = known_values.copy(), is_known.astype(np.int32)
    for column in neighbors.T:
        sums += known_values[column]
        counts += is_known[column]
    return np.where(is_known, sums / np.maximum(counts, 1), np.nan)
