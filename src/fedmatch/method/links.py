"""The vectors by which the two sites' calibrated links are compared."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.parameters import METHOD
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.vectors import compute_mean, compute_row_dots


def compute_directions(values: Array, centering: float, norm_floor: float) -> Array:
    """Remove the share `centering` of each row's mean, and scale the row to a length just under 1."""
    row_means = compute_row_dots(values, np.ones_like(values)) / values.shape[1]
    values = values - np.float32(centering) * row_means[:, None]
    return values / np.sqrt(compute_row_dots(values, values) + np.float32(norm_floor * norm_floor))[:, None]


def compute_first_directions(values: Array) -> Array:
    """Return the vectors of calibrated links, which assume nothing about the partner's composition."""
    return compute_directions(values, METHOD.centering, METHOD.first_norm_floor)


def compute_weighted_directions(values: Array, agreement: Array) -> Array:
    """Return the vectors of links that are standardised on the pairs, weighted by their `agreement` there."""
    weights = compute_power(np.maximum(agreement, 0) + METHOD.agreement_offset, METHOD.agreement_exponent)
    selected = select_links(agreement, METHOD.max_link_count)
    weights = weights[selected] / np.sqrt(compute_mean(np.square(weights[selected]))).astype(np.float32)
    return compute_directions(values[:, selected] * weights, METHOD.centering, METHOD.norm_floor)


def select_links(merits: Array, count: int) -> Array:
    """Return the ascending indices of the `count` links with the largest `merits`."""
    return np.sort(np.argsort(-merits, kind="stable")[:count])
