"""The differences between cells and their meta-cell: their variances, and the 4-bit encoding that runs read."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import divide_safely, freeze_array

COMPONENT_COUNT = 48
"""In the later components a cell counts as equal to its meta-cell. 40 cost accuracy on imaging data."""
WORD_COUNT = COMPONENT_COUNT // 8 + 1
MIDDLE_LEVEL = 7.5


@compile_kernel
def _measure_variances(cells: Array, offsets: Array, is_counted: Array, scales: Array, variances: Array) -> None:
    width = len(scales)
    for metacell in range(len(variances)):
        members = offsets[metacell] + np.nonzero(is_counted[offsets[metacell] : offsets[metacell + 1]])[0]
        sums, squares, distances = np.zeros(width), np.empty((len(members), width)), np.zeros(len(members))
        for member in members:
            for column in range(width):
                sums[column] += cells[member, column]
        largest = limit = 0.0
        for row, member in enumerate(members):
            for column in range(width):
                difference = (cells[member, column] - sums[column] * (1 / len(members))) * scales[column]
                squares[row, column] = difference * difference
                distances[row] += difference * difference
            largest, limit = max(largest, distances[row]), max(limit, min(largest, distances[row]))
        for row in range(len(members)):
            weight = (limit / distances[row] if distances[row] > limit else 1.0) / len(members)
            for column in range(width):
                variances[metacell, column] += weight * squares[row, column]


def measure_variances(cells: Array, scales: Array, offsets: Array, is_counted: Array) -> Array:
    """Return float32[meta-cell, component]: the variances of `cells * scales` over the cells with `is_counted`.

    The cell farthest from the mean counts only as much as the second, so that no single cell determines a variance.
    """
    variances = np.zeros((len(offsets) - 1, len(scales)), np.float32)
    cells, offsets = freeze_array(cells, np.int16), freeze_array(offsets, np.int64)
    _measure_variances(cells, offsets, is_counted, freeze_array(scales, np.float64), variances)
    return variances


@compile_kernel
def _encode_residuals(cells: Array, factors: Array, offsets: Array, centers: Array, words: Array) -> None:
    values = np.empty(len(factors), np.float32)
    for metacell in range(len(centers)):
        for cell in range(offsets[metacell], offsets[metacell + 1]):
            largest = np.float32(1e-6)
            for column in range(len(values)):
                values[column] = cells[cell, column] * factors[column] - centers[metacell, column]
                largest = max(largest, abs(values[column]))
            step = np.float32(largest / 8)
            for column in range(len(values)):
                level = min(int(values[column] * (1 / step) + 8), 15)
                words[cell, column // 8] |= level << (4 * (column % 8 // 2) + 16 * (column % 2))
            words[cell, WORD_COUNT - 1] = step.view(np.int32)


def encode_residuals(cells: Array, scales: Array, offsets: Array, centers: Array, deviations: Array) -> Array:
    """Return int32[cell, WORD_COUNT]: `cells * scales` minus the `centers` of their meta-cells.

    The last word is the cell's float32 step. Bits `4 * pair + 16 * parity` of word `index` hold the level of component
    `8 * index + 2 * pair + parity`, which stands for `(level - MIDDLE_LEVEL) * step * deviations[component]`.
    """
    words, kept = np.zeros((len(cells), WORD_COUNT), np.int32), slice(COMPONENT_COUNT)
    factors, centers = (
        freeze_array(divide_safely(rows, deviations)[..., kept], np.float32) for rows in (scales, centers)
    )
    _encode_residuals(freeze_array(cells, np.int16), factors, freeze_array(offsets, np.int64), centers, words)
    return words


def decode_levels(residuals: Array) -> Array:
    """Return float32[cell, COMPONENT_COUNT]: the levels of `residuals` minus `MIDDLE_LEVEL`."""
    shifts = np.array([0, 16, 4, 20, 8, 24, 12, 28], np.int32)
    levels = residuals[:, : WORD_COUNT - 1, None] >> shifts & 15
    return levels.reshape(len(residuals), COMPONENT_COUNT).astype(np.float32) - np.float32(MIDDLE_LEVEL)
