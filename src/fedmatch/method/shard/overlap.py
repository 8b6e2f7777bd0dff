"""The lead's view of the two sites' lineages: their metrics in the report, and what they mean for the verdict."""

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.errors import InputError
from fedmatch.lineages.names import ELUSIVE_LINEAGES, SOLID_TISSUE_LINEAGES, UNKNOWN_INDEX, pack_masks
from fedmatch.lineages.overlap import Overlap
from fedmatch.method.lineages import decode_header, has_too_few_metacells
from fedmatch.method.parameters import METHOD
from fedmatch.method.shard.matching import Doubt, Metrics
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES, Side

DECLARATION_ADVICE = (
    "Declare the lineages of both datasets, with --lineages of site prepare or with --protein-lineages and "
    "--rna-lineages of match, so that the run matches only the common ones"
)
_LYMPHOID_LINEAGES = ("T", "NK", "B")
"""In an image, these small cells nearly always have their neighbours' markers too, so their declaration decides."""


def measure_overlap(summaries: list[Arrays]) -> Metrics:
    """Return the metrics that `read_overlap` decodes, from the summaries of round 0."""
    metrics: Metrics = {}
    for side, summary, partner_summary in zip(SIDES, summaries, summaries[::-1], strict=True):
        header, rows = decode_header(summary), summary["lineage_counts"]
        counts, unshared_counts, selected_counts, unshared_selected_counts, distinct_counts = rows
        if not counts.any() or rows.min() < 0 or (rows[[1, 3, 4]] > rows[[0, 2, 0]]).any():
            raise InputError("the received array 'lineage_counts' is empty or inconsistent")
        absent = ~decode_header(partner_summary).possible
        unconfirmed = header.unconfirmed | header.shared & int(pack_masks(counts[:UNKNOWN_INDEX] == 0))
        metrics |= {
            f"{side}_lineage_doubts": [header.unidentified & absent, unconfirmed, header.omitted],
            f"{side}_lineage_local": [header.local],
            f"{side}_lineage_granulocytes": summary["granulocyte_counts"] / np.maximum(rows[[0, 2]].sum(axis=1), 1),
            f"{side}_lineage_exemption": [header.is_exempt],
            f"{side}_lineages": [header.shared, header.is_declared, header.is_callable],
            f"{side}_lineage_shares": counts / counts.sum(),
            f"{side}_lineage_distinct": distinct_counts / counts.sum(),
            f"{side}_lineage_unshared": unshared_counts / counts.sum(),
            f"{side}_lineage_unshared_selection": unshared_selected_counts / max(selected_counts.sum(), 1),
        }
    return metrics


def _describe_local_lineages(overlap: Overlap) -> list[str]:
    """Return a phrase for each site whose donor floor withholds a lineage of the partner."""
    return [
        f"the donor floor keeps {', '.join(names)} local at the {side} site"
        for side, site in overlap.sites.items()
        if (names := [name for name in site.local if name in overlap.sites[PARTNER_SIDES[side]].lineages])
    ]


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
            shared = f"the protein dataset shares {protein}; the rna dataset {rna}"
            return "; ".join([f"{cause}, so nothing can be matched: {shared}", *_describe_local_lineages(overlap)])
    return None


def _find_rare_counterparts(overlap: Overlap, side: Side) -> dict[str, float]:
    """Return the shares of `side` in the common lineages that are `trace_ratio` times rarer at the partner.

    A lineage without any meta-cell there is not rare: the partner may hold it among its unknown ones.
    """
    shares, partner_shares = overlap.sites[side].shares, overlap.sites[PARTNER_SIDES[side]].shares
    return {
        name: shares[name]
        for name in overlap.common_lineages
        if 0 < METHOD.trace_ratio * partner_shares.get(name, 0) <= shares.get(name, 0)
    }


def _is_declared_image(overlap: Overlap, side: Side) -> bool:
    has_solid_tissue = not SOLID_TISSUE_LINEAGES.isdisjoint(overlap.sites[side].lineages)
    return overlap.is_declared and side == "protein" and has_solid_tissue


def _compute_run_shares(
    overlap: Overlap, side: Side, further_share: float = 0
) -> tuple[dict[str, float], dict[str, float]]:
    """Return the share of each call, and its distinct part, among what takes part of `side` plus `further_share`."""
    site = overlap.sites[side]
    excluded = site.unshared if overlap.is_declared else {}
    shares = {name: share - excluded.get(name, 0) for name, share in site.shares.items()}
    total = sum(shares.values()) + further_share or 1
    distinct = site.distinct or {}
    return {name: value / total for name, value in shares.items()}, {
        name: value / total for name, value in distinct.items()
    }


def _find_trace_counterparts(overlap: Overlap, side: Side) -> Doubt | None:
    """Return a doubt if much of the partner would be matched to lineages of which `side` has only traces.

    Only distinct meta-cells count as a lineage, unless the shares of its calls agree between the two sites.
    """
    partner = PARTNER_SIDES[side]
    # Granulocytes form doublets too, so leaving them out must not make a trace look larger.
    shares, distinct = _compute_run_shares(overlap, side, overlap.sites[side].granulocytes)
    partner_shares, _ = _compute_run_shares(overlap, partner)
    names = [
        name
        for name in overlap.common_lineages
        if 0 < shares.get(name, 0) < METHOD.trace_share_ratio * partner_shares.get(name, 0)
        and METHOD.trace_ratio * distinct.get(name, 0) <= partner_shares[name]
        and not (name in _LYMPHOID_LINEAGES and _is_declared_image(overlap, side))
    ]
    calls = [*names, "unknown"] if set(names) & set(ELUSIVE_LINEAGES) else names
    share = sum(partner_shares.get(name, 0) for name in calls)
    if share < METHOD.max_trace_counterpart_share or not all(site.is_callable for site in overlap.sites.values()):
        return None
    return Doubt(
        f"the {side} dataset shares so few distinct {', '.join(names)} cells that doublets or spillover could imitate "
        f"them, and {share:.0%} of the {partner} meta-cells would be matched to those (under "
        f"{METHOD.max_trace_counterpart_share:.0%} passes)",
        f"If the {side} source has only traces of a lineage, remove that lineage from its declaration"
        if overlap.is_declared
        else DECLARATION_ADVICE,
    )


def _find_hidden_lymphocytes(overlap: Overlap) -> Doubt | None:
    """Return a doubt if much of an image is lymphocytes that the partner lacks. Many have their neighbours' calls."""
    names = [name for name in _LYMPHOID_LINEAGES if name not in overlap.common_lineages]
    shares = {name: share for name, share in overlap.sites["protein"].shares.items() if name in names}
    if not _is_declared_image(overlap, "protein") or sum(shares.values()) < METHOD.max_missing_lymphocyte_share:
        return None
    return Doubt(
        f"{sum(shares.values()):.0%} of the protein meta-cells are {', '.join(shares)}, which the rna dataset does not "
        f"share (under {METHOD.max_missing_lymphocyte_share:.0%} passes); in an image, many further such cells have "
        "their neighbours' markers, so they cannot be left out",
        "Remove those cells from the protein source, and their lineage from its declaration",
    )


def _find_unconfirmed_counterparts(overlap: Overlap, side: Side) -> Doubt | None:
    """Return a doubt if much of the partner would be matched to the few cells of `side` that may imitate a lineage."""
    site, partner = overlap.sites[side], PARTNER_SIDES[side]
    shares = {
        name: share
        for name, share in overlap.sites[partner].shares.items()
        if name in site.unconfirmed
        and name in overlap.common_lineages
        and site.shares.get(name, site.shares.get("unknown", 0)) < METHOD.confirming_share_ratio * share
    }
    if sum(shares.values()) < METHOD.max_unconfirmed_share:
        return None
    return Doubt(
        f"the {side} dataset declares {', '.join(shares)} but has no distinct population of such cells, which are "
        f"{sum(shares.values()):.0%} of the {partner} meta-cells (under {METHOD.max_unconfirmed_share:.0%} passes)",
        f"If the {side} source has no such cells, remove the lineage from its declaration",
    )


def find_doubtful_overlap(overlap: Overlap) -> Doubt | None:
    """Return a doubt if the run would match many cells of a lineage that the partner lacks."""
    doubt, phrases = _find_lineage_doubt(overlap), _describe_local_lineages(overlap)
    if doubt is None or not phrases:
        return doubt
    return Doubt("; ".join([doubt.cause, *phrases]), f"{doubt.remedy}. A local lineage needs more donors who have it")


def _find_lineage_doubt(overlap: Overlap) -> Doubt | None:
    for side, site in overlap.sites.items():
        partner = PARTNER_SIDES[side]
        unshared = site.unshared | _find_rare_counterparts(overlap, side)
        if not overlap.is_declared and (share := sum(unshared.values())) >= METHOD.max_unshared_share:
            return Doubt(
                f"{share:.0%} of the {side} meta-cells have no lineage of which the {partner} dataset has more than "
                f"traces (under {METHOD.max_unshared_share:.0%} passes); they seem to be {', '.join(unshared)}",
                DECLARATION_ADVICE,
            )
        missing = [name for name in site.lineages if name not in overlap.common_lineages]
        if overlap.is_declared and missing and not site.is_callable:
            return Doubt(
                f"the {partner} dataset does not share {', '.join(missing)}, and the lineage tables recognise too "
                f"few {side} meta-cells to leave those out",
                f"Check that the {side} declaration is complete, and that the file has unscaled values of all features",
            )
        if site.omitted:
            return Doubt(
                f"many {side} meta-cells seem to be {', '.join(site.omitted)}, which that dataset does not declare",
                f"If the {side} source has such cells, add their lineage to its declaration",
            )
        if site.inseparable:
            return Doubt(
                f"the {partner} dataset does not share {', '.join(site.inseparable)}, and the {side} dataset has no "
                "features that identify all of those cells, so they cannot be left out",
                f"Remove any such cells from the {side} source, and their lineage from its declaration",
            )
        if doubt := _find_unconfirmed_counterparts(overlap, side):
            return doubt
    if (cause := find_skipped_check(overlap)) and not any(site.is_exempt for site in overlap.sites.values()):
        return Doubt(cause, f"{DECLARATION_ADVICE}. For tissue that those lineages do not describe, declare none")
    trace_doubt = _find_trace_counterparts(overlap, "protein") or _find_trace_counterparts(overlap, "rna")
    return trace_doubt or _find_hidden_lymphocytes(overlap)


def find_skipped_check(overlap: Overlap) -> str | None:
    """Return why an undeclared run could not check whether each site has the other's lineages, if so."""
    sides = [
        side
        for side, site in overlap.sites.items()
        if not site.is_callable or site.shares.get("unknown", 0) > METHOD.max_unchecked_share
    ]
    if overlap.is_declared or not sides:
        return None
    return (
        f"the lineage tables recognise too few {' and '.join(sides)} meta-cells to check that both datasets have the "
        "same lineages, so cells without a counterpart may be matched"
    )


def find_partial_check(overlap: Overlap) -> str | None:
    """Return a warning if the unknown meta-cells of an undeclared run could hide `max_unshared_share` unshared ones."""
    share, side = max((site.shares.get("unknown", 0), side) for side, site in overlap.sites.items())
    if overlap.is_declared or share < METHOD.max_unshared_share:
        return None
    return (
        f"the lineages are not declared and {share:.0%} of the {side} meta-cells have no recognisable lineage, so "
        "cells without a counterpart may be matched"
    )
