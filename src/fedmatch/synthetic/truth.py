"""The planted truth of a synthetic site."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import normalize_lineages
from fedmatch.synthetic.cohort import Cohort
from fedmatch.synthetic.paired import PairedCohort
from fedmatch.synthetic.panel import TISSUE_PANEL, get_declared_lineage
from fedmatch.synthetic.sites import TISSUE_SCENARIOS, SyntheticSite, get_panel
from fedmatch.synthetic.tissue import TissueCohort

TYPE_NAMES = TISSUE_PANEL.type_names
"""The types of all scenarios."""
_BLOCK_SIZE = 2**16


def create_cohort(site: SyntheticSite) -> Cohort:
    return TissueCohort(site) if site.scenario in TISSUE_SCENARIOS else PairedCohort(site)


def generate_labels(site: SyntheticSite) -> Array:
    """Return each cell's index into `TYPE_NAMES`, in input order."""
    cohort, starts = create_cohort(site), range(0, site.cell_count, _BLOCK_SIZE)
    blocks = (cohort.generate_cells(start, min(start + _BLOCK_SIZE, site.cell_count)) for start in starts)
    return np.concatenate([cells.types for cells in blocks], dtype=np.int32)


def list_lineages(site: SyntheticSite) -> tuple[str, ...]:
    """Return the lineages of the cells of `site`, as its steward would declare them."""
    type_indices = np.unique(generate_labels(site))
    return normalize_lineages([get_declared_lineage(TISSUE_PANEL.cell_types[index]) for index in type_indices])


def get_links(scenario: str = "balanced") -> list[tuple[str, str]]:
    """Return the (protein, gene) links. They are the same in every biology; their strengths are not."""
    return list(get_panel(scenario).links)
