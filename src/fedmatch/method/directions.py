"""The meta-cells' unit vectors in the final round. Each is sent as a 2-bit difference from that of its population."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.packing import DIRECTION_CODE
from fedmatch.method.wire import encode_values

CHOICE_DIMENSION_COUNT = 24
"""The leading dimensions of the embedding, in which cells choose. 16 lose 0.007 of accuracy on large datasets."""


def _get_centers(population_vectors: Array, populations: Array) -> Array:
    return population_vectors[:, :CHOICE_DIMENSION_COUNT].take(populations, axis=0)


def encode_directions(vectors: Array, is_selected: Array, populations: Array, population_vectors: Array) -> Arrays:
    """Encode the int8 `vectors`. A row without `is_selected` has only zero bytes, and no other has a peak of 0."""
    centers = _get_centers(population_vectors, populations)
    arrays = DIRECTION_CODE.pack_rows(np.subtract(vectors[:, :CHOICE_DIMENSION_COUNT], centers, dtype=np.int16))
    arrays["direction_codes"][np.flatnonzero(~is_selected)] = 0
    return arrays | {"direction_peaks": np.maximum(arrays["direction_peaks"], 1) * is_selected}


def decode_directions(arrays: Arrays, populations: Array) -> Array:
    """Return the int8 vectors of a final summary, or the partner's of a final state."""
    vectors = DIRECTION_CODE.unpack_rows(arrays, len(populations), CHOICE_DIMENSION_COUNT)
    vectors += _get_centers(arrays["population_vectors"], populations)
    vectors[np.flatnonzero(arrays["direction_peaks"] == 0)] = 0
    return encode_values(vectors, 1, np.int8)
