"""The one decision on whether a run's matching may be used."""

from typing import NamedTuple

from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.link_test import LinkTest
from fedmatch.protocol.spec import SIDES

_OVERRIDE = "--accept-inconclusive returns the matching anyway"


class Verdict(NamedTuple):
    failure: str | None = None
    warning: str | None = None


def decide_verdict(
    link_test: LinkTest, pair_count: int, doubtful_shares: tuple[float, float], accept_inconclusive: bool
) -> Verdict:
    """Judge a round. `doubtful_shares` has each side's share of cells that are matched with doubtful support."""
    if pair_count == 0:
        return Verdict("no population of one site has a counterpart at the other, so nothing can be matched")
    share, side = max(zip(doubtful_shares, SIDES, strict=True))
    if link_test.p_value > link_test.max_p_value:
        cause = (
            f"the links agree no better than shuffled links can (p = {link_test.p_value:.3f}, at most "
            f"{link_test.max_p_value} passes). They may be wrong or too few, or the datasets may share too few types"
        )
        remedy = "Check the links, or add more"
    elif link_test.structure < METHOD.min_structure:
        cause = (
            f"the links agree little better than if one site's cells had no types (structure = "
            f"{link_test.structure:.1f}, at least {METHOD.min_structure} passes)"
        )
        remedy = "Check that each row holds the values of one cell, or add more links"
    elif share > METHOD.max_doubtful_share:
        cause = (
            f"about {share:.0%} of the {side} cells may be of populations that the other site lacks (at most "
            f"{METHOD.max_doubtful_share:.0%} passes)"
        )
        remedy = "Prepare whole datasets, and restrict the run with --protein-where or --rna-where"
    else:
        return Verdict()
    if accept_inconclusive:
        return Verdict(warning=f"The quality check is inconclusive: {cause}. Confirm the result with known biology.")
    return Verdict(f"the quality check is inconclusive: {cause}. {remedy}; {_OVERRIDE}")
