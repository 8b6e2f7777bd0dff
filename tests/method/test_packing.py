import numpy as np
import pytest

from fedmatch.errors import InputError
from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.directions import decode_directions, encode_directions
from fedmatch.method.packing import MAX_PEAK, SCORE_CODE, RowCode, pack_links, unpack_links
from fedmatch.method.row_groups import decode_groups, encode_groups


@pytest.mark.parametrize("level_count", [15, 16])
@pytest.mark.parametrize("column_count", [1, 2, 7, 24, 32])
def test_packed_rows_are_within_half_a_step(column_count, level_count):
    peaks, code = np.arange(MAX_PEAK + 1)[:, None], RowCode("score", level_count)
    values = np.random.default_rng(0).integers(-peaks, peaks + 1, (len(peaks), column_count))
    arrays = code.pack_rows(values)
    assert arrays["score_codes"].nbytes == len(values) * np.ceil(column_count / 2)
    decoded = code.unpack_rows(arrays, len(values), column_count)
    assert (np.abs(decoded - values) <= np.abs(values).max(axis=1, keepdims=True) / (level_count - 0.001)).all()
    assert level_count % 2 == 0 or not decoded[values == 0].any()


def test_a_row_above_the_largest_peak_keeps_its_direction():
    decoded = SCORE_CODE.unpack_rows(SCORE_CODE.pack_rows(np.array([[30_000, -12_000, 0, 0]])), 1, 4)
    np.testing.assert_allclose(decoded, np.array([[7, -3, 0, 0]]) * MAX_PEAK / 7.5)


@pytest.mark.parametrize("name", ["score_codes", "score_peaks"])
def test_truncated_rows_are_refused(name):
    arrays = SCORE_CODE.pack_rows(np.ones((5, 8)))
    with pytest.raises(InputError, match=name):
        SCORE_CODE.unpack_rows(arrays | {name: arrays[name][..., 1:]}, None, 8)


@pytest.mark.parametrize("link_count", [1, 5, 30])
def test_the_error_of_links_depends_only_on_the_range_of_their_row(link_count):
    random = np.random.default_rng(0)
    lowest, highest = np.sort(random.integers(-127, 128, (2, 500, 1)), axis=0)
    links = random.integers(lowest, highest + 1, (500, link_count)).astype(np.int8)
    ranges = np.ptp(links.astype(int), axis=1, keepdims=True)
    assert (np.abs(unpack_links(pack_links(links), link_count) - links) <= (ranges + 1) / 32).all()


def test_directions_are_accurate_and_unselected_rows_hold_no_data():
    random = np.random.default_rng(0)
    centers, populations = random.integers(-40, 40, (5, 32), np.int8), random.integers(0, 5, 300, np.int8)
    vectors = centers[populations]
    vectors[10:] += random.integers(-20, 21, (290, 32), np.int8)
    is_selected = np.arange(300) % 3 > 0
    arrays = encode_directions(vectors, is_selected, populations, centers)
    assert not any(array[~is_selected].any() for array in arrays.values())
    decoded = decode_directions(arrays | {"population_vectors": centers}, populations)
    assert not decoded[~is_selected].any()
    assert np.abs(decoded - vectors[:, :24])[is_selected].max() == 20 / 4


def test_directions_are_within_half_a_step_for_any_peak():
    random, peaks = np.random.default_rng(0), np.arange(1, 128)[:, None]
    vectors, populations = random.integers(-peaks, peaks + 1, (127, 32)).astype(np.int8), np.zeros(127, np.int8)
    centers = {"population_vectors": np.zeros((1, 32), np.int8)}
    arrays = encode_directions(vectors, np.ones(127, bool), populations, *centers.values())
    assert arrays["direction_codes"].nbytes == 127 * 6
    errors = decode_directions(arrays | centers, populations) - vectors[:, :24].astype(int)
    assert (np.abs(errors) <= np.abs(vectors[:, :24]).max(axis=1, keepdims=True) / 4 + 0.5).all()


def test_groups_restore_two_masks_for_each_of_127_populations_from_one_byte():
    random = np.random.default_rng(0)
    populations = random.integers(127, size=10_000)
    lineages = np.where(random.random(10_000) < 0.5, FULL_MASK, populations).astype(np.uint16)
    arrays = encode_groups(populations, lineages)
    assert arrays["groups"].nbytes == 10_000 and len(arrays["group_lineages"]) == 254
    np.testing.assert_array_equal(decode_groups(arrays, 127, 10_000), (populations, lineages))


@pytest.mark.parametrize("name", ["groups", "group_populations", "group_lineages"])
def test_a_group_out_of_range_is_refused(name):
    arrays = encode_groups(np.array([0, 2, 2]), np.array([1, FULL_MASK, 4], np.uint16))
    with pytest.raises(InputError, match=name):
        decode_groups(arrays | {name: arrays[name] + 1}, 3, 3)
