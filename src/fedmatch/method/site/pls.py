"""One site's block of a whitened two-block PLS, which converges to regularised CCA."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.parameters import METHOD
from fedmatch.method.wire import encode_values
from fedmatch.numerics.blas import limit_blas_threads
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.linear_algebra import compute_whitening, decompose_symmetric, sum_rows
from fedmatch.numerics.vectors import (
    average_columns,
    compute_deviations,
    correlate_columns,
    divide_safely,
    transform_rows,
)

SCORE_TYPE = np.int16


@compile_kernel
def _orthonormalize_rows(basis: Array, tolerance: float) -> None:
    for index in range(len(basis)):
        vector, square_sum = basis[index], 0.0
        for value in vector:
            square_sum += value * value
        factor = 1 / np.sqrt(square_sum) if np.sqrt(square_sum) > tolerance else 0.0
        for column in range(len(vector)):
            vector[column] *= factor
        for other in basis[index + 1 :]:
            dot = 0.0
            for column in range(len(vector)):
                dot += other[column] * vector[column]
            for column in range(len(vector)):
                other[column] -= dot * vector[column]


def orthonormalize_columns(matrix: Array) -> Array:
    """Return the Gram-Schmidt basis of the columns; a linearly dependent column becomes zero."""
    basis = np.array(matrix.T, np.float64, order="C")
    _orthonormalize_rows(basis, 1e-5 * float(np.sqrt(sum_rows(basis * basis).max())))
    return basis.T


class Block:
    """The `features` of a site's pivots. `pair_pivots[pair]` is the pivot of each pair; a pivot may be in several."""

    def __init__(self, features: Array, pair_pivots: Array) -> None:
        self.mean = average_columns(features[pair_pivots])
        self._centered = features - self.mean
        self._paired = self._centered[pair_pivots]
        self._whitening = compute_whitening(self._paired, METHOD.ridge)

    def fit_loadings(self, partner_scores: Array) -> Array:
        """Return the loadings, orthonormal after whitening, that covary most with `partner_scores` in pair order."""
        covariance = transform_rows(self._whitening.T, transform_rows(self._paired.T, partner_scores))
        return transform_rows(self._whitening, orthonormalize_columns(covariance))

    def compute_deviations(self, loadings: Array) -> Array:
        """Return the standard deviation of each score over the pairs."""
        return compute_deviations(transform_rows(self._paired, loadings))

    def encode_scores(self, loadings: Array) -> Array:
        """Return the pivots' scores as integers, with one scale for the whole block."""
        scores = transform_rows(self._centered, loadings)
        return encode_values(divide_safely(scores, np.abs(scores).max()), np.iinfo(SCORE_TYPE).max, SCORE_TYPE)


@limit_blas_threads()
def align_scores(protein_scores: Array, rna_scores: Array) -> tuple[Array, Array, Array]:
    """Return the rotations of two blocks in pair order that diagonalise their covariance, and the correlations."""
    covariance = protein_scores.T.astype(np.float64) @ rna_scores.astype(np.float64)  # Exact: below 2**30 a term.
    covariance = divide_safely(covariance, np.abs(covariance).max())
    _, protein_rotation = decompose_symmetric(transform_rows(covariance, covariance.T))
    rna_rotation = orthonormalize_columns(transform_rows(covariance.T, protein_rotation))
    rotated = transform_rows(protein_scores, protein_rotation), transform_rows(rna_scores, rna_rotation)
    return protein_rotation, rna_rotation, np.clip(correlate_columns(*rotated), 0, 1)
