"""Stores with the layout that spatialdata 0.7 writes."""

import struct

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest
import zarr
from anndata.io import write_elem

from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning", "ignore::PendingDeprecationWarning")


def create_square(x, y, size):
    return [(x, y), (x + size, y), (x + size, y + size), (x, y + size), (x, y)]


TRIANGLE = [[[(0, 0), (0, 3), (6, 0), (0, 0)]]]
SQUARE_WITH_HOLE = [[create_square(0, 0, 4), create_square(0, 0, 2)]]
TWO_SQUARES = [[create_square(0, 0, 1)], [create_square(10, 0, 2)[::-1]]]
SHAPES = [TRIANGLE, SQUARE_WITH_HOLE, TWO_SQUARES]
CENTROIDS = np.array([[2, 1], [7 / 3, 7 / 3], [8.9, 0.9]])


def encode_wkb(polygons):
    parts = [
        struct.pack("<BII", 1, 3, len(rings))
        + b"".join(struct.pack("<I", len(ring)) + np.array(ring, "<f8").tobytes() for ring in rings)
        for rings in polygons
    ]
    return parts[0] if len(parts) == 1 else struct.pack("<BII", 1, 6, len(parts)) + b"".join(parts)


def encode_geoarrow(item):
    return {"x": float(item[0]), "y": float(item[1])} if isinstance(item, tuple) else list(map(encode_geoarrow, item))


def create_step(kind, axes="xy", system="global", **fields):
    axes = [{"name": name} for name in axes]
    return {"type": kind, "input": {"name": "xy", "axes": axes}, "output": {"name": system, "axes": axes}, **fields}


def write_store(path, geometry, index=(7, 8, 9), steps=None, regions=("cells",) * 3, **obsm):
    """The table lists the three shapes in reverse order."""
    root = zarr.open_group(path, mode="w")
    table = create_anndata(draw_intensities(MARKERS)[:3], region=pd.Categorical(regions), instance=list(index)[::-1])
    table.obsm = obsm
    write_elem(root.create_group("tables"), "table", table)
    root["tables/table"].attrs.update({"region_key": "region", "instance_key": "instance"})
    root.create_group("shapes/cells").attrs["coordinateTransformations"] = steps or [create_step("identity")]
    shapes = pa.Table.from_pandas(pd.DataFrame({"radius": 1.0}, index)).append_column("geometry", pa.array(geometry))
    pyarrow.parquet.write_table(shapes, path / "shapes/cells/shapes.parquet")
    return path


def read_coordinates(path):
    return read_contents(path, "protein")["coordinates"]


@pytest.mark.parametrize("index", [[7, 8, 9], range(3), ["a", "b", "c"]])
@pytest.mark.parametrize(
    "geometry",
    [
        list(map(encode_wkb, SHAPES)),
        encode_geoarrow(SHAPES),
        [struct.pack("<BIdd", 1, 1, *point) for point in CENTROIDS],
        [struct.pack("<BIddd", 1, 1001, *point, 5) for point in CENTROIDS],
        encode_geoarrow(list(map(tuple, CENTROIDS))),
    ],
    ids=["polygons", "geoarrow polygons", "circles", "spheres", "geoarrow circles"],
)
def test_coordinates_are_the_centroids_of_the_shapes(tmp_path, geometry, index):
    np.testing.assert_allclose(read_coordinates(write_store(tmp_path, geometry, index)), CENTROIDS[::-1], rtol=1e-6)


def test_centroids_are_transformed_to_the_global_system(tmp_path):
    sequence = [
        create_step("scale", scale=[2, 3]),
        create_step("translation", "yx", translation=[10, 20]),
        create_step("affine", affine=[[1, 0.5, 3], [0, 2, 1]]),
    ]
    steps = [create_step("identity", system="microns"), create_step("sequence", transformations=sequence)]
    expected = (CENTROIDS * [2, 3] + [20, 10]) @ [[1, 0], [0.5, 2]] + [3, 1]
    path = write_store(tmp_path, list(map(encode_wkb, SHAPES)), steps=steps)
    np.testing.assert_allclose(read_coordinates(path), expected[::-1], rtol=1e-6)


def test_cell_of_an_element_without_shapes_has_no_coordinates(tmp_path):
    path = write_store(tmp_path, list(map(encode_wkb, SHAPES)), regions=["labels", "labels", "cells"])
    np.testing.assert_array_equal(read_coordinates(path), [[np.nan, np.nan], [np.nan, np.nan], [2, 1]])


def test_coordinates_of_the_table_itself_are_preferred(tmp_path):
    assert read_coordinates(write_store(tmp_path, encode_geoarrow(SHAPES), spatial=np.ones((3, 2)))) == [[1, 1]] * 3
