"""The meta-cells' unit vectors in the final round. Each is sent as a 2-bit difference from that of its population."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.packing import MAX_PEAK, get_packed_rows
from fedmatch.method.wire import UNIT_SCALE
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array

CHOICE_DIMENSION_COUNT = 24
"""The leading dimensions of the embedding, in which cells choose. 16 lose 0.007 of accuracy on large datasets."""
DIRECTION_BYTE_COUNT = CHOICE_DIMENSION_COUNT // 4
_PARTS, _BYTES = np.divmod(np.arange(CHOICE_DIMENSION_COUNT, dtype=np.uint64), DIRECTION_BYTE_COUNT)
_SHIFTS = 8 * _BYTES + 2 * _PARTS
"""The shift of each dimension in a row's bytes as one little-endian integer, which a vector instruction can take apart.
"""
_MIDDLE = np.float32(2)
"""Four levels divide the range from minus to plus a row's peak evenly."""


@compile_borrowing
def _encode_rows(vectors: Array, centers: Array, codes: Array, peaks: Array) -> None:
    for row in range(len(vectors)):
        vector, center, peak, bits = vectors[row], centers[row], np.int32(1), np.uint64(0)
        for column in range(CHOICE_DIMENSION_COUNT):
            peak = max(peak, abs(np.int32(vector[column] - center[column])))
        peaks[row], scale = min(peak, np.int32(MAX_PEAK)), _MIDDLE / np.float32(peak)
        for column in range(CHOICE_DIMENSION_COUNT):
            level = np.int32(np.float32(np.int32(vector[column] - center[column])) * scale + _MIDDLE)
            bits |= np.uint64(np.uint32(min(level, np.int32(3)))) << _SHIFTS[column]
        for index in range(DIRECTION_BYTE_COUNT):
            codes[row, index] = bits >> np.uint64(8 * index)


@compile_borrowing
def _decode_rows(codes: Array, peaks: Array, centers: Array, vectors: Array) -> None:
    limit = np.float32(UNIT_SCALE)
    for row in range(len(vectors)):
        vector, center, step, bits = vectors[row], centers[row], np.float32(peaks[row]) / _MIDDLE, np.uint64(0)
        for index in range(DIRECTION_BYTE_COUNT):
            bits |= np.uint64(codes[row, index]) << np.uint64(8 * index)
        for column in range(CHOICE_DIMENSION_COUNT):
            level = np.float32(np.int32(bits >> _SHIFTS[column] & np.uint64(3)))
            value = (level - (_MIDDLE - np.float32(0.5))) * step + np.float32(center[column])
            vector[column] = np.int32(min(max(np.rint(value), -limit), limit))


def encode_directions(vectors: Array, is_selected: Array, populations: Array, population_vectors: Array) -> Arrays:
    """Encode the int8 `vectors`. A row without `is_selected` has only zero bytes, and no other has a peak of 0."""
    codes, peaks = np.empty((len(vectors), DIRECTION_BYTE_COUNT), np.uint8), np.empty(len(vectors), np.uint8)
    _encode_rows(freeze_array(vectors, np.int8), population_vectors.take(populations, axis=0), codes, peaks)
    codes[np.flatnonzero(~is_selected)] = 0
    return {"direction_codes": codes, "direction_peaks": peaks * is_selected}


def get_directions(arrays: Arrays, row_count: int) -> Arrays:
    """Return the two received arrays after checking their types and shapes."""
    return get_packed_rows(arrays, "direction", row_count, DIRECTION_BYTE_COUNT)


def decode_directions(arrays: Arrays, populations: Array) -> Array:
    """Return the int8 vectors of a final summary, or the partner's of a final state."""
    codes, peaks = get_directions(arrays, len(populations)).values()
    vectors = np.empty((len(codes), CHOICE_DIMENSION_COUNT), np.int8)
    _decode_rows(codes, peaks, arrays["population_vectors"].take(populations, axis=0), vectors)
    vectors[np.flatnonzero(peaks == 0)] = 0
    return vectors
