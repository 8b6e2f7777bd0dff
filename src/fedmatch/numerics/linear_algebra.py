"""Linear algebra with a fixed operation order, so that results are identical on every CPU.

BLAS and LAPACK choose their summation order by CPU model and thread count.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel
from fedmatch.numerics.vectors import compute_mean, divide_safely, multiply_columns

_MAX_JACOBI_SWEEPS = 60


@compile_kernel
def _accumulate_product(left: Array, right: Array, product: Array) -> None:
    for row in range(left.shape[0]):
        for inner in range(left.shape[1]):
            factor = left[row, inner]
            for column in range(right.shape[1]):
                product[row, column] += factor * right[inner, column]


def multiply_matrices(left: Array, right: Array) -> Array:
    """Return `left @ right` in float64."""
    if left.shape[1] != right.shape[0]:
        raise ValueError(f"cannot multiply matrices of shapes {left.shape} and {right.shape}")
    product = np.zeros((left.shape[0], right.shape[1]))
    _accumulate_product(np.array(left, np.float64, order="C"), np.array(right, np.float64, order="C"), product)
    return product


@compile_kernel
def _rotate_rows(matrix: Array, first: int, second: int, cosine: float, sine: float) -> None:
    for column in range(matrix.shape[1]):
        upper, lower = matrix[first, column], matrix[second, column]
        matrix[first, column] = cosine * upper - sine * lower
        matrix[second, column] = sine * upper + cosine * lower


@compile_kernel
def _diagonalize(matrix: Array, vectors: Array, tolerance: float) -> None:
    """Apply cyclic Jacobi rotations to `matrix` and to the rows of `vectors`."""
    size = len(matrix)
    for _ in range(_MAX_JACOBI_SWEEPS):
        is_diagonal = True
        for first in range(size - 1):
            for second in range(first + 1, size):
                entry = matrix[first, second]
                if abs(entry) <= tolerance:
                    continue
                is_diagonal = False
                ratio = (matrix[second, second] - matrix[first, first]) / (2 * entry)
                tangent = (1.0 if ratio >= 0 else -1.0) / (abs(ratio) + np.sqrt(ratio * ratio + 1))
                cosine = 1 / np.sqrt(tangent * tangent + 1)
                first_value = matrix[first, first] - tangent * entry
                second_value = matrix[second, second] + tangent * entry
                _rotate_rows(matrix, first, second, cosine, tangent * cosine)
                _rotate_rows(vectors, first, second, cosine, tangent * cosine)
                matrix[first, first], matrix[second, second] = first_value, second_value
                matrix[first, second] = matrix[second, first] = 0.0
                for index in range(size):
                    matrix[index, first], matrix[index, second] = matrix[first, index], matrix[second, index]
        if is_diagonal:
            return


def decompose_symmetric(matrix: Array) -> tuple[Array, Array]:
    """Return the eigenvalues of `matrix` in descending order and its eigenvectors as columns.

    The entry of largest magnitude in each eigenvector is positive.
    """
    diagonal, vectors = np.array(matrix, np.float64, order="C"), np.eye(len(matrix))
    _diagonalize(diagonal, vectors, 1e-14 * float(np.abs(diagonal).max()))
    order = np.argsort(-diagonal.diagonal(), kind="stable")
    vectors = vectors[order]
    vectors *= np.sign(np.take_along_axis(vectors, np.abs(vectors).argmax(axis=1)[:, None], axis=1))
    return diagonal.diagonal()[order], np.ascontiguousarray(vectors.T)


@compile_kernel
def sum_rows(matrix: Array) -> Array:
    """Return the float64 sum of each row of `matrix`, added from left to right."""
    sums = np.zeros(len(matrix))
    for row in range(len(matrix)):
        for value in matrix[row]:
            sums[row] += value
    return sums


@compile_borrowing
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


@compile_borrowing
def _eliminate_rows(rows: Array) -> None:
    for index in range(len(rows)):
        source = rows[index]
        scale = 1 / np.sqrt(source[index]) if source[index] > 0 else 0.0
        for column in range(len(source)):
            source[column] *= scale
        for other in range(index + 1, len(rows)):
            target, factor = rows[other], source[other]
            for column in range(len(source)):
                target[column] -= factor * source[column]


def invert_cholesky(matrix: Array) -> Array:
    """Return the upper triangular `W` for which `W.T @ matrix @ W` is the identity, or zeros for a zero `matrix`."""
    rows = np.zeros((len(matrix), 2 * len(matrix)))
    rows[:, : len(matrix)], rows[:, len(matrix) :] = matrix, np.eye(len(matrix))
    _eliminate_rows(rows)
    return rows[:, len(matrix) :].T


def compute_whitening(centered: Array, ridge: float) -> Array:
    """Return the matrix that whitens `centered.T @ centered` after adding `ridge` times its mean eigenvalue."""
    variances, axes = decompose_symmetric(multiply_columns(centered, centered))
    return divide_safely(axes, np.sqrt(np.maximum(variances, 0) + ridge * compute_mean(variances)))
