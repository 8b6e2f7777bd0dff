"""Imputes each cell's genes from the values of the pairs.

A cell's pair is a noisy guess, so its value is mixed with the average over the cells nearby in the embedding. A
landmark stands for a range of consecutive, and therefore similar, meta-cells. See journal/release-imputation.md.
"""

from collections.abc import Iterable, Iterator
from itertools import chain
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.kernels import compile_borrowing, compile_kernel
from fedmatch.releases.interfaces import CellChunk, ReceiverCells
from fedmatch.system import count_cores

_LANDMARK_COUNT = 256
_PAIR_WEIGHT = 0.25
_MAX_SAMPLE_SIZE = 100_000
_CELLS_PER_CHUNK = 2**12
_ROWS_PER_BLOCK = 2**20
_TILE_SIZE, _TERM_COUNT = 64, 16
"""Constants let the compiler keep the sums of many cells in vector registers."""


class Landmarks(NamedTuple):
    directions: Array
    """float32[landmark, dimension], flat."""
    groups: Array
    """The landmark of each sampled cell."""
    pairs: Array
    """The pair of each sampled cell."""


@compile_borrowing
def _weigh_landmarks(cells: Array, directions: Array, weights: Array) -> None:
    """Write the fourth power of each positive cosine to `weights`. All are flat, with the cells of a tile innermost."""
    for landmark in range(_LANDMARK_COUNT):
        direction, row = directions[landmark * DIMENSION_COUNT :], weights[landmark * _TILE_SIZE :]
        for cell in range(_TILE_SIZE):
            dot = np.float32(0)
            for column in range(DIMENSION_COUNT):
                dot += cells[column * _TILE_SIZE + cell] * direction[column]
            square = dot * dot if dot > 0 else np.float32(0)
            row[cell] = square * square


@compile_borrowing
def _add_landmarks(weights: Array, sums: Array, totals: Array) -> None:
    """Set `totals` to the weighted sum of one gene's `sums`, for the cells of a tile."""
    totals.fill(0)
    for start in range(0, _LANDMARK_COUNT, _TERM_COUNT):
        factors, terms = weights[start * _TILE_SIZE :], sums[start:]
        for cell in range(_TILE_SIZE):
            total = totals[cell]
            for term in range(_TERM_COUNT):
                total += factors[term * _TILE_SIZE + cell] * terms[term]
            totals[cell] = total


@compile_kernel
def _average_landmarks(embedding: Array, directions: Array, sums: Array, averages: Array) -> None:
    """Set `averages[gene, cell]` to the weighted `sums[gene]` over the weighted `sums[-1]`, which are cell counts."""
    cells, weights = (
        np.zeros(DIMENSION_COUNT * _TILE_SIZE, np.float32),
        np.empty(_LANDMARK_COUNT * _TILE_SIZE, np.float32),
    )
    counts, totals = np.empty(_TILE_SIZE, np.float32), np.empty(_TILE_SIZE, np.float32)
    for start in range(0, len(embedding), _TILE_SIZE):
        cell_count = min(_TILE_SIZE, len(embedding) - start)
        for cell in range(cell_count):
            for column in range(DIMENSION_COUNT):
                cells[column * _TILE_SIZE + cell] = embedding[start + cell, column]
        _weigh_landmarks(cells, directions, weights)
        _add_landmarks(weights, sums[-1], counts)
        for gene in range(len(averages)):
            _add_landmarks(weights, sums[gene], totals)
            for cell in range(cell_count):
                averages[gene, start + cell] = totals[cell] / counts[cell]


def _sum_groups(groups: Array, columns: Iterable[Array]) -> Array:
    return np.stack([np.bincount(groups, column, _LANDMARK_COUNT) for column in columns], axis=1)


def _normalize_rows(rows: Array) -> Array:
    norms = np.sqrt(np.square(rows, dtype=np.float64).sum(axis=1, keepdims=True))
    return rows / np.where(norms > 0, norms, 1)


def create_landmarks(pairs: Array, metacells: Array, embedding: Array, metacell_count: int) -> Landmarks:
    """The arrays describe a sample of the matched cells."""
    groups = metacells.astype(np.int64) * _LANDMARK_COUNT // metacell_count
    directions = _normalize_rows(_sum_groups(groups, _normalize_rows(embedding).T))
    return Landmarks(directions.astype(np.float32).ravel(), groups, pairs)


def _sample_rows(cells: ReceiverCells) -> Array:
    """Return the mask of matched rows that are evenly spaced in input order."""
    is_sampled = np.zeros(cells.row_count, bool)
    for chunk in cells.iterate_chunks():
        is_sampled[chunk.rows] = chunk.pairs >= 0
    step, preceding_count = np.count_nonzero(is_sampled) // _MAX_SAMPLE_SIZE + 1, 0
    for block in list_ranges(cells.row_count, _ROWS_PER_BLOCK):
        rows = block.start + np.flatnonzero(is_sampled[block])
        is_sampled[block] = False
        is_sampled[rows[-preceding_count % step :: step]] = True
        preceding_count += len(rows)
    return is_sampled


def _sample_stored_order(cells: ReceiverCells) -> Iterator[CellChunk]:
    """Yield matched cells that are evenly spaced in stored order, which does not depend on the order of the rows."""
    step, preceding_count = int(cells.pair_counts.sum()) // _MAX_SAMPLE_SIZE + 1, 0
    for chunk in cells.iterate_chunks():
        matched = np.flatnonzero(chunk.pairs >= 0)
        yield chunk.select_cells(matched[-preceding_count % step :: step])
        preceding_count += len(matched)


def find_landmarks(cells: ReceiverCells, uses_input_order: bool) -> Landmarks:
    """The releases of content versions up to 4 sample the cells in input order."""
    metacell_count = max((int(chunk.metacells.max(initial=0)) for chunk in cells.iterate_chunks()), default=0) + 1

    def read_sample(sample: CellChunk) -> tuple[Array, ...]:
        return sample.rows, sample.pairs, sample.metacells, sample.embedding

    if uses_input_order:
        is_sampled = _sample_rows(cells)
        samples = cells.map_chunks(lambda chunk: read_sample(chunk.select_cells(is_sampled[chunk.rows])))
    else:
        samples = map(read_sample, _sample_stored_order(cells))
    rows, pairs, metacells, embedding = map(np.concatenate, zip(*samples, strict=True))
    order = np.argsort(rows) if uses_input_order else np.arange(len(rows))
    return create_landmarks(pairs[order], metacells[order], embedding[order], metacell_count)


def sum_landmarks(landmarks: Landmarks, pair_values: Array) -> Array:
    """Return float32[gene + 1, landmark]: the sums of its cells' `pair_values`, and their count."""
    values = (np.nan_to_num(column[landmarks.pairs].astype(np.float32)) for column in pair_values.T)
    return _sum_groups(landmarks.groups, chain(values, [np.ones(len(landmarks.pairs))])).T.astype(np.float32, order="C")


def impute_genes(landmarks: Landmarks, sums: Array, pair_values: Array, pairs: Array, embedding: Array) -> Array:
    """Return float32[cell, gene] in column order; NaN if a cell is unmatched or its pair has no value."""
    imputed = np.empty((pair_values.shape[1], len(pairs)), np.float32)

    def impute_chunk(cells: slice) -> None:
        values = pair_values[pairs[cells]].T.astype(np.float32, order="C")
        values[:, pairs[cells] < 0] = np.nan
        averages = np.empty_like(values)
        _average_landmarks(embedding[cells], landmarks.directions, sums, averages)
        imputed[:, cells] = _PAIR_WEIGHT * values + (1 - _PAIR_WEIGHT) * np.where(np.isnan(averages), values, averages)

    Workers(count_cores()).run_items(impute_chunk, list_ranges(len(pairs), _CELLS_PER_CHUNK))
    return imputed.T
