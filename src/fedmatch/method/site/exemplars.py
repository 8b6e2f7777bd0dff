"""A few pairs that cover all kinds of the partner's cells."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    allocate_zeros,
    pack_columns,
)
from fedmatch.method.site.partners import FACTOR_SCALE
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import normalize_rows, sum_groups

EXEMPLAR_COUNT = 192
_MAX_SAMPLE_SIZE = 4000
_LANE_COUNT = 128
"""The width of a tile, a flat array in which element `row * _LANE_COUNT + lane` belongs to the pair `lane`."""


@compile_borrowing
def _compute_dots(tiles: Array, query: Array, dots: Array) -> None:
    """Write the dot products of the words `query` with the directions in `tiles`, which have a row for each word."""
    for index in range(len(tiles)):
        tile, output = tiles[index], dots[index * _LANE_COUNT :]
        for lane in range(_LANE_COUNT):
            total = np.int32(0)
            for word in range(DIRECTION_WORD_COUNT):
                total = np.int32(total + tile[word * _LANE_COUNT + lane] * query[word])
            output[lane] = total >> 16


@compile_borrowing
def _seed_clusters(tiles: Array, queries: Array, dots: Array, keys: Array) -> None:
    """Each of `keys` becomes a row's dot product with its nearest seed, above 8 bits that identify that seed."""
    seed = 0
    for cluster in range(EXEMPLAR_COUNT):
        _compute_dots(tiles, queries[seed], dots)
        farthest, tag = np.int32(2**31 - 1), np.int32(EXEMPLAR_COUNT - 1 - cluster)
        for row in range(len(keys)):
            keys[row] = key = max(keys[row], np.int32(dots[row] << 8 | tag))
            farthest = min(farthest, np.int32(key >> 8 << 16 | row))
        seed = int(farthest) & 0xFFFF


@compile_borrowing
def _find_best_rows(tiles: Array, factors: Array, queries: Array, dots: Array, rows: Array) -> None:
    for query in range(len(queries)):
        _compute_dots(tiles, queries[query], dots)
        best = np.int32(-(2**31))
        for row in range(len(factors)):
            best = max(best, np.int32(np.int32(dots[row] * factors[row]) >> 6 << 12 | row))
        rows[query] = best & 0xFFF


def _pack_queries(vectors: Array) -> Array:
    return pack_columns(DIRECTION_NORM * normalize_rows(vectors))


def _decode_partners(rows: Array) -> Array:
    """Return the float32 directions in some `rows` of the partner table, multiplied by their factors."""
    words = rows["words"]
    directions = np.stack([(words + 0x8000) >> 16, words.astype(np.int16)], axis=2).reshape(len(rows), -1)
    return (directions * rows["factor"][:, None]).astype(np.float32) / (DIRECTION_NORM * FACTOR_SCALE)


def select_exemplars(table: Array, pair_metacells: Array) -> Array:
    """Return the row of the partner `table` that is most typical of each cluster of partners.

    Farthest-point seeding gives rare types a cluster.
    """
    sample = pair_metacells[:: -(-len(pair_metacells) // _MAX_SAMPLE_SIZE)]
    rows, tile_count = table.take(sample), -(-len(sample) // _LANE_COUNT)
    tiles = allocate_zeros(tile_count * DIRECTION_WORD_COUNT * _LANE_COUNT, np.int32).reshape(tile_count, -1)
    tiles[:] = (
        np.resize(rows["words"], (tile_count, _LANE_COUNT, DIRECTION_WORD_COUNT))
        .transpose(0, 2, 1)
        .reshape(tiles.shape)
    )
    partners, dots = _decode_partners(rows), allocate_zeros(tile_count * _LANE_COUNT, np.int32)
    keys = np.full(len(sample), -(2**31), np.int32)
    _seed_clusters(tiles, _pack_queries(partners), dots, keys)
    tags, clusters = np.unique(keys & 0xFF, return_inverse=True)
    centers, best_rows = sum_groups(partners, clusters, len(tags)), np.empty(len(tags), np.int32)
    _find_best_rows(tiles, rows["factor"].copy(), _pack_queries(centers), dots, best_rows)
    return sample[np.unique(best_rows)]
