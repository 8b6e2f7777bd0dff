"""The lead shard's part of a round: the assignment, each site's part of it and the round's report."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.assignment.solver import MAX_SIZE
from fedmatch.errors import InputError
from fedmatch.lineages.overlap import OVERLAP_METRICS, read_overlap
from fedmatch.method.schema import FINAL_ROUND_INDEX, check_message, get_schemas
from fedmatch.method.shard.early import match_samples
from fedmatch.method.shard.final import match_all_metacells
from fedmatch.method.shard.link_test import LinkTest, run_link_test
from fedmatch.method.shard.matching import Metrics, decode_both
from fedmatch.method.shard.overlap import find_empty_overlap, measure_overlap
from fedmatch.method.shard.verdict import decide_verdict
from fedmatch.method.wire import FRACTION_SCALE, LINK_SCALE, decode_values, get_array
from fedmatch.protocol.spec import Parameters, RoundReport

_LINK_TEST_METRICS = {"verdict": slice(3), "verdict_p_value": slice(3, 5), "verdict_structure": slice(5, 6)}
"""The fields of `LinkTest` under each key of a report's metrics."""


class RoundSolution(NamedTuple):
    protein_assignment: Arrays
    rna_assignment: Arrays
    report: RoundReport


def solve_round(
    parameters: Parameters,
    previous_reports: Sequence[RoundReport],
    protein_summary: Arrays,
    rna_summary: Arrays,
) -> RoundSolution:
    """Match the two summaries of round `len(previous_reports)`."""
    round_index, summaries = len(previous_reports), [protein_summary, rna_summary]
    _check_summaries(summaries, round_index)
    first_metrics = previous_reports[0].metrics if round_index else _round_metrics(measure_overlap(summaries))
    if (overlap := read_overlap(first_metrics)) is None:
        raise InputError("the report of round 0 has no lineages")
    if round_index == 0:
        if failure := find_empty_overlap(summaries, overlap):
            return RoundSolution({}, {}, RoundReport(0, 0, True, failure, first_metrics))
        link_test = run_link_test(
            decode_both(summaries, "population_shares", FRACTION_SCALE),
            decode_both(summaries, "population_links", LINK_SCALE),
        )
    else:
        link_test = LinkTest(*(value for name in _LINK_TEST_METRICS for value in first_metrics[name]))
    is_last = round_index == FINAL_ROUND_INDEX
    matching = match_all_metacells(summaries, overlap) if is_last else match_samples(summaries, parameters, round_index)
    evidence = overlap, link_test, matching
    verdict = decide_verdict(*evidence, parameters.accept_inconclusive)

    is_final = is_last or verdict.failure is not None
    metrics = dict(matching.metrics)
    if round_index == 0 or is_final:
        metrics |= {name: list(link_test)[fields] for name, fields in _LINK_TEST_METRICS.items()}
        metrics |= {name: first_metrics[name] for name in OVERLAP_METRICS}
    if round_index == 0 and not is_final and decide_verdict(*evidence, accept_inconclusive=False).failure:
        metrics["is_inconclusive"] = [1]  # Each site's policy then decides whether its latent scores may leave.
    if not is_final:
        del metrics["link_agreement"]
    if round_index:
        metrics["canonical_correlations"] = decode_values(protein_summary["correlations"], FRACTION_SCALE)
    report = RoundReport(
        matching.pair_count,
        matching.pivot_count,
        is_final,
        verdict.failure,
        _round_metrics(metrics),
        verdict.warning if is_final else None,
    )
    protein, rna = ({}, {}) if verdict.failure else matching.assignments
    return RoundSolution(protein, rna, report)


def _round_metrics(metrics: Metrics) -> dict[str, tuple[float, ...]]:
    return {
        name: tuple(round(float(value), 7 if name == "certified_gap" else 4) for value in values)
        for name, values in metrics.items()
    }


def _check_summaries(summaries: list[Arrays], round_index: int) -> None:
    if round_index:
        link_count = len(get_array(summaries[0], "link_agreement", np.int16, None))
    else:
        link_count = get_array(summaries[0], "links", np.int8, None, None).shape[1]
    step_index = len(get_schemas(round_index)) - 1
    for summary in summaries:
        check_message(summary, round_index, step_index, True, metacell_count=MAX_SIZE, link_count=link_count)
        if not link_count or not summary.get("masses", np.ones(1)).all():
            raise InputError("a summary has no link or a row of mass 0")
