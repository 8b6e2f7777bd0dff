"""A known-answer test that loads the kernels of a large solve, which the method's small one does not reach."""

import hashlib

import numpy as np

from fedmatch.assignment.products import DIMENSION
from fedmatch.assignment.solver import solve_assignment

_EXPECTED_DIGEST = "6bb79642857d7c13"
_SIZE, _COPY_COUNT = 1200, 100


def check_solver() -> None:
    """Raise RuntimeError unless a fixed problem with identical vectors has the known solution."""
    data = hashlib.shake_128(b"assignment").digest(2 * _SIZE * DIMENSION)
    left, right = np.frombuffer(data, np.int8).reshape(2, _SIZE, DIMENSION) // 5
    left[:_COPY_COUNT] = left[0]
    result = solve_assignment(left, right, 0)
    values = np.concatenate([result.rows, result.columns, result.row_duals, result.column_duals], dtype="<i8")
    if (actual := hashlib.sha256(values.data).hexdigest()[:16]) != _EXPECTED_DIGEST:
        raise RuntimeError(f"the solver's known-answer test computed digest {actual}; expected {_EXPECTED_DIGEST}")
