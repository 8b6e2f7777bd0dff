"""The planted truth of a synthetic site."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.synthetic.cohort import Cohort
from fedmatch.synthetic.panel import LINKS, TYPE_NAMES
from fedmatch.synthetic.sites import SyntheticSite

__all__ = ["TYPE_NAMES", "generate_labels", "get_links"]


def generate_labels(site: SyntheticSite) -> Array:
    """Return each cell's index into `TYPE_NAMES`, in input order."""
    return Cohort(site).generate_cells(0, site.cell_count).types.astype(np.int32)


def get_links() -> list[tuple[str, str]]:
    """Return the (protein, gene) links. They are the same in every biology; their strengths are not."""
    return list(LINKS)
