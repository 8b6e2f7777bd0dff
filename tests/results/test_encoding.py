import numpy as np
import pytest

from fedmatch.arrays import encode_arrays
from fedmatch.numerics.segments import encode_segments
from fedmatch.results.encoding import decode_result, encode_result, expand_cells

CELL_COUNT = 200_000


def create_arrays(pair_count):
    generator = np.random.default_rng(0)
    return {
        "pair": np.r_[-1, pair_count - 1, generator.integers(-1, pair_count, CELL_COUNT - 2)].astype(np.int32),
        "status": generator.integers(0, 3, CELL_COUNT, np.uint8),
        "score": np.r_[0, 1, generator.random(CELL_COUNT - 2)].astype(np.float16),
        "further": np.eye(3),
    }


@pytest.mark.parametrize(("pair_count", "bytes_per_cell"), [(255, 3), (256, 4), (65_535, 4), (65_536, 6)])
def test_cells_are_packed_without_loss(pair_count, bytes_per_cell):
    arrays = create_arrays(pair_count)
    data = encode_result(arrays)
    assert len(data) // CELL_COUNT == bytes_per_cell
    assert encode_arrays(decode_result(data)) == encode_arrays(arrays)


@pytest.mark.parametrize(
    ("name", "value"), [("score", np.nan), ("score", -0.0), ("score", 2), ("status", 4), ("pair", -2)]
)
def test_values_that_do_not_fit_the_packing_are_kept(name, value):
    arrays = create_arrays(1000)
    arrays[name][5] = value
    assert encode_arrays(decode_result(encode_result(arrays))) == encode_arrays(arrays)


def test_reasons_take_no_additional_bytes():
    reasons = np.arange(6000, dtype=np.int32) % 6
    arrays = {
        "pair": np.where(reasons, -1, np.arange(6000, dtype=np.int32) - 1),
        "status": (reasons == 0).astype(np.uint8),
        "score": (reasons == 0).astype(np.float16),
        "cell_reason": reasons.astype(np.uint8),
    }
    data = encode_result(arrays)
    assert len(data) < 4.1 * len(reasons)
    decoded = decode_result(data)
    assert decoded.keys() == arrays.keys()
    for name, expected in arrays.items():
        np.testing.assert_array_equal(decoded[name], expected, strict=True)


@pytest.mark.parametrize("pair_count", [4, 70_000])
def test_compact_cells_are_expanded(pair_count):
    pair_numbers = np.array([2, 1, 0, pair_count, 1, 3], np.min_scalar_type(pair_count))
    compact = encode_segments(pair_numbers, np.array([128, 0, 4, 64, 255, 32], np.uint8)) | {
        "compact_code_scores": (np.arange(256) / 256).astype(np.float16),
        "compact_metacell_sizes": np.array([3, 2, 1], np.int32),
        "compact_pivot_count": np.array([2], np.int32),
        "pair_metacells": np.r_[1, 0, 2:pair_count].astype(np.int32),
    }
    expected = {
        "pair": np.array([1, 0, -1, pair_count - 1, 0, 2], np.int32),
        "status": np.array([2, 1, 0, 1, 2, 1], np.uint8),
        "score": np.array([0.5, 0, 0, 0.25, 255 / 256, 0.125], np.float16),
        "cell_reason": np.array([0, 0, 4, 0, 0, 0], np.uint8),
        "pair_metacells": compact["pair_metacells"],
    }
    assert encode_arrays(expand_cells(decode_result(encode_result(compact)))) == encode_arrays(expected)
