"""Separates the images of a dataset whose coordinates restart in each of them."""

import math
from collections.abc import Sequence

import numpy as np
import pandas as pd

from fedmatch.arrays import Array

_MAX_AREA_RATIO = 1.02
"""Bounding boxes overlap if their areas add up to more than this multiple of the area of their common box."""
_GAP_FRACTION = 0.06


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


def arrange_fields(coordinates: Array, columns: Sequence[pd.Series]) -> tuple[Array, list[str]]:
    """Move overlapping fields of view into a grid. Return the coordinates, and the fields' names row by row.

    The categorical `columns` together identify a field. One is ignored if the cells of its values lie side by side
    already, like the tiles of a stitched slide. If that holds for all, the coordinates stay and there are no names.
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
    arranged[cells] = positions + (np.column_stack(rows_and_columns[::-1]) * pitch - corners)[fields]
    names = [", ".join(f"{column.name} {column.iloc[cell]}" for column in selected) for cell in first_cells]
    return arranged, names
