"""Seeded assignment problems and an independent check of a result, for tests and benchmarks."""

import hashlib
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from scipy.optimize import linear_sum_assignment

from fedmatch.arrays import Array, encode_arrays
from fedmatch.assignment.products import DIMENSION
from fedmatch.assignment.solver import GAP_TOLERANCE, UNIT, VECTOR_NORM, Assignment

SHARED_INPUT_NAMES = (
    "hard_760x501",
    "hard_761x976",
    "hard_765x605",
    "bal_round4",
    "skew_round2",
    "bal_round0",
    "skew_round0",
)


def encode_unit_vectors(vectors: Array) -> Array:
    norms = np.maximum(np.linalg.norm(vectors, axis=1, keepdims=True), 1e-9)
    return np.rint(vectors * VECTOR_NORM / norms).astype(np.int8)


def load_shared_input(data_directory: Path, name: str) -> tuple[Array, Array, int]:
    """Return the problem on the leading axes of the stored vectors."""
    with np.load(data_directory / "assignment" / f"{name}.npz") as arrays:
        left, right = (encode_unit_vectors(arrays[side][:, :DIMENSION].astype(float)) for side in ("left", "right"))
        return left, right, round(float(arrays["tau"]) * UNIT)


def generate_clusters(
    generator: np.random.Generator,
    sizes: Sequence[int],
    dimension: int,
    *,
    cluster_count: int = 20,
    spread: float = 0.3,
    imbalance: float = 3.0,
) -> list[Array]:
    """Return two sides that share clusters, whose proportions differ by a factor of up to `imbalance`."""
    centers = generator.normal(size=(cluster_count, dimension))
    axis_scales = spread * generator.uniform(0.3, 1.5, (cluster_count, dimension))
    sides = []
    for size in sizes:
        weights = np.geomspace(0.01, 1, cluster_count) * imbalance ** generator.uniform(-0.5, 0.5, cluster_count)
        labels = generator.choice(cluster_count, size, p=weights / weights.sum())
        vectors = centers[labels] + axis_scales[labels] * generator.normal(size=(size, dimension))
        sides.append(encode_unit_vectors(vectors))
    return sides


def check_certificate(left: Array, right: Array, threshold: int, result: Assignment, row_stride: int = 1) -> None:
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


def compute_optimum(left: Array, right: Array, threshold: int) -> int:
    """Return the exact optimal objective, from scipy's dense solver."""
    left, right = (vectors[vectors.any(axis=1)].astype(np.float64) for vectors in (left, right))
    weights = np.maximum(left @ right.T - threshold, 0)
    return int(weights[linear_sum_assignment(weights, maximize=True)].sum())


def compute_digest(result: Assignment) -> str:
    arrays = {name: value for name, value in vars(result).items() if name != "mean_gap"}
    return hashlib.sha256(encode_arrays(arrays)).hexdigest()
