"""Finds the offsets that a batch correction has added to each donor's genes.

With them, the zero counts of most donors lie above a gene's background, and would count as contributors. See
journal/bugs/corrected-gene-of-one-donor.md.
"""

from collections.abc import Callable, Iterator

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT
from fedmatch.datasets.preparation.blocks import Block, compress_matrix, expand_block
from fedmatch.numerics.kernels import compile_kernel

BlockReader = Callable[..., Iterator[tuple[slice, Block]]]
"""Yields each range of input rows with the values of the given feature indices."""


@compile_kernel
def _update_minima(values: Array, donors: Array, minima: Array, tie_counts: Array) -> None:
    for row, donor in enumerate(donors):
        for feature in range(values.shape[1] if donor >= 0 else 0):
            if values[row, feature] < minima[donor, feature]:
                minima[donor, feature], tie_counts[donor, feature] = values[row, feature], 0
            tie_counts[donor, feature] += values[row, feature] == minima[donor, feature]


def _find_zero_levels(
    blocks: Iterator[tuple[slice, Block]], feature_count: int, donors: Array, is_shared: Array
) -> Array:
    """Return float32[donor, feature]: the value of a zero count, or 0 for a feature in which the donors agree on it.

    A zero count shows as a minimum that several cells of a donor share.
    """
    cell_counts = np.bincount(donors[is_shared], minlength=donors.max() + 1)[:, None]
    donors = np.where(is_shared, donors, -1)
    minima = np.full((len(cell_counts), feature_count), np.inf, np.float32)
    tie_counts, maxima = np.zeros(minima.shape, np.int64), np.full(feature_count, -np.inf, np.float32)
    for rows, block in blocks:
        values = expand_block(block, feature_count)
        maxima = np.maximum(maxima, values.max(axis=0))
        _update_minima(values, donors[rows], minima, tie_counts)
    is_tied = (tie_counts >= MIN_CONTRIBUTOR_COUNT) & (minima < maxima)  # Clipped values tie at the maximum.
    highest = minima.max(axis=0, initial=-np.inf, where=is_tied)
    # Rounded values tie too, but not in most cells of a donor.
    is_shifted = (minima.min(axis=0) < highest) & (is_tied & (minima != 0) & (2 * tie_counts > cell_counts)).any(axis=0)
    return np.where(is_shifted, np.minimum(minima, highest), np.float32(0))


class ZeroLevels:
    """Like `remove_zero_levels`, for one sparse feature at a time."""

    def __init__(self, donors: Array, is_shared: Array) -> None:
        self._donors, self._is_shared = donors, is_shared
        self._shared_codes = np.where(is_shared, donors + 1, 0)
        self._cell_counts = np.bincount(self._shared_codes)[1:]

    def subtract_levels(self, rows: Array, values: Array) -> Array | None:
        """Return the value of every input row if the feature with the nonzero `values` in `rows` is shifted."""
        counts = np.bincount(self._shared_codes[rows], minlength=len(self._cell_counts) + 1)[1:]
        if values.min(initial=0) == 0 and not ((counts == self._cell_counts) & (counts > 0)).any():
            return None  # Every donor's minimum is 0.
        block = Block(np.searchsorted(rows, np.arange(len(self._donors) + 1)), np.zeros(len(rows), np.int32), values)
        levels = _find_zero_levels(iter([(slice(None), block)]), 1, self._donors, self._is_shared)
        return (expand_block(block, 1) - levels[self._donors])[:, 0] if levels.any() else None


def remove_zero_levels(
    read_blocks: BlockReader, feature_indices: Array, donors: Array, is_shared: Array
) -> tuple[BlockReader, Array]:
    """Return a reader that subtracts each donor's zero level, and those of `feature_indices` that it changes.

    `donors` has the donor of each input row, and `is_shared` whether it enters a shared mean.
    """
    if not len(feature_indices):
        return read_blocks, feature_indices
    levels = _find_zero_levels(read_blocks(feature_indices), len(feature_indices), donors, is_shared)
    is_shifted = levels.any(axis=0)

    def read_unshifted_blocks(indices: Array, **options: str) -> Iterator[tuple[slice, Block]]:
        _, columns, level_columns = np.intersect1d(indices, feature_indices, return_indices=True)
        for rows, block in read_blocks(indices, **options):
            values = expand_block(block, len(indices))
            values[:, columns] -= levels[donors[rows, None], level_columns]
            yield rows, compress_matrix(values)

    return read_unshifted_blocks if is_shifted.any() else read_blocks, feature_indices[is_shifted]
