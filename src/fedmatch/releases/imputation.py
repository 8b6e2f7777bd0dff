"""Imputes each cell's genes from the values of the pairs."""

from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import chain

import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.system import count_cores

_LANDMARK_COUNT = 256
_PAIR_WEIGHT = 0.25
_MAX_SAMPLE_SIZE = 100_000
_CELLS_PER_CHUNK = 8_000
_MAX_THREAD_COUNT = 8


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


def impute_genes(pair_values: Array, pairs: Array, metacells: Array, embedding: Array) -> Iterator[tuple[slice, Array]]:
    """Yield ranges of cells with their float32[cell, gene]; NaN if a cell is unmatched or its pair has no value.

    A cell's pair is a noisy guess, so its value is mixed with the average over the cells nearby in `embedding`. A
    landmark stands for a range of consecutive, and therefore similar, meta-cells. See journal/release-imputation.md.
    """
    pair_values = np.vstack([pair_values.astype(np.float32), np.full(pair_values.shape[1], np.nan, np.float32)])
    matched_cells = np.flatnonzero(pairs >= 0)
    sample = matched_cells[:: len(matched_cells) // _MAX_SAMPLE_SIZE + 1]
    groups = metacells[sample].astype(np.int64) * _LANDMARK_COUNT // (int(metacells.max()) + 1)
    directions = np.array(
        _normalize_rows(_sum_groups(groups, _normalize_rows(embedding[sample]).T)).T, np.float32, order="C"
    )
    sample_pairs = pairs[sample]
    columns = chain((np.nan_to_num(column[sample_pairs]) for column in pair_values.T), [np.ones(len(sample))])
    sums = _sum_groups(groups, columns).astype(np.float32)

    def impute_chunk(cells: slice) -> tuple[slice, Array]:
        values = pair_values[pairs[cells]]
        averages = np.empty_like(values)
        _average_landmarks(embedding[cells], directions, sums, averages)
        return cells, _PAIR_WEIGHT * values + (1 - _PAIR_WEIGHT) * np.where(np.isnan(averages), values, averages)

    starts, thread_count = range(0, len(pairs), _CELLS_PER_CHUNK), min(count_cores(), _MAX_THREAD_COUNT)
    chunks = [slice(start, min(start + _CELLS_PER_CHUNK, len(pairs))) for start in starts]
    with ThreadPoolExecutor(thread_count) as executor:
        for index in range(0, len(chunks), thread_count):  # Bounds the memory if the consumer is slower.
            yield from executor.map(impute_chunk, chunks[index : index + thread_count])


def _normalize_rows(rows: Array) -> Array:
    norms = np.sqrt(np.square(rows, dtype=np.float64).sum(axis=1, keepdims=True))
    return rows / np.where(norms > 0, norms, 1)
