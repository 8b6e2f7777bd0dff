"""Placement of single cells in the joint embedding, and their nearest pairs."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics import compile_kernel

MAX_CANDIDATE_COUNT = 64
MAX_VISITED_COUNT = 512


@compile_kernel
def embed_rows(components: Array, offsets: Array, loadings: Array, shifts: Array, embedding: Array) -> None:
    """Write `components @ loadings` plus the row of `shifts` of each cell's meta-cell to `embedding`."""
    for metacell in range(len(offsets) - 1):
        for cell in range(offsets[metacell], offsets[metacell + 1]):
            for column in range(loadings.shape[1]):
                embedding[cell, column] = shifts[metacell, column]
            for component in range(loadings.shape[0]):
                value = np.float32(components[cell, component])
                for column in range(loadings.shape[1]):
                    embedding[cell, column] += value * loadings[component, column]


@compile_kernel
def find_nearest_pairs(
    embedding: Array,
    offsets: Array,
    first_metacell: int,
    neighbors: Array,
    metacell_pairs: Array,
    partner_vectors: Array,
    pairs: Array,
    scores: Array,
) -> None:
    """Give each cell the most correlated pair among those found by a breadth-first search from its meta-cell."""
    visitors = np.full(len(neighbors), -1, np.int32)
    queue = np.empty(MAX_VISITED_COUNT + neighbors.shape[1], np.int32)
    candidates = np.empty(MAX_CANDIDATE_COUNT, np.int32)
    vectors = np.empty((embedding.shape[1], MAX_CANDIDATE_COUNT), np.float32)
    dots = np.empty(MAX_CANDIDATE_COUNT, np.float32)
    for index in range(len(offsets) - 1):
        metacell = first_metacell + index
        queue[0], visitors[metacell] = metacell, metacell
        head, tail, candidate_count = 0, 1, 0
        while head < tail and candidate_count < MAX_CANDIDATE_COUNT:
            pair = metacell_pairs[queue[head]]
            if pair >= 0:
                candidates[candidate_count] = pair
                for column in range(len(vectors)):
                    vectors[column, candidate_count] = partner_vectors[pair, column]
                candidate_count += 1
            if tail < MAX_VISITED_COUNT:
                for neighbor in neighbors[queue[head]]:
                    if visitors[neighbor] != metacell:
                        queue[tail], visitors[neighbor] = neighbor, metacell
                        tail += 1
            head += 1
        for cell in range(offsets[index], offsets[index + 1]):
            square_sum = 0.0
            for candidate in range(candidate_count):
                dots[candidate] = 0
            for column in range(len(vectors)):
                value = embedding[cell, column]
                square_sum += value * value
                for candidate in range(candidate_count):
                    dots[candidate] += value * vectors[column, candidate]
            best_pair, best_dot = -1, 0.0
            for candidate in range(candidate_count):
                if dots[candidate] > best_dot:
                    best_pair, best_dot = candidates[candidate], dots[candidate]
            pairs[cell] = best_pair
            scores[cell] = best_dot / np.sqrt(square_sum) if best_pair >= 0 else 0.0
