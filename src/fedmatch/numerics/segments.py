"""A lossless encoding of each cell's pair number and uint8 code in about one byte. It is part of the result format.

Consecutive cells choose few pairs, with similar codes. They are split into segments. A segment has an entry for each
of its pair numbers, with the lowest code and the distance to the highest. The codes of these ranges, in the order of
the entries, are the segment's levels, at most 256, and each cell stores the index of its level.
"""

from collections.abc import Callable, Iterable

import numpy as np
from numpy.typing import DTypeLike

from fedmatch.arrays import Array, Arrays, list_ranges
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined

ReadCells = Callable[[slice], tuple[Array, Array]]
"""Returns the pair numbers and the codes of a range of cells."""
_LEVEL_COUNT = 256
_CELLS_PER_CALL = 2**17
"""Bounds the scratch memory. Each call starts a segment, so this is part of the result's bytes."""


@compile_inlined
def _extend_segment(numbers: Array, codes: Array, ranges: Array, listed: Array) -> tuple[int, int]:
    """Return how many of the first cells fit into a segment, and how many distinct `numbers` it has, in `listed`.

    `ranges[number]` is 0 on entry, and becomes the number's lowest code plus 256 times the length of its range.
    """
    level_count, entry_count = 0, 0
    for cell in range(len(numbers)):
        number, code = numbers[cell], int(codes[cell])
        low, length = ranges[number] & 0xFF, ranges[number] >> 8
        if np.uint32(code - low) < np.uint32(length):
            continue
        low = low if length else code
        new_length = max(low + length, code + 1) - min(low, code)
        level_count += new_length - length
        if level_count > _LEVEL_COUNT:
            return cell, entry_count
        ranges[number], listed[np.uint64(entry_count)] = new_length << 8 | min(low, code), number
        entry_count += length == 0
    return len(numbers), entry_count


@compile_borrowing
def _encode_segments(
    numbers: Array, codes: Array, ranges: Array, levels: Array, segments: Array, entries: Array
) -> tuple[int, int]:
    """Fill `levels` and the first columns of `segments` and of `entries`; return the counts of those columns."""
    start, segment_count, first_entry = 0, 0, 0
    while start < len(numbers):
        cell_count, entry_count = _extend_segment(numbers[start:], codes[start:], ranges, entries[0, first_entry:])
        level_count = 0
        for entry in range(first_entry, first_entry + entry_count):
            number = entries[0, entry]
            low, length = ranges[number] & 0xFF, ranges[number] >> 8
            entries[1, entry], entries[2, entry], ranges[number] = low, length - 1, level_count - low
            level_count += length
        for cell in range(np.uint64(start), np.uint64(start + cell_count)):
            levels[cell] = codes[cell] + ranges[numbers[cell]]
        for number in entries[0, first_entry : first_entry + entry_count]:
            ranges[number] = 0
        segments[0, segment_count], segments[1, segment_count] = cell_count, level_count - 1
        start, segment_count, first_entry = start + cell_count, segment_count + 1, first_entry + entry_count
    return segment_count, first_entry


def _encode_range(pair_numbers: Array, codes: Array, number_type: DTypeLike) -> Arrays:
    levels, ranges = np.empty_like(codes), np.zeros(int(pair_numbers.max()) + 1, np.int32)
    segments, entries = (np.empty((count, len(codes)), np.uint32) for count in (2, 3))
    numbers = pair_numbers.astype(np.uint32, copy=False)
    segment_count, entry_count = _encode_segments(numbers, codes, ranges, levels, segments, entries)
    return {
        "compact_levels": levels,
        "compact_segment_sizes": segments[0, :segment_count].copy(),
        "compact_last_levels": segments[1, :segment_count].astype(np.uint8),
        "compact_entry_numbers": entries[0, :entry_count].astype(number_type),
        "compact_entry_ranges": entries[1:, :entry_count].astype(np.uint8),
    }


def encode_ranges(
    read_cells: ReadCells, cell_count: int, number_type: DTypeLike, map_items: Callable[..., Iterable[Arrays]] = map
) -> Arrays:
    """Encode the cells one range at a time. `number_type` holds every pair number."""
    ranges = list_ranges(cell_count, _CELLS_PER_CALL)
    parts = list(map_items(lambda cells: _encode_range(*read_cells(cells), number_type), ranges))
    return {name: np.concatenate([part[name] for part in parts], -1) for name in parts[0]}


def encode_segments(pair_numbers: Array, codes: Array) -> Arrays:
    return encode_ranges(lambda cells: (pair_numbers[cells], codes[cells]), len(codes), pair_numbers.dtype)


@compile_borrowing
def _decode_segments(
    levels: Array, segments: Array, entries: Array, table: Array, numbers: Array, codes: Array
) -> None:
    """The arguments are those of `_encode_segments`. `table` is scratch memory for the levels of one segment."""
    start, entry = 0, 0
    for segment in range(segments.shape[1]):
        level_count = 0
        while level_count <= segments[1, segment]:
            for distance in range(entries[2, entry] + 1):
                table[0, level_count], table[1, level_count] = entries[0, entry], entries[1, entry] + distance
                level_count += 1
            entry += 1
        for cell in range(np.uint64(start), np.uint64(start + segments[0, segment])):
            numbers[cell], codes[cell] = table[0, levels[cell]], table[1, levels[cell]]
        start += segments[0, segment]


class SegmentReader:
    """Decodes any range of the cells in the output of `encode_segments`."""

    def __init__(self, arrays: Arrays) -> None:
        self._arrays = arrays
        self._segments = np.array([arrays["compact_segment_sizes"], arrays["compact_last_levels"]], np.uint32)
        self._cell_offsets = np.r_[0, np.cumsum(self._segments[0], dtype=np.int64)]
        level_stops = np.cumsum(self._segments[1] + 1, dtype=np.int64)
        entry_level_stops = np.cumsum(arrays["compact_entry_ranges"][1].astype(np.uint16) + 1, dtype=np.int64)
        self._entry_offsets = np.r_[0, np.searchsorted(entry_level_stops, level_stops) + 1]

    def read_cells(self, cells: slice) -> tuple[Array, Array]:
        """Return the uint32 pair numbers and the codes of `cells`."""
        first, stop = np.searchsorted(self._cell_offsets, [cells.start + 1, cells.stop]) - [1, 0]
        start, rows = self._cell_offsets[first], slice(*self._entry_offsets[[first, stop]])
        levels = self._arrays["compact_levels"][start : self._cell_offsets[stop]]
        entries = [self._arrays["compact_entry_numbers"][rows], *self._arrays["compact_entry_ranges"][:, rows]]
        numbers, codes = np.empty(len(levels), np.uint32), np.empty_like(levels)
        segments, table = self._segments[:, first:stop].copy(), np.empty((2, _LEVEL_COUNT), np.uint32)
        _decode_segments(levels, segments, np.array(entries, np.uint32), table, numbers, codes)
        kept = slice(cells.start - start, cells.stop - start)
        return numbers[kept], codes[kept]


def erase_segment_cells(arrays: Arrays, is_erased: Array) -> Arrays:
    """Return what `encode_segments` would have, had the cells with `is_erased` had the pair number and the code 0."""
    reader = SegmentReader(arrays)

    def read_kept_cells(cells: slice) -> tuple[Array, Array]:
        (numbers, codes), is_kept = reader.read_cells(cells), ~is_erased[cells]
        return np.multiply(numbers, is_kept, numbers), np.multiply(codes, is_kept, codes)

    return encode_ranges(read_kept_cells, len(is_erased), arrays["compact_entry_numbers"].dtype)
