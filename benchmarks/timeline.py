"""Where the time of a burst goes: its lower bound, its phases, each role's time shares and its last runs. Linux only.

It takes the options and the prepared directory of benchmarks.burst, and prints one table for each seed.

Example: python -m benchmarks.timeline --directory .cache/burst --seed 212 232
"""

import argparse
import os
import statistics
import sys
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import astuple, dataclass

import numpy as np

from benchmarks.burst import SINGLE_RUN_COUNT, check_records, create_parser, open_cluster, plan_burst
from benchmarks.load import RunResult, execute_runs
from benchmarks.scoring import ResultScorer
from benchmarks.thread_states import WORKERS_SUFFIX, Sample, compute_time_shares, sample_threads
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.records import RunRecord
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.system import count_cores

PHASES = ("submit", "admission", "rounds", "final solve and result", "outcome")
_CLIENT_NAME = "client"


@dataclass(frozen=True)
class RunTimeline:
    sites: tuple[str, str]
    started_at: float
    phase_end_times: tuple[float, ...]
    """The Unix time at which each of `PHASES` ended."""

    @property
    def ended_at(self) -> float:
        return self.phase_end_times[-1]

    @property
    def phase_seconds(self) -> np.ndarray:
        """The reply to a submit can arrive after later phases have ended. Those then have the duration 0."""
        return np.diff(np.maximum.accumulate((self.started_at, *self.phase_end_times)))


def read_site_times(cluster: LocalCluster, site: str, records: Sequence[RunRecord]) -> dict[str, tuple[float, ...]]:
    """Return by run id when `site` sent its first and last message, and wrote the result."""
    layout = load_layout(get_node_directory(cluster.directory, site))
    storage, message_times = RunStorage(layout), defaultdict[str | None, list[float]](list)
    for entry in read_audit_entries(layout):
        if entry.round_index is not None:
            message_times[entry.run_id].append(entry.time.timestamp())
    return {
        record.run_id: (
            min(message_times[record.run_id]),
            max(message_times[record.run_id]),
            max(path.stat().st_mtime for path in storage.result_store.get_paths(record.run_id)),
        )
        for record in records
        if site in record.request.sites
    }


def read_timelines(
    cluster: LocalCluster, results: Sequence[RunResult], records: Sequence[RunRecord]
) -> list[RunTimeline]:
    """A phase at the sites ends when it has ended at both."""
    site_times = {site: read_site_times(cluster, site, records) for site in cluster.list_names("site")}
    return [
        RunTimeline(
            record.request.sites,
            result.started_at,
            (
                result.started_at + result.submit_seconds,
                *map(max, *(site_times[site][record.run_id] for site in record.request.sites)),
                result.started_at + result.seconds,
            ),
        )
        for result, record in zip(results, records, strict=True)
    ]


def compute_completion_time(times: Sequence[float], percent: float) -> float:
    """Return the earliest of `times` by which at least `percent` of them have passed."""
    return float(np.percentile(times, percent, method="inverted_cdf"))


def split_tail(runs: Sequence[RunTimeline]) -> tuple[float, list[RunTimeline]]:
    """Return the Unix time by which 90% of `runs` had ended, and the runs that ended later."""
    tail_start_time = compute_completion_time([run.ended_at for run in runs], 90)
    return tail_start_time, sorted((run for run in runs if run.ended_at > tail_start_time), key=lambda r: r.ended_at)


def count_site_runs(runs: Sequence[RunTimeline]) -> Counter[str]:
    return Counter(site for run in runs for site in run.sites)


def format_row(*cells: object) -> str:
    return "|" + "|".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in cells) + "|"


def format_header(*cells: str) -> list[str]:
    return ["", format_row(*cells), format_row(*["-"] * len(cells))]


def format_totals(runs: Sequence[RunTimeline], cpu_seconds: float, core_count: int, single_seconds: float) -> list[str]:
    p50, p95 = np.percentile([run.ended_at - run.started_at for run in runs], (50, 95))
    last_seconds = max(run.ended_at for run in runs) - min(run.started_at for run in runs)
    bound_seconds = max(cpu_seconds / core_count, single_seconds)
    return [
        f"p50 {p50:.2f} s, p95 {p95:.2f} s, last {last_seconds:.2f} s: {last_seconds / bound_seconds:.1f} x the bound",
        f"Bound {bound_seconds:.2f} s = max({cpu_seconds:.1f} core-s / {core_count} cores, "
        f"one run alone {single_seconds:.2f} s)",
    ]


def format_phases(runs: Sequence[RunTimeline], single_runs: Sequence[RunTimeline]) -> list[str]:
    """The first three columns count from the start of the burst. The others are mean durations of the phase."""
    start_time, tail = min(run.started_at for run in runs), split_tail(runs)[1]
    lines = format_header("Phase, s", "50% done", "90%", "All", "Mean duration", "In the tail", "Alone")
    for index, phase in enumerate(PHASES):
        end_seconds = [run.phase_end_times[index] - start_time for run in runs]
        durations = (
            statistics.fmean(run.phase_seconds[index] for run in group) if group else "-"
            for group in (runs, tail, single_runs)
        )
        lines.append(format_row(phase, *(compute_completion_time(end_seconds, p) for p in (50, 90, 100)), *durations))
    return lines


def format_shares(
    runs: Sequence[RunTimeline], samples: Mapping[str, Sequence[Sample]], roles: Mapping[str, str]
) -> list[str]:
    """Average over the nodes of each role in `roles`, until 90% of the runs have ended. Unused sites are omitted."""
    start_time, end_time = min(run.started_at for run in runs), split_tail(runs)[0]
    site_run_counts, rows = count_site_runs(runs), defaultdict[str, list[tuple[float, ...]]](list)
    busiest_site = site_run_counts.most_common(1)[0][0]
    for node, role in roles.items():
        node_runs = [run for run in runs if role != "site" or node in run.sites]
        label = role if role != "site" else "busiest site" if node == busiest_site else "other sites"
        for suffix in ("", WORKERS_SUFFIX) if role in ("site", "server") else ("",):  # A server's does its TLS.
            window = [sample for sample in samples.get(node + suffix, ()) if start_time < sample.unix_time <= end_time]
            if window and node_runs:
                shares = compute_time_shares(window, max(run.ended_at for run in node_runs))
                rows[label + suffix].append((sum(sample.cpu_seconds for sample in window), *astuple(shares)))
    lines = format_header("Until 90%", "Nodes", "Core-s", "Computing, %", "Run queue", "Disk", "Waiting", "Idle")
    for label, values in sorted(rows.items()):
        cpu_seconds, *share_sums = np.sum(values, axis=0)
        percents = (round(100 * share_sum / len(values)) for share_sum in share_sums)
        lines.append(format_row(label, len(values), f"{cpu_seconds:.1f}", *percents))
    return lines


def format_tail(runs: Sequence[RunTimeline]) -> list[str]:
    start_time, site_run_counts = min(run.started_at for run in runs), count_site_runs(runs)
    busiest_site = site_run_counts.most_common(1)[0][0]
    lines = format_header("Last runs: sites (their runs)", "Admitted, s", "Ended")
    for run in split_tail(runs)[1]:
        sites = ", ".join(f"{site} ({site_run_counts[site]})" for site in run.sites)
        admitted_at = run.phase_end_times[PHASES.index("admission")]
        lines.append(format_row(sites, admitted_at - start_time, run.ended_at - start_time))
    if other_times := [run.ended_at - start_time for run in runs if busiest_site not in run.sites]:
        lines += [
            "",
            f"Runs without {busiest_site}: median {np.median(other_times):.2f} s, last {max(other_times):.2f} s",
        ]
    return lines


def print_timeline(cluster: LocalCluster, scorer: ResultScorer, seed: int, arguments: argparse.Namespace) -> bool:
    """Measure one burst and print its table. If a run fails a check, print the violations instead and return False."""
    client, _, plans = plan_burst(cluster, seed, arguments)
    roles = {name: role for role in ("site", "server", "shard") for name in cluster.list_names(role)}
    names = {process.pid: name for name in roles if (process := cluster.find_process(name))}
    with sample_threads(names | {os.getpid(): _CLIENT_NAME}) as samples:
        burst = execute_runs(client, plans[SINGLE_RUN_COUNT:])
    results = [execute_runs(client, [plan])[0] for plan in plans[:SINGLE_RUN_COUNT]] + burst
    records = [client.get_record(plan.run_id) for plan in plans]
    if check_records(scorer, records)[0]:
        return False
    timelines = read_timelines(cluster, results, records)
    single_runs, runs = timelines[:SINGLE_RUN_COUNT], timelines[SINGLE_RUN_COUNT:]
    cpu_seconds = sum(sample.cpu_seconds for node_samples in samples.values() for sample in node_samples)
    single_seconds = statistics.median(result.seconds for result in results[:SINGLE_RUN_COUNT])
    sizes = [dataset.metacell_count for site in client.get_overviews()[0].sites for dataset in site.datasets]
    sample_count = len(samples[_CLIENT_NAME])
    print(
        f"\nSeed {seed}: {len(runs)} runs, {min(sizes)} to {max(sizes)} meta-cells, {sample_count} samples",
        *format_totals(runs, cpu_seconds, count_cores(), single_seconds),
        *format_phases(runs, single_runs),
        *format_shares(runs, samples, roles | {_CLIENT_NAME: _CLIENT_NAME}),
        *format_tail(runs),
        sep="\n",
        flush=True,
    )
    for plan in plans:
        client.remove_run(plan.run_id)
    return True


def main() -> int:
    arguments = create_parser(__doc__).parse_args()
    with open_cluster(arguments) as cluster:
        scorer = ResultScorer(cluster.directory)
        return int(not all(print_timeline(cluster, scorer, seed, arguments) for seed in arguments.seed))


if __name__ == "__main__":
    sys.exit(main())
