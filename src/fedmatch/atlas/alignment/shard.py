"""Fits the alignment of every dataset from the summaries of their populations."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.atlas.alignment.schema import (
    CLUSTER_COUNT,
    NO_POPULATION,
    SHIFT_COUNT,
    compute_memberships,
    is_valid_summary,
    shift_directions,
)
from fedmatch.errors import InputError
from fedmatch.numerics.clustering import cluster_rows
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.linear_algebra import decompose_symmetric, multiply_matrices, sum_rows
from fedmatch.numerics.vectors import average_groups, compute_norms, divide_safely, normalize_rows, transform_rows

_SWEEP_COUNT = 8
_ROTATION_RIDGE = 1e-4
"""Keeps a rotation orthogonal in the directions that too few populations leave open."""


class _End(NamedTuple):
    """One dataset's view of a run."""

    dataset: str
    shares: Array
    scores: Array
    pivots: Array


_Run = tuple[_End, _End]
_Transform = tuple[Array, Array]
"""A scaled rotation and an offset."""


def _list_runs(summaries: Mapping[str, Arrays], pairs: Sequence[tuple[str, str]]) -> list[_Run]:
    partners = {name: sorted(b if a == name else a for a, b in pairs if name in (a, b)) for name in summaries}
    for name, summary in summaries.items():
        if not is_valid_summary(summary, len(partners[name]), len(summary.get("shares", ()))):
            raise InputError(f"the summary of {name} does not fit its schema")

    def create_end(name: str, partner: str) -> _End:
        summary, index = summaries[name], partners[name].index(partner)
        pivots = summary["pivot_populations"][index]
        return _End(name, summary["shares"], summary["scores"][index], pivots[pivots != NO_POPULATION])

    return [(create_end(protein, rna), create_end(rna, protein)) for protein, rna in sorted(pairs)]


def _average_rows(values: Array, weights: Array) -> Array:
    return multiply_matrices(weights[None], values)[0] / sum_rows(weights[None])[0]


def _fit_rotation(source: Array, target: Array, weights: Array) -> Array:
    """Return the orthogonal matrix that brings the rows of `source` closest to those of `target`."""
    product = multiply_matrices(source.T * weights, target)
    product = divide_safely(product, np.abs(product).max()) + _ROTATION_RIDGE * np.eye(DIMENSION_COUNT)
    values, vectors = decompose_symmetric(multiply_matrices(product.T, product))
    inverse_root = multiply_matrices(vectors / np.sqrt(np.maximum(values, 1e-20)), vectors.T)
    return multiply_matrices(product, inverse_root)


def _fit_transform(run: _Run, targets: Mapping[str, Array]) -> _Transform:
    """Scale the run's scores to unit variance, and fit those of its datasets that have `targets`."""
    scores, weights = np.vstack([end.scores for end in run]), np.concatenate([end.shares for end in run])
    center = _average_rows(scores, weights)
    scale = divide_safely(np.ones(1), np.sqrt(_average_rows(sum_rows(np.square(scores - center))[:, None], weights)))
    if not (ends := [end for end in run if end.dataset in targets]):
        return scale * np.eye(DIMENSION_COUNT), -scale * center
    source, weights = np.vstack([end.scores for end in ends]), np.concatenate([end.shares for end in ends])
    target = np.vstack([targets[end.dataset] for end in ends])
    source_mean, target_mean = _average_rows(source, weights), _average_rows(target, weights)
    rotation = scale * _fit_rotation(source - source_mean, target - target_mean, weights)
    return rotation, target_mean - multiply_matrices(source_mean[None], rotation)[0]


def _average_runs(runs: Sequence[_Run], transforms: Mapping[int, _Transform]) -> dict[str, Array]:
    """Return each dataset's mean scores over those of its runs that have a transform."""
    sums, counts = dict[str, Array](), dict[str, int]()
    for index, (rotation, offset) in sorted(transforms.items()):
        for end in runs[index]:
            sums[end.dataset] = sums.get(end.dataset, 0) + multiply_matrices(end.scores, rotation) + offset
            counts[end.dataset] = counts.get(end.dataset, 0) + 1
    return {name: sums[name] / counts[name] for name in sums}


def _fit_transforms(runs: Sequence[_Run]) -> dict[int, _Transform]:
    """Generalised Procrustes analysis. It starts with the first run, and adds the runs that share a dataset in turn."""
    transforms = {0: _fit_transform(runs[0], {})}
    while len(transforms) < len(runs):
        targets = _average_runs(runs, transforms)
        indices = [i for i, run in enumerate(runs) if i not in transforms and any(e.dataset in targets for e in run)]
        if not indices:
            raise InputError("the runs do not connect all datasets")
        transforms |= {index: _fit_transform(runs[index], targets) for index in indices}
    for _ in range(_SWEEP_COUNT):
        targets = _average_runs(runs, transforms)
        transforms = {index: _fit_transform(run, targets) for index, run in enumerate(runs)}
    return transforms


def _find_centroids(directions: Array, weights: Array) -> Array:
    clusters = cluster_rows(directions, weights, min(CLUSTER_COUNT, len(directions)))
    return normalize_rows(average_groups(directions, clusters, CLUSTER_COUNT))


def _fit_shifts(runs: Sequence[_Run], directions: Mapping[str, Array], centroids: Array) -> dict[str, Array]:
    """Return half the mean difference of each dataset's pivot pairs in each soft cluster."""
    memberships = {name: compute_memberships(rows, centroids) for name, rows in directions.items()}
    sums = {name: np.zeros((CLUSTER_COUNT, DIMENSION_COUNT)) for name in directions}
    counts = {name: np.ones(CLUSTER_COUNT) for name in directions}
    for left, right in runs:
        differences = directions[right.dataset][right.pivots] - directions[left.dataset][left.pivots]
        weights = (memberships[left.dataset][left.pivots] + memberships[right.dataset][right.pivots]).T / 2
        total, count = transform_rows(weights, differences), sum_rows(np.ascontiguousarray(weights))
        for end, sign in ((left, 1), (right, -1)):
            sums[end.dataset] += sign * total
            counts[end.dataset] += count
    return {name: (sums[name] / (2 * counts[name][:, None])).astype(np.float32) for name in directions}


def _fit_reference(directions: Array, weights: Array, summaries: Sequence[Arrays]) -> tuple[Array, float]:
    """Return the rotation to the axes of an earlier version, and the populations' mean distance after it.

    A repetition takes both from a site that has its alignment, because another site may have lost its reference.
    """
    if stored := next((summary for summary in summaries if summary["axis_rotation"].any()), None):
        return stored["axis_rotation"], stored["axis_shift"][0]
    version = max(summary["reference_version"][0] for summary in summaries)  # Two versions have different axes.
    reference = np.vstack([item["reference"] * (item["reference_version"][0] == version) for item in summaries])
    if not (weights := weights * reference.any(axis=1)).any():
        return np.eye(DIMENSION_COUNT, dtype=np.float32), np.nan
    rotation = _fit_rotation(directions, reference, weights).astype(np.float32)
    distances = compute_norms(transform_rows(directions, rotation) - reference)
    return rotation, _average_rows(distances[:, None], weights)[0]


def align_datasets(summaries: Mapping[str, Arrays], pairs: Sequence[tuple[str, str]]) -> dict[str, Arrays]:
    """Return the alignment of each dataset. Each of `pairs` names the protein and the RNA dataset of a run."""
    names, runs = sorted(summaries), _list_runs(summaries, pairs)
    weights = np.concatenate([summaries[name]["shares"] for name in names])
    transforms = _fit_transforms(runs)
    means = _average_runs(runs, transforms)
    center = _average_rows(np.vstack([means[name] for name in names]), weights)
    directions = {name: normalize_rows((means[name] - center).astype(np.float32)) for name in names}
    centroids, shifts = _find_centroids(np.vstack(list(directions.values())), weights), []
    for _ in range(SHIFT_COUNT):
        shifts.append(_fit_shifts(runs, directions, centroids))
        directions = {name: shift_directions(directions[name], centroids, shifts[-1][name]) for name in names}
    rotation, axis_shift = _fit_reference(np.vstack(list(directions.values())), weights, [summaries[n] for n in names])

    def rotate_axes(values: Sequence[Array] | Array) -> Array:
        return transform_rows(np.reshape(values, (-1, DIMENSION_COUNT)), rotation).reshape(np.shape(values))

    alignments = {}
    for name in names:  # A dataset has one side, so the order of `runs` is that of its partners.
        own = [transforms[index] for index, (left, right) in enumerate(runs) if name in (left.dataset, right.dataset)]
        alignments[name] = {
            "rotations": rotate_axes([matrix for matrix, _ in own]),
            "offsets": rotate_axes([offset - center for _, offset in own]),
            "centroids": rotate_axes(centroids),
            "shifts": rotate_axes([step[name] for step in shifts]),
            "axis_rotation": rotation,
            "axis_shift": np.array([axis_shift], np.float32),
        }
    return alignments
