"""Checks the five promises on real processes under load, while nodes fail. The last line of the output is JSON.

On one machine:

    python -m tests.faults [--faults 300] [--seed 0] [--defect NAME] [--directory KEPT_DIRECTORY]

Two clusters run in turn. `burst` has many small runs and gets every kind of fault. `scans` has two large runs at a
time, whose solves use scan shards, and gets a sixth of the faults: those of shards, and crashes and pauses.

On separate machines, from the repository's root, with node directories from `fedmatch.deploy.nodes.create_nodes`:

1. On each node, at every start:
       python -m tests.faults.recorder server --directory NODE >> RECORDS/NAME.jsonl    # or: shard, site serve
2. On the client, once all nodes are ready and before any fault:
       python -m tests.faults.load --cluster CLUSTER --references >> RECORDS/client.jsonl
   Then, on each site:
       python -m tests.faults.collector --directory NODE --cluster CLUSTER --references >> RECORDS/NAME-collected.jsonl
3. On the client, while faults are injected from outside. Heal everything before the drain time ends:
       python -m tests.faults.load --cluster CLUSTER --seconds 300 >> RECORDS/client.jsonl
4. On each site, while it serves:
       python -m tests.faults.collector --directory NODE --cluster CLUSTER >> RECORDS/NAME-collected.jsonl
   When it has ended on all sites, run it with --audit-only, because an export can make the partner send arrays.
5. Copy the records (about 350 KB a run, or 40 KB with gzip) into any directory tree, then:
       python -m tests.faults.checker DIRECTORY [--faults NUMBER_INJECTED]

RECORDS must survive the faults. Before a machine is destroyed, stop its node, run the collector with --audit-only if
it is a site, and copy its records. After changing files in a data directory, delete last-recorded-process in it.
"""

import argparse
import os
import signal
import sys
import tempfile
from pathlib import Path

from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from tests.faults.checker import OPERATION_TOTALS, print_report
from tests.faults.defects import DEFECTS
from tests.faults.experiment import Experiment, run_experiment
from tests.faults.injector import ALL_FAULTS, STALL_FAULTS, create_faults

_SCAN_FAULTS = tuple((kind, role) for kind, role in ALL_FAULTS if role == "shard" or kind in ("kill", "stop"))


def create_experiments(options):
    def draw_faults(choices, count):
        choices = [(kind, role) for kind, role in choices if not options.kind or kind in options.kind]
        return create_faults(choices, count, options.seed) if choices else []

    scan_fault_count = {"burst": 0, "scans": options.faults}.get(options.only, options.faults // 6)
    burst_fault_count = options.faults - scan_fault_count
    isolated_faults = STALL_FAULTS if burst_fault_count >= len(STALL_FAULTS + ALL_FAULTS) and not options.kind else ()
    burst = Experiment(
        [*isolated_faults, *draw_faults(ALL_FAULTS, burst_fault_count - len(isolated_faults))],
        options.seed,
        options.sites,
        options.servers,
        options.shards,
        options.cells,
        options.concurrency,
        options.interval_seconds,
        options.sample_size,
        tuple(options.defect),
        isolated_count=len(isolated_faults),
    )
    scans = burst._replace(
        faults=draw_faults(_SCAN_FAULTS, scan_fault_count),
        site_count=2,
        server_count=2,
        shard_count=8,
        cell_count=220_000,
        concurrency=2,
        has_releases=False,
        isolated_count=0,
        sample_size=DEFAULT_SAMPLE_SIZE,
    )
    return {name: experiment for name, experiment in (("burst", burst), ("scans", scans)) if experiment.faults}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", choices=("burst", "scans"), help="give all faults to one cluster")
    parser.add_argument("--kind", choices=sorted(dict(ALL_FAULTS)), action="append", help="inject only these kinds")
    parser.add_argument("--defect", choices=DEFECTS, action="append", default=[], help="plant it in the servers")
    parser.add_argument("--interval-seconds", type=float, default=0.8, help="mean time between faults")
    parser.add_argument("--directory", type=Path, help="keep the clusters and the records in this new directory")
    burst = parser.add_argument_group("the burst cluster")
    burst.add_argument("--sites", type=int, default=14)
    burst.add_argument("--servers", type=int, default=3)
    burst.add_argument("--shards", type=int, default=6)
    burst.add_argument("--cells", type=int, default=4000, help="cells at each site")
    burst.add_argument("--sample-size", type=int, default=200, help="meta-cells in the early rounds of half the jobs")
    burst.add_argument("--concurrency", type=int, default=40, help="runs in flight")
    options = parser.parse_args()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    experiments = create_experiments(options)
    with tempfile.TemporaryDirectory(prefix="fedmatch-faults-") as temporary_directory:
        directory = (options.directory or Path(temporary_directory)).absolute()
        records = [run_experiment(experiment, directory / name) for name, experiment in experiments.items()]
        required_totals = ["sampled_summaries"] + ["scans"] * ("scans" in experiments)
        if "burst" in experiments and len(experiments["burst"].faults) >= 2 * len(ALL_FAULTS) and not options.kind:
            required_totals += OPERATION_TOTALS
        sys.exit(print_report(records, required_totals=required_totals))


if __name__ == "__main__":
    main()
