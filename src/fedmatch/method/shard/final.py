"""The final round at the lead: the support of each population, and a one-to-one assignment of all meta-cells."""

from collections.abc import Sequence

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.assignment.dense import find_best_dots
from fedmatch.assignment.products import DIMENSION, compute_dot
from fedmatch.assignment.solver import UNIT, VECTOR_NORM, Assignment, solve_assignment
from fedmatch.lineages.overlap import Overlap
from fedmatch.method.directions import decode_directions
from fedmatch.method.parameters import METHOD
from fedmatch.method.populations import (
    Populations,
    choose_partners,
    decode_populations,
    encode_populations,
    estimate_support,
    find_doubtful_support,
    find_selected_partners,
)
from fedmatch.method.row_groups import decode_groups, encode_groups
from fedmatch.method.shard.matching import Matching, Metrics
from fedmatch.method.shard.selection import measure_offers
from fedmatch.method.shard.swaps import find_swapped_lineages
from fedmatch.method.wire import FRACTION_SCALE, decode_values, encode_indices, encode_values
from fedmatch.numerics.elementary import compute_sigmoid
from fedmatch.numerics.kernels import compile_kernel
from fedmatch.numerics.vectors import compute_mean, normalize_rows
from fedmatch.protocol.spec import SIDES

_THRESHOLD_SAMPLE_SIZE = 256
_THRESHOLD_FACTOR = 15
"""A pair may be this many times as distant as the median best pair. Only paired meta-cells can be chosen by cells."""
_PIVOT_FRACTION = 0.7
_REPORTED_LINK_COUNT = 3
_DOUBT_WIDTH = 0.05


@compile_kernel
def _normalize_vectors(values: Array, is_kept: Array) -> Array:
    """Return the leading axes for the solver, or zeros. Cells choose among the pairs with all axes."""
    vectors = np.empty((len(values), DIMENSION), np.int8)
    for row in range(len(values)):
        factor = np.float32(VECTOR_NORM * is_kept[row]) / np.sqrt(
            np.float32(max(compute_dot(values[row], values[row]), 1))
        )
        for axis in range(DIMENSION):
            vectors[row, axis] = np.int32(np.rint(np.float32(values[row, axis]) * factor))
    return vectors


def _assign_rows(protein: Array, rna: Array) -> Assignment:
    """Pair the nonzero rows of two int8 embeddings."""
    nonzero_rows = np.flatnonzero(np.bitwise_or(*protein.view(np.int64).T))
    best_dots = find_best_dots(protein[nonzero_rows[:_THRESHOLD_SAMPLE_SIZE]], rna)
    median_dot = float(np.median(best_dots)) if len(best_dots) else 0.0
    threshold = round(max(0.0, UNIT - _THRESHOLD_FACTOR * max(UNIT - median_dot, 0.01 * UNIT)))
    return solve_assignment(protein, rna, threshold)


def _measure_doubt(support: Array, is_matched: Array, limit: float) -> float:
    """Return the share of the selected meta-cells that are matched with a support under about `limit`."""
    return compute_mean(is_matched * compute_sigmoid((np.float32(limit) - support) / _DOUBT_WIDTH))


def _expand_groups(summary: Arrays) -> Arrays:
    populations, lineages = decode_groups(summary, len(summary["population_shares"]), len(summary["groups"]))
    return summary | {"populations": populations, "lineages": lineages}


def _decode_summary(summary: Arrays, link_count: int) -> tuple[Populations, Array]:
    """Return a site's populations, with the offers of its filter, and the vectors of its meta-cells."""
    populations, vectors = decode_populations(summary, link_count), decode_directions(summary, summary["populations"])
    return populations._replace(selection=measure_offers(summary, populations)), vectors


def _omit_constant_links(populations: Sequence[Populations]) -> list[Populations]:
    """Remove from the signatures each link that is constant at a site, as a gene is that its floors withhold.

    Without declarations such a link has to count, because the site may lack the lineage that expresses it.
    """
    is_varying = np.all([(side.links != side.links[0]).any(axis=0) for side in populations], axis=0)
    if is_varying.all():
        return list(populations)
    return [side._replace(signatures=normalize_rows(side.signatures * is_varying)) for side in populations]


def _describe_populations(own: Populations, partner: Populations, agreement: Array) -> Metrics:
    """Return what identifies each population in a report: its size, its best partner and its highest links."""
    return {
        "shares": own.shares,
        "partners": choose_partners(own, partner, agreement).argmax(axis=1),
        "links": np.argsort(-own.links, axis=1, kind="stable")[:, :_REPORTED_LINK_COUNT].ravel(),
    }


def match_all_metacells(summaries: list[Arrays], overlap: Overlap) -> Matching:
    summaries = [_expand_groups(summary) for summary in summaries]
    agreement = decode_values(summaries[0]["link_agreement"], FRACTION_SCALE)
    populations, directions = zip(*(_decode_summary(summary, len(agreement)) for summary in summaries), strict=True)
    metrics: Metrics = {
        "metacell_counts": [len(summary["populations"]) for summary in summaries],
        "link_agreement": agreement,
    }
    limit = find_doubtful_support(populations[0], populations[1], agreement)
    is_mixed = any(summary["is_mixed"].any() for summary in summaries)
    compared = _omit_constant_links(populations) if overlap.is_declared else populations
    supports, is_matched, vectors, doubts = [], [], [], []
    for index, side in enumerate(SIDES):
        summary, own, partner = summaries[index], populations[index], populations[1 - index]
        masks, is_selected = summary["lineages"], summary["direction_peaks"] > 0
        uses_declarations = overlap.is_declared and bool(masks.any())
        supports.append(estimate_support(compared[index], compared[1 - index], agreement, uses_declarations, is_mixed))
        is_matched.append((supports[-1] >= METHOD.min_support) & find_selected_partners(own, partner, agreement))
        vectors.append(_normalize_vectors(directions[index], is_matched[-1].take(summary["populations"])))
        selected = summary["populations"][is_selected]
        is_supported = supports[-1][selected] >= METHOD.min_support
        metrics[f"{side}_unmatched_counts"] = [
            len(selected),
            int(np.count_nonzero(~is_supported)),
            int(np.count_nonzero(is_supported & ~is_matched[-1][selected])),
        ]
        doubts.append(_measure_doubt(supports[-1][selected], is_matched[-1][selected], limit))
        description = _describe_populations(own, partner, agreement) | {
            "support": supports[-1],
            "matched": is_matched[-1],
            "selected": np.bincount(selected, minlength=len(own.shares)) > 0,
        }
        metrics |= {f"{side}_population_{name}": values for name, values in description.items()}

    assignment = _assign_rows(vectors[0], vectors[1])
    order = assignment.rank_pairs()
    slots = assignment.rows[order], assignment.columns[order]
    pivot_count = round(_PIVOT_FRACTION * len(order))
    assignments = []
    for own_index, partner_index in ((0, 1), (1, 0)):
        arrays = {
            "slots": encode_indices(slots[own_index], len(vectors[own_index])),
            "pivot_count": np.array([pivot_count], np.int32),
            "support": encode_values(supports[own_index] * is_matched[own_index], FRACTION_SCALE, np.int16),
        }
        rows = {
            name: summaries[partner_index][name].take(slots[partner_index], axis=0)
            for name in ("direction_codes", "direction_peaks", "compactness", "populations", "lineages")
        }
        arrays |= encode_groups(rows.pop("populations"), rows.pop("lineages"))
        arrays |= {"partner_compactness": rows.pop("compactness")} | rows
        # The site learns nothing about the partner's populations that have no counterpart.
        is_known = supports[partner_index] >= METHOD.min_support
        known = Populations(*((values.T * is_known).T for values in populations[partner_index]))
        assignments.append(arrays | encode_populations(known))

    protein_doubt, rna_doubt = doubts
    metrics |= {
        "doubtful_shares": [protein_doubt, rna_doubt],
        "certified_gap": [assignment.mean_gap],
        "mean_correlation": [int(assignment.dots.sum(dtype=np.int64)) / UNIT / max(len(order), 1)],
    }
    swapped = find_swapped_lineages(summaries, [np.asarray(metrics[f"{side}_population_partners"]) for side in SIDES])
    return Matching(assignments, len(order), pivot_count, metrics, (protein_doubt, rna_doubt), swapped)
