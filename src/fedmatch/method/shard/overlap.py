"""The lead's view of the two sites' lineages: their metrics in the report, and what they mean for the verdict."""

from fedmatch.arrays import Arrays
from fedmatch.errors import InputError
from fedmatch.lineages.overlap import Overlap
from fedmatch.method.lineages import decode_header, has_too_few_metacells
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.matching import Doubt, Metrics
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES

DECLARATION_ADVICE = (
    "Declare the lineages of both datasets, with --lineages of site prepare or with --protein-lineages and "
    "--rna-lineages of match, so that the run matches only the common ones"
)


def measure_overlap(summaries: list[Arrays]) -> Metrics:
    """Return the metrics that `read_overlap` decodes, from the summaries of round 0."""
    metrics: Metrics = {}
    for side, summary in zip(SIDES, summaries, strict=True):
        header, (counts, unshared_counts) = decode_header(summary), summary["lineage_counts"]
        if not counts.any() or unshared_counts.min() < 0 or (unshared_counts > counts).any():
            raise InputError("the received array 'lineage_counts' is empty or inconsistent")
        metrics |= {
            f"{side}_lineages": [header.shared, header.is_declared, header.is_callable],
            f"{side}_lineage_shares": counts / counts.sum(),
            f"{side}_lineage_unshared": unshared_counts / counts.sum(),
        }
    return metrics


def find_empty_overlap(summaries: list[Arrays], overlap: Overlap) -> str | None:
    """Return why a declared run has too few meta-cells to match, if so."""
    for side, summary in zip(SIDES, summaries, strict=True):
        if overlap.is_declared and has_too_few_metacells(summary["lineage_counts"]):
            protein, rna = (", ".join(site.lineages) or "no lineage" for site in overlap.sites.values())
            cause = (
                f"fewer than {METHOD.min_metacell_count} {side} meta-cells are clearly of a common lineage"
                if overlap.common_lineages
                else "the datasets have no common lineage"
            )
            return f"{cause}, so nothing can be matched: the protein dataset shares {protein}; the rna dataset {rna}"
    return None


def find_doubtful_overlap(overlap: Overlap) -> Doubt | None:
    """Return a doubt if the run would match many cells of a lineage that the partner lacks."""
    for side, site in overlap.sites.items():
        partner = PARTNER_SIDES[side]
        if not overlap.is_declared and (share := sum(site.unshared.values())) >= METHOD.max_unshared_share:
            return Doubt(
                f"{share:.0%} of the {side} meta-cells have no lineage that was found in the {partner} dataset (under "
                f"{METHOD.max_unshared_share:.0%} passes); they seem to be {', '.join(site.unshared)}",
                DECLARATION_ADVICE,
            )
        missing = [name for name in site.lineages if name not in overlap.common_lineages]
        if overlap.is_declared and missing and not site.is_callable:
            return Doubt(
                f"the {partner} dataset lacks {', '.join(missing)}, and the lineage tables recognise too few {side} "
                "meta-cells to leave those out",
                f"Check that the {side} declaration is complete, and that the file has unscaled values of all features",
            )
    return None
