"""The probability of each cell's transferred label, under a multinomial logistic regression on the joint embedding.

The receiver fits it to the transferred labels themselves. Exports recompute it, so the arithmetic here is part of the
format of a release. See journal/label-scores.md.
"""

from collections.abc import Iterator

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.elementary import compute_exponential, compute_logarithm, compute_scalar_exponential
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing, compile_inlined, compile_kernel
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import MIN_SCALE, add_product, normalize_rows, transform_rows
from fedmatch.releases.interfaces import CellChunk, ReceiverCells

_SAMPLE_SIZE = 8000
_PENALTY = 0.002
"""The penalty on the squared coefficients, for features of unit length and a loss whose weights sum to 1."""
_ITERATION_COUNT, _MOMENTUM = 60, 0.9
"""The parameters of Nesterov's method. Its step is 1, because the loss's curvature is about that at most."""
_TILE_SIZE = 128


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


def _sample_cells(pair_codes: Array, cells: ReceiverCells, counts: Array) -> Iterator[CellChunk]:
    """Yield cells of each label that are evenly spaced in stored order, equally many unless the label has fewer."""
    sizes = np.minimum(counts, max(_SAMPLE_SIZE // int(np.count_nonzero(counts)), 1))
    labels = np.repeat(np.arange(len(counts)), sizes)
    ranks = (np.arange(len(labels)) - (np.cumsum(sizes) - sizes)[labels]) * counts[labels] // sizes[labels]
    pair_keys = (pair_codes + 1).astype(np.min_scalar_type(pair_codes.max() + 1))
    for chunk in cells.iterate_chunks():
        keys = pair_keys.take(chunk.pairs)
        order = np.argsort(keys, kind="stable")
        starts = np.searchsorted(keys[order], np.arange(1, len(counts) + 2))
        is_inside = (ranks >= 0) & (ranks < (chunk_counts := np.diff(starts)[labels]))
        yield chunk.select_cells(np.sort(order[(starts[labels] + ranks)[is_inside]]))
        ranks -= chunk_counts


def fit_label_model(pair_codes: Array, cells: ReceiverCells) -> Array:
    """Return the coefficients. `pair_codes` has each pair's label or -1, and then -1 for the unmatched cells.

    A cell's weight is its match score over the square root of its label's cell count, so rare labels are fitted too.
    """
    counts = np.trim_zeros(np.bincount(pair_codes[:-1] + 1, cells.pair_counts)[1:].astype(np.int64), "b")
    if not len(counts):
        return np.zeros((1, DIMENSION_COUNT + 1), np.float32)
    parts = [(chunk.pairs, chunk.scores, chunk.embedding) for chunk in _sample_cells(pair_codes, cells, counts)]
    pairs, scores, embedding = map(np.concatenate, zip(*parts, strict=True))
    codes = pair_codes[pairs]
    weights = (scores + 1e-6) * np.sqrt(counts[codes]) / np.bincount(codes)[codes]
    return _fit_coefficients(_compute_features(embedding), codes, weights, len(counts))


@compile_inlined
def _load_features(embedding: Array, features: Array, norms: Array) -> None:
    """Like `_compute_features`, for at most a tile of cells. The last row of `features` is 1 already."""
    norms.fill(0)
    for column in range(DIMENSION_COUNT):
        values = features[column]
        for cell in range(len(embedding)):
            values[cell] = embedding[cell, column]
        for cell in range(len(norms)):
            norms[cell] += values[cell] * values[cell]
    for cell in range(len(norms)):
        norm = np.sqrt(norms[cell])
        norms[cell] = norm if norm > np.float32(MIN_SCALE) else np.float32(np.inf)
    for column in range(DIMENSION_COUNT):
        values = features[column]
        for cell in range(len(norms)):
            values[cell] /= norms[cell]


@compile_borrowing
def _score_tiles(
    embedding: Array, codes: Array, coefficients: Array, features: Array, logits: Array, sums: Array, scores: Array
) -> None:
    """Like `_predict_labels`, for tiles of cells that stay in the cache. `features` to `sums` are scratch memory."""
    for start in range(0, len(codes), _TILE_SIZE):
        _load_features(embedding[start : start + _TILE_SIZE], features, sums)
        for label in range(len(logits)):
            logits[label].fill(0)
        add_product(coefficients, features, logits)
        sums.fill(0)
        for label in range(len(logits)):
            values = logits[label]
            for cell in range(len(sums)):
                values[cell] = compute_scalar_exponential(values[cell])
                sums[cell] += values[cell]
        for cell in range(min(_TILE_SIZE, len(codes) - start)):
            scores[start + cell] = logits[max(codes[start + cell], 0), cell] / sums[cell]


def compute_probabilities(coefficients: Array, embedding: Array, codes: Array) -> Array:
    """Return the float32 probability of each cell's element of the int32 `codes`; an arbitrary one for -1."""
    features, logits, sums = (allocate_aligned((rows, _TILE_SIZE), np.float32) for rows in (*coefficients.T.shape, 1))
    features[:], probabilities = 1, np.empty(len(codes), np.float32)
    _score_tiles(embedding, codes, coefficients, features, logits, sums[0], probabilities)
    return probabilities
