"""Fields of view whose coordinates overlap."""

from itertools import combinations

import numpy as np
import pandas as pd
import pytest

from fedmatch.report.fields_of_view import arrange_fields, find_colliding_cells, find_collisions, separates_collisions

COORDINATES = np.random.default_rng(0).random((4000, 2)) * [2000, 1000]


def create_column(name, values):
    return pd.Series(pd.Categorical(values), name=name)


def test_field_numbers_that_restart_for_each_donor_get_disjoint_boxes_and_keep_distances():
    fields, coordinates = np.arange(4000) % 5, COORDINATES.copy()
    coordinates[7] = np.nan
    columns = [
        create_column("donor", np.array(["a", "a", "b", "b", None])[fields]),
        create_column("fov", fields % 2),
        create_column("batch", ["x"] * 4000),
    ]
    arranged, grid = arrange_fields(coordinates, columns)
    names = [field.name for field in grid]
    assert names == [*(f"donor {donor}, fov {fov}" for donor in "ab" for fov in (0, 1)), "donor nan, fov 0"]
    boxes = [(np.nanmin(arranged[fields == i], axis=0), np.nanmax(arranged[fields == i], axis=0)) for i in range(5)]
    assert all((first[1] < second[0]).any() for first, second in combinations(boxes, 2))
    assert pd.DataFrame(arranged - coordinates).groupby(fields).std().max(axis=None) < 1e-6
    assert np.isnan(arranged).any(axis=1).nonzero()[0].tolist() == [7]


def test_tiles_of_a_stitched_slide_stay_together():
    tiles = create_column("tile", (COORDINATES // 500).astype(int) @ [1, 4])
    arranged, names = arrange_fields(COORDINATES, [tiles])
    assert (names, np.array_equal(arranged, COORDINATES)) == ([], True)
    _, grid = arrange_fields(COORDINATES, [tiles, create_column("slide", np.arange(4000) % 2)])
    assert [field.name for field in grid] == ["slide 0", "slide 1"]


@pytest.mark.parametrize("image_count", [2, 30])
def test_column_of_the_images_is_recognized_by_colliding_cells(image_count):
    images, x, y = np.indices((image_count, 40, 40)).reshape(3, -1)
    generator = np.random.default_rng(0)
    coordinates = np.column_stack([x, y]) + generator.uniform(0, 0.7, (len(x), 2))
    assert len(find_colliding_cells(coordinates[images == 0])) == 0
    columns = {"scan": images, "type": generator.integers(0, 5, len(x)), "zone": x // 10, "row": np.arange(len(x))}
    collisions = find_colliding_cells(coordinates)
    found = [name for name, values in columns.items() if separates_collisions(collisions, create_column(name, values))]
    assert found == ["scan"]


def test_constant_coordinates_make_no_column_a_field():
    collisions = find_colliding_cells(np.zeros((1000, 2)))
    assert not any(separates_collisions(collisions, create_column("type", np.arange(1000) % n)) for n in range(2, 9))


@pytest.mark.parametrize("has_column", [False, True])
def test_collisions_are_found_from_a_sample_that_has_none(has_column):
    images, x, y = np.indices((2, 300, 300)).reshape(3, -1)
    coordinates = np.column_stack([x, y]) + np.random.default_rng(0).uniform(0, 0.7, (len(x), 2))
    column, sample = create_column("scan", images), np.flatnonzero((x % 6 == 3 * images) & (y % 6 == 0))
    assert len(find_colliding_cells(coordinates[sample])) == 0
    collisions = find_collisions(coordinates, [column] * has_column, sample)
    assert (len(collisions) > 1000, separates_collisions(collisions, column)) == (not has_column,) * 2
