"""Each cell's choice among the candidates of its meta-cell.

A choice is a uint16: the index of the candidate, plus `CANDIDATE_COUNT` times the similarity in units of
`1 / SIMILARITY_SCALE`. The similarity is the cosine times the partner's factor, and 0 if that is not positive.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.candidates import BIAS_SCALE, CANDIDATE_COUNT, ROW_BIT_COUNT, ROW_MASK
from fedmatch.method.site.lanes import (
    CHOICE_DIMENSION_COUNT,
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    LANE_COUNT,
    MIN_NORM,
    allocate_zeros,
    multiply_tile,
    pack_word,
    unpack_word,
)
from fedmatch.method.site.partners import COLUMN_COUNT, FACTOR, FACTOR_SCALE
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.residuals import COMPONENT_COUNT, WORD_COUNT
from fedmatch.numerics.vectors import freeze_array

_GROUP_SIZE = 16
"""Cells of one meta-cell that choose together. With 32, a third of the lanes would be empty."""
_KEY_SCALE = DIRECTION_NORM * DIRECTION_NORM * FACTOR_SCALE * CANDIDATE_COUNT
"""A key is this multiple of the sum of similarity and bias, plus the index of the candidate."""
_SIMILARITY_SHIFT = 18
SIMILARITY_SCALE = _KEY_SCALE >> _SIMILARITY_SHIFT
_BIAS_FACTOR = _KEY_SCALE // BIAS_SCALE
_MAX_WEIGHT_SUM = (2**15 - 1) // 15 - COMPONENT_COUNT // 2
"""Of a dimension's absolute weights before rounding, so that its sum over doubled levels of 15 fits into an int16."""


class Projection(NamedTuple):
    """A cell's direction is that of `step * (weights @ (2 * levels - 15)) + vector_factor * meta-cell's scores`."""

    weights: Array
    """Words; a row for each dimension."""
    vector_factor: np.float32


def create_projection(loadings: Array, deviations: Array) -> Projection:
    weights = np.zeros((CHOICE_DIMENSION_COUNT, COMPONENT_COUNT))
    weights[:, : len(loadings)] = (loadings * deviations[:, None])[:COMPONENT_COUNT].T
    scale = _MAX_WEIGHT_SUM / max(sum_rows(np.abs(weights)).max(), 1e-6)
    integers = np.rint(scale * weights).astype(np.int32)
    return Projection(
        integers[:, 1::2] + (integers[:, ::2] << 16), np.float32(2 * scale * (1 + METHOD.metacell_weight))
    )


class _Scratch(NamedTuple):
    residuals: Array
    levels: Array
    sums: Array
    directions: Array
    keys: Array
    offsets: Array
    counts: Array
    totals: Array
    steps: Array
    coordinates: Array


@compile_inlined
def _project_residuals(residuals: Array, weights: Array, tile: Array, levels: Array, sums: Array) -> None:
    for lane in range(len(residuals)):
        for word in range(WORD_COUNT):
            tile[word * LANE_COUNT + lane] = residuals[lane, word]
    for lane in range(LANE_COUNT):
        for row in range(COMPONENT_COUNT // 2):
            pair = np.int32(tile[row // 4 * LANE_COUNT + lane] >> row % 4 * 4) & 0x000F000F
            levels[row * LANE_COUNT + lane] = 2 * pair - 0x000F000F
    multiply_tile(weights, levels, sums)


@compile_inlined
def _compute_directions(
    sums: Array, steps: Array, vector: Array, factor: np.float32, coordinates: Array, directions: Array
) -> None:
    """Write a group's words to `directions`. It and `coordinates` have `_GROUP_SIZE` lanes."""
    for lane in range(_GROUP_SIZE):
        square_sum, step = np.float32(0), steps[lane] * factor
        for dimension in range(CHOICE_DIMENSION_COUNT):
            value = np.float32(sums[dimension * LANE_COUNT + lane]) * step + vector[dimension]
            coordinates[dimension * _GROUP_SIZE + lane] = value
            square_sum += value * value
        coordinates[CHOICE_DIMENSION_COUNT * _GROUP_SIZE + lane] = np.float32(DIRECTION_NORM) / max(
            np.sqrt(square_sum), MIN_NORM
        )
    for lane in range(_GROUP_SIZE):
        scale = coordinates[CHOICE_DIMENSION_COUNT * _GROUP_SIZE + lane]
        for word in range(DIRECTION_WORD_COUNT):
            low, high = coordinates[2 * word * _GROUP_SIZE + lane], coordinates[(2 * word + 1) * _GROUP_SIZE + lane]
            directions[word * _GROUP_SIZE + lane] = pack_word(scale * low, scale * high)


@compile_inlined
def _compute_key(total: np.int32, partner: Array, offset: np.int32) -> np.int32:
    return np.int32(np.int32(total >> 16) * np.int32(partner[FACTOR] * CANDIDATE_COUNT) + offset)


@compile_inlined
def _find_best_keys(directions: Array, table: Array, candidates: Array, offsets: Array, keys: Array) -> None:
    """Four candidates at a time share the loads of `directions`."""
    for index in range(0, len(candidates), 4):
        rows, own_offsets = candidates[index:], offsets[index:]
        a, b, c, d = (
            table[rows[0] & ROW_MASK],
            table[rows[1] & ROW_MASK],
            table[rows[2] & ROW_MASK],
            table[rows[3] & ROW_MASK],
        )
        for lane in range(_GROUP_SIZE):
            total_a = total_b = total_c = total_d = np.int32(0)
            for word in range(DIRECTION_WORD_COUNT):
                direction = directions[word * _GROUP_SIZE + lane]
                total_a, total_b = np.int32(total_a + direction * a[word]), np.int32(total_b + direction * b[word])
                total_c, total_d = np.int32(total_c + direction * c[word]), np.int32(total_d + direction * d[word])
            keys[lane] = max(
                _compute_key(total_a, a, own_offsets[0]),
                _compute_key(total_b, b, own_offsets[1]),
                _compute_key(total_c, c, own_offsets[2]),
                _compute_key(total_d, d, own_offsets[3]),
                keys[lane] if index else np.int32(-(2**31)),
            )


@compile_inlined
def _record_choices(keys: Array, offsets: Array, counts: Array, choices: Array) -> None:
    for lane in range(len(choices)):
        index = keys[lane] & (CANDIDATE_COUNT - 1)
        similarity = max((keys[lane] - offsets[index]) >> _SIMILARITY_SHIFT, 0)
        choices[lane] = similarity * CANDIDATE_COUNT + index
        counts[index] += 1


@compile_inlined
def _average_partners(
    table: Array, candidates: Array, counts: Array, cell_count: int, totals: Array, mean: Array
) -> None:
    """Write the mean direction of the chosen partners to the words `mean`."""
    for word in range(DIRECTION_WORD_COUNT):
        totals[word] = 0
    weight, cumulative_count, previous = (128 << 32) // max(cell_count, 1) + 1, 0, 0
    for index in range(len(candidates)):
        cumulative_count += counts[index]
        current = cumulative_count * weight >> 32
        counts[index], previous = current - previous, current
    for index in range(0, len(candidates), 4):
        rows, weights = candidates[index:], counts[index:]
        a, b, c, d = (
            table[rows[0] & ROW_MASK],
            table[rows[1] & ROW_MASK],
            table[rows[2] & ROW_MASK],
            table[rows[3] & ROW_MASK],
        )
        wa, wb, wc, wd = weights[0], weights[1], weights[2], weights[3]
        for word in range(len(totals)):
            totals[word] += wa * a[word] + wb * b[word] + wc * c[word] + wd * d[word]
    for word in range(DIRECTION_WORD_COUNT):
        low, high = unpack_word(totals[word])
        mean[word] = ((low + 64) >> 7) + ((high + 64) >> 7 << 16)


@compile_borrowing
def _choose_pairs(
    residuals: Array,
    bounds: Array,
    vectors: Array,
    candidates: Array,
    table: Array,
    projection: Projection,
    scratch: _Scratch,
    choices: Array,
    means: Array,
) -> None:
    origin, factor = -LANE_COUNT, np.float32(2**-16) / projection.vector_factor
    for metacell in range(len(bounds)):
        start, stop, own_candidates = bounds[metacell, 0], bounds[metacell, 1], candidates[metacell]
        for index in range(len(own_candidates)):
            scratch.offsets[index] = np.int32(own_candidates[index] >> ROW_BIT_COUNT) * _BIAS_FACTOR + index
            scratch.counts[index] = 0
        for first in range(start, stop, _GROUP_SIZE):
            end = min(first + _GROUP_SIZE, stop)
            if end > origin + LANE_COUNT:
                origin = first
                _project_residuals(
                    residuals[first : first + LANE_COUNT],
                    projection.weights,
                    scratch.residuals,
                    scratch.levels,
                    scratch.sums,
                )
            sums, steps = scratch.sums[first - origin :], scratch.steps[first - origin :]
            _compute_directions(sums, steps, vectors[metacell], factor, scratch.coordinates, scratch.directions)
            _find_best_keys(scratch.directions, table, own_candidates, scratch.offsets, scratch.keys)
            _record_choices(scratch.keys, scratch.offsets, scratch.counts, choices[first:end])
        _average_partners(table, own_candidates, scratch.counts, stop - start, scratch.totals, means[metacell])


def choose_pairs(
    residuals: Array,
    bounds: Array,
    vectors: Array,
    candidates: Array,
    table: Array,
    projection: Projection,
    means: Array,
) -> Array:
    """Return the choice of each cell of `residuals`, and write each meta-cell's mean partner direction to `means`.

    `bounds` has the start and the stop of each meta-cell's cells. A cell outside all of them has the choice 0.
    """
    # A group that starts in the last lanes of a tile reads on into the next row, so two tiles have a spare row.
    tile_sizes = [count * LANE_COUNT for count in (WORD_COUNT + 1, COMPONENT_COUNT // 2, CHOICE_DIMENSION_COUNT + 1)]
    sizes = *tile_sizes, DIRECTION_WORD_COUNT * _GROUP_SIZE, _GROUP_SIZE, CANDIDATE_COUNT, CANDIDATE_COUNT, COLUMN_COUNT
    arrays = [allocate_zeros(size, np.int32) for size in sizes]
    steps = arrays[0][(WORD_COUNT - 1) * LANE_COUNT :].view(np.float32)
    scratch = _Scratch._make([*arrays, steps, allocate_zeros((CHOICE_DIMENSION_COUNT + 1) * _GROUP_SIZE, np.float32)])
    choices = np.zeros(len(residuals), np.uint16)
    _choose_pairs(
        freeze_array(residuals, np.int32), bounds, vectors, candidates, table, projection, scratch, choices, means
    )
    return choices
