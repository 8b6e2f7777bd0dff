"""An early round at the lead: the assignment of two samples, and the agreement of each link over its pairs."""

import math

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK, unpack_masks
from fedmatch.method.alignment import align_scores
from fedmatch.method.lineages import get_masks
from fedmatch.method.links import compute_first_directions, compute_weighted_directions, select_links
from fedmatch.method.packing import unpack_rows
from fedmatch.method.parameters import METHOD
from fedmatch.method.schema import EXCHANGE_ROUND_INDICES, FINAL_ROUND_INDEX
from fedmatch.method.shard.coupling import Sample, couple_samples
from fedmatch.method.shard.matching import Matching, Metrics, decode_both
from fedmatch.method.wire import (
    FRACTION_SCALE,
    LINK_SCALE,
    SCORE_SCALE,
    decode_values,
    encode_indices,
    encode_scores,
    encode_values,
)
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.numerics.vectors import compute_mean, compute_row_dots, correlate_columns, normalize_rows, transform_rows
from fedmatch.protocol.spec import Parameters


def _compute_vectors(summaries: list[Arrays], links: list[Array], scores: list[Array], round_index: int) -> list[Array]:
    """Return each side's vectors: the links and, after round 0, the joint embedding beside them."""
    if round_index == 0:
        selected = select_links(links[0].max(axis=0) * links[1].max(axis=0), METHOD.max_link_count)
        return [compute_first_directions(values[:, selected]) for values in links]
    agreement = decode_values(summaries[0]["link_agreement"], FRACTION_SCALE)
    progress = round_index / FINAL_ROUND_INDEX
    link_share = METHOD.first_link_share + (METHOD.last_link_share - METHOD.first_link_share) * progress
    return [
        np.hstack(
            [
                math.sqrt(1 - link_share) * normalize_rows(side_scores * summary["weights"].astype(np.float32)),
                math.sqrt(link_share) * compute_weighted_directions(values, agreement),
            ]
        )
        for summary, values, side_scores in zip(summaries, links, scores, strict=True)
    ]


def _append_lineages(vectors: list[Array], summaries: list[Arrays]) -> list[Array]:
    """Add each row's permitted lineages as a unit vector. The masks are zero in a run that does not use lineages."""
    masks = [get_masks(summary, "lineages", len(summary["masses"])) for summary in summaries]
    if not all(values.any() for values in masks):
        return vectors
    directions = normalize_rows(unpack_masks(np.arange(FULL_MASK + 1)).astype(np.float32))
    return [
        np.hstack([math.sqrt(1 - METHOD.lineage_share) * rows, math.sqrt(METHOD.lineage_share) * directions[values]])
        for rows, values in zip(vectors, masks, strict=True)
    ]


def _forward_scores(summaries: list[Arrays], paired_scores: list[Array], assignments: list[Arrays]) -> None:
    """Add the partner's aligned scores to each side's assignment. The site fits its next loadings to them."""
    rotations, correlations = align_scores(paired_scores, decode_both(summaries, "penalty", FRACTION_SCALE))
    for assignment, scores, rotation in zip(assignments[::-1], paired_scores, rotations, strict=True):
        assignment["partner_scores"] = encode_scores(transform_rows(scores, rotation))
        assignment["correlations"] = encode_values(correlations, FRACTION_SCALE, np.int16)


def match_samples(summaries: list[Arrays], parameters: Parameters, round_index: int) -> Matching:
    links = decode_both(summaries, "links", LINK_SCALE)
    scores = [unpack_rows(summary, "score", DIMENSION_COUNT) / SCORE_SCALE for summary in summaries if round_index]
    vectors = _append_lineages(_compute_vectors(summaries, links, scores, round_index), summaries)
    samples = [Sample(values, summary["masses"]) for values, summary in zip(vectors, summaries, strict=True)]
    rows, mean_gap = couple_samples(samples, parameters, round_index)
    agreement = correlate_columns(links[0][rows[0]], links[1][rows[1]])
    metrics: Metrics = {
        "metacell_counts": [len(values) for values in links],
        "certified_gap": [mean_gap],
        "mean_correlation": [compute_mean(compute_row_dots(vectors[0][rows[0]], vectors[1][rows[1]]))],
        "mean_link_agreement": [compute_mean(agreement)],
        "link_agreement": agreement,
    }
    # A site's pivots are its distinct paired rows, in ascending order; its scores are sent in that order.
    pair_pivots = [np.unique(side_rows, return_inverse=True)[1] for side_rows in rows]
    pivot_count = min(int(pivots.max(initial=-1)) + 1 for pivots in pair_pivots)
    assignments = [
        {
            "link_agreement": encode_values(agreement, FRACTION_SCALE, np.int16),
            "pair_rows": encode_indices(rows[own], len(links[own])),
        }
        for own in range(2)
    ]
    if round_index + 1 in EXCHANGE_ROUND_INDICES:
        for assignment, pivots in zip(assignments, pair_pivots[::-1], strict=True):
            assignment["partner_pivots"] = encode_indices(pivots, len(pivots))
    if round_index and pivot_count:
        _forward_scores(summaries, [scores[own][rows[own]] for own in range(2)], assignments)
    return Matching(assignments, pivot_count, pivot_count, metrics)
