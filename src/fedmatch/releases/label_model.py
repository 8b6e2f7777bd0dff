"""The probability of each cell's transferred label, under a multinomial logistic regression on the joint embedding.

The receiver fits it to the transferred labels themselves. Exports recompute it, so the arithmetic here is part of the
format of a release. See journal/label-scores.md.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.elementary import compute_exponential, compute_logarithm
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import normalize_rows, transform_rows
from fedmatch.releases.interfaces import ReceiverCells

_SAMPLE_SIZE = 8000
_PENALTY = 0.002
"""On the squared coefficients, for features of unit length and a loss whose weights sum to 1."""
_ITERATION_COUNT, _MOMENTUM = 60, 0.9
"""Of Nesterov's method. Its step is 1, because the loss's curvature is about that at most."""
_MAX_BLOCK_SIZE = 2**16
"""The probabilities that are computed at once."""


def _compute_features(embedding: Array) -> Array:
    """Return float32[feature, cell]: each cell's direction, and a constant."""
    return np.vstack([normalize_rows(embedding).T, np.ones(len(embedding), np.float32)]).astype(np.float32, order="C")


@compile_kernel
def _normalize_columns(values: Array) -> None:
    sums = np.zeros(values.shape[1], np.float32)
    for row in values:
        sums += row
    for row in values:
        row /= sums


def _predict_labels(features: Array, coefficients: Array) -> Array:
    """Return the float32[label, cell] probabilities. The penalty keeps the logits far from the exponential's limit."""
    probabilities = compute_exponential(transform_rows(coefficients, features))
    _normalize_columns(probabilities)
    return probabilities


def _fit_coefficients(features: Array, codes: Array, weights: Array, label_count: int) -> Array:
    """Return float32[label, feature]. The intercepts are penalised towards the logarithms of the labels' weights."""
    weights = weights / sum_rows(weights[None])[0]
    priors = np.zeros((label_count, len(features)), np.float32)
    priors[:, -1] = compute_logarithm(np.bincount(codes, weights, label_count) + 1e-12)
    weighted_features, cells = (features * weights).T.astype(np.float32, order="C"), np.arange(len(codes))
    coefficients = extrapolated = priors
    for _ in range(_ITERATION_COUNT):
        errors = _predict_labels(features, extrapolated)
        errors[codes, cells] -= 1
        gradient = transform_rows(errors, weighted_features) + np.float32(_PENALTY) * (extrapolated - priors)
        previous, coefficients = coefficients, extrapolated - gradient
        extrapolated = coefficients + np.float32(_MOMENTUM) * (coefficients - previous)
    return coefficients


def _sample_cells(codes: Array, cells: ReceiverCells, counts: Array) -> Array:
    """Return the mask of evenly spaced cells of each label, equally many unless the label has fewer."""
    stored_codes = codes[cells.stored_order].astype(np.min_scalar_type(-len(counts)))
    order = cells.stored_order[np.argsort(stored_codes, kind="stable")][len(codes) - counts.sum() :]
    is_sampled, quota = np.zeros(len(codes), bool), max(_SAMPLE_SIZE // int(np.count_nonzero(counts)), 1)
    for rows in np.split(order, np.cumsum(counts)[:-1]):
        count = min(len(rows), quota)
        is_sampled[rows[np.arange(count) * len(rows) // max(count, 1)]] = True
    return is_sampled


def compute_label_probabilities(codes: Array, cells: ReceiverCells) -> Array:
    """Return the float32 probability of each cell's element of `codes`; 0 where that is -1.

    A cell's weight is its match score over the square root of its label's cell count, so rare labels are fitted too.
    """
    is_labelled, probabilities = codes >= 0, np.zeros(len(codes), np.float32)
    if not len(counts := np.bincount(codes[is_labelled])):
        return probabilities
    chunks = cells.map_embedding(_sample_cells(codes, cells, counts), lambda rows, embedding: (rows, embedding))
    sample, sample_embedding = map(np.concatenate, zip(*chunks, strict=True))
    sample_codes = codes[sample]
    weights = (cells.scores[sample] + 1e-6) * np.sqrt(counts[sample_codes]) / np.bincount(sample_codes)[sample_codes]
    coefficients = _fit_coefficients(_compute_features(sample_embedding), sample_codes, weights, len(counts))
    block_size = max(_MAX_BLOCK_SIZE // max(coefficients.shape), 1)

    def score_chunk(rows: Array, embedding: Array) -> None:
        for start in range(0, len(rows), block_size):
            block = rows[start : start + block_size]
            predicted = _predict_labels(_compute_features(embedding[start : start + block_size]), coefficients)
            probabilities[block] = predicted[codes[block], np.arange(len(block))]

    cells.map_embedding(is_labelled, score_chunk)
    return probabilities
