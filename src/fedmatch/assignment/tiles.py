"""The SIMD kernel, which multiplies a tile of 8 vectors from any rows with a block of 128 transposed vectors.

The loops are shaped for LLVM's loop vectoriser, which maps the lanes of a block to vector registers. A change can make
them ten times slower without changing a result; `benchmarks/assignment.py` prints their rate, and
journal/assignment-kernel.md lists the shapes that failed.
"""

from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.threads import SCAN_THREADS
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

BLOCK_SIZE = 128
TILE_ROWS = 8
SLAB_AXES = 16  # A slab is this many axes of a block or tile.
SLAB_WORDS = SLAB_AXES // 2  # A word is an int32 that holds two coordinates.
EXCLUDED_PRICE = 1 << 26  # Price of a padding lane; above every weight.
_WIDTH = BLOCK_SIZE // 4  # A tile repeats each word in this many lanes.
_ROW_SIZE = SLAB_AXES * _WIDTH
_MIN_THREAD_BLOCK_COUNT = 8  # The blocks of a dense scan that share the loading of each tile.

# Kernels pass np.int64(0) for 0, because numba compiles a callee again for each literal argument.
Integer = int | np.integer[Any]


class Tile(NamedTuple):
    values: Array  # int16[slab, (row, word, lane, axis in word)]
    words: Array  # The same memory as int32[slab, row, (word, lane)].
    offsets: Array  # Added to the dot products of each row.
    scores: Array  # The output, int32[(row, lane of the block)].


def create_tile(slab_count: int) -> Tile:
    values = allocate_aligned((slab_count, TILE_ROWS * _ROW_SIZE), np.int16)
    values[:] = 0
    words = values.view(np.int32).reshape(slab_count, TILE_ROWS, -1)
    scores = allocate_aligned((TILE_ROWS * BLOCK_SIZE,), np.int32)
    return Tile(values, words, np.zeros(TILE_ROWS, np.int32), scores)


def pad_vectors(vectors: Array, row_count: int, rows: Array | slice) -> Array:
    """Return `row_count` zero vectors with a whole number of slabs, of which `rows` hold `vectors`."""
    dimension = vectors.shape[1]
    padded = np.zeros((row_count, dimension + -dimension % SLAB_AXES), np.int16)
    padded[rows, :dimension] = vectors
    return padded


def pack_blocks(vectors: Array) -> Array:
    """Reorder padded `vectors` to int16[block, slab, (word, lane, axis in word)]."""
    block_count, dimension = len(vectors) // BLOCK_SIZE, vectors.shape[1]
    words = allocate_aligned((block_count, dimension // 2, BLOCK_SIZE), np.int32)
    words[:] = vectors.view(np.int32).reshape(block_count, BLOCK_SIZE, dimension // 2).transpose(0, 2, 1)
    return words.view(np.int16).reshape(block_count, dimension // SLAB_AXES, SLAB_AXES * BLOCK_SIZE)


@compile_inlined
def load_row(tile: Tile, row: Integer, words: Array, offset: Integer) -> None:
    tile.offsets[row] = offset
    for slab in range(len(tile.words)):
        lanes, start = tile.words[slab, row], slab * SLAB_WORDS
        low = words[start], words[start + 1], words[start + 2], words[start + 3]
        high = words[start + 4], words[start + 5], words[start + 6], words[start + 7]
        for lane in range(_WIDTH):
            lanes[lane], lanes[lane + _WIDTH], lanes[lane + 2 * _WIDTH], lanes[lane + 3 * _WIDTH] = low
            upper = lane + 4 * _WIDTH
            lanes[upper], lanes[upper + _WIDTH], lanes[upper + 2 * _WIDTH], lanes[upper + 3 * _WIDTH] = high


@compile_inlined
def _scale_product(product: Any, factor: Any) -> Any:
    """Return `product * factor`. With a `factor` of 1, this stops reassociation without costing an instruction.

    LLVM replaces the condition by a `freeze` of `product`, which is all that remains after inlining.
    """
    scaled = np.int32(product * factor)
    return np.int32(0) if factor == 0 else scaled


@compile_inlined
def _add_product(total: Any, block: Array, block_index: Integer, rows: Array, row_index: Integer) -> Any:
    first = block[np.uint64(block_index)] * rows[np.uint64(row_index)]
    second = block[np.uint64(block_index + 1)] * rows[np.uint64(row_index + 1)]
    # Only an intact sum of two adjacent int16 products becomes pmaddwd.
    return np.int32(total + _scale_product(np.int32(first + second), np.int32(1)))


@compile_inlined
def _add_word(totals: Any, block: Array, rows: Array, word: Integer, starts: tuple[int, int]) -> Any:
    """Add one word's products to the `totals` of two rows and two lanes. More totals would spill with AVX2."""
    index, first = 2 * (word * BLOCK_SIZE + starts[0]), 2 * (word * _WIDTH + starts[1])
    return (
        _add_product(totals[0], block, index, rows, first),
        _add_product(totals[1], block, index + 2 * _WIDTH, rows, first),
        _add_product(totals[2], block, index, rows, first + _ROW_SIZE),
        _add_product(totals[3], block, index + 2 * _WIDTH, rows, first + _ROW_SIZE),
    )


@compile_inlined
def _add_four_words(totals: Any, block: Array, rows: Array, word: Integer, starts: tuple[int, int]) -> Any:
    # LLVM would vectorise a loop over the words instead of the one over the lanes.
    totals = _add_word(totals, block, rows, word, starts)
    totals = _add_word(totals, block, rows, word + 1, starts)
    totals = _add_word(totals, block, rows, word + 2, starts)
    return _add_word(totals, block, rows, word + 3, starts)


@compile_inlined
def _load_totals(scores: Array, index: int, is_first_slab: Any, offset: Any) -> Any:
    if is_first_slab:
        return offset, offset
    return scores[np.uint64(index)], scores[np.uint64(index + _WIDTH)]


@compile_inlined
def _store_totals(scores: Array, index: int, totals: Any) -> None:
    scores[np.uint64(index)], scores[np.uint64(index + _WIDTH)] = totals


@compile_inlined
def _multiply_slab(rows: Array, offsets: Array, row_count: Integer, block: Array, scores: Array, is_first: Any) -> None:
    # Flat arrays with unsigned indices and constant strides need only two alias checks, outside the inner two loops.
    for half in range(min(2, len(block))):  # With a constant count, the kernel takes 15-30% longer.
        for couple in range((row_count + 1) // 2):
            first, second = offsets[2 * couple], offsets[2 * couple + 1]
            for lane in range(_WIDTH):
                starts = half * 2 * _WIDTH + lane, couple * _ROW_SIZE + lane  # In words of `block` and `rows`.
                index = couple * 2 * BLOCK_SIZE + starts[0]
                upper = _load_totals(scores, index, is_first, first)
                lower = _load_totals(scores, index + BLOCK_SIZE, is_first, second)
                totals = _add_four_words(upper + lower, block, rows, np.int64(0), starts)
                totals = _add_four_words(totals, block, rows, np.int64(4), starts)
                _store_totals(scores, index, totals[:2])
                _store_totals(scores, index + BLOCK_SIZE, totals[2:])


@compile_borrowing
def _multiply_rows(values: Array, offsets: Array, row_count: Integer, block: Array, scores: Array) -> None:
    _multiply_slab(values[0], offsets, row_count, block[0], scores, np.bool_(True))
    for slab in range(1, len(block)):
        _multiply_slab(values[slab], offsets, row_count, block[slab], scores, np.bool_(False))


@compile_inlined
def score_block(tile: Tile, row_count: Integer, block: Array) -> None:
    """Set `tile.scores` to the dot products of the first `row_count` rows with `block`, plus the rows' offsets."""
    _multiply_rows(tile.values, tile.offsets, np.int64(row_count), block, tile.scores)


@compile_inlined
def raise_maxima(scores: Array, shift: Integer, maxima: Array) -> None:
    """Raise each lane of `maxima` to the largest of a tile's `scores`, shifted right by `shift`."""
    for lane in range(BLOCK_SIZE):
        score = scores[lane]
        for row in range(1, TILE_ROWS):
            score = max(score, scores[row * BLOCK_SIZE + lane])
        maxima[lane] = max(maxima[lane], np.int32(score >> (shift & 31)))


@compile_inlined
def fill_values(values: Array, value: Integer) -> None:
    for index in range(len(values)):
        values[index] = value


@compile_inlined
def compute_dot(first: Array, second: Array) -> int:
    """Return the dot product of two padded vectors."""
    total = np.int32(0)
    for axis in range(len(first)):
        total = np.int32(total + np.int32(first[axis]) * np.int32(second[axis]))
    return int(total)


@compile_borrowing
def _scan_dense(packed: Array, words: Array, tile: Tile, maxima: Array) -> None:
    """Raise `maxima`, an int32[block, lane], to the dot products of `packed` with each row of `words`."""
    for start in range(0, len(words), TILE_ROWS):
        for row in range(TILE_ROWS):
            load_row(tile, row, words[min(start + row, len(words) - 1)], np.int64(0))
        for block in range(len(packed)):
            score_block(tile, np.int64(TILE_ROWS), packed[block])
            raise_maxima(tile.scores, np.int64(0), maxima[block])


def compute_dense_maxima(queries: Array, targets: Array) -> Array:
    """Return the maximum dot product of each of `queries` with the non-empty `targets`, without an index."""
    packed = pack_blocks(pad_vectors(queries, len(queries) + -len(queries) % BLOCK_SIZE, slice(len(queries))))
    words = pad_vectors(targets, len(targets), slice(None)).view(np.int32)
    maxima = allocate_aligned((len(packed), BLOCK_SIZE), np.int32)
    maxima[:] = -EXCLUDED_PRICE

    def scan_blocks(_: int, blocks: slice) -> None:
        _scan_dense(packed[blocks], words, create_tile(packed.shape[1]), maxima[blocks])

    SCAN_THREADS.process_items(scan_blocks, SCAN_THREADS.split_range(len(packed), _MIN_THREAD_BLOCK_COUNT))
    return maxima.ravel()[: len(queries)]
