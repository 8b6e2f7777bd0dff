"""Selection of the targets that a batch of nearby queries has to score.

A target's cost is its price plus the threshold, and a score is a dot product minus the cost. Let g be the centroid of
the batch of a query x, and c that of the block of a target y. For any m > 0, (x - g).(y - c) is at most
|x - g|**2 / 4m + m |y - c|**2. The batch chooses an m of at least 1 that suits its radius, and then

    score(x, y) - cutoff(x) <= (g.y + m |y - c|**2 - cost(y)) + (x.c + |x - g|**2 / 4m - cutoff(x)) - g.c

The second term has one maximum for each block, so a target costs one dot product. Before that, Cauchy-Schwarz on g - c
rules out distant blocks. Scaling the distances down selects fewer targets, but can miss some.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.products import (
    BIAS,
    BLOCK_SIZE,
    DIMENSION,
    MAX_DOT,
    WIDTH,
    WORD_COUNT,
    Block,
    Ring,
    compute_bias,
    compute_block_dots,
    compute_dot,
    create_block,
    fill_block,
    fill_values,
    raise_maxima,
    store_lane,
    store_vector,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

EXACT_SCALE = 16
_MIN_BLOCK_SCALE = 8  # Of the bound on whole blocks, whose directions between clusters are less random.
_LOWEST = -(1 << 26)
_MIN_OFFSET = MAX_DOT - (1 << 15)


class Costs(NamedTuple):
    """What one scan derives from the targets' prices."""

    costs: Array  # Of an excluded target, `MAX_DOT`.
    offsets: Array  # For a ring.
    reaches: Array  # `|y - c|**2 - cost(y)`
    block_reaches: Array  # The largest `(y - c).c + reach(y)`.


class Pruner(NamedTuple):
    """Scratch memory for one batch."""

    centroid: Array
    centroid_words: Array  # The same memory.
    centroid_block: Block  # It is in every lane, without a bias.
    square_distances: Array  # |x - g|**2 by lane
    reaches: Array  # `|x - g|**2 / 4m - cutoff(x)` by lane, rounded up.
    dots: Array  # x.g by lane
    block_dots: Array  # g.c by block
    block_bounds: Array  # On the first term minus g.c, by block.
    blocks: Array
    gathered_centroids: Block
    maxima: Array  # Of the second term, for the gathered centroids.
    flags: Array


def create_pruner(targets: BlockIndex) -> Pruner:
    centroid, block_count = np.empty(DIMENSION, np.int8), len(targets.centroid_words)
    return Pruner(
        centroid=centroid,
        centroid_words=centroid.view(np.uint16),
        centroid_block=create_block(np.int8),
        square_distances=np.empty(BLOCK_SIZE, np.int32),
        reaches=np.empty(BLOCK_SIZE, np.int32),
        dots=np.empty(BLOCK_SIZE, np.int16),
        block_dots=np.empty(block_count, np.int16),
        block_bounds=np.empty(block_count, np.int32),
        blocks=np.empty(block_count + 1, np.uint32),
        gathered_centroids=create_block(np.uint8),
        maxima=allocate_aligned((BLOCK_SIZE,), np.int16),
        flags=allocate_aligned((block_count,), np.uint8),
    )


@compile_borrowing
def _fill_costs(targets: BlockIndex, prices: Array, threshold: int, scale: int, output: Costs) -> None:
    for entry in range(len(prices)):
        output.costs[entry] = cost = np.int32(min(prices[entry] + threshold, MAX_DOT))
        output.offsets[entry] = -cost - targets.biases[entry]
        reach = np.int32(targets.square_distances[entry] * scale // EXACT_SCALE - cost)
        output.reaches[entry] = reach if cost < MAX_DOT else _LOWEST
    for block in range(len(targets.blocks)):
        projections, reaches = targets.projections[block * BLOCK_SIZE :], output.reaches[block * BLOCK_SIZE :]
        largest = np.int32(_LOWEST)
        for lane in range(BLOCK_SIZE):
            largest = max(largest, np.int32(projections[lane] + reaches[lane]))
        output.block_reaches[block] = largest


def compute_costs(targets: BlockIndex, prices: Array, threshold: int, scale: int) -> Costs:
    size, block_count = len(prices), len(targets.blocks)
    values = np.empty((2, size), np.int16)
    costs = Costs(values[0], values[1], np.empty(size, np.int32), np.empty(block_count, np.int32))
    _fill_costs(targets, prices, threshold, scale, costs)
    return costs


@compile_inlined
def measure_batch(queries: BlockIndex, entries: Array, block: Block, targets: BlockIndex, pruner: Pruner) -> None:
    """Compute the centroid of the batch `entries`, which are in `block`, and its products with them and the blocks."""
    for word in range(WORD_COUNT):
        lanes, first, second = block.words[word], np.uint16(0), np.uint16(0)
        for lane in range(len(entries)):
            first, second = np.uint16(first + (lanes[lane] & 255)), np.uint16(second + (lanes[lane] >> 8))
        pruner.centroid[2 * word] = int(first / len(entries) - BIAS)
        pruner.centroid[2 * word + 1] = int(second / len(entries) - BIAS)
    fill_block(pruner.centroid_block, pruner.centroid_words)
    bias, square = compute_bias(pruner.centroid), compute_dot(pruner.centroid, pruner.centroid)
    compute_block_dots(block.values.reshape(1, -1), pruner.centroid_block.values, bias, pruner.dots)
    compute_block_dots(targets.centroid_blocks, pruner.centroid_block.values, bias, pruner.block_dots)
    for lane in range(len(entries)):
        pruner.square_distances[lane] = queries.squares[np.uint32(entries[lane])] - 2 * pruner.dots[lane] + square


@compile_inlined
def find_best_block(costs: Costs, pruner: Pruner) -> int:
    best_key = 2 * _LOWEST << 32
    for block in range(len(costs.block_reaches)):
        best_key = max(best_key, (pruner.block_dots[block] + costs.block_reaches[block]) << 32 | block)
    return best_key & 0xFFFFFFFF


@compile_inlined
def _compute_reaches(cutoffs: Array, targets: BlockIndex, scale: int, pruner: Pruner) -> tuple[int, int]:
    """Set the reaches of the batch. Return its radius, and what m adds to the scale of `|y - c|**2`."""
    square_radius = np.int32(1)
    for lane in range(len(cutoffs)):
        square_radius = max(square_radius, pruner.square_distances[lane])
    ratio = max(int(EXACT_SCALE * np.sqrt(square_radius / (4 * targets.mean_square_distance))), EXACT_SCALE)
    factor = np.int32((scale << 12) // (4 * ratio) + 1)
    for lane in range(len(cutoffs)):
        pruner.reaches[lane] = (np.int32(pruner.square_distances[lane] * factor) >> 12) + 1 - cutoffs[lane]
    return int(np.sqrt(square_radius)) + 1, (ratio - EXACT_SCALE) * scale // EXACT_SCALE


@compile_inlined
def _select_blocks(
    lane_count: int, radius: int, extra_scale: int, targets: BlockIndex, costs: Costs, scale: int, pruner: Pruner
) -> int:
    """Write the blocks that may hold a score above a cutoff to `pruner.blocks`, and return their count."""
    square, excess, count = compute_dot(pruner.centroid, pruner.centroid), _LOWEST, 0
    for lane in range(lane_count):
        excess = max(excess, pruner.dots[lane] - square + pruner.reaches[lane])
    factor = np.int32(max(scale, _MIN_BLOCK_SCALE))
    for block in range(len(targets.blocks)):
        dot = pruner.block_dots[block]
        distance = np.int32(np.sqrt(np.float32(np.int32(square - 2 * dot + targets.centroid_squares[block]))))
        distance = np.int32((distance + 1) * factor) // EXACT_SCALE
        slope = np.int32(distance + np.int32(targets.radii[block] * extra_scale + EXACT_SCALE - 1) // EXACT_SCALE)
        pruner.block_bounds[block] = bound = np.int32(costs.block_reaches[block] + slope * targets.radii[block])
        pruner.flags[block] = np.int32(bound + dot + excess + distance * radius) > 0
    for block in range(len(targets.blocks)):
        pruner.blocks[np.uint64(count)] = block
        count += pruner.flags[block]
    return count


@compile_inlined
def _load_queries(queries: BlockIndex, entries: Array, ring: Ring, pruner: Pruner) -> int:
    """Store the batch in `ring`, with the offsets of the second term minus their maximum, which is returned."""
    largest, lane = _LOWEST, 0
    for index in range(len(entries)):
        largest = max(largest, pruner.reaches[index])
    for index in range(len(entries) + len(entries) % 2 + 2 * WIDTH):
        entry, reach = np.uint32(entries[np.uint64(lane)]), pruner.reaches[np.uint64(lane)]
        offset = max(reach - largest, _MIN_OFFSET) - queries.biases[entry]
        store_vector(ring, index % 2, index // 2, queries.words[entry], offset)
        lane = lane + 1 if lane + 1 < len(entries) else 0
    return largest


@compile_borrowing
def _flag_targets(dots: Array, reaches: Array, square_distances: Array, scale: int, limit: int, flags: Array) -> bool:
    has_flag = np.uint8(0)
    for lane in range(BLOCK_SIZE):
        extra = np.int32(square_distances[lane] * np.int32(scale)) >> 4
        flags[lane] = flag = np.uint8(np.int32(dots[lane] + reaches[lane] + extra) > np.int32(limit))
        has_flag = np.uint8(has_flag | flag)
    return bool(has_flag)


@compile_inlined
def select_targets(
    queries: BlockIndex,
    entries: Array,
    cutoffs: Array,
    targets: BlockIndex,
    costs: Costs,
    scale: int,
    ring: Ring,
    pruner: Pruner,
    selection: Array,
) -> int:
    """Write the targets that may exceed the cutoff of one of `entries` to `selection`, and return their count."""
    radius, extra_scale = _compute_reaches(cutoffs[: len(entries)], targets, scale, pruner)
    block_count = _select_blocks(len(entries), radius, extra_scale, targets, costs, scale, pruner)
    largest = _load_queries(queries, entries, ring, pruner)
    bias, flags, count = compute_bias(pruner.centroid), pruner.flags, 0
    for start in range(0, block_count, BLOCK_SIZE):
        blocks = pruner.blocks[start : min(start + BLOCK_SIZE, block_count)]
        for lane in range(len(blocks)):
            store_lane(pruner.gathered_centroids, lane, targets.centroid_words[blocks[lane]])
        fill_values(pruner.maxima, np.int64(-(1 << 15)))
        raise_maxima(
            pruner.gathered_centroids.values, ring.values, ring.offsets, (len(entries) + 1) // 2, pruner.maxima
        )
        for index in range(len(blocks)):
            block, term = blocks[index], pruner.maxima[index] + largest
            if pruner.block_bounds[block] + term <= 0:
                continue
            reaches, limit = costs.reaches[block * BLOCK_SIZE :], pruner.block_dots[block] - term
            compute_block_dots(targets.blocks[block : block + 1], pruner.centroid_block.values, bias, pruner.dots)
            if _flag_targets(
                pruner.dots, reaches, targets.square_distances[block * BLOCK_SIZE :], extra_scale, limit, flags
            ):
                for lane in range(BLOCK_SIZE):
                    selection[np.uint64(count)] = block * BLOCK_SIZE + lane
                    count += flags[lane]
    return count
