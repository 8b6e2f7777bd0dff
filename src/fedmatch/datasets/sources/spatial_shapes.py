"""The centroids of a SpatialData store's shapes, which it keeps as GeoParquet files beside its tables."""

import struct
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet

from fedmatch.arrays import Array
from fedmatch.errors import InputError

_WKB_POINT, _WKB_POLYGON, _WKB_MULTIPOLYGON = 1, 3, 6
_Rings = tuple[Array, Array, Array, Array]
"""All vertices, and for each ring its vertex count, its shape's index and whether it is a hole."""


def _parse_wkb(shapes: pa.Array) -> _Rings:
    vertices, rings = [], []
    for index, content in enumerate(shapes.to_pylist()):
        position = 0
        while position < len(content or b""):
            is_little_endian, code, count = struct.unpack_from("<BII", content, position)
            has_z, kind = divmod(code, 1000)
            if not is_little_endian or has_z > 1 or kind not in (_WKB_POINT, _WKB_POLYGON, _WKB_MULTIPOLYGON):
                raise InputError(f"its shapes must be little-endian circles or polygons, found the WKB type {code}")
            position += 5 if kind == _WKB_POINT else 9
            for ring_index in range({_WKB_POINT: 1, _WKB_POLYGON: count}.get(kind, 0)):
                size = 1 if kind == _WKB_POINT else struct.unpack_from("<I", content, position)[0]
                position += 4 * (kind == _WKB_POLYGON)
                vertices.append(np.ndarray((size, 2 + has_z), "<f8", content, position)[:, :2])
                rings.append((size, index, ring_index > 0))
                position += 8 * size * (2 + has_z)
    sizes, owners, is_hole = np.array(rings, int).reshape(-1, 3).T
    return np.concatenate([np.empty((0, 2)), *vertices]), sizes, owners, is_hole


def _flatten_geoarrow(items: pa.Array) -> _Rings:
    """`items` are points, or lists of rings of points, or lists of those."""
    owners = np.arange(len(items))
    sizes, is_hole = np.ones_like(owners), np.zeros(len(items), bool)
    while pa.types.is_list(items.type):
        lengths = items.value_lengths().to_numpy()
        if pa.types.is_list((items := items.flatten()).type):
            owners = np.repeat(owners, lengths)
            is_hole = np.arange(len(owners)) > np.repeat(np.cumsum(lengths) - lengths, lengths)
        sizes = lengths
    return np.column_stack([items.field(axis).to_numpy() for axis in "xy"]), sizes, owners, is_hole


def _compute_centroids(shapes: pa.Array) -> Array:
    """Apply the shoelace formula. A shape without an area, such as a circle's centre, gives its first vertex."""
    vertices, sizes, owners, is_hole = (_flatten_geoarrow if shapes.type.num_fields else _parse_wkb)(shapes)
    centroids, starts = np.full((len(shapes), 2), np.nan), np.cumsum(sizes) - sizes
    indices, first_rings = np.unique(owners[sizes > 0], return_index=True)
    centroids[indices] = vertices[starts[sizes > 0][first_rings]]
    rings = np.repeat(np.arange(len(sizes)), sizes)
    x, y = (vertices - centroids[owners[rings]]).T
    areas = (x[:-1] * y[1:] - x[1:] * y[:-1]) * (rings[:-1] == rings[1:])
    areas *= (np.sign(np.bincount(rings[:-1], areas, len(sizes))) * (1 - 2 * is_hole))[rings[:-1]]
    total, *moments = (
        np.bincount(owners[rings[:-1]], areas * factor, len(shapes)) for factor in (3, x[:-1] + x[1:], y[:-1] + y[1:])
    )
    return centroids + np.column_stack(moments) / np.where(total, total, np.inf)[:, None]


def _transform(values: dict[str, Any], step: dict[str, Any]) -> dict[str, Any]:
    """Apply the NGFF coordinate transformation `step` to the `values` of each axis."""
    kind = step["type"]
    inputs, outputs = ([axis["name"] for axis in step[key]["axes"]] for key in ("input", "output"))
    columns = [values.get(axis, 0) for axis in inputs]
    if kind in ("scale", "translation"):
        operation = np.multiply if kind == "scale" else np.add
        return dict(zip(inputs, map(operation, columns, step[kind]), strict=True))
    if kind == "affine":
        return {axis: sum(map(np.multiply, [*columns, 1], row)) for axis, row in zip(outputs, step[kind], strict=False)}
    if kind == "mapAxis":
        return values | {axis: values.get(source, 0) for axis, source in step[kind].items()}
    if kind not in ("sequence", "identity"):
        raise InputError(f"its shapes have a coordinate transformation of the unsupported type {kind!r}")
    for child in step.get("transformations", ()):
        values = _transform(values, child)
    return values


def read_shape_centroids(path: Path, root: Any, regions: pd.Series, instances: pd.Series) -> Array | None:
    """Return the centroid of each cell's shape, in the coordinate system "global" or else in the element's first one.

    `regions` names each cell's element in the store `root` at `path`, and `instances` the shape's index in it.
    """
    coordinates = np.full((len(regions), 2), np.nan)
    for name, rows in regions.groupby(regions, observed=True).indices.items():
        if not (shapes_path := path / "shapes" / str(name) / "shapes.parquet").is_file():
            continue  # The element is an image of labels, or was not saved.
        with pyarrow.parquet.ParquetFile(shapes_path) as file:
            shape_ids = file.read([], use_pandas_metadata=True).to_pandas().index.astype(str)
            batches = (getattr(item[0], "storage", item[0]) for item in file.iter_batches(columns=["geometry"]))
            centroids = np.concatenate([*map(_compute_centroids, batches), [[np.nan, np.nan]]])
        if not shape_ids.is_unique:
            raise InputError(f"the index of its shapes {name!r} has repeated values")
        values = dict(zip("xy", centroids[shape_ids.get_indexer(instances.iloc[rows].astype(str))].T, strict=True))
        steps = root[f"shapes/{name}"].attrs["coordinateTransformations"]
        values = _transform(values, min(steps, key=lambda step: step["output"]["name"] != "global"))
        coordinates[rows] = np.column_stack([values["x"], values["y"]])
    return None if np.isnan(coordinates).all() else coordinates
