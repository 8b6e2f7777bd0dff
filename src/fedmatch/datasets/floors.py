"""The privacy floors of a dataset. journal/prepare-floors.md has the reason for each value."""

import msgspec

MIN_CONTRIBUTOR_COUNT = 3
"""With two contributors, whoever knows one cell's value can subtract it and get the other's."""


class Floors(msgspec.Struct, frozen=True):
    """What every value that leaves a site rests on, at least."""

    min_cell_count: int
    """Distinct non-empty cells in a meta-cell."""
    min_donor_count: int
    """Donors in a meta-cell, and among the contributors to a feature's mean. With 1, no rule on donors applies."""

    @property
    def donor_ratio(self) -> int:
        """A donor has at most this many cells of a shared meta-cell for each cell of the others; 0 means no limit.

        From a floor of 3 on, no donor has the majority. Two donors would have to be exactly equal, so they get 2.
        """
        return {1: 0, 2: 2}.get(self.min_donor_count, 1)
