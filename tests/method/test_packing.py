import numpy as np
import pytest

from fedmatch.errors import InputError
from fedmatch.method.directions import decode_directions, encode_directions
from fedmatch.method.packing import MAX_PEAK, pack_rows, unpack_rows


@pytest.mark.parametrize("column_count", [2, 24, 32])
def test_packed_rows_are_within_half_a_step(column_count):
    peaks = np.arange(MAX_PEAK + 1)[:, None]
    values = np.random.default_rng(0).integers(-peaks, peaks + 1, (len(peaks), column_count))
    arrays = pack_rows("score", values)
    assert arrays["score_codes"].nbytes == values.size // 2
    decoded = unpack_rows(arrays, "score", column_count)
    assert (np.abs(decoded - values) <= np.abs(values).max(axis=1, keepdims=True) / 14.99).all()
    assert not decoded[values == 0].any()


def test_a_row_above_the_largest_peak_keeps_its_direction():
    decoded = unpack_rows(pack_rows("score", np.array([[30_000, -12_000, 0, 0]])), "score", 4)
    np.testing.assert_allclose(decoded, np.array([[7, -3, 0, 0]]) * MAX_PEAK / 7.5)


@pytest.mark.parametrize("name", ["score_codes", "score_peaks"])
def test_truncated_rows_are_refused(name):
    arrays = pack_rows("score", np.ones((5, 8)))
    with pytest.raises(InputError, match=name):
        unpack_rows(arrays | {name: arrays[name][..., 1:]}, "score", 8)


def test_directions_are_accurate_and_unselected_rows_hold_no_data():
    random = np.random.default_rng(0)
    centers, populations = random.integers(-40, 40, (5, 32), np.int8), random.integers(0, 5, 300, np.int8)
    vectors = centers[populations]
    vectors[10:] += random.integers(-20, 21, (290, 32), np.int8)
    is_selected = np.arange(300) % 3 > 0
    arrays = encode_directions(vectors, is_selected, populations, centers)
    assert not any(array[~is_selected].any() for array in arrays.values())
    decoded = decode_directions(arrays | {"populations": populations, "population_vectors": centers})
    assert not decoded[~is_selected].any()
    assert np.abs(decoded - vectors[:, :24])[is_selected].max() == 1
