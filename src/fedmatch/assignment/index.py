"""The spatial index of one side: blocks of at most 128 nearby vectors."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.partition import partition_vectors
from fedmatch.assignment.products import BLOCK_SIZE, DIMENSION, compute_biases, compute_dot, pack_blocks, pad_vectors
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
def _measure_blocks(vectors: Array, block_sizes: Array, centroids: Array, measures: Array) -> None:
    for block in range(len(block_sizes)):
        centroid = centroids[block]
        centroid_square = compute_dot(centroid, centroid)
        for entry in range(block * BLOCK_SIZE, block * BLOCK_SIZE + block_sizes[block]):
            square, dot = compute_dot(vectors[entry], vectors[entry]), compute_dot(vectors[entry], centroid)
            measures[0, entry], measures[1, entry] = square, square - 2 * dot + centroid_square
            measures[2, entry] = dot - centroid_square


def build_index(vectors: Array) -> tuple[BlockIndex, Array, Array]:
    """Return the index of the int8 `vectors`, its ascending entries without the padding, and their rows."""
    order, block_sizes = partition_vectors(vectors)
    block_count, entries = len(block_sizes), np.flatnonzero(np.arange(BLOCK_SIZE) < block_sizes[:, None])
    padded = np.zeros((block_count * BLOCK_SIZE + 1, DIMENSION), np.int8)
    padded.view("V16")[entries] = vectors.view("V16")[order]
    sums = np.einsum("blx->bx", padded[:-1].reshape(block_count, BLOCK_SIZE, DIMENSION), dtype=np.int16)
    # Rounding towards 0 keeps a centroid's norm within the limit.
    centroids = pad_vectors(sums / block_sizes[:, None], block_count + -block_count % BLOCK_SIZE, slice(block_count))
    measures = np.zeros((3, len(padded)), np.int32)
    _measure_blocks(padded, block_sizes, centroids, measures)
    index = BlockIndex(
        vectors=padded,
        words=padded.view(np.uint16),
        biases=compute_biases(padded),
        squares=measures[0],
        square_distances=measures[1],
        projections=measures[2],
        blocks=pack_blocks(padded[:-1]),
        centroid_words=centroids.view(np.uint16),
        centroid_blocks=pack_blocks(centroids),
        centroid_squares=np.einsum("bx,bx->b", centroids, centroids, dtype=np.int32),
        radii=np.sqrt(measures[1, :-1].reshape(block_count, BLOCK_SIZE).max(axis=1)).astype(np.int32) + 1,
        mean_square_distance=int(measures[1].sum()) // len(entries) + 1,
    )
    return index, entries.astype(np.int32), order
