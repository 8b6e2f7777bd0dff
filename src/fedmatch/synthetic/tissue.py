"""The cohorts of the tissue scenarios. Cells lie on a lattice, so that a cell's id determines its neighbours."""

import math

import numpy as np

from fedmatch.arrays import Array
from fedmatch.synthetic.biology import generate_proportions
from fedmatch.synthetic.cohort import DONOR_COUNT, Cells, Cohort
from fedmatch.synthetic.panel import TISSUE_PANEL, get_lineage
from fedmatch.synthetic.sampling import compute_exponential
from fedmatch.synthetic.sites import SyntheticSite

IMAGES_PER_DONOR = 3
IMAGE_COUNT = DONOR_COUNT * IMAGES_PER_DONOR
_LINEAGES = np.array([get_lineage(cell_type) for cell_type in TISSUE_PANEL.cell_types])
LINEAGE_STARTS = np.array([np.flatnonzero(lineage == _LINEAGES)[0] for lineage in _LINEAGES])
_LINEAGE_STOPS = np.array([np.flatnonzero(lineage == _LINEAGES)[-1] + 1 for lineage in _LINEAGES])
_ABSENT_LINEAGES = {
    ("missing-lineage", "protein"): ("B",),
    ("missing-lineage", "rna"): ("myeloid",),
    ("one-lineage", "protein"): ("NK", "B", "myeloid", "stroma"),
}
_TUMOUR_SHARES = {"protein": (0.3, 0.8), "rna": (0.05, 0.3)}
"""The range over donors. Dissociation loses epithelial cells."""
_CARCINOMA_IMAGE_COUNTS = {"protein": (6, 5, 4, 3, 2, 2, 1, 1), "rna": (10, 7, 5, 2)}
_CARCINOMA_SHARES = {"protein": (0.3, 0.8), "rna": (0.1, 0.7)}
_NORMAL_EPITHELIUM_SHARE = 0.06
"""A share of the cells of a `carcinoma` sample that are not epithelial."""
_PATCH_WIDTH = 6
_PATCH_COHERENCE = 0.7
"""The probability that a cell takes the lineage of its patch, instead of any."""
_CELL_SPACING_MICROMETRES = 10
_IMAGE_GAP_CELLS = 5


class TissueCohort(Cohort):
    """Rows are in the order of the images, as in an export; a cell's id is its row."""

    def __init__(self, site: SyntheticSite) -> None:
        super().__init__(site, f"{site.side}{site.site_index or ''}-")
        self._image_size = -(-site.cell_count // IMAGE_COUNT)
        self._width = math.isqrt(self._image_size - 1) + 1
        image_counts = (IMAGES_PER_DONOR,) * DONOR_COUNT
        if site.scenario == "carcinoma":
            image_counts = _CARCINOMA_IMAGE_COUNTS[site.side]
        self.donor_count = len(image_counts)
        self._image_donors = np.repeat(np.arange(self.donor_count), image_counts)
        totals = np.cumsum(self._generate_weights(), axis=1)
        self._boundaries = np.hstack([np.zeros((DONOR_COUNT, 1)), totals / totals[:, -1:]])

    def generate_cells(self, start: int, stop: int) -> Cells:
        return self._create_cells(np.arange(start, stop))

    def get_images(self, ids: Array) -> Array:
        return ids // self._image_size

    def generate_neighbors(self, cells: Cells) -> list[Cells]:
        """Return the four adjacent cells of each cell. An image wraps around at its edges."""
        images, positions = np.divmod(cells.ids, self._image_size)
        steps = (-self._width, -1, 1, self._width)
        return [self._create_cells(images * self._image_size + (positions + step) % self._image_size) for step in steps]

    def generate_coordinates(self, cells: Cells) -> Array:
        """Return positions in micrometres. The images lie in columns of `IMAGES_PER_DONOR`."""
        images, positions = np.divmod(cells.ids, self._image_size)
        corners = np.column_stack(np.divmod(images, IMAGES_PER_DONOR)) * (self._width + _IMAGE_GAP_CELLS)
        offsets = np.column_stack(np.divmod(positions, self._width)) + self.stream.derive("offset").draw_uniform(
            cells.ids, 2, 0.3, 0.7
        )
        return ((corners + offsets) * _CELL_SPACING_MICROMETRES).astype(np.float32)

    def _create_cells(self, ids: Array) -> Cells:
        images, positions = np.divmod(ids, self._image_size)
        donors, (rows, columns) = self._image_donors[images], np.divmod(positions, self._width)
        patches = (
            images * self._image_size + (rows - rows % _PATCH_WIDTH) * self._width + columns - columns % _PATCH_WIDTH
        )
        patch_types = self._find_types(donors, self.stream.derive("patch").draw_uniform(patches, 1)[:, 0])
        choices, quantiles = self.stream.derive("types").draw_uniform(ids, 2).T
        low, high = (self._boundaries[donors, limits[patch_types]] for limits in (LINEAGE_STARTS, _LINEAGE_STOPS))
        quantiles = np.where(choices < _PATCH_COHERENCE, low + quantiles * (high - low), quantiles)
        return Cells(ids, donors, self._find_types(donors, quantiles))

    def _find_types(self, donors: Array, quantiles: Array) -> Array:
        return np.count_nonzero(self._boundaries[donors, 1:-1] <= quantiles[:, None], axis=1)

    def _generate_weights(self) -> Array:
        """Return the relative frequency of each type in each donor's sample."""
        site, type_count = self.site, len(_LINEAGES)
        log_ratios = 0.3 * self.stream.derive("donor composition").draw_normal(DONOR_COUNT, type_count)
        deviations = self.stream.derive("donor lineages").draw_normal(DONOR_COUNT, type_count)[:, LINEAGE_STARTS]
        log_ratios += (0.8 if site.scenario == "carcinoma" else 0.4) * deviations
        log_ratios += 0.5 * self.stream.derive("site lineages").draw_normal(1, type_count)[:, LINEAGE_STARTS]
        weights = generate_proportions(site.biology_seed, TISSUE_PANEL) * compute_exponential(log_ratios)
        weights[:, np.isin(_LINEAGES, ["epithelium", *_ABSENT_LINEAGES.get((site.scenario, site.side), ())])] = 0.0
        totals = np.cumsum(weights, axis=1)[:, -1]
        if site.scenario in ("tumour", "carcinoma"):
            limits = (_TUMOUR_SHARES if site.scenario == "tumour" else _CARCINOMA_SHARES)[site.side]
            shares = self.stream.derive("tumour shares").draw_uniform(DONOR_COUNT, 1, *limits)[:, 0]
            weights[:, TISSUE_PANEL.type_names.index("Tumour")] = totals * shares / (1 - shares)
        if (site.scenario, site.side) == ("carcinoma", "rna"):
            weights[:, TISSUE_PANEL.type_names.index("Normal epithelium")] = _NORMAL_EPITHELIUM_SHARE * totals
        return weights
