"""The cells of a site: their ids, donors, types and positions in the tissue."""

from abc import ABC, abstractmethod
from dataclasses import dataclass

from fedmatch.arrays import Array
from fedmatch.synthetic.sampling import RandomStream
from fedmatch.synthetic.sites import SyntheticSite

DONOR_COUNT = 8


@dataclass(frozen=True)
class Cells:
    ids: Array
    """Equal ids within a cohort denote the same cell."""
    donors: Array
    types: Array


class Cohort(ABC):
    """The donors of a site, and the cell in each row of its matrix. `name` is the prefix of their names."""

    def __init__(self, site: SyntheticSite, name: str) -> None:
        self.site = site
        self.name = name
        self.donor_count = DONOR_COUNT
        self.stream = RandomStream(f"cohort/{site.biology_seed}/{site.seed}/{name}")

    @abstractmethod
    def generate_cells(self, start: int, stop: int) -> Cells:
        """Return the cells in the rows from `start` to `stop`."""

    @abstractmethod
    def generate_coordinates(self, cells: Cells) -> Array:
        """Return float32 positions in micrometres."""

    def format_names(self, cells: Cells) -> list[str]:
        return [f"{self.name}cell-{cell_id:08d}" for cell_id in cells.ids.tolist()]
