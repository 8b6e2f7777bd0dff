"""Maximum-weight partial matching of integer vectors by dot product, with a duality certificate."""

from dataclasses import dataclass

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.scan import compute_maxima, score_row
from fedmatch.assignment.tasks import ScanPool, ScanWorker
from fedmatch.numerics import compile_kernel

VECTOR_NORM = 2048
UNIT = VECTOR_NORM**2
GAP_TOLERANCE = 1e-4
_EPSILON = 400
_CANDIDATE_COUNT = 24


@dataclass(frozen=True)
class Assignment:
    """A matching, sorted by row, and non-negative duals with `row_dual + column_dual >= dot - threshold`."""

    rows: Array
    columns: Array
    dots: Array
    row_duals: Array
    column_duals: Array
    mean_gap: float


@compile_kernel
def _run_pass(
    vectors: Array, transposed: Array, duals: Array, prices: Array, matches: Array, owners: Array, floor: int, step: int
) -> None:
    dots, scores = np.empty(len(prices), np.float32), np.empty(len(prices), np.int32)
    columns = np.zeros((len(duals), _CANDIDATE_COUNT + 1), np.int32)
    values = np.full((len(duals), _CANDIDATE_COUNT + 1), -(1 << 29), np.int32)
    bounds = np.full(len(duals), 1 << 29, np.int32)
    for first_row in range(len(duals)):
        row = first_row
        while row >= 0 and matches[row] < 0 and duals[row] > floor:
            best, second, column = floor, floor, -1
            for slot in range(_CANDIDATE_COUNT):
                score = values[row, slot] - prices[columns[row, slot]]
                if score > best:
                    best, second, column = score, best, columns[row, slot]
                elif score > second:
                    second = score
            if best < bounds[row]:
                score_row(vectors[row], transposed, prices, dots, scores)
                for slot in range(_CANDIDATE_COUNT + 1):
                    values[row, slot] = -(1 << 29)
                bound = floor
                for other in range(len(scores)):
                    if scores[other] > bound:
                        slot = _CANDIDATE_COUNT
                        while slot > 0 and values[row, slot - 1] < scores[other]:
                            values[row, slot], columns[row, slot] = values[row, slot - 1], columns[row, slot - 1]
                            slot -= 1
                        values[row, slot], columns[row, slot] = scores[other], other
                        bound = max(floor, values[row, _CANDIDATE_COUNT])
                for slot in range(_CANDIDATE_COUNT):
                    values[row, slot] += prices[columns[row, slot]]
                bounds[row] = bound
            elif column < 0:
                duals[row] = floor
            else:
                duals[row] = max(max(second, bounds[row]) - step, floor)
                prices[column] += best - duals[row]
                matches[row], displaced, owners[column] = column, owners[column], row
                row = displaced
                if row >= 0:
                    matches[row] = -1


def _solve_level(left: Array, right: Array, threshold: int) -> tuple[Array, Array, Array]:
    """Return the column of each row and the duals of both sides."""
    if max(len(left), len(right)) > 500:
        coarse_duals = _solve_level(left[::4].copy(), right[::4].copy(), threshold)[1]
        prices, epsilons = np.maximum(compute_maxima(right, left[::4].T, coarse_duals), 0), [16, 1]
    else:
        prices, epsilons = np.zeros(len(right), np.int32), [256, 64, 16, 4, 1]
    for factor in epsilons:
        duals = np.full(len(left), 1 << 29, np.int32)
        matches, owners = np.full(len(left), -1, np.int32), np.full(len(right), -1, np.int32)
        _run_pass(left, right.T.copy(), duals, prices, matches, owners, threshold, factor * _EPSILON)
        _run_pass(right, left.T.copy(), prices, duals, owners, matches, 0, factor * _EPSILON)
    return matches, duals, prices


def find_best_dots(left: Array, right: Array) -> Array:
    """Return each row's exact maximum dot product."""
    return compute_maxima(left.astype(np.float32), right.T.astype(np.float32), np.zeros(len(right), np.int32))


def solve_assignment(left: Array, right: Array, threshold: int, *, pool: ScanPool | None = None) -> Assignment:
    """Maximise `sum(dot - threshold)` over one-to-one pairs of nonzero rows, within `GAP_TOLERANCE` a pair."""
    row_indices, column_indices = np.flatnonzero(left.any(axis=1)), np.flatnonzero(right.any(axis=1))
    if len(row_indices) > len(column_indices):
        swapped = solve_assignment(right, left, threshold, pool=pool)
        order = np.argsort(swapped.columns)
        pairs = swapped.columns[order], swapped.rows[order], swapped.dots[order]
        return Assignment(*pairs, swapped.column_duals, swapped.row_duals, swapped.mean_gap)
    row_duals, column_duals = np.zeros(len(left), np.int32), np.zeros(len(right), np.int32)
    if len(row_indices) == 0:
        return Assignment(
            np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros(0, np.int32), row_duals, column_duals, 0
        )
    problem = {"left": left[row_indices], "right": right[column_indices]}
    if pool is not None:
        pool.load_problem(problem)
    matches, _, prices = _solve_level(
        problem["left"].astype(np.float32), problem["right"].astype(np.float32), threshold
    )
    edges = np.linspace(0, len(row_indices), (pool.worker_count if pool else 1) + 1).astype(np.int32)
    tasks = [{"row_range": edges[index : index + 2], "prices": prices} for index in range(len(edges) - 1)]
    worker = ScanWorker(problem)
    replies = pool.run_tasks(tasks, worker.run_task) if pool else [worker.run_task(task) for task in tasks]
    row_duals[row_indices] = np.maximum(np.concatenate([reply["maxima"] for reply in replies]) - threshold, 0)
    column_duals[column_indices] = prices
    rows, columns = row_indices[matches >= 0].astype(np.int32), column_indices[matches[matches >= 0]].astype(np.int32)
    dots = np.einsum("ij,ij->i", left[rows], right[columns], dtype=np.int32)
    gap = int(row_duals.sum()) + int(column_duals.sum()) - int(dots.sum()) + threshold * len(dots)
    mean_gap = gap / (UNIT * len(row_indices))
    if mean_gap > GAP_TOLERANCE:
        raise RuntimeError(f"mean duality gap {mean_gap:.3g} exceeds {GAP_TOLERANCE}")
    return Assignment(rows, columns, dots, row_duals, column_duals, mean_gap)
