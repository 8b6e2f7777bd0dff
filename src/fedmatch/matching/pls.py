"""One site's block of a whitened two-block PLS, which converges to regularised CCA."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.matching.vectors import divide_safely, quantize_block, standardize_columns
from fedmatch.numerics import decompose_symmetric, multiply_matrices

COMPONENT_COUNT = 16
RIDGE = 0.1
"""The ridge added to a block's covariance, as a fraction of its mean variance."""


def orthonormalize_columns(matrix: Array) -> Array:
    """Return the Gram-Schmidt basis of the columns; a linearly dependent column becomes zero."""
    basis = np.array(matrix.T, np.float64, order="C")
    tolerance = 1e-9 * np.sqrt((basis * basis).sum(axis=1).max())
    for index, vector in enumerate(basis):
        norm = np.sqrt((vector * vector).sum())
        vector *= 1 / norm if norm > tolerance else 0.0
        basis[index + 1 :] -= (basis[index + 1 :] * vector).sum(axis=1, keepdims=True) * vector
    return basis.T


class Block:
    """The features of a site's pivots, in pair order."""

    def __init__(self, features: Array) -> None:
        self.mean = features.sum(axis=0, dtype=np.float64) / max(len(features), 1)
        self._centered = features - self.mean
        variances, axes = decompose_symmetric(multiply_matrices(self._centered.T, self._centered))
        self._whitening = divide_safely(axes, np.sqrt(np.maximum(variances, 0) + RIDGE * variances.mean()))

    def fit_loadings(self, partner_scores: Array) -> Array:
        """Return the loadings that covary most with `partner_scores` and are orthonormal after whitening."""
        covariance = multiply_matrices(self._whitening.T, multiply_matrices(self._centered.T, partner_scores))
        return multiply_matrices(self._whitening, orthonormalize_columns(covariance))

    def compute_scores(self, loadings: Array) -> Array:
        return multiply_matrices(self._centered, loadings)

    def encode_scores(self, loadings: Array) -> Array:
        return quantize_block(self.compute_scores(loadings))


def align_scores(protein_scores: Array, rna_scores: Array) -> tuple[Array, Array, Array]:
    """Return the rotations of both score blocks that diagonalise their covariance, and the resulting correlations."""
    covariance = multiply_matrices(protein_scores.T, rna_scores)
    _, protein_rotation = decompose_symmetric(multiply_matrices(covariance, covariance.T))
    rna_rotation = orthonormalize_columns(multiply_matrices(covariance.T, protein_rotation))
    protein_rotated = standardize_columns(multiply_matrices(protein_scores, protein_rotation))
    rna_rotated = standardize_columns(multiply_matrices(rna_scores, rna_rotation))
    return protein_rotation, rna_rotation, np.clip((protein_rotated * rna_rotated).mean(axis=0), 0, 1)
