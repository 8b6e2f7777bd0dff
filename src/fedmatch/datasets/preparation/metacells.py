"""The meta-cells of a dataset, shared ones first, and their graph."""

from functools import partial
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors, meets_floors
from fedmatch.datasets.options import MIN_METACELL_COUNT
from fedmatch.datasets.preparation.blocks import compute_offsets
from fedmatch.datasets.preparation.graph import TILE_SIZE, find_nearest_keys, find_neighbors
from fedmatch.datasets.preparation.mixing import Regions, mix_donors
from fedmatch.datasets.preparation.nearest import measure_distances
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, partition_cells, refine_partition
from fedmatch.datasets.preparation.rules import Rules
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.errors import InputError

_EXACT_TILE_COUNT, _SEARCHED_TILE_COUNT = 64, 32
"""The graph is exact up to 16,384 meta-cells. Releases up to 0.4.0 searched that many also in a larger one."""
_MIN_STRAY_DISTANCE = 8
"""A stray's squared distance to its own centroid is at least this multiple of the median one."""
_STRAY_FACTOR = 4
"""A cell belongs to a local population if its squared distance to a local centroid is this much below its own."""
_STAGE = "Partitioning"


class Metacells(NamedTuple):
    partition: Partition
    shared_count: int


def _group_cells(points: Array, count: int, min_size: int, workers: Workers, stage: str | None = None) -> Partition:
    partition = partition_cells(points, count, min_size, workers)
    refine_partition(points, partition, workers, stage)
    return partition


def refine_shared_cells(
    points: Array, shared: Partition, donors: Array, is_mixed: Array, floors: Floors, workers: Workers
) -> None:
    """The meta-cells of the cells with `is_mixed` come last. A swap would make their shares of donors unequal."""
    count = np.count_nonzero(~is_mixed[shared.order[shared.offsets[:-1]]])
    unmixed = Partition(shared.order, shared.offsets[: count + 1])
    refine_partition(points, unmixed, workers, _STAGE, donors, floors.min_donor_count)


def _find_omitted_rows(partition: Partition, row_count: int) -> Array:
    return np.flatnonzero(partition.get_metacells(row_count) < 0).astype(np.int32)


def _select_metacells(partition: Partition, is_selected: Array) -> Partition:
    sizes = np.diff(partition.offsets)
    return Partition(partition.order[np.repeat(is_selected, sizes)], compute_offsets(sizes[is_selected]))


def _remove_nearest_metacell(points: Array, partition: Partition, row: int) -> Partition:
    distances = np.square(np.rint(compute_centroids(points, partition)).astype(np.int64) - points[row]).sum(axis=1)
    return _select_metacells(partition, np.arange(len(distances)) != distances.argmin())


def complete_metacells(shared: Partition, points: Array, max_count: int, floors: Floors, workers: Workers) -> Metacells:
    """Group the rows that `shared` omits by their `points`."""
    shared_count, local_rows = len(shared.offsets) - 1, _find_omitted_rows(shared, len(points))
    if shared_count < MIN_METACELL_COUNT:
        raise InputError(
            f"too few donors share a population: only {shared_count} meta-cells reach "
            f"min_metacell_donors={floors.min_donor_count} with no donor dominating, and {MIN_METACELL_COUNT} are "
            "required"
        )
    if len(local_rows) == 0:
        return Metacells(shared, shared_count)
    local_count = max(1, min(len(local_rows) * max_count // len(points), len(local_rows) // floors.min_cell_count))
    local = _group_cells(points[local_rows], local_count, floors.min_cell_count, workers)
    partition = Partition(
        np.concatenate([shared.order, local_rows[local.order]]),
        np.concatenate([shared.offsets, shared.offsets[-1] + local.offsets[1:]]),
    )
    return Metacells(partition, shared_count)


def build_graph(metacells: Metacells, points: Array, local_points: Array, rules: Rules, workers: Workers) -> Array:
    """Return the shared meta-cells' neighbours among each other, and by `local_points` those of the local ones."""
    partition, shared_count = metacells
    is_small = shared_count <= _EXACT_TILE_COUNT * TILE_SIZE
    tile_count = _EXACT_TILE_COUNT if is_small or rules < Rules.RELEASE_0_5 else _SEARCHED_TILE_COUNT
    search_graph = partial(find_neighbors, workers=workers, searched_tile_count=tile_count)
    shared = Partition(partition.order, partition.offsets[: shared_count + 1])
    neighbors = search_graph(compute_centroids(points, shared), stage="Building the graph")
    if shared_count == len(partition.offsets) - 1:
        return neighbors
    return np.concatenate([neighbors, search_graph(compute_centroids(local_points, partition), first_row=shared_count)])


def group_all_cells(points: Array, max_count: int, floors: Floors, workers: Workers) -> Metacells:
    """Group the rows of `points` into up to `max_count` shared meta-cells, without a donor floor."""
    count = min(max_count, len(points) // floors.min_cell_count)
    shared = _group_cells(points, count, floors.min_cell_count, workers, _STAGE)
    return complete_metacells(shared, points, max_count, floors, workers)


def build_metacells(
    points: Array, donors: Array, regions: Regions, is_mixed: Array, max_count: int, floors: Floors, workers: Workers
) -> Metacells:
    """Group the rows of `points` into up to `max_count` shared meta-cells within `floors`, followed by local ones."""
    shared = mix_donors(points, donors, regions, max_count, floors)
    refine_shared_cells(points, shared, donors, is_mixed, floors, workers)
    if 0 < len(points) - len(shared.order) < floors.min_cell_count:
        shared = _remove_nearest_metacell(points, shared, _find_omitted_rows(shared, len(points))[0])
    return complete_metacells(shared, points, max_count, floors, workers)


def remove_strays(points: Array, metacells: Metacells, donors: Array, floors: Floors, is_strict: bool) -> Partition:
    """Return the shared meta-cells without strays of local populations, dropping those that then miss `floors`.

    With `is_strict`, also drop those that have enough donors only with distant cells, which are of another population.
    """
    partition, shared_count = metacells
    if shared_count == len(partition.offsets) - 1:
        return partition
    owners, centroids = (
        partition.get_metacells(len(points)),
        np.rint(compute_centroids(points, partition)).astype(np.int16),
    )
    rows = np.flatnonzero(owners < shared_count)
    distances = measure_distances(points, rows, centroids, owners[rows])
    is_distant = distances > _MIN_STRAY_DISTANCE * np.median(distances)
    rows, distances = rows[is_distant], distances[is_distant]
    local_count = len(centroids) - shared_count
    keys = centroids[shared_count + np.arange(local_count + -local_count % 32) % local_count]
    nearest = find_nearest_keys(points[rows], keys.astype(np.float32), 1)[:, 0]
    strays = rows[_STRAY_FACTOR * measure_distances(points, rows, keys, nearest) < distances]
    order = partition.order[~np.isin(partition.order, strays)]
    offsets = compute_offsets(np.bincount(owners[order], minlength=len(centroids)))
    is_selected = np.arange(len(centroids)) < shared_count
    for metacell in np.unique(owners[strays]):
        members = order[offsets[metacell] : offsets[metacell + 1]]
        is_selected[metacell] = meets_floors(donors[members], floors.min_cell_count, floors.min_donor_count)
    is_near = np.ones(len(points), bool)
    is_near[rows] = False
    for metacell in np.unique(owners[rows]) if is_strict else ():
        members = order[offsets[metacell] : offsets[metacell + 1]]
        near_donors = donors[members[is_near[members]]]
        if 2 * len(near_donors) > len(members):  # Otherwise its population is merely diffuse.
            is_selected[metacell] &= len(np.unique(near_donors)) >= floors.min_donor_count
    return _select_metacells(Partition(order, offsets), is_selected)
