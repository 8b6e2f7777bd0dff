"""Applies received releases to a site's own cells."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

from fedmatch.arrays import Array, decode_arrays
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.system import count_cores

_LANDMARK_COUNT = 256
_PAIR_WEIGHT = 0.25
_MAX_SAMPLE_SIZE = 100_000
_CELLS_PER_CHUNK = 50_000
_MAX_THREAD_COUNT = 8


def assign_labels(content: ReleaseContent, pairs: Array, scores: Array) -> tuple[Array, Array]:
    """Return each cell's index into `content.label_names`, or -1, and its confidence, or NaN."""
    arrays = decode_arrays(content.arrays)
    labels = np.append(arrays["labels"], np.int32(-1))[pairs]
    shares = np.append(arrays["shares"], np.uint8(0)).astype(np.float32)[pairs] / 100
    return labels, np.where(labels >= 0, shares * scores, np.float32("nan"))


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


def _sum_groups(groups: Array, values: Array) -> Array:
    return np.stack([np.bincount(groups, column, _LANDMARK_COUNT) for column in values.T], axis=1)


def impute_genes(pair_values: Array, pairs: Array, metacells: Array, embedding: Array) -> Array:
    """Return float32[cell, gene]; NaN if the cell is unmatched or its pair's value is suppressed.

    A cell's pair is a noisy guess, so its value is mixed with the average over the cells nearby in `embedding`. A
    landmark stands for a range of consecutive, and therefore similar, meta-cells. See journal/release-imputation.md.
    """
    pair_values = np.vstack([pair_values.astype(np.float32), np.full(pair_values.shape[1], np.nan, np.float32)])
    matched_cells = np.flatnonzero(pairs >= 0)
    sample = matched_cells[:: len(matched_cells) // _MAX_SAMPLE_SIZE + 1]
    groups = metacells[sample].astype(np.int64) * _LANDMARK_COUNT // (int(metacells.max()) + 1)
    directions = np.array(
        _normalize_rows(_sum_groups(groups, _normalize_rows(embedding[sample]))).T, np.float32, order="C"
    )
    sums = _sum_groups(
        groups, np.column_stack([np.nan_to_num(pair_values[pairs[sample]]), np.ones(len(sample))])
    ).astype(np.float32)
    imputed = np.empty((len(pairs), pair_values.shape[1]), np.float32)

    def impute_chunk(start: int) -> None:
        cells = slice(start, start + _CELLS_PER_CHUNK)
        _average_landmarks(embedding[cells], directions, sums, imputed[cells])
        values = pair_values[pairs[cells]]
        averages = np.where(np.isnan(imputed[cells]), values, imputed[cells])
        imputed[cells] = _PAIR_WEIGHT * values + (1 - _PAIR_WEIGHT) * averages

    with ThreadPoolExecutor(min(count_cores(), _MAX_THREAD_COUNT)) as executor:
        list(executor.map(impute_chunk, range(0, len(pairs), _CELLS_PER_CHUNK)))
    return imputed


def _normalize_rows(rows: Array) -> Array:
    norms = np.sqrt(np.square(rows, dtype=np.float64).sum(axis=1, keepdims=True))
    return rows / np.where(norms > 0, norms, 1)
