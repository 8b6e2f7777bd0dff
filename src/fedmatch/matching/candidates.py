"""The pairs among which the cells of a meta-cell choose: those around it on the graph, and a few from all over."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.matching.coupling import compute_similarities
from fedmatch.matching.vectors import normalize_rows, transform_rows
from fedmatch.numerics import compile_kernel

CANDIDATE_COUNT = 64
_LOCAL_COUNT = 40
_EXEMPLAR_COUNT = 192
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
    sums = np.zeros((clusters.max() + 1, sample.shape[1]), np.float32)
    np.add.at(sums, clusters, sample)
    return (np.unique(compute_similarities(normalize_rows(sums), sample).argmax(axis=1)) * step).astype(np.int32)


@compile_kernel
def _add_exemplars(dots: Array, exemplars: Array, candidates: Array) -> None:
    """Fill each row of `candidates` with the `exemplars` of the largest `dots`, the best one last."""
    best_dots = np.empty(CANDIDATE_COUNT, np.float32)
    for row in range(len(candidates)):
        for index in range(CANDIDATE_COUNT):
            best_dots[index], candidates[row, index] = -np.inf, exemplars[0]
        for exemplar in range(len(exemplars)):
            dot, index = dots[row, exemplar], _LOCAL_COUNT
            if dot > best_dots[index]:
                while index + 1 < CANDIDATE_COUNT and dot > best_dots[index + 1]:
                    best_dots[index], candidates[row, index] = best_dots[index + 1], candidates[row, index + 1]
                    index += 1
                best_dots[index], candidates[row, index] = dot, exemplars[exemplar]
        for index in range(CANDIDATE_COUNT):
            if best_dots[index] == -np.inf:
                candidates[row, index] = candidates[row, -1]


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
    """`partners[pair]` is the partner's vector, and `metacell_pairs[metacell]` is a pair or -1."""

    def __init__(self, neighbors: Array, metacell_pairs: Array, partners: Array) -> None:
        self._neighbors, self._metacell_pairs = np.array(neighbors, np.int32), metacell_pairs
        self._visitors = np.full(len(neighbors), -1, np.int32)
        self._exemplars = _select_exemplars(partners)
        self._exemplar_columns = np.ascontiguousarray(partners[self._exemplars].T)

    def find_candidates(self, start: int, vectors: Array) -> Array:
        """Return the candidates of the meta-cells from `start` on, given their `vectors`. Pass each only once."""
        candidates = np.empty((len(vectors), CANDIDATE_COUNT), np.int32)
        _add_exemplars(transform_rows(vectors, self._exemplar_columns), self._exemplars, candidates)
        _add_local_pairs(start, self._neighbors, self._metacell_pairs, self._visitors, candidates)
        return candidates
