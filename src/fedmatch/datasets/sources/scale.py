"""Inference of the transformation that the values of a file have already undergone."""

from typing import Literal

import numpy as np

from fedmatch.datasets.sources.base import CellSource

ValueScale = Literal["counts", "intensities", "log", "scaled"]


def infer_value_scale(source: CellSource) -> ValueScale:
    rows = source.read_rows(0, min(source.cell_count, 2000))
    values = rows if isinstance(rows, np.ndarray) else rows.data
    if values.min(initial=0) < 0:
        return "scaled"
    if np.array_equal(values, np.rint(values)):
        return "counts"
    return "log" if values.max() < 20 else "intensities"
