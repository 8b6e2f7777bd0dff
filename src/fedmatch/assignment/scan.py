"""Scans of query entries against all targets, for each query's best candidates or its maximum score.

A batch of up to 128 nearby queries takes the lanes of a block, so every query keeps its results in its own lane. The
batch first scores a few probably good targets. That gives each query a cutoff, below which a score cannot affect its
result. It then scores the targets that may exceed a cutoff.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.pruning import (
    EXACT_RADIUS_SCALE,
    KEY_SHIFT,
    Pruner,
    ScanSettings,
    create_pruner,
    force_targets,
    measure_batch,
    score_centroids,
    select_targets,
)
from fedmatch.assignment.threads import SCAN_THREADS
from fedmatch.assignment.tiles import (
    BLOCK_SIZE,
    EXCLUDED_PRICE,
    TILE_ROWS,
    Integer,
    Tile,
    create_tile,
    fill_values,
    load_row,
    raise_maxima,
    score_block,
)
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined
from fedmatch.numerics.sampling import draw_uniform

CANDIDATE_COUNT = 16
_MIN_THREAD_BATCH_COUNT = 4
_CARRY_MASK = (TILE_ROWS - 1) << 16  # What shifting a word moves from its first coordinate into its second.
_UNIT_NOISE = draw_uniform([0], 2 * TILE_ROWS * BLOCK_SIZE)


class ScanRequest(NamedTuple):
    entries: Array
    hints: Array  # For each entry a target with a high score, or -1. The maxima of an exact scan do not depend on it.
    batch_offsets: Array  # Into `entries`, with its length at the end. An entry's result depends on no other batch.


class _Batch(NamedTuple):
    """Scratch memory for the queries of one batch. A key is a score followed by the tile row of its target."""

    block: Array  # The queries, shifted so that their dot products are keys.
    block_words: Array  # The same memory as int32[word, lane].
    cutoffs: Array
    selection: Array
    keys: Array  # int32[bucket, (best key or the start of its tile in `selection`, lane)]
    other_keys: Array  # The largest key that is not the best of its bucket.
    noise: Array  # Added to the keys.


@compile_inlined
def _score_tile(
    words: Array, costs: Array, selection: Array, start: int, step: Integer, tile: Tile, block: Array
) -> None:
    """Set `tile.scores` to the keys of the first 8 targets of `selection[start::step]`."""
    for row in range(TILE_ROWS):
        if start + row * step < len(selection):
            target = np.uint32(selection[np.uint64(start + row * step)])
            load_row(tile, row, words[target], row - (costs[target] << KEY_SHIFT))
        else:
            tile.offsets[row] = -EXCLUDED_PRICE << KEY_SHIFT
    score_block(tile, np.int64(TILE_ROWS), block)


@compile_inlined
def _raise_cutoffs(words: Array, costs: Array, selection: Array, tile: Tile, batch: _Batch) -> None:
    """Raise each query's cutoff to its maximum score over `selection`."""
    for start in range(0, len(selection), TILE_ROWS):
        _score_tile(words, costs, selection, start, np.int64(1), tile, batch.block)
        raise_maxima(tile.scores, KEY_SHIFT, batch.cutoffs)


@compile_inlined
def _find_noise_start(start: int) -> int:
    """Return the offset into `_Batch.noise` of the tile that begins at `start` in the selection."""
    return (start * 0x9E3779B1) >> 16 & (TILE_ROWS * BLOCK_SIZE - 16)


@compile_inlined
def _merge_keys(scores: Array, start: int, is_exact: bool, keys: Array, batch: _Batch) -> None:
    """Raise one bucket's `keys` to a tile's. An exact scan also raises `other_keys`, and an estimate adds noise."""
    if is_exact:
        for lane in range(BLOCK_SIZE):
            best, other = keys[lane], batch.other_keys[lane]
            for row in range(TILE_ROWS):
                key = scores[row * BLOCK_SIZE + lane]
                best, other = max(best, key), max(other, min(best, key))
            batch.other_keys[lane] = other
    noise = batch.noise[_find_noise_start(start) :]
    for lane in range(BLOCK_SIZE):
        best = keys[lane]
        for row in range(TILE_ROWS):
            best = max(best, np.int32(scores[row * BLOCK_SIZE + lane] + noise[row * BLOCK_SIZE + lane]))
        if best > keys[lane]:
            keys[lane + BLOCK_SIZE] = start
        keys[lane] = best


@compile_inlined
def _fill_buckets(words: Array, costs: Array, selection: Array, is_exact: bool, tile: Tile, batch: _Batch) -> None:
    """Assign `selection` to 16 buckets round-robin, and find each query's best target in each bucket."""
    fill_values(batch.other_keys, np.int64(0))
    for bucket in range(CANDIDATE_COUNT):
        fill_values(batch.keys[bucket], np.int64(0))
        for start in range(bucket, len(selection), TILE_ROWS * CANDIDATE_COUNT):
            _score_tile(words, costs, selection, start, np.int64(CANDIDATE_COUNT), tile, batch.block)
            _merge_keys(tile.scores, start, is_exact, batch.keys[bucket], batch)


@compile_inlined
def _extract_candidates(lane: int, costs: Array, settings: ScanSettings, batch: _Batch, candidates: Array) -> int:
    """Write the best target of each bucket to `candidates`, and return the bound on all other scores."""
    lowest, highest = EXCLUDED_PRICE, 0
    for bucket in range(CANDIDATE_COUNT):
        key, start = batch.keys[bucket, lane], batch.keys[bucket, lane + BLOCK_SIZE]
        target, weight, score, row = 0, -EXCLUDED_PRICE, 0, key & (TILE_ROWS - 1)
        if key >> KEY_SHIFT:
            target = batch.selection[np.uint32(start + row * CANDIDATE_COUNT)]
            score = (key - batch.noise[_find_noise_start(start) + row * BLOCK_SIZE + lane]) >> KEY_SHIFT
            weight = score + costs[np.uint32(target)] - settings.threshold
        candidates[bucket], candidates[CANDIDATE_COUNT + bucket] = target, weight
        lowest, highest = min(lowest, score), max(highest, score)
    if settings.radius_scale == EXACT_RADIUS_SCALE:
        return max(batch.other_keys[lane] >> KEY_SHIFT, batch.cutoffs[lane])
    # The valid bound is about the sixth best score, which would make bids small.
    return max((highest + 7 * lowest) // 8, highest - settings.depth, 0)


@compile_borrowing
def _fill_batch_offsets(entries: Array, offsets: Array) -> int:
    """Form the longest batches that hold all or none of each block's `entries`, and return their count."""
    count = offsets[0] = 0
    while offsets[count] < len(entries):
        stop = min(offsets[count] + BLOCK_SIZE, len(entries))
        while stop < len(entries) and entries[stop - 1] // BLOCK_SIZE == entries[stop] // BLOCK_SIZE:
            stop -= 1
        offsets[count + 1], count = stop, count + 1
    return count


def create_request(entries: Array, hints: Array) -> ScanRequest:
    """Divide the ascending `entries` into batches."""
    offsets = np.empty(2 * len(entries) // BLOCK_SIZE + 2, np.int32)
    return ScanRequest(entries, hints, offsets[: _fill_batch_offsets(entries, offsets) + 1])


@compile_inlined
def _load_batch(queries: Array, entries: Array, hints: Array, batch: _Batch) -> int:
    """Load the queries `entries`, copy their `hints` to `batch.selection` and return the number of hints."""
    hint_count = 0
    fill_values(batch.cutoffs, np.int64(EXCLUDED_PRICE))
    for lane in range(len(entries)):
        words = queries[np.uint32(entries[lane])]
        for word in range(len(words)):
            batch.block_words[word, lane] = words[word] << KEY_SHIFT & ~_CARRY_MASK
        batch.selection[np.uint64(hint_count)], batch.cutoffs[lane] = hints[lane], 0
        hint_count += hints[lane] >= 0
    return hint_count


@compile_borrowing
def _scan_batches(
    queries: Array,
    query_words: Array,
    targets: BlockIndex,
    costs: Array,
    settings: ScanSettings,
    request: ScanRequest,
    outputs: Array,
    candidates: Array,
    bounds: Array,
    tile: Tile,
    pruner: Pruner,
    batch: _Batch,
) -> None:
    offsets, cutoffs, is_exact = request.batch_offsets, batch.cutoffs, settings.radius_scale == EXACT_RADIUS_SCALE
    for index in range(len(offsets) - 1):
        start, stop = offsets[index], offsets[index + 1]
        members = request.entries[start:stop]
        measure_batch(queries, members, pruner)
        best_block = score_centroids(targets, tile, pruner)
        seed_count, depth = _load_batch(query_words, members, request.hints[start:stop], batch), settings.depth
        if settings.has_low_weights:
            seed_count = 0
        elif 4 * seed_count <= len(members):  # One block's best target is further below a query's best than a hint.
            for lane in range(BLOCK_SIZE):
                batch.selection[seed_count + lane] = best_block * BLOCK_SIZE + lane
            seed_count, depth = seed_count + BLOCK_SIZE, 0
        _raise_cutoffs(targets.words, costs, batch.selection[:seed_count], tile, batch)
        if len(candidates):
            force_targets(batch.selection[:seed_count], pruner)  # An estimate could miss them.
            for lane in range(len(members)):
                cutoffs[lane] = max(cutoffs[lane] - depth, 0)
        count = select_targets(
            batch.block, len(members), cutoffs, targets, costs, settings.radius_scale, tile, pruner, batch.selection
        )
        selection = batch.selection[:count]
        if len(candidates):
            _fill_buckets(targets.words, costs, selection, is_exact, tile, batch)
            for lane in range(len(members)):
                slots = candidates[outputs[start + lane]]
                cutoffs[lane] = _extract_candidates(lane, costs, settings, batch, slots)
        else:
            _raise_cutoffs(targets.words, costs, selection, tile, batch)
        for lane in range(len(members)):
            bounds[outputs[start + lane]] = cutoffs[lane]


def _create_scratch(targets: BlockIndex, noise: Array, block_scores: Array) -> tuple[Tile, Pruner, _Batch]:
    """Return the memory of one thread. All threads read the same `noise` and `block_scores`."""
    block = allocate_aligned(targets.packed.shape[1:], np.int16)
    block[:] = 0
    batch = _Batch(
        block=block,
        block_words=block.view(np.int32).reshape(-1, BLOCK_SIZE),
        cutoffs=allocate_aligned((BLOCK_SIZE,), np.int32),
        selection=np.empty(len(targets.words) + BLOCK_SIZE, np.int32),
        keys=allocate_aligned((CANDIDATE_COUNT, 2 * BLOCK_SIZE), np.int32),
        noise=noise,
        other_keys=allocate_aligned((BLOCK_SIZE,), np.int32),
    )
    return create_tile(len(block)), create_pruner(targets)._replace(block_scores=block_scores), batch


class Scanner:
    """Scans entries of `queries` against `targets`, for one caller at a time.

    `prices` has one element for each target entry, and `EXCLUDED_PRICE` for padding.
    """

    def __init__(self, queries: BlockIndex, targets: BlockIndex) -> None:
        self._words, self._targets = queries.words, targets
        self._noise = allocate_aligned(_UNIT_NOISE.shape, np.int32)
        self._block_scores = np.empty(len(targets.packed), np.int32)
        self._scratches: list[tuple[Tile, Pruner, _Batch]] = []

    def find_candidates(
        self,
        prices: Array,
        settings: ScanSettings,
        request: ScanRequest,
        outputs: Array,
        candidates: Array,
        bounds: Array,
    ) -> None:
        """Store the results of the requested entries at the indices `outputs` of `candidates` and `bounds`.

        A row of `candidates` holds good targets with a positive score, followed by their weights (score + price); an
        empty slot has weight `-EXCLUDED_PRICE`. A bound lies between 0 and the best candidate's score. With the exact
        radius scale it is at least the score of every other target.
        """
        amplitude = settings.noise * (settings.radius_scale != EXACT_RADIUS_SCALE)
        self._noise[:] = (amplitude * _UNIT_NOISE).astype(np.int32) << KEY_SHIFT
        costs = prices + np.int32(settings.threshold)
        self._block_scores[:] = (self._targets.projections - costs.reshape(-1, BLOCK_SIZE)).max(axis=1)
        parts = SCAN_THREADS.split_range(len(request.batch_offsets) - 1, _MIN_THREAD_BATCH_COUNT)
        while len(self._scratches) < min(len(parts), SCAN_THREADS.thread_count):
            self._scratches.append(_create_scratch(self._targets, self._noise, self._block_scores))

        def scan_part(thread_index: int, batches: slice) -> None:
            part = request._replace(batch_offsets=request.batch_offsets[batches.start : batches.stop + 1])
            arguments = costs, settings, part, outputs, candidates, bounds, *self._scratches[thread_index]
            _scan_batches(self._words.view(np.int16), self._words, self._targets, *arguments)

        SCAN_THREADS.process_items(scan_part, parts)

    def find_maxima(self, prices: Array, settings: ScanSettings, request: ScanRequest) -> Array:
        """Return the maximum score of each requested entry, or 0 if that is larger."""
        maxima, outputs = np.empty_like(request.entries), np.arange(len(request.entries), dtype=np.int32)
        self.find_candidates(prices, settings, request, outputs, np.empty((0, 0), np.int32), maxima)
        return maxima
