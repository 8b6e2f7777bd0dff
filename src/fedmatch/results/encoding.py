"""The lossless encoding of a result's arrays: 4 bytes for each cell with up to 65,530 pairs, and 6 with more.

A compressor would make the stored bytes depend on its version, and would lengthen every run.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays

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


def decode_result(data: bytes) -> Arrays:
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


def redact_cells(arrays: Arrays, cell_indices: Array) -> None:
    """Overwrite the cells at `cell_indices` in every array by cell, so that they read as unmatched."""
    for name, array in arrays.items():
        if name in ("pair", "status", "score") or name.startswith(CELL_PREFIX):
            array[cell_indices] = -1 if name == "pair" else 0
