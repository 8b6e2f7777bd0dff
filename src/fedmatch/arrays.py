"""Named arrays and their canonical encoding, shared by messages and checkpoints."""

import mmap
from functools import cache
from typing import Any, Literal

import msgspec
import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Arrays = dict[str, Array]

_DataType = Literal["|b1", "|i1", "|u1", "<i2", "<u2", "<i4", "<u4", "<i8", "<f2", "<f4", "<f8"]
_DECODER = msgspec.msgpack.Decoder(dict[str, tuple[_DataType, tuple[int, ...], memoryview]])


def encode_arrays(arrays: Arrays) -> bytes:
    """Encode `arrays`; equal names, data types, shapes and values give equal bytes."""
    return msgspec.msgpack.encode(
        {name: (array.dtype.str, array.shape, array.tobytes()) for name, array in sorted(arrays.items())}
    )


def view_arrays(data: bytes) -> Arrays:
    """Return read-only and possibly unaligned views of the arrays in the output of `encode_arrays`."""
    return {
        name: np.frombuffer(buffer, data_type).reshape(shape)
        for name, (data_type, shape, buffer) in _DECODER.decode(data).items()
    }


def decode_arrays(data: bytes) -> Arrays:
    """Decode the output of `encode_arrays` into aligned, writable, C-ordered arrays."""
    return {name: array.copy() for name, array in view_arrays(data).items()}


@cache
def _get_type_name(data_type: np.dtype[Any]) -> str:
    """numpy takes 10 microseconds for it."""
    return str(data_type)


def describe_arrays(arrays: Arrays) -> dict[str, str]:
    """Return the data type and shape of each array, as in `int32[3, 4]`."""
    return {name: f"{_get_type_name(array.dtype)}{list(array.shape)}" for name, array in arrays.items()}


def read_bits(bits: Array, indices: Array) -> Array:
    """Return `mask[indices]` from the little-endian `np.packbits(mask)`, which is likelier to fit into the cache."""
    return np.asarray(bits.take(indices >> 3) >> (indices & 7).astype(np.uint8) & 1).view(bool)


def list_ranges(count: int, length: int) -> list[slice]:
    """Return the consecutive slices of `length` that cover `count` elements; the last one may be shorter."""
    return [slice(start, min(start + length, count)) for start in range(0, count, length)]


def sort_distinct(values: Array) -> Array:
    """Like `np.unique`, whose hash table is ten times slower for millions of distinct values."""
    values = np.sort(values)
    return values[np.r_[True, values[1:] != values[:-1]][: len(values)]]


def repeat_in_range(offsets: Array, elements: slice) -> Array:
    """Return the int32 group of each of `elements`. Group `i` has those from `offsets[i]` to `offsets[i + 1]`."""
    first, stop = np.searchsorted(offsets, [elements.start + 1, elements.stop]).tolist()
    sizes = np.diff(offsets[first - 1 : stop + 1].clip(elements.start, elements.stop))
    return np.repeat(np.arange(first - 1, first - 1 + len(sizes), dtype=np.int32), sizes)


def release_pages(array: Array) -> None:
    """If `array` views a mapped file, remove that file from the resident set. It stays in the page cache."""
    owner: object = array
    while isinstance(owner, np.ndarray):
        owner = owner.base
    if isinstance(owner, mmap.mmap):
        owner.madvise(mmap.MADV_DONTNEED)
