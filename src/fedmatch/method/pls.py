"""One site's block of a whitened two-block PLS, which converges to regularised CCA."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.wire import encode_values
from fedmatch.numerics.linear_algebra import decompose_symmetric
from fedmatch.numerics.vectors import correlate_columns, divide_safely, transform_rows

RIDGE = 0.08
SCORE_TYPE = np.int16


def compute_whitening(centered: Array, ridge: float) -> Array:
    """Return the matrix that whitens `centered.T @ centered` after adding `ridge` times its mean eigenvalue."""
    variances, axes = decompose_symmetric(transform_rows(centered.T, centered))
    return divide_safely(axes, np.sqrt(np.maximum(variances, 0) + ridge * variances.mean()))


def orthonormalize_columns(matrix: Array) -> Array:
    """Return the Gram-Schmidt basis of the columns; a linearly dependent column becomes zero."""
    basis = np.array(matrix.T, np.float64, order="C")
    tolerance = 1e-5 * np.sqrt((basis * basis).sum(axis=1).max())
    for index, vector in enumerate(basis):
        norm = np.sqrt((vector * vector).sum())
        vector *= 1 / norm if norm > tolerance else 0.0
        basis[index + 1 :] -= (basis[index + 1 :] * vector).sum(axis=1, keepdims=True) * vector
    return basis.T


class Block:
    """The `features` of a site's pivots. `pair_pivots[pair]` is the pivot of each pair; a pivot may be in several."""

    def __init__(self, features: Array, pair_pivots: Array) -> None:
        self.mean = features[pair_pivots].mean(axis=0, dtype=np.float64).astype(np.float32)
        self._centered = features - self.mean
        self._paired = self._centered[pair_pivots]
        self._whitening = compute_whitening(self._paired, RIDGE)

    def fit_loadings(self, partner_scores: Array) -> Array:
        """Return the loadings, orthonormal after whitening, that covary most with `partner_scores` in pair order."""
        covariance = transform_rows(self._whitening.T, transform_rows(self._paired.T, partner_scores))
        return transform_rows(self._whitening, orthonormalize_columns(covariance))

    def compute_deviations(self, loadings: Array) -> Array:
        """Return the standard deviation of each score over the pairs."""
        return transform_rows(self._paired, loadings).std(axis=0, dtype=np.float64)

    def encode_scores(self, loadings: Array) -> Array:
        """Return the pivots' scores as integers, with one scale for the whole block."""
        scores = transform_rows(self._centered, loadings)
        return encode_values(divide_safely(scores, np.abs(scores).max()), np.iinfo(SCORE_TYPE).max, SCORE_TYPE)


def align_scores(protein_scores: Array, rna_scores: Array) -> tuple[Array, Array, Array]:
    """Return the rotations of two blocks in pair order that diagonalise their covariance, and the correlations."""
    covariance = protein_scores.T.astype(np.float64) @ rna_scores.astype(np.float64)  # Exact: below 2**30 a term.
    covariance = divide_safely(covariance, np.abs(covariance).max())
    _, protein_rotation = decompose_symmetric(transform_rows(covariance, covariance.T))
    rna_rotation = orthonormalize_columns(transform_rows(covariance.T, protein_rotation))
    rotated = transform_rows(protein_scores, protein_rotation), transform_rows(rna_scores, rna_rotation)
    return protein_rotation, rna_rotation, np.clip(correlate_columns(*rotated), 0, 1)
