"""An early round at the lead: the assignment of two samples, and the agreement of each link over its pairs."""

import functools
import math

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK, unpack_masks
from fedmatch.method.alignment import align_scores
from fedmatch.method.lineages import get_masks
from fedmatch.method.links import compute_first_directions, compute_weighted_directions, select_links
from fedmatch.method.packing import SCORE_CODE, unpack_links
from fedmatch.method.parameters import METHOD
from fedmatch.method.schema import FINAL_ROUND_INDEX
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
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import (
    compute_mean,
    compute_norms,
    compute_row_dots,
    correlate_columns,
    divide_safely,
    normalize_rows,
    transform_rows,
)
from fedmatch.protocol.spec import Parameters


@functools.cache
def _get_lineage_directions() -> Array:
    return np.ascontiguousarray(normalize_rows(unpack_masks(np.arange(FULL_MASK + 1)).astype(np.float32)))


@compile_borrowing
def _store_part(values: Array, factors: Array, start: int, vectors: Array) -> None:
    for row in range(len(vectors)):
        source, target, factor = values[row], vectors[row, start:], factors[row]
        for column in range(len(source)):
            target[column] = source[column] * factor


def _join_parts(parts: list[tuple[Array, Array | float, float]]) -> Array:
    """Each part has rows, their norms, and its share of a dot product."""
    start, vectors = 0, np.empty((len(parts[0][0]), sum(part[0].shape[1] for part in parts)), np.float32)
    for values, norms, share in parts:
        factors = divide_safely(np.full(len(values), math.sqrt(share), np.float32), np.asarray(norms, np.float32))
        _store_part(values, factors, start, vectors)
        start += values.shape[1]
    return vectors


def _compute_vectors(summaries: list[Arrays], links: list[Array], scores: list[Array], round_index: int) -> list[Array]:
    """Return each side's unit vectors, which join the embedding, the links and the permitted lineages.

    Round 0 has no embedding, and the masks are zero in a run that does not use lineages.
    """
    masks = [get_masks(summary, "lineages", len(summary["masses"])) for summary in summaries]
    lineage_share = METHOD.lineage_share * all(values.any() for values in masks)
    progress = round_index / FINAL_ROUND_INDEX
    link_share = METHOD.first_link_share + (METHOD.last_link_share - METHOD.first_link_share) * progress
    vectors = []
    for side, summary in enumerate(summaries):
        parts: list[tuple[Array, Array | float, float]]
        if round_index:
            weighted = scores[side] * summary["weights"].astype(np.float32)
            agreement = decode_values(summaries[0]["link_agreement"], FRACTION_SCALE)
            parts = [
                (weighted, compute_norms(weighted), (1 - lineage_share) * (1 - link_share)),
                (compute_weighted_directions(links[side], agreement), 1, (1 - lineage_share) * link_share),
            ]
        else:
            selected = select_links(links[0].max(axis=0) * links[1].max(axis=0), METHOD.max_link_count)
            parts = [(compute_first_directions(links[side].take(selected, axis=1)), 1, 1 - lineage_share)]
        if lineage_share:
            parts.append((_get_lineage_directions().take(masks[side], axis=0), 1, lineage_share))
        vectors.append(_join_parts(parts))
    return vectors


def _forward_scores(summaries: list[Arrays], paired_scores: list[Array], assignments: list[Arrays]) -> None:
    """Add the partner's aligned scores to each side's assignment. The site fits its next loadings to them."""
    rotations, correlations = align_scores(paired_scores, decode_both(summaries, "penalty", FRACTION_SCALE))
    for assignment, scores, rotation in zip(assignments[::-1], paired_scores, rotations, strict=True):
        assignment |= SCORE_CODE.pack_rows(encode_scores(transform_rows(scores, rotation)))
        assignment["correlations"] = encode_values(correlations, FRACTION_SCALE, np.int16)


def match_samples(summaries: list[Arrays], parameters: Parameters, round_index: int) -> Matching:
    if round_index:
        links = [unpack_links(summary, len(summary["link_agreement"])) / LINK_SCALE for summary in summaries]
        scores = [SCORE_CODE.unpack_rows(summary, None, DIMENSION_COUNT) / SCORE_SCALE for summary in summaries]
    else:
        links, scores = decode_both(summaries, "links", LINK_SCALE), []
    vectors = _compute_vectors(summaries, links, scores, round_index)
    samples = [Sample(values, summary["masses"]) for values, summary in zip(vectors, summaries, strict=True)]
    rows, mean_gap = couple_samples(samples, parameters, round_index)

    def select_pairs(arrays: list[Array]) -> list[Array]:
        return [values.take(side_rows, axis=0) for values, side_rows in zip(arrays, rows, strict=True)]

    agreement = correlate_columns(*select_pairs(links))
    metrics: Metrics = {
        "metacell_counts": [len(values) for values in links],
        "certified_gap": [mean_gap],
        "mean_correlation": [compute_mean(compute_row_dots(*select_pairs(vectors)))],
        "mean_link_agreement": [compute_mean(agreement)],
        "link_agreement": agreement,
    }
    # A site's pivots are its distinct paired rows, in ascending order; its scores are sent in that order.
    pair_pivots = [np.cumsum(np.bincount(side_rows) > 0)[side_rows] - 1 for side_rows in rows]
    pivot_count = min(int(pivots.max(initial=-1)) + 1 for pivots in pair_pivots)
    assignments = [
        {
            "link_agreement": encode_values(agreement, FRACTION_SCALE, np.int16),
            "pair_rows": encode_indices(rows[own], len(links[own])),
        }
        for own in range(2)
    ]
    if round_index == 0:
        for assignment, pivots in zip(assignments, pair_pivots[::-1], strict=True):
            assignment["partner_pivots"] = encode_indices(pivots, len(pivots))
    elif pivot_count:
        _forward_scores(summaries, select_pairs(scores), assignments)
    return Matching(assignments, pivot_count, pivot_count, metrics)
