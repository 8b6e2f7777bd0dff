"""The compactness of a site's meta-cells in the joint embedding."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.embedding import DIMENSION_COUNT, Chunk, Embedding
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import compute_norms


@compile_borrowing
def _sum_directions(directions: Array, offsets: Array, sums: Array) -> None:
    for row in range(len(sums)):
        target = sums[row]
        for source in directions[offsets[row] : offsets[row + 1]]:
            for column in range(DIMENSION_COUNT):
                target[column] += source[column]


def compute_compactness(embedding: Embedding, metacell_count: int) -> Array:
    """Return the length of the mean direction of each meta-cell's cells; it is lower if they are of mixed types."""
    compactness = np.empty(metacell_count, np.float32)

    def measure_chunk(chunk: Chunk) -> None:
        sums = np.zeros_like(chunk.metacell_vectors)
        _sum_directions(chunk.directions, chunk.offsets, sums)
        compactness[chunk.metacells] = compute_norms(sums) / np.diff(chunk.offsets)

    embedding.embed_cells(measure_chunk, 0.0)
    return compactness
