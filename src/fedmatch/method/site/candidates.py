"""The pairs among which the cells of a meta-cell choose: those around it on the graph, and a few from all over."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import normalize_rows, sum_groups, transform_rows

CANDIDATE_COUNT = 64
_LOCAL_COUNT = 40
_EXEMPLAR_COUNT = 192
_INDEX_MASK = 0xFFFF
_EXEMPLAR_SAMPLE_SIZE = 4000
_MAX_VISITED_COUNT = 256


def _select_exemplars(partners: Array) -> Array:
    """Return the most typical pair of each cluster of `partners`. Farthest-point seeding gives rare types a cluster."""
    step = -(-len(partners) // _EXEMPLAR_SAMPLE_SIZE)
    sample = partners[::step]
    directions = normalize_rows(sample)
    columns = np.ascontiguousarray(directions.T)
    similarities, clusters = np.full(len(sample), -2, np.float32), np.zeros(len(sample), np.int64)
    for cluster in range(_EXEMPLAR_COUNT):
        seed_similarities = transform_rows(directions[similarities.argmin()][None], columns)[0]
        clusters[seed_similarities > similarities] = cluster
        np.maximum(similarities, seed_similarities, out=similarities)
    centers = normalize_rows(sum_groups(sample, clusters, clusters.max() + 1))
    return (np.unique(transform_rows(centers, sample.T).argmax(axis=1)) * step).astype(np.int32)


def _rank_exemplars(dots: Array) -> Array:
    """Return the exemplar of each candidate: the best ones in ascending order at the end, and the best elsewhere."""
    # The low bits of a key hold its index, so keys are distinct and every sorting algorithm gives the same order.
    keys = dots.astype(np.float64)
    keys.view(np.int64)[:] |= _INDEX_MASK - np.arange(dots.shape[1])
    keys.sort(axis=1)
    ranks = np.arange(-CANDIDATE_COUNT, 0)
    ranks[: -min(CANDIDATE_COUNT - _LOCAL_COUNT, dots.shape[1])] = -1
    return ~keys.view(np.int64).take(ranks, axis=1) & _INDEX_MASK


@compile_kernel
def _add_local_pairs(start: int, neighbors: Array, metacell_pairs: Array, visitors: Array, candidates: Array) -> None:
    """Begin each row of `candidates` with the pairs that a breadth-first search from meta-cell `start + row` finds."""
    queue = np.empty(_MAX_VISITED_COUNT + neighbors.shape[1], np.int32)
    for row in range(len(candidates)):
        metacell = start + row
        queue[0], visitors[metacell] = metacell, metacell
        expanded, head, tail, count = 0, 0, 1, 0
        while count < _LOCAL_COUNT:
            if head < tail:
                if metacell_pairs[queue[head]] >= 0:
                    candidates[row, count] = metacell_pairs[queue[head]]
                    count += 1
                head += 1
            elif expanded < tail < _MAX_VISITED_COUNT:
                for neighbor in neighbors[queue[expanded]]:
                    if visitors[neighbor] != metacell:
                        queue[tail], visitors[neighbor] = neighbor, metacell
                        tail += 1
                expanded += 1
            else:
                break


class CandidateSearch:
    """Each pair has an own meta-cell, and a vector and a population of the partner."""

    def __init__(self, neighbors: Array, pair_metacells: Array, partners: Array, pair_populations: Array) -> None:
        self._neighbors, self._metacell_pairs = np.array(neighbors, np.int32), np.full(len(neighbors), -1, np.int32)
        self._metacell_pairs[pair_metacells] = np.arange(len(pair_metacells))
        self._exemplars = _select_exemplars(partners)
        self._exemplar_populations = pair_populations[self._exemplars]
        self._exemplar_columns = np.ascontiguousarray(partners[self._exemplars].T)

    def find_candidates(self, start: int, vectors: Array, biases: Array) -> Array:
        """Return the candidates of the meta-cells from `start` on, given their `vectors` and `biases` by population."""
        dots = transform_rows(normalize_rows(vectors), self._exemplar_columns) + biases[:, self._exemplar_populations]
        candidates = self._exemplars[_rank_exemplars(dots)]
        visitors = np.full(len(self._neighbors), -1, np.int32)
        _add_local_pairs(start, self._neighbors, self._metacell_pairs, visitors, candidates)
        return candidates
