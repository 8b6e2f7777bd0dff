"""The SIMD kernels, which multiply a block of 128 transposed int8 vectors with the vectors of a ring.

A word is two coordinates. A block stores each coordinate plus 128, so that a word's product is one `pmaddubsw`. A ring
has two halves of transposed vectors. At shift `s`, lane `i` meets the vectors at position `s + i % 32` of both halves,
so all operands are plain loads. Sums wrap around, and each vector's offset removes the block's bias from them.

The loops are shaped for LLVM's loop vectoriser. A change can make them 50 times slower without changing a result;
`benchmarks/assignment.py` prints their rate, and journal/assignment-int8.md lists the shapes that failed.
"""

from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined

MAX_NORM = 112  # The product of two words cannot saturate: 112 * 112 + 112 * 128 * sqrt(2) < 2**15.
MAX_DOT = MAX_NORM**2
DIMENSION = 16
WORD_COUNT = DIMENSION // 2
BLOCK_SIZE = 128
WIDTH = BLOCK_SIZE // 4
BIAS, WORD_BIAS = 128, 0x8080
BUCKET_COUNT = 16
MAX_SHIFT_COUNT = 512
_HALF_SIZE = MAX_SHIFT_COUNT + 2 * WIDTH

# Kernels pass np.int64(0) for 0, because numba compiles a callee again for each literal argument.
Integer = int | np.integer[Any]


class Ring(NamedTuple):
    values: Array  # int8[(word, half, position, axis in word)]
    words: Array  # The same memory as uint16.
    offsets: Array  # int16[(half, position)], added to the products.
    scratch: Array


class Block(NamedTuple):
    values: Array
    words: Array  # The same memory as uint16[word, lane].


def create_block(data_type: type) -> Block:
    words = allocate_aligned((WORD_COUNT, BLOCK_SIZE), np.uint16)
    words[:] = WORD_BIAS
    return Block(words.view(data_type).ravel(), words)


def create_ring() -> Ring:
    words = allocate_aligned((WORD_COUNT * 2 * _HALF_SIZE,), np.uint16)
    scratch = allocate_aligned((_HALF_SIZE * WORD_COUNT,), np.uint16)
    return Ring(words.view(np.int8), words, allocate_aligned((2 * _HALF_SIZE,), np.int16), scratch)


def pad_vectors(vectors: Array, row_count: int, rows: Array | slice) -> Array:
    """Return `row_count` zero vectors whose dimension is a multiple of 16, of which `rows` hold `vectors`."""
    dimension = vectors.shape[1]
    padded = np.zeros((row_count, dimension + -dimension % DIMENSION), np.int8)
    padded[rows, :dimension] = vectors
    return padded


def pack_blocks(vectors: Array) -> Array:
    """Return one block for each 16 axes of each 128 padded `vectors`, as uint8[block, (word, lane, axis in word)]."""
    words = (
        vectors.view(np.uint16)
        .reshape(len(vectors) // BLOCK_SIZE, BLOCK_SIZE, vectors.shape[1] // 2)
        .transpose(0, 2, 1)
    )
    blocks = np.bitwise_xor(words, np.uint16(WORD_BIAS), out=allocate_aligned(words.shape, np.uint16))
    return blocks.view(np.uint8).reshape(-1, DIMENSION * BLOCK_SIZE)


def compute_biases(vectors: Array) -> Array:
    """Return what a block's bias adds to the products with each of `vectors`."""
    return np.einsum("ix->i", vectors, dtype=np.int16) * np.int16(BIAS)


@compile_inlined
def fill_values(values: Array, value: Integer) -> None:
    for index in range(len(values)):
        values[index] = value


@compile_inlined
def compute_dot(first: Array, second: Array) -> int:
    total = 0
    for axis in range(DIMENSION):
        total += first[axis] * second[axis]
    return total


@compile_inlined
def store_vector(ring: Ring, half: Integer, position: Integer, words: Array, offset: Integer) -> None:
    index = half * _HALF_SIZE + position
    ring.offsets[np.uint64(index)] = offset
    for word in range(WORD_COUNT):
        ring.words[np.uint64(index + word * 2 * _HALF_SIZE)] = words[word]


@compile_borrowing
def store_vectors(ring: Ring, half: Integer, words: Array, offsets: Array, selection: Array) -> None:
    """Store the vectors `selection` of `words` from position 0 on. Copying them first lets LLVM transpose them."""
    ring_words, ring_offsets = ring.words[half * _HALF_SIZE :], ring.offsets[half * _HALF_SIZE :]
    source, copies = words.reshape(-1).view(np.int64), ring.scratch.view(np.int64)
    for position in range(len(selection)):
        target = np.int64(selection[position])
        first, second = source[np.uint64(2 * target)], source[np.uint64(2 * target + 1)]
        copies[np.uint64(2 * position)], copies[np.uint64(2 * position + 1)] = first, second
        ring_offsets[position] = offsets[np.uint64(target)]
    for position in range(len(selection)):
        for word in range(WORD_COUNT):
            value = ring.scratch[np.uint64(position * WORD_COUNT + word)]
            ring_words[np.uint64(position + word * 2 * _HALF_SIZE)] = value


@compile_inlined
def repeat_vector(ring: Ring, half: Integer, shift: Integer, words: Array) -> None:
    """Store `words` at all the positions that the lanes meet at `shift`."""
    values = words[0], words[1], words[2], words[3], words[4], words[5], words[6], words[7]
    for lane in range(WIDTH):  # LLVM would unroll a loop with one store instead of vectorising it.
        for word in range(WORD_COUNT):
            ring.words[np.uint64((2 * word + half) * _HALF_SIZE + shift + lane)] = values[word]


@compile_inlined
def _add_product(total: Any, block: Array, block_index: Integer, values: Array, index: Integer) -> Any:
    first = np.int32(np.int32(block[np.uint64(block_index)]) * np.int32(values[np.uint64(index)]))
    second = np.int32(np.int32(block[np.uint64(block_index + 1)]) * np.int32(values[np.uint64(index + 1)]))
    # Only a saturated sum becomes pmaddubsw.
    return np.int16(total + np.int16(min(max(np.int32(first + second), np.int32(-32768)), np.int32(32767))))


@compile_inlined
def _add_word(totals: Any, block: Array, values: Array, word: Integer, lane: int, position: int) -> Any:
    index, first = 2 * (word * BLOCK_SIZE + lane), 2 * (word * 2 * _HALF_SIZE + position)
    second = first + 2 * _HALF_SIZE
    return (
        _add_product(totals[0], block, index, values, first),
        _add_product(totals[1], block, index + 2 * WIDTH, values, first),
        _add_product(totals[2], block, index + 4 * WIDTH, values, first),
        _add_product(totals[3], block, index + 6 * WIDTH, values, first),
        _add_product(totals[4], block, index, values, second),
        _add_product(totals[5], block, index + 2 * WIDTH, values, second),
        _add_product(totals[6], block, index + 4 * WIDTH, values, second),
        _add_product(totals[7], block, index + 6 * WIDTH, values, second),
    )


@compile_inlined
def _add_four_words(totals: Any, block: Array, values: Array, word: Integer, lane: int, position: int) -> Any:
    # LLVM would vectorise a loop over the words instead of the one over the lanes.
    totals = _add_word(totals, block, values, word, lane, position)
    totals = _add_word(totals, block, values, word + 1, lane, position)
    totals = _add_word(totals, block, values, word + 2, lane, position)
    return _add_word(totals, block, values, word + 3, lane, position)


@compile_inlined
def _add_dots(totals: Any, block: Array, values: Array, lane: int, position: int) -> Any:
    """Add the products of the lanes `lane::32` with the first half at `position`, followed by those with the second."""
    totals = _add_four_words(totals, block, values, np.int64(0), lane, position)
    return _add_four_words(totals, block, values, np.int64(4), lane, position)


@compile_inlined
def _get_zero(iteration: int) -> int:
    """Return an offset that LLVM cannot prove constant. It forms no pmaddubsw from a loop-invariant operand."""
    return iteration >> 32


@compile_inlined
def _compute_scores(block: Array, values: Array, offsets: Array, lane: int, position: int) -> Any:
    first, second = offsets[np.uint64(position)], offsets[np.uint64(position + _HALF_SIZE)]
    return _add_dots((first, first, first, first, second, second, second, second), block, values, lane, position)


@compile_inlined
def _raise_maximum(maxima: Array, lane: int, first: Any, second: Any) -> None:
    maxima[np.uint64(lane)] = max(maxima[np.uint64(lane)], max(first, second))


@compile_borrowing
def raise_maxima(block: Array, values: Array, offsets: Array, shift_count: int, maxima: Array) -> None:
    """Raise each lane of `maxima` to its scores with a ring's `values` and `offsets`."""
    for shift in range(shift_count):
        lanes = block[_get_zero(shift) :]
        for lane in range(WIDTH):
            scores = _compute_scores(lanes, values, offsets, lane, shift + lane)
            _raise_maximum(maxima, lane, scores[0], scores[4])
            _raise_maximum(maxima, lane + WIDTH, scores[1], scores[5])
            _raise_maximum(maxima, lane + 2 * WIDTH, scores[2], scores[6])
            _raise_maximum(maxima, lane + 3 * WIDTH, scores[3], scores[7])


@compile_inlined
def _raise_bucket(buckets: Array, index: int, first: Any, second: Any, tag: Any) -> None:
    best, best_tag, score = buckets[np.uint64(index)], buckets[np.uint64(index + BLOCK_SIZE)], max(first, second)
    buckets[np.uint64(index + BLOCK_SIZE)] = np.int16(tag + (second > first)) if score > best else best_tag
    buckets[np.uint64(index)] = max(best, score)


@compile_borrowing
def raise_buckets(block: Array, values: Array, offsets: Array, start: int, shift_count: int, buckets: Array) -> None:
    """Like `raise_maxima`, for int16[(bucket, score or tag, lane)]. Consecutive shifts take the buckets in turn.

    A tag is `2 * ((start + shift) // BUCKET_COUNT) + half`. `start` and `shift_count` are multiples of `BUCKET_COUNT`.
    """
    for group in range(shift_count // BUCKET_COUNT):
        tag = np.int16(2 * (start // BUCKET_COUNT + group))
        for bucket in range(BUCKET_COUNT):
            shift = group * BUCKET_COUNT + bucket
            lanes = block[_get_zero(shift) :]
            for lane in range(WIDTH):
                scores = _compute_scores(lanes, values, offsets, lane, shift + lane)
                index = bucket * 2 * BLOCK_SIZE + lane
                _raise_bucket(buckets, index, scores[0], scores[4], tag)
                _raise_bucket(buckets, index + WIDTH, scores[1], scores[5], tag)
                _raise_bucket(buckets, index + 2 * WIDTH, scores[2], scores[6], tag)
                _raise_bucket(buckets, index + 3 * WIDTH, scores[3], scores[7], tag)


@compile_inlined
def _load_totals(row: Array, index: int) -> Any:
    first, second = row[np.uint64(index)], row[np.uint64(index + WIDTH)]
    return first, second, row[np.uint64(index + 2 * WIDTH)], row[np.uint64(index + 3 * WIDTH)]


@compile_inlined
def _store_totals(row: Array, index: int, totals: Any) -> None:
    row[np.uint64(index)], row[np.uint64(index + WIDTH)] = totals[:2]
    row[np.uint64(index + 2 * WIDTH)], row[np.uint64(index + 3 * WIDTH)] = totals[2:]


@compile_borrowing
def add_rows(blocks: Array, values: Array, slab_count: int, first_row: Array, second_row: Array) -> None:
    """Add the products of the flat `blocks`, `slab_count` for each 128 vectors, with two repeated vectors."""
    for block in range(len(first_row) // BLOCK_SIZE):
        for slab in range(slab_count):
            for lane in range(WIDTH):
                index, start = block * BLOCK_SIZE + lane, (block * slab_count + slab) * WORD_COUNT * BLOCK_SIZE + lane
                totals = _load_totals(first_row, index) + _load_totals(second_row, index)
                totals = _add_dots(totals, blocks, values, start, slab * WIDTH + lane)
                _store_totals(first_row, index, totals[:4])
                _store_totals(second_row, index, totals[4:])


@compile_inlined
def _add_two_products(total: Any, block: Array, values: Array, index: int) -> Any:
    total = _add_product(total, block, index, values, index)
    return _add_product(total, block, index + 2 * BLOCK_SIZE, values, index + 2 * BLOCK_SIZE)


@compile_inlined
def _compute_lane_dot(block: Array, values: Array, bias: Any, lane: int) -> Any:
    """Return the dot product of one `lane` of `block` with that of the unbiased block `values`."""
    total = _add_two_products(np.int16(-bias), block, values, 2 * lane)
    total = _add_two_products(total, block, values, 2 * (lane + 2 * BLOCK_SIZE))
    total = _add_two_products(total, block, values, 2 * (lane + 4 * BLOCK_SIZE))
    return _add_two_products(total, block, values, 2 * (lane + 6 * BLOCK_SIZE))


@compile_inlined
def store_lane(block: Block, lane: int, words: Array) -> None:
    for word in range(WORD_COUNT):  # A `reshape` would be a call into numba's C library for each lane.
        block.words[word, np.uint64(lane)] = words[word] ^ WORD_BIAS


@compile_borrowing
def compute_block_dots(blocks: Array, values: Array, bias: int, dots: Array) -> None:
    for block in range(len(blocks)):
        lanes, factors, output = blocks[block], values[_get_zero(block) :], dots[block * BLOCK_SIZE :]
        for lane in range(BLOCK_SIZE):
            output[lane] = _compute_lane_dot(lanes, factors, bias, lane)


@compile_inlined
def compute_bias(vector: Array) -> int:
    total = 0
    for axis in range(DIMENSION):
        total += vector[axis]
    return total * BIAS


@compile_inlined
def fill_block(block: Block, words: Array) -> None:
    """Store `words` in every lane, without a bias."""
    for word in range(WORD_COUNT):
        fill_values(block.words[word], np.int64(words[word]))
