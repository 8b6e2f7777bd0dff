"""In which populations the floors distort a feature. Every release of means takes its flags from here.

The flags ignore the local cells and the two largest values of each population, and limit a donor's share of its signal
as the pools do. Otherwise they would name that donor's genes. See journal/released-means.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import MIN_CONTRIBUTOR_COUNT, RESOLVED_PEAK_SHARE
from fedmatch.datasets.preparation.pooling import Membership
from fedmatch.datasets.preparation.pools import compute_signal, get_max_signal_ratio, sum_products
from fedmatch.datasets.preparation.transposition import Column
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.linear_algebra import sum_rows
from fedmatch.numerics.vectors import divide_safely

_MAX_RATIO = 2
"""The largest ratio between the released and the measured mean of a population, in either direction."""
_MIN_RETAINED_SHARE = 1 / 3
"""The least retained share of a feature's signal. See journal/gene-quality.md."""
_GROUP_SHIFT = 8
"""A cell's code has its population in the lowest byte, and then its group."""


class Flags(NamedTuple):
    is_suppressed: bool
    """Whether the feature is distorted anywhere. A cell's imputed value mixes several populations."""
    is_omitted: Array
    """bool[population]: what a table of means must not show."""


@compile_borrowing
def _add_column(column: Column, codes: Array, background: float, sums: Array, largest: Array, signals: Array) -> int:
    """Add to each population's `sums`, descending `largest` values, and `signals` of the groups of donors.

    Return the number of contributors. A negative code stands for a cell that enters no mean.
    """
    contributor_count = 0
    for entry in range(len(column.rows)):
        code, value = codes[np.uint32(column.rows[entry])], np.float64(column.values[entry])
        if code >= 0:
            population = np.uint8(code)
            sums[population] += value
            signals[population, np.uint32(code >> _GROUP_SHIFT)] += compute_signal(value, background)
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
        self._has_donor_floor = membership.noise is not None
        self._max_signal_ratio = get_max_signal_ratio(membership.min_group_count)

    def _loses_signal(self, values: Array, group_signals: Array, background: float) -> bool:
        """A total that one donor dominates misses the floor itself, so it counts as lost without being compared."""
        retained = sum_products(np.maximum(values - np.float32(background), 0), self._metacell_sizes)
        total, maximum = sum_rows(group_signals[None])[0], group_signals.max()
        return bool(maximum > self._max_signal_ratio * (total - maximum) or retained < _MIN_RETAINED_SHARE * total)

    def _measure_common_shares(self, signals: Array) -> Array:
        """Return the share of each population's signal that remains if no donor dominates it."""
        totals = sum_rows(signals)
        return divide_safely(np.minimum(totals, (1 + self._max_signal_ratio) * (totals - signals.max(axis=1))), totals)

    def flag_feature(self, column: Column, values: Array, background: float) -> Flags:
        """Compare the float32[shared meta-cell] pool means `values` with the cells' `column`.

        A ratio does not count if the difference is under `RESOLVED_PEAK_SHARE` of the highest released mean, or under
        the signal of the fewest contributors that the floors release.
        """
        zero_level, count = min(background, 0), len(self._cell_counts)
        sums, signals = np.zeros(count), np.zeros((count, self._group_count))
        largest = np.full((count, MIN_CONTRIBUTOR_COUNT), zero_level, np.float64)
        contributor_count = _add_column(column, self._codes, background, sums, largest, signals)
        measured = (sums - sum_rows(largest - largest[:, -1:])) / self._cell_counts - zero_level
        released = np.bincount(self._populations, values) / self._metacell_counts - zero_level
        group_signals = sum_rows(signals.T)
        min_signal = MIN_CONTRIBUTOR_COUNT * sum_rows(group_signals[None])[0] / max(contributor_count, 1)
        tolerances = np.maximum(RESOLVED_PEAK_SHARE * released.max(), min_signal / self._cell_counts)
        is_withheld = np.zeros(count, bool)
        if self._has_donor_floor:
            floor = np.minimum(measured, background - zero_level)
            measured = floor + (measured - floor) * self._measure_common_shares(signals)
            # A population without a valid pool must look the same whether no donor or a few express the feature.
            is_withheld = np.bincount(self._populations, values > np.float32(background)) == 0
        lower, upper = np.maximum(np.minimum(measured, released), 0), np.maximum(measured, released)
        is_distorted = (upper > _MAX_RATIO * lower) & (upper - lower > tolerances)
        is_distorted |= self._loses_signal(values, group_signals, background)
        return Flags(bool(is_distorted.any()), is_distorted | is_withheld)
