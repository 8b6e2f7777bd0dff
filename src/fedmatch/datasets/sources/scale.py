"""Inference of the transformation that the values of a file have already undergone."""

from typing import Any

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.sources.base import CellSource, ValueScale
from fedmatch.datasets.sources.matrices import densify

__all__ = ["ValueScale", "infer_value_scale"]

_SAMPLE_BLOCK_COUNT = 16
_MAX_SAMPLE_ENTRIES = 2**22
_MAX_LOG_VALUE = 20
"""log2 of a million: above the logarithm of any count per million or 16-bit intensity."""
_MAX_SCALED_PERCENTILE = 100
_MIN_SCALED_NEGATIVE_SHARE = 0.25
_TAIL_QUANTILES = (0.02, 0.97, 0.995)
_MAX_LOG_TAIL = 0.25
"""Of public and simulated panels, linear ones measured at least 0.29, and their logarithms at most 0.21."""
_MIN_TAIL_CELL_COUNT = 100
_MAX_CHANNEL_VALUE = 4096
_MIN_MEDIAN_CHANNEL_VALUE = 20
_MIN_RELATIVE_MEDIAN = 0.3


def _sample_blocks(source: CellSource) -> list[Any]:
    """Return evenly spaced blocks; rows are often sorted by sample or cell type."""
    block_size = max(1, _MAX_SAMPLE_ENTRIES // (_SAMPLE_BLOCK_COUNT * len(source.feature_names)))
    starts = range(0, source.cell_count, max(block_size, source.cell_count // _SAMPLE_BLOCK_COUNT))
    return [source.read_rows(start, min(start + block_size, source.cell_count)) for start in starts]


def _stack_blocks(blocks: list[Any]) -> Array:
    return np.nan_to_num(np.vstack(list(map(densify, blocks))))


def _measure_tail(blocks: list[Any]) -> float | None:
    """Return how far the brightest cells of a common marker exceed its other positive cells, relative to its range.

    A logarithm shortens that tail, and no change of unit or offset does. Rare markers have long tails on any scale, so
    the lower quartile of the markers decides.
    """
    matrix = _stack_blocks(blocks)
    low, high, top = np.quantile(matrix, _TAIL_QUANTILES, axis=0)
    if len(matrix) < _MIN_TAIL_CELL_COUNT or not (high > low).any():
        return None
    return float(np.quantile((top - high)[high > low] / (high - low)[high > low], 0.25))


def _are_channel_values(blocks: list[Any]) -> bool:
    """Whether integers are the bins of a logarithmic axis: bounded, short-tailed and with medians far from zero."""
    matrix, tail = _stack_blocks(blocks), _measure_tail(blocks)
    if tail is None or tail > _MAX_LOG_TAIL or matrix.max() > _MAX_CHANNEL_VALUE:
        return False
    medians, tops = np.quantile(matrix, (0.5, _TAIL_QUANTILES[-1]), axis=0)
    return bool(np.mean(medians >= np.maximum(_MIN_MEDIAN_CHANNEL_VALUE, _MIN_RELATIVE_MEDIAN * tops)) > 0.5)


def infer_value_scale(source: CellSource) -> ValueScale:
    """Return "counts" or "intensities" for linear values, and "log" or "scaled" for logarithms."""
    blocks = _sample_blocks(source)
    values = np.concatenate([block.ravel() if isinstance(block, np.ndarray) else block.data for block in blocks])
    values = values[np.isfinite(values) & (values != 0)]
    if len(values) == 0 or (values.min() > 0 and np.array_equal(values, np.rint(values))):
        may_be_binned = len(values) > 0 and source.side == "protein" and source.declared_scale is None
        return "log" if may_be_binned and _are_channel_values(blocks) else "counts"
    minimum, maximum = values.min(), values.max()
    # Compensation and background subtraction leave negative values in linear data too.
    if np.percentile(values, 99) > _MAX_SCALED_PERCENTILE:
        return "intensities"
    tail = _measure_tail(blocks) if source.side == "protein" else None
    if tail is not None and tail > _MAX_LOG_TAIL:
        return "intensities"
    # Randomised cytometry zeros lie between -1 and 0, before and after arcsinh.
    is_centered = minimum < -1 or abs(values.mean(dtype=np.float64)) < 0.05 * values.std(dtype=np.float64)
    if (is_centered and np.mean(values < 0) > _MIN_SCALED_NEGATIVE_SHARE) or (minimum > 0 and maximum == 1):
        return "scaled"
    if tail is not None:
        return "log"
    return source.declared_scale or ("log" if maximum <= _MAX_LOG_VALUE else "intensities")
