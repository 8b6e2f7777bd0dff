import numpy as np
import pytest
from scipy.optimize import linear_sum_assignment

from fedmatch.assignment.dense import EPSILON, MAX_COST, DotMatrix
from fedmatch.assignment.products import MAX_NORM


def draw_vectors(generator, size, dimension):
    """The norms are near the limit, and half of the vectors have all their length in one word."""
    vectors = generator.normal(size=(size, dimension))
    vectors[::2, 2:] = 0
    return (vectors * MAX_NORM / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.int8)


@pytest.mark.parametrize("shape", [(1, 1, 1), (3, 300, 2), (257, 128, 16), (130, 129, 17), (200, 150, 171)])
@pytest.mark.parametrize("costs", [(-MAX_COST, -MAX_COST), (-MAX_COST, MAX_COST), (0, 3000), (MAX_COST, MAX_COST)])
def test_maxima_are_exact_and_the_gap_bounds_the_optimum(shape, costs):
    generator = np.random.default_rng(shape)
    left, right = (draw_vectors(generator, size, shape[2]) for size in shape[:2])
    matrix, dots = DotMatrix(left, right), left.astype(int) @ right.T
    row_maxima, column_maxima = matrix.find_maxima(3)
    assert np.array_equal(row_maxima, dots[:, ::3].max(axis=1))
    assert np.array_equal(column_maxima, dots[::3].max(axis=0))

    row_costs, column_costs = (generator.integers(*costs, size, np.int16, endpoint=True) for size in shape[:2])
    weights = np.maximum(dots - row_costs[:, None] - column_costs, 0)
    rows, columns, gap = matrix.match_rows(row_costs, column_costs)
    assert len(set(rows)) == len(set(columns)) == len(rows) and weights[rows, columns].all()
    loss = weights[linear_sum_assignment(weights, maximize=True)].sum() - weights[rows, columns].sum()
    assert loss <= gap <= EPSILON * len(rows)
