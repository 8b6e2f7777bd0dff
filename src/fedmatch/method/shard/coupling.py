"""The assignment of an early round, in which a meta-cell can take several partners at a rising cost."""

import math
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.assignment.dense import MAX_COST, DenseMatching, DotMatrix
from fedmatch.method.parameters import METHOD
from fedmatch.method.sampling import get_round_sample_size
from fedmatch.method.wire import decode_values, encode_values
from fedmatch.numerics.elementary import compute_logarithm
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.sampling import draw_sample, draw_uniform
from fedmatch.numerics.vectors import freeze_array
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, Parameters

_NORM = 104
"""The norm of an encoded unit vector. Rounding up to 256 coordinates keeps it within the solver's limit."""
_MAX_BATCH_SIZE = 1024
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
    """Return the directions of `vectors[rows]` after adding `step` times a signed random byte to each coordinate."""
    dimension = vectors.shape[1]
    copies, values = np.zeros((len(rows), dimension), np.int8), np.empty(dimension, np.float32)
    for index in range(len(rows)):
        vector, noise, square = vectors[rows[index]], random_bytes[index * dimension :], np.int32(0)
        for axis in range(dimension):
            values[axis] = (vector[axis] + (np.float32(noise[axis]) + np.float32(0.5)) * step) * np.float32(_NORM)
            square = np.int32(square + np.int32(values[axis] * values[axis]) + 1)  # LLVM vectorises only integer sums.
        factor = np.float32(_NORM / np.sqrt(square))
        for axis in range(dimension):
            copies[index, axis] = np.int32(np.rint(values[axis] * factor))
    return copies


def _draw_copies(sample: Sample, count: int, seed: list[int]) -> tuple[Array, Array, Array]:
    """Return the row, the encoded vector and the capacity bias of each of `count` copies."""
    uniform, dimension = draw_uniform(seed, count + 1), sample.vectors.shape[1]
    rows = draw_sample(sample.masses, count, float(uniform[-1]))
    counts = np.bincount(rows)
    ranks = np.arange(count) - (np.cumsum(counts) - counts)[rows]
    levels = np.maximum((ranks + uniform[:-1]) / counts[rows], _MIN_LEVEL)
    random_bytes = np.random.PCG64([*seed, 1]).random_raw(count * dimension // 8 + 1).view(np.int8)
    step = np.float32(METHOD.jitter * math.sqrt(12 / dimension) / 256)
    copies = _encode_copies(freeze_array(sample.vectors, np.float32), rows, random_bytes, step)
    return rows, copies, -METHOD.capacity_penalty * compute_logarithm(levels / _NOMINAL_LEVEL)


def _match_batch(vectors: list[Array], biases: list[Array], reference_step: int) -> DenseMatching:
    """The threshold is mostly local, so that populations whose best partners are less similar keep their pairs."""
    matrix, costs = DotMatrix(*vectors), []
    for maxima, side_biases in zip(matrix.find_maxima(reference_step), biases, strict=True):
        best = decode_values(maxima, _NORM**2)
        typical = np.sort(best)[len(best) // 2]
        thresholds = (typical + METHOD.local_threshold_weight * (best - typical)) / 2 - side_biases
        costs.append(encode_values(thresholds, _NORM**2, np.int16).clip(-MAX_COST, MAX_COST))
    return matrix.match_rows(*costs)


def couple_samples(samples: list[Sample], parameters: Parameters, round_index: int) -> Coupling:
    """Match equally many copies of the rows of both `samples`, in interleaved batches.

    Each further copy of a row has a lower bias, logarithmic in its level, which is the Kullback-Leibler penalty of
    unbalanced transport. A population can therefore be many times larger at one site, or have no pair at all.
    """
    row_count = max(len(sample.masses) for sample in samples)
    # Only a small sample needs more copies than rows.
    sample_size = min(parameters.sample_size or DEFAULT_SAMPLE_SIZE, DEFAULT_SAMPLE_SIZE)
    copy_count = max(row_count, min(_COPIES_PER_ROW * row_count, get_round_sample_size(sample_size, round_index)))
    copies = [_draw_copies(samples[side], copy_count, [parameters.seed, round_index, side]) for side in range(2)]
    rows, vectors, biases = zip(*copies, strict=True)

    batch_count, reference_step = -(-copy_count // _MAX_BATCH_SIZE), -(-copy_count // _REFERENCE_COUNT)
    pairs, gap = [], 0
    for start in range(batch_count):
        batch = slice(start, None, batch_count)
        matching = _match_batch([side[batch] for side in vectors], [side[batch] for side in biases], reference_step)
        pairs.append((rows[0][batch][matching.rows], rows[1][batch][matching.columns]))
        gap += matching.gap
    protein_rows, rna_rows = np.hstack(pairs)
    return Coupling((protein_rows, rna_rows), gap / (_NORM**2 * copy_count))
