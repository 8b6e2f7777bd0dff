"""Scans of query entries against all targets, for each query's best candidates or its maximum score.

A batch of nearby queries first scores its group's seeds. That gives each query a cutoff, below which a score cannot
affect its result. The targets that may exceed a cutoff are then gathered into full blocks and scored.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.pruning import (
    EXACT_RADIUS_SCALE,
    Pruner,
    ScanSettings,
    compute_margins,
    create_pruner,
    fill_tables,
    select_targets,
)
from fedmatch.assignment.tiles import (
    BLOCK_SIZE,
    EXCLUDED_PRICE,
    KEY_SHIFT,
    RUN_BLOCKS,
    SLAB_PAIRS,
    SLAB_SIZE,
    TILE_ROWS,
    TILE_SIZE,
    find_lane_maximum,
    load_query,
    merge_keys,
    merge_maxima,
    score_blocks,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

CANDIDATE_COUNT = 24
_BATCH_TILES = 16
_ROW_KEY_COUNT = 2 * BLOCK_SIZE


class _Batch(NamedTuple):
    """Scratch memory for the queries of one batch."""

    tiles: Array
    tile_words: Array
    cutoffs: Array  # int32[tile, tile row]
    distances: Array
    keys: Array  # By tile, see `merge_keys`. A tag is a block number of `selection`, XOR the tile's salt.
    maxima: Array
    selection: Array  # The seeds, followed by the other targets to score.
    gathered: Array
    gathered_words: Array
    gathered_prices: Array
    row_keys: Array
    positions: Array
    groups: Array


def choose_quantum(block_count: int) -> int:
    """Return the smallest quantum that leaves room in a key for the tags of `block_count` blocks."""
    return 1 << max(0, (block_count - 1).bit_length() - KEY_SHIFT)


@compile_inlined
def _gather_targets(words: Array, prices: Array, entries: Array, batch: _Batch) -> int:
    """Pack the vectors and prices of `entries` into the blocks of `batch.gathered`, and return the block count."""
    block_count, slab_count = (len(entries) + BLOCK_SIZE - 1) // BLOCK_SIZE, batch.gathered.shape[1]
    for block in range(block_count):
        block_entries = entries[block * BLOCK_SIZE : (block + 1) * BLOCK_SIZE]
        block_prices = batch.gathered_prices[block]
        for lane in range(len(block_entries), BLOCK_SIZE):
            block_prices[lane] = EXCLUDED_PRICE
        for slab in range(slab_count):
            destination = batch.gathered_words[block * slab_count + slab]
            for lane in range(len(block_entries)):
                source_block, source_lane = np.uint32(block_entries[lane] >> 6), block_entries[lane] & 63
                block_prices[lane] = prices[source_block, source_lane]
                source = words[np.uint64(source_block * slab_count + slab)]
                for pair in range(SLAB_PAIRS):
                    destination[pair * BLOCK_SIZE + lane] = source[pair * BLOCK_SIZE + source_lane]
    return block_count


@compile_inlined
def _count_above(keys: Array, limit: int) -> int:
    count = np.int32(0)
    for index in range(len(keys)):
        count = np.int32(count + (keys[index] > np.uint32(limit)))
    return int(count)


@compile_inlined
def _extract_candidates(
    keys: Array, tile_row: int, salt: int, prices: Array, tag_mask: int, batch: _Batch, candidates: Array
) -> int:
    """Write the best of a row's top two keys of each lane to `candidates`; return a bound on all other scores."""
    row_keys, positions = batch.row_keys, batch.positions
    for rank in range(2):
        source, destination = keys[rank * TILE_SIZE + tile_row * BLOCK_SIZE :], row_keys[rank * BLOCK_SIZE :]
        for lane in range(len(row_keys) // 2):
            destination[lane] = source[lane]
    low = limit = max(find_lane_maximum(keys, 2 * TILE_SIZE + tile_row * BLOCK_SIZE), tag_mask)
    if _count_above(row_keys, low) > CANDIDATE_COUNT:
        # Bisection: too many keys are above `low`, and `count` keys are above `limit`.
        limit, count = find_lane_maximum(row_keys, np.int64(0)), 0
        while limit - low > 1 and count < CANDIDATE_COUNT - 2:
            middle = (low + limit) >> 1
            middle_count = _count_above(row_keys, middle)
            is_too_low = middle_count > CANDIDATE_COUNT
            low, limit, count = (middle, limit, count) if is_too_low else (low, middle, middle_count)
    count = 0
    for position in range(_ROW_KEY_COUNT):
        positions[np.uint64(count)] = position
        count += row_keys[position] > limit
    if limit - low == 1:  # Equal keys straddle the limit. Each row starts its choice among them at another lane.
        for step in range(_ROW_KEY_COUNT):
            positions[count] = (step + (salt + tile_row) * CANDIDATE_COUNT) % _ROW_KEY_COUNT
            count += count < CANDIDATE_COUNT and row_keys[positions[count]] == limit
    for slot in range(count):
        key, lane = row_keys[np.uint32(positions[slot])], positions[slot] & 63
        entry = np.uint32(batch.selection[np.uint32(((key ^ salt) & tag_mask) * BLOCK_SIZE + lane)])
        weight = ((key & ~tag_mask) >> KEY_SHIFT) + prices[entry >> 6, entry & 63]
        candidates[slot], candidates[CANDIDATE_COUNT + slot] = entry, weight
    for slot in range(count, CANDIDATE_COUNT):
        candidates[slot], candidates[CANDIDATE_COUNT + slot] = 0, -EXCLUDED_PRICE
    return (limit & ~tag_mask) >> KEY_SHIFT


@compile_inlined
def _compute_salt(entry: int) -> int:
    """Hash a tile's first `entry`, so that identical queries prefer different ones of many tied targets."""
    return (entry * 0x9E3779B1) >> 16 & 0xFFFF


@compile_inlined
def _load_batch(queries: BlockIndex, entries: Array, radius_scale: int, batch: _Batch) -> int:
    """Reset `batch` for `entries` and return its tile count. Unused tile rows get a cutoff that nothing exceeds."""
    tile_count = (len(entries) + TILE_ROWS - 1) // TILE_ROWS
    for tile in range(tile_count):
        keys, maxima = batch.keys[tile], batch.maxima[tile]
        for index in range(len(keys)):
            keys[index] = 0
        for index in range(len(maxima)):
            maxima[index] = 0
        for tile_row in range(TILE_ROWS):
            batch.cutoffs[tile, tile_row], batch.distances[tile, tile_row] = EXCLUDED_PRICE, 0
            if tile * TILE_ROWS + tile_row < len(entries):
                entry = entries[tile * TILE_ROWS + tile_row]
                load_query(batch.tile_words[tile], tile_row, queries.words[entry])
                batch.cutoffs[tile, tile_row] = 0
                batch.distances[tile, tile_row] = queries.group_distances[entry] * radius_scale // EXACT_RADIUS_SCALE
    return tile_count


@compile_inlined
def _score_selection(
    words: Array,
    prices: Array,
    threshold: int,
    span: tuple[int, int],
    entries: Array,
    tag_mask: int,
    pruner: Pruner,
    batch: _Batch,
) -> None:
    """Merge the `span` of `selection` into the keys, or into the maxima if `tag_mask` is 0, and raise the cutoffs."""
    tile_count, scores = (len(entries) + TILE_ROWS - 1) // TILE_ROWS, pruner.scores
    for start in range(span[0], span[1], RUN_BLOCKS * BLOCK_SIZE):
        selected = batch.selection[start : min(start + RUN_BLOCKS * BLOCK_SIZE, span[1])]
        run = pruner.numbers[: _gather_targets(words, prices, selected, batch)]
        for tile in range(tile_count):
            score_blocks(batch.tiles[tile], batch.gathered, batch.gathered_prices, threshold, run, scores)
            salt, keys, maxima = _compute_salt(entries[tile * TILE_ROWS]), batch.keys[tile], batch.maxima[tile]
            for position in range(len(run)):
                if tag_mask:
                    tag = ((start // BLOCK_SIZE + position) ^ salt) & tag_mask
                    merge_keys(scores[position], np.int32(tag), np.int32(tag_mask), keys)
                else:
                    merge_maxima(scores[position], maxima)
    for row in range(len(entries)):
        tile, first_lane = row // TILE_ROWS, row % TILE_ROWS * BLOCK_SIZE
        if tag_mask:  # Only a lane's top two keys can become candidates, so the third is a cutoff.
            cutoff = (find_lane_maximum(batch.keys[tile], 2 * TILE_SIZE + first_lane) & ~tag_mask) >> KEY_SHIFT
        else:
            cutoff = find_lane_maximum(batch.maxima[tile], first_lane)
        batch.cutoffs[tile, row % TILE_ROWS] = max(batch.cutoffs[tile, row % TILE_ROWS], cutoff)


@compile_borrowing
def _scan_entries(
    queries: BlockIndex,
    targets: BlockIndex,
    prices: Array,
    settings: ScanSettings,
    entries: Array,
    outputs: Array,
    candidates: Array,
    bounds: Array,
    pruner: Pruner,
    batch: _Batch,
) -> None:
    threshold, group_count = settings.threshold, 0
    for position in range(len(entries)):
        group = queries.block_groups[entries[position] // BLOCK_SIZE]
        if not pruner.has_table[group]:
            pruner.has_table[group], batch.groups[group_count] = True, group
            group_count += 1
        if group_count == TILE_ROWS or (group_count and position == len(entries) - 1):
            fill_tables(queries.group_words, targets, prices, threshold, batch.groups[:group_count], pruner)
            group_count = 0

    start, tag_mask = 0, (settings.quantum << KEY_SHIFT) - 1 if len(candidates) else 0
    while start < len(entries):
        group, stop = queries.block_groups[entries[start] // BLOCK_SIZE], start + 1
        limit = min(start + _BATCH_TILES * TILE_ROWS, len(entries))
        while stop < limit and queries.block_groups[entries[stop] // BLOCK_SIZE] == group:
            stop += 1
        members, seeds = entries[start:stop], pruner.seeds[group]
        tiles = batch.tiles[: _load_batch(queries, members, settings.radius_scale, batch)]
        for row in range(0 if tag_mask else len(members)):
            batch.cutoffs[row // TILE_ROWS, row % TILE_ROWS] = bounds[outputs[start + row]]
        for position in range(len(seeds)):
            batch.selection[position] = seeds[position]
        span = (0, len(seeds))
        for stage in range(2):
            if stage:
                compute_margins(targets, group, tiles, batch.distances, batch.cutoffs, pruner)
                centroid, selection = queries.group_words[group], batch.selection[len(seeds) :]
                count = select_targets(centroid, group, targets, prices, settings, pruner, selection)
                span = (len(seeds), len(seeds) + count)
            _score_selection(targets.packed_words, prices, threshold, span, members, tag_mask, pruner, batch)
        for row in range(len(members)):
            tile, tile_row, output = row // TILE_ROWS, row % TILE_ROWS, outputs[start + row]
            if tag_mask:
                keys, salt = batch.keys[tile], _compute_salt(members[row - tile_row])
                bounds[output] = _extract_candidates(keys, tile_row, salt, prices, tag_mask, batch, candidates[output])
            else:
                bounds[output] = batch.cutoffs[tile, tile_row]
        start = stop


class Scanner:
    """Scans entries of `queries` against `targets`, on one thread at a time.

    `entries` ascend, and `prices` has one element for each target entry, `EXCLUDED_PRICE` for padding. An entry's
    result depends on the other `entries` only through those of its own group.
    """

    def __init__(self, queries: BlockIndex, targets: BlockIndex) -> None:
        block_count, slab_count, _ = targets.packed.shape
        tiles = allocate_aligned((_BATCH_TILES, slab_count, TILE_ROWS * SLAB_SIZE), np.int16)
        gathered = allocate_aligned((RUN_BLOCKS, slab_count, SLAB_SIZE), np.int16)
        self.queries, self.targets, self._pruner = queries, targets, create_pruner(queries, targets)
        self._batch = _Batch(
            tiles=tiles,
            tile_words=tiles.view(np.int32).reshape(_BATCH_TILES, -1, BLOCK_SIZE),
            cutoffs=np.empty((_BATCH_TILES, TILE_ROWS), np.int32),
            distances=np.empty((_BATCH_TILES, TILE_ROWS), np.int32),
            keys=allocate_aligned((_BATCH_TILES, 3 * TILE_SIZE), np.uint32),
            maxima=allocate_aligned((_BATCH_TILES, TILE_SIZE), np.int32),
            selection=np.empty(block_count * BLOCK_SIZE + 1, np.int32),
            gathered=gathered,
            gathered_words=gathered.view(np.int32).reshape(-1, SLAB_SIZE // 2),
            gathered_prices=allocate_aligned((RUN_BLOCKS, BLOCK_SIZE), np.int32),
            row_keys=allocate_aligned((_ROW_KEY_COUNT,), np.uint32),
            positions=np.empty(_ROW_KEY_COUNT + 1, np.int32),
            groups=np.empty(TILE_ROWS, np.int32),
        )

    def clear_tables(self) -> None:
        """Discard the cached pruning tables. Required after a price has decreased or the threshold has changed."""
        self._pruner.has_table[:] = False

    def find_candidates(
        self, prices: Array, settings: ScanSettings, entries: Array, outputs: Array, candidates: Array, bounds: Array
    ) -> None:
        """Store the results of `entries` at the indices `outputs` of `candidates` and `bounds`.

        A row of `candidates` holds the best targets with a positive score, followed by their weights (score + price);
        an empty slot has weight `-EXCLUDED_PRICE`. A bound is at least 0 and at least the score of every other target.
        """
        arguments = prices.reshape(-1, BLOCK_SIZE), settings, entries, outputs, candidates, bounds
        _scan_entries(self.queries, self.targets, *arguments, self._pruner, self._batch)

    def find_maxima(self, prices: Array, settings: ScanSettings, entries: Array, floors: Array) -> Array:
        """Return the maximum score of each of `entries`, or its non-negative floor if that is larger."""
        maxima, outputs = floors.copy(), np.arange(len(entries), dtype=np.int32)
        self.find_candidates(prices, settings, entries, outputs, np.empty((0, 0), np.int32), maxima)
        return maxima
