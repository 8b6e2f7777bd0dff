"""The meta-cells of a dataset, shared ones first, and their graph."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors
from fedmatch.datasets.options import MIN_METACELL_COUNT
from fedmatch.datasets.preparation.graph import find_neighbors
from fedmatch.datasets.preparation.mixing import mix_donors
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, partition_cells, refine_partition
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.errors import InputError

_SEARCHED_TILE_COUNT = 64
"""Makes the graph exact up to 16,384 meta-cells."""
_STAGE = "Partitioning"


class Metacells(NamedTuple):
    partition: Partition
    neighbors: Array
    shared_count: int


def _group_cells(points: Array, count: int, min_size: int, workers: Workers, stage: str | None = None) -> Partition:
    partition = partition_cells(points, count, min_size, workers)
    refine_partition(points, partition, workers, stage)
    return partition


def _group_shared_cells(points: Array, donors: Array, max_count: int, floors: Floors, workers: Workers) -> Partition:
    min_size = floors.min_cell_count
    if floors.min_donor_count == 1:
        return _group_cells(points, min(max_count, len(points) // min_size), min_size, workers, _STAGE)
    partition = mix_donors(points, donors, max_count, floors, workers)
    refine_partition(points, partition, workers, _STAGE, donors, floors.min_donor_count)
    return partition


def _find_omitted_rows(partition: Partition, row_count: int) -> Array:
    return np.flatnonzero(partition.get_metacells(row_count) < 0).astype(np.int32)


def _remove_nearest_metacell(points: Array, partition: Partition, row: int) -> Partition:
    distances = np.square(np.rint(compute_centroids(points, partition)).astype(np.int64) - points[row]).sum(axis=1)
    index = int(distances.argmin())
    start, stop = partition.offsets[index : index + 2]
    offsets = np.concatenate([partition.offsets[:index], partition.offsets[index + 1 :] - (stop - start)])
    return Partition(np.delete(partition.order, slice(start, stop)), offsets)


def build_metacells(
    points: Array, donors: Array, is_shareable: Array, max_count: int, floors: Floors, workers: Workers
) -> Metacells:
    """Group the rows of `points` into up to `max_count` shared meta-cells within `floors`, followed by local ones."""
    candidates = np.flatnonzero(is_shareable).astype(np.int32)
    candidate_points = points if is_shareable.all() else points[candidates]
    shared = _group_shared_cells(candidate_points, donors[candidates], max_count, floors, workers)
    shared = Partition(candidates[shared.order], shared.offsets)
    local_rows = _find_omitted_rows(shared, len(points))
    if 0 < len(local_rows) < floors.min_cell_count:
        shared = _remove_nearest_metacell(points, shared, local_rows[0])
        local_rows = _find_omitted_rows(shared, len(points))
    shared_count = len(shared.offsets) - 1
    if shared_count < MIN_METACELL_COUNT:
        raise InputError(
            f"too few donors share a population: only {shared_count} meta-cells reach "
            f"min_metacell_donors={floors.min_donor_count} with no donor dominating, and {MIN_METACELL_COUNT} are "
            f"required; the cells come from {len(np.unique(donors))} donors"
        )
    neighbors = find_neighbors(
        compute_centroids(points, shared), workers, searched_tile_count=_SEARCHED_TILE_COUNT, stage="Building the graph"
    )
    if len(local_rows) == 0:
        return Metacells(shared, neighbors, shared_count)
    local_count = max(1, min(len(local_rows) * max_count // len(points), len(local_rows) // floors.min_cell_count))
    local = _group_cells(points[local_rows], local_count, floors.min_cell_count, workers)
    partition = Partition(
        np.concatenate([shared.order, local_rows[local.order]]),
        np.concatenate([shared.offsets, shared.offsets[-1] + local.offsets[1:]]),
    )
    centroids = compute_centroids(points, partition)
    local_neighbors = find_neighbors(
        centroids, workers, searched_tile_count=_SEARCHED_TILE_COUNT, first_row=shared_count
    )
    return Metacells(partition, np.concatenate([neighbors, local_neighbors]), shared_count)
