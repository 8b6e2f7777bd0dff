"""SIMD kernels that score 4 query vectors (a tile) against blocks of 64 target vectors.

The loops are shaped for LLVM's loop vectoriser, which maps the 64 lanes of a block to vector registers. A change can
make them ten times slower without changing a result; `benchmarks/assignment.py` prints their rate, and
journal/assignment-kernel.md lists the shapes that failed.
"""

from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

BLOCK_SIZE = 64
TILE_ROWS = 4
TILE_SIZE = TILE_ROWS * BLOCK_SIZE
SLAB_AXES = 16  # A slab is this many axes of one block.
SLAB_PAIRS = SLAB_AXES // 2
SLAB_SIZE = SLAB_AXES * BLOCK_SIZE
RUN_BLOCKS = 8  # Blocks that fit in the L1 cache together with their scores and a tile.
_CACHED_BLOCKS = 128  # Blocks that fit in the L2 cache.
EXCLUDED_PRICE = 1 << 28  # Price of a padding lane; above every dot product.
KEY_SHIFT = 8  # A key holds a 24-bit score above its low bits.

# Kernels pass np.int64(0) for 0, because numba compiles a callee again for each literal argument.
Integer = int | np.integer[Any]


def pad_vectors(vectors: Array, row_count: int, rows: Array | slice) -> Array:
    """Return `row_count` zero vectors with a whole number of slabs, of which `rows` hold `vectors`."""
    dimension = vectors.shape[1]
    padded = np.zeros((row_count, dimension + -dimension % SLAB_AXES), np.int16)
    padded[rows, :dimension] = vectors
    return padded


def pack_blocks(vectors: Array) -> Array:
    """Reorder padded `vectors` to int16[block, slab, (axis pair, lane, axis in pair)]."""
    block_count, dimension = len(vectors) // BLOCK_SIZE, vectors.shape[1]
    words = allocate_aligned((block_count, dimension // 2, BLOCK_SIZE), np.int32)
    words[:] = vectors.view(np.int32).reshape(block_count, BLOCK_SIZE, -1).transpose(0, 2, 1)
    return words.view(np.int16).reshape(block_count, -1, SLAB_SIZE)


@compile_inlined
def load_query(query_words: Array, tile_row: Integer, words: Array) -> None:
    """Repeat the axis pairs `words` in all lanes of `query_words`, an int32[(slab, tile row, axis pair), lane]."""
    for pair in range(len(words)):
        slab, slab_pair = divmod(pair, SLAB_PAIRS)
        lanes, word = query_words[(slab * TILE_ROWS + tile_row) * SLAB_PAIRS + slab_pair], words[pair]
        for lane in range(len(lanes)):
            lanes[lane] = word


@compile_inlined
def _add_pair(total: Any, query: Array, target: Array, tile_row: int, index: int, is_included: bool) -> Any:
    # The factor `is_included` stops LLVM from reassociating the two additions: only an intact sum of two adjacent
    # int16 products becomes pmaddwd. With AVX-512 the factor costs nothing, because it becomes a write mask.
    query_index = tile_row * SLAB_SIZE + index
    pair = np.int32(query[query_index] * target[index] + query[query_index + 1] * target[index + 1])
    return np.int32(total + np.int32(pair * is_included))


@compile_borrowing
def score_blocks(query: Array, packed: Array, prices: Array, threshold: Integer, blocks: Array, scores: Array) -> None:
    """Write `dot - threshold - price` of each of `blocks` to `scores`, an int32[len(blocks), (tile row, lane)]."""
    for slab in range(len(query)):
        query_slab = query[slab]
        for position in range(len(blocks)):
            block = np.uint32(blocks[position])
            target, block_prices, output = packed[block, slab], prices[block], scores[position]
            for lane in range(BLOCK_SIZE):
                # False for padding. A comparison with a constant would compile to separate blend instructions.
                is_included = block_prices[lane] < np.int32(EXCLUDED_PRICE // 2 - threshold)
                initial = np.int32(-threshold - block_prices[lane])
                total_0 = output[lane] if slab else initial
                total_1 = output[lane + BLOCK_SIZE] if slab else initial
                total_2 = output[lane + 2 * BLOCK_SIZE] if slab else initial
                total_3 = output[lane + 3 * BLOCK_SIZE] if slab else initial
                for pair in range(SLAB_PAIRS):
                    index = 2 * (pair * BLOCK_SIZE + lane)
                    total_0 = _add_pair(total_0, query_slab, target, 0, index, is_included)
                    total_1 = _add_pair(total_1, query_slab, target, 1, index, is_included)
                    total_2 = _add_pair(total_2, query_slab, target, 2, index, is_included)
                    total_3 = _add_pair(total_3, query_slab, target, 3, index, is_included)
                output[lane], output[lane + BLOCK_SIZE] = total_0, total_1
                output[lane + 2 * BLOCK_SIZE], output[lane + 3 * BLOCK_SIZE] = total_2, total_3


@compile_inlined
def merge_maxima(scores: Array, maxima: Array) -> None:
    """Raise `maxima` to one block's `scores`, lane by lane."""
    for index in range(TILE_SIZE):
        maxima[index] = max(maxima[index], scores[index])


@compile_inlined
def merge_keys(scores: Array, tag: Integer, tag_mask: Integer, keys: Array) -> None:
    """Insert one block's `scores` into `keys`, the three largest of each lane as uint32[(rank, tile row, lane)].

    A key is the score, with its bits under `tag_mask` replaced by the `tag` that identifies the block.
    """
    for index in range(TILE_SIZE):
        key = np.uint32((max(scores[index], np.int32(0)) << KEY_SHIFT) & ~tag_mask | tag)
        first, second = keys[index], keys[index + TILE_SIZE]
        keys[index], key = max(first, key), min(first, key)
        keys[index + TILE_SIZE], key = max(second, key), min(second, key)
        keys[index + 2 * TILE_SIZE] = max(keys[index + 2 * TILE_SIZE], key)


@compile_inlined
def find_lane_maximum(values: Array, start: Integer) -> int:
    """Return the maximum of the 64 `values` from `start`."""
    lanes = values[start : start + BLOCK_SIZE]  # A constant trip count would be unrolled to scalar instructions.
    maximum = lanes[0]
    for lane in range(len(lanes)):
        maximum = max(maximum, lanes[lane])
    return maximum + 0  # Widens uint32 and int32 alike to int64.


@compile_borrowing
def _scan_dense(
    words: Array,
    packed: Array,
    prices: Array,
    blocks: Array,
    query: Array,
    query_words: Array,
    scores: Array,
    maxima: Array,
) -> None:
    """Raise `maxima`, an int32[tile, (tile row, lane)], to the scores of the queries `words` against `blocks`."""
    for tile in range(len(maxima)):
        for tile_row in range(TILE_ROWS):
            load_query(query_words, tile_row, words[tile * TILE_ROWS + tile_row])
        for start in range(0, len(blocks), RUN_BLOCKS):
            run = blocks[start : start + RUN_BLOCKS]
            score_blocks(query, packed, prices, np.int64(0), run, scores)
            for position in range(len(run)):
                merge_maxima(scores[position], maxima[tile])


def compute_dense_maxima(queries: Array, targets: Array) -> Array:
    """Return the maximum dot product of each of `queries` with the non-empty `targets`, without an index."""
    padded = pad_vectors(queries, len(queries) + -len(queries) % TILE_ROWS, slice(len(queries)))
    packed = pack_blocks(pad_vectors(targets, len(targets) + -len(targets) % BLOCK_SIZE, slice(len(targets))))
    prices = allocate_aligned((len(packed), BLOCK_SIZE), np.int32)
    prices.reshape(-1)[: len(targets)], prices.reshape(-1)[len(targets) :] = 0, EXCLUDED_PRICE
    query = allocate_aligned((packed.shape[1], TILE_ROWS * SLAB_SIZE), np.int16)
    scores = allocate_aligned((RUN_BLOCKS, TILE_SIZE), np.int32)
    maxima = allocate_aligned((len(padded) // TILE_ROWS, TILE_SIZE), np.int32)
    maxima[:] = -EXCLUDED_PRICE
    blocks, query_words = np.arange(len(packed), dtype=np.int32), query.view(np.int32).reshape(-1, BLOCK_SIZE)
    for start in range(0, len(blocks), _CACHED_BLOCKS):
        cached_blocks = blocks[start : start + _CACHED_BLOCKS]
        _scan_dense(padded.view(np.int32), packed, prices, cached_blocks, query, query_words, scores, maxima)
    return maxima.reshape(-1, BLOCK_SIZE).max(axis=1)[: len(queries)]
