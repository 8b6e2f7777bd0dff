import numpy as np
import pytest

from fedmatch.datasets.preparation.blocks import compress_matrix, expand_block
from fedmatch.datasets.preparation.packing import decode_rows, encode_rows, pack_rows, unpack_rows

VALUES = np.float32([1, 2, 15, 16, 17, 65_535, 65_536, 0.5, 1.5, -1, -16, 1e-45, 3e38, np.inf, -np.inf, np.nan])


@pytest.mark.parametrize(("feature_count", "density"), [(40, 0.9), (300, 0.06), (70_000, 0.00002), (5, 0)])
@pytest.mark.parametrize("value_count", [3, 6, len(VALUES)])
def test_any_rows_return_bit_for_bit(feature_count, density, value_count):
    generator = np.random.default_rng(0)
    is_nonzero = generator.random((30, feature_count)) < density
    matrix = np.where(is_nonzero, generator.choice(VALUES[:value_count], is_nonzero.shape), np.float32(0))
    rows = generator.permutation(30)
    packed = decode_rows(encode_rows(pack_rows(compress_matrix(matrix), rows)))
    block = unpack_rows([packed.slice_rows(0, 7), packed.slice_rows(7, 19), packed.slice_rows(19, 99)], rows)
    assert expand_block(block, feature_count).tobytes() == matrix.tobytes()


def test_small_count_takes_one_byte():
    matrix = np.random.default_rng(0).poisson(1, (100, 1000)).astype(np.float32)
    assert len(encode_rows(pack_rows(compress_matrix(matrix), np.arange(100)))) < 1.01 * np.count_nonzero(matrix)


def test_escaped_gaps_and_values_are_stored_as_byte_planes():
    matrix = np.zeros((1, 1000), np.float32)
    matrix[0, [300, 601, 902]] = 258
    data = encode_rows(pack_rows(compress_matrix(matrix), np.arange(1)))
    assert bytes([44, 44, 44, 1, 1, 1]) in data and bytes([2, 2, 2, 1, 1, 1]) in data
