"""The one decision on whether a run's matching may be used."""

from typing import NamedTuple

from fedmatch.lineages.overlap import Overlap
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.link_test import LinkTest
from fedmatch.method.shard.matching import Doubt
from fedmatch.method.shard.overlap import (
    DECLARATION_ADVICE,
    find_doubtful_overlap,
    find_rare_lineages,
    find_skipped_check,
)
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES

_SEPARATOR = ". Also, "
_OVERRIDE = "--accept-inconclusive returns the matching anyway"
_FILTER_ADVICE = "Prepare whole datasets, and restrict the run with --protein-where or --rna-where"


class Verdict(NamedTuple):
    failure: str | None = None
    warning: str | None = None


def _find_doubtful_links(link_test: LinkTest) -> Doubt | None:
    if link_test.p_value > link_test.max_p_value:
        return Doubt(
            f"the links agree no better than shuffled links can (p = {link_test.p_value:.3f}, at most "
            f"{link_test.max_p_value} passes). They may be wrong or too few, or the datasets may share too few types",
            "Check the links, or add more",
        )
    if link_test.structure < METHOD.min_structure:
        return Doubt(
            f"the links agree little better than if one site's cells had no types (structure = "
            f"{link_test.structure:.1f}, at least {METHOD.min_structure} passes)",
            "Check that each row holds the values of one cell, or add more links",
        )
    return None


def _find_doubtful_support(doubtful_shares: tuple[float, float], overlap: Overlap) -> Doubt | None:
    share, side = max(zip(doubtful_shares, SIDES, strict=True))
    if share <= METHOD.max_doubtful_share:
        return None
    cause = (
        f"about {share:.0%} of the {side} cells may be of populations that the other site lacks (at most "
        f"{METHOD.max_doubtful_share:.0%} passes)"
    )
    remedy = _FILTER_ADVICE
    if names := ", ".join(find_rare_lineages(overlap, side)):
        partner = PARTNER_SIDES[side]
        cause += f"; the {partner} dataset shares so few {names} cells that doublets or spillover could imitate them"
        remedy = f"If the {partner} source has only traces of a lineage, remove that lineage from its declaration"
    return Doubt(cause, remedy if overlap.is_declared else DECLARATION_ADVICE)


def decide_verdict(
    overlap: Overlap,
    link_test: LinkTest,
    pair_count: int,
    doubtful_shares: tuple[float, float],
    accept_inconclusive: bool,
) -> Verdict:
    """Judge a round. `doubtful_shares` has each side's share of cells that are matched with doubtful support."""
    if pair_count == 0:
        return Verdict("no population of one site has a counterpart at the other, so nothing can be matched")
    # Missing lineages make links disagree, and wrong feature names make lineages seem missing, so both are reported.
    matching_doubt = _find_doubtful_links(link_test) or _find_doubtful_support(doubtful_shares, overlap)
    doubts = [doubt for doubt in (find_doubtful_overlap(overlap), matching_doubt) if doubt]
    causes, remedy = [doubt.cause for doubt in doubts], ". ".join(doubt.remedy for doubt in doubts)
    if doubts and not accept_inconclusive:
        return Verdict(f"the quality check is inconclusive: {_SEPARATOR.join(causes)}. {remedy}; {_OVERRIDE}")
    if cause := _SEPARATOR.join(filter(None, dict.fromkeys((*causes, find_skipped_check(overlap))))):
        return Verdict(warning=f"The quality check is inconclusive: {cause}. Confirm the result with known biology.")
    return Verdict()
