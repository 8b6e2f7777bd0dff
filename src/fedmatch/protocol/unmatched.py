"""What the final report says about the meta-cells that take part in a run but have no counterpart."""

from collections.abc import Sequence
from typing import NamedTuple

from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, RoundReport, Side, Spec


class UnmatchedShares(NamedTuple):
    """Of the meta-cells that a site's filter selects, or of all without a filter."""

    unsupported: float
    excluded: float
    """Those whose counterpart the partner's filter excludes."""


def read_unmatched_shares(reports: Sequence[RoundReport]) -> dict[Side, UnmatchedShares]:
    """Return nothing unless the last of `reports` is that of a matching of algorithm version 4 or later."""
    metrics = reports[-1].metrics if reports and reports[-1].failure is None else {}
    return {
        side: UnmatchedShares(counts[1] / counts[0], counts[2] / counts[0])
        for side in SIDES
        if (counts := metrics.get(f"{side}_unmatched_counts"))
    }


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
            for share, cause in zip(shares, causes, strict=True)
            if share
        ]
    return tuple(phrases)
