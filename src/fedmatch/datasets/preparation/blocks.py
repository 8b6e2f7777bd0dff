"""Row blocks of a source in a canonical form that is independent of the file format."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource
from fedmatch.numerics.kernels import compile_kernel

_MAX_BLOCK_ENTRIES = 2**23
_MAX_BLOCK_ROWS = 2**14


class Block(NamedTuple):
    """Consecutive cells in CSR form, with ascending feature indices in each row."""

    offsets: Array  # int64[row + 1]
    features: Array  # int32[entry]
    values: Array  # float32[entry]

    @property
    def row_count(self) -> int:
        return len(self.offsets) - 1

    def select_rows(self, is_selected: Array) -> "Block":
        if is_selected.all():
            return self
        lengths = np.diff(self.offsets)
        entries = np.repeat(is_selected, lengths)
        return Block(compute_offsets(lengths[is_selected]), self.features[entries], self.values[entries])

    def take_rows(self, rows: Array) -> "Block":
        lengths = self.offsets[rows + 1] - self.offsets[rows]
        offsets = compute_offsets(lengths)
        entries = np.arange(offsets[-1]) + np.repeat(self.offsets[rows] - offsets[:-1], lengths)
        return Block(offsets, self.features[entries], self.values[entries])


def concatenate_blocks(blocks: list[Block]) -> Block:
    offsets, features, values = zip(*blocks, strict=True)
    lengths = np.concatenate([np.diff(member) for member in offsets])
    return Block(compute_offsets(lengths), np.concatenate(features), np.concatenate(values))


def compute_offsets(lengths: Array) -> Array:
    """Return the int64 boundaries of consecutive segments of the given `lengths`."""
    return np.concatenate([[0], np.cumsum(lengths, dtype=np.int64)])


def split_range(count: int, step: int) -> list[slice]:
    return [slice(start, min(start + step, count)) for start in range(0, count, step)]


def get_block_ranges(source: CellSource) -> list[slice]:
    """Return the rows of each block; they depend only on the shape of the matrix."""
    return split_range(source.cell_count, min(_MAX_BLOCK_ROWS, max(1, _MAX_BLOCK_ENTRIES // len(source.feature_names))))


@compile_kernel
def _compress_rows(matrix: Array, offsets: Array, features: Array, values: Array) -> None:
    count = 0
    for row in range(matrix.shape[0]):
        for feature in range(matrix.shape[1]):
            features[count], values[count] = feature, matrix[row, feature]
            count += matrix[row, feature] != 0
        offsets[row + 1] = count


def compress_matrix(matrix: Array) -> Block:
    capacity = np.count_nonzero(matrix != 0) + 1  # The branch-free kernel writes one entry past the last.
    offsets = np.zeros(len(matrix) + 1, np.int64)
    features, values = np.empty(capacity, np.int32), np.empty(capacity, np.float32)
    _compress_rows(np.require(matrix, np.float32, ("C", "W")), offsets, features, values)
    return Block(offsets, features[:-1], values[:-1])


def expand_block(block: Block, feature_count: int) -> Array:
    matrix = np.zeros((block.row_count, feature_count), np.float32)
    matrix[np.repeat(np.arange(block.row_count), np.diff(block.offsets)), block.features] = block.values
    return matrix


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
