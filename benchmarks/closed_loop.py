"""Clients that submit their next run when the previous one has ended, which finds the highest rate of a cluster."""

import argparse
import random
import time
from collections.abc import Sequence

from benchmarks.load import RunResult, draw_site_pairs, execute_run, execute_runs, get_percentile
from fedmatch.client import Client


def run_client(sites: list[list[str]], arguments: argparse.Namespace, index: int) -> list[tuple[float, RunResult]]:
    """Return each run's result, with its end in seconds after the warm-up. Every run has its own seed."""
    client, generator, results = Client(arguments.cluster), random.Random(f"{arguments.seed}-{index}"), []
    origin = arguments.start_at + arguments.warm_up
    time.sleep(max(arguments.start_at + generator.uniform(0, arguments.warm_up / 2) - time.time(), 0))
    while time.time() < origin + arguments.duration:
        seed = generator.getrandbits(62)
        (pair,) = draw_site_pairs(*sites, 1, seed, arguments.exponent)
        result = execute_run(client, client.plan_run(*pair, seed=seed), arguments.timeout)
        results.append((time.time() - origin, result))
    return results


def repeat_slowest_runs(client: Client, results: Sequence[RunResult], arguments: argparse.Namespace) -> list[str]:
    """Submit the specs of the slowest runs again, and return a violation for each version that differs."""
    slowest = sorted(results, key=lambda result: -result.seconds)[: arguments.repeat_slowest]
    statuses = [result.status for result in slowest]
    plans = [client.plan_run(status.protein_site, status.rna_site, seed=status.seed) for status in statuses]
    repeats = execute_runs(client, plans, arguments.timeout) if plans else []
    return [
        f"run {repeat.status.run_id} differs from {status.run_id}"
        for status, repeat in zip(statuses, repeats, strict=True)
        if repeat.status.version != status.version
    ]


def summarize_interval(results: list[tuple[float, RunResult]], start: float, seconds: float) -> dict[str, float]:
    ended = [result for end_time, result in results if start <= end_time < start + seconds]
    percentiles = {f"p{percent}_seconds": get_percentile(ended, percent) for percent in (50, 95) if ended}
    return {"runs_per_minute": round(60 * len(ended) / seconds, 1)} | percentiles
