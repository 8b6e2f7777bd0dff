"""Seeded assignment problems, an independent check of a result, and an in-process pool."""

import hashlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from scipy.optimize import linear_sum_assignment

from fedmatch.arrays import decode_arrays, encode_arrays
from fedmatch.assignment.solver import GAP_TOLERANCE, MAX_NORM, UNIT, VECTOR_NORM
from fedmatch.assignment.tasks import ScanWorker

SHARED_INPUT_NAMES = (
    "hard_760x501",
    "hard_761x976",
    "hard_765x605",
    "bal_round4",
    "skew_round2",
    "bal_round0",
    "skew_round0",
)


def load_shared_input(data_directory, name):
    with np.load(data_directory / "assignment" / f"{name}.npz") as arrays:
        return arrays["left"], arrays["right"], round(float(arrays["tau"]) * UNIT)


def generate_clusters(generator, sizes, dimension, *, cluster_count=20, spread=0.3, imbalance=3.0):
    """Return two sides that share clusters, whose proportions differ by a factor of up to `imbalance`."""
    centers = generator.normal(size=(cluster_count, dimension))
    axis_scales = spread * generator.uniform(0.3, 1.5, (cluster_count, dimension))
    sides = []
    for size in sizes:
        weights = np.geomspace(0.01, 1, cluster_count) * imbalance ** generator.uniform(-0.5, 0.5, cluster_count)
        labels = generator.choice(cluster_count, size, p=weights / weights.sum())
        vectors = centers[labels] + axis_scales[labels] * generator.normal(size=(size, dimension))
        sides.append(np.rint(vectors * VECTOR_NORM / np.linalg.norm(vectors, axis=1, keepdims=True)).astype(np.int16))
    return sides


def generate_random_case(seed, max_size):
    """Return a problem with random sizes, dimension, threshold and degeneracies."""
    generator = np.random.default_rng(seed)
    sizes = [int(max_size ** (generator.random() ** 0.4)) for _ in range(2)]
    sides = generate_clusters(
        generator,
        sizes,
        generator.choice([1, 2, 3, 8, 15, 16, 17, 32, 33, 100, 512], p=[0.1] * 9 + [0.07, 0.03]),
        cluster_count=generator.integers(1, 30),
        spread=generator.choice([0, 0.003, 0.1, 0.3, 3]),
        imbalance=generator.choice([1, 3, 30]),
    )
    for vectors in sides:
        size = len(vectors)
        if generator.random() < 0.3:
            vectors[: generator.integers(size + 1)] = vectors[-1]
        if generator.random() < 0.2:
            vectors[:] = vectors[np.arange(size) // generator.integers(2, 6)]
        if generator.random() < 0.2:
            vectors[generator.random(size) < generator.random()] = 0
        if generator.random() < 0.2:
            vectors[:] = vectors * generator.uniform(0, (MAX_NORM - 30) / VECTOR_NORM, (size, 1))
    correlation = generator.choice([-500, -1.5, -0.5, 0, 0.3, 0.6, 0.8, 0.95, 0.9999, 1.5])
    return *sides, int(correlation * UNIT)


def check_certificate(left, right, threshold, result, row_stride=1):
    """Check the matching and the gap, and the duals of every `row_stride`-th row against all columns."""
    row_indices, column_indices = np.flatnonzero(left.any(axis=1)), np.flatnonzero(right.any(axis=1))
    assert (np.diff(result.rows) > 0).all()
    assert len(np.unique(result.columns)) == len(result.rows)
    assert np.isin(result.rows, row_indices).all() and np.isin(result.columns, column_indices).all()
    expected_dots = (left[result.rows].astype(np.int64) * right[result.columns]).sum(axis=1)
    assert np.array_equal(result.dots, expected_dots)
    assert (expected_dots > threshold).all()
    assert (result.row_duals >= 0).all() and (result.column_duals >= 0).all()
    columns = np.vstack([right[column_indices].T, -result.column_duals[column_indices]]).astype(np.float64)
    checked_rows = row_indices[::row_stride]
    for start in range(0, len(checked_rows), 64):
        rows = checked_rows[start : start + 64]
        best_scores = (np.column_stack([left[rows], np.ones(len(rows))]) @ columns).max(axis=1, initial=-np.inf)
        assert (best_scores - threshold <= result.row_duals[rows]).all()
    gap = int(result.row_duals.sum() + result.column_duals.sum() - (expected_dots - threshold).sum())
    assert result.mean_gap == gap / (UNIT * max(min(len(row_indices), len(column_indices)), 1))
    assert result.mean_gap <= GAP_TOLERANCE


def compute_optimum(left, right, threshold):
    """Return the exact optimal objective, from scipy's dense solver."""
    left, right = (vectors[vectors.any(axis=1)].astype(np.float64) for vectors in (left, right))
    weights = np.maximum(left @ right.T - threshold, 0)
    return int(weights[linear_sum_assignment(weights, maximize=True)].sum())


def check_against_scipy(left, right, threshold, result):
    objective = int(result.dots.sum()) - threshold * len(result.dots)
    assert objective <= compute_optimum(left, right, threshold) <= result.row_duals.sum() + result.column_duals.sum()


def compute_digest(result):
    arrays = {name: value for name, value in vars(result).items() if name != "mean_gap"}
    return hashlib.sha256(encode_arrays(arrays)).hexdigest()


class ThreadPool:
    """A `ScanPool` of threads that share one worker. Everything but a scan's first task is encoded as on a link."""

    def __init__(self, worker_count):
        self.worker_count = worker_count
        self.round_trip_count = self.sent_bytes = self.received_bytes = 0

    def load_problem(self, problem):
        data = encode_arrays(problem)
        self.sent_bytes += len(data) * (self.worker_count - 1)
        self._worker = ScanWorker(decode_arrays(data))

    def _run_remotely(self, request):
        return encode_arrays(self._worker.run_task(decode_arrays(request)))

    def run_tasks(self, tasks, run_locally):
        requests = [encode_arrays(task) for task in tasks[1:]]
        with ThreadPoolExecutor(self.worker_count - 1) as executor:
            pending_replies = executor.map(self._run_remotely, requests)
            local_reply, replies = run_locally(tasks[0]), list(pending_replies)
        self.round_trip_count += 1
        self.sent_bytes += sum(map(len, requests))
        self.received_bytes += sum(map(len, replies))
        return [local_reply, *map(decode_arrays, replies)]
