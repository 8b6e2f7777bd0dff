"""The options of `prepare_dataset`."""

import msgspec

from fedmatch.datasets.floors import Floors
from fedmatch.datasets.sources.base import SourceOptions, ValueScale
from fedmatch.errors import InputError
from fedmatch.lineages.names import normalize_lineages
from fedmatch.protocol.spec import Side

MIN_METACELL_COUNT = 20
DEFAULT_METACELL_COUNT = 60_000
MAX_METACELL_COUNT = 1_000_000
"""The limit of the assignment solver. A summary of that many meta-cells also fits into one message."""


class PrepareOptions(msgspec.Struct, frozen=True):
    side: Side
    metacell_count: int = DEFAULT_METACELL_COUNT
    """Upper limit of the shared meta-cells; the floors on cells and donors can lower the actual count."""
    min_metacell_size: int = 10
    min_metacell_donors: int = 1
    donor_column: str | None = None
    value_scale: ValueScale | None = None
    """None requires metadata or values that prove the scale."""
    extra_genes: tuple[str, ...] = ()
    """Genes to keep linkable in addition to those of the built-in link table."""
    source: SourceOptions = SourceOptions()
    correct_donors: bool | None = None
    """Remove each donor's offset from the components. None does so if donors are known, and a donor floor always."""
    lineages: tuple[str, ...] | None = None
    """The lineages that the source contains. Empty for tissue outside the tables, and None without a declaration."""
    is_uncorrected: bool = False
    """The declaration that genes with negative values or without zeros are not batch-corrected, for a donor floor."""
    mixes_lineages: bool = False
    """Whether a lineage whose cells differ between donors is mixed to meet the donor floor, instead of kept local."""

    def __post_init__(self) -> None:
        minima = {"metacell_count": MIN_METACELL_COUNT, "min_metacell_size": 2, "min_metacell_donors": 1}
        for name, minimum in minima.items():
            if getattr(self, name) < minimum:
                raise InputError(f"{name} must be at least {minimum}, got {getattr(self, name)}")
        if self.min_metacell_donors > 1 and self.donor_column is None:
            raise InputError(f"min_metacell_donors={self.min_metacell_donors} requires donor_column")
        if self.correct_donors and self.donor_column is None:
            raise InputError("correct_donors requires donor_column")
        normalize_lineages(self.lineages or ())

    @property
    def floors(self) -> Floors:
        return Floors(self.min_metacell_size, self.min_metacell_donors)

    @property
    def removes_donor_offsets(self) -> bool:
        return self.min_metacell_donors > 1 or (self.donor_column is not None and self.correct_donors is not False)

    def check_limits(self) -> None:
        """Raise InputError if no run could use the dataset. Stored options of format version 1 may exceed this."""
        if self.metacell_count > MAX_METACELL_COUNT:
            raise InputError(f"metacell_count must be at most {MAX_METACELL_COUNT}, got {self.metacell_count}")
