"""Coordinates for grouping cells: whitened by the local noise and smoothed on the graph of cells.

Only the partition and the meta-cell graph use them; the stored components are the plain principal components.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.blocks import compute_offsets, split_range
from fedmatch.datasets.graph import NEIGHBOR_COUNT, TILE_SIZE, find_neighbors
from fedmatch.datasets.partition import partition_cells, refine_partition
from fedmatch.datasets.scan import compute_priorities
from fedmatch.datasets.workers import Workers
from fedmatch.numerics import compile_kernel, decompose_symmetric, multiply_matrices

_SEARCHED_TILE_COUNT = 32
_MAX_WHITENING_CELLS = 4096
_SMOOTHING_STEP_COUNT = 3
_NEIGHBOR_WEIGHT = 0.75
_ROWS_PER_TASK = 2**13


def _fit_whitening(sample: Array, workers: Workers) -> Array:
    """Return a map that shrinks the directions in which neighbouring cells differ most. It lengthens no vector."""
    differences = sample.astype(np.float64) - sample[find_neighbors(sample, _SEARCHED_TILE_COUNT, workers)[:, 2]]
    variances, axes = decompose_symmetric(multiply_matrices(differences.T, differences))
    # The offset bounds the gain of directions without noise, such as one that separates duplicate cells.
    variances = variances + 0.05 * np.median(variances) + 1e-4 * variances[0] + 1
    eighth_roots = np.sqrt(np.sqrt(np.sqrt(variances[-1] / variances)))
    return axes * (eighth_roots * eighth_roots * eighth_roots)


@compile_kernel
def _reverse_edges(neighbors: Array, positions: Array, sources: Array) -> None:
    for row in range(len(neighbors)):
        for neighbor in neighbors[row]:
            sources[positions[neighbor]] = row
            positions[neighbor] += 1


@compile_kernel
def _smooth_rows(
    points: Array, neighbors: Array, offsets: Array, sources: Array, start: int, stop: int, output: Array
) -> None:
    """Move each row towards the mean over its outgoing edges (`neighbors`) and incoming edges (`sources`)."""
    sums = np.empty(points.shape[1], np.float32)
    for row in range(start, stop):
        for column in range(len(sums)):
            sums[column] = 0
        for adjacent_rows in (neighbors[row], sources[offsets[row] : offsets[row + 1]]):
            for adjacent_row in adjacent_rows:
                for column in range(len(sums)):
                    sums[column] += np.float32(points[adjacent_row, column])
        weight = _NEIGHBOR_WEIGHT / (NEIGHBOR_COUNT + offsets[row + 1] - offsets[row])
        for column in range(len(sums)):
            output[row, column] = np.rint((1 - _NEIGHBOR_WEIGHT) * points[row, column] + weight * sums[column])


def _smooth_points(points: Array, neighbors: Array, workers: Workers) -> Array:
    """Return `points` after smoothing on the symmetrised graph. Overwrites `points`."""
    in_degrees = sum(np.bincount(column, minlength=len(points)) for column in neighbors.T)
    offsets, sources = compute_offsets(np.asarray(in_degrees)), np.empty(neighbors.size, np.int32)
    _reverse_edges(neighbors, offsets.copy(), sources)
    output = np.empty_like(points)

    def smooth_range(rows: slice) -> None:
        _smooth_rows(points, neighbors, offsets, sources, rows.start, rows.stop, output)

    for _ in range(_SMOOTHING_STEP_COUNT):
        workers.run_items(smooth_range, split_range(len(points), _ROWS_PER_TASK))
        points, output = output, points
    return points


def denoise_cells(components: Array, cells: Array, workers: Workers) -> tuple[Array, Array]:
    """Return int16 coordinates of the rows `cells` of `components` in a new order, and `cells` in that order."""
    is_sampled = compute_priorities(slice(0, len(cells))) < _MAX_WHITENING_CELLS / len(cells)
    whitening = _fit_whitening(components[cells[is_sampled]], workers)
    points = np.empty((len(cells), components.shape[1]), np.int16)

    def whiten_range(rows: slice) -> None:
        points[rows] = np.rint(np.clip(multiply_matrices(components[cells[rows]], whitening), -32767, 32767))

    workers.run_items(whiten_range, split_range(len(cells), _ROWS_PER_TASK))
    tile_offsets = None
    if len(cells) > _SEARCHED_TILE_COUNT * TILE_SIZE:
        tiles = partition_cells(points, len(cells) // TILE_SIZE, TILE_SIZE // 2, workers)
        refine_partition(points, tiles, workers)
        points, cells, tile_offsets = points[tiles.order], cells[tiles.order], tiles.offsets
    neighbors = find_neighbors(points, _SEARCHED_TILE_COUNT, workers, tile_offsets, "Denoising")
    return _smooth_points(points, neighbors, workers), cells
