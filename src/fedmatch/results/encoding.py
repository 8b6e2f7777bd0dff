"""The encodings of a result's arrays by cell.

The method returns the compact one of `numerics.segments`. The packed one takes 4 bytes for each cell with up to 65,535
pairs, and 6 with more. It keeps any float16 score, and the results of earlier releases have it.

A compressor would make the stored bytes depend on its version, and would lengthen every run.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays, list_ranges, repeat_in_range
from fedmatch.numerics.segments import SegmentReader, erase_segment_cells

CELL_PREFIX, METACELL_PREFIX = "cell_", "metacell_"
_SCORE_BIT_COUNT = 14
"""The sign and the highest exponent bit of a float16 from 0 to 1 are zero, so they can hold the status."""
_CELLS_PER_COUNT = 2**20


def _is_by_cell(name: str) -> bool:
    return name in ("pair", "status", "score") or name.startswith(CELL_PREFIX)


def _can_pack_cells(arrays: Arrays) -> bool:
    return (
        "score" in arrays
        and (arrays["pair"].dtype, arrays["status"].dtype, arrays["score"].dtype) == (np.int32, np.uint8, np.float16)
        and arrays["score"].view(np.uint16).max(initial=0) < 1 << _SCORE_BIT_COUNT
        and arrays["status"].max(initial=0) < 4
        and arrays["pair"].min(initial=0) >= -1
    )


def encode_result(arrays: Arrays) -> bytes:
    if not _can_pack_cells(arrays):
        return encode_arrays(arrays)
    packed = dict(arrays)
    pairs, status, scores = packed.pop("pair") + 1, packed.pop("status").astype(np.uint16), packed.pop("score")
    if (reasons := packed.get("cell_reason")) is not None and not (reasons * (pairs > 0)).any():
        # Only an unmatched cell has a reason, so the reasons take the values below those of the pairs.
        packed["max_reason"] = packed.pop("cell_reason").max(initial=0, keepdims=True)
        pairs += packed["max_reason"] - reasons
    packed["packed_pair"] = pairs.astype(np.min_scalar_type(pairs.max(initial=0)))
    packed["packed_score"] = status << _SCORE_BIT_COUNT | scores.view(np.uint16)
    return encode_arrays(packed)


class CellReader:
    """Reads a range of the arrays by cell: `pair`, `status`, `score` and those that start with `CELL_PREFIX`.

    In the compact encoding, a pair number is the pair plus 1. The code of a matched cell selects its score, and that of
    another is its reason.
    """

    def __init__(self, result: Arrays) -> None:
        self._result = result
        self._arrays = {name: array for name, array in result.items() if _is_by_cell(name)}
        self._segments = SegmentReader(result) if "compact_levels" in result else None
        if self._segments:
            self._offsets = np.r_[0, np.cumsum(result["compact_metacell_sizes"], dtype=np.int64)]
            pivots = result["pair_metacells"][: result["compact_pivot_count"][0]]
            self._pivot_pairs = np.full(len(self._offsets) - 1, -2, np.int32)
            self._pivot_pairs[pivots] = np.arange(len(pivots))

    @property
    def cell_count(self) -> int:
        return len(self._result["compact_levels" if self._segments else "pair"])

    def read_pairs(self, cells: slice) -> Array:
        return self._segments.read_cells(cells)[0].view(np.int32) - 1 if self._segments else self._arrays["pair"][cells]

    def read_cells(self, cells: slice) -> Arrays:
        arrays = {name: array[cells] for name, array in self._arrays.items()}
        if self._segments is None:
            return arrays
        pair_numbers, codes = self._segments.read_cells(cells)
        pairs, is_matched = pair_numbers.view(np.int32) - 1, pair_numbers > 0
        score_bits = self._result["compact_code_scores"].view(np.uint16).take(codes) * is_matched
        return arrays | {
            "pair": pairs,
            "status": is_matched.view(np.uint8) + (pairs == self._pivot_pairs[repeat_in_range(self._offsets, cells)]),
            "score": score_bits.view(np.float16),
            "cell_reason": codes * ~is_matched,
        }


def expand_cells(result: Arrays) -> Arrays:
    """Return `result` with all its arrays by cell in place of any `compact_` arrays."""
    reader = CellReader(result)
    others = {name: array for name, array in result.items() if not name.startswith("compact_")}
    return others | reader.read_cells(slice(0, reader.cell_count))


def decode_result(data: bytes) -> Arrays:
    """A compact result stays compact."""
    arrays = decode_arrays(data)
    if "packed_pair" in arrays:
        packed = arrays.pop("packed_score")
        arrays["pair"] = arrays.pop("packed_pair").astype(np.int32) - 1
        if (max_reason := arrays.pop("max_reason", None)) is not None:
            values = arrays["pair"] - max_reason
            arrays["pair"] = np.maximum(values, -1)
            arrays["cell_reason"] = (arrays["pair"] - values).astype(max_reason.dtype)
        arrays["status"] = (packed >> _SCORE_BIT_COUNT).astype(np.uint8)
        arrays["score"] = (packed & (1 << _SCORE_BIT_COUNT) - 1).view(np.float16)
    return arrays


def count_redactable_values(data: bytes) -> int:
    """Return the number of values in the encoded result `data` that `redact_cells` would change for all cells."""
    reader, counts = CellReader(decode_result(data)), []
    for arrays in map(reader.read_cells, list_ranges(reader.cell_count, _CELLS_PER_COUNT)):
        counts.append(np.count_nonzero(arrays["pair"] >= 0))
        counts += (np.count_nonzero(array) for name, array in arrays.items() if name.startswith(CELL_PREFIX))
    return int(sum(counts))


def redact_cells(data: bytes, is_erased: Array) -> bytes:
    """Return the encoded result `data`, with the cells with `is_erased` unmatched and zero in every array by cell."""
    arrays = decode_result(data)
    if "compact_levels" in arrays:
        arrays |= erase_segment_cells(arrays, is_erased)
    for name in filter(_is_by_cell, arrays):
        arrays[name][is_erased] = -1 if name == "pair" else 0
    return encode_result(arrays)
