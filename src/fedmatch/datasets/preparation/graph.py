"""Nearest-neighbour search over tiles of similar rows."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import split_range
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.blas import limit_blas_threads
from fedmatch.numerics.kernels import compile_kernel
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


@compile_kernel
def _insert_candidates(
    dots: Array,
    half_norms: Array,
    first_row: int,
    candidates: Array,
    penalty: DonorPenalty,
    row_half_norms: Array,
    distances: Array,
    neighbors: Array,
) -> None:
    """Merge `candidates` into each row's sorted `neighbors`. `distances` holds |candidate|**2 / 2 - dot."""
    last = NEIGHBOR_COUNT - 1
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
                if penalty.donors[candidates[index]] == penalty.donors[first_row + row]:
                    distance += np.float32(penalty.weight) * (distance + row_half_norms[row])
                if distance < limit and candidates[index] != first_row + row:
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
    searched_tile_count: int,
    workers: Workers,
    tile_offsets: Array | None = None,
    stage: str | None = None,
    first_row: int = 0,
    penalty: DonorPenalty | None = None,
) -> Array:
    """Return the int32 indices of the 15 nearest other rows of each row from `first_row` on, nearest first.

    A tile is a range of rows between `tile_offsets`, by default `TILE_SIZE` rows. Each tile searches the
    `searched_tile_count` tiles with the nearest centroids. If there are no more tiles than that, the search is exact on
    rounded coordinates; otherwise the rows of a tile must be similar.
    """
    offsets = np.append(np.arange(0, len(points), TILE_SIZE), len(points)) if tile_offsets is None else tile_offsets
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
        count = min(searched_tile_count, len(tiles))
        nearest = np.sort(np.partition(keys, count - 1)[:count]) % len(tiles)
        ends = np.cumsum(sizes[nearest])
        if ends[-1] <= NEIGHBOR_COUNT:
            raise ValueError(f"{ends[-1]} rows are too few to find {NEIGHBOR_COUNT} neighbours")
        rows = np.arange(ends[-1]) + np.repeat(offsets[nearest + 1] - ends, sizes[nearest])
        return np.append(rows, np.full(-len(rows) % _CANDIDATES_PER_TEST, -1))

    def search_tile(tile: int) -> None:
        rows, candidates = slice(offsets[tile], offsets[tile + 1]), find_candidates(tile)
        queries, distances = vectors[rows].astype(np.float32), np.full(neighbors[rows].shape, np.inf, np.float32)
        keys = vectors.take(candidates, axis=0).astype(np.float32)
        key_norms = np.where(candidates < 0, np.inf, half_norms[candidates])
        for batch in split_range(len(candidates), _CANDIDATES_PER_PRODUCT):
            dots = queries @ keys[batch].T
            _insert_candidates(
                dots,
                key_norms[batch],
                rows.start,
                candidates[batch],
                penalty,
                half_norms[rows],
                distances,
                neighbors[rows],
            )

    workers.run_items(search_tile, range(np.count_nonzero(offsets[1:] <= first_row), len(tiles)), stage)
    return neighbors[first_row:]
