"""A permutation test of whether the links join the right markers and genes, on the two sites' populations."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.links import compute_directions, compute_first_directions, select_links
from fedmatch.method.parameters import METHOD
from fedmatch.method.sampling import draw_uniform
from fedmatch.numerics.elementary import compute_scalar_exponential, compute_scalar_logarithm
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import (
    add_product,
    average_columns,
    compute_deviations,
    compute_mean,
    divide_safely,
    transform_rows,
)

_MAX_LINK_COUNT = 48
_FIRST_PERMUTATION_COUNT, _PERMUTATION_COUNT = 199, 1999
_DECISIVE_MARGIN = 1.0
"""The test ends early if the given links beat all first permutations by this many standard deviations."""
_STATISTIC_WEIGHTS = (1.0, 0.7, 0.3, 0.2)
_SHARPNESS, _SIMILARITY_WEIGHT = 1 / 0.15, 3.0
_CENTERING, _NORM_FLOOR = 0.3, 0.1
_VARIANCE_FLOOR = 1e-3
_MAX_CORRELATION = 0.99


class LinkTest(NamedTuple):
    """`agreement` is the statistic of the given links, in standard deviations above the mean of shuffled links."""

    agreement: float
    null_agreement: float
    """The median with shuffled links."""
    required_agreement: float
    p_value: float
    max_p_value: float


class _Side(NamedTuple):
    """The float32 arrays of one site. They have a row for each link and a column for each population."""

    links: Array
    directions: Array
    centered_directions: Array
    weights: Array
    """[population]"""
    geometry: Array
    """[population, component]"""
    correlations: Array
    """[link, link]"""


def _describe_side(shares: Array, links: Array, geometry: Array) -> _Side:
    weights = np.sqrt(shares) / (compute_mean(np.sqrt(shares)) * len(shares))
    centered = links - transform_rows(weights[None], links)
    scaled = centered * np.sqrt(weights)[:, None]
    covariances = transform_rows(scaled.T, scaled)
    deviations = np.sqrt(covariances.diagonal() + _VARIANCE_FLOOR)
    arrays = (
        links.T,
        compute_first_directions(links).T,
        compute_directions(centered, _CENTERING, _NORM_FLOOR).T,
        weights,
        geometry - transform_rows(weights[None], geometry),
        covariances / deviations / deviations[:, None],
    )
    return _Side(*(np.array(values, np.float32, order="C") for values in arrays))


@compile_kernel
def _multiply(left: Array, right: Array) -> Array:
    product = np.zeros((len(left), right.shape[1]), np.float32)
    add_product(left, right, product)
    return product


@compile_kernel
def _dot(left: Array, right: Array) -> float:
    total = 0.0
    for index in range(len(left)):
        total += left[index] * right[index]
    return total


@compile_kernel
def _find_maxima(matrix: Array) -> tuple[Array, Array]:
    rows, columns = np.full(len(matrix), -1, np.float32), np.full(matrix.shape[1], -1, np.float32)
    for row in range(len(rows)):
        for column in range(len(columns)):
            rows[row] = max(rows[row], matrix[row, column])
        for column in range(len(columns)):
            columns[column] = max(columns[column], matrix[row, column])
    return rows, columns


@compile_kernel
def _couple_populations(similarities: Array, left_weights: Array, right_weights: Array) -> tuple[Array, Array]:
    """Replace `similarities` by a coupling of the mutually nearest populations, and return its two marginals."""
    row_maxima, column_maxima = _find_maxima(similarities)
    left, right = np.zeros(len(left_weights), np.float32), np.zeros(len(right_weights), np.float32)
    for row in range(len(left)):
        values = similarities[row]
        for column in range(len(right)):
            deficit = row_maxima[row] + column_maxima[column] - values[column] - values[column]
            exponent = np.float32(_SIMILARITY_WEIGHT) * values[column] - np.float32(_SHARPNESS) * deficit
            values[column] = compute_scalar_exponential(exponent) * left_weights[row] * right_weights[column]
            right[column] += values[column]
        left[row] = _dot(values, np.ones_like(values))
    factor = np.float32(1 / _dot(left, np.ones_like(left)))
    similarities *= factor
    return left * factor, right * factor


@compile_kernel
def _measure_information(left: Array, right: Array, coupling: Array, left_mass: Array, right_mass: Array) -> float:
    """Return the links' mutual information under `coupling`, as if they were Gaussian; disagreement counts as none."""
    transported, total = _multiply(left, coupling), 0.0
    for link in range(len(left)):
        left_mean, right_mean = _dot(left[link], left_mass), _dot(right[link], right_mass)
        left_variance = _dot(left[link] * left[link], left_mass) - left_mean * left_mean + _VARIANCE_FLOOR
        right_variance = _dot(right[link] * right[link], right_mass) - right_mean * right_mean + _VARIANCE_FLOOR
        covariance = _dot(transported[link], right[link]) - left_mean * right_mean
        correlation = min(max(covariance / np.sqrt(left_variance * right_variance), 0.0), _MAX_CORRELATION)
        total -= float(compute_scalar_logarithm(np.float32(1 - correlation * correlation)))
    return total


@compile_kernel
def _measure_geometry(left: Array, right: Array, coupling: Array, left_mass: Array, right_mass: Array) -> float:
    """Return the RV coefficient of the two geometries under `coupling`: whether neighbours have similar partners."""
    left_axes, right_axes = np.ascontiguousarray(left.T), np.ascontiguousarray(right.T)
    cross = _multiply(_multiply(left_axes, coupling), right).ravel()
    own, other = _multiply(left_axes * left_mass, left).ravel(), _multiply(right_axes * right_mass, right).ravel()
    return _dot(cross, cross) / (np.sqrt(_dot(own, own) * _dot(other, other)) + 1e-12)


@compile_kernel
def _score_permutations(protein: _Side, rna: _Side, permutations: Array, statistics: Array) -> None:
    directions = np.ascontiguousarray(protein.directions.T)
    centered_directions = np.ascontiguousarray(protein.centered_directions.T)
    for index in range(len(permutations)):
        order = permutations[index]
        coupling = _multiply(centered_directions, rna.centered_directions[order])
        masses = _couple_populations(coupling, protein.weights, rna.weights)
        row_maxima, column_maxima = _find_maxima(_multiply(directions, rna.directions[order]))
        statistics[index, 0] = _measure_information(protein.links, rna.links[order], coupling, *masses)
        statistics[index, 1] = _dot(row_maxima, protein.weights) + _dot(column_maxima, rna.weights)
        statistics[index, 2] = _measure_geometry(protein.geometry, rna.geometry, coupling, *masses)
        total = 0.0
        for first in range(len(order)):
            for second in range(first):
                total += protein.correlations[first, second] * rna.correlations[order[first], order[second]]
        statistics[index, 3] = total


def _standardize(values: Array) -> Array:
    return divide_safely(values - average_columns(values), compute_deviations(values))


def run_link_test(shares: list[Array], links: list[Array], geometries: list[Array], seed: int) -> LinkTest:
    """Compare the given pairing of markers and genes with random ones. Each argument has an entry for each side.

    For each pairing the populations are coupled anew. Four statistics are added, each in units of its deviation over
    the pairings: the links' agreement under the coupling, the similarity of the nearest populations, the agreement of
    the two geometries, and that of the links' correlations. The p-value is exact if the genes are exchangeable.
    """
    # Selecting by one side alone keeps the genes exchangeable.
    selected = select_links(links[0].max(axis=0), _MAX_LINK_COUNT)
    protein, rna = (_describe_side(shares[side], links[side][:, selected], geometries[side]) for side in range(2))
    permutations = np.argsort(draw_uniform([seed], _PERMUTATION_COUNT + 1, len(selected)), axis=1, kind="stable")
    permutations[0] = np.arange(len(selected))
    statistics, start = np.empty((len(permutations), len(_STATISTIC_WEIGHTS)), np.float32), 0
    for stop in (_FIRST_PERMUTATION_COUNT + 1, len(permutations)):
        _score_permutations(protein, rna, permutations[start:stop], statistics[start:stop])
        scores = _standardize(transform_rows(_standardize(statistics[:stop]), np.array(_STATISTIC_WEIGHTS)[:, None]))
        observed, ranked, start = float(scores[0, 0]), np.sort(scores[1:, 0])[::-1], stop
        if observed > ranked[0] + _DECISIVE_MARGIN:
            break
    required = ranked[int(METHOD.max_p_value * len(scores)) - 1]
    p_value = (1 + np.count_nonzero(ranked >= observed - 1e-4)) / len(scores)
    return LinkTest(observed, float(np.median(ranked)), float(required), p_value, METHOD.max_p_value)
