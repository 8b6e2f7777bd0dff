"""The kernels that embed a site's meta-cells for its summaries, without a temporary array of their size."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.wire import UNIT_SCALE
from fedmatch.numerics.embedding import DIMENSION_COUNT, TERM_COUNT, add_scores, normalize_scores, pad_loadings
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing
from fedmatch.numerics.vectors import freeze_array, prefetch_rows

_ROWS_PER_TILE = 64
_MAX_SCORE = np.float32(np.iinfo(np.int16).max)


class Projection(NamedTuple):
    """The map `(components[row] - mean) @ loadings`, with flat scratch memory for one tile of rows."""

    components: Array
    mean: Array
    loadings: Array
    values: Array
    scores: Array


class Directions(NamedTuple):
    vectors: Array
    """The int8 unit vector of each row."""
    norms: Array
    sums: Array
    """The sum of the unit vectors of each population."""


def create_projection(components: Array, mean: Array, loadings: Array) -> Projection:
    values = np.zeros(_ROWS_PER_TILE * len(mean) + TERM_COUNT, np.float32)
    scores = allocate_aligned((_ROWS_PER_TILE * DIMENSION_COUNT,), np.float32)
    return Projection(freeze_array(components, np.float32), mean, pad_loadings(loadings), values, scores)


@compile_borrowing
def _project_tile(projection: Projection, rows: Array) -> None:
    components, mean, loadings, values, scores = projection
    for index in range(len(rows)):
        source, target = components[rows[index]], values[index * len(mean) :]
        for column in range(len(mean)):
            target[column] = source[column] - mean[column]
    for index in range(len(scores)):
        scores[index] = 0
    add_scores(values, len(rows), len(mean), loadings, scores)


@compile_borrowing
def _compute_scores(projection: Projection, rows: Array, output: Array) -> None:
    for start in range(0, len(rows), _ROWS_PER_TILE):
        stop = min(start + _ROWS_PER_TILE, len(rows))
        projection.scores[0] = prefetch_rows(projection.components, rows[start:stop])
        _project_tile(projection, rows[start:stop])
        scores, target = projection.scores[: (stop - start) * DIMENSION_COUNT], output[start * DIMENSION_COUNT :]
        for index in range(len(scores)):
            target[index] = np.rint(min(max(scores[index], -_MAX_SCORE), _MAX_SCORE))


@compile_borrowing
def _compute_directions(projection: Projection, rows: Array, populations: Array, directions: Directions) -> None:
    vectors, norms, sums = directions
    for start in range(0, len(rows), _ROWS_PER_TILE):
        stop = min(start + _ROWS_PER_TILE, len(rows))
        _project_tile(projection, rows[start:stop])
        scores, target = projection.scores[: (stop - start) * DIMENSION_COUNT], vectors[start * DIMENSION_COUNT :]
        normalize_scores(scores, norms[start:stop])
        for index in range(len(scores)):
            target[index] = np.rint(scores[index] * np.float32(UNIT_SCALE))
        for index in range(stop - start):
            source, totals = scores[index * DIMENSION_COUNT :], sums[populations[start + index]]
            for column in range(len(totals)):
                totals[column] += source[column]


def compute_scores(projection: Projection, rows: Array) -> Array:
    """Return the scores of `rows`, rounded to int16."""
    scores = np.empty((len(rows), DIMENSION_COUNT), np.int16)
    _compute_scores(projection, freeze_array(rows, np.int32), scores.reshape(-1))
    return scores


def compute_directions(projection: Projection, rows: Array, populations: Array) -> Directions:
    """`populations` has an element for each of `rows`."""
    sums = np.zeros((int(populations.max()) + 1, DIMENSION_COUNT))
    directions = Directions(np.empty(len(rows) * DIMENSION_COUNT, np.int8), np.empty(len(rows), np.float32), sums)
    _compute_directions(projection, freeze_array(rows, np.int32), freeze_array(populations, np.uint8), directions)
    return directions._replace(vectors=directions.vectors.reshape(-1, DIMENSION_COUNT))
