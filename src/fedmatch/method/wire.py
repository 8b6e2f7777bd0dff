"""The integer encoding of the method's arrays, and the checks of received ones."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.errors import InputError

UNIT_SCALE = 127
"""The int8 value of 1 in unit vectors and fractions."""
LINK_SCALE = 80
"""The int8 value of the range of a linked feature."""
FRACTION_SCALE = 10_000
"""The int16 value of a correlation, share or support of 1."""
SCORE_SCALE = 16
"""The integer value of a whitened score of 1 in a summary."""
_MAX_SCORE = 32


def encode_values(values: Array, scale: float, data_type: type[np.integer]) -> Array:
    """Return `values * scale`, rounded and clipped to the range of `data_type`."""
    limits, scaled = np.iinfo(data_type), values * float(scale)
    np.rint(scaled, out=scaled)
    return np.clip(scaled, max(limits.min, -limits.max), limits.max, out=scaled).astype(data_type)


def encode_block(values: Array, data_type: type[np.integer]) -> Array:
    """Return `values` scaled so that the largest magnitude is the maximum of `data_type`."""
    return encode_values(values, np.iinfo(data_type).max / max(float(np.abs(values).max()), 1e-12), data_type)


def encode_scores(scores: Array) -> Array:
    """Return whitened `scores` as an int8 block. They are clipped, so that one outlier cannot coarsen the others."""
    return encode_block(np.clip(scores, -_MAX_SCORE, _MAX_SCORE), np.int8)


def encode_indices(indices: Array, limit: int) -> Array:
    """Return `indices`, which are in `range(limit)`, in the narrowest unsigned type that holds `limit`."""
    return indices.astype(np.min_scalar_type(limit))


def decode_values(values: Array, scale: float) -> Array:
    return values.astype(np.float32) / np.float32(scale)


def get_array(arrays: Arrays, name: str, data_type: type[np.integer], *shape: int | None) -> Array:
    """Return the received array `name` after checking its type and `shape`, in which None allows any length."""
    if name not in arrays:
        raise InputError(f"the received arrays {sorted(arrays)} lack {name!r}")
    array = arrays[name]
    if (
        array.dtype != data_type
        or array.ndim != len(shape)
        or any(expected not in (None, actual) for expected, actual in zip(shape, array.shape, strict=True))
    ):
        raise InputError(
            f"the received array {name!r} is {array.dtype}{list(array.shape)}; "
            f"expected {np.dtype(data_type)}{list(shape)}"
        )
    return array


def get_indices(
    arrays: Arrays, name: str, limit: int, length: int | None = None, data_type: type[np.integer] | None = None
) -> Array:
    """Return the received array `name` after checking that its values are in `range(limit)`.

    The default `data_type` is that of `encode_indices`.
    """
    indices = get_array(arrays, name, data_type or np.min_scalar_type(limit).type, length)
    if len(indices) and (indices.min() < 0 or indices.max() >= limit):
        raise InputError(f"the received array {name!r} has a value outside range({limit})")
    return indices
