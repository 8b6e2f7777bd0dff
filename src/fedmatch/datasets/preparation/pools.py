"""The contributor floor: the means of one feature over disjoint pools of neighbouring meta-cells.

A cell contributes to a feature if its value is above the feature's background, and the excess is its signal. A pool
needs enough contributors and donors, and no donor may dominate its signal. Its values are capped at the third
largest. The pools depend only on the dataset and the feature, so links and releases read the same means. See
journal/prepare-floors.md and journal/released-means.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined, compile_kernel

_MAX_SIGNAL_RATIO = 2
"""One donor's signal is at most this multiple of the other contributors' together."""
_GROUP_MASK = 2**24 - 1
_SIGNAL_MASK = 0x7FFF0000
"""Keeps 8 significant bits of a float32, so that sums of signals are exact, whatever the order of the rows."""
_COUNT, _SIZE, _SIGNALS = 6, 7, 8
"""Columns of `Contributors.fields`."""
_GROUPS_PER_BLOCK = 8
"""Loops of a constant length are unrolled."""
_UNAVAILABLE = 2**32 - 1
_Index = int | np.uint64
"""Kernels need no test for a negative index if it is unsigned."""


class Contributors(NamedTuple):
    """Two views of one record for each meta-cell or pool. With up to 8 groups of donors, a record is one cache line."""

    keys: Array
    """float64[record, column]. It starts with the three largest nonzero values, descending and padded with -inf.

    Each is a float32 that is widened to float64, and has its cell's group in the bits of `_GROUP_MASK`.
    """
    fields: Array
    """float32[record, column]. After the keys: the numbers of contributors and meta-cells, and each group's signal."""

    @classmethod
    def view_records(cls, records: Array) -> "Contributors":
        return cls(records, records.view(np.float32))


class Totals(NamedTuple):
    sums: Array
    """float64[meta-cell, feature, kind]: the values, their squares and, if there are limits, the clipped values."""
    contributors: Contributors
    """The contributors, with a record for each meta-cell and feature."""


class PoolFloor(NamedTuple):
    background: float
    min_group_count: int
    validates_caps: bool
    lowers_weights: bool
    """Whether a pool that stays dominated gives the dominant group a lower weight, instead of being suppressed."""


class PoolGraph(NamedTuple):
    """Both arrays are uint32[rank, meta-cell]."""

    neighbors: Array
    new_neighbors: Array
    """The neighbours, with the meta-cell itself where the first pass has already tried the edge from its other end."""


class Reductions(NamedTuple):
    """The lower weights of dominant groups. Each array has an element for pool 0 and for each reweighted pool."""

    groups: Array
    """uint32: the dominant group."""
    shares: Array
    """float64: the share of the group's capped signal that is removed; 0 for pool 0."""
    signals: Array
    """float64: the removed signal."""


class Pools(NamedTuple):
    """The pools of one feature. Pool 0 stands for the suppressed meta-cells, and the reweighted pools follow it."""

    indices: Array
    """uint32[shared meta-cell]"""
    caps: Array
    """float32[pool]: the third largest value; NaN for pool 0."""
    cell_counts: Array
    metacell_counts: Array
    """Both counts are float64[pool]."""
    reductions: Reductions


@compile_borrowing
def _clear_records(contributors: Contributors) -> None:
    keys, fields = contributors
    for record in range(len(keys)):
        keys[record, 0] = keys[record, 1] = keys[record, 2] = -np.inf
        fields[record, _COUNT], fields[record, _SIZE] = 0, 1
        for start in range(_SIGNALS, fields.shape[1], _GROUPS_PER_BLOCK):
            for offset in range(_GROUPS_PER_BLOCK):
                fields[record, np.uint32(start + offset)] = 0


def create_contributors(record_count: int, group_count: int) -> Contributors:
    column_count = _SIGNALS + -(-group_count // _GROUPS_PER_BLOCK) * _GROUPS_PER_BLOCK
    contributors = Contributors.view_records(allocate_aligned((record_count, column_count // 2), np.float64))
    _clear_records(contributors)
    return contributors


def create_totals(metacell_count: int, feature_count: int, sum_count: int, group_count: int) -> Totals:
    sums = np.zeros((metacell_count, feature_count, sum_count))
    return Totals(sums, create_contributors(metacell_count * feature_count, group_count))


def create_graph(neighbors: Array, lineages: Array | None) -> PoolGraph:
    """`neighbors` is indexed by meta-cell and rank. An edge between different `lineages` becomes a self-loop."""
    neighbors, metacells = np.array(neighbors.T, np.uint32, order="C"), np.arange(len(neighbors), dtype=np.uint32)
    if lineages is not None:
        neighbors = np.where(lineages[neighbors] == lineages, neighbors, metacells)
    new_neighbors = neighbors.copy()
    for rank, row in enumerate(neighbors):
        is_tried = (neighbors[:rank, row] == metacells).any(axis=0) | (row[row] == metacells) & (row < metacells)
        new_neighbors[rank, is_tried] = metacells[is_tried]
    return PoolGraph(neighbors, new_neighbors)


@compile_inlined
def compute_signal(value: float, background: float) -> float:
    signal = np.float32(value) - np.float32(background)
    signal = np.float32(signal if signal > 0 else np.float32(0))
    return np.int32(signal.view(np.int32) & _SIGNAL_MASK).view(np.float32)  # type: ignore[return-value]


@compile_inlined
def _insert_key(keys: tuple[float, float, float], key: float) -> tuple[float, float, float]:
    first, second, third = keys
    return max(first, key), max(second, min(first, key)), max(third, min(second, key))


@compile_inlined
def _get_keys(keys: Array, record: _Index) -> tuple[float, float, float]:
    return keys[record, 0], keys[record, 1], keys[record, 2]


@compile_inlined
def _merge_keys(keys: Array, first: int, second: int) -> tuple[float, float, float]:
    return _insert_key(
        _insert_key(_insert_key(_get_keys(keys, first), keys[second, 0]), keys[second, 1]), keys[second, 2]
    )


@compile_inlined
def add_contributor(contributors: Contributors, record: _Index, group: int, value: float, background: float) -> None:
    keys, fields = contributors
    key = np.int64(np.float64(value).view(np.int64) | group).view(np.float64)
    keys[record, 0], keys[record, 1], keys[record, 2] = _insert_key(_get_keys(keys, record), key)
    fields[record, _COUNT] += np.float32(value > background)
    fields[record, np.uint32(_SIGNALS + group)] += compute_signal(value, background)


@compile_inlined
def add_value(totals: Totals, metacell: int, feature: int, group: int, value: float, background: float) -> None:
    totals.sums[metacell, feature, 0] += value
    totals.sums[metacell, feature, 1] += np.float64(value) * value
    record = np.uint64(metacell * totals.sums.shape[1] + feature)
    add_contributor(totals.contributors, record, group, value, background)


@compile_kernel
def get_max_signal_ratio(min_group_count: int) -> int:
    return _MAX_SIGNAL_RATIO * (2 if min_group_count == 2 else 1)


@compile_inlined
def _is_valid_union(fields: Array, floor: PoolFloor, first: int, second: int, keys: tuple[float, float, float]) -> bool:
    """Return whether the pools `first` and `second`, which may be the same, together meet the floor on donors.

    `keys` are those of their union, which has enough contributors.
    """
    background, min_group_count, validates_caps, _ = floor
    is_pair, ratio = first != second, get_max_signal_ratio(min_group_count)
    group_count, total, largest = 0, 0.0, np.float32(0)
    for start in range(_SIGNALS, fields.shape[1], _GROUPS_PER_BLOCK):
        for offset in range(_GROUPS_PER_BLOCK):
            signal = fields[first, np.uint32(start + offset)] + fields[second, np.uint32(start + offset)]
            group_count, total, largest = group_count + (signal > 0), total + signal, max(largest, signal)
    is_valid = (group_count >= min_group_count) & (largest <= ratio * (total - largest))
    cap = np.float64(compute_signal(keys[2], background))
    excesses = compute_signal(keys[0], background) - cap, compute_signal(keys[1], background) - cap
    # Most pools stay valid by a margin even if the cap lowers only the other groups.
    remainder = total - largest - (excesses[0] + excesses[1]) * (2 - is_pair)
    if not (is_valid & validates_caps & (largest > 0.99 * ratio * remainder)):
        return bool(is_valid)
    groups = np.float64(keys[0]).view(np.int64) & _GROUP_MASK, np.float64(keys[1]).view(np.int64) & _GROUP_MASK
    total, maximum = 0.0, 0.0
    for start in range(_SIGNALS, fields.shape[1], _GROUPS_PER_BLOCK):
        for offset in range(_GROUPS_PER_BLOCK):
            column, group = np.uint32(start + offset), start + offset - _SIGNALS
            capped = np.float64(fields[first, column]) + fields[second, column] * is_pair
            capped = capped - excesses[0] * (groups[0] == group) - excesses[1] * (groups[1] == group)
            total, maximum = total + capped, max(maximum, capped)
    return maximum <= ratio * (total - maximum)


@compile_inlined
def _merge_records(contributors: Contributors, source: int, target: int, keys: tuple[float, float, float]) -> None:
    fields = contributors.fields
    contributors.keys[target, 0], contributors.keys[target, 1], contributors.keys[target, 2] = keys
    fields[target, _COUNT] += fields[source, _COUNT]
    fields[target, _SIZE] += fields[source, _SIZE]
    for start in range(_SIGNALS, fields.shape[1], _GROUPS_PER_BLOCK):
        for offset in range(_GROUPS_PER_BLOCK):
            fields[target, np.uint32(start + offset)] += fields[source, np.uint32(start + offset)]


class _Forest(NamedTuple):
    """The state of a union-find over the meta-cells."""

    parents: Array
    is_valid: Array
    """The validity of the pool, at its root."""
    pending: Array
    """Starts with the meta-cells that may still join a pool, in ascending order."""


@compile_inlined
def _find_root(parents: Array, metacell: int) -> int:
    root = parents[parents[metacell]]  # Most paths have at most two steps, which then need no branch.
    while parents[root] != root:
        root = parents[root]
    return root


@compile_borrowing
def _validate_metacells(contributors: Contributors, floor: PoolFloor, is_valid: Array, candidates: Array) -> int:
    """Return the number of contributors."""
    count, total = np.uint64(0), 0
    for metacell in range(len(is_valid)):
        candidates[count] = metacell
        count += np.uint64(contributors.fields[metacell, _COUNT] >= MIN_CONTRIBUTOR_COUNT)
        total += int(contributors.fields[metacell, _COUNT])
    for metacell in candidates[:count]:
        keys = _get_keys(contributors.keys, metacell)
        is_valid[metacell] = _is_valid_union(contributors.fields, floor, metacell, metacell, keys)
    return total


@compile_inlined
def _update_roots(forest: _Forest, pending_count: _Index, roots: Array) -> _Index:
    """Drop the members of valid pools from `pending`. No parent follows its child, so one pass reaches every root."""
    parents, is_valid, pending = forest
    count = np.uint64(0)
    for metacell in pending[:pending_count]:
        parents[metacell] = root = parents[parents[metacell]]
        roots[metacell], pending[count] = root | _UNAVAILABLE * is_valid[root], metacell
        count += np.uint64(not is_valid[root])
    return count


@compile_borrowing
def _join_invalid_pools(
    neighbors: Array, contributors: Contributors, floor: PoolFloor, forest: _Forest, roots: Array, candidates: Array
) -> _Index:
    """Return the number of pending meta-cells.

    Joined pools stay joined and valid ones stay valid, so outdated `roots` can exclude most edges without a branch.
    """
    (parents, is_valid, pending), (keys, fields) = forest, contributors
    pending_count, union_count = _update_roots(forest, np.uint64(len(parents)), roots), 0
    for rank in range(len(neighbors)):
        if 16 * union_count > pending_count:
            pending_count, union_count = _update_roots(forest, pending_count, roots), 0
        count = np.uint64(0)
        for metacell in pending[:pending_count]:
            candidates[count], other = metacell, roots[neighbors[rank, metacell]]
            count += np.uint64((other != _UNAVAILABLE) & (other != roots[metacell]))
        for metacell in candidates[:count]:
            root, other = _find_root(parents, metacell), _find_root(parents, neighbors[rank, metacell])
            if is_valid[root] | is_valid[other] | (root == other):
                continue
            source, target = max(root, other), min(root, other)
            union_keys = _merge_keys(keys, target, source)
            if fields[source, _COUNT] + fields[target, _COUNT] >= MIN_CONTRIBUTOR_COUNT:
                is_valid[target] = _is_valid_union(fields, floor, source, target, union_keys)
            _merge_records(contributors, source, target, union_keys)
            parents[source], union_count = target, union_count + 1
    return _update_roots(forest, pending_count, roots)


@compile_borrowing
def _join_valid_pools(
    neighbors: Array, contributors: Contributors, floor: PoolFloor, forest: _Forest, pending_count: _Index
) -> None:
    (parents, is_valid, pending), (keys, fields), count = forest, contributors, np.uint64(0)
    for metacell in pending[:pending_count]:
        pending[count], root = metacell, parents[metacell]
        count += np.uint64(2 * fields[root, _COUNT] >= fields[root, _SIZE])
    for rank in range(len(neighbors)):
        members, count = pending[:count], np.uint64(0)
        for metacell in members:
            root, other = _find_root(parents, metacell), _find_root(parents, neighbors[rank, metacell])
            pending[count] = metacell
            count += np.uint64(not is_valid[root])
            if is_valid[other] and not is_valid[root]:
                union_keys = _merge_keys(keys, other, root)
                if _is_valid_union(fields, floor, root, other, union_keys):
                    _merge_records(contributors, root, other, union_keys)
                    parents[root] = other


@compile_kernel
def _reduce_dominant_groups(contributors: Contributors, floor: PoolFloor, forest: _Forest) -> tuple[Array, Reductions]:
    """Return the roots of the invalid pools that meet the floor with a lower weight of one group, and the reductions.

    Such a pool's signal is a multiple of the other groups' signal, so those must have enough contributors of their own.
    """
    (keys, fields), (parents, is_valid, _), ratio = contributors, forest, get_max_signal_ratio(floor.min_group_count)
    roots, groups, shares, excesses = [0], [0], [0.0], [0.0]
    for root in range(len(parents) if floor.lowers_weights else 0):
        if parents[root] != root or is_valid[root] or fields[root, _COUNT] <= MIN_CONTRIBUTOR_COUNT:
            continue
        signals = fields[root, _SIGNALS:].astype(np.float64)
        group_count, cap = np.count_nonzero(signals), np.float64(compute_signal(keys[root, 2], floor.background))
        for key in keys[root, : MIN_CONTRIBUTOR_COUNT - 1]:
            signals[np.float64(key).view(np.int64) & _GROUP_MASK] -= compute_signal(key, floor.background) - cap
        group, remainder = int(signals.argmax()), 0.0
        for other in range(len(signals)):
            remainder += signals[other] * (other != group)
        # No capped signal exceeds `cap`, so this bounds the number of the other contributors.
        if group_count >= floor.min_group_count and remainder > (MIN_CONTRIBUTOR_COUNT - 1) * cap:
            roots.append(root)
            groups.append(group)
            excesses.append(max(signals[group] - ratio * remainder, 0.0))
            shares.append(excesses[-1] / signals[group])
    return np.array(roots)[1:], Reductions(np.array(groups, np.uint32), np.array(shares), np.array(excesses))


@compile_kernel
def _number_pools(forest: _Forest, reduced_roots: Array, reductions: Reductions, keys: Array, sizes: Array) -> Pools:
    parents, is_valid, roots = forest
    numbers, count = np.empty(len(parents), np.uint32), np.uint64(len(reduced_roots))
    for metacell in range(len(parents)):
        roots[count] = metacell
        count += np.uint64(is_valid[metacell])
        numbers[metacell] = count * is_valid[metacell]
    for index, root in enumerate(reduced_roots):
        roots[index], numbers[root] = root, index + 1
    caps, indices = np.full(int(count) + 1, np.nan, np.float32), np.empty(len(parents), np.uint32)
    for index in range(len(caps) - 1):
        caps[index + 1] = keys[roots[index], MIN_CONTRIBUTOR_COUNT - 1]
    cell_counts, metacell_counts = np.zeros(len(caps)), np.zeros(len(caps))
    for metacell in range(len(parents)):
        parents[metacell] = root = _find_root(parents, metacell)
        indices[metacell] = pool = numbers[root]
        cell_counts[pool] += sizes[metacell]
        metacell_counts[pool] += 1
    return Pools(indices, caps, cell_counts, metacell_counts, reductions)


@compile_kernel
def build_pools(graph: PoolGraph, contributors: Contributors, floor: PoolFloor, sizes: Array) -> Pools:
    """`contributors` are overwritten, and `sizes` has the number of cells of each meta-cell.

    Both passes visit the edges by rank. The first joins pools that both miss the floor, which keeps pools small. It
    treats meta-cells without a contributor like any other, because otherwise a pool would show where its contributors
    are. The second joins the rest to valid pools, unless they have so few contributors that the background describes
    them better. A pool that one group still dominates is then reweighted: suppressing it would show that group's genes.
    """
    count = graph.neighbors.shape[1]
    forest = _Forest(
        np.arange(count, dtype=np.uint32), np.zeros(count, np.bool_), np.arange(count + 1, dtype=np.uint32)
    )
    roots, candidates = np.empty(count, np.uint32), np.empty(count + 1, np.uint32)
    if _validate_metacells(contributors, floor, forest.is_valid, candidates) >= MIN_CONTRIBUTOR_COUNT:
        pending_count = _join_invalid_pools(graph.new_neighbors, contributors, floor, forest, roots, candidates)
        _join_valid_pools(graph.neighbors, contributors, floor, forest, pending_count)
    reduced_roots, reductions = _reduce_dominant_groups(contributors, floor, forest)
    return _number_pools(forest, reduced_roots, reductions, contributors.keys, sizes)


@compile_inlined
def reduce_value(value: float, group: int, reductions: Reductions, index: int, background: float) -> float:
    """Return the capped `value` of a cell of `group` with its weight. `index` selects the element of `reductions`."""
    if 0 < index < len(reductions.groups) and reductions.groups[index] == group:
        return float(value - reductions.shares[index] * compute_signal(value, background))
    return value


def reduce_means(pools: Pools, means: Array) -> Array:
    """Return the float64[pool] `means` of the capped values without the signals of `pools.reductions`."""
    means, reduced = means.copy(), slice(1, len(pools.reductions.signals))
    means[reduced] -= pools.reductions.signals[reduced] / pools.cell_counts[reduced]
    return means


@compile_kernel
def average_pools(pools: Pools, sums: Array, background: float) -> Array:
    """Return float64[pool]: the mean for the `sums` of the meta-cells, or `background` for pool 0."""
    totals = np.zeros(len(pools.caps))
    for metacell, pool in enumerate(pools.indices):
        totals[pool] += sums[metacell]
    totals /= pools.cell_counts
    totals[0] = background
    return totals


@compile_kernel
def cap_pools(pools: Pools, largest: Array, limits: Array, sums: Array) -> None:
    """Apply the caps to `sums[meta-cell, kind]`. `largest` has the two largest float32 values of each meta-cell."""
    for metacell, pool in enumerate(pools.indices):
        cap = np.float64(pools.caps[pool])
        for rank in range(MIN_CONTRIBUTOR_COUNT - 1 if pool else 0):
            value = max(np.float64(largest[metacell, rank]), cap)
            sums[metacell, 0] -= value - cap
            sums[metacell, 1] -= value * value - cap * cap
            if len(limits):
                sums[metacell, 2] -= min(max(value, limits[0]), limits[1]) - min(max(cap, limits[0]), limits[1])


@compile_kernel
def sum_products(left: Array, right: Array) -> float:
    """Return the float64 sum of the products of the elements of `right` with the same ones of `left`, in order."""
    total = 0.0
    for index in range(len(right)):
        total += left[index] * right[index]
    return total
