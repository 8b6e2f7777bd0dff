"""The partition of cells into meta-cells by recursive 2-means, and its refinement by swaps."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import compute_donor_limit
from fedmatch.datasets.preparation.graph import NEIGHBOR_COUNT, find_neighbors
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined, compile_kernel

_MAX_FIT_CELLS = 512
_ITERATION_COUNT = 6
_PARALLEL_DEPTH = 6
_SWEEP_COUNT = 3
_MAX_SWAPS_PER_PAIR = 32
"""Each swap scans both meta-cells, so without a limit the time would be quadratic in their size."""
_METACELLS_PER_REFINEMENT = 3072


class Partition(NamedTuple):
    """Meta-cell `i` holds the cells `order[offsets[i]:offsets[i + 1]]`. Adjacent meta-cells tend to be similar."""

    order: Array  # int32[cell]
    offsets: Array  # int64[metacell + 1]

    def get_metacells(self, cell_count: int) -> Array:
        """Return the int32 meta-cell of each of `cell_count` input rows; -1 for rows that are not in `order`."""
        metacells = np.full(cell_count, -1, np.int32)
        metacells[self.order] = np.repeat(np.arange(len(self.offsets) - 1, dtype=np.int32), np.diff(self.offsets))
        return metacells


@compile_inlined
def project_point(points: Array, row: int, direction: Array) -> int:
    total = 0
    for column in range(points.shape[1]):
        total += points[row, column] * direction[column]
    return total


@compile_borrowing
def fit_hyperplane(points: Array, cells: Array, direction: Array, sums: Array) -> float:
    """Write the normal of a 2-means boundary of `cells` to `direction`, and return its threshold."""
    stride = len(cells) // _MAX_FIT_CELLS + 1
    for column in range(points.shape[1]):
        direction[column] = (points[cells[0], column] >> 1) - (points[cells[-1], column] >> 1)
    threshold = 0.0
    for index in range(0, len(cells), stride):
        threshold += project_point(points, cells[index], direction)
    threshold /= (len(cells) + stride - 1) // stride
    for _ in range(_ITERATION_COUNT):
        for column in range(points.shape[1]):
            sums[0, column] = sums[1, column] = 0
        lower_count = upper_count = 0
        for index in range(0, len(cells), stride):
            cell = cells[index]
            is_upper = int(project_point(points, cell, direction) > threshold)
            upper_count += is_upper
            lower_count += 1 - is_upper
            for column in range(points.shape[1]):
                sums[is_upper, column] += points[cell, column]
        if lower_count == 0 or upper_count == 0:
            break
        threshold = 0.0
        for column in range(points.shape[1]):
            lower, upper = sums[0, column] / lower_count, sums[1, column] / upper_count
            direction[column] = np.rint((upper - lower) * 0.49)
            threshold += direction[column] * (upper + lower) / 2
    return threshold


@compile_borrowing
def select_smallest(keys: Array, cells: Array, count: int) -> None:
    """Permute `keys` and `cells` alike so that the `count` smallest keys come first (Hoare's quickselect)."""
    low, high = 0, len(keys) - 1
    while low < high:
        pivot, left, right = keys[count], low, high
        while left <= right:
            while keys[left] < pivot:
                left += 1
            while keys[right] > pivot:
                right -= 1
            if left <= right:
                keys[left], keys[right] = keys[right], keys[left]
                cells[left], cells[right] = cells[right], cells[left]
                left, right = left + 1, right - 1
        if right < count:
            low = left
        if count < left:
            high = right


@compile_kernel
def _split_nodes(points: Array, partition: Partition, nodes: Array, min_size: int, keys: Array, splits: Array) -> None:
    """Split each range of meta-cells in `nodes` in two, and write the first meta-cell of its upper part to `splits`."""
    direction, sums = np.empty(points.shape[1], np.int16), np.empty((2, points.shape[1]), np.int64)
    for node in range(len(nodes)):
        first, last = nodes[node, 0], nodes[node, 1]
        start, stop = partition.offsets[first], partition.offsets[last]
        cells, node_keys, count = partition.order[start:stop], keys[start:stop], last - first
        threshold = fit_hyperplane(points, cells, direction, sums)
        lower_size = 0
        for index in range(len(cells)):
            node_keys[index] = project_point(points, cells[index], direction)
            lower_size += node_keys[index] <= threshold
        if lower_size == 0 or lower_size == len(cells):
            lower_size = len(cells) // 2
        lower_count = min(max(int(count * lower_size / len(cells) + 0.5), 1), count - 1)
        lower_size = min(max(lower_size, lower_count * min_size), len(cells) - (count - lower_count) * min_size)
        select_smallest(node_keys, cells, lower_size)
        splits[node] = first + lower_count
        partition.offsets[first + lower_count] = start + lower_size


def partition_cells(
    points: Array, metacell_count: int, min_size: int, workers: Workers, max_leaf_count: int = 1
) -> Partition:
    """Partition the rows of the int16 `points` into `metacell_count` groups of at least `min_size`.

    Up to `max_leaf_count` sibling groups are returned as one.
    """
    partition = Partition(np.arange(len(points), dtype=np.int32), np.zeros(metacell_count + 1, np.int64))
    partition.offsets[-1] = len(points)
    keys = np.empty(len(points), np.int64)

    def split_level(nodes: Array) -> Array:
        splits = np.empty(len(nodes), np.int64)
        _split_nodes(points, partition, nodes, min_size, keys, splits)
        children = np.stack([nodes[:, 0], splits, splits, nodes[:, 1]], axis=1).reshape(-1, 2)
        return children[children[:, 1] - children[:, 0] > max_leaf_count]

    def split_recursively(nodes: Array) -> None:
        while len(nodes):
            nodes = split_level(nodes)

    nodes = np.array([[0, metacell_count]])[: int(metacell_count > max_leaf_count)]
    for _ in range(_PARALLEL_DEPTH):
        nodes = np.concatenate([nodes[:0], *workers.map_items(split_level, list(nodes[:, None]))])
    workers.run_items(split_recursively, list(nodes[:, None]))
    return Partition(partition.order, np.unique(partition.offsets))


@compile_borrowing
def _sum_members(points: Array, partition: Partition, sums: Array) -> None:
    for metacell in range(len(sums)):
        for index in range(partition.offsets[metacell], partition.offsets[metacell + 1]):
            cell = partition.order[index]
            for column in range(points.shape[1]):
                sums[metacell, column] += points[cell, column]


def compute_centroids(points: Array, partition: Partition) -> Array:
    """Return the float64 mean of the int16 `points` of each meta-cell."""
    sums = np.zeros((len(partition.offsets) - 1, points.shape[1]))
    _sum_members(points, partition, sums)
    sums /= np.diff(partition.offsets)[:, None]
    return sums


@compile_inlined
def _count_members(cells: Array, donors: Array, counts: Array, step: int) -> int:
    """Add `step` to the count of each cell's donor; return how many counts left zero."""
    donor_count = 0
    for cell in cells:
        donor_count += counts[donors[cell]] == 0
        counts[donors[cell]] += step
    return donor_count


@compile_borrowing
def _constrain_swap(
    order: Array, keys: Array, bounds: Array, best: Array, donors: Array, min_donor_count: int, counts: Array
) -> None:
    """Replace the positions `best` by the best swap with one of them that keeps the donor floor, or by -1.

    `bounds[side]` delimits each of the two meta-cells in `order`. `counts[side, donor]` is zeroed scratch memory.
    """
    first_cells, second_cells = order[bounds[0, 0] : bounds[0, 1]], order[bounds[1, 0] : bounds[1, 1]]
    spare_counts = (
        _count_members(first_cells, donors, counts[0], 1) - min_donor_count,
        _count_members(second_cells, donors, counts[1], 1) - min_donor_count,
    )
    limits = (
        compute_donor_limit(len(first_cells), min_donor_count),
        compute_donor_limit(len(second_cells), min_donor_count),
    )
    initial_pair, best_gain = (best[0], best[1]), 0
    best[0] = best[1] = -1
    for side in range(2):
        for index in range(bounds[side, 0], bounds[side, 1]):
            outgoing, incoming = (index, initial_pair[1]) if side == 0 else (initial_pair[0], index)
            if keys[outgoing] - keys[incoming] <= best_gain:
                continue
            lost, gained = donors[order[outgoing]], donors[order[incoming]]
            if lost == gained or (
                counts[0, gained] < limits[0]
                and counts[1, lost] < limits[1]
                and spare_counts[0] + (counts[0, gained] == 0) >= (counts[0, lost] == 1)
                and spare_counts[1] + (counts[1, lost] == 0) >= (counts[1, gained] == 1)
            ):
                best[0], best[1], best_gain = outgoing, incoming, keys[outgoing] - keys[incoming]
    _count_members(first_cells, donors, counts[0], -1)
    _count_members(second_cells, donors, counts[1], -1)


@compile_kernel
def _swap_members(
    points: Array, partition: Partition, centroids: Array, neighbors: Array, donors: Array, min_donor_count: int
) -> None:
    """Exchange cells between neighbouring meta-cells while that brings them closer to the fixed `centroids`."""
    order, offsets = partition
    direction, keys = np.empty(points.shape[1], np.int16), np.empty(len(order), np.int64)
    bounds, best = np.empty((2, 2), np.int64), np.empty(2, np.int64)
    counts = np.zeros((2, donors.max() + 1), np.int64)
    for metacell in range(len(centroids)):
        for neighbor in neighbors[metacell]:
            for column in range(points.shape[1]):
                direction[column] = np.rint((centroids[neighbor, column] - centroids[metacell, column]) * 0.49)
            for side in range(2):
                member = neighbor if side else metacell
                bounds[side, 0], bounds[side, 1] = offsets[member], offsets[member + 1]
                for index in range(offsets[member], offsets[member + 1]):
                    keys[index] = project_point(points, order[index], direction)
            for _ in range(_MAX_SWAPS_PER_PAIR):
                outgoing, incoming = offsets[metacell], offsets[neighbor]
                for index in range(offsets[metacell], offsets[metacell + 1]):
                    outgoing = index if keys[index] > keys[outgoing] else outgoing
                for index in range(offsets[neighbor], offsets[neighbor + 1]):
                    incoming = index if keys[index] < keys[incoming] else incoming
                if keys[outgoing] <= keys[incoming]:
                    break
                if min_donor_count > 1:
                    best[0], best[1] = outgoing, incoming
                    _constrain_swap(order, keys, bounds, best, donors, min_donor_count, counts)
                    outgoing, incoming = best[0], best[1]
                    if outgoing < 0:
                        break
                keys[outgoing], keys[incoming] = keys[incoming], keys[outgoing]
                order[outgoing], order[incoming] = order[incoming], order[outgoing]


def refine_partition(
    points: Array,
    partition: Partition,
    workers: Workers,
    stage: str | None = None,
    donors: Array | None = None,
    min_donor_count: int = 1,
) -> None:
    """Lower the variance within the meta-cells of `partition` in place, keeping their sizes and the donor floor."""
    metacell_count = len(partition.offsets) - 1
    range_count = -(-metacell_count // _METACELLS_PER_REFINEMENT) if metacell_count > NEIGHBOR_COUNT else 0

    def refine_range(index: int) -> None:
        first, last = (metacell_count * bound // range_count for bound in (index, index + 1))
        offsets = partition.offsets[first : last + 1]
        cells = partition.order[offsets[0] : offsets[-1]]
        members, subset = points[cells], Partition(np.arange(len(cells), dtype=np.int32), offsets - offsets[0])
        member_donors = np.zeros(1, np.int32) if donors is None else donors[cells]
        neighbors = find_neighbors(compute_centroids(members, subset), Workers())
        for _ in range(_SWEEP_COUNT):
            centroids = compute_centroids(members, subset)
            _swap_members(members, subset, centroids, neighbors, member_donors, min_donor_count)
        cells[:] = cells[subset.order]

    workers.run_items(refine_range, range(range_count), stage)
