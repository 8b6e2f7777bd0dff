"""What the final report says about the meta-cells that take part in a run but have no counterpart."""

from collections.abc import Sequence
from typing import NamedTuple

from fedmatch.lineages.overlap import read_overlap
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, RoundReport, Side, Spec

_MAX_UNMATCHED_SHARE = 0.1


class UnmatchedShares(NamedTuple):
    """Shares of the meta-cells that a site's filter selects, or of all without a filter.

    Those of every lineage count.
    """

    unsupported: float
    excluded: float
    """The share of the meta-cells whose counterpart the partner's filter excludes."""
    left_out: float
    """The share of the meta-cells without a common lineage. `Overlap.describe_exclusions` describes them."""


def read_unmatched_shares(reports: Sequence[RoundReport]) -> dict[Side, UnmatchedShares]:
    """Return nothing unless the last of `reports` is that of a matching of algorithm version 4 or later."""
    metrics = reports[-1].metrics if reports and reports[-1].failure is None else {}
    overlap, shares = read_overlap(metrics), {}
    for side in SIDES:
        if counts := metrics.get(f"{side}_unmatched_counts"):
            left_out = min(sum(overlap.get_excluded_shares(side).values()), 1) if overlap else 0
            unit = (1 - left_out) / counts[0]  # The counts omit what the run has left out.
            shares[side] = UnmatchedShares(unit * counts[1], unit * counts[2], left_out)
    return shares


def has_unmatched_selection(spec: Spec, reports: Sequence[RoundReport]) -> bool:
    """Return whether over a tenth of the meta-cells that a filter selects have no counterpart or no common lineage."""
    shares = read_unmatched_shares(reports)
    return any(sum(shares[side]) > _MAX_UNMATCHED_SHARE for side in shares if spec.get_filter(side))


def describe_unmatched_populations(spec: Spec, reports: Sequence[RoundReport]) -> tuple[str, ...]:
    """Return a phrase for each site and cause."""
    phrases = []
    for side, shares in read_unmatched_shares(reports).items():
        subject, partner = f"selected {side}" if spec.get_filter(side) else side, PARTNER_SIDES[side]
        causes = (
            f"which have no counterpart in the {partner} dataset",
            f"whose counterparts the {partner} filter excludes",
        )
        phrases += [
            f"{share:.1%} of the {subject} meta-cells, {cause}"
            for share, cause in zip((shares.unsupported, shares.excluded), causes, strict=True)
            if share
        ]
    return tuple(phrases)
