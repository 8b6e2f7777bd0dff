"""The privacy floors of a dataset. journal/prepare-floors.md has the reason for each value."""

from typing import NamedTuple

import msgspec
import numpy as np

from fedmatch.arrays import Array
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.protocol.spec import Side

MIN_CONTRIBUTOR_COUNT = 3
"""With two contributors, whoever knows one cell's value can subtract it and get the other's."""
MAX_SHIFTED_BACKGROUND = 0.5
"""A nonzero background below this can be a zero count that centring or a batch correction has shifted."""
RESOLVED_PEAK_SHARE = 0.1
"""Released means do not resolve differences under this share of a feature's highest population mean."""


class Floors(msgspec.Struct, frozen=True):
    """What every value that leaves a site rests on, at least."""

    min_cell_count: int
    """Distinct non-empty cells in a meta-cell."""
    min_donor_count: int
    """Donors in a meta-cell, and among the contributors to a feature's mean. With 1, no rule on donors applies."""


class PooledFeatures(NamedTuple):
    """What the contributor floor leaves of some features. Each array has a row for each."""

    values: Array
    """float32[feature, shared meta-cell]: the pool means."""
    deviations: Array
    """float32: the standard deviation of the shared cells' capped values, with the background for suppressed ones."""
    is_suppressed: Array
    is_omitted: Array
    """bool[feature] and bool[feature, shared population]: the fields of `distortion.Flags`."""


class LineageFloor(msgspec.Struct, frozen=True):
    """The lineages with cells that have no similar cells of enough other donors."""

    mixed: tuple[str, ...] = ()
    """The lineages whose cells are shared without their donors' means. `mixed[i]` is cluster `i` of the noise."""
    local: tuple[str, ...] = ()
    """No run matches a cell to these lineages."""

    def describe_local_lineages(self, mixes_lineages: bool) -> str:
        """Return the cause and the remedy, for the steward."""
        remedy = "To mix them, set mix_lineages = true in the policy, and prepare the dataset again"
        return (
            f"the donor floor keeps these lineages local, because too few donors have similar cells: "
            f"{', '.join(self.local)}. A partner's cells of them stay unmatched. "
            + ("Cells of more donors would help" if mixes_lineages else remedy)
        )


def get_max_local_share(side: Side, lineage: str) -> float:
    """Return the share of the cells of `lineage` that may lack similar donors while the others represent it.

    In RNA, normal epithelium is shared beside the patients' carcinomas, and would be matched to the partner's.
    """
    return 0.25 if (side, lineage) == ("rna", "epithelial") else 0.75


@compile_kernel
def compute_donor_limit(cell_count: int, min_donor_count: int) -> int:
    """Return the most cells that one donor may have in a group of `cell_count` cells.

    From a floor of 3 on, no donor has the majority. Two donors would have to be exactly equal, so they get two thirds.
    """
    return cell_count if min_donor_count == 1 else cell_count * 2 // min(min_donor_count + 1, 4)


@compile_kernel
def meets_floors(donors: Array, min_cell_count: int, min_donor_count: int) -> bool:
    """Return whether a group of cells, given as their non-negative `donors`, may be described by a shared value."""
    if len(donors) < max(min_cell_count, 1):
        return False
    counts = np.bincount(donors)
    limit = compute_donor_limit(len(donors), min_donor_count)
    return bool(np.count_nonzero(counts) >= min_donor_count and counts.max() <= limit)
