"""Reads a prepared dataset so that no damaged byte is ever used, whenever the damage happens.

A memory map would show later changes to a file, and turn a truncation into SIGBUS. Here every read goes into private
memory and is verified there, and no file stays open. See journal/dataset-integrity.md.
"""

import errno
import io
import weakref
from collections.abc import Callable, Sequence
from itertools import chain
from math import prod
from pathlib import Path
from tokenize import TokenError
from typing import Any, BinaryIO, NamedTuple, TypeVar, cast

import numpy as np
from xxhash import xxh3_64_intdigest

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset, load_dataset, start_checksum
from fedmatch.errors import UnavailableError
from fedmatch.storage.direct import read_direct_blocks

_CHUNK_BYTES = 64 << 10
"""xxhash releases the GIL for any larger input, and regaining it costs far more than the 2 µs of a checksum."""
_ROW_ARRAYS = ("cell_components", "cell_residuals", "linkable_values", "denoised_values")
"""The large arrays of which a run reads some rows at a time."""
_Result = TypeVar("_Result")


class DamagedDatasetError(UnavailableError):
    """No copy of a file of a prepared dataset is intact."""


def raise_resource_error(error: BaseException | None) -> None:
    """Raise `error` if it reports a lack of memory or file descriptors, which says nothing about the file."""
    if isinstance(error, OSError) and error.errno in (errno.EMFILE, errno.ENFILE, errno.ENOMEM):
        raise error


class _Index(NamedTuple):
    """What a file held when it matched its checksum."""

    data_type: np.dtype[Any]
    shape: tuple[int, ...]
    data_offset: int
    chunk_checksums: list[int]

    @property
    def row_bytes(self) -> int:
        return prod(self.shape[1:]) * self.data_type.itemsize


def _read_header(file: BinaryIO) -> _Index:
    if np.lib.format.read_magic(file) != (1, 0):
        raise ValueError("its header has an unknown version")
    try:
        shape, is_fortran_order, data_type = np.lib.format.read_array_header_1_0(file)
    except (TokenError, SyntaxError, TypeError) as error:
        raise ValueError("its header is malformed") from error
    if is_fortran_order:
        raise ValueError("it fails its checksum")
    return _Index(data_type, shape, file.tell(), [])


def _build_index(file: BinaryIO, checksum: str) -> _Index:
    """Read a whole .npy file; raise `ValueError` unless it has the `checksum`."""
    index = _read_header(file)
    actual = start_checksum(index.data_type, index.shape, len(checksum))
    while chunk := file.read(_CHUNK_BYTES):
        actual.update(chunk)
        index.chunk_checksums.append(xxh3_64_intdigest(chunk))
    if actual.hexdigest() != checksum:
        raise ValueError("it fails its checksum")
    return index


def _read_checksum_from_disk(file: BinaryIO, length: int) -> str:
    first_block = next(blocks := read_direct_blocks(file.fileno()))
    index = _read_header(io.BytesIO(first_block))
    checksum = start_checksum(index.data_type, index.shape, length)
    for block in chain([first_block[index.data_offset :]], blocks):
        checksum.update(block)
    return checksum.hexdigest()


def _read_range(file: BinaryIO, index: _Index, start: int, stop: int) -> Array:
    """Return the rows from `start` to `stop`; raise `ValueError` unless every chunk that they overlap is intact."""
    first_byte, stop_byte = start * index.row_bytes, stop * index.row_bytes
    first_chunk, stop_chunk = first_byte // _CHUNK_BYTES, -(-stop_byte // _CHUNK_BYTES)
    origin = first_chunk * _CHUNK_BYTES
    buffer = np.empty(min(stop_chunk * _CHUNK_BYTES, index.shape[0] * index.row_bytes) - origin, np.uint8)
    file.seek(index.data_offset + origin)
    if file.readinto(buffer.data) != len(buffer):  # type: ignore[attr-defined]
        raise ValueError("it is truncated")
    for position, expected in enumerate(index.chunk_checksums[first_chunk:stop_chunk]):
        if xxh3_64_intdigest(buffer.data[position * _CHUNK_BYTES : (position + 1) * _CHUNK_BYTES]) != expected:
            raise ValueError("it fails its checksum")
    return (
        buffer[first_byte - origin : stop_byte - origin].view(index.data_type).reshape(stop - start, *index.shape[1:])
    )


class ArrayFile:
    """An array with equal copies in `paths`. Its methods are thread-safe and return read-only arrays.

    The first use reads a whole copy, compares it with `checksum`, and keeps a checksum of each chunk
    for the later reads. A read that finds a copy damaged calls `on_damage` and continues with the next copy.
    """

    def __init__(self, paths: Sequence[Path], checksum: str, on_damage: Callable[[], object]) -> None:
        self.paths = tuple(paths)
        self._checksum, self._on_damage = checksum.split()[-1], on_damage
        self._index: _Index | None = None
        self._get_loaded_array: Callable[[], Array | None] = lambda: None

    def _read_any_copy(self, read: Callable[[BinaryIO], _Result], paths: Sequence[Path]) -> _Result:
        causes = []
        for path in paths:
            try:
                with path.open("rb") as file:
                    return read(file)
            except (OSError, ValueError) as error:
                raise_resource_error(error)
                causes.append(f"{path}: {error.strerror if isinstance(error, OSError) else error}")
            if paths is self.paths:
                self._on_damage()
        raise DamagedDatasetError(f"a file of a prepared dataset is damaged: {'; '.join(causes)}")

    def _get_index(self) -> _Index:
        if self._index is None:
            self._index = self._read_any_copy(lambda file: _build_index(file, self._checksum), self.paths)
        return self._index

    def is_copy_intact(self, path: Path) -> bool:
        """Read the whole file `path`, and return whether it holds this array."""
        try:
            self._index = self._read_any_copy(lambda file: _build_index(file, self._checksum), [path])
        except DamagedDatasetError:
            return False
        return True

    def is_copy_on_disk(self, path: Path) -> bool:
        """Like `is_copy_intact`, but bypass the page cache."""
        try:
            actual = self._read_any_copy(lambda file: _read_checksum_from_disk(file, len(self._checksum)), [path])
        except DamagedDatasetError:
            return False
        return actual == self._checksum

    @property
    def shape(self) -> tuple[int, ...]:
        return self._get_index().shape

    @property
    def dtype(self) -> np.dtype[Any]:
        return self._get_index().data_type

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, rows: int | slice | Sequence[int] | Array) -> Array:
        """Return one row, a slice of consecutive rows, or the rows with the given indices."""
        index, all_rows = self._get_index(), range(len(self))

        def read_rows(file: BinaryIO) -> Array:
            if isinstance(rows, slice):
                return _read_range(file, index, all_rows[rows].start, all_rows[rows].start + len(all_rows[rows]))
            values = np.empty((np.size(rows), *index.shape[1:]), index.data_type)
            for position, row in enumerate(np.ravel(rows).tolist()):
                values[position] = _read_range(file, index, all_rows[row], all_rows[row] + 1)[0]
            return values.reshape(np.shape(rows) + index.shape[1:])

        if rows.step if isinstance(rows, slice) else isinstance(rows, tuple) or np.asarray(rows).dtype == bool:
            raise TypeError("rows must be an integer, a slice without a step, or a list of integers")
        values = self._read_any_copy(read_rows, self.paths)
        values.flags.writeable = False
        return values

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Array:
        """Return the whole array. Callers share one copy in memory for as long as any of them refers to it."""
        if (array := self._get_loaded_array()) is None:
            array = self[:]
            self._get_loaded_array = weakref.ref(array)
        return np.asarray(array, dtype, copy=copy)


class _LazyDataset(PreparedDataset):
    """The dataset's array fields are created as `ArrayFile`s.

    All but `_ROW_ARRAYS` become arrays on their first use.
    """

    def __getattribute__(self, name: str) -> Any:
        value = super().__getattribute__(name)
        if isinstance(value, ArrayFile) and name not in _ROW_ARRAYS:
            value = vars(self)[name] = np.asarray(value)
        return value

    @property
    def cell_count(self) -> int:
        return int(self.metacell_offsets[-1])

    @property
    def metacell_count(self) -> int:
        return len(vars(self)["metacell_components"])


def open_array(dataset: PreparedDataset, name: str) -> Any:
    """Return the field `name` of `dataset` for reading ranges of rows. Its attribute would load and keep all."""
    return vars(dataset)[name]


class VerifiedDataset:
    """A dataset whose manifest is read from `manifest_directory` and whose arrays have copies in `directories`.

    It holds neither arrays nor file descriptors, so a site can keep any number of them.
    """

    def __init__(
        self, manifest_directory: Path, directories: Sequence[Path], on_damage: Callable[[], object] = lambda: None
    ) -> None:
        self.files: dict[str, ArrayFile] = {}

        def open_file(name: str, checksum: str) -> Array:
            self.files[name] = ArrayFile([path / f"{name}.npy" for path in directories], checksum, on_damage)
            return cast(Array, self.files[name])

        dataset = load_dataset(manifest_directory, open_file)
        self.digest, self._fields = dataset.digest, vars(dataset)

    def create_view(self) -> PreparedDataset:
        """Return the dataset for one user, such as a run. The arrays that it loads are freed with it."""
        fields: dict[str, Any] = self._fields | {"digest": self.digest}
        return _LazyDataset(**fields)
