"""The assignment of an early round, in which a meta-cell can take several partners at a rising cost."""

import math
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.solver import find_best_dots, solve_assignment
from fedmatch.method.parameters import METHOD
from fedmatch.method.sampling import get_round_sample_size
from fedmatch.method.wire import encode_values
from fedmatch.numerics.elementary import compute_logarithm
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.sampling import draw_sample, draw_uniform
from fedmatch.numerics.vectors import freeze_array
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, Parameters

_NORM = 1400
"""The norm of an encoded unit vector. With its two bias coordinates it stays within the solver's limit."""
_MAX_BIAS = 1.3
_COPIES_PER_ROW = 6
_NOMINAL_LEVEL = 0.4
"""The fraction of a meta-cell's copies that are matched if both sites have the same composition."""
_MIN_LEVEL = 0.02
_REFERENCE_COUNT = 500


class Sample(NamedTuple):
    """One side's unit `vectors` and the `masses` with which they take part."""

    vectors: Array
    masses: Array


class Coupling(NamedTuple):
    """The row of each side's sample in each pair; a row may occur in several pairs."""

    rows: tuple[Array, Array]
    mean_gap: float


@compile_kernel
def _encode_copies(vectors: Array, rows: Array, random_bytes: Array, step: np.float32) -> Array:
    """Return the directions of `vectors[rows]` after adding `step` times a signed random byte to each coordinate.

    The two last coordinates are 0, and reserved for the biases.
    """
    dimension = vectors.shape[1]
    copies, values = np.zeros((len(rows), dimension + 2), np.int16), np.empty(dimension, np.float32)
    for index in range(len(rows)):
        vector, noise, square = vectors[rows[index]], random_bytes[index * dimension :], 0
        for axis in range(dimension):
            values[axis] = (vector[axis] + (np.float32(noise[axis]) + np.float32(0.5)) * step) * np.float32(_NORM)
            square += int(values[axis] * values[axis]) + 1  # LLVM vectorises only an integer sum.
        factor = np.float32(_NORM / np.sqrt(square))
        for axis in range(dimension):
            copies[index, axis] = np.rint(values[axis] * factor)
    return copies


def _draw_copies(sample: Sample, count: int, seed: list[int]) -> tuple[Array, Array, Array]:
    """Return the row, the encoded vector and the capacity bias of each of `count` copies."""
    uniform, dimension = draw_uniform(seed, count + 1), sample.vectors.shape[1]
    rows = draw_sample(sample.masses, count, float(uniform[-1]))
    ranks = np.arange(count) - np.searchsorted(rows, rows)
    levels = np.maximum((ranks + uniform[:-1]) / np.bincount(rows)[rows], _MIN_LEVEL)
    random_bytes = np.random.PCG64([*seed, 1]).random_raw(count * dimension // 8 + 1).view(np.int8)
    step = np.float32(METHOD.jitter * math.sqrt(12 / dimension) / 256)
    copies = _encode_copies(freeze_array(sample.vectors, np.float32), rows, random_bytes, step)
    return rows, copies, -METHOD.capacity_penalty * compute_logarithm(levels / _NOMINAL_LEVEL)


def couple_samples(samples: list[Sample], parameters: Parameters, round_index: int) -> Coupling:
    """Solve one assignment between equally many copies of the rows of both `samples`.

    Each further copy of a row has a lower bias, logarithmic in its level, which is the Kullback-Leibler penalty of
    unbalanced transport. A population can therefore be many times larger at one site, or have no pair at all.
    """
    row_count = max(len(sample.masses) for sample in samples)
    # Only a small sample needs more copies than rows, so no `sample_size` can exceed the solver's row limit.
    sample_size = min(parameters.sample_size or DEFAULT_SAMPLE_SIZE, DEFAULT_SAMPLE_SIZE)
    copy_count = max(row_count, min(_COPIES_PER_ROW * row_count, get_round_sample_size(sample_size, round_index)))

    copies = [_draw_copies(samples[side], copy_count, [parameters.seed, round_index, side]) for side in range(2)]
    rows, vectors, biases = map(list, zip(*copies, strict=True))

    # The threshold is mostly local, so that populations whose best partners are less similar keep their pairs.
    step = -(-copy_count // _REFERENCE_COUNT)
    for side_index in range(2):
        best = find_best_dots(vectors[side_index], vectors[1 - side_index][::step]).astype(np.float32) / _NORM**2
        typical = np.median(best)
        biases[side_index] -= (typical + METHOD.local_threshold_weight * (best - typical)) / 2
    center = sum(float(np.median(values)) for values in biases) / 2
    left, right = vectors
    left[:, -2], right[:, -1] = (
        encode_values(np.clip(values - center, -_MAX_BIAS, _MAX_BIAS), _NORM, np.int16) for values in biases
    )
    left[:, -1] = right[:, -2] = _NORM
    assignment = solve_assignment(left, right, round(-2 * center * _NORM**2))
    order = assignment.rank_pairs()
    return Coupling((rows[0][assignment.rows[order]], rows[1][assignment.columns[order]]), assignment.mean_gap)
