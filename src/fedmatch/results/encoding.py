"""The encodings of a result's arrays by cell.

The method returns the compact one of `numerics.segments`. The packed one takes 4 bytes for each cell with up to 65,535
pairs, and 6 with more. It keeps any float16 score, and the results of earlier releases have it.

A compressor would make the stored bytes depend on its version, and would lengthen every run.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays
from fedmatch.numerics.segments import decode_segments, encode_segments

CELL_PREFIX, METACELL_PREFIX = "cell_", "metacell_"
_SCORE_BIT_COUNT = 14
"""The sign and the highest exponent bit of a float16 from 0 to 1 are zero, so they can hold the status."""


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


def expand_cells(result: Arrays) -> Arrays:
    """Return a compact `result` with `pair`, `status`, `score` and `cell_reason` in place of its `compact_` arrays.

    A pair number is the pair plus 1. The code of a matched cell selects its score, and that of another is its reason.
    """
    pair_numbers, codes = decode_segments(result)
    pairs = pair_numbers.astype(np.int32) - 1
    sizes, pivots = result["compact_metacell_sizes"], result["pair_metacells"][: result["compact_pivot_count"][0]]
    pivot_pairs, is_matched = np.full(len(sizes), -2, np.int32), pairs >= 0
    pivot_pairs[pivots] = np.arange(len(pivots))
    return {name: array for name, array in result.items() if not name.startswith("compact_")} | {
        "pair": pairs,
        "status": is_matched.astype(np.uint8) + (pairs == np.repeat(pivot_pairs, sizes)),
        "score": np.where(is_matched, result["compact_code_scores"][codes], np.float16(0)),
        "cell_reason": codes * ~is_matched,
    }


def decode_result(data: bytes) -> Arrays:
    arrays = decode_arrays(data)
    if "compact_levels" in arrays:
        return expand_cells(arrays)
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
    arrays = decode_result(data)
    counts = (np.count_nonzero(array) for name, array in arrays.items() if name.startswith(CELL_PREFIX))
    return int(np.count_nonzero(arrays["pair"] >= 0) + sum(counts))


def redact_cells(data: bytes, cell_indices: Array) -> bytes:
    """Return the encoded result `data`, with the cells at `cell_indices` unmatched and zero in every array by cell."""
    arrays = decode_arrays(data)
    if "compact_levels" in arrays:
        pair_numbers, codes = decode_segments(arrays)
        pair_numbers[cell_indices] = codes[cell_indices] = 0
        arrays |= encode_segments(pair_numbers, codes)
    else:
        arrays = decode_result(data)
    for name, array in arrays.items():
        if name in ("pair", "status", "score") or name.startswith(CELL_PREFIX):
            array[cell_indices] = -1 if name == "pair" else 0
    return encode_result(arrays)
