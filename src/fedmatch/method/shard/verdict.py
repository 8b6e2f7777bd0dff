"""The one decision on whether a run's matching may be used."""

from typing import NamedTuple

from fedmatch.lineages.overlap import Overlap
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.link_test import LinkTest
from fedmatch.method.shard.matching import Doubt, Matching
from fedmatch.method.shard.overlap import (
    DECLARATION_ADVICE,
    find_doubtful_overlap,
    find_partial_check,
    find_skipped_check,
)
from fedmatch.protocol.spec import SIDES

_SEPARATOR = ". Also, "
_OVERRIDE = "--accept-inconclusive returns the matching anyway"
_FILTER_ADVICE = "Prepare whole datasets, and restrict the run with --protein-where or --rna-where"


class Verdict(NamedTuple):
    failure: str | None = None
    warning: str | None = None


def _find_doubtful_links(link_test: LinkTest, min_structure: float, swapped_lineages: tuple[str, ...]) -> Doubt | None:
    if link_test.p_value > link_test.max_p_value:
        return Doubt(
            f"the links agree no better than shuffled links can (p = {link_test.p_value:.3f}, at most "
            f"{link_test.max_p_value} passes). They may be wrong or too few, or the datasets may share too few types",
            "Check the links, or add more",
        )
    if link_test.structure < min_structure:
        return Doubt(
            f"the links agree little better than if one site's cells had no types (structure = "
            f"{link_test.structure:.1f}, at least {min_structure} passes)",
            "Check that each row holds the values of one cell, or add more links",
        )
    if swapped_lineages:
        return Doubt(
            f"at both sites, the links match most {' and '.join(swapped_lineages)} meta-cells to other lineages",
            "Check whether the markers of those lineages are linked to each other's genes",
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
    return Doubt(cause, _FILTER_ADVICE if overlap.is_declared else DECLARATION_ADVICE)


def decide_verdict(overlap: Overlap, link_test: LinkTest, matching: Matching, accept_inconclusive: bool) -> Verdict:
    """Judge a round."""
    if matching.pair_count == 0:
        return Verdict("no population of one site has a counterpart at the other, so nothing can be matched")
    # Missing lineages make links disagree, and wrong feature names make lineages seem missing, so both are reported.
    skipped_check = find_skipped_check(overlap)
    min_structure = METHOD.min_unchecked_structure if skipped_check else METHOD.min_structure
    link_doubt = _find_doubtful_links(link_test, min_structure, matching.swapped_lineages)
    matching_doubt = link_doubt or _find_doubtful_support(matching.doubtful_shares, overlap)
    doubts = [doubt for doubt in (find_doubtful_overlap(overlap), matching_doubt) if doubt]
    causes, remedy = [doubt.cause for doubt in doubts], ". ".join(doubt.remedy for doubt in doubts)
    if doubts and not accept_inconclusive:
        return Verdict(f"the quality check is inconclusive: {_SEPARATOR.join(causes)}. {remedy}; {_OVERRIDE}")
    if cause := _SEPARATOR.join(filter(None, dict.fromkeys((*causes, skipped_check or find_partial_check(overlap))))):
        return Verdict(warning=f"The quality check is inconclusive: {cause}. Confirm the result with known biology.")
    return Verdict()
