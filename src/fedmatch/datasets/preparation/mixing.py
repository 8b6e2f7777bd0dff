"""The donor floor: meta-cells that mix donors by construction, and the cells that no such meta-cell can hold.

The cells are first split into regions of a few meta-cells. A region in which too few cells could be mixed belongs to a
population of one or two donors and stays local, as do the surplus cells of a dominating donor. The other cells are
dealt to the region's meta-cells donor by donor. See journal/prepare-donors.md.
"""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors, compute_donor_limit
from fedmatch.datasets.preparation.blocks import compute_offsets
from fedmatch.datasets.preparation.graph import DonorPenalty
from fedmatch.datasets.preparation.partition import (
    Partition,
    fit_hyperplane,
    partition_cells,
    project_point,
    select_smallest,
)
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.kernels import compile_kernel

METACELLS_PER_REGION = 6
_MIN_MIXED_SHARE = 0.5
"""A region stays local if the share of its cells that can be mixed is below this fraction of the whole dataset's."""


class Regions(NamedTuple):
    partition: Partition
    metacell_counts: Array
    """The most meta-cells within the floors that each region forms; 0 if it stays local."""


class _Runs(NamedTuple):
    """The cells, sorted by region and then by donor. A run holds one donor's cells in one region."""

    cells: Array
    offsets: Array
    """The boundaries of the runs in `cells`."""
    region_offsets: Array
    """The boundaries of the regions in the runs."""


@compile_kernel
def _count_mixed_cells(run_sizes: Array, max_run_size: int) -> int:
    total = 0
    for size in run_sizes:
        total += min(size, max_run_size)
    return total


@compile_kernel
def _count_metacells(run_sizes: Array, region_offsets: Array, min_size: int, min_donor_count: int) -> Array:
    """Return the most meta-cells within the floors that each region can form."""
    counts = np.zeros(len(region_offsets) - 1, np.int64)
    donor_limit = compute_donor_limit(min_size, min_donor_count)
    for region in range(len(counts)):
        sizes, count = run_sizes[region_offsets[region] : region_offsets[region + 1]], 1
        while (
            _count_mixed_cells(sizes, count * donor_limit) >= count * min_size
            and _count_mixed_cells(sizes, count) >= count * min_donor_count
        ):
            count += 1
        counts[region] = count - 1
    return counts


@compile_kernel
def _move_distant_cells(points: Array, region_cells: Array, start: int, stop: int, kept_count: int) -> None:
    """Reorder `region_cells[start:stop]` so that the `kept_count` nearest to the region's other cells come first."""
    center, cells = np.zeros(points.shape[1], np.int64), region_cells[start:stop]
    for index in range(len(region_cells)):
        if not start <= index < stop:
            for column in range(points.shape[1]):
                center[column] += points[region_cells[index], column]
    distances = np.zeros(len(cells), np.int64)
    for column in range(points.shape[1]):
        mean = center[column] // (len(region_cells) - len(cells))
        for index in range(len(cells)):
            difference = points[cells[index], column] - mean
            distances[index] += difference * difference
    select_smallest(distances, cells, kept_count)


@compile_kernel
def _deal_cells(points: Array, runs: _Runs, metacell_offsets: Array, min_donor_count: int, metacells: Array) -> None:
    """Write the meta-cell of each mixed cell. Dealing in turn spreads every donor evenly over a region's meta-cells."""
    direction, sums = np.empty(points.shape[1], np.int16), np.empty((2, points.shape[1]), np.int64)
    for region in range(len(metacell_offsets) - 1):
        count = metacell_offsets[region + 1] - metacell_offsets[region]
        if count == 0:
            continue
        offsets = runs.offsets[runs.region_offsets[region] : runs.region_offsets[region + 1] + 1]
        cells, run_sizes = runs.cells[offsets[0] : offsets[-1]], offsets[1:] - offsets[:-1]
        size = len(cells) // count
        while _count_mixed_cells(run_sizes, count * compute_donor_limit(size, min_donor_count)) < count * size:
            size -= 1
        max_run_size, dealt_count = count * compute_donor_limit(size, min_donor_count), 0
        fit_hyperplane(points, cells, direction, sums)
        keys = np.empty(len(cells), np.int64)
        # Runs that cannot reach every meta-cell are dealt last and consecutively, so that they complement each other.
        for step in range(2 * len(run_sizes)):
            run = step % len(run_sizes)
            if (run_sizes[run] >= count) != (step < len(run_sizes)):
                continue
            start, kept_count = offsets[run] - offsets[0], min(run_sizes[run], max_run_size)
            stop = start + kept_count
            if kept_count < run_sizes[run]:
                _move_distant_cells(points, cells, start, start + run_sizes[run], kept_count)
            for index in range(start, stop):
                keys[index] = project_point(points, cells[index], direction)
            for metacell in range(count):
                share = kept_count // count + ((metacell - dealt_count) % count < kept_count % count)
                if start + share < stop:
                    select_smallest(keys[start:stop], cells[start:stop], share)
                for index in range(start, start + share):
                    metacells[cells[index]] = metacell_offsets[region] + metacell
                start += share
            dealt_count += kept_count


def _find_runs(regions: Partition, donors: Array) -> _Runs:
    keys = regions.get_metacells(len(donors)).astype(np.int64) << 32 | donors
    cells = np.argsort(keys, kind="stable").astype(np.int32)
    offsets = np.append(np.flatnonzero(np.diff(keys[cells], prepend=-1)), len(cells))
    return _Runs(cells, offsets, np.searchsorted(offsets, regions.offsets))


def compute_donor_penalty(donors: Array, min_donor_count: int) -> DonorPenalty:
    """Return the preference for other donors' cells that makes denoising remove donor effects, not sharpen them.

    It also blurs types whose donors differ, so it is strong only if the floor needs nearly every donor.
    """
    effective_donor_count = len(donors) ** 2 / int(np.square(np.bincount(donors)).sum())
    ratio = min(1.0, min_donor_count / effective_donor_count) if min_donor_count > 1 else 0.0
    return DonorPenalty(ratio * ratio, donors)


def count_possible_metacells(donors: Array, floors: Floors) -> int:
    """Return the most meta-cells within `floors` that cells with these `donors` can form, whatever their types."""
    sizes, min_size = np.bincount(donors), max(floors.min_cell_count, floors.min_donor_count)
    return int(_count_metacells(sizes, np.array([0, len(sizes)]), min_size, floors.min_donor_count)[0])


def _count_region_metacells(partition: Partition, donors: Array, floors: Floors) -> Array:
    runs, min_size = _find_runs(partition, donors), max(floors.min_cell_count, floors.min_donor_count)
    return _count_metacells(np.diff(runs.offsets), runs.region_offsets, min_size, floors.min_donor_count)


def find_regions(points: Array, donors: Array, max_metacell_count: int, floors: Floors, workers: Workers) -> Regions:
    """Split the rows of the int16 `points` into regions of similar cells."""
    min_size = max(floors.min_cell_count, floors.min_donor_count)
    mixed_share = count_possible_metacells(donors, floors) * min_size / len(donors)
    metacell_count = min(max_metacell_count, len(donors) // min_size)
    leaf_count = int(METACELLS_PER_REGION / mixed_share) if mixed_share else metacell_count
    partition = partition_cells(points, metacell_count, min_size, workers, leaf_count)
    counts = _count_region_metacells(partition, donors, floors)
    counts[counts * min_size < _MIN_MIXED_SHARE * mixed_share * np.diff(partition.offsets)] = 0
    return Regions(partition, counts)


def create_regions(cell_regions: Array, is_shared: Array, donors: Array, floors: Floors) -> Regions:
    """Return the non-empty regions, in their order. `is_shared` says for each region whether it may form meta-cells."""
    sizes = np.bincount(cell_regions, minlength=len(is_shared))
    partition = Partition(np.argsort(cell_regions, kind="stable").astype(np.int32), compute_offsets(sizes[sizes > 0]))
    return Regions(partition, _count_region_metacells(partition, donors, floors) * is_shared[sizes > 0])


def mix_donors(points: Array, donors: Array, regions: Regions, max_metacell_count: int, floors: Floors) -> Partition:
    """Return meta-cells within `floors`, in the order of their `regions`; the rows that it omits stay local."""
    counts = regions.metacell_counts
    # The limit applies to the shared meta-cells alone, or their number would reveal the number of local cells.
    if counts.sum() > max_metacell_count:
        is_shared = counts > 0
        extra_offsets = compute_offsets(counts - is_shared)
        counts = is_shared + np.diff(extra_offsets * (max_metacell_count - is_shared.sum()) // extra_offsets[-1])
    metacells = np.full(len(donors), -1, np.int32)
    runs = _find_runs(regions.partition, donors)
    _deal_cells(points, runs, compute_offsets(counts), floors.min_donor_count, metacells)
    order = np.argsort(metacells, kind="stable")[np.count_nonzero(metacells < 0) :].astype(np.int32)
    return Partition(order, compute_offsets(np.bincount(metacells[order])))
