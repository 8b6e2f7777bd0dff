import numpy as np
import pytest

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.numerics.segments import decode_segments, encode_segments


@pytest.mark.parametrize("cell_count", [1, 257, 140_000])
@pytest.mark.parametrize("max_number", [0, 3, 65_535, 70_000])
@pytest.mark.parametrize("code_values", [[7], [0, 255], range(250, 256), range(256)], ids=str)
def test_segments_are_lossless(cell_count, max_number, code_values):
    random = np.random.default_rng(0)
    numbers = random.integers(0, max_number, cell_count, np.min_scalar_type(max_number), endpoint=True)
    codes = random.choice(code_values, cell_count).astype(np.uint8)
    actual_numbers, actual_codes = decode_segments(decode_arrays(encode_arrays(encode_segments(numbers, codes))))
    np.testing.assert_array_equal(actual_numbers, numbers, strict=True)
    np.testing.assert_array_equal(actual_codes, codes, strict=True)


def test_cells_with_few_pairs_and_similar_codes_take_about_one_byte():
    random, cells = np.random.default_rng(0), np.arange(100_000)
    numbers = (cells // 50 + random.integers(0, 7, len(cells))).astype(np.uint16)
    codes = random.integers(200, 220, len(cells), np.uint8)
    assert len(encode_arrays(encode_segments(numbers, codes))) < 1.25 * len(cells)
