"""The assignment of an early round, in which a meta-cell can take several partners at a rising cost."""

import math
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.solver import find_best_dots, solve_assignment
from fedmatch.assignment.tasks import ScanPool
from fedmatch.method.parameters import METHOD
from fedmatch.method.sampling import get_round_sample_size
from fedmatch.method.wire import encode_values
from fedmatch.numerics.elementary import compute_logarithm
from fedmatch.numerics.sampling import draw_sample, draw_uniform
from fedmatch.numerics.vectors import normalize_rows
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, Parameters

_NORM = 1400
"""The norm of an encoded unit vector. With its two bias coordinates it stays within the solver's limit."""
_MAX_BIAS = 1.3
_COPIES_PER_ROW = 6
_NOMINAL_LEVEL = 0.4
"""The fraction of a meta-cell's copies that are matched if both sites have the same composition."""
_MIN_LEVEL = 0.02
_REFERENCE_COUNT = 1000


class Sample(NamedTuple):
    """One side's unit `vectors` and the `masses` with which they take part."""

    vectors: Array
    masses: Array


class Coupling(NamedTuple):
    """The row of each side's sample in each pair; a row may occur in several pairs."""

    rows: tuple[Array, Array]
    mean_gap: float


def _find_best_similarities(vectors: Array, references: Array) -> Array:
    best_dots = find_best_dots(*(encode_values(values, _NORM, np.int16) for values in (vectors, references)))
    return best_dots.astype(np.float32) / _NORM**2


def couple_samples(samples: list[Sample], parameters: Parameters, round_index: int, pool: ScanPool | None) -> Coupling:
    """Solve one assignment between equally many copies of the rows of both `samples`.

    Each further copy of a row has a lower bias, logarithmic in its level, which is the Kullback-Leibler penalty of
    unbalanced transport. A population can therefore be many times larger at one site, or have no pair at all.
    """
    row_count = max(len(sample.masses) for sample in samples)
    sample_size = get_round_sample_size(parameters.sample_size or DEFAULT_SAMPLE_SIZE, round_index)
    copy_count = max(row_count, min(_COPIES_PER_ROW * row_count, sample_size))

    rows, vectors, biases = [], [], []
    for side_index, sample in enumerate(samples):
        dimension = sample.vectors.shape[1]
        uniform = draw_uniform([parameters.seed, round_index, side_index], copy_count, dimension + 1)
        drawn = draw_sample(sample.masses, copy_count, float(uniform[0, 0]))
        ranks = np.arange(copy_count) - np.searchsorted(drawn, drawn)
        levels = np.maximum((ranks + uniform[:, -1]) / np.bincount(drawn)[drawn], _MIN_LEVEL)
        jitter = (uniform[:, :-1] - 0.5) * (METHOD.jitter * math.sqrt(12 / dimension))
        rows.append(drawn)
        vectors.append(normalize_rows(sample.vectors[drawn] + jitter))
        biases.append(-METHOD.capacity_penalty * compute_logarithm(levels / _NOMINAL_LEVEL))

    # The threshold is mostly local, so that populations whose best partners are less similar keep their pairs.
    step = -(-copy_count // _REFERENCE_COUNT)
    for side_index in range(2):
        best = _find_best_similarities(vectors[side_index], vectors[1 - side_index][::step])
        typical = np.median(best)
        biases[side_index] -= (typical + METHOD.local_threshold_weight * (best - typical)) / 2
    center = sum(float(np.median(values)) for values in biases) / 2
    left_bias, right_bias = (np.clip(values - center, -_MAX_BIAS, _MAX_BIAS) for values in biases)
    ones = np.ones(copy_count, np.float32)
    left = encode_values(np.column_stack([vectors[0], left_bias, ones]), _NORM, np.int16)
    right = encode_values(np.column_stack([vectors[1], ones, right_bias]), _NORM, np.int16)
    assignment = solve_assignment(left, right, round(-2 * center * _NORM**2), pool=pool)
    order = np.argsort(-assignment.dots, kind="stable")
    return Coupling((rows[0][assignment.rows[order]], rows[1][assignment.columns[order]]), assignment.mean_gap)
