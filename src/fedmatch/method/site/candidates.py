"""The pairs among which the cells of a meta-cell choose: those around it on the graph, and a few from all over.

A candidate is an int32 with the row of the partner table under `ROW_MASK`, and the meta-cell's bias for it above.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.method.directions import CHOICE_DIMENSION_COUNT
from fedmatch.method.site.exemplars import decode_partners, select_exemplars
from fedmatch.method.site.lanes import (
    LANE_COUNT,
    MIN_NORM,
    allocate_parts,
    allocate_zeros,
    multiply_tile,
    pad_factors,
)
from fedmatch.method.site.partners import PAIR_NUMBER, POPULATION
from fedmatch.method.site.votes import VoteTerms, compute_biases
from fedmatch.numerics.kernels import compile_borrowing, compile_inlined
from fedmatch.numerics.vectors import freeze_array

CANDIDATE_COUNT = 32
ROW_BIT_COUNT = 20
"""Only shared meta-cells have pairs, and a dataset has at most a million of them."""
ROW_MASK = (1 << ROW_BIT_COUNT) - 1
BIAS_SCALE = 1024
"""Biases are between -2 and 1."""
_LOCAL_COUNT = 24
_RANK_COUNT = CANDIDATE_COUNT - _LOCAL_COUNT
_MAX_VISITED_COUNT = 256


class _Search(NamedTuple):
    components: Array
    mean: Array
    loadings: Array
    neighbors: Array
    partner_populations: Array
    """int8[meta-cell]; -1 if it has no pair."""
    exemplars: Array
    exemplar_factors: Array


class _Scratch(NamedTuple):
    components: Array
    directions: Array
    weights: Array
    biases: Array
    dots: Array
    totals: Array
    keys: Array
    queue: Array
    is_visited: Array


@compile_borrowing
def _embed_metacells(metacells: Array, search: _Search, tile: Array, directions: Array, vectors: Array) -> None:
    """Write the scores of `metacells` to their rows of `vectors`, and their unit vectors to the tile `directions`."""
    for lane, metacell in enumerate(metacells):
        components, column = search.components[metacell], tile[lane:]
        for component in range(len(components)):
            column[np.uint64(component * LANE_COUNT)] = components[component] - search.mean[component]
    multiply_tile(search.loadings, tile, directions)
    for lane, metacell in enumerate(metacells):
        vector, column = vectors[metacell], directions[lane:]
        for dimension in range(CHOICE_DIMENSION_COUNT):
            vector[dimension] = column[dimension * LANE_COUNT]
    for lane in range(LANE_COUNT):
        square_sum = np.float32(0)
        for dimension in range(CHOICE_DIMENSION_COUNT):
            square_sum += directions[dimension * LANE_COUNT + lane] * directions[dimension * LANE_COUNT + lane]
        scale = np.float32(1) / max(np.sqrt(square_sum), MIN_NORM)
        for dimension in range(CHOICE_DIMENSION_COUNT):
            directions[dimension * LANE_COUNT + lane] *= scale


@compile_borrowing
def _rank_exemplars(exemplars: Array, partner_populations: Array, dots: Array, biases: Array, keys: Array) -> None:
    """Write each lane's largest sums of dot product and bias to the tile `keys`, with the exemplar in the low byte."""
    for index in range(len(keys)):
        keys[index] = 0
    for exemplar, metacell in enumerate(exemplars):
        dot_row, bias_row = dots[exemplar * LANE_COUNT :], biases[partner_populations[metacell] * LANE_COUNT :]
        for lane in range(LANE_COUNT):
            score = np.int32((dot_row[lane] + bias_row[lane] + np.float32(4)) * np.float32(2**20))
            key = np.int32(score << 8 | np.int32(exemplar))
            for rank in range(_RANK_COUNT):
                other = keys[rank * LANE_COUNT + lane]
                keys[rank * LANE_COUNT + lane], key = max(other, key), min(other, key)


@compile_inlined
def _list_local_pairs(
    metacell: int, neighbors: Array, partner_populations: Array, queue: Array, is_visited: Array, rows: Array
) -> int:
    """Begin `rows` with the paired meta-cells that a breadth-first search from `metacell` finds; return their count.

    Elements are written first and counted conditionally, because the branches could not be predicted.
    """
    queue[0], is_visited[metacell] = metacell, 1
    expanded, head, tail, count = 0, 0, 1, 0
    while count < _LOCAL_COUNT and expanded < tail < _MAX_VISITED_COUNT:
        for neighbor in neighbors[queue[np.uint64(expanded)]]:
            queue[np.uint64(tail)] = neighbor
            tail += 1 - is_visited[neighbor]
            is_visited[neighbor] = 1
        expanded += 1
        while head < tail and count < _LOCAL_COUNT:
            rows[np.uint64(count)] = row = queue[np.uint64(head)]
            count += partner_populations[row] >= 0
            head += 1
    for index in range(tail):
        is_visited[queue[index]] = 0
    return count


@compile_borrowing
def _list_candidates(metacells: Array, search: _Search, scratch: _Scratch, candidates: Array) -> None:
    for lane, metacell in enumerate(metacells):
        rows, keys, biases = candidates[metacell], scratch.keys[lane:], scratch.biases[lane:]
        count = _list_local_pairs(
            metacell, search.neighbors, search.partner_populations, scratch.queue, scratch.is_visited, rows
        )
        for index in range(count, CANDIDATE_COUNT):
            rows[index] = search.exemplars[keys[max(index - _LOCAL_COUNT, 0) * LANE_COUNT] & 0xFF]
        for index in range(CANDIDATE_COUNT):
            population = np.uint8(search.partner_populations[np.uint32(rows[index])])
            rows[index] |= np.int32(biases[population * LANE_COUNT] * np.float32(BIAS_SCALE)) << ROW_BIT_COUNT


@compile_borrowing
def _find_candidates(
    metacells: Array, search: _Search, terms: VoteTerms, scratch: _Scratch, vectors: Array, candidates: Array
) -> None:
    for start in range(0, len(metacells), LANE_COUNT):
        lanes = metacells[start : start + LANE_COUNT]
        _embed_metacells(lanes, search, scratch.components, scratch.directions, vectors)
        compute_biases(terms, scratch.directions, scratch.weights, scratch.totals, scratch.biases)
        multiply_tile(search.exemplar_factors, scratch.directions, scratch.dots)
        _rank_exemplars(search.exemplars, search.partner_populations, scratch.dots, scratch.biases, scratch.keys)
        _list_candidates(lanes, search, scratch, candidates)


class CandidateSearch:
    """The scores of a meta-cell are `(components - mean) @ loadings`. `table` is the partner table."""

    def __init__(
        self, components: Array, mean: Array, loadings: Array, neighbors: Array, table: Array, pair_metacells: Array
    ) -> None:
        exemplars = select_exemplars(table, pair_metacells)
        self._search = _Search(
            freeze_array(components, np.float32),
            freeze_array(mean, np.float32),
            pad_factors(loadings.T, np.float32),
            freeze_array(neighbors, np.int32).view(np.uint32),
            np.where(table[:, PAIR_NUMBER] > 0, table[:, POPULATION], -1).astype(np.int8),
            exemplars,
            pad_factors(decode_partners(table[exemplars]), np.float32),
        )
        self.vectors = np.empty((len(table), CHOICE_DIMENSION_COUNT), np.float32)
        self.candidates = np.empty((len(table), CANDIDATE_COUNT), np.int32)

    def find_candidates(self, metacells: Array, terms: VoteTerms) -> None:
        """Fill the rows `metacells` of `vectors` and `candidates`. Threads may do so for different rows."""
        search, population_count = self._search, terms.lineage_factors.shape[1]
        row_counts = (
            search.loadings.shape[1],
            CHOICE_DIMENSION_COUNT,
            population_count,
            population_count,
            len(search.exemplar_factors),
            1,
        )
        tiles = allocate_parts([count * LANE_COUNT for count in row_counts], np.float32)
        keys = allocate_zeros(_RANK_COUNT * LANE_COUNT, np.int32)
        queue = np.empty(_MAX_VISITED_COUNT + search.neighbors.shape[1], np.uint32)
        scratch = _Scratch._make([*tiles, keys, queue, allocate_zeros(len(search.neighbors), np.int8)])
        _find_candidates(metacells.astype(np.uint32, copy=False), search, terms, scratch, self.vectors, self.candidates)
