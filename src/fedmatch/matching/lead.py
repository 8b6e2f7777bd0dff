"""The lead shard's part of a round: the assignment, the pivot filter and the round's report."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Arrays
from fedmatch.assignment.solver import UNIT, find_best_dots, solve_assignment
from fedmatch.assignment.tasks import ScanPool
from fedmatch.matching.schedule import FINAL_ROUND_INDEX
from fedmatch.matching.site_model import CORRELATION_SCALE
from fedmatch.protocol.spec import Parameters, RoundReport

_THRESHOLD_SAMPLE_SIZE = 1000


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
    round_index = len(previous_reports)
    protein_vectors, rna_vectors = protein_summary["vectors"], rna_summary["vectors"]
    median_dot = float(np.median(find_best_dots(protein_vectors[:_THRESHOLD_SAMPLE_SIZE], rna_vectors)))
    threshold = round(max(0.0, UNIT - (2.5 if round_index else 1.3) * max(UNIT - median_dot, 0.001 * UNIT)))
    assignment = solve_assignment(protein_vectors, rna_vectors, threshold, pool=pool)
    order = np.lexsort((assignment.rows, -assignment.dots))
    protein_slots, rna_slots = assignment.rows[order].astype(np.int32), assignment.columns[order].astype(np.int32)
    pivot_count = (7 * len(order) + 9) // 10

    protein_half = {"slots": protein_slots, "pivot_count": np.array([pivot_count], np.int32)}
    rna_half = protein_half | {"slots": rna_slots}
    is_final = round_index == FINAL_ROUND_INDEX
    if is_final:
        protein_half["partner_vectors"] = rna_vectors[rna_slots]
        rna_half["partner_vectors"] = protein_vectors[protein_slots]
    metrics: dict[str, tuple[float, ...]] = {"certified_gap": (assignment.mean_gap,)}
    metrics["mean_correlation"] = (int(assignment.dots.sum(dtype=np.int64)) / UNIT / max(len(order), 1),)
    if round_index:
        metrics["canonical_correlations"] = tuple((protein_summary["correlations"] / CORRELATION_SCALE).tolist())
    return RoundSolution(protein_half, rna_half, RoundReport(len(order), pivot_count, is_final, metrics=metrics))
