"""A burst of runs with uneven site popularity, against any cluster."""

import random
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Literal

import numpy as np

from fedmatch.client import Client, RunPlan
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.records import RunRecord

MAX_CERTIFIED_GAP = 1e-4


@dataclass(frozen=True)
class RunResult:
    status: RunStatus
    seconds: float
    """From the start of the submit to the reply with the terminal state, at the client."""


def draw_site_pairs(
    protein_sites: Sequence[str], rna_sites: Sequence[str], run_count: int, seed: int, exponent: float = 1.0
) -> list[tuple[str, str]]:
    """Draw each run's two sites with Zipf popularity: the site of rank k has the weight 1 / k**exponent."""
    generator = random.Random(seed)
    protein, rna = (
        generator.choices(sites, [rank**-exponent for rank in range(1, len(sites) + 1)], k=run_count)
        for sites in (protein_sites, rna_sites)
    )
    return list(zip(protein, rna, strict=True))


def plan_runs(
    client: Client, pairs: Sequence[tuple[str, str]], first_seed: int, sample_size: int | Literal["all"], **options
) -> list[RunPlan]:
    """Give every run its own seed, so that no cache can answer one."""
    return [
        client.plan_run(*pair, seed=seed, sample_size=sample_size, **options)
        for seed, pair in enumerate(pairs, first_seed)
    ]


def execute_runs(client: Client, plans: Sequence[RunPlan], timeout_seconds: float = 900.0) -> list[RunResult]:
    """Submit all `plans` at once and wait for them."""

    def execute_run(plan: RunPlan) -> RunResult:
        start_time = time.monotonic()
        client.submit_plan(plan)
        status = client.wait_for_run(plan.run_id, timeout_seconds=timeout_seconds)
        return RunResult(status, time.monotonic() - start_time)

    with ThreadPoolExecutor(len(plans)) as executor:
        return list(executor.map(execute_run, plans))


def get_percentile(results: Sequence[RunResult], percent: float) -> float:
    return round(float(np.percentile([result.seconds for result in results], percent)), 2)


def find_record_violations(record: RunRecord) -> list[str]:
    """Check what a researcher can see of a run: its outcome, and the certificate of every round's assignment."""
    if not record.has_result:
        return [f"run {record.run_id} has the outcome {record.outcome}"]
    return [
        f"run {record.run_id} has a certified gap of {gap} in round {index}"
        for index, commit in enumerate(record.commits)
        if (gap := max(commit.report.metrics["certified_gap"])) > MAX_CERTIFIED_GAP
    ]
