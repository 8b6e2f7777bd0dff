"""The step of the PLS that needs both sites' scores: the rotations that pair their components."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.linear_algebra import (
    decompose_symmetric,
    invert_cholesky,
    multiply_matrices,
    orthonormalize_columns,
    sum_rows,
)
from fedmatch.numerics.vectors import average_columns, divide_safely, multiply_columns

_MIN_VARIANCE = 2e-3
"""Keeps a covariance positive definite although the penalty is rounded."""


class Alignment(NamedTuple):
    rotations: list[Array]
    """Each side's scores times its matrix have a diagonal covariance with the other side's."""
    correlations: Array


def compute_paired_forms(left: Array, matrix: Array, right: Array) -> Array:
    """Return the diagonal of `left.T @ matrix @ right`."""
    return sum_rows(np.ascontiguousarray((left * multiply_matrices(matrix, right)).T))


def align_scores(scores: list[Array], penalties: list[Array] | None = None) -> Alignment:
    """Align the protein and the RNA `scores`, which are in pair order.

    Without `penalties`, the loadings must be orthonormal after whitening on these pairs. Otherwise the scores are
    whitened here, and each side's penalty is what the ridge adds to their covariance.
    """
    joint, width = np.hstack(scores, dtype=np.float32), scores[0].shape[1]
    joint -= average_columns(joint)
    moments = multiply_columns(joint, joint).astype(np.float64) / len(joint)
    covariances, cross = [moments[:width, :width], moments[width:, width:]], moments[:width, width:]
    whitenings = [np.eye(width)] * 2
    if penalties is not None:
        whitenings = [
            invert_cholesky(covariance + penalty + _MIN_VARIANCE * np.eye(width))
            for covariance, penalty in zip(covariances, penalties, strict=True)
        ]
    whitened = multiply_matrices(whitenings[0].T, multiply_matrices(cross, whitenings[1]))
    _, axes = decompose_symmetric(multiply_matrices(whitened, whitened.T))
    left = multiply_matrices(whitenings[0], axes)
    right = multiply_matrices(whitenings[1], orthonormalize_columns(multiply_matrices(whitened.T, axes)))
    variances = compute_paired_forms(left, covariances[0], left) * compute_paired_forms(right, covariances[1], right)
    correlations = divide_safely(compute_paired_forms(left, cross, right), np.sqrt(np.maximum(variances, 0)))
    return Alignment([left, right], np.clip(correlations, 0, 1))
