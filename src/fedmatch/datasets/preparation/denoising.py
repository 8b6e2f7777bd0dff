"""Coordinates for grouping cells: whitened by the local noise and smoothed on the graph of cells.

Only the partition and the meta-cell graph use them; the stored components are the plain principal components.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.graph import NEIGHBOR_COUNT, TILE_SIZE, DonorPenalty, find_neighbors
from fedmatch.datasets.preparation.partition import partition_cells
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import decompose_symmetric, multiply_matrices

_POINT_WIDTH = 48
"""Components are padded or truncated to this multiple of the SIMD width."""
_MIN_SEARCHED_TILE_COUNT = 16
_SEARCHED_TILE_BUDGET = 512
"""Divided among the shards: a small site affords an exact search."""
_MAX_WHITENING_CELLS = 4096
_SMOOTHING_STEP_COUNT = 3
_NEIGHBOR_WEIGHT = 0.75
_MAX_SHARD_CELLS = 20_480


def _fit_whitening(sample: Array, workers: Workers) -> Array:
    """Return a map that shrinks the directions in which neighbouring cells differ most. It lengthens no vector."""
    differences = sample.astype(np.float64) - sample[find_neighbors(sample, _SEARCHED_TILE_BUDGET, workers)[:, 2]]
    variances, axes = decompose_symmetric(multiply_matrices(differences.T, differences))
    # The offset bounds the gain of directions without noise, such as one that separates duplicate cells.
    variances = variances + 0.05 * np.median(variances) + 1e-4 * variances[0] + 1
    eighth_roots = np.sqrt(np.sqrt(np.sqrt(variances[-1] / variances)))
    return axes * (eighth_roots * eighth_roots * eighth_roots)


@compile_kernel
def _add_adjacent_rows(points: Array, neighbors: Array, sums: Array) -> None:
    """Add each end of every edge to the sum of the other end."""
    for row in range(len(points)):
        for rank in range(NEIGHBOR_COUNT):
            neighbor = neighbors[row, rank]
            for column in range(points.shape[1]):
                sums[row, column] += points[neighbor, column]
            for column in range(points.shape[1]):
                sums[neighbor, column] += points[row, column]


def _smooth_points(points: Array, penalty: DonorPenalty, searched_tile_count: int, workers: Workers) -> Array:
    """Return the int16 `points` after smoothing on their symmetrised neighbour graph."""
    order, tile_offsets = np.arange(len(points)), None
    if len(points) > searched_tile_count * TILE_SIZE:
        order, tile_offsets = partition_cells(points, len(points) // TILE_SIZE, TILE_SIZE // 2, workers)
    values = points[order].astype(np.float32)
    neighbors = find_neighbors(values, searched_tile_count, workers, tile_offsets, penalty=penalty.take_rows(order))
    degrees = NEIGHBOR_COUNT + np.bincount(neighbors.ravel(), minlength=len(points))
    weights = (_NEIGHBOR_WEIGHT / degrees[:, None]).astype(np.float32)
    for _ in range(_SMOOTHING_STEP_COUNT):
        sums = np.zeros_like(values)
        _add_adjacent_rows(values, neighbors, sums)
        values = (1 - _NEIGHBOR_WEIGHT) * values + weights * sums
    smoothed = np.empty_like(points)
    smoothed[order] = np.rint(values)
    return smoothed


def denoise_cells(components: Array, penalty: DonorPenalty, workers: Workers) -> Array:
    """Return int16 coordinates, `_POINT_WIDTH` wide, for `components`, whose rows are in pseudorandom order.

    The cells are split into representative shards that are smoothed independently, so the cost is linear.
    """
    components = components[:, :_POINT_WIDTH]
    whitening = _fit_whitening(components[:_MAX_WHITENING_CELLS], workers)
    shards = np.array_split(np.arange(len(components)), -(-len(components) // _MAX_SHARD_CELLS))
    searched_tile_count = max(_MIN_SEARCHED_TILE_COUNT, _SEARCHED_TILE_BUDGET // len(shards))
    points = np.zeros((len(components), _POINT_WIDTH), np.int16)

    def denoise_shard(rows: Array) -> None:
        whitened = np.clip(multiply_matrices(components[rows], whitening), -32767, 32767)
        points[rows, : components.shape[1]] = np.rint(whitened)
        points[rows] = _smooth_points(
            points[rows], penalty.take_rows(rows), searched_tile_count, workers.divide_threads(len(shards))
        )

    workers.run_items(denoise_shard, shards, "Denoising")
    return points
