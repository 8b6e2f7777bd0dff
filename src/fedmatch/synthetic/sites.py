"""Descriptions of synthetic sites. A description determines the site's data."""

from typing import Final, Literal

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.spec import SIDES, Side
from fedmatch.synthetic.panel import IMMUNE_PANEL, TISSUE_PANEL, Panel

PAIRED_SCENARIOS = ("balanced", "shifted", "site-only", "weak", "unequal")
TISSUE_SCENARIOS = ("imaging", "tumour", "carcinoma", "missing-lineage", "one-lineage")
"""The protein site images tissue sections, and the RNA site has other donors."""
SCENARIOS = PAIRED_SCENARIOS + TISSUE_SCENARIOS
DONOR_COLUMN = "donor"
"""The column of `obs` that names each cell's donor."""
GENERATOR_VERSION: Final = 2
MAX_CELL_COUNT = 200_000_000
_UNEQUAL_SIZE_RATIO = 10


class SyntheticSite(msgspec.Struct, frozen=True):
    """One site. Sites with equal `biology_seed` and `scenario` can be matched with each other."""

    side: Side
    cell_count: int
    seed: int
    """Selects the donors, the cells and the measurement noise."""
    biology_seed: int
    """Selects the type proportions, gene programs, link strengths and noise levels."""
    scenario: str = "balanced"
    site_index: int = 0
    """In a paired scenario, the two sides of index 0 measure one cohort. Every other site has a cohort of its own."""
    generator_version: Literal[1, 2] = GENERATOR_VERSION
    """Version 1 has no lineage genes. It is the source of the synthetic datasets that releases up to 0.2.0 stored."""

    def __post_init__(self) -> None:
        if self.side not in SIDES:
            raise InputError(f"unknown side {self.side!r}; expected one of {', '.join(SIDES)}")
        if self.scenario not in SCENARIOS:
            raise InputError(f"unknown scenario {self.scenario!r}; expected one of {', '.join(SCENARIOS)}")
        if not 1 <= self.cell_count <= MAX_CELL_COUNT:
            raise InputError(
                f"the {self.side} site would have {self.cell_count:,} cells; expected 1 to {MAX_CELL_COUNT:,}"
            )


def get_panel(scenario: str) -> Panel:
    return TISSUE_PANEL if scenario in TISSUE_SCENARIOS else IMMUNE_PANEL


def describe_pair(cell_count: int, seed: int, scenario: str) -> tuple[SyntheticSite, SyntheticSite]:
    """Return the protein site and the RNA site that `fedmatch simulate` writes."""
    rna_cell_count = cell_count // _UNEQUAL_SIZE_RATIO if scenario == "unequal" else cell_count
    return (
        SyntheticSite("protein", cell_count, seed, seed, scenario),
        SyntheticSite("rna", rna_cell_count, seed, seed, scenario),
    )
