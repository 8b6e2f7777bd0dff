"""Selection of the targets that a batch of nearby queries has to score.

A target's cost is its price plus the threshold, and a score is a dot product minus the cost.
For a query x whose batch has centroid g, and a target y whose block has centroid c, Cauchy-Schwarz gives

    score(x, y) <= score(g, y) + (x - g).c + |x - g| |y - c|

The largest `score(g, y)` of each block rules out whole blocks. In the remaining blocks the bound is evaluated for each
target. Scaling its last term down selects fewer targets, but can miss some.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.tiles import (
    BLOCK_SIZE,
    EXCLUDED_PRICE,
    TILE_ROWS,
    Tile,
    compute_dot,
    fill_values,
    load_row,
    score_block,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_inlined

EXACT_RADIUS_SCALE = 16
_LOWEST = -4 * EXCLUDED_PRICE


class ScanSettings(NamedTuple):
    threshold: int
    radius_scale: int = EXACT_RADIUS_SCALE  # In sixteenths.
    depth: int = 0  # How far below a query's best known score its candidates may be.
    noise: int = 0  # Of an estimate's ranking. It gives similar queries different ones of many similar targets.


class Pruner(NamedTuple):
    """Scratch memory. The first three arrays have a row for each of 8 batches."""

    centroids: Array
    block_maxima: Array  # The largest `score(g, y)` of each block.
    seeds: Array  # The best target for g in each lane.
    sums: Array
    residual: Array  # x - g
    margins: Array  # Like `BlockIndex.radius_ranges`: the largest `(x - g).c + |x - g| radius - cutoff`.
    flags: Array
    is_forced: Array


def create_pruner(targets: BlockIndex) -> Pruner:
    dimension = 2 * targets.words.shape[1]
    return Pruner(
        centroids=np.empty((TILE_ROWS, dimension), np.int16),
        block_maxima=np.empty((TILE_ROWS, len(targets.packed)), np.int32),
        seeds=allocate_aligned((TILE_ROWS, BLOCK_SIZE), np.int32),
        sums=np.empty(dimension, np.int32),
        residual=np.empty(dimension, np.int16),
        margins=allocate_aligned(targets.radius_ranges.shape, np.int32),
        is_forced=np.zeros((len(targets.packed), BLOCK_SIZE), np.uint8),
        flags=allocate_aligned((BLOCK_SIZE,), np.int32),
    )


@compile_inlined
def load_centroid(vectors: Array, entries: Array, row: int, tile: Tile, pruner: Pruner) -> None:
    """Store the centroid of the batch `entries` in `row` of `tile` and of `pruner.centroids`."""
    sums, centroid = pruner.sums, pruner.centroids[row]
    fill_values(sums, np.int64(0))
    for entry in entries:
        vector = vectors[np.uint32(entry)]
        for axis in range(len(sums)):
            sums[axis] += vector[axis]
    for axis in range(len(sums)):
        centroid[axis] = int(sums[axis] / len(entries))
    load_row(tile, row, centroid.view(np.int32), np.int64(0))


@compile_inlined
def score_centroids(targets: BlockIndex, costs: Array, row_count: int, tile: Tile, pruner: Pruner) -> None:
    """Compute the block maxima and the seeds of the centroids in `tile`."""
    mask = 1
    while mask < len(targets.packed):
        mask = 2 * mask + 1
    for row in range(row_count):
        fill_values(pruner.seeds[row], np.int64(_LOWEST))
    for block in range(len(targets.packed)):
        score_block(tile, row_count, targets.packed[block])
        for row in range(row_count):
            scores, block_costs, keys = tile.scores[row * BLOCK_SIZE :], costs[block * BLOCK_SIZE :], pruner.seeds[row]
            maximum = np.int32(_LOWEST)
            for lane in range(BLOCK_SIZE):
                score = np.int32(scores[lane] - block_costs[lane])
                maximum, keys[lane] = max(maximum, score), max(keys[lane], np.int32(score & ~mask | block))
            pruner.block_maxima[row, block] = maximum
    for row in range(row_count):
        seeds = pruner.seeds[row]
        for lane in range(BLOCK_SIZE):
            seeds[lane] = (seeds[lane] & mask) * BLOCK_SIZE + lane


@compile_inlined
def compute_margins(
    vectors: Array,
    entries: Array,
    cutoffs: Array,
    centroid: Array,
    targets: BlockIndex,
    radius_scale: int,
    tile: Tile,
    pruner: Pruner,
) -> None:
    """Set `pruner.margins` for the batch `entries`, whose scores matter only above their `cutoffs`."""
    residual, distances = pruner.residual, pruner.flags
    for chunk in range(len(pruner.margins)):
        fill_values(pruner.margins[chunk], np.int64(_LOWEST))
    for start in range(0, len(entries), TILE_ROWS):
        row_count = min(TILE_ROWS, len(entries) - start)
        for row in range(row_count):
            vector = vectors[np.uint32(entries[start + row])]
            for axis in range(len(residual)):
                residual[axis] = vector[axis] - centroid[axis]
            distance = int(np.sqrt(np.float64(compute_dot(residual, residual)))) + 1
            distances[row] = distance * radius_scale // EXACT_RADIUS_SCALE
            load_row(tile, row, residual.view(np.int32), -cutoffs[start + row])
        for chunk in range(len(pruner.margins)):
            score_block(tile, row_count, targets.packed_centroids[chunk])
            margins, radii = pruner.margins[chunk], targets.radius_ranges[chunk]
            for row in range(row_count):
                scores, scale = tile.scores[row * BLOCK_SIZE :], distances[row]
                for inner in range(BLOCK_SIZE):
                    outer = inner + BLOCK_SIZE
                    margins[inner] = max(margins[inner], np.int32(scores[inner] + scale * radii[inner]))
                    margins[outer] = max(margins[outer], np.int32(scores[inner] + scale * radii[outer]))


@compile_inlined
def force_targets(row: int, entries: Array, pruner: Pruner) -> None:
    """Make the next selection, for the batch in `row`, include the targets `entries`."""
    for entry in entries:
        block, lane = divmod(np.uint32(entry), BLOCK_SIZE)
        pruner.block_maxima[row, block], pruner.is_forced[block, lane] = -_LOWEST, 1


@compile_inlined
def select_targets(row: int, targets: BlockIndex, costs: Array, tile: Tile, pruner: Pruner, selection: Array) -> int:
    """Write the targets that may exceed a cutoff of the batch in `row` to `selection`, and return their count."""
    count, flags = 0, pruner.flags
    load_row(tile, np.int64(0), pruner.centroids[row].view(np.int32), np.int64(0))
    for block in range(len(targets.packed)):
        margins, ranges = pruner.margins[block // BLOCK_SIZE], targets.radius_ranges[block // BLOCK_SIZE]
        inner, outer = block % BLOCK_SIZE, block % BLOCK_SIZE + BLOCK_SIZE
        if pruner.block_maxima[row, block] + margins[outer] <= 0:
            continue
        # The margin is convex in the radius, so the chord between the two known values is an upper bound.
        slope = int((margins[outer] - margins[inner]) / max(ranges[outer] - ranges[inner], 1)) + 1
        limit = np.int32(slope * ranges[inner] - margins[inner])
        score_block(tile, np.int64(1), targets.packed[block])
        radii, block_costs, is_forced = targets.radii[block], costs[block * BLOCK_SIZE :], pruner.is_forced[block]
        for lane in range(BLOCK_SIZE):
            bound = np.int32(tile.scores[lane] - block_costs[lane] + np.int32(slope) * radii[lane])
            flags[lane], is_forced[lane] = (bound > limit) | is_forced[lane], 0
        for lane in range(BLOCK_SIZE):
            selection[np.uint64(count)] = block * BLOCK_SIZE + lane
            count += flags[lane]
    return count
