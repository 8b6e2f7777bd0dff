"""Thread-safe row access to matrices in HDF5 files, Zarr stores and temporary files, and to views of them."""

import os
import zlib
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import IO, Any, NamedTuple, Protocol

import h5py
import numpy as np
from scipy.sparse import coo_array, csc_array, csr_array, vstack

from fedmatch.arrays import Array

SEGMENT_ENTRY_COUNT = 2**23
"""The number of entries that are held in memory while a sparse matrix is rewritten by rows."""


class Matrix(Protocol):
    row_count: int

    def read_rows(self, start: int, stop: int) -> Array | csr_array: ...


def _read_slice(dataset: Any, start: int, stop: int) -> Array:
    """Return `dataset[start:stop]` of a vector.

    h5py holds a global lock while it decompresses, so gzip chunks are inflated here, in the calling thread.
    """
    if not isinstance(dataset, h5py.Dataset):
        return dataset[start:stop]
    properties = dataset.id.get_create_plist()
    filters = [properties.get_filter(index)[0] for index in range(properties.get_nfilters())]
    if start == stop or filters not in ([h5py.h5z.FILTER_DEFLATE], [h5py.h5z.FILTER_SHUFFLE, h5py.h5z.FILTER_DEFLATE]):
        return dataset[start:stop]
    (chunk_size,), dtype = dataset.chunks, dataset.dtype
    parts = []
    for offset in range(start - start % chunk_size, stop, chunk_size):
        skipped_filters, compressed = dataset.id.read_direct_chunk((offset,))
        if skipped_filters:
            return dataset[start:stop]
        chunk = np.frombuffer(zlib.decompress(compressed, bufsize=chunk_size * dtype.itemsize), np.uint8)
        if h5py.h5z.FILTER_SHUFFLE in filters:
            chunk = np.stack(list(chunk.reshape(dtype.itemsize, -1)), axis=1).ravel()
        parts.append(chunk.view(dtype)[max(start - offset, 0) : stop - offset])
    return np.concatenate(parts)


class DenseMatrix:
    """The two-dimensional HDF5, Zarr or numpy array that `open_dataset` returns."""

    def __init__(self, open_dataset: Callable[[], Any], dtype: type[np.floating]) -> None:
        self._open_dataset, self._dtype = open_dataset, dtype
        self.row_count = open_dataset().shape[0]

    def read_rows(self, start: int, stop: int) -> Array:
        return self._open_dataset()[start:stop].astype(self._dtype, copy=False)


class CsrMatrix:
    """The datasets data, indices and indptr of an HDF5 or Zarr group, which `open_dataset` returns by name."""

    def __init__(self, open_dataset: Callable[[str], Any], column_count: int, dtype: type[np.floating]) -> None:
        self._open_dataset, self._dtype = open_dataset, dtype
        self.offsets = open_dataset("indptr")[:].astype(np.int64)
        self.row_count, self.column_count = len(self.offsets) - 1, column_count
        entry_count = min(open_dataset(name).shape[0] for name in ("data", "indices"))
        if np.any(np.diff(self.offsets, prepend=0, append=entry_count) < 0):
            raise ValueError("indptr of the sparse matrix is corrupt")

    def read_rows(self, start: int, stop: int) -> csr_array:
        offsets = self.offsets[start : stop + 1]
        values = _read_slice(self._open_dataset("data"), offsets[0], offsets[-1]).astype(self._dtype, copy=False)
        indices = _read_slice(self._open_dataset("indices"), offsets[0], offsets[-1])
        # Neither scipy nor the numba kernels check indices.
        if len(indices) and not 0 <= indices.min() <= indices.max() < self.column_count:
            raise ValueError(f"the sparse matrix has an index outside 0 to {self.column_count - 1}")
        arrays = values, indices.astype(np.int32, copy=False), (offsets - offsets[0]).astype(np.int32)
        return csr_array(arrays, shape=(len(offsets) - 1, self.column_count))


class StoredArray(NamedTuple):
    position: int
    dtype: np.dtype


class TemporaryArrays:
    """Consecutive vectors in the temporary `file`, which all matrices of a source share."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file = file

    def append(self, array: Array) -> StoredArray:
        position = self._file.tell()
        self._file.write(np.ascontiguousarray(array).data)
        self._file.flush()
        return StoredArray(position, array.dtype)

    def read(self, stored: StoredArray, start: int, stop: int) -> Array:
        array = np.empty(stop - start, stored.dtype)
        position = stored.position + int(start) * array.itemsize
        if os.preadv(self._file.fileno(), [array.data], position) != array.nbytes:
            raise OSError(f"short read of {array.nbytes} bytes from the temporary file")
        return array


class TemporaryDenseMatrix:
    """Consecutive `blocks` of rows, stored in a temporary file."""

    def __init__(self, blocks: Iterable[Array], column_count: int, arrays: TemporaryArrays) -> None:
        self._arrays, self._column_count = arrays, column_count
        self._blocks, self._offsets = list[StoredArray](), [0]
        for block in blocks:
            self._blocks.append(arrays.append(block.astype(np.float32, copy=False).ravel()))
            self._offsets.append(self._offsets[-1] + block.size)
        self.row_count = self._offsets[-1] // column_count

    def read_rows(self, start: int, stop: int) -> Array:
        first, last, offsets = start * self._column_count, stop * self._column_count, self._offsets
        parts = (
            self._arrays.read(self._blocks[i], max(first - offsets[i], 0), min(last, offsets[i + 1]) - offsets[i])
            for i in range(bisect_right(offsets, first) - 1, bisect_left(offsets, last))
        )
        return np.concatenate([np.zeros(0, np.float32), *parts]).reshape(stop - start, self._column_count)


class _Segment(NamedTuple):
    rows: range
    offsets: StoredArray
    indices: StoredArray
    values: StoredArray


class TemporarySparseMatrix:
    """The sum of sparse `parts`, each stored by rows in a temporary file. Reading merges their slices."""

    def __init__(self, parts: Iterable[coo_array], shape: tuple[int, int], arrays: TemporaryArrays) -> None:
        self._arrays = arrays
        self.row_count, self._column_count = shape
        self._segments = [self._store_segment(part) for part in parts if part.nnz]

    def _store_segment(self, part: coo_array) -> _Segment:
        rows, matrix = range(part.row.min(), part.row.max() + 1), part.tocsr()
        arrays = matrix.indptr[rows.start : rows.stop + 1], matrix.indices.astype(np.int32, copy=False), matrix.data
        return _Segment(rows, *(self._arrays.append(array) for array in arrays))

    def read_rows(self, start: int, stop: int) -> csr_array:
        entries = [(np.empty(0, np.float32), np.empty(0, np.int32), np.empty(0, np.int32))]
        for segment in self._segments:
            first, last = max(start, segment.rows.start), min(stop, segment.rows.stop)
            if first < last:
                offsets = self._arrays.read(segment.offsets, first - segment.rows.start, last - segment.rows.start + 1)
                rows = np.repeat(np.arange(first - start, last - start, dtype=np.int32), np.diff(offsets))
                values = self._arrays.read(segment.values, offsets[0], offsets[-1])
                entries.append((values, rows, self._arrays.read(segment.indices, offsets[0], offsets[-1])))
        values, rows, columns = map(np.concatenate, zip(*entries, strict=True))
        return csr_array((values, (rows, columns)), shape=(stop - start, self._column_count))


def transpose_matrix(matrix: CsrMatrix, arrays: TemporaryArrays) -> TemporarySparseMatrix:
    """Return the transpose of `matrix`, computed out of core."""
    shape = matrix.column_count, matrix.row_count

    def read_parts() -> Iterator[coo_array]:
        start = 0
        while start < matrix.row_count:
            limit = matrix.offsets[start] + SEGMENT_ENTRY_COUNT
            stop = max(start + 1, int(np.searchsorted(matrix.offsets, limit, side="right")) - 1)
            rows = matrix.read_rows(start, stop)
            offsets = np.pad(rows.indptr, (start, matrix.row_count - stop), mode="edge")
            yield csc_array((rows.data, rows.indices, offsets), shape=shape).tocoo(copy=False)
            start = stop

    return TemporarySparseMatrix(read_parts(), shape, arrays)


class ColumnSubset:
    def __init__(self, matrix: Matrix, columns: Sequence[int]) -> None:
        self._matrix, self._columns, self.row_count = matrix, np.array(columns), matrix.row_count

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        rows = self._matrix.read_rows(start, stop)
        return rows.take(self._columns, axis=1) if isinstance(rows, np.ndarray) else rows[:, self._columns]


def _stack_rows(blocks: list[Array | csr_array]) -> Array | csr_array:
    if len(blocks) == 1:
        return blocks[0]
    if all(isinstance(block, np.ndarray) for block in blocks):
        return np.concatenate(blocks)
    return vstack([csr_array(block) for block in blocks], format="csr")


class RowSubset:
    """The ascending `rows` of `matrix`."""

    def __init__(self, matrix: Matrix, rows: Array) -> None:
        self._matrix, self._rows, self.row_count = matrix, rows, len(rows)

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        rows, blocks = self._rows[start:stop], []
        # No read spans more rows than were requested, however few of them are selected.
        span = stop - start
        while len(rows):
            selected, rows = np.split(rows, [np.searchsorted(rows, rows[0] + span)])
            blocks.append(self._matrix.read_rows(int(selected[0]), int(selected[-1]) + 1)[selected - selected[0]])
        return _stack_rows(blocks)


class StackedMatrix:
    def __init__(self, matrices: Sequence[Matrix]) -> None:
        self._matrices = matrices
        self._offsets = np.cumsum([0, *(matrix.row_count for matrix in matrices)]).tolist()
        self.row_count = self._offsets[-1]

    def read_rows(self, start: int, stop: int) -> Array | csr_array:
        return _stack_rows(
            [
                matrix.read_rows(max(start - offset, 0), min(stop - offset, matrix.row_count))
                for matrix, offset in zip(self._matrices, self._offsets, strict=False)
                if start < offset + matrix.row_count and offset < stop
            ]
        )


def read_blocks(matrix: Matrix, column_count: int) -> Iterator[Array | csr_array]:
    step = max(1, SEGMENT_ENTRY_COUNT // column_count)
    return (matrix.read_rows(start, min(start + step, matrix.row_count)) for start in range(0, matrix.row_count, step))


def list_sample_ranges(row_count: int, block_size: int) -> list[range]:
    """Return 16 evenly spaced blocks of rows; rows are often sorted by sample or cell type."""
    starts = range(0, row_count, max(block_size, row_count // 16))
    return [range(start, min(start + block_size, row_count)) for start in starts]


def sample_blocks(matrix: Matrix, block_size: int) -> Iterator[Array | csr_array]:
    return (matrix.read_rows(rows.start, rows.stop) for rows in list_sample_ranges(matrix.row_count, block_size))


def densify(block: Array | csr_array) -> Array:
    return block if isinstance(block, np.ndarray) else block.toarray()


def collect_rows(blocks: Iterable[Array], shape: tuple[int, ...], dtype: type[np.generic]) -> Array:
    """Concatenate `blocks` to an array of `shape`, without holding all of them."""
    array, start = np.empty(shape, dtype), 0
    for block in blocks:
        array[start : start + len(block)] = block
        start += len(block)
    if start != len(array):
        raise ValueError(f"there are {start:,} rows, expected {len(array):,}")
    return array
