"""Each cell's choice among the candidates of its meta-cell.

A choice is a uint16: the index of the candidate, plus `CANDIDATE_COUNT` times the similarity in units of
`1 / SIMILARITY_SCALE`. The similarity is the cosine times the partner's factor, and 0 if that is not positive.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.parameters import METHOD
from fedmatch.method.site.candidates import BIAS_SCALE, CANDIDATE_COUNT, ROW_BIT_COUNT, ROW_MASK
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    LANE_COUNT,
    MIN_NORM,
    allocate_parts,
    allocate_zeros,
    multiply_tile,
    pack_word,
    unpack_word,
)
from fedmatch.method.site.partners import COLUMN_COUNT, FACTOR, FACTOR_SCALE, ROW_TYPE
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.residuals import COMPONENT_COUNT, WORD_COUNT
from fedmatch.numerics.vectors import freeze_array

_GROUP_SIZE = 16
"""Cells of one meta-cell that choose together. With 32, a third of the lanes would be empty."""
_CANDIDATES_PER_STEP = 4
"""They share the loads of a group's directions."""
_KEYS_START = DIRECTION_WORD_COUNT * _GROUP_SIZE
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
    group: Array
    offsets: Array
    counts: Array
    partners: Array
    partner_rows: Array
    steps: Array
    coordinates: Array


@compile_inlined
def _project_residuals(residuals: Array, weights: Array, tile: Array, levels: Array, sums: Array) -> None:
    for lane in range(len(residuals) // WORD_COUNT):
        for word in range(WORD_COUNT):
            tile[word * LANE_COUNT + lane] = residuals[lane * WORD_COUNT + word]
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
def _gather_partners(table: Array, candidates: Array, rows: Array, offsets: Array, counts: Array) -> None:
    """Copy the candidates' `rows` of `table`, write their keys at similarity 0 to `offsets`, and clear `counts`."""
    for index in range(len(candidates)):
        rows[index] = table[candidates[index] & ROW_MASK]
    for index in range(len(candidates)):
        offsets[index], counts[index] = np.int32(candidates[index] >> ROW_BIT_COUNT) * _BIAS_FACTOR + index, 0


@compile_inlined
def _find_best_keys(partners: Array, offsets: Array, group: Array) -> None:
    """Write the largest key of each direction in `group` to its last row."""
    for lane in range(_GROUP_SIZE):
        group[_KEYS_START + lane] = -(2**31)
    for step in range(len(partners) // (_CANDIDATES_PER_STEP * COLUMN_COUNT)):
        first = step * _CANDIDATES_PER_STEP
        rows, step_offsets = partners[first * COLUMN_COUNT :], offsets[first:]
        for lane in range(_GROUP_SIZE):
            key = group[_KEYS_START + lane]
            for index in range(_CANDIDATES_PER_STEP):
                start, total = index * COLUMN_COUNT, np.int32(0)
                for word in range(DIRECTION_WORD_COUNT):
                    total = np.int32(total + rows[start + word] * group[word * _GROUP_SIZE + lane])
                key = max(
                    key, np.int32(np.int32(total >> 16) * rows[start + FACTOR] * CANDIDATE_COUNT + step_offsets[index])
                )
            group[_KEYS_START + lane] = key


@compile_inlined
def _record_choices(keys: Array, offsets: Array, counts: Array, choices: Array) -> None:
    for lane in range(len(choices)):
        index = keys[lane] & (CANDIDATE_COUNT - 1)
        similarity = max((keys[lane] - offsets[index]) >> _SIMILARITY_SHIFT, 0)
        choices[lane] = similarity * CANDIDATE_COUNT + index
        counts[index] += 1


@compile_inlined
def _average_partners(partners: Array, counts: Array, cell_count: int, sums: Array, mean: Array) -> None:
    """Write the mean direction of the chosen partners to the first words of the row `mean`."""
    for column in range(2 * COLUMN_COUNT):
        sums[column] = 0
    for step in range(len(counts) // 8):
        rows, step_counts = partners[8 * step * COLUMN_COUNT :], counts[8 * step :]
        for column in range(COLUMN_COUNT):
            low_sum, high_sum = sums[column], sums[COLUMN_COUNT + column]
            for index in range(8):
                (low, high), count = unpack_word(rows[index * COLUMN_COUNT + column]), step_counts[index]
                low_sum, high_sum = np.int32(low_sum + count * low), np.int32(high_sum + count * high)
            sums[column], sums[COLUMN_COUNT + column] = low_sum, high_sum
    weight = np.float32(1) / np.float32(max(cell_count, 1))
    for column in range(len(mean)):
        mean[column] = pack_word(weight * np.float32(sums[column]), weight * np.float32(sums[COLUMN_COUNT + column]))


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
        start, stop = bounds[metacell, 0], bounds[metacell, 1]
        _gather_partners(table, candidates[metacell], scratch.partner_rows, scratch.offsets, scratch.counts)
        for first in range(start, stop, _GROUP_SIZE):
            end = min(first + _GROUP_SIZE, stop)
            if end > origin + LANE_COUNT:
                origin = first
                _project_residuals(
                    residuals[first * WORD_COUNT : (first + LANE_COUNT) * WORD_COUNT],
                    projection.weights,
                    scratch.residuals,
                    scratch.levels,
                    scratch.sums,
                )
            sums, steps = scratch.sums[first - origin :], scratch.steps[first - origin :]
            _compute_directions(sums, steps, vectors[metacell], factor, scratch.coordinates, scratch.group)
            _find_best_keys(scratch.partners, scratch.offsets, scratch.group)
            _record_choices(scratch.group[_KEYS_START:], scratch.offsets, scratch.counts, choices[first:end])
        _average_partners(scratch.partners, scratch.counts, stop - start, scratch.group, means[metacell])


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
    sizes = *tile_sizes, _KEYS_START + _GROUP_SIZE, CANDIDATE_COUNT, CANDIDATE_COUNT, CANDIDATE_COUNT * COLUMN_COUNT
    arrays = allocate_parts(sizes, np.int32)
    steps = arrays[0][(WORD_COUNT - 1) * LANE_COUNT :].view(np.float32)
    scratch = _Scratch._make(
        [
            *arrays,
            arrays[-1].view(ROW_TYPE),
            steps,
            allocate_zeros((CHOICE_DIMENSION_COUNT + 1) * _GROUP_SIZE, np.float32),
        ]
    )
    choices = allocate_zeros(len(residuals), np.uint16)
    _choose_pairs(
        freeze_array(residuals, np.int32).ravel(),
        bounds,
        vectors,
        candidates,
        table.view(ROW_TYPE).ravel(),
        projection,
        scratch,
        choices,
        means,
    )
    return choices
