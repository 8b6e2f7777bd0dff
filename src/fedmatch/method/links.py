"""The vectors by which the two sites' calibrated links are compared."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.parameters import METHOD
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import compute_mean, freeze_array


@compile_kernel
def _compute_directions(values: Array, centering: np.float32, square_floor: np.float32) -> Array:
    directions, shifts = np.empty(values.shape, np.float32), np.empty(len(values), np.float32)
    for row in range(len(values)):
        total = np.float32(0)
        for column in range(values.shape[1]):
            total += values[row, column]
        shifts[row] = centering * (total / np.float32(values.shape[1]))
    for row in range(len(values)):
        total, shift = np.float32(0), shifts[row]
        for column in range(values.shape[1]):
            total += (values[row, column] - shift) * (values[row, column] - shift)
        norm = np.sqrt(total + square_floor)
        for column in range(values.shape[1]):
            directions[row, column] = (values[row, column] - shift) / norm
    return directions


def compute_directions(values: Array, centering: float, norm_floor: float) -> Array:
    """Remove the share `centering` of each row's mean, and scale the row to a length just under 1."""
    square_floor = np.float32(norm_floor * norm_floor)
    return _compute_directions(freeze_array(values, np.float32), np.float32(centering), square_floor)


def compute_first_directions(values: Array) -> Array:
    """Return the vectors of calibrated links, which assume nothing about the partner's composition."""
    return compute_directions(values, METHOD.centering, METHOD.first_norm_floor)


def compute_weighted_directions(values: Array, agreement: Array) -> Array:
    """Return the vectors of links that are standardised on the pairs, weighted by their `agreement` there."""
    weights = compute_power(np.maximum(agreement, 0) + METHOD.agreement_offset, METHOD.agreement_exponent)
    selected = select_links(agreement, METHOD.max_link_count)
    weights = weights[selected] / np.sqrt(compute_mean(np.square(weights[selected]))).astype(np.float32)
    values = values.take(selected, axis=1) if len(selected) < len(agreement) else values
    return compute_directions(values * weights, METHOD.centering, METHOD.norm_floor)


def select_links(merits: Array, count: int) -> Array:
    """Return the ascending indices of the `count` links with the largest `merits`."""
    return np.sort(np.argsort(-merits, kind="stable")[:count])
