"""Selection of the targets that a batch of nearby queries has to score.

A target's cost is its price plus the threshold, and a score is a dot product minus the cost. For a query x whose batch
has centroid g, and a target y whose block has centroid c, Cauchy-Schwarz gives

    score(x, y) <= score(g, y) + (x - g).c + |x - g| |y - c|
                <= score(c, y) - c.c + g.c + (x - g).g + |g - c| (|x - g| + |y - c|) + |x - g| |y - c|

The second bound rules out most blocks with one dot product each. In the others the first is evaluated for each target.
Scaling the products of distances down selects fewer targets, but can miss some.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex, measure_offset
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
KEY_SHIFT = 3  # A batch's block holds its queries shifted left by this.
_MIN_BLOCK_SCALE = 8  # Of the second bound, whose directions between clusters are less random.
_LOWEST = -4 * EXCLUDED_PRICE


class ScanSettings(NamedTuple):
    threshold: int
    radius_scale: int = EXACT_RADIUS_SCALE  # In sixteenths.
    depth: int = 0  # How far below a query's best known score its candidates may be.
    noise: int = 0  # Of an estimate's ranking. It gives similar queries different ones of many similar targets.
    has_low_weights: bool = False  # Then the cutoffs stay 0, which costs less than finding better ones.


class Pruner(NamedTuple):
    """Scratch memory for one batch."""

    centroid: Array
    sums: Array
    distances: Array  # |x - g| by lane
    projections: Array  # (x - g).g by lane
    block_dots: Array  # g.c by block
    block_scores: Array  # The largest `score(c, y) - c.c` by block; the same for all batches of a scan.
    blocks: Array  # Those that the second bound leaves.
    block_bounds: Array  # On `score(g, y)`, by block.
    slopes: Array
    limits: Array  # By block. A target passes the first bound if `score(g, y) + slope |y - c| > limit`.
    flags: Array
    is_forced: Array  # By target.
    has_forced_target: Array  # By block.


def create_pruner(targets: BlockIndex) -> Pruner:
    dimension, block_count = 2 * targets.words.shape[1], len(targets.packed)
    return Pruner(
        centroid=np.empty(dimension, np.int16),
        sums=np.empty(dimension, np.int32),
        distances=np.zeros(BLOCK_SIZE, np.int32),
        projections=np.empty(BLOCK_SIZE, np.int32),
        block_dots=np.empty(len(targets.centroid_words), np.int32),
        block_scores=np.empty(block_count, np.int32),
        blocks=np.empty(block_count + 1, np.uint32),
        block_bounds=np.empty(block_count, np.int32),
        slopes=np.empty(block_count, np.int32),
        limits=np.empty(block_count, np.int32),
        flags=allocate_aligned((max(BLOCK_SIZE, block_count),), np.int32),
        is_forced=np.zeros((block_count, BLOCK_SIZE), np.uint8),
        has_forced_target=np.zeros(block_count, np.uint8),
    )


@compile_inlined
def measure_batch(vectors: Array, entries: Array, pruner: Pruner) -> None:
    """Compute the centroid of the batch `entries`, and their distances and projections."""
    sums, centroid = pruner.sums, pruner.centroid
    fill_values(sums, np.int64(0))
    for entry in entries:
        vector = vectors[np.uint32(entry)]
        for axis in range(len(sums)):
            sums[axis] += vector[axis]
    for axis in range(len(sums)):
        centroid[axis] = int(sums[axis] / len(entries))
    square = compute_dot(centroid, centroid)
    for lane in range(len(entries)):
        vector = vectors[np.uint32(entries[lane])]
        pruner.distances[lane], pruner.projections[lane] = measure_offset(vector, centroid, square)


@compile_inlined
def score_centroids(targets: BlockIndex, tile: Tile, pruner: Pruner) -> int:
    """Compute `pruner.block_dots`, and return the most promising block."""
    load_row(tile, np.int64(0), pruner.centroid.view(np.int32), np.int64(0))
    for chunk in range(len(targets.packed_centroids)):
        score_block(tile, np.int64(1), targets.packed_centroids[chunk])
        dots = pruner.block_dots[chunk * BLOCK_SIZE :]
        for lane in range(BLOCK_SIZE):
            dots[lane] = tile.scores[lane]
    best_key = _LOWEST << 32
    for block in range(len(targets.packed)):
        best_key = max(best_key, (pruner.block_dots[block] + pruner.block_scores[block]) << 32 | block)
    return best_key & 0xFFFFFFFF


@compile_inlined
def force_targets(entries: Array, pruner: Pruner) -> None:
    """Make the next selection include the targets `entries`."""
    for entry in entries:
        block = np.uint32(entry) // BLOCK_SIZE
        pruner.has_forced_target[block] = pruner.is_forced[block, np.uint32(entry) % BLOCK_SIZE] = 1


@compile_inlined
def _select_blocks(cutoffs: Array, targets: BlockIndex, radius_scale: int, pruner: Pruner) -> int:
    """Write the blocks that pass the second bound to `pruner.blocks`, and return their count."""
    distance, excess, count = 0, _LOWEST, 0
    for lane in range(len(cutoffs)):
        distance, excess = max(distance, pruner.distances[lane]), max(excess, pruner.projections[lane] - cutoffs[lane])
    square, scale = compute_dot(pruner.centroid, pruner.centroid), max(radius_scale, _MIN_BLOCK_SCALE)
    for block in range(len(targets.packed)):
        dot, radius = pruner.block_dots[block], targets.outer_radii[block]
        separation = int(np.sqrt(np.float32(square - 2 * dot + targets.centroid_squares[block]))) + 2
        bound = pruner.block_scores[block] + dot + separation * radius * scale // EXACT_RADIUS_SCALE
        margin = excess + distance * (separation + radius) * scale // EXACT_RADIUS_SCALE
        pruner.block_bounds[block], pruner.flags[block] = bound, bound + margin > 0
    for block in range(len(targets.packed)):
        pruner.blocks[np.uint64(count)] = block
        count += pruner.flags[block] | pruner.has_forced_target[block]
    return count


@compile_inlined
def _find_margins(keys: Array, cutoffs: Array, distances: Array, radii: tuple[int, int]) -> tuple[int, int]:
    """Return the batch's largest `(x - g).c + |x - g| radius - cutoff` for each of two `radii`."""
    inner = outer = np.int32(_LOWEST)
    for lane in range(len(distances)):
        excess = np.int32((keys[lane] >> KEY_SHIFT) - cutoffs[lane])
        inner = max(inner, np.int32(excess + distances[lane] * radii[0]))
        outer = max(outer, np.int32(excess + distances[lane] * radii[1]))
    return int(inner), int(outer)


@compile_inlined
def _fit_limits(
    block_count: int, queries: Array, cutoffs: Array, targets: BlockIndex, tile: Tile, pruner: Pruner
) -> int:
    """Keep the blocks that may pass the first bound, compute their `limits`, and return their count."""
    count = 0
    for start in range(0, block_count, TILE_ROWS):
        blocks = pruner.blocks[start : min(start + TILE_ROWS, block_count)]
        for row in range(len(blocks)):
            load_row(tile, row, targets.centroid_words[blocks[row]], -pruner.block_dots[blocks[row]] << KEY_SHIFT)
        score_block(tile, len(blocks), queries)
        for row in range(len(blocks)):
            block = blocks[row]
            radii = targets.inner_radii[block], targets.outer_radii[block]
            inner, outer = _find_margins(tile.scores[row * BLOCK_SIZE :], cutoffs, pruner.distances, radii)
            # The margin is convex in the radius, so the chord between the two known values is an upper bound.
            slope = int((outer - inner) / max(radii[1] - radii[0], 1)) + 1
            pruner.blocks[count], pruner.slopes[block], pruner.limits[block] = block, slope, slope * radii[0] - inner
            count += (pruner.block_bounds[block] + outer > 0) | (pruner.has_forced_target[block] > 0)
    return count


@compile_inlined
def _append_targets(block: int, scores: Array, costs: Array, radii: Array, pruner: Pruner, selection: Array) -> int:
    """Write the targets of `block` that pass the first bound to `selection`, and return their count."""
    flags, is_forced, slope, limit = pruner.flags, pruner.is_forced[block], pruner.slopes[block], pruner.limits[block]
    has_flag, count = np.int32(0), 0
    for lane in range(BLOCK_SIZE):
        flag = np.int32((np.int32(scores[lane] - costs[lane] + slope * radii[lane]) > limit) | is_forced[lane])
        flags[lane], is_forced[lane], has_flag = flag, 0, np.int32(has_flag | flag)
    if has_flag:
        for lane in range(BLOCK_SIZE):
            selection[np.uint64(count)] = block * BLOCK_SIZE + lane
            count += flags[lane]
    pruner.has_forced_target[block] = 0
    return count


@compile_inlined
def select_targets(
    queries: Array,
    query_count: int,
    cutoffs: Array,
    targets: BlockIndex,
    costs: Array,
    radius_scale: int,
    tile: Tile,
    pruner: Pruner,
    selection: Array,
) -> int:
    """Write the targets that may exceed the cutoff of one of `queries` to `selection`, and return their count."""
    block_count, count = _select_blocks(cutoffs[:query_count], targets, radius_scale, pruner), 0
    for lane in range(query_count):
        pruner.distances[lane] = pruner.distances[lane] * radius_scale // EXACT_RADIUS_SCALE
    block_count = _fit_limits(block_count, queries, cutoffs, targets, tile, pruner)
    load_row(tile, np.int64(0), pruner.centroid.view(np.int32), np.int64(0))
    for block in pruner.blocks[:block_count]:
        score_block(tile, np.int64(1), targets.packed[block])
        block_costs = costs[block * BLOCK_SIZE :]
        count += _append_targets(block, tile.scores, block_costs, targets.radii[block], pruner, selection[count:])
    return count
