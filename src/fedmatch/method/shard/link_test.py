"""A permutation test of whether the links join the right markers and genes, on the two sites' populations."""

from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.links import compute_directions, select_links
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.link_groups import merge_correlated_links, merge_repeated_links
from fedmatch.numerics.elementary import compute_power, compute_scalar_exponential, compute_scalar_logarithm
from fedmatch.numerics.kernels import compile_inlined, compile_kernel
from fedmatch.numerics.sampling import draw_uniform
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
_STATISTIC_WEIGHTS = (1.4, 0.7, 1.2, 1.5)
_STRUCTURE_WEIGHTS = (0.8, 0.0, 0.0, 0.2, 0.1)
_SHUFFLE_COUNT = 31
_ITERATION_COUNT = 4
_SHARPNESS, _SIMILARITY_WEIGHT = 1 / 0.15, 3.0
_CENTERING, _NORM_FLOOR = 0.3, 0.1
_VARIANCE_FLOOR = 1e-3
_AGREEMENT_OFFSET = 0.1
_MAX_CORRELATION = 0.99
_FIXED_POINT_SCALE, _FIXED_POINT_OFFSET = 2.0**44, 384.0
"""After adding the offset, the bits of a float64 under 128 in magnitude are an integer at that scale."""


class LinkTest(NamedTuple):
    """`agreement` is the statistic of the given links, in standard deviations above the mean of shuffled links."""

    agreement: float
    null_agreement: float
    """The median with shuffled links."""
    required_agreement: float
    p_value: float
    max_p_value: float
    structure: float
    """The margin over the links of a site without cell types, as a weighted sum of standard scores."""


class _Side(NamedTuple):
    """The float32 arrays of one site. Matrices have a row for each link and a column for each population."""

    links: Array
    weights: Array
    directions: Array
    """The directions of the links after centring."""
    standard_directions: Array
    """The directions of the links after centring and partial scaling."""


def _describe_sides(shares: Array, links: Array) -> list[_Side]:
    """Return a side for each variant in `links`, a float32[population, variant, link]."""
    weights = (np.sqrt(shares) / (compute_mean(np.sqrt(shares)) * len(shares))).astype(np.float32)
    columns = links.reshape(len(links), -1)
    centered = columns - transform_rows(weights[None], columns)
    standardized = centered * compute_power(transform_rows(weights[None], np.square(centered)) + 1e-6, -0.35)
    rows = (values.reshape(-1, links.shape[2]) for values in (centered, standardized))
    directions = (compute_directions(values, _CENTERING, _NORM_FLOOR) for values in rows)
    arrays = (values.reshape(links.shape).transpose(1, 2, 0).copy() for values in (links, *directions))
    return [_Side(values, weights, *variant) for values, *variant in zip(*arrays, strict=True)]


def _describe_side(shares: Array, links: Array) -> _Side:
    return _describe_sides(shares, links[:, None])[0]


@compile_kernel
def _multiply(left: Array, right: Array) -> Array:
    product = np.zeros((len(left), right.shape[1]), np.float32)
    add_product(left, right, product)
    return product


@compile_inlined
def _dot(left: Array, right: Array) -> float:
    """Add the products in fixed point, which LLVM may vectorise without changing the sum. AVX2 has no conversion."""
    total, zero = np.int64(0), np.float64(_FIXED_POINT_OFFSET).view(np.int64)
    for index in range(len(left)):
        total += np.float64(left[index] * right[index] + _FIXED_POINT_OFFSET).view(np.int64) - zero
    return float(total) / _FIXED_POINT_SCALE


@compile_inlined
def _order_bits(bits: Any) -> Any:
    """Map the bits of a float32 to an int32 of the same order, or back. LLVM vectorises only integer maxima."""
    return np.int32(bits ^ (bits >> 31 & 0x7FFFFFFF))


@compile_kernel
def _find_maxima(matrix: Array) -> tuple[Array, Array]:
    bits, lowest = matrix.view(np.int32), np.int32(-(1 << 31))
    rows, columns = np.empty(len(matrix), np.int32), np.full(matrix.shape[1], lowest)
    for row in range(len(rows)):
        values, largest = bits[row], lowest
        for column in range(len(columns)):
            key = _order_bits(values[column])
            largest, columns[column] = max(largest, key), max(columns[column], key)
        rows[row] = _order_bits(largest)
    for column in range(len(columns)):
        columns[column] = _order_bits(columns[column])
    return rows.view(np.float32), columns.view(np.float32)


@compile_kernel
def _couple_populations(similarities: Array, left_weights: Array, right_weights: Array) -> tuple[Array, Array]:
    """Replace `similarities` by a coupling of the mutually nearest populations, and return its two marginals."""
    row_maxima, column_maxima = _find_maxima(similarities)
    left, right = np.zeros(len(left_weights), np.float32), np.zeros(len(right_weights), np.float32)
    ones = np.ones_like(right)
    for row in range(len(left)):
        values = similarities[row]
        for column in range(len(right)):
            deficit = row_maxima[row] + column_maxima[column] - values[column] - values[column]
            exponent = np.float32(_SIMILARITY_WEIGHT) * values[column] - np.float32(_SHARPNESS) * deficit
            values[column] = compute_scalar_exponential(exponent) * left_weights[row] * right_weights[column]
            right[column] += values[column]
        left[row] = _dot(values, ones)
    factor = np.float32(1 / _dot(left, np.ones_like(left)))
    for row in range(len(left)):
        values = similarities[row]
        for column in range(len(right)):
            values[column] *= factor
    return left * factor, right * factor


@compile_kernel
def _center_links(links: Array, masses: Array) -> tuple[Array, Array]:
    """Return `links` without their means under `masses`, and their standard deviations."""
    centered, deviations = np.empty_like(links), np.empty(len(links), np.float32)
    weighted = np.empty_like(masses)
    for link in range(len(links)):
        mean = np.float32(_dot(links[link], masses))
        for column in range(len(masses)):
            centered[link, column] = links[link, column] - mean
            weighted[column] = masses[column] * centered[link, column]
        deviations[link] = np.sqrt(_VARIANCE_FLOOR + _dot(weighted, centered[link]))
    return centered, deviations


@compile_kernel
def _weigh_links(centered: Array, deviations: Array, correlations: Array) -> None:
    """Scale the rows of `centered` by their agreement, and then make its columns directions."""
    means, squares = np.zeros(centered.shape[1], np.float32), np.full(centered.shape[1], _NORM_FLOOR**2, np.float32)
    for link in range(len(centered)):
        weight = correlations[link] + np.float32(_AGREEMENT_OFFSET)
        factor = weight * np.sqrt(weight / (deviations[link] * np.sqrt(np.sqrt(deviations[link]))))
        for column in range(len(means)):
            centered[link, column] *= factor
            means[column] += centered[link, column]
    means *= np.float32(_CENTERING / len(centered))
    for link in range(len(centered)):
        values = centered[link]
        for column in range(len(means)):
            values[column] -= means[column]
            squares[column] += values[column] * values[column]
    factors = np.float32(1) / np.sqrt(squares)
    for link in range(len(centered)):
        values = centered[link]
        for column in range(len(means)):
            values[column] *= factors[column]


@compile_kernel
def _compare_columns(left: Array, right: Array) -> Array:
    """Return `left.T @ right`. Zeros fill the product's last tile."""
    size = len(left) + -len(left) % 8
    rows, columns = np.zeros((left.shape[1], size), np.float32), np.zeros((size, right.shape[1]), np.float32)
    for link in range(len(left)):
        for column in range(len(rows)):
            rows[column, link] = left[link, column]
        for column in range(right.shape[1]):
            columns[link, column] = right[link, column]
    return _multiply(rows, columns)


@compile_kernel
def _measure_proximity(similarities: Array, left_weights: Array, right_weights: Array) -> float:
    row_maxima, column_maxima = _find_maxima(similarities)
    return _dot(row_maxima, left_weights) + _dot(column_maxima, right_weights)


@compile_kernel
def _score_permutation(protein: _Side, rna: _Side, order: Array, statistics: Array) -> None:
    """Alternate between coupling the populations and weighting the links, as the rounds of a run do."""
    similarities = _compare_columns(protein.standard_directions, rna.standard_directions[order])
    statistics[0] = _measure_proximity(similarities, protein.weights, rna.weights)
    coupling, rna_links = _compare_columns(protein.directions, rna.directions[order]), rna.links[order]
    correlations = np.empty(len(order), np.float32)
    for iteration in range(_ITERATION_COUNT):
        left_masses, right_masses = _couple_populations(coupling, protein.weights, rna.weights)
        left, left_deviations = _center_links(protein.links, left_masses)
        right, right_deviations = _center_links(rna_links, right_masses)
        transported = _multiply(left, coupling)
        for link in range(len(order)):
            correlation = _dot(transported[link], right[link]) / (left_deviations[link] * right_deviations[link])
            correlations[link] = min(max(correlation, 0.0), _MAX_CORRELATION)
        if iteration == 0:
            statistics[1] = _dot(np.sqrt(left_masses), np.sqrt(protein.weights))
            statistics[1] += _dot(np.sqrt(right_masses), np.sqrt(rna.weights))
        if iteration < _ITERATION_COUNT - 1:
            _weigh_links(left, left_deviations, correlations)
            _weigh_links(right, right_deviations, correlations)
            coupling = _compare_columns(left, right)
        if iteration == 1:
            statistics[2] = _measure_proximity(coupling, protein.weights, rna.weights)
    statistics[3] = 0
    for value in correlations:
        statistics[3] -= compute_scalar_logarithm(np.float32(1) - value * value)


@compile_kernel
def _score_permutations(protein: _Side, rna: _Side, orders: Array, statistics: Array) -> None:
    for index in range(len(orders)):
        _score_permutation(protein, rna, orders[index], statistics[index])


def _draw_permutations(seed: int, count: int, size: int, column_count: int) -> Array:
    """Return int64[1 + count, size, column_count]: the identity and `count` random permutations in each column."""
    keys = (draw_uniform([seed], count + 1, size, column_count) * 2**56).astype(np.int64)
    keys[0] = 0
    return np.sort(keys | np.arange(size)[:, None], axis=1) & 0xFFFFFFFF  # A stable argsort is five times slower.


def _standardize(values: Array) -> Array:
    return divide_safely(values - average_columns(values), compute_deviations(values))


@compile_kernel
def _measure_covariation(side: _Side) -> float:
    """Return a value that grows as fewer directions explain the variation of the links over the populations."""
    centered = _center_links(side.standard_directions, side.weights)[0]
    covariance = _multiply(centered * side.weights, np.ascontiguousarray(centered.T))
    trace = square_sum = 0.0
    for link, values in enumerate(covariance):
        trace += values[link]
        for value in values:
            square_sum += value * value
    return square_sum / max(trace * trace, 1e-18)


def _measure_structure(shares: list[Array], links: list[Array]) -> float:
    """Compare the given links with those whose values are shuffled among one site's populations, each link separately.

    A marker and its gene have similar ranges even if one site's cells have no types. That alone can beat the random
    pairings of markers and genes, but not these shuffles, which keep the ranges. The statistics are those of a pairing
    and the covariation of that site's links, each in units of its deviation over the shuffles.
    """
    margins, order = [], np.arange(links[0].shape[1])
    for side, values in enumerate(links):
        shuffles = _draw_permutations(1, _SHUFFLE_COUNT, *values.shape)
        sides = list(map(_describe_side, shares, links))
        statistics = np.empty((len(shuffles), len(_STRUCTURE_WEIGHTS)), np.float32)
        variants = _describe_sides(shares[side], values[shuffles.transpose(1, 0, 2), order])
        for variant, output in zip(variants, statistics, strict=True):
            sides[side] = variant
            _score_permutation(sides[0], sides[1], order, output)
            output[-1] = _measure_covariation(sides[side])
        null = statistics[1:]
        margins.append(divide_safely(statistics[:1] - average_columns(null), compute_deviations(null)))
    return float(transform_rows(np.minimum(margins[0], margins[1]), np.array(_STRUCTURE_WEIGHTS)[:, None])[0, 0])


def _limit_links(links: list[Array]) -> list[Array]:
    """Selecting by one side alone keeps the genes exchangeable."""
    selected = select_links(links[0].max(axis=0), _MAX_LINK_COUNT)
    return [values[:, selected] for values in links]


def run_link_test(shares: list[Array], links: list[Array]) -> LinkTest:
    """Compare the given pairing of markers and genes with random ones. Each argument has an entry for each side.

    For each pairing the populations are coupled anew. Four statistics are added, each in units of its deviation over
    the pairings: the similarity of the nearest populations before and after weighting the links, the share of the
    populations that take part in the coupling, and the links' mutual information under it. The p-value is exact if the
    genes are exchangeable, so redundant links are merged first. It does not depend on the run's seed, so trying other
    seeds cannot make wrong links pass.
    """
    links = merge_repeated_links(links)
    protein, rna = map(_describe_side, shares, _limit_links(merge_correlated_links(links)))
    statistics, start = np.empty((_PERMUTATION_COUNT + 1, len(_STATISTIC_WEIGHTS)), np.float32), 0
    for stop in (_FIRST_PERMUTATION_COUNT + 1, len(statistics)):
        permutations = _draw_permutations(0, stop - 1, len(protein.links), 1)[start:, :, 0]
        _score_permutations(protein, rna, permutations.copy(), statistics[start:stop])
        scores = _standardize(transform_rows(_standardize(statistics[:stop]), np.array(_STATISTIC_WEIGHTS)[:, None]))
        observed, ranked, start = float(scores[0, 0]), np.sort(scores[1:, 0])[::-1], stop
        if observed > ranked[0] + _DECISIVE_MARGIN:
            break
    required = ranked[int(METHOD.max_p_value * len(scores)) - 1]
    p_value = (1 + np.count_nonzero(ranked >= observed - 1e-4)) / len(scores)
    structure = _measure_structure(shares, _limit_links(links))
    return LinkTest(observed, float(np.median(ranked)), float(required), p_value, METHOD.max_p_value, structure)
