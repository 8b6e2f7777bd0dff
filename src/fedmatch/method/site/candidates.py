"""The pairs among which the cells of a group choose: the best of those around it on the graph and of the exemplars.

A pair's utility for a meta-cell is its bias plus the similarity that a typical cell of the meta-cell has with it.
"""

import threading
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.site.exemplars import EXEMPLAR_COUNT, select_exemplars
from fedmatch.method.site.groups import MAX_GROUP_SIZE, Groups
from fedmatch.method.site.lanes import (
    DIRECTION_NORM,
    DIRECTION_WORD_COUNT,
    TERM_COUNT,
    Record,
    Scratch,
    multiply_rows,
)
from fedmatch.method.site.partners import FACTOR_SCALE
from fedmatch.numerics.kernels import compile_borrowing, compile_expanded, compile_inlined
from fedmatch.numerics.vectors import freeze_array

CANDIDATE_COUNT = TERM_COUNT - 1
"""With the group's own vector, a cell's residual is multiplied by 12 rows."""
_POOL_SIZE = 48
"""The pairs from which the candidates are selected."""
_POOLED_EXEMPLAR_COUNT = 8
_MAX_VISITED_COUNT = 256
_UTILITY_SCALE = 2**20
"""Utilities are between -4 and 4, so that a key holds one, or a difference of two, above 8 bits for its index."""
_SIMILARITY_FACTOR = np.float32(1 / (DIRECTION_NORM * DIRECTION_NORM * FACTOR_SCALE << 16))
_NO_KEY = -(2**31)

_SEARCH_TYPE = np.dtype(
    [
        ("exemplar_words", np.int32, (DIRECTION_WORD_COUNT, EXEMPLAR_COUNT)),
        ("exemplar_factors", np.float32, EXEMPLAR_COUNT),
        ("exemplar_populations", np.uint32, EXEMPLAR_COUNT),
        ("exemplars", np.uint32, EXEMPLAR_COUNT),
        ("keys", np.int32, EXEMPLAR_COUNT),
        ("biases", np.float32, EXEMPLAR_COUNT),
        ("pool_words", np.int32, (DIRECTION_WORD_COUNT, _POOL_SIZE)),
        ("pool_factors", np.float32, _POOL_SIZE),
        ("pool", np.uint32, _POOL_SIZE),
        ("utilities", np.int32, (MAX_GROUP_SIZE, _POOL_SIZE)),
        ("queue", np.uint32, 2 * _MAX_VISITED_COUNT),
        ("exemplar_count", np.int32),
        ("residual_variance", np.float32),
    ]
)


class Candidates(NamedTuple):
    """Each has `CANDIDATE_COUNT` columns. A group that has fewer candidates repeats its first."""

    rows: Array
    """For each group, rows of the partner table."""
    biases: Array
    """The biases of the candidates of each group."""
    utilities: Array
    """The utilities of the candidates of each meta-cell."""


@compile_expanded
def _find_next_key(keys: Array, count: int, limit: np.int32) -> np.int32:
    """Return the largest of the first `count` `keys` that is at most `limit`. There must be one."""
    distance = np.uint32(2**32 - 1)
    for lane in range(count):
        distance = min(distance, np.uint32(limit - keys[lane]))
    return np.int32(limit - np.int32(distance))


@compile_inlined
def _pool_exemplars(search: Record, center: Record, biases: Array) -> int:
    """Begin the pool with the exemplars that suit `center` best, and return their count."""
    multiply_rows(center.words, search.exemplar_words, 0, search.keys)
    for lane in range(EXEMPLAR_COUNT):
        search.biases[lane] = biases[search.exemplar_populations[lane]]
    exemplar_count = search.exemplar_count
    for lane in range(EXEMPLAR_COUNT):
        utility = (
            np.float32(search.keys[lane]) * search.exemplar_factors[lane] * _SIMILARITY_FACTOR + search.biases[lane]
        )
        search.keys[lane] = np.int32(utility * np.float32(_UTILITY_SCALE)) << 8 | np.int32(lane)
    key, count = np.int32(2**31 - 1), min(exemplar_count, _POOLED_EXEMPLAR_COUNT)
    for index in range(count):
        key = _find_next_key(search.keys, exemplar_count, np.int32(key - 1))
        search.pool[index] = search.exemplars[key & 0xFF]
    return count


@compile_inlined
def _pool_neighbors(
    search: Record, exemplar_count: int, start: int, stop: int, neighbors: Array, has_pair: Array, is_visited: Array
) -> int:
    """Extend the pool by a breadth-first search from the meta-cells from `start` to `stop`, and return its size.

    Elements are written first and counted conditionally, because the branches could not be predicted.
    """
    queue, pool, count = search.queue, search.pool, exemplar_count
    for index in range(exemplar_count):
        has_pair[pool[index]] = 0
    for index in range(stop - start):
        queue[index], is_visited[start + index] = start + index, 1
    expanded, head, tail = 0, 0, stop - start
    while count < _POOL_SIZE and expanded < tail < _MAX_VISITED_COUNT:
        row = queue[np.uint64(expanded)]
        for column in range(neighbors.shape[1]):
            neighbor = neighbors[row, column]
            queue[np.uint64(tail)] = neighbor
            tail += 1 - is_visited[neighbor]
            is_visited[neighbor] = 1
        expanded += 1
        while head < tail and count < _POOL_SIZE:
            pool[np.uint64(count)] = row = queue[np.uint64(head)]
            count += has_pair[row]
            head += 1
    for index in range(tail):
        is_visited[queue[index]] = 0
    for index in range(exemplar_count):
        has_pair[pool[index]] = 1
    return count


@compile_inlined
def _load_pool(search: Record, count: int, table: Array, population_biases: Array) -> None:
    """The lanes from `count` on repeat the first. The cache misses overlap, because the first loop is short."""
    for lane in range(count, _POOL_SIZE):
        search.pool[lane] = search.pool[0]
    for lane in range(_POOL_SIZE):
        partner = table[search.pool[lane]]
        search.pool_factors[lane], search.biases[lane] = partner.factor, population_biases[partner.population]
    for lane in range(_POOL_SIZE):
        partner = table[search.pool[lane]]
        for word in range(DIRECTION_WORD_COUNT):
            search.pool_words[word, lane] = partner.words[word]


@compile_inlined
def _rank_pool(search: Record, vectors: Array) -> None:
    """Give each pair of the pool a key: how close its utility comes to the largest, for any of the `vectors`."""
    for lane in range(_POOL_SIZE):
        search.keys[lane] = _NO_KEY
    for member in range(len(vectors)):
        utilities = search.utilities[member]
        multiply_rows(vectors[member].words, search.pool_words, 0, utilities)
        norm, best = vectors[member].norm, np.int32(_NO_KEY)
        scale = _SIMILARITY_FACTOR * norm / np.sqrt(norm * norm + search.residual_variance)
        for lane in range(_POOL_SIZE):
            utility = np.float32(utilities[lane]) * search.pool_factors[lane] * scale + search.biases[lane]
            utilities[lane] = np.int32(utility * np.float32(_UTILITY_SCALE))
            best = max(best, utilities[lane])
        for lane in range(_POOL_SIZE):
            key = np.int32(np.int32(utilities[lane] - best) << 8 | np.int32(_POOL_SIZE - 1 - lane))
            search.keys[lane] = max(search.keys[lane], key)


@compile_borrowing
def _find_candidates(
    records: Array,
    table: Array,
    neighbors: Array,
    has_pair: Array,
    is_visited: Array,
    first_metacell: int,
    offsets: Array,
    vectors: Array,
    centers: Array,
    population_biases: Array,
    rows: Array,
    biases: Array,
    utilities: Array,
) -> None:
    search = records[0]
    for group in range(len(centers)):
        start, stop = offsets[group], offsets[group + 1]
        count = _pool_exemplars(search, centers[group], population_biases[group])
        count = _pool_neighbors(
            search, count, first_metacell + start, first_metacell + stop, neighbors, has_pair, is_visited
        )
        _load_pool(search, count, table, population_biases[group])
        _rank_pool(search, vectors[start:stop])
        key = np.int32(1 << 8)
        for index in range(CANDIDATE_COUNT):
            if index < count:
                key = _find_next_key(search.keys, count, np.int32(key - 1))
            chosen = np.uint32(_POOL_SIZE - 1 - (key & 0xFF))
            rows[group, index], biases[group, index] = search.pool[chosen], search.biases[chosen]
            for member in range(stop - start):
                utility = np.float32(search.utilities[member, chosen]) * np.float32(1 / _UTILITY_SCALE)
                utilities[np.uint64(start + member), index] = utility


class _Marks(threading.local):
    """A thread's flags for each meta-cell. A search restores them."""

    def __init__(self, pair_metacells: Array, metacell_count: int) -> None:
        self.has_pair, self.is_visited = np.zeros((2, metacell_count), np.int8)
        self.has_pair[pair_metacells] = 1


class CandidateSearch:
    """`table` is the partner table, and `residual_variance` a cell's mean squared distance from its meta-cell."""

    def __init__(self, neighbors: Array, table: Array, pair_metacells: Array, residual_variance: float) -> None:
        exemplars = select_exemplars(table, pair_metacells)
        self._table, self._neighbors = table, freeze_array(neighbors, np.int32).view(np.uint32)
        self._marks = _Marks(pair_metacells, len(table))
        self._scratch = Scratch(
            _SEARCH_TYPE,
            exemplar_words=table["words"][exemplars].T,
            exemplar_factors=table["factor"][exemplars],
            exemplar_populations=table["population"][exemplars],
            exemplars=exemplars,
            exemplar_count=len(exemplars),
            residual_variance=residual_variance,
        )

    def find_candidates(self, groups: Groups, vectors: Array, centers: Array, population_biases: Array) -> Candidates:
        """The other arguments are from `GroupEmbedder.embed_groups` and `Voter.compute_biases`."""
        candidates = Candidates(
            np.empty((len(centers), CANDIDATE_COUNT), np.uint32),
            np.empty((len(centers), CANDIDATE_COUNT), np.float32),
            np.empty((len(vectors), CANDIDATE_COUNT), np.float32),
        )
        _find_candidates(
            self._scratch.records,
            self._table,
            self._neighbors,
            self._marks.has_pair,
            self._marks.is_visited,
            groups.first_metacell,
            groups.offsets,
            vectors,
            centers,
            population_biases,
            *candidates,
        )
        return candidates
