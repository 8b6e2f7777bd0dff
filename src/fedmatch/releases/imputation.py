"""Imputes each cell's genes from the values of the pairs.

A cell's pair is a noisy guess, so its value is mixed with the average over the cells nearby in the embedding. A
landmark stands for a range of consecutive, and therefore similar, meta-cells. See journal/release-imputation.md.
"""

from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.releases.interfaces import CellChunk, ReceiverCells
from fedmatch.system import count_cores

_LANDMARK_COUNT = 256
_PAIR_WEIGHT = 0.25
_MAX_SAMPLE_SIZE = 100_000
_CELLS_PER_CHUNK = 8_000
_ROWS_PER_BLOCK = 2**20


class Landmarks(NamedTuple):
    directions: Array
    """float32[dimension, landmark]"""
    groups: Array
    """The landmark of each sampled cell."""
    pairs: Array
    """The pair of each sampled cell."""


@compile_kernel
def _average_landmarks(embedding: Array, directions: Array, sums: Array, averages: Array) -> None:
    """Weight the rows of `sums`, whose last column is a cell count, by the fourth power of each positive cosine."""
    dots, totals = np.empty(directions.shape[1], np.float32), np.empty(sums.shape[1], np.float32)
    for cell in range(len(embedding)):
        dots.fill(0)
        totals.fill(0)
        for column in range(len(directions)):
            coordinate = embedding[cell, column]
            for landmark in range(len(dots)):
                dots[landmark] += coordinate * directions[column, landmark]
        for landmark in range(len(dots)):
            if dots[landmark] > 0:
                square = dots[landmark] * dots[landmark]
                for gene in range(len(totals)):
                    totals[gene] += square * square * sums[landmark, gene]
        for gene in range(averages.shape[1]):
            averages[cell, gene] = totals[gene] / totals[-1]


def _sum_groups(groups: Array, columns: Iterable[Array]) -> Array:
    return np.stack([np.bincount(groups, column, _LANDMARK_COUNT) for column in columns], axis=1)


def _normalize_rows(rows: Array) -> Array:
    norms = np.sqrt(np.square(rows, dtype=np.float64).sum(axis=1, keepdims=True))
    return rows / np.where(norms > 0, norms, 1)


def create_landmarks(pairs: Array, metacells: Array, embedding: Array, metacell_count: int) -> Landmarks:
    """The arrays describe a sample of the matched cells."""
    groups = metacells.astype(np.int64) * _LANDMARK_COUNT // metacell_count
    directions = _normalize_rows(_sum_groups(groups, _normalize_rows(embedding).T))
    return Landmarks(np.array(directions.T, np.float32, order="C"), groups, pairs)


def _sample_rows(cells: ReceiverCells) -> tuple[Array, int]:
    """Return the mask of matched rows that are evenly spaced in input order, and the highest meta-cell plus 1."""
    is_sampled, metacell_count = np.zeros(cells.row_count, bool), 1
    for chunk in cells.iterate_chunks():
        is_sampled[chunk.rows] = chunk.pairs >= 0
        metacell_count = max(metacell_count, int(chunk.metacells.max(initial=0)) + 1)
    step, preceding_count = np.count_nonzero(is_sampled) // _MAX_SAMPLE_SIZE + 1, 0
    for block in list_ranges(cells.row_count, _ROWS_PER_BLOCK):
        rows = block.start + np.flatnonzero(is_sampled[block])
        is_sampled[block] = False
        is_sampled[rows[-preceding_count % step :: step]] = True
        preceding_count += len(rows)
    return is_sampled, metacell_count


def find_landmarks(cells: ReceiverCells) -> Landmarks:
    is_sampled, metacell_count = _sample_rows(cells)

    def read_sample(chunk: CellChunk) -> tuple[Array, ...]:
        sample = chunk.select_cells(is_sampled[chunk.rows])
        return sample.rows, sample.pairs, sample.metacells, sample.embedding

    rows, pairs, metacells, embedding = map(np.concatenate, zip(*cells.map_chunks(read_sample), strict=True))
    order = np.argsort(rows)
    return create_landmarks(pairs[order], metacells[order], embedding[order], metacell_count)


def sum_landmarks(landmarks: Landmarks, pair_values: Array) -> Array:
    """Return float32[landmark, gene + 1]: the sums of its cells' `pair_values`, and their count."""
    values = (np.nan_to_num(column[landmarks.pairs].astype(np.float32)) for column in pair_values.T)
    return _sum_groups(landmarks.groups, chain(values, [np.ones(len(landmarks.pairs))])).astype(np.float32)


def impute_genes(landmarks: Landmarks, sums: Array, pair_values: Array, pairs: Array, embedding: Array) -> Array:
    """Return float32[cell, gene] in column order; NaN if a cell is unmatched or its pair has no value."""
    pair_values = np.vstack([pair_values.astype(np.float32), np.full(pair_values.shape[1], np.nan, np.float32)])
    imputed = np.empty((len(pairs), pair_values.shape[1]), np.float32, order="F")

    def impute_chunk(cells: slice) -> None:
        values = pair_values[pairs[cells]]
        averages = np.empty_like(values)
        _average_landmarks(embedding[cells], landmarks.directions, sums, averages)
        imputed[cells] = _PAIR_WEIGHT * values + (1 - _PAIR_WEIGHT) * np.where(np.isnan(averages), values, averages)

    Workers(count_cores()).run_items(impute_chunk, list_ranges(len(pairs), _CELLS_PER_CHUNK))
    return imputed
