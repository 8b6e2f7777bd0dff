"""The spatial index of one side: blocks of at most 128 nearby vectors."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.partition import partition_vectors
from fedmatch.assignment.products import BIAS, BLOCK_SIZE, DIMENSION, WORD_COUNT, pack_blocks
from fedmatch.numerics.kernels import compile_borrowing


class BlockIndex(NamedTuple):
    """An entry is a position in block order. Those past a block's size are zero padding, as is one after all blocks."""

    vectors: Array  # int8[entry, axis]
    words: Array  # The same memory as uint16.
    biases: Array
    squares: Array  # |y|**2
    square_distances: Array  # |y - c|**2, for the centroid c of its block.
    projections: Array  # (y - c).c
    blocks: Array
    centroid_words: Array
    centroid_blocks: Array
    centroid_squares: Array
    radii: Array  # At least the largest |y - c| of each block.
    mean_square_distance: int  # At least 1.


@compile_borrowing
def _gather_blocks(source: Array, order: Array, entries: Array, target: Array) -> None:
    for position in range(len(order)):
        row, entry = source[np.uint32(order[position])], np.uint32(entries[position])
        target[entry, 0], target[entry, 1] = row[0], row[1]


@compile_borrowing
def _measure_blocks(blocks: Array, block_sizes: Array, centroids: Array, measures: Array) -> None:
    """Write each block's centroid, and each entry's bias, square and dot product with that centroid.

    Rounding a centroid towards 0 keeps its norm within the limit.
    """
    for block in range(len(block_sizes)):
        start = block * BLOCK_SIZE
        biases, squares, dots = measures[0, start:], measures[1, start:], measures[2, start:]
        for word in range(WORD_COUNT):
            lanes, first_sum, second_sum = blocks[block, word * BLOCK_SIZE :], np.int32(0), np.int32(0)
            for lane in range(BLOCK_SIZE):
                first_sum = np.int32(first_sum + (lanes[lane] & 255) - BIAS)
                second_sum = np.int32(second_sum + (lanes[lane] >> 8) - BIAS)
            means = np.int32(first_sum / block_sizes[block]), np.int32(second_sum / block_sizes[block])
            centroids[block, 2 * word], centroids[block, 2 * word + 1] = means
            for lane in range(BLOCK_SIZE):
                first, second = np.int32((lanes[lane] & 255) - BIAS), np.int32((lanes[lane] >> 8) - BIAS)
                biases[lane] += BIAS * (first + second)
                squares[lane] += first * first + second * second
                dots[lane] += first * means[0] + second * means[1]


def build_index(vectors: Array) -> tuple[BlockIndex, Array, Array]:
    """Return the index of the int8 `vectors`, its ascending entries without the padding, and their rows."""
    order, block_sizes = partition_vectors(vectors)
    block_count, is_entry = len(block_sizes), np.arange(BLOCK_SIZE) < block_sizes[:, None]
    entries = np.flatnonzero(is_entry).astype(np.int32)
    padded = np.zeros((block_count * BLOCK_SIZE + 1, DIMENSION), np.int8)
    _gather_blocks(vectors.view(np.int64), order, entries, padded.view(np.int64))
    blocks, measures = pack_blocks(padded[:-1]), np.zeros((3, len(padded)), np.int16)
    centroids = np.zeros((block_count + -block_count % BLOCK_SIZE, DIMENSION), np.int8)
    _measure_blocks(blocks.view(np.uint16), block_sizes, centroids, measures)
    centroid_squares = np.einsum("bx,bx->b", centroids, centroids, dtype=np.int32)
    squares, dots = measures[1:, :-1].reshape(2, block_count, BLOCK_SIZE)
    projections = dots - centroid_squares[:block_count, None]
    square_distances = (squares - projections - dots) * is_entry
    index = BlockIndex(
        vectors=padded,
        words=padded.view(np.uint16),
        biases=measures[0],
        squares=measures[1],
        square_distances=np.append(square_distances, np.int32(0)),
        projections=projections.ravel(),
        blocks=blocks,
        centroid_words=centroids.view(np.uint16),
        centroid_blocks=pack_blocks(centroids),
        centroid_squares=centroid_squares,
        radii=np.sqrt(square_distances.max(axis=1)).astype(np.int32) + 1,
        mean_square_distance=int(square_distances.sum()) // len(entries) + 1,
    )
    return index, entries, order
