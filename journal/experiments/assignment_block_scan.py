"""Rejected scan that prunes whole blocks for each tile and gathers nothing. See journal/assignment-pruning.md.

`BlockScanner` can replace `Scanner` in fedmatch.assignment.auction of version 0.2.0.
"""

from typing import NamedTuple

import numpy as np
from fedmatch.assignment.tiles import (
    BLOCK_SIZE,
    EXCLUDED_PRICE,
    KEY_SHIFT,
    SLAB_SIZE,
    TILE_ROWS,
    TILE_SIZE,
    allocate_aligned,
    compile_borrowing,
    compile_inlined,
    find_lane_maximum,
    load_query,
    merge_keys,
    merge_maxima,
    score_blocks,
)

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.pruning import EXACT_RADIUS_SCALE, ScanSettings
from fedmatch.assignment.scan import CANDIDATE_COUNT, Scanner

_SEED_COUNT = 8  # Blocks that are scored first, to obtain a cutoff.
_BATCH_TILES = 8  # Tiles that share 64 blocks while those are in the L2 cache.
_RUN_BLOCKS = 8  # Blocks whose scores stay in the L1 cache.
_KEY_LANES = 2 * BLOCK_SIZE


class Workspace(NamedTuple):
    """Scratch memory of one thread, for one pair of indexes."""

    has_table: Array  # By group. Clear it after any price has decreased.
    table: Array  # int32[group, block // 64, 64]: minus the tabulated term.
    seeds: Array  # int32[group, seed]
    queries: Array  # By tile of the batch.
    query_words: Array
    keys: Array
    maxima: Array
    cutoffs: Array  # int32[tile, tile row]: scores at or below it cannot affect the result.
    distances: Array  # int32[tile, tile row]: scaled |x - g|.
    scores: Array
    blocks: Array
    flags: Array
    row_keys: Array
    positions: Array
    groups: Array


def create_workspace(queries: BlockIndex, targets: BlockIndex) -> Workspace:
    group_count = len(queries.group_words)
    tiles = allocate_aligned((_BATCH_TILES, targets.packed.shape[1], TILE_ROWS * SLAB_SIZE), np.int16)
    return Workspace(
        has_table=np.zeros(group_count, np.bool_),
        table=allocate_aligned((group_count, len(targets.radius_ranges), BLOCK_SIZE), np.int32),
        seeds=np.empty((group_count, min(_SEED_COUNT, len(targets.packed))), np.int32),
        queries=tiles,
        query_words=tiles.view(np.int32).reshape(_BATCH_TILES, -1, BLOCK_SIZE),
        keys=allocate_aligned((_BATCH_TILES, 3 * TILE_SIZE), np.uint32),
        maxima=allocate_aligned((_BATCH_TILES, TILE_SIZE), np.int32),
        cutoffs=np.empty((_BATCH_TILES, TILE_ROWS), np.int32),
        distances=np.empty((_BATCH_TILES, TILE_ROWS), np.int32),
        scores=allocate_aligned((_RUN_BLOCKS, TILE_SIZE), np.int32),
        blocks=np.empty(BLOCK_SIZE + 1, np.int32),
        flags=allocate_aligned((BLOCK_SIZE,), np.int32),
        row_keys=allocate_aligned((_KEY_LANES,), np.uint32),
        positions=np.empty(_KEY_LANES + 1, np.int32),
        groups=np.empty(TILE_ROWS, np.int32),
    )


@compile_inlined
def _fill_tables(
    centroids: Array, targets: BlockIndex, prices: Array, threshold: int, groups: Array, workspace: Workspace
) -> None:
    """Compute the table and the seed blocks of at most 4 `groups`."""
    query, scores, blocks, block_count = workspace.queries[0], workspace.scores, workspace.blocks, len(prices)
    for tile_row in range(len(groups)):
        load_query(workspace.query_words[0], tile_row, centroids[groups[tile_row]])
    for start in range(0, block_count, _RUN_BLOCKS):
        run_length = min(_RUN_BLOCKS, block_count - start)
        for position in range(run_length):
            blocks[position] = start + position
        score_blocks(query, targets.packed, prices, threshold, blocks[:run_length], scores)
        for tile_row in range(len(groups)):
            maxima = workspace.table[groups[tile_row], start // BLOCK_SIZE, start % BLOCK_SIZE :]
            for position in range(run_length):
                maxima[position] = find_lane_maximum(scores[position], tile_row * BLOCK_SIZE)
    for tile_row in range(len(groups)):
        table, seeds = workspace.table[groups[tile_row]], workspace.seeds[groups[tile_row]]
        for block in range(block_count, table.size):
            table[block // BLOCK_SIZE, block % BLOCK_SIZE] = -EXCLUDED_PRICE
        for seed in range(len(seeds)):
            best, best_chunk = -EXCLUDED_PRICE, 0
            for chunk in range(len(table)):
                maximum = find_lane_maximum(table[chunk], 0)
                if maximum > best:
                    best, best_chunk = maximum, chunk
            lane = 0
            while table[best_chunk, lane] != best:
                lane += 1
            seeds[seed], table[best_chunk, lane] = best_chunk * BLOCK_SIZE + lane, -EXCLUDED_PRICE
        for chunk in range(len(table)):
            blocks[0] = chunk
            score_blocks(query, targets.packed_centroids, table, np.int64(0), blocks[:1], scores)
            terms, centroid_scores = table[chunk], scores[0, tile_row * BLOCK_SIZE :]
            for lane in range(len(terms)):
                terms[lane] = centroid_scores[lane]


@compile_inlined
def _select_blocks(targets: BlockIndex, table: Array, chunk: int, tile: int, workspace: Workspace) -> int:
    """List the blocks of `chunk` whose bound exceeds a cutoff of `tile` in `workspace.blocks`; return their count."""
    blocks, flags, radii = workspace.blocks, workspace.flags, targets.radius_ranges[chunk, BLOCK_SIZE:]
    blocks[0] = chunk
    score_blocks(workspace.queries[tile], targets.packed_centroids, table, np.int64(0), blocks[:1], workspace.scores)
    scores, distances, cutoffs = workspace.scores[0], workspace.distances[tile], workspace.cutoffs[tile]
    has_blocks = np.int32(0)
    for lane in range(BLOCK_SIZE):
        is_needed = False
        for tile_row in range(TILE_ROWS):
            bound = np.int32(scores[tile_row * BLOCK_SIZE + lane] + distances[tile_row] * radii[lane])
            is_needed |= bound > cutoffs[tile_row]
        flags[lane] = is_needed
        has_blocks = np.int32(has_blocks | is_needed)
    block_count = 0
    if has_blocks:
        for lane in range(BLOCK_SIZE):
            blocks[np.uint32(block_count)] = chunk * BLOCK_SIZE + lane
            block_count += flags[lane]
    return block_count


@compile_inlined
def _merge_blocks(
    packed: Array, prices: Array, settings: ScanSettings, blocks: Array, tile: int, salt: int, workspace: Workspace
) -> None:
    """Score `blocks` into the keys of `tile`, or into its maxima if `salt` is negative, and raise its cutoffs."""
    scores, keys, maxima = workspace.scores, workspace.keys[tile], workspace.maxima[tile]
    tag_mask = (settings.quantum << KEY_SHIFT) - 1
    for start in range(0, len(blocks), _RUN_BLOCKS):
        run = blocks[start : start + _RUN_BLOCKS]
        score_blocks(workspace.queries[tile], packed, prices, settings.threshold, run, scores)
        for position in range(len(run)):
            if salt < 0:
                merge_maxima(scores[position], maxima)
            else:
                merge_keys(scores[position], np.int32((run[position] ^ salt) & tag_mask), np.int32(tag_mask), keys)
    for tile_row in range(TILE_ROWS):
        if salt < 0:
            cutoff = np.int64(find_lane_maximum(maxima, tile_row * BLOCK_SIZE))
        else:
            cutoff = (find_lane_maximum(keys, 2 * TILE_SIZE + tile_row * BLOCK_SIZE) & ~tag_mask) >> KEY_SHIFT
        workspace.cutoffs[tile, tile_row] = max(workspace.cutoffs[tile, tile_row], cutoff)


@compile_inlined
def _count_above(keys: Array, limit: int) -> int:
    count = np.int32(0)
    for index in range(len(keys)):
        count = np.int32(count + (keys[index] > np.uint32(limit)))
    return int(count)


@compile_inlined
def _extract_candidates(
    keys: Array, tile_row: int, salt: int, prices: Array, quantum: int, workspace: Workspace, candidates: Array
) -> int:
    """Write the best of a row's two top keys a lane to `candidates`, and return a bound on all other scores."""
    row_keys, positions, tag_mask = workspace.row_keys, workspace.positions, (quantum << KEY_SHIFT) - 1
    for rank in range(2):
        source, destination = keys[rank * TILE_SIZE + tile_row * BLOCK_SIZE :], row_keys[rank * BLOCK_SIZE :]
        for lane in range(len(row_keys) // 2):
            destination[lane] = source[lane]
    low = max(np.int64(find_lane_maximum(keys, 2 * TILE_SIZE + tile_row * BLOCK_SIZE)), tag_mask)
    limit, count = low, _count_above(row_keys, low)
    if count > CANDIDATE_COUNT:
        # Bisect: more than CANDIDATE_COUNT keys are above `low`, and `count` keys are above `limit`.
        limit, count = np.int64(find_lane_maximum(row_keys, 0)), 0
        while limit - low > 1 and count < CANDIDATE_COUNT - 3:
            middle = (low + limit) >> 1
            middle_count = _count_above(row_keys, middle)
            low, limit, count = (
                (middle, limit, count) if middle_count > CANDIDATE_COUNT else (low, middle, middle_count)
            )
    count = 0
    for position in range(_KEY_LANES):
        positions[np.uint32(count)] = position
        count += row_keys[position] > limit
    if limit - low == 1:  # Equal keys straddle the limit; each tile row starts its choice among them at another lane.
        for step in range(_KEY_LANES):
            positions[count] = (step + (salt + tile_row) * CANDIDATE_COUNT) % _KEY_LANES
            count += count < CANDIDATE_COUNT and row_keys[positions[count]] == limit
    for slot in range(count):
        key, lane = row_keys[np.uint32(positions[slot])], positions[slot] % BLOCK_SIZE
        block = (key ^ salt) & tag_mask
        candidates[slot] = block * BLOCK_SIZE + lane
        candidates[CANDIDATE_COUNT + slot] = ((key & ~tag_mask) >> KEY_SHIFT) + prices[np.uint32(block), lane]
    for slot in range(count, CANDIDATE_COUNT):
        candidates[slot], candidates[CANDIDATE_COUNT + slot] = 0, -EXCLUDED_PRICE
    return (limit & ~tag_mask) >> KEY_SHIFT


@compile_inlined
def _compute_salt(entry: int) -> int:
    """Hash `entry`. Tags are block numbers XOR the salt, so identical queries prefer different ones of tied blocks."""
    return (entry * 0x9E3779B1) >> 16 & 0xFFFF


@compile_borrowing
def scan_entries(
    queries: BlockIndex,
    targets: BlockIndex,
    prices: Array,
    settings: ScanSettings,
    entries: Array,
    workspace: Workspace,
    outputs: Array,
    candidates: Array,
    bounds: Array,
) -> None:
    """Scan the ascending `entries` against `prices`, an int32[block, 64], and store the results at indices `outputs`.

    `candidates[output]` receives the best targets with a positive score, followed by their weights (score + price),
    and `bounds[output]` a bound on all other scores. If `candidates` is empty, `bounds[output]` is instead raised to
    the maximum score. An entry's result depends on the other `entries` only through those of its own group.
    """
    group_count = 0
    for position in range(len(entries)):
        group = queries.block_groups[entries[position] // BLOCK_SIZE]
        if not workspace.has_table[group]:
            workspace.has_table[group], workspace.groups[group_count] = True, group
            group_count += 1
        if group_count == TILE_ROWS or (group_count and position == len(entries) - 1):
            groups, group_count = workspace.groups[:group_count], 0
            _fill_tables(queries.group_words, targets, prices, settings.threshold, groups, workspace)

    start, wants_candidates = 0, len(candidates) > 0
    while start < len(entries):
        group, stop = queries.block_groups[entries[start] // BLOCK_SIZE], start + 1
        limit = min(start + _BATCH_TILES * TILE_ROWS, len(entries))
        while stop < limit and queries.block_groups[entries[stop] // BLOCK_SIZE] == group:
            stop += 1
        tile_count, table = (stop - start + TILE_ROWS - 1) // TILE_ROWS, workspace.table[group]
        for tile in range(tile_count):
            keys, maxima = workspace.keys[tile], workspace.maxima[tile]
            for index in range(len(keys)):
                keys[index] = 0
            for index in range(len(maxima)):
                maxima[index] = 0
            for tile_row in range(TILE_ROWS):
                position = start + tile * TILE_ROWS + tile_row
                workspace.cutoffs[tile, tile_row], workspace.distances[tile, tile_row] = EXCLUDED_PRICE, 0
                if position < stop:
                    load_query(workspace.query_words[tile], tile_row, queries.words[entries[position]])
                    distance = queries.group_distances[entries[position]]
                    workspace.distances[tile, tile_row] = distance * settings.radius_scale // EXACT_RADIUS_SCALE
                    workspace.cutoffs[tile, tile_row] = 0 if wants_candidates else bounds[outputs[position]]
        for chunk in range(-1, len(table)):
            for tile in range(tile_count):
                blocks = workspace.seeds[group]
                if chunk >= 0:
                    blocks = workspace.blocks[: _select_blocks(targets, table, chunk, tile, workspace)]
                if len(blocks):
                    salt = _compute_salt(entries[start + tile * TILE_ROWS]) if wants_candidates else -1
                    _merge_blocks(targets.packed, prices, settings, blocks, tile, salt, workspace)
        for position in range(start, stop):
            tile, tile_row, output = (position - start) // TILE_ROWS, (position - start) % TILE_ROWS, outputs[position]
            if wants_candidates:
                salt = _compute_salt(entries[position - tile_row])
                bounds[output] = _extract_candidates(
                    workspace.keys[tile], tile_row, salt, prices, settings.quantum, workspace, candidates[output]
                )
            else:
                bounds[output] = workspace.cutoffs[tile, tile_row]
        start = stop


class BlockScanner(Scanner):
    def __init__(self, queries: BlockIndex, targets: BlockIndex) -> None:
        self.queries, self.targets, self._workspace = queries, targets, create_workspace(queries, targets)

    def clear_tables(self) -> None:
        self._workspace.has_table[:] = False

    def find_candidates(
        self, prices: Array, settings: ScanSettings, entries: Array, outputs: Array, candidates: Array, bounds: Array
    ) -> None:
        prices = prices.reshape(-1, BLOCK_SIZE)
        scan_entries(
            self.queries, self.targets, prices, settings, entries, self._workspace, outputs, candidates, bounds
        )
