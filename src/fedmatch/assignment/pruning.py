"""Selection of the targets that a batch of nearby queries has to score. A score is `dot - threshold - price`.

For a query x whose group has centroid g, and a target y whose block has centroid c, Cauchy-Schwarz gives

    score(x, y) <= score(g, y) + (x - g).c + |x - g| |y - c|

A table holds the largest `score(g, y) - g.c` of each group and block, which rules out whole blocks. In the remaining
blocks the bound is evaluated for each target. Scaling its last term down selects fewer targets, but can miss some.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.tiles import (
    BLOCK_SIZE,
    EXCLUDED_PRICE,
    RUN_BLOCKS,
    SLAB_SIZE,
    TILE_ROWS,
    TILE_SIZE,
    find_lane_maximum,
    load_query,
    score_blocks,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_inlined

EXACT_RADIUS_SCALE = 16


class ScanSettings(NamedTuple):
    threshold: int
    quantum: int  # A power of two that divides all prices. Candidates' weights are rounded down to its multiples.
    radius_scale: int  # Factor on the Cauchy-Schwarz term of the pruning bound, in sixteenths.


class Pruner(NamedTuple):
    """The cached tables and the scratch memory of one thread, for one pair of indexes."""

    has_table: Array  # By group. A table stays valid while no price decreases.
    table: Array  # int32[group, block // 64, block % 64], negated so that it acts as the centroids' prices.
    seeds: Array  # int32[group, seed]: targets that score well against the group's centroid.
    is_seed: Array  # By target; all false between batches.
    seed_scores: Array
    seed_blocks: Array
    centroid_query: Array
    centroid_query_words: Array
    margins: Array  # int32[block // 64, (smallest or largest radius, block % 64)]: largest `bound - cutoff`.
    scores: Array
    numbers: Array  # 0, 1, 2, ...
    blocks: Array
    flags: Array


def create_pruner(queries: BlockIndex, targets: BlockIndex) -> Pruner:
    group_count, chunk_count = len(queries.group_words), len(targets.packed_centroids)
    block_count, slab_count, _ = targets.packed.shape
    centroid_query = allocate_aligned((slab_count, TILE_ROWS * SLAB_SIZE), np.int16)
    return Pruner(
        has_table=np.zeros(group_count, np.bool_),
        table=allocate_aligned((group_count, chunk_count, BLOCK_SIZE), np.int32),
        seeds=np.empty((group_count, min(RUN_BLOCKS, block_count) * BLOCK_SIZE), np.int32),
        is_seed=np.zeros((block_count, BLOCK_SIZE), np.uint8),
        seed_scores=allocate_aligned((RUN_BLOCKS, TILE_SIZE), np.int32),
        seed_blocks=allocate_aligned((RUN_BLOCKS, TILE_SIZE), np.int32),
        centroid_query=centroid_query,
        centroid_query_words=centroid_query.view(np.int32).reshape(-1, BLOCK_SIZE),
        margins=allocate_aligned((chunk_count, 2 * BLOCK_SIZE), np.int32),
        scores=allocate_aligned((RUN_BLOCKS, TILE_SIZE), np.int32),
        numbers=np.arange(block_count, dtype=np.int32),
        blocks=np.empty(block_count + 1, np.int32),
        flags=allocate_aligned((BLOCK_SIZE,), np.int32),
    )


@compile_inlined
def fill_tables(
    group_words: Array, targets: BlockIndex, prices: Array, threshold: int, groups: Array, pruner: Pruner
) -> None:
    """Compute the tables and the seeds of at most 4 `groups`. Each lane of a run contributes its best target."""
    query, scores, block_count = pruner.centroid_query, pruner.scores, len(prices)
    for tile_row in range(len(groups)):
        load_query(pruner.centroid_query_words, tile_row, group_words[groups[tile_row]])
    for start in range(0, block_count, RUN_BLOCKS):
        run = pruner.numbers[start : start + RUN_BLOCKS]
        score_blocks(query, targets.packed, prices, threshold, run, scores)
        for position in range(len(run)):
            block, block_scores = run[position], scores[position]
            best_scores, best_blocks = pruner.seed_scores[position], pruner.seed_blocks[position]
            for index in range(TILE_SIZE):
                if (block_scores[index] > best_scores[index]) | (start == 0):
                    best_scores[index], best_blocks[index] = block_scores[index], block
            for tile_row in range(len(groups)):
                maximum = find_lane_maximum(block_scores, tile_row * BLOCK_SIZE)
                pruner.table[groups[tile_row], block // BLOCK_SIZE, block % BLOCK_SIZE] = maximum
    for tile_row in range(len(groups)):
        table, seeds = pruner.table[groups[tile_row]], pruner.seeds[groups[tile_row]]
        for seed in range(len(seeds)):
            position, lane = seed // BLOCK_SIZE, seed % BLOCK_SIZE
            seeds[seed] = pruner.seed_blocks[position, tile_row * BLOCK_SIZE + lane] * BLOCK_SIZE + lane
        for block in range(block_count, table.size):
            table[-1, block % BLOCK_SIZE] = -EXCLUDED_PRICE
        for chunk in range(len(table)):
            score_blocks(query, targets.packed_centroids, table, np.int64(0), pruner.numbers[chunk : chunk + 1], scores)
            terms, centroid_scores = table[chunk], scores[0, tile_row * BLOCK_SIZE :]
            for lane in range(len(terms)):
                terms[lane] = centroid_scores[lane]


@compile_inlined
def compute_margins(
    targets: BlockIndex, group: int, tiles: Array, distances: Array, cutoffs: Array, pruner: Pruner
) -> None:
    """Set `pruner.margins` for the queries in `tiles`, given their scaled `distances` |x - g| and their `cutoffs`."""
    table = pruner.table[group]
    for chunk in range(len(table)):
        margins = pruner.margins[chunk]
        for index in range(len(margins)):
            margins[index] = -EXCLUDED_PRICE
    for tile in range(len(tiles)):
        tile_distances, tile_cutoffs = distances[tile], cutoffs[tile]
        for start in range(0, len(table), RUN_BLOCKS):
            run = pruner.numbers[start : min(start + RUN_BLOCKS, len(table))]
            score_blocks(tiles[tile], targets.packed_centroids, table, np.int64(0), run, pruner.scores)
            for position in range(len(run)):
                scores, margins = pruner.scores[position], pruner.margins[start + position]
                radii = targets.radius_ranges[start + position]
                for lane in range(BLOCK_SIZE):
                    inner, outer = margins[lane], margins[lane + BLOCK_SIZE]
                    for tile_row in range(TILE_ROWS):
                        excess = scores[tile_row * BLOCK_SIZE + lane] - tile_cutoffs[tile_row]
                        inner = max(inner, np.int32(excess + tile_distances[tile_row] * radii[lane]))
                        outer = max(outer, np.int32(excess + tile_distances[tile_row] * radii[lane + BLOCK_SIZE]))
                    margins[lane], margins[lane + BLOCK_SIZE] = inner, outer


@compile_inlined
def _mark_seeds(seeds: Array, is_seed: Array, value: np.bool_) -> None:
    for position in range(len(seeds)):
        entry = np.uint32(seeds[position])
        is_seed[entry // BLOCK_SIZE, entry % BLOCK_SIZE] = value


@compile_inlined
def select_targets(
    centroid: Array,
    group: int,
    targets: BlockIndex,
    prices: Array,
    settings: ScanSettings,
    pruner: Pruner,
    selection: Array,
) -> int:
    """Write the targets with a positive margin, except for the seeds, to `selection` and return their count."""
    # An estimate also skips a block that passes only because of its outer targets.
    first_margin = BLOCK_SIZE if settings.radius_scale >= EXACT_RADIUS_SCALE else 0
    blocks, flags = pruner.blocks, pruner.flags
    block_count = count = 0
    for chunk in range(len(pruner.margins)):
        block_margins = pruner.margins[chunk, first_margin:]
        for lane in range(BLOCK_SIZE):
            blocks[np.uint32(block_count)] = chunk * BLOCK_SIZE + lane
            block_count += block_margins[lane] > 0
    load_query(pruner.centroid_query_words, np.int64(0), centroid)
    _mark_seeds(pruner.seeds[group], pruner.is_seed, np.bool_(True))
    for start in range(0, block_count, RUN_BLOCKS):
        run = blocks[start : min(start + RUN_BLOCKS, block_count)]
        score_blocks(pruner.centroid_query, targets.packed, prices, settings.threshold, run, pruner.scores)
        for position in range(len(run)):
            block, scores = np.uint32(run[position]), pruner.scores[position]
            margins, ranges = pruner.margins[block // BLOCK_SIZE], targets.radius_ranges[block // BLOCK_SIZE]
            inner, outer = block % BLOCK_SIZE, block % BLOCK_SIZE + BLOCK_SIZE
            # The margin is convex in the radius, so the chord between the two known values is an upper bound.
            slope = int((margins[outer] - margins[inner]) / max(ranges[outer] - ranges[inner], 1)) + 1
            limit = np.int32(find_lane_maximum(scores, np.int64(0)) - margins[inner] + slope * ranges[inner])
            radii, is_seed = targets.radii[block], pruner.is_seed[block]
            for lane in range(len(flags)):
                flags[lane] = (np.int32(scores[lane] + np.int32(slope) * radii[lane]) > limit) & (is_seed[lane] == 0)
            for lane in range(BLOCK_SIZE):
                selection[np.uint64(count)] = block * BLOCK_SIZE + lane
                count += flags[lane]
    _mark_seeds(pruner.seeds[group], pruner.is_seed, np.bool_(False))
    return count
