"""The nearest-neighbour graph."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.blocks import split_range
from fedmatch.datasets.workers import Workers
from fedmatch.numerics import compile_kernel

_TILE_SIZE = 512
_MAX_SEARCHED_TILES = 128
_MAX_NORM = 2040
"""Keeps every partial sum of a dot product of rounded vectors below 2**24, so float32 BLAS is exact."""


@compile_kernel
def _insert_candidates(
    dots: Array, squared_norms: Array, first_row: int, first_column: int, distances: Array, neighbors: Array
) -> None:
    """Merge one tile of candidates into each row's sorted `distances` (less its squared norm) and `neighbors`."""
    last = distances.shape[1] - 1
    for row in range(dots.shape[0]):
        limit, closer_count = distances[row, last], 0
        for column in range(dots.shape[1]):
            closer_count += squared_norms[column] - dots[row, column] - dots[row, column] < limit
        if closer_count == 0:
            continue
        for column in range(dots.shape[1]):
            distance = squared_norms[column] - dots[row, column] - dots[row, column]
            if distance < distances[row, last] and first_column + column != first_row + row:
                rank = last
                while rank > 0 and distances[row, rank - 1] > distance:
                    distances[row, rank], neighbors[row, rank] = distances[row, rank - 1], neighbors[row, rank - 1]
                    rank -= 1
                distances[row, rank], neighbors[row, rank] = distance, first_column + column


def find_neighbors(points: Array, neighbor_count: int, workers: Workers) -> Array:
    """Return the int32 indices of the nearest other rows of each row of `points`, nearest first.

    The search is exact, on rounded coordinates, up to 65,536 rows. Above that, each tile of consecutive rows searches
    the tiles with the nearest centroids, so consecutive rows must be similar.
    """
    tiles = split_range(len(points), _TILE_SIZE)
    max_norm = np.sqrt(max(np.square(points[tile], dtype=np.float64).sum(axis=1).max() for tile in tiles))
    vectors = np.empty(points.shape, np.float32)
    for tile in tiles:
        vectors[tile] = np.rint(points[tile] * (_MAX_NORM / (max_norm or 1)))
    squared_norms = np.square(vectors).sum(axis=1)
    centroids = np.rint([vectors[tile].mean(axis=0, dtype=np.float64) for tile in tiles])
    neighbors = np.empty((len(points), neighbor_count), np.int32)

    def search_tile(index: int) -> None:
        rows = tiles[index]
        distances = np.full(neighbors[rows].shape, np.inf, np.float32)
        tile_distances = np.square(centroids - centroids[index]).sum(axis=1)
        tile_distances[index] = -1
        for other in np.argsort(tile_distances, kind="stable")[:_MAX_SEARCHED_TILES]:
            columns = tiles[other]
            dots = vectors[rows] @ vectors[columns].T
            _insert_candidates(dots, squared_norms[columns], rows.start, columns.start, distances, neighbors[rows])

    workers.run_items(search_tile, range(len(tiles)), "Building the graph")
    return neighbors
