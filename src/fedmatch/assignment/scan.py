"""Scans of query entries against all targets, for each query's best candidates or its maximum score.

A batch of up to 128 nearby queries takes the lanes of a block, so every query keeps its results in its own lane. The
batch first scores a few probably good targets. That gives each query a cutoff, below which a score cannot affect its
result. It then scores the targets that may exceed a cutoff.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.index import BlockIndex
from fedmatch.assignment.products import (
    BLOCK_SIZE,
    BUCKET_COUNT,
    MAX_DOT,
    MAX_SHIFT_COUNT,
    WIDTH,
    Block,
    Integer,
    Ring,
    create_block,
    create_ring,
    fill_values,
    raise_buckets,
    raise_maxima,
    store_lane,
    store_vectors,
)
from fedmatch.assignment.pruning import (
    EXACT_SCALE,
    Costs,
    Pruner,
    compute_costs,
    create_pruner,
    find_best_block,
    measure_batch,
    select_targets,
)
from fedmatch.assignment.threads import SCAN_THREADS
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

CANDIDATE_COUNT = BUCKET_COUNT
_MIN_THREAD_BATCH_COUNT = 8


class ScanSettings(NamedTuple):
    threshold: int
    scale: int = EXACT_SCALE  # Of the distances in the pruning bound, in sixteenths.
    depth: int = 0  # How far below a query's best known score its candidates may be.


class Candidates(NamedTuple):
    """The candidates by query entry."""

    targets: Array  # uint32[entry, slot]
    weights: Array  # int16[entry, slot], the score plus the price; 0 in an empty slot.
    bounds: Array  # An estimate of the best score of all other targets, from 0 to that of the best candidate.


class _Request(NamedTuple):
    entries: Array
    hints: Array  # For each entry a target with a high score, or -1. The maxima of an exact scan do not depend on it.
    batch_offsets: Array  # Into `entries`, with its length at the end. An entry's result depends on no other batch.


class _Batch(NamedTuple):
    """Scratch memory for the queries of one batch."""

    block: Block
    ring: Ring
    cutoffs: Array
    selection: Array
    buckets: Array


@compile_inlined
def _score_selection(targets: BlockIndex, costs: Costs, count: int, has_buckets: bool | np.bool_, batch: _Batch) -> int:
    """Raise the buckets, or else the cutoffs, to the scores of `batch.selection[:count]`. Return the shift count."""
    selection, ring, shift_count = batch.selection, batch.ring, (count + -count % (2 * BUCKET_COUNT)) // 2
    fill_values(selection[count : 2 * shift_count], len(targets.words) - 1)
    for index in range(WIDTH):  # The lanes that start later end with the first targets.
        selection[2 * shift_count + index] = selection[index]
    for start in range(0, shift_count, MAX_SHIFT_COUNT):
        length = min(MAX_SHIFT_COUNT, shift_count - start)
        for half in range(2):
            first = half * shift_count + start
            store_vectors(ring, half, targets.words, costs.offsets, selection[first : first + length + WIDTH])
        if has_buckets:
            raise_buckets(batch.block.values, ring.values, ring.offsets, start, length, batch.buckets)
        else:
            raise_maxima(batch.block.values, ring.values, ring.offsets, length, batch.cutoffs)
    return shift_count


@compile_inlined
def _extract_candidates(
    lane: int, entry: Integer, shift_count: int, costs: Array, settings: ScanSettings, batch: _Batch, output: Candidates
) -> int:
    """Write the best target of each bucket to `output`, and return the bound on all other scores."""
    lowest, highest, targets, weights = MAX_DOT, 0, output.targets[entry], output.weights[entry]
    for bucket in range(BUCKET_COUNT):
        index = 2 * bucket * BLOCK_SIZE + lane
        score, tag = batch.buckets[np.uint64(index)], np.int64(np.uint16(batch.buckets[np.uint64(index + BLOCK_SIZE)]))
        position = (tag >> 1) * BUCKET_COUNT + bucket + lane % WIDTH
        target = batch.selection[np.uint64(position + (tag & 1) * shift_count)] if score else np.uint32(0)
        targets[bucket], weights[bucket] = target, (score + costs[target] - settings.threshold) * (score > 0)
        lowest, highest = min(lowest, score), max(highest, score)
    if settings.scale == EXACT_SCALE:
        return int(highest)
    # The valid bound is about the sixth best score, which would make bids small.
    return max((highest + 7 * lowest) // 8, highest - settings.depth)


@compile_inlined
def _load_batch(queries: BlockIndex, entries: Array, hints: Array, batch: _Batch) -> int:
    """Load the queries `entries`, copy their `hints` to `batch.selection` and return the number of hints."""
    hint_count = 0
    fill_values(batch.cutoffs, np.int64(0))
    for lane in range(len(entries)):
        store_lane(batch.block, lane, queries.words[np.uint32(entries[lane])])
        batch.selection[np.uint64(hint_count)] = hints[lane]
        hint_count += hints[lane] >= 0
    return hint_count


@compile_borrowing
def _scan_batches(
    queries: BlockIndex,
    targets: BlockIndex,
    costs: Costs,
    settings: ScanSettings,
    request: _Request,
    output: Candidates,
    pruner: Pruner,
    batch: _Batch,
) -> None:
    offsets, cutoffs, has_buckets = request.batch_offsets, batch.cutoffs, len(output.targets) > 0
    for index in range(len(offsets) - 1):
        entries = request.entries[offsets[index] : offsets[index + 1]]
        count, depth = _load_batch(queries, entries, request.hints[offsets[index] :], batch), settings.depth
        measure_batch(queries, entries, batch.block, targets, pruner)
        if 4 * count <= len(entries):  # One block's best target is further below a query's best than a hint.
            start = find_best_block(costs, pruner) * BLOCK_SIZE
            for lane in range(BLOCK_SIZE):
                batch.selection[count + lane] = start + lane
            count, depth = count + BLOCK_SIZE, min(depth, 1 + depth // 8)
        _score_selection(targets, costs, count, np.bool_(False), batch)
        for lane in range(BLOCK_SIZE):
            cutoffs[lane] = max(cutoffs[lane] - depth, 0)
        count = select_targets(
            queries, entries, cutoffs, targets, costs, settings.scale, batch.ring, pruner, batch.selection
        )
        if has_buckets:
            fill_values(batch.buckets, np.int64(0))
        shift_count = _score_selection(targets, costs, count, has_buckets, batch)
        for lane in range(len(entries)):
            entry = np.uint32(entries[lane])
            if has_buckets:
                cutoffs[lane] = _extract_candidates(lane, entry, shift_count, costs.costs, settings, batch, output)
            output.bounds[entry] = cutoffs[lane]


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


def _create_scratch(targets: BlockIndex) -> tuple[Pruner, _Batch]:
    return create_pruner(targets), _Batch(
        block=create_block(np.uint8),
        ring=create_ring(),
        cutoffs=allocate_aligned((BLOCK_SIZE,), np.int16),
        selection=np.zeros(len(targets.words) + 3 * BLOCK_SIZE, np.uint32),
        buckets=allocate_aligned((BUCKET_COUNT * 2 * BLOCK_SIZE,), np.int16),
    )


def create_candidates(size: int) -> Candidates:
    """Return uninitialised lists."""
    shape = size, CANDIDATE_COUNT
    return Candidates(allocate_aligned(shape, np.uint32), allocate_aligned(shape, np.int16), np.zeros(size, np.int16))


class Scanner:
    """Scans ascending `entries` of `queries` against `targets`, for one caller at a time.

    `prices` has one int16 for each target entry; that of padding must exclude it. See `_Request` for `hints`.
    """

    def __init__(self, queries: BlockIndex, targets: BlockIndex) -> None:
        self._queries, self._targets = queries, targets
        self._scratches: list[tuple[Pruner, _Batch]] = []

    def find_candidates(
        self, prices: Array, settings: ScanSettings, entries: Array, hints: Array, output: Candidates
    ) -> None:
        """Store good targets with a positive score in `output`."""
        costs, offsets = compute_costs(self._targets, prices, *settings[:2]), np.empty(len(entries) + 1, np.int32)
        offsets = offsets[: _fill_batch_offsets(entries, offsets) + 1]
        SCAN_THREADS.limit_threads()
        parts = SCAN_THREADS.split_range(len(offsets) - 1, _MIN_THREAD_BATCH_COUNT)
        while len(self._scratches) < min(len(parts), SCAN_THREADS.thread_count):
            self._scratches.append(_create_scratch(self._targets))

        def scan_part(thread_index: int, batches: slice) -> None:
            request = _Request(entries, hints, offsets[batches.start : batches.stop + 1])
            _scan_batches(
                self._queries, self._targets, costs, settings, request, output, *self._scratches[thread_index]
            )

        SCAN_THREADS.process_items(scan_part, parts)

    def find_maxima(self, prices: Array, settings: ScanSettings, entries: Array, hints: Array) -> Array:
        """Return the maximum score of each of `entries`, or 0 if that is larger."""
        output = create_candidates(0)._replace(bounds=np.empty(len(self._queries.words), np.int16))
        self.find_candidates(prices, settings, entries, hints, output)
        return output.bounds[entries]
