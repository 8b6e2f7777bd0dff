"""The lead shard's part of a round: the assignment, the two halves and the round's report."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.assignment.solver import UNIT, VECTOR_NORM, find_best_dots, solve_assignment
from fedmatch.assignment.tasks import ScanPool
from fedmatch.errors import InputError
from fedmatch.method.shard.coupling import Sample, couple_samples
from fedmatch.method.shard.support import estimate_support
from fedmatch.method.shard.verdict import Verdict, compute_verdict, is_unstructured, measure_fit
from fedmatch.method.wire import (
    COMPONENT_COUNT,
    CORRELATION_SCALE,
    FINAL_ROUND_INDEX,
    SUPPORT_SCALE,
    encode_values,
    get_array,
)
from fedmatch.numerics.vectors import correlate_columns, normalize_rows
from fedmatch.protocol.spec import Parameters, RoundReport

Metrics = dict[str, tuple[float, ...]]

_MAX_LINK_COUNT = 128
_MIN_AGREEMENT = 0.1
_FIRST_LINK_SHARE, _LAST_LINK_SHARE = 0.9, 0.33
_SUPPORT_LINK_SHARE = 0.5
_FINAL_DIMENSION = 16
"""Cells choose among the pairs with all components, so the final assignment needs only the leading ones."""
_THRESHOLD_SAMPLE_SIZE = 1000
_THRESHOLD_FACTOR = 15
"""A pair may be this many times as distant as the median best pair. Only paired meta-cells can be chosen by cells."""
_PIVOT_FRACTION = 0.7
_NO_POPULATIONS = "the linked features of one site are constant or mutually independent, so they define no populations"
_NO_PAIRS = "no pair of meta-cells is similar enough to be matched: the datasets are unrelated"


class RoundSolution(NamedTuple):
    protein_half: Arrays
    rna_half: Arrays
    report: RoundReport


def solve_round(
    parameters: Parameters,
    previous_reports: Sequence[RoundReport],
    protein_summary: Arrays,
    rna_summary: Arrays,
    pool: ScanPool | None = None,
) -> RoundSolution:
    """Match the two summaries of round `len(previous_reports)`."""
    summaries = [protein_summary, rna_summary]
    if len(previous_reports) < FINAL_ROUND_INDEX:
        return _solve_early_round(parameters, previous_reports, summaries, pool)
    return _solve_final_round(_decode_verdict(previous_reports[0]), summaries, pool)


def _decode_correlations(summary: Arrays, name: str, length: int | None) -> Array:
    return get_array(summary, name, np.int16, length) / CORRELATION_SCALE


def _decode_reliabilities(summaries: list[Arrays], link_count: int) -> list[Array]:
    return [np.abs(_decode_correlations(summary, "link_reliabilities", link_count)) for summary in summaries]


def _round_values(values: Array | Sequence[float]) -> tuple[float, ...]:
    return tuple(round(float(value), 4) for value in values)


def _join_vectors(summaries: list[Arrays], links: list[Array], round_index: int, link_share: float) -> list[Array]:
    """Return each side's unit vectors: the weighted links and, after round 0, the joint embedding beside them.

    `link_share` is the links' part of a dot product. They stay in every round, because an embedding that is
    fitted only to its own matchings drifts.
    """
    link_count = links[0].shape[1]
    if round_index == 0:
        weights = np.ones(link_count)
        ranking = np.prod(_decode_reliabilities(summaries, link_count), axis=0)
    else:
        ranking = np.maximum(_decode_correlations(summaries[0], "link_agreement", link_count), _MIN_AGREEMENT)
        weights = ranking * np.sqrt(ranking)
    selected = np.argsort(-ranking, kind="stable")[:_MAX_LINK_COUNT]
    vectors = [normalize_rows((values * weights)[:, selected]) for values in links]
    if round_index == 0:
        return vectors
    embeddings = (
        normalize_rows(get_array(summary, "vectors", np.int8, len(values), COMPONENT_COUNT).astype(np.float64))
        for summary, values in zip(summaries, links, strict=True)
    )
    return [
        np.hstack([np.sqrt(1 - link_share) * embedding, np.sqrt(link_share) * values])
        for embedding, values in zip(embeddings, vectors, strict=True)
    ]


def _read_samples(summaries: list[Arrays]) -> tuple[list[Array], list[Array]]:
    """Return the links and the masses of both sides."""
    link_count = get_array(summaries[0], "links", np.int8, None, None).shape[1]
    links = [get_array(summary, "links", np.int8, None, link_count) for summary in summaries]
    masses = [get_array(summaries[index], "masses", np.uint16, len(links[index])) for index in range(2)]
    if not all(values.size for values in links) or not all(values.all() for values in masses):
        raise InputError("a summary has no link, no row or a row of mass 0")
    return links, masses


def _encode_verdict(verdict: Verdict) -> Metrics:
    values = _round_values(verdict)
    return {"verdict": values[:3], "verdict_p_value": values[3:]}


def _decode_verdict(first_report: RoundReport) -> Verdict:
    return Verdict(*first_report.metrics["verdict"], *first_report.metrics["verdict_p_value"])


def _solve_early_round(
    parameters: Parameters, previous_reports: Sequence[RoundReport], summaries: list[Arrays], pool: ScanPool | None
) -> RoundSolution:
    round_index = len(previous_reports)
    links, masses = _read_samples(summaries)
    metrics: Metrics = {"metacell_counts": _round_values([len(values) for values in links])}
    if round_index == 0:
        verdict = compute_verdict(links, masses, _decode_reliabilities(summaries, links[0].shape[1]), parameters.seed)
        metrics |= _encode_verdict(verdict)
    else:
        verdict = _decode_verdict(previous_reports[0])
        correlations = _decode_correlations(summaries[0], "correlations", COMPONENT_COUNT)
        metrics["canonical_correlations"] = _round_values(correlations)

    link_share = _FIRST_LINK_SHARE + (_LAST_LINK_SHARE - _FIRST_LINK_SHARE) * round_index / (FINAL_ROUND_INDEX - 1)
    vectors = _join_vectors(summaries, links, round_index, link_share)
    rows, mean_gap = couple_samples(list(map(Sample, vectors, masses)), parameters, round_index, pool)
    metrics["certified_gap"] = (float(mean_gap),)
    if len(rows[0]) == 0:
        return RoundSolution({}, {}, RoundReport(0, 0, True, _NO_PAIRS, metrics))
    metrics["mean_correlation"] = _round_values([(vectors[0][rows[0]] * vectors[1][rows[1]]).sum(axis=1).mean()])
    agreement = correlate_columns(links[0][rows[0]], links[1][rows[1]])
    metrics["mean_link_agreement"] = _round_values([agreement.mean()])

    # A site's pivots are its distinct paired rows, in ascending order; its scores are sent in that order.
    pair_pivots = [np.unique(side_rows, return_inverse=True)[1].astype(np.int32) for side_rows in rows]
    pivot_count = min(int(pivots.max()) + 1 for pivots in pair_pivots)
    shared = {"link_agreement": encode_values(agreement, CORRELATION_SCALE, np.int16)}
    halves = [shared | {"pair_rows": rows[i].astype(np.int32), "partner_pivots": pair_pivots[1 - i]} for i in range(2)]
    is_acceptable = verdict.is_significant or round_index > 0 or verdict.allows_fit_test(min(map(len, links)))
    if round_index == FINAL_ROUND_INDEX - 1:
        samples = list(map(Sample, _join_vectors(summaries, links, round_index, _SUPPORT_LINK_SHARE), masses))
        supports = [estimate_support(samples[index], samples[1 - index]) for index in range(2)]
        for half, support in zip(halves, supports, strict=True):
            half["support"] = encode_values(support.values, SUPPORT_SCALE, np.int16)
            half["min_support"] = encode_values(np.array([support.threshold]), SUPPORT_SCALE, np.int16)
        if not verdict.is_significant:
            embeddings = [sample.vectors[:, :COMPONENT_COUNT] for sample in samples]
            fit = measure_fit(embeddings, [support.values for support in supports])
            metrics["fit"], is_acceptable = _round_values(fit), fit.is_close
    failure = None if is_acceptable else verdict.describe_failure()
    if round_index == 0 and any(map(is_unstructured, links)):
        failure = _NO_POPULATIONS
    if failure is not None:
        metrics |= _encode_verdict(verdict) | {"link_agreement": _round_values(agreement)}
        return RoundSolution({}, {}, RoundReport(pivot_count, pivot_count, True, failure, metrics))
    return RoundSolution(halves[0], halves[1], RoundReport(pivot_count, pivot_count, False, None, metrics))


def _solve_final_round(verdict: Verdict, summaries: list[Arrays], pool: ScanPool | None) -> RoundSolution:
    embeddings = [get_array(summary, "vectors", np.int8, None, COMPONENT_COUNT) for summary in summaries]
    protein, rna = (
        encode_values(normalize_rows(values[:, :_FINAL_DIMENSION].astype(np.float32)), VECTOR_NORM, np.int16)
        for values in embeddings
    )
    best_dots = find_best_dots(protein[:_THRESHOLD_SAMPLE_SIZE], rna)
    median_dot = float(np.median(best_dots))
    threshold = round(max(0.0, UNIT - _THRESHOLD_FACTOR * max(UNIT - median_dot, 0.01 * UNIT)))
    assignment = solve_assignment(protein, rna, threshold, pool=pool)
    order = np.lexsort((assignment.rows, -assignment.dots))
    slots = assignment.rows[order].astype(np.int32), assignment.columns[order].astype(np.int32)
    pivot_count = round(_PIVOT_FRACTION * len(order))

    halves = []
    for own, partner in ((0, 1), (1, 0)):
        compactness = get_array(summaries[partner], "compactness", np.int8, len(embeddings[partner]))
        half = {"slots": slots[own], "pivot_count": np.array([pivot_count], np.int32)}
        half["partner_vectors"] = embeddings[partner][slots[partner]]
        half["partner_compactness"] = compactness[slots[partner]]
        halves.append(half)
    metrics = _encode_verdict(verdict) | {
        "metacell_counts": _round_values([len(protein), len(rna)]),
        "certified_gap": (float(assignment.mean_gap),),
        "mean_correlation": _round_values([int(assignment.dots.sum(dtype=np.int64)) / UNIT / max(len(order), 1)]),
        "canonical_correlations": _round_values(_decode_correlations(summaries[0], "correlations", COMPONENT_COUNT)),
        "link_agreement": _round_values(_decode_correlations(summaries[0], "link_agreement", None)),
    }
    report = RoundReport(len(order), pivot_count, True, None if len(order) else _NO_PAIRS, metrics)
    return RoundSolution(halves[0], halves[1], report)
