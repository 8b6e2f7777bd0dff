"""Inference of the transformation that the values of a file have already undergone."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource, ValueScale

__all__ = ["ValueScale", "infer_value_scale"]

_SAMPLE_BLOCK_COUNT = 16
_MAX_SAMPLE_ENTRIES = 2**22
_MAX_LOG_VALUE = 20
"""log2 of a million: above the logarithm of any count per million or 16-bit intensity."""
_MAX_SCALED_PERCENTILE = 100
_MIN_SCALED_NEGATIVE_SHARE = 0.25


def _sample_values(source: CellSource) -> Array:
    """Return the finite, non-zero values of evenly spaced blocks; rows are often sorted by sample or cell type."""
    block_size = max(1, _MAX_SAMPLE_ENTRIES // (_SAMPLE_BLOCK_COUNT * len(source.feature_names)))
    step = max(block_size, source.cell_count // _SAMPLE_BLOCK_COUNT)
    starts = range(0, source.cell_count, step)
    blocks = (source.read_rows(start, min(start + block_size, source.cell_count)) for start in starts)
    values = np.concatenate([block.ravel() if isinstance(block, np.ndarray) else block.data for block in blocks])
    return values[np.isfinite(values) & (values != 0)]


def infer_value_scale(source: CellSource) -> ValueScale:
    """Return "counts" or "intensities" for linear values, and "log" or "scaled" for values not to transform again."""
    values = _sample_values(source)
    if len(values) == 0:
        return "counts"
    minimum, maximum = values.min(), values.max()
    if minimum > 0 and np.array_equal(values, np.rint(values)):
        return "counts"
    # Compensation and background subtraction leave negative values in linear data too.
    if np.percentile(values, 99) > _MAX_SCALED_PERCENTILE:
        return "intensities"
    # Randomised cytometry zeros lie between -1 and 0, before and after arcsinh.
    is_centered = minimum < -1 or abs(values.mean(dtype=np.float64)) < 0.05 * values.std(dtype=np.float64)
    if is_centered and np.mean(values < 0) > _MIN_SCALED_NEGATIVE_SHARE:
        return "scaled"
    if minimum > 0 and maximum == 1:
        return "scaled"
    return source.declared_scale or ("log" if maximum <= _MAX_LOG_VALUE else "intensities")
