"""Separates the images of a dataset whose coordinates restart in each of them."""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import pandas as pd
from scipy.spatial import KDTree

from fedmatch.arrays import Array, list_ranges

_MAX_AREA_RATIO = 1.02
"""Bounding boxes overlap if their areas add up to more than this multiple of the area of their common box."""
_GAP_FRACTION = 0.06
_BLOCK_ROW_COUNT = 2**16
_MIN_SAMPLE_SIZE, _MAX_SAMPLE_SIZE = 100, 40_000
"""Collisions are sought among the most central cells. A random sample would lose their neighbours."""
_MAX_COLLISION_RATIO = 0.25
"""The 1% quantile of the distances to the nearest cell over their median: about 0.5 in one image, 0.12 in several."""
_MIN_EXPECTED_COUNT, _MAX_OBSERVED_RATIO = 10, 0.2


class Field(NamedTuple):
    name: str
    corner: Array
    """The lowest x and y of its position in the grid."""
    width: float


def _measure_distances(coordinates: Array, center: Array) -> Array:
    return np.maximum(*(np.abs(coordinates[:, axis] - center[axis]) for axis in (0, 1)))


def find_colliding_cells(coordinates: Array) -> Array:
    """Return the closest tenth of the pairs of nearest cells, or no pair if cells keep apart as in one image."""
    cells = np.flatnonzero(np.isfinite(coordinates).all(axis=1))
    if len(cells) >= _MIN_SAMPLE_SIZE:
        offsets = _measure_distances(coordinates[cells], np.median(coordinates[cells], axis=0))
        cells = cells[np.argsort(offsets, kind="stable")[:_MAX_SAMPLE_SIZE]]
        distances, pairs = KDTree(coordinates[cells]).query(coordinates[cells], 2)
        low, limit, median = np.quantile(distances[:, 1], [0.01, 0.1, 0.5])
        if low <= _MAX_COLLISION_RATIO * median:
            return cells[np.unique(np.sort(pairs[distances[:, 1] <= limit]), axis=0)]
    return np.zeros((0, 2), np.intp)


def find_collisions(coordinates: Array, columns: Sequence[pd.Series], sample: Array) -> Array:
    """Return `find_colliding_cells` after `arrange_fields`.

    If the rows `sample` are not all, it searches the surroundings of the sample's most central cell, in its field.
    """
    positions, _ = arrange_fields(coordinates[sample], [column.iloc[sample] for column in columns])
    if len(sample) == len(coordinates) or not len(cells := np.flatnonzero(np.isfinite(positions).all(axis=1))):
        return find_colliding_cells(positions)
    center = sample[cells[_measure_distances(positions[cells], np.median(positions[cells], axis=0)).argmin()]]

    def select_field(rows: Array) -> Array:
        for codes in (column.array.codes for column in columns):
            rows = rows[codes[rows] == codes[center]]
        return rows

    distances = np.sort(_measure_distances(coordinates[select_field(sample[cells])], coordinates[center]))
    radius, parts = distances[: _MAX_SAMPLE_SIZE * len(sample) // len(coordinates) + 1][-1], []
    for block in list_ranges(len(coordinates), _BLOCK_ROW_COUNT):
        is_near = _measure_distances(coordinates[block], coordinates[center]) <= radius
        parts.append(select_field(block.start + np.flatnonzero(is_near))[:_MAX_SAMPLE_SIZE])
    rows = np.concatenate(parts)
    return rows[find_colliding_cells(coordinates[rows])]


def separates_collisions(collisions: Array, column: pd.Series) -> bool:
    """Return whether the two cells of a collision have the same value of `column` far less often than by chance."""
    codes = column.array.codes[collisions].astype(np.int64) + 1
    expected_count = len(codes) * np.square(np.bincount(codes.ravel()) / max(codes.size, 1)).sum()
    observed_count = np.count_nonzero(codes[:, 0] == codes[:, 1])
    return bool(expected_count >= _MIN_EXPECTED_COUNT and observed_count <= _MAX_OBSERVED_RATIO * expected_count)


def _index_groups(columns: Sequence[pd.Series], cell_count: int) -> Array:
    """Number the combinations of values in sorted order. A missing value counts as the last one of its column."""
    indices = np.zeros(cell_count, np.int64)
    for column in columns:
        value_count = len(column.cat.categories) + 1
        codes = column.cat.codes.to_numpy().astype(np.int64) % value_count
        indices = pd.factorize(indices * value_count + codes, sort=True)[0]
    return indices


def _find_boxes(positions: Array, groups: Array) -> tuple[Array, Array, Array]:
    """Return the lower corner, the size and the first cell of each group."""
    grouped = pd.DataFrame(positions).groupby(groups)
    corners = grouped.min().to_numpy()
    return corners, grouped.max().to_numpy() - corners, np.unique(groups, return_index=True)[1]


def _has_overlap(positions: Array, fields: Array, merged_fields: Array) -> bool:
    """Return whether any `fields` overlap that have the same value in `merged_fields`."""
    _, sizes, first_cells = _find_boxes(positions, fields)
    area_sums = np.bincount(merged_fields[first_cells], sizes.prod(axis=1))
    return bool((area_sums > _MAX_AREA_RATIO * _find_boxes(positions, merged_fields)[1].prod(axis=1)).any())


def arrange_fields(coordinates: Array, columns: Sequence[pd.Series]) -> tuple[Array, list[Field]]:
    """Move overlapping fields of view into a grid. Return the coordinates, and the fields row by row.

    The categorical `columns` together identify a field. One is ignored if the cells of its values lie side by side
    already, like the tiles of a stitched slide. If that holds for all, the coordinates stay and there are no fields.
    """
    cells = np.flatnonzero(np.isfinite(coordinates).all(axis=1))
    positions, selected = coordinates[cells].astype(np.float64), [column.iloc[cells] for column in columns]
    fields = _index_groups(selected, len(cells))
    for column in sorted(selected, key=lambda column: -len(column.cat.categories)):
        others = [other for other in selected if other is not column]
        merged_fields = _index_groups(others, len(cells))
        if not _has_overlap(positions, fields, merged_fields):
            selected, fields = others, merged_fields
    if not selected:
        return coordinates, []
    corners, sizes, first_cells = _find_boxes(positions, fields)
    width, height = pitch = sizes.max(axis=0) + _GAP_FRACTION * sizes.max()
    rows_and_columns = np.divmod(np.arange(len(sizes)), math.ceil(math.sqrt(len(sizes) * height / width)))
    arranged = np.full(coordinates.shape, np.nan)
    grid_corners = np.column_stack(rows_and_columns[::-1]) * pitch
    arranged[cells] = positions + (grid_corners - corners)[fields]
    names = [", ".join(f"{column.name} {column.iloc[cell]}" for column in selected) for cell in first_cells]
    return arranged, [Field(name, corner, width) for name, corner in zip(names, grid_corners, strict=True)]
