"""The rules of preparation by release. A lost dataset regains its digest only under the rules that prepared it."""

from enum import IntEnum

from fedmatch.datasets.options import PrepareOptions


class Rules(IntEnum):
    RELEASE_0_3 = 3
    RELEASE_0_4 = 4
    """Adds the strict floors, and the unit of small genes."""
    RELEASE_0_5 = 5
    """Adds mixed, local and admixed lineages, the sample, the approximate search of landmarks, and equal weights."""
    RELEASE_0_6 = 6
    """Under a donor floor, keeps each pool within one lineage and lowers the weight of a dominant donor.

    Orders the cells outside the sample by their hashes. Calls lineages in any unit of genes, and despite the noise.
    """
    CURRENT = RELEASE_0_6

    def has_strict_floors(self, options: PrepareOptions) -> bool:
        return self >= Rules.RELEASE_0_4 and options.min_metacell_donors > 1
