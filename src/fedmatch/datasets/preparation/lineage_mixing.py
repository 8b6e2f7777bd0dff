"""The cells of a lineage that have no similar cells of enough donors, such as the carcinomas of several patients.

Mixing removes each donor's mean from them and gives every region the same shares of donors, so the differences between
its meta-cells hold no difference between donors. If much of a lineage is neither shared nor mixed, the rest would
misrepresent it, so all of it stays local. See journal/prepare-lineage-mixing.md.
"""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.floors import Floors, LineageFloor, get_max_local_share
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.blocks import compute_offsets, split_range
from fedmatch.datasets.preparation.mixing import METACELLS_PER_REGION, Regions, count_possible_metacells, create_regions
from fedmatch.datasets.preparation.partition import Partition, compute_centroids, fit_hyperplane, project_point
from fedmatch.lineages.names import LINEAGES
from fedmatch.numerics.kernels import compile_kernel

_MIN_DONOR_COUNT = 3
"""This minimum also applies under a floor of 2: the mean of two patients' clones describes each of them."""
_MAX_DONOR_SHARE = 0.4
"""A donor's largest share. At the floor's limit of a half, one donor often dominates the cells that vote on a label."""
_MIN_MIXED_SHARE = 0.05
"""The least mixed share of a lineage's cells.

Fewer are one or two patients' clones with a few stray cells of other donors.
"""
_MAX_FIT_CELLS = 511
_CELLS_PER_CHUNK = 2**14


class LineagePlan(NamedTuple):
    outcome: LineageFloor
    cell_groups: Array
    """int8[cell]: the index in `outcome.mixed` of the lineage within which the cell's donor is centred, or -1."""


def create_empty_plan(cell_count: int) -> LineagePlan:
    return LineagePlan(LineageFloor(), np.full(cell_count, -1, np.int8))


def _group_by_donor(cells: Array, donors: Array) -> Partition:
    """Return a group for each donor of `cells`, in which they keep their order."""
    sizes = np.bincount(donors[cells])
    return Partition(
        cells[np.argsort(donors[cells], kind="stable")].astype(np.int32), compute_offsets(sizes[sizes > 0])
    )


def _get_ranks(groups: Partition) -> Array:
    """Return the index of each element of `groups.order` within its group."""
    return np.arange(len(groups.order)) - np.repeat(groups.offsets[:-1], np.diff(groups.offsets))


def _subtract_rows(points: Array, offsets: Array) -> Array:
    return np.rint(np.clip(points - offsets, -32767, 32767)).astype(np.int16)


def center_donors(points: Array, cell_groups: Array, donors: Array) -> Array:
    """In each of `cell_groups`, move every donor's int16 `points` in place to a mean in which none has over a third.

    Return float64[group, donor, column]: what has been subtracted.
    """
    all_offsets = np.zeros((cell_groups.max() + 1, donors.max() + 1, points.shape[1]))
    for group in range(len(all_offsets)):
        by_donor = _group_by_donor(np.flatnonzero(cell_groups == group), donors)
        sizes, means = np.diff(by_donor.offsets), np.rint(compute_centroids(points, by_donor)).astype(np.int64)
        weights = np.minimum(sizes, np.sort(sizes)[-_MIN_DONOR_COUNT])
        offsets = means - weights @ means // weights.sum()
        all_offsets[group, donors[by_donor.order[by_donor.offsets[:-1]]]] = offsets
        for cells, offset in zip(np.split(by_donor.order, by_donor.offsets[1:-1]), offsets, strict=True):
            for chunk in split_range(len(cells), _CELLS_PER_CHUNK):
                points[cells[chunk]] = _subtract_rows(points[cells[chunk]], offset)
    return all_offsets


def _find_mixable_cells(cells: Array, donors: Array, floors: Floors) -> Array:
    """Return those of `cells` whose donor has a meta-cell's worth of them; none if too few donors have."""
    is_counted = np.bincount(donors[cells]) >= floors.min_cell_count
    has_donors = np.count_nonzero(is_counted) >= max(floors.min_donor_count, _MIN_DONOR_COUNT)
    return cells[is_counted[donors[cells]] & has_donors]


def _drop_surplus(cells: Array, donors: Array) -> Array:
    """Return the most of `cells`, which are in pseudorandom order, of which no donor has over `_MAX_DONOR_SHARE`."""
    by_donor = _group_by_donor(cells, donors)
    ranks = _get_ranks(by_donor)
    totals = np.cumsum(np.bincount(ranks))
    limit = np.count_nonzero(np.arange(1, len(totals) + 1) <= _MAX_DONOR_SHARE * totals)
    return np.sort(by_donor.order[ranks < limit])


@compile_kernel
def _project_cells(points: Array, cells: Array, direction: Array) -> Array:
    keys = np.empty(len(cells), np.int64)
    for index in range(len(cells)):
        keys[index] = project_point(points, cells[index], direction)
    return keys


def _fit_direction(points: Array, by_donor: Partition) -> Array:
    """Return the normal of a 2-means boundary of the cells' differences from their donors' means."""
    indices = np.arange(0, len(by_donor.order), len(by_donor.order) // _MAX_FIT_CELLS + 1)
    means = compute_centroids(points, by_donor)[np.searchsorted(by_donor.offsets, indices, side="right") - 1]
    residuals = _subtract_rows(points[by_donor.order[indices]], means)
    direction, sums = np.empty(points.shape[1], np.int16), np.empty((2, points.shape[1]), np.int64)
    fit_hyperplane(residuals, np.arange(len(indices), dtype=np.int32), direction, sums)
    return direction


def split_stratified(points: Array, cells: Array, donors: Array, max_size: int) -> Iterator[Array]:
    """Yield regions of up to `max_size` of the ascending `cells`. Every split halves each donor's cells."""
    if len(cells) <= max_size:
        yield cells
        return
    by_donor = _group_by_donor(cells, donors)
    keys, sizes = _project_cells(points, by_donor.order, _fit_direction(points, by_donor)), np.diff(by_donor.offsets)
    order = np.lexsort((keys, donors[by_donor.order]))
    quantiles = (_get_ranks(by_donor) + 0.5) / np.repeat(sizes, sizes)
    for half in np.array_split(by_donor.order[order[np.lexsort((keys[order], quantiles))]], 2):
        yield from split_stratified(points, np.sort(half), donors, max_size)


def plan_lineages(
    points: Array, donors: Array, regions: Regions, region_lineages: Array, options: PrepareOptions
) -> tuple[Regions, LineagePlan]:
    """Return `regions` with those of the mixed lineages last, and without a meta-cell in the local lineages.

    `region_lineages` has indices into `CALL_NAMES`. The donors of a mixed lineage are centred in `points`.
    """
    floors, cell_groups = options.floors, create_empty_plan(len(donors)).cell_groups
    cell_regions, is_shared = regions.partition.get_metacells(len(donors)), regions.metacell_counts > 0
    lineages, is_local = region_lineages[cell_regions], ~is_shared[cell_regions]
    mixed: list[str] = []
    local, selections = [], []
    for index, lineage in enumerate(LINEAGES):
        cell_count, cells = np.count_nonzero(lineages == index), np.flatnonzero(is_local & (lineages == index))
        mixable = _find_mixable_cells(cells, donors, floors) if options.mixes_lineages else cells[:0]
        if len(selected := _drop_surplus(mixable, donors)) > _MIN_MIXED_SHARE * cell_count:
            cell_groups[mixable] = len(mixed)
            mixed.append(lineage)
            selections.append(selected)
        elif len(cells) > get_max_local_share(options.side, lineage) * cell_count:
            is_shared[region_lineages == index] = False
            local.append(lineage)
    center_donors(points, cell_groups, donors)
    region_count = len(is_shared)
    for cells in selections:
        metacell_size = len(cells) // count_possible_metacells(donors[cells], floors)
        max_size = METACELLS_PER_REGION * max(metacell_size, len(donors) // options.metacell_count)
        for region in split_stratified(points, cells, donors, max_size):
            cell_regions[region], region_count = region_count, region_count + 1
    is_shared = np.append(is_shared, np.ones(region_count - len(is_shared), bool))
    plan = LineagePlan(LineageFloor(tuple(mixed), tuple(local)), cell_groups)
    return create_regions(cell_regions, is_shared, donors, floors), plan
