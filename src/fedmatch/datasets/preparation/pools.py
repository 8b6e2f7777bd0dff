"""The contributor floor: the means of one feature over disjoint pools of neighbouring meta-cells.

A cell contributes to a feature if its value is above the feature's background, and the excess is its signal. A pool
needs enough contributors and donors, and no donor may dominate its signal. Its values are capped at the third
largest. The pools depend only on the dataset and the feature, so links and releases read the same means. See
journal/prepare-floors.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

_MAX_SIGNAL_RATIO = 2
"""One donor's signal is at most this multiple of the other contributors' together."""
_GROUP_MASK = 2**24 - 1
_SIGNAL_MASK = 0x7FFF0000
"""Keeps 8 significant bits of a float32, so that sums of signals are exact, whatever the order of the rows."""


class Totals(NamedTuple):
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


def create_totals(metacell_count: int, feature_count: int, sum_count: int, group_count: int) -> Totals:
    shape = metacell_count, feature_count
    return Totals(
        np.zeros((*shape, sum_count)),
        np.full((*shape, MIN_CONTRIBUTOR_COUNT), -np.inf),
        np.zeros(shape, np.int32),
        np.zeros((*shape, group_count), np.float32),
    )


@compile_inlined
def _insert_value(largest: Array, row: int, column: int, value: float) -> None:
    for rank in range(MIN_CONTRIBUTOR_COUNT):
        previous = largest[row, column, rank]
        largest[row, column, rank], value = max(previous, value), min(previous, value)


@compile_inlined
def _compute_signal(value: float, background: float) -> float:
    signal = np.float32(max(np.float32(value) - np.float32(background), np.float32(0)))
    return float(np.int32(signal.view(np.int32) & _SIGNAL_MASK).view(np.float32))


@compile_inlined
def add_value(totals: Totals, metacell: int, feature: int, group: int, value: float, background: float) -> None:
    totals.sums[metacell, feature, 0] += value
    totals.sums[metacell, feature, 1] += np.float64(value) * value
    key = np.int64(np.float64(value).view(np.int64) | group).view(np.float64)
    _insert_value(totals.largest, metacell, feature, key)
    totals.contributor_counts[metacell, feature] += value > background
    totals.signals[metacell, feature, group] += np.float32(_compute_signal(value, background))


class Contributors(NamedTuple):
    """The fields of `Totals` for one feature, indexed by pool."""

    largest: Array
    """float64[pool, rank]"""
    counts: Array
    signals: Array
    background: float
    min_group_count: int
    validates_caps: bool


@compile_inlined
def _insert_key(keys: tuple[float, float, float], key: float) -> tuple[float, float, float]:
    first, second, third = keys
    return max(first, key), max(second, min(first, key)), max(third, min(second, key))


@compile_inlined
def _get_keys(largest: Array, pool: int) -> tuple[float, float, float]:
    return largest[pool, 0], largest[pool, 1], largest[pool, 2]


@compile_inlined
def _merge_keys(largest: Array, first: int, second: int) -> tuple[float, float, float]:
    keys = _insert_key(_get_keys(largest, first), largest[second, 0])
    return _insert_key(_insert_key(keys, largest[second, 1]), largest[second, 2])


@compile_kernel
def get_max_signal_ratio(min_group_count: int) -> int:
    return _MAX_SIGNAL_RATIO * (2 if min_group_count == 2 else 1)


@compile_inlined
def _is_valid_union(contributors: Contributors, first: int, second: int) -> bool:
    """Return whether the pools `first` and `second`, which may be the same, together meet the contributor floor."""
    largest, counts, signals, background, min_group_count, validates_caps = contributors
    is_pair = first != second
    if counts[first] + counts[second] * is_pair < MIN_CONTRIBUTOR_COUNT:
        return False
    group_count, total, maximum = 0, 0.0, 0.0
    for group in range(signals.shape[1]):
        signal = signals[first, group] + signals[second, group]
        group_count, total, maximum = group_count + (signal > 0), total + signal, max(maximum, signal)
    ratio = get_max_signal_ratio(min_group_count)
    is_valid = (group_count >= min_group_count) & (maximum <= ratio * (total - maximum))
    if not (is_valid & validates_caps):
        return is_valid
    keys = _merge_keys(largest, first, second) if is_pair else _get_keys(largest, first)
    cap, total, maximum = _compute_signal(keys[2], background), 0.0, 0.0
    excesses = _compute_signal(keys[0], background) - cap, _compute_signal(keys[1], background) - cap
    groups = np.float64(keys[0]).view(np.int64) & _GROUP_MASK, np.float64(keys[1]).view(np.int64) & _GROUP_MASK
    for group in range(signals.shape[1]):
        capped = np.float64(signals[first, group]) + signals[second, group] * is_pair
        capped = capped - excesses[0] * (groups[0] == group) - excesses[1] * (groups[1] == group)
        total, maximum = total + capped, max(maximum, capped)
    return maximum <= ratio * (total - maximum)


@compile_inlined
def _find_root(parents: Array, metacell: int) -> int:
    root = parents[parents[metacell]]  # Most paths have at most two steps, which then need no branch.
    while parents[root] != root:
        parents[root] = parents[parents[root]]
        root = parents[root]
    parents[metacell] = root
    return root


@compile_borrowing
def _join_pools(
    neighbors: Array, contributors: Contributors, parents: Array, sizes: Array, pending: Array, is_valid: Array
) -> None:
    largest, counts, signals = contributors.largest, contributors.counts, contributors.signals
    rank_count, pending_count = len(neighbors), 0
    for metacell in range(len(parents)):
        pending[pending_count] = metacell
        pending_count += counts[metacell] >= MIN_CONTRIBUTOR_COUNT
    for metacell in pending[:pending_count]:
        is_valid[metacell] = _is_valid_union(contributors, metacell, metacell)
    pending_count = 0
    for metacell in range(len(parents)):
        pending[pending_count] = metacell
        pending_count += not is_valid[metacell]
    for step in range(2 * rank_count):
        is_second_pass, members, pending_count = step >= rank_count, pending[:pending_count], 0
        step_neighbors = neighbors[step % rank_count]
        for metacell in members:
            root, other = _find_root(parents, metacell), _find_root(parents, step_neighbors[metacell])
            is_pending = ~is_valid[root] & ~(is_second_pass & (2 * counts[root] < sizes[root]))
            pending[pending_count] = metacell
            pending_count += is_pending
            if not (is_pending & (other != root) & (is_valid[other] == is_second_pass)):
                continue
            is_union_valid = _is_valid_union(contributors, root, other)
            if is_union_valid or not is_second_pass:
                parents[root], is_valid[other] = other, is_union_valid
                counts[other] += counts[root]
                sizes[other] += sizes[root]
                largest[other, 0], largest[other, 1], largest[other, 2] = _merge_keys(largest, other, root)
                for group in range(signals.shape[1]):
                    signals[other, group] += signals[root, group]


@compile_kernel
def build_pools(neighbors: Array, contributors: Contributors) -> Array:
    """Return each meta-cell's pool, or -1 if it is suppressed. The arrays of `contributors` are overwritten.

    `neighbors` is uint32[rank, meta-cell]. The first pass joins pools that both miss the floor, which keeps pools
    small. It treats meta-cells without a contributor like any other, because otherwise a pool would show where its
    contributors are. The second pass joins the rest to valid pools, unless they have so few contributors that the
    background describes them better.
    """
    count = neighbors.shape[1]
    parents, is_valid = np.arange(count, dtype=np.uint32), np.zeros(count, np.bool_)
    _join_pools(neighbors, contributors, parents, np.ones(count, np.int32), np.empty(count + 1, np.uint32), is_valid)
    pools = np.empty(count, np.int32)
    for metacell in range(count):
        root = _find_root(parents, metacell)
        pools[metacell] = root if is_valid[root] else -1
    return pools


@compile_kernel
def average_pools(pools: Array, sums: Array, sizes: Array, backgrounds: tuple[float, ...]) -> Array:
    """Return float64[kind, meta-cell]: the pool's mean of each kind in `sums[meta-cell, kind]`, or else its background.

    Meta-cells beyond `pools` get their own mean.
    """
    count, kind_count = len(pools), len(backgrounds)
    totals, means = np.zeros((count + 1, kind_count + 1)), np.empty((kind_count, len(sums)))
    for metacell in range(count):
        pool = min(np.uint32(pools[metacell]), np.uint32(count))
        for kind in range(kind_count):
            totals[pool, kind] += sums[metacell, kind]
        totals[pool, kind_count] += sizes[metacell]
    totals[count, kind_count] = 1
    for kind in range(kind_count):
        totals[count, kind] = backgrounds[kind]
    for metacell in range(count):
        pool = min(np.uint32(pools[metacell]), np.uint32(count))
        for kind in range(kind_count):
            means[kind, metacell] = totals[pool, kind] / totals[pool, kind_count]
    for metacell in range(count, len(sums)):
        for kind in range(kind_count):
            means[kind, metacell] = sums[metacell, kind] / sizes[metacell]
    return means


@compile_kernel
def cap_pools(pools: Array, largest: Array, pool_keys: Array, limits: Array, sums: Array) -> Array:
    """Cap each pool's values at its third largest, in `sums[meta-cell, kind]`. Return each meta-cell's cap, or NaN.

    `largest` has the float32 values of the meta-cells, and `pool_keys` the keys of the pools.
    """
    caps = np.full(len(pools), np.nan, np.float32)
    for metacell in range(len(pools)):
        if pools[metacell] < 0:
            continue
        caps[metacell] = cap = np.float64(np.float32(pool_keys[np.uint32(pools[metacell]), MIN_CONTRIBUTOR_COUNT - 1]))
        for rank in range(MIN_CONTRIBUTOR_COUNT - 1):
            value = max(np.float64(largest[metacell, rank]), cap)
            sums[metacell, 0] -= value - cap
            sums[metacell, 1] -= value * value - cap * cap
            if len(limits):
                sums[metacell, 2] -= min(max(value, limits[0]), limits[1]) - min(max(cap, limits[0]), limits[1])
    return caps


@compile_kernel
def sum_products(left: Array, right: Array) -> float:
    """Return the float64 sum of the products of the elements of `right` with the same ones of `left`, in order."""
    total = 0.0
    for index in range(len(right)):
        total += left[index] * right[index]
    return total
