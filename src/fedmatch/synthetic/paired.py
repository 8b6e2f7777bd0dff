"""The cohorts of the paired scenarios, in which both sides can measure the same cells."""

import math

import numpy as np

from fedmatch.arrays import Array
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.synthetic.biology import create_stream, generate_proportions
from fedmatch.synthetic.cohort import DONOR_COUNT, Cells, Cohort
from fedmatch.synthetic.panel import IMMUNE_PANEL
from fedmatch.synthetic.sampling import compute_exponential
from fedmatch.synthetic.sites import SyntheticSite

_TYPE_COUNT = len(IMMUNE_PANEL.cell_types)
_SITE_ONLY_TYPE_COUNT = 2
_MIN_ID_OFFSET = 10_000_000
"""Separates the ids of the cells that only one side measures."""
_CELLS_PER_FOLLICLE = 2500
_FOLLICLE_SPACING_MICROMETRES = 500
_RADII = np.array([cell_type.radius for cell_type in IMMUNE_PANEL.cell_types])


class PairedCohort(Cohort):
    def __init__(self, site: SyntheticSite) -> None:
        super().__init__(site, f"{site.side}{site.site_index}-" if site.site_index else "")

        # A maximal coupling of the two sides' compositions: each side measures as many of the other's cells as the
        # compositions allow. A donor's first _TYPE_COUNT intervals are common to both sides.
        compositions = {side: self._generate_composition(side) for side in SIDES}
        common = np.minimum(*compositions.values())
        boundaries = np.cumsum(np.hstack([common, compositions[site.side] - common]), axis=1)
        boundaries[boundaries == boundaries[:, -1:]] = 1.0
        self._boundaries = (np.arange(DONOR_COUNT)[:, None] + boundaries).ravel()

        self._row_stride = int(self.stream.derive("stride", site.side).draw_scalar(1, site.cell_count))
        while math.gcd(self._row_stride, site.cell_count) != 1:
            self._row_stride += 1

    def generate_cells(self, start: int, stop: int) -> Cells:
        ids = np.arange(start + 1, stop + 1) * self._row_stride % self.site.cell_count
        positions = self.stream.derive("types").draw_uniform(ids, 1, 0, DONOR_COUNT)[:, 0]
        donors, intervals = np.divmod(np.searchsorted(self._boundaries, positions, side="right"), 2 * _TYPE_COUNT)
        is_unpaired, types = np.divmod(intervals, _TYPE_COUNT)
        id_offset = max(_MIN_ID_OFFSET, self.site.cell_count) * (1 + SIDES.index(self.site.side))
        return Cells(ids + is_unpaired * id_offset, donors, types)

    def generate_coordinates(self, cells: Cells) -> Array:
        """Return positions in micrometres. Types form rings around follicles; each donor is one band of follicles."""
        width = max(1, math.isqrt(self.site.cell_count // _CELLS_PER_FOLLICLE))
        follicles = (cells.donors + self.stream.derive("follicle").draw_uniform(cells.ids, 1)[:, 0]) / DONOR_COUNT
        follicles = (follicles * width * width).astype(np.int64)
        rows, columns = np.divmod(follicles, width)
        centers = np.column_stack([columns + rows % 2 / 2, rows * 0.87]) + 1
        centers += 0.06 * self.stream.derive("center").draw_normal(follicles, 2)
        offsets = self.stream.derive("offset").draw_normal(cells.ids, 4)
        lengths = np.sqrt(offsets[:, 0] * offsets[:, 0] + offsets[:, 1] * offsets[:, 1])
        positions = centers + offsets[:, :2] * (_RADII[cells.types] / lengths)[:, None] + 0.04 * offsets[:, 2:]
        return (positions * _FOLLICLE_SPACING_MICROMETRES).astype(np.float32)

    def _generate_composition(self, side: Side) -> Array:
        """Return the share of each type in each donor's sample for `side`."""
        proportions = generate_proportions(self.site.biology_seed, IMMUNE_PANEL)
        log_ratios = 0.25 * self.stream.derive("donor composition").draw_normal(DONOR_COUNT, _TYPE_COUNT)
        if self.site.site_index:
            log_ratios += 0.15 * self.stream.derive("site composition").draw_normal(1, _TYPE_COUNT)
        if self.site.scenario == "shifted":
            log_ratios += self.stream.derive("shift", side).draw_uniform(1, _TYPE_COUNT, -1.3, 1.3)
        weights = proportions * compute_exponential(log_ratios)
        if self.site.scenario == "site-only":
            order = create_stream(self.site.biology_seed).derive("site-only").draw_permutation(_TYPE_COUNT)
            candidates = order[(proportions[order] > 0.015) & (proportions[order] < 0.08)]
            weights[:, candidates[SIDES.index(side) :: 2][:_SITE_ONLY_TYPE_COUNT]] = 0.0
        return weights / weights.sum(axis=1, keepdims=True)
