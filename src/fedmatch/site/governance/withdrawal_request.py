"""What the steward asks a withdrawal to do, and what it reports."""

from dataclasses import dataclass, field
from typing import NamedTuple

from fedmatch.site.storage.tombstones import UndecidedSearch


class WithdrawalRequest(NamedTuple):
    dataset_name: str
    donor: str
    donor_column: str
    digest: str = ""
    """The version of the dataset in which `donor` is looked up first. Release 0.3.0 stored none."""
    is_repetition: bool = False
    """Whether the site has carried it out before, and has lost its tombstones."""


@dataclass
class WithdrawalScope:
    datasets: dict[str, tuple[str, int]] = field(default_factory=dict)
    """By digest, the name of each dataset with cells of the donor, and their number."""
    notes: list[str] = field(default_factory=list)
    """What the steward has to know about datasets that were left unchanged."""
    unsearched_digests: list[str] = field(default_factory=list)
    undecided_searches: list[UndecidedSearch] = field(default_factory=list)
    decided_digests: list[str] = field(default_factory=list)
    """The datasets of which the steward has stated that they have no cell of the donor left."""
