"""Nearest-neighbour search over tiles of similar rows."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.blas import limit_blas_threads
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.linear_algebra import sum_rows

NEIGHBOR_COUNT = 15
TILE_SIZE = 256

_MAX_NORM = 2040
"""Keeps every partial sum of a dot product of rounded vectors below 2**24, so float32 BLAS is exact."""
_CANDIDATES_PER_PRODUCT = 2048
"""Smaller products fit the L2 cache, but lose more to contention for the GIL."""
_CANDIDATES_PER_TEST = 32


class DonorPenalty(NamedTuple):
    """Multiplies the squared distance between two rows of one donor by `1 + weight`."""

    weight: float
    donors: Array

    def take_rows(self, rows: Array) -> "DonorPenalty":
        return DonorPenalty(self.weight, self.donors[rows])


class _Rows(NamedTuple):
    """One side of a matrix of dot products."""

    indices: Array
    """int64; a row is not its own neighbour."""
    donors: Array
    half_norms: Array


@compile_borrowing
def _insert_candidates(
    dots: Array, queries: _Rows, keys: _Rows, donor_weight: float, distances: Array, neighbors: Array
) -> None:
    """Merge `keys` into each query's sorted `neighbors`. `distances` holds |key|**2 / 2 - dot."""
    last, candidates, half_norms = neighbors.shape[1] - 1, keys.indices, keys.half_norms
    for row in range(dots.shape[0]):
        row_dots, limit = dots[row], distances[row, last]
        for start in range(0, len(candidates), _CANDIDATES_PER_TEST):
            # This loop vectorises into a bit mask, which is zero for most groups of candidates.
            mask = np.uint32(0)
            for offset in range(_CANDIDATES_PER_TEST):
                column = np.uint64(start + offset)
                mask = np.uint32(mask | (np.uint32(half_norms[column] - row_dots[column] < limit) << np.uint32(offset)))
            while mask:
                lowest_bit = np.uint32(mask & -mask)
                mask = np.uint32(mask ^ lowest_bit)
                index = start + (np.float32(lowest_bit).view(np.int32) >> 23) - 127
                distance = half_norms[index] - row_dots[index]
                if keys.donors[index] == queries.donors[row]:
                    distance += np.float32(donor_weight) * (distance + queries.half_norms[row])
                if distance < limit and candidates[index] != queries.indices[row]:
                    rank = last
                    while rank > 0 and distances[row, rank - 1] > distance:
                        distances[row, rank], neighbors[row, rank] = distances[row, rank - 1], neighbors[row, rank - 1]
                        rank -= 1
                    distances[row, rank], neighbors[row, rank] = distance, candidates[index]
                    limit = distances[row, last]


def _quantize_points(points: Array) -> tuple[Array, Array]:
    """Return `points` as int16 vectors of norm at most `_MAX_NORM`, and half of their squared norms."""
    chunks = split_range(len(points), 2**14)
    max_norm = np.sqrt(max(sum_rows(np.square(points[rows], dtype=np.float64)).max() for rows in chunks))
    vectors, half_norms = np.empty(points.shape, np.int16), np.empty(len(points), np.float32)
    for rows in chunks:
        vectors[rows] = np.rint(points[rows] * np.float32(_MAX_NORM / (max_norm or 1)))
        half_norms[rows] = np.square(vectors[rows], dtype=np.float32).sum(axis=1) / 2
    return vectors, half_norms


@limit_blas_threads()
def find_neighbors(
    points: Array,
    workers: Workers,
    *,
    searched_tile_count: int | None = None,
    stage: str | None = None,
    first_row: int = 0,
    penalty: DonorPenalty | None = None,
) -> Array:
    """Return the int32 indices of the 15 nearest other rows of each row from `first_row` on, nearest first.

    The search is exact on rounded coordinates. With `searched_tile_count`, each tile of `TILE_SIZE` consecutive rows,
    which must be similar, searches only that many tiles with the nearest centroids.
    """
    offsets = np.append(np.arange(0, len(points), TILE_SIZE), len(points))
    sizes, tiles = np.diff(offsets), np.arange(len(offsets) - 1)
    vectors, half_norms = _quantize_points(points)
    penalty = penalty or DonorPenalty(0.0, np.zeros(len(points), np.int32))
    sums = [vectors[offsets[tile] : offsets[tile + 1]].sum(axis=0) for tile in tiles]
    centroids = np.rint(sums / sizes[:, None]).astype(np.float32)
    centroid_norms = np.square(centroids).sum(axis=1)
    neighbors = np.empty((len(points), NEIGHBOR_COUNT), np.int32)

    def find_candidates(tile: int) -> Array:
        """Return the rows of the nearest tiles, padded with -1 to a multiple of `_CANDIDATES_PER_TEST`."""
        keys = (centroid_norms - 2 * (centroids @ centroids[tile])).astype(np.int64) * len(tiles) + tiles
        keys[tile] = tile - 2**26 * len(tiles)
        count = min(searched_tile_count or len(tiles), len(tiles))
        nearest = np.sort(np.partition(keys, count - 1)[:count]) % len(tiles)
        ends = np.cumsum(sizes[nearest])
        if ends[-1] <= NEIGHBOR_COUNT:
            raise ValueError(f"{ends[-1]} rows are too few to find {NEIGHBOR_COUNT} neighbours")
        rows = np.arange(ends[-1]) + np.repeat(offsets[nearest + 1] - ends, sizes[nearest])
        return np.append(rows, np.full(-len(rows) % _CANDIDATES_PER_TEST, -1))

    def search_tile(tile: int) -> None:
        rows, candidates = slice(offsets[tile], offsets[tile + 1]), find_candidates(tile)
        queries, distances = vectors[rows].astype(np.float32), np.full(neighbors[rows].shape, np.inf, np.float32)
        query_rows = _Rows(np.arange(rows.start, rows.stop), penalty.donors[rows], half_norms[rows])
        keys = vectors.take(candidates, axis=0).astype(np.float32)
        key_rows = candidates, penalty.donors[candidates], np.where(candidates < 0, np.inf, half_norms[candidates])
        for batch in split_range(len(candidates), _CANDIDATES_PER_PRODUCT):
            dots, batch_rows = queries @ keys[batch].T, _Rows(*(array[batch] for array in key_rows))
            _insert_candidates(dots, query_rows, batch_rows, penalty.weight, distances, neighbors[rows])

    workers.run_items(search_tile, range(np.count_nonzero(offsets[1:] <= first_row), len(tiles)), stage)
    return neighbors[first_row:]


@limit_blas_threads()
def find_nearest_keys(points: Array, keys: Array, count: int) -> Array:
    """Return the int32 indices of the `count` rows of `keys` nearest to each row of `points`, by an exact search.

    The number of `keys` must be a multiple of 32.
    """
    vectors, half_norms = _quantize_points(np.concatenate([keys, points]))
    all_rows = np.arange(len(vectors)), np.zeros(len(vectors), np.int32), half_norms
    key_rows, key_columns = (
        _Rows(*(array[: len(keys)] for array in all_rows)),
        vectors[: len(keys)].T.astype(np.float32),
    )
    distances = np.full((len(vectors), count), np.inf, np.float32)
    nearest = np.empty((len(vectors), count), np.int32)
    for start in range(len(keys), len(vectors), TILE_SIZE):
        rows = slice(start, start + TILE_SIZE)
        dots, query_rows = vectors[rows].astype(np.float32) @ key_columns, _Rows(*(array[rows] for array in all_rows))
        _insert_candidates(dots, query_rows, key_rows, 0.0, distances[rows], nearest[rows])
    return nearest[len(keys) :]
