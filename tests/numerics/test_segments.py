import numpy as np
import pytest

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.numerics.segments import SegmentReader, encode_segments, erase_segment_cells


@pytest.mark.parametrize("cell_count", [1, 257, 140_000])
@pytest.mark.parametrize("max_number", [0, 3, 65_535, 70_000])
@pytest.mark.parametrize("code_values", [[7], [0, 255], range(250, 256), range(256)], ids=str)
def test_segments_are_lossless(cell_count, max_number, code_values):
    random = np.random.default_rng(0)
    numbers = random.integers(0, max_number, cell_count, np.min_scalar_type(max_number), endpoint=True)
    codes = random.choice(code_values, cell_count).astype(np.uint8)
    reader = SegmentReader(decode_arrays(encode_arrays(encode_segments(numbers, codes))))
    for cells in (slice(0, cell_count), slice(cell_count // 3, cell_count // 2 + 1), slice(cell_count - 1, cell_count)):
        actual_numbers, actual_codes = reader.read_cells(cells)
        np.testing.assert_array_equal(actual_numbers, numbers[cells].astype(np.uint32), strict=True)
        np.testing.assert_array_equal(actual_codes, codes[cells], strict=True)


@pytest.mark.parametrize("number_type", [np.uint8, np.uint16])
def test_erased_cells_leave_no_trace_in_the_bytes(number_type):
    random, cell_count = np.random.default_rng(0), 300_000
    numbers, codes = random.integers(0, 9, cell_count, number_type), random.integers(0, 40, cell_count, np.uint8)
    is_erased = random.random(cell_count) < 0.2
    expected = encode_segments(numbers * ~is_erased, codes * ~is_erased)
    assert encode_arrays(erase_segment_cells(encode_segments(numbers, codes), is_erased)) == encode_arrays(expected)


def test_cells_with_few_pairs_and_similar_codes_take_about_one_byte():
    random, cells = np.random.default_rng(0), np.arange(100_000)
    numbers = (cells // 50 + random.integers(0, 7, len(cells))).astype(np.uint16)
    codes = random.integers(200, 220, len(cells), np.uint8)
    assert len(encode_arrays(encode_segments(numbers, codes))) < 1.25 * len(cells)
