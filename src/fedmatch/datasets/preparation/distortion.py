"""In which populations the floors distort a feature. Every release of means takes its flags from here.

A flag has no direction, and ignores the local cells and the two largest values of its population. See
journal/released-means.md.
"""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT, RESOLVED_PEAK_SHARE
from fedmatch.datasets.preparation.pooling import Membership
from fedmatch.datasets.preparation.pools import compute_signal, get_max_signal_ratio, sum_products
from fedmatch.datasets.preparation.transposition import Column
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.linear_algebra import sum_rows

_MAX_RATIO = 2
"""The largest ratio between the released and the measured mean of a population, in either direction."""
_MIN_RETAINED_SHARE = 1 / 3
"""The least retained share of a feature's signal. See journal/gene-quality.md."""
_GROUP_SHIFT = 8
"""A cell's code has its population in the lowest byte, and then its group."""


@compile_borrowing
def _add_column(column: Column, codes: Array, background: float, sums: Array, largest: Array, signals: Array) -> int:
    """Add to each population's `sums` and descending `largest` values, and to the `signals` of each group of donors.

    Return the number of contributors. A negative code stands for a cell that enters no mean.
    """
    contributor_count = 0
    for entry in range(len(column.rows)):
        code, value = codes[np.uint32(column.rows[entry])], np.float64(column.values[entry])
        if code >= 0:
            population = np.uint8(code)
            sums[population] += value
            signals[np.uint32(code >> _GROUP_SHIFT)] += compute_signal(value, background)
            contributor_count += int(value > background)
            if value > largest[population, MIN_CONTRIBUTOR_COUNT - 1]:
                for rank in range(MIN_CONTRIBUTOR_COUNT):
                    previous = largest[population, rank]
                    largest[population, rank], value = max(previous, value), min(previous, value)
    return contributor_count


class DistortionCheck:
    """Compares pool means with the values of the shared cells. `populations` has that of each shared meta-cell."""

    def __init__(self, membership: Membership, populations: Array) -> None:
        self._populations, is_shared = np.unique(populations, return_inverse=True)[1], membership.metacells >= 0
        codes = membership.groups << _GROUP_SHIFT | self._populations.astype(np.int32)[membership.metacells]
        self._codes, self._group_count = np.where(is_shared, codes, np.int32(-1)), int(membership.groups.max()) + 1
        self._metacell_sizes = np.bincount(membership.metacells[is_shared]).astype(np.float64)
        self._cell_counts = np.bincount(self._populations, self._metacell_sizes)
        self._metacell_counts = np.bincount(self._populations)
        self._max_signal_ratio = get_max_signal_ratio(membership.min_group_count)

    def _loses_signal(self, values: Array, group_signals: Array, background: float) -> bool:
        """A total that one donor dominates misses the floor itself, so it counts as lost without being compared."""
        retained = sum_products(np.maximum(values - np.float32(background), 0), self._metacell_sizes)
        total, maximum = sum_rows(group_signals[None])[0], group_signals.max()
        return bool(maximum > self._max_signal_ratio * (total - maximum) or retained < _MIN_RETAINED_SHARE * total)

    def flag_populations(self, column: Column, values: Array, background: float) -> Array:
        """Return for each population whether the float32[shared meta-cell] pool means `values` misrepresent `column`.

        A ratio does not count if the difference is under `RESOLVED_PEAK_SHARE` of the highest released mean, or under
        the signal of the fewest contributors that the floors release. All are flagged if the whole feature is lost.
        """
        zero_level, sums, signals = min(background, 0), np.zeros(len(self._cell_counts)), np.zeros(self._group_count)
        largest = np.full((len(sums), MIN_CONTRIBUTOR_COUNT), zero_level, np.float64)
        contributor_count = _add_column(column, self._codes, background, sums, largest, signals)
        measured = (sums - sum_rows(largest - largest[:, -1:])) / self._cell_counts - zero_level
        released = np.bincount(self._populations, values) / self._metacell_counts - zero_level
        lower, upper = np.maximum(np.minimum(measured, released), 0), np.maximum(measured, released)
        min_signal = MIN_CONTRIBUTOR_COUNT * sum_rows(signals[None])[0] / max(contributor_count, 1)
        tolerances = np.maximum(RESOLVED_PEAK_SHARE * released.max(), min_signal / self._cell_counts)
        is_distorted = (upper > _MAX_RATIO * lower) & (upper - lower > tolerances)
        return np.logical_or(is_distorted, self._loses_signal(values, signals, background))
