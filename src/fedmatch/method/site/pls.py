"""One site's block of a whitened two-block PLS, which converges to regularised CCA."""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.method.alignment import compute_paired_forms
from fedmatch.method.parameters import METHOD
from fedmatch.method.wire import FRACTION_SCALE, decode_values, encode_scores, encode_values
from fedmatch.numerics.elementary import compute_power
from fedmatch.numerics.linear_algebra import invert_cholesky, multiply_matrices, orthonormalize_columns
from fedmatch.numerics.vectors import average_columns, compute_mean, multiply_columns, transform_rows

_MIN_VARIANCE = 1e-3
"""The least variance of a whitened score. It bounds the weight of a component that is constant on the pivots."""


class Block:
    """The features of a site's pairs, in the `rows` of `features`. A row may be in several pairs."""

    def __init__(self, features: Array, rows: Array) -> None:
        self._centered = centered = features.take(rows, axis=0)
        self._mean = average_columns(centered)
        centered -= self._mean
        self._covariance = multiply_columns(centered, centered).astype(np.float64) / len(centered)
        self._ridge = METHOD.ridge * compute_mean(self._covariance.diagonal())
        self._whitening = invert_cholesky(self._covariance + self._ridge * np.eye(len(self._covariance)))

    def fit_loadings(self, partner_scores: Array) -> Array:
        """Return the loadings, orthonormal after whitening, that covary most with `partner_scores` in pair order.

        Each column keeps the position and the sign of the partner's, so aligned scores give aligned loadings.
        """
        covariance = multiply_columns(self._whitening, multiply_columns(self._centered, partner_scores))
        return transform_rows(self._whitening, orthonormalize_columns(covariance))

    def create_first_loadings(self, dimension_count: int) -> Array:
        """Return loadings, orthonormal after whitening, that span the leading features."""
        return transform_rows(self._whitening, np.eye(len(self._whitening), dimension_count))

    def encode_scores(self, features: Array, loadings: Array) -> Array:
        """Return the scores of the pivots' `features`, with one scale for the whole block."""
        return encode_scores(transform_rows(features - self._mean, loadings))

    def create_model(self, loadings: Array, correlations: Array) -> Arrays:
        """Return the part of a site's state that defines its embedding. `correlations` are in their wire encoding."""
        values = decode_values(correlations, FRACTION_SCALE)
        weights = compute_power(values / (METHOD.weight_pole - values), METHOD.weight_exponent)
        deviations = np.sqrt(np.maximum(compute_paired_forms(loadings, self._covariance, loadings), _MIN_VARIANCE))
        penalty = self._ridge * multiply_matrices(loadings.T, loadings)
        return {
            "mean": self._mean,
            "loadings": loadings,
            "weights": weights / deviations.astype(np.float32),
            "correlations": correlations,
            "penalty": encode_values(penalty, FRACTION_SCALE, np.int16),
        }
