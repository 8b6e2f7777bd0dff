"""Writes an HDF5 dataset of variable-length strings, ten times faster than the library does.

HDF5 inserts each string into its global heap by itself. Here the heap's collections are built for a block of strings at
a time, as section III.E of the HDF5 file format specification defines them. See journal/large-results.md.
"""

import h5py
import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.errors import InputError
from fedmatch.numerics.kernels import compile_borrowing

_STRINGS_PER_COLLECTION = 1024
"""A reader loads a whole collection for any of its strings."""
_WORD_BYTES, _HEADER_WORD_COUNT, _MIN_COLLECTION_WORD_COUNT = 8, 2, 512
"""A header is a collection's signature and version, or an object's index, and then the size in bytes."""
_COLLECTION_SIGNATURE = int.from_bytes(b"GCOL\x01", "little")
_REFERENCE = np.dtype([("length", "<u4"), ("address", "<u8"), ("index", "<u4")])


@compile_borrowing
def _store_objects(offsets: Array, text: Array, words: Array, data: Array) -> int:
    """Write an object for each string after the header in `words`, which are zeros, and of which `data` has the bytes.

    Return the index of the first unused word.
    """
    word = _HEADER_WORD_COUNT
    for row in range(len(offsets) - 1):
        length = offsets[row + 1] - offsets[row]
        words[word], words[word + 1] = row + 1, length
        source, target = text[offsets[row] :], data[(word + _HEADER_WORD_COUNT) * _WORD_BYTES :]
        for index in range(length):
            target[index] = source[index]
        word += _HEADER_WORD_COUNT + (length + _WORD_BYTES - 1) // _WORD_BYTES
    return word


def _encode_collections(offsets: Array, text: Array) -> tuple[Array, Array]:
    """Return the bytes of the collections, and each string's reference with an address relative to those."""
    count = len(offsets) - 1
    ranges, references, start = list_ranges(count, _STRINGS_PER_COLLECTION), np.empty(count, _REFERENCE), 0
    references["length"], references["index"] = np.diff(offsets), np.arange(count) % _STRINGS_PER_COLLECTION + 1
    max_word_count = len(text) // _WORD_BYTES + count * (_HEADER_WORD_COUNT + 1)
    words = np.zeros(max_word_count + len(ranges) * _MIN_COLLECTION_WORD_COUNT, "<i8")
    for rows in ranges:
        collection = words[start:]
        used_count = _store_objects(offsets[rows.start : rows.stop + 1], text, collection, collection.view(np.uint8))
        word_count = max(used_count + _HEADER_WORD_COUNT, _MIN_COLLECTION_WORD_COUNT)
        collection[:_HEADER_WORD_COUNT] = _COLLECTION_SIGNATURE, word_count * _WORD_BYTES
        collection[used_count + 1] = (word_count - used_count) * _WORD_BYTES  # The object 0 is the free space.
        references["address"][rows] = start * _WORD_BYTES
        start += word_count
    return words[:start].view(np.uint8), references


class StringWriter:
    """Creates the UTF-8 `dataset` of `row_count` strings, which are written in blocks of `block_size`."""

    def __init__(self, parent: h5py.Group, name: str, row_count: int, block_size: int) -> None:
        chunks = (block_size,) if row_count else None
        self.dataset = parent.create_dataset(name, (row_count,), h5py.string_dtype(), chunks=chunks)
        # The collections are allocated as datasets of a group that no path reaches. Its own link keeps it in the file.
        self._heap = parent.create_group(None)
        self._heap["self"] = self._heap

    def write_block(self, start: int, offsets: Array, text: Array) -> None:
        """Write the strings `text[offsets[i] : offsets[i + 1]]` from the row `start` on, which begins a block."""
        if len(offsets) == 1:
            return
        if not text.all():
            row = start + np.searchsorted(offsets, text.argmin(), "right") - 1
            raise InputError(f"HDF5 cannot store the NUL character in row {row} of {self.dataset.name}")
        data, references = _encode_collections(offsets, text)
        references["address"] += self._heap.create_dataset(str(start), data=data).id.get_offset()
        chunk = references.tobytes().ljust(self.dataset.chunks[0] * _REFERENCE.itemsize, b"\0")
        self.dataset.id.write_direct_chunk((start,), chunk)
