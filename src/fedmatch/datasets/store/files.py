"""The file of a partition: segments, then their index, then the length and the checksum of that index.

A segment holds one field of consecutive cells. It is verified before it is parsed, and no file stays open between
two segments, so the number of partitions is not limited by that of the file descriptors. See docs/cell-store.md.
"""

import os
import struct
from array import array
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from fedmatch.arrays import Array
from fedmatch.datasets.verified import DamagedDatasetError, raise_resource_error
from fedmatch.errors import InputError
from fedmatch.storage.files import open_descriptor

FORMAT_VERSION = 1
_TRAILER = struct.Struct("<QQ")
_INDEX_DTYPE = np.dtype([("cell_stop", "<u8"), ("offset", "<u8"), ("length", "<u8"), ("checksum", "<u8")])


class DamagedPartitionError(DamagedDatasetError):
    """No copy of a file of the cell store is intact."""


class Segment(NamedTuple):
    cell_start: int
    """The index in its partition of the first cell."""
    data: bytes


class _Index(msgspec.Struct, frozen=True):
    format_version: int
    name: str
    """The name of the file, which is the digest of its content."""
    fields: dict[str, bytes]
    """A record of `_INDEX_DTYPE` for each segment."""


class FileWriter:
    """Writes the same bytes to each of `paths`, which must not exist. The caller makes them durable."""

    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths, self._size = paths, 0
        self._fields: dict[str, array[int]] = {}

    def _append_bytes(self, data: bytes) -> None:
        for path in self._paths:
            with (
                open_descriptor(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as descriptor,
                os.fdopen(descriptor, "wb", closefd=False) as file,
            ):
                file.write(data)
        self._size += len(data)

    def append_segment(self, field: str, cell_count: int, data: bytes) -> None:
        records = self._fields.setdefault(field, array("Q"))
        cell_stop = cell_count + (records[-_INDEX_DTYPE.itemsize // records.itemsize] if records else 0)
        records.extend((cell_stop, self._size, len(data), xxh3_64_intdigest(data)))
        self._append_bytes(data)

    def finish_file(self, name: str) -> list[Path]:
        """Append the index, and rename each copy to `name`."""
        fields = {field: np.array(records, "<u8").tobytes() for field, records in self._fields.items()}
        index = msgspec.msgpack.encode(_Index(FORMAT_VERSION, name, fields))
        self._append_bytes(index + _TRAILER.pack(len(index), xxh3_64_intdigest(index)))
        return [path.replace(path.with_name(name)) for path in self._paths]


class _CorruptionError(Exception):
    pass


def _read_checked_bytes(descriptor: int, offset: int, length: int, checksum: int) -> bytes:
    if offset < 0 or xxh3_64_intdigest(data := os.pread(descriptor, length, offset)) != checksum:
        raise _CorruptionError
    return data


def _read_index(descriptor: int, path: Path) -> dict[str, Array]:
    if (trailer_offset := os.fstat(descriptor).st_size - _TRAILER.size) < 0:
        raise _CorruptionError
    length, checksum = _TRAILER.unpack(os.pread(descriptor, _TRAILER.size, trailer_offset))
    data = _read_checked_bytes(descriptor, trailer_offset - length, length, checksum)
    index = msgspec.msgpack.decode(data, type=_Index)
    if index.format_version > FORMAT_VERSION:
        raise InputError(f"{path} has format version {index.format_version}; this release reads {FORMAT_VERSION}")
    if index.name != path.name:
        raise _CorruptionError
    return {field: np.frombuffer(records, _INDEX_DTYPE) for field, records in index.fields.items()}


def is_copy_intact(path: Path) -> bool:
    """Read the whole file. Raise `OSError` if it is missing or unreadable."""
    with open_descriptor(path) as descriptor:
        try:
            for records in _read_index(descriptor, path).values():
                for _, *location in records.tolist():
                    _read_checked_bytes(descriptor, *location)
        except _CorruptionError:
            return False
    return True


class FileReader:
    """Reads each segment from the first of `paths` in which it is intact. It is thread-safe.

    Two imports can cut equal content into different segments, so each copy is read through its own index.
    """

    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths = paths
        self._indexes: dict[Path, dict[str, Array]] = {}

    def _read_copy(self, path: Path, field: str, cell: int) -> Segment:
        with open_descriptor(path) as descriptor:
            if (index := self._indexes.get(path)) is None:
                index = self._indexes[path] = _read_index(descriptor, path)
            records = index[field]
            position = int(np.searchsorted(records["cell_stop"], np.uint64(cell), side="right"))
            data = _read_checked_bytes(descriptor, *records[position].tolist()[1:])
        return Segment(int(records["cell_stop"][position - 1]) if position else 0, data)

    def read_segment(self, field: str, cell: int) -> Segment:
        """Return the segment of `field` that has the partition's cell with the index `cell`."""
        for path in (*self._paths, *self._paths):  # A repair may have replaced a file since its index was read.
            try:
                return self._read_copy(path, field, cell)
            except (OSError, _CorruptionError) as error:
                raise_resource_error(error)
                self._indexes.pop(path, None)
        raise DamagedPartitionError(
            f"no copy of the imported cells in {self._paths[0]} is intact; a serving site imports them again if their "
            "source is unchanged. Otherwise repeat `fedmatch site prepare`, or restore the site from a backup"
        )
