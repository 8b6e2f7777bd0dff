"""Groups of consecutive, similar meta-cells. The cells of a group choose among the same candidates."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    MIN_NORM,
    TERM_COUNT,
    Record,
    Scratch,
    multiply_rows,
    pack_word,
)
from fedmatch.numerics.kernels import compile_borrowing, compile_expanded
from fedmatch.numerics.vectors import freeze_array

MAX_GROUP_SIZE = 16
_MIN_GROUP_COUNT = 3750
"""A dataset with fewer than twice as many meta-cells has groups of one."""
_MAX_COMPONENT_COUNT = 60

VECTOR_TYPE = np.dtype([("words", np.int32, DIRECTION_WORD_COUNT), ("norm", np.float32)])
"""Scores in the embedding, as the words of their direction and their length."""
_EMBEDDER_TYPE = np.dtype(
    [
        ("loadings", np.float32, (_MAX_COMPONENT_COUNT, CHOICE_DIMENSION_COUNT)),
        ("scores", np.float32, CHOICE_DIMENSION_COUNT),
        ("sums", np.float32, CHOICE_DIMENSION_COUNT),
        ("components", np.float32, _MAX_COMPONENT_COUNT),
    ]
)


class Groups(NamedTuple):
    """Consecutive groups. Its `offsets` count from the first of its meta-cells, and its `bounds` from a cell."""

    offsets: Array
    """The first meta-cell of each group, and the stop of the last."""
    bounds: Array
    """The start and the stop of each meta-cell's non-empty cells."""
    first_metacell: int

    @property
    def metacells(self) -> slice:
        return slice(self.first_metacell, self.first_metacell + len(self.bounds))

    def select_groups(self, groups: slice, cells: slice) -> "Groups":
        """Return some `groups`, with their bounds clipped to `cells` and counted from there."""
        offsets = self.offsets[groups.start : groups.stop + 1]
        bounds = np.minimum(np.maximum(self.bounds[offsets[0] : offsets[-1]], cells.start), cells.stop)
        return Groups(offsets - offsets[0], bounds - cells.start, self.first_metacell + int(offsets[0]))


def find_group_offsets(keys: Array, bounds: Array) -> Array:
    """Return the first meta-cell of each group, and the stop of the last.

    The meta-cells of a group have equal `keys`, and no other cell lies between their `bounds`.
    """
    is_first = np.r_[True, (keys[1:] != keys[:-1]) | (bounds[1:, 0] != bounds[:-1, 1])]
    starts = np.flatnonzero(is_first)
    lengths = np.diff(starts, append=len(keys))
    counts = -(-lengths // min(max(len(keys) // _MIN_GROUP_COUNT, 1), MAX_GROUP_SIZE))
    runs = np.repeat(np.arange(len(starts)), counts)
    positions = np.arange(len(runs)) - (np.cumsum(counts) - counts)[runs]
    return np.append(starts[runs] + positions * lengths[runs] // counts[runs], len(keys))


@compile_expanded
def _encode_vector(scores: Array, weight: np.float32, vector: Record) -> None:
    square_sum = np.float32(0)
    for word in range(DIRECTION_WORD_COUNT):
        square_sum += scores[2 * word] * scores[2 * word] + scores[2 * word + 1] * scores[2 * word + 1]
    norm = np.sqrt(square_sum)
    vector.norm, scale = weight * norm, np.float32(DIRECTION_NORM) / max(norm, MIN_NORM)
    for word in range(DIRECTION_WORD_COUNT):
        vector.words[word] = pack_word(scale * scores[2 * word], scale * scores[2 * word + 1])


@compile_borrowing
def _embed_groups(
    records: Array, components: Array, mean: Array, offsets: Array, vectors: Array, centers: Array
) -> None:
    embedder, row_count = records[0], len(mean) + -len(mean) % TERM_COUNT
    for group in range(len(centers)):
        for dimension in range(CHOICE_DIMENSION_COUNT):
            embedder.sums[dimension] = 0
        for metacell in range(np.uint64(offsets[group]), np.uint64(offsets[group + 1])):
            for component in range(len(mean)):
                embedder.components[component] = components[metacell, component] - mean[component]
            multiply_rows(embedder.components, embedder.loadings[:row_count], 0, embedder.scores)
            for dimension in range(CHOICE_DIMENSION_COUNT):
                embedder.sums[dimension] += embedder.scores[dimension]
            _encode_vector(embedder.scores, np.float32(1), vectors[metacell])
        _encode_vector(embedder.sums, np.float32(1) / np.float32(offsets[group + 1] - offsets[group]), centers[group])


class GroupEmbedder:
    """The scores of a meta-cell are `(components - mean) @ loadings`."""

    def __init__(self, components: Array, mean: Array, loadings: Array) -> None:
        self._components, self._mean = freeze_array(components, np.float32), freeze_array(mean, np.float32)
        self._scratch = Scratch(_EMBEDDER_TYPE, loadings=loadings)

    def embed_groups(self, groups: Groups) -> tuple[Array, Array]:
        """Return the vector of each meta-cell, and the mean vector of each group."""
        vectors, centers = np.empty(len(groups.bounds), VECTOR_TYPE), np.empty(len(groups.offsets) - 1, VECTOR_TYPE)
        components = self._components[groups.metacells]
        _embed_groups(self._scratch.records, components, self._mean, groups.offsets, vectors, centers)
        return vectors, centers
