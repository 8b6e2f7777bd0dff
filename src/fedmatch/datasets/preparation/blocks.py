"""Row blocks of a source in a canonical form that is independent of the file format."""

from abc import abstractmethod
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import chain, pairwise, starmap
from typing import NamedTuple, TypeVar

import numpy as np
from scipy.sparse import csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_borrowing

_MAX_BLOCK_ENTRIES = 2**23
_MAX_BLOCK_ROWS = 2**14

_Result = TypeVar("_Result")


class Block(NamedTuple):
    """Consecutive cells in CSR form, with ascending feature indices in each row."""

    offsets: Array  # int64[row + 1]
    features: Array  # int32[entry]
    values: Array  # float32[entry]

    @property
    def row_count(self) -> int:
        return len(self.offsets) - 1

    def slice_rows(self, rows: slice) -> "Block":
        offsets = self.offsets[rows.start : rows.stop + 1]
        return Block(
            offsets - offsets[0], self.features[offsets[0] : offsets[-1]], self.values[offsets[0] : offsets[-1]]
        )

    def select_rows(self, is_selected: Array) -> "Block":
        return self if is_selected.all() else self.take_rows(np.flatnonzero(is_selected))

    def take_rows(self, rows: Array) -> "Block":
        offsets = compute_offsets(self.offsets[rows + 1] - self.offsets[rows])
        output = Block(offsets, np.empty(offsets[-1], np.int32), np.empty(offsets[-1], np.float32))
        _copy_rows(self, rows, output)
        return output


@compile_borrowing
def _copy_rows(block: Block, rows: Array, output: Block) -> None:
    for index in range(len(rows)):
        source, target = np.uint64(block.offsets[rows[index]]), np.uint64(output.offsets[index])
        for entry in range(np.uint64(output.offsets[index + 1]) - target):
            output.features[target + entry] = block.features[source + entry]
            output.values[target + entry] = block.values[source + entry]


def concatenate_blocks(blocks: list[Block]) -> Block:
    if len(blocks) == 1:
        return blocks[0]
    offsets, features, values = zip(*blocks, strict=True)
    lengths = np.concatenate([np.diff(member) for member in offsets])
    return Block(compute_offsets(lengths), np.concatenate(features), np.concatenate(values))


def compute_offsets(lengths: Array) -> Array:
    """Return the int64 boundaries of consecutive segments of the given `lengths`."""
    return np.concatenate([[0], np.cumsum(lengths, dtype=np.int64)])


def split_range(count: int, step: int) -> list[slice]:
    return [slice(start, min(start + step, count)) for start in range(0, count, step)]


def _get_block_row_count(source: CellSource) -> int:
    return min(_MAX_BLOCK_ROWS, max(1, _MAX_BLOCK_ENTRIES // len(source.feature_names)))


def get_block_ranges(source: CellSource) -> list[slice]:
    """Return the rows of each block; they depend only on the shape of the matrix."""
    return split_range(source.cell_count, _get_block_row_count(source))


@compile_borrowing
def _compress_rows(matrix: Array, offsets: Array, features: Array, values: Array) -> None:
    count = np.uint64(0)
    for row in range(matrix.shape[0]):
        for feature in range(matrix.shape[1]):
            features[count], values[count] = feature, matrix[row, feature]
            count += np.uint64(matrix[row, feature] != 0)
        offsets[row + 1] = count


def compress_matrix(matrix: Array) -> Block:
    capacity = np.count_nonzero(matrix != 0) + 1  # The branch-free kernel writes one entry past the last.
    offsets = np.zeros(len(matrix) + 1, np.int64)
    features, values = np.empty(capacity, np.int32), np.empty(capacity, np.float32)
    _compress_rows(np.require(matrix, np.float32, ("C", "W")), offsets, features, values)
    return Block(offsets, features[:-1], values[:-1])


@compile_borrowing
def _expand_rows(block: Block, matrix: Array) -> None:
    for row in range(len(matrix)):
        for entry in range(np.uint64(block.offsets[row]), np.uint64(block.offsets[row + 1])):
            matrix[row, np.uint32(block.features[entry])] = block.values[entry]


def expand_block(block: Block, feature_count: int) -> Array:
    matrix = np.zeros((block.row_count, feature_count), np.float32)
    _expand_rows(block, matrix)
    return matrix


class PackedSource(CellSource):
    """A source that decodes whole groups of rows. `map_blocks` reads each group once."""

    @property
    @abstractmethod
    def group_offsets(self) -> Sequence[int]:
        """The boundaries of the groups, none of which is empty."""

    @abstractmethod
    def read_group(self, index: int) -> Block: ...

    def read_selected_rows(self, index: int, is_selected: Array) -> Block:
        """`is_selected` has an element for each row of the group."""
        return self.read_group(index).select_rows(is_selected)

    def read_rows(self, start: int, stop: int) -> csr_array:
        return self._assemble_rows(self.read_group, start, stop)

    def iterate_ranges(self, ranges: Iterable[range]) -> Iterator[csr_array]:
        read_group = lru_cache(2)(self.read_group)  # A range can cross a boundary, and the next start before it.
        return (self._assemble_rows(read_group, rows.start, rows.stop) for rows in ranges)

    def _assemble_rows(self, read_group: Callable[[int], Block], start: int, stop: int) -> csr_array:
        blocks, offsets = [compress_matrix(np.zeros((0, 0)))], self.group_offsets
        for index, first_row in enumerate(offsets[:-1]):
            if first_row < stop and start < offsets[index + 1]:
                blocks.append(read_group(index).slice_rows(slice(max(start - first_row, 0), stop - first_row)))
        block = concatenate_blocks(blocks)
        return csr_array(block[::-1], (block.row_count, len(self.feature_names)))


def read_block(source: CellSource, rows: slice) -> Block:
    """Read `rows` of `source` without explicit zeros or repeated entries."""
    matrix = source.read_rows(rows.start, rows.stop)
    if isinstance(matrix, np.ndarray):
        return compress_matrix(matrix)
    if not matrix.has_canonical_format or (matrix.data == 0).any():
        matrix = matrix.copy()
        matrix.sum_duplicates()
        matrix.eliminate_zeros()
    return Block(
        np.require(matrix.indptr, np.int64, ("C", "W")),
        np.require(matrix.indices, np.int32, ("C", "W")),
        np.require(matrix.data, np.float32, ("C", "W")),
    )


def _get_group_offsets(source: CellSource) -> Sequence[int]:
    if isinstance(source, PackedSource):
        return source.group_offsets
    return [*range(0, source.cell_count, _get_block_row_count(source)), source.cell_count]


def map_selected_rows(
    source: CellSource, function: Callable[[Array, Block], _Result], is_selected: Array, workers: Workers, stage: str
) -> Iterator[_Result]:
    """Like `map_blocks`, for blocks that have only the selected rows. `function` receives their indices."""
    step = _get_block_row_count(source)
    ranges = list(starmap(slice, pairwise(_get_group_offsets(source))))

    def map_group(index: int) -> list[_Result]:
        rows = ranges[index]
        if isinstance(source, PackedSource):
            group = source.read_selected_rows(index, is_selected[rows])
        else:
            group = read_block(source, rows).select_rows(is_selected[rows])
        indices = rows.start + np.flatnonzero(is_selected[rows])
        return [function(indices[part], group.slice_rows(part)) for part in split_range(group.row_count, step)]

    groups = [index for index, rows in enumerate(ranges) if is_selected[rows].any()]
    return chain.from_iterable(workers.map_items(map_group, groups, stage))


def map_blocks(
    source: CellSource, function: Callable[[slice, Block], _Result], workers: Workers, stage: str
) -> Iterator[_Result]:
    """Yield `function(rows, block)` for the consecutive blocks of `source`.

    Their boundaries depend on how `source` is stored. `function` must not change its block.
    """
    offsets, step = _get_group_offsets(source), _get_block_row_count(source)

    def map_group(index: int) -> list[_Result]:
        start, stop = offsets[index : index + 2]
        group = source.read_group(index) if isinstance(source, PackedSource) else read_block(source, slice(start, stop))
        ranges = (slice(row, min(row + step, stop)) for row in range(start, stop, step))
        return [function(rows, group.slice_rows(slice(rows.start - start, rows.stop - start))) for rows in ranges]

    return chain.from_iterable(workers.map_items(map_group, range(len(offsets) - 1), stage))
