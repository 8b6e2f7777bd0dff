"""Checks the five promises on real processes under load, while nodes fail. The last line of the output is JSON.

On one machine:

    python -m tests.faults [--faults 300] [--seed 0] [--defect NAME] [--directory KEPT_DIRECTORY]

`burst` has many small runs and gets five sixths of the faults. The other clusters run beside it, in turn:

- `large` has two large runs at a time, and gets the remaining sixth: the faults of shards, and crashes and pauses.
- `membership` has more servers than a record has copies. It gets a third as many faults in addition, among which
  servers are added, replaced and removed.
- `catch-up` gets a twentieth as many, one at a time, after which only outdated nodes can answer.
- `volumes` gets a tenth as many power losses and full disks. It needs root, and is left out otherwise.
- `atlases` gets an eighth as many faults of single nodes, while a researcher submits, cancels and updates atlases,
  and two further clients send competing commands.
- `workers` gets a sixth as many: those of remote workers, which every site has, and some of their sites.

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
import logging
import multiprocessing
import operator
import os
import shutil
import signal
import sys
import tempfile
from collections import Counter
from pathlib import Path

from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from tests.faults.atlases import ATLAS_FAULTS, run_atlas_experiment
from tests.faults.checker import OPERATION_TOTALS, print_report
from tests.faults.defects import DEFECTS
from tests.faults.experiment import Experiment, run_experiment
from tests.faults.injector import (
    ALL_FAULTS,
    CATCH_UP_KINDS,
    MEMBERSHIP_CHANGES,
    REMOTE_WORKER_KINDS,
    STALL_FAULTS,
    VOLUME_KINDS,
    create_faults,
)
from tests.faults.scenarios import SCENARIOS
from tests.faults.volumes import can_mount_volumes

_FAULT_DIVISORS = {"large": 6, "membership": 3, "catch-up": 20, "volumes": 10, "atlases": 8, "workers": 6}
_LARGE_RUN_FAULTS = tuple((kind, role) for kind, role in ALL_FAULTS if role == "shard" or kind in ("kill", "stop"))
_MEMBERSHIP_FAULTS = (
    *MEMBERSHIP_CHANGES * 2,
    *((kind, role) for kind, role in ALL_FAULTS if role == "server" or kind in ("kill", "stop", "partition")),
    *((kind, "site") for kind, scenario in SCENARIOS.items() if scenario.server_count != 0),
    *((kind, "site") for kind in ("withdrawal-during-run", "restored-disk-and-mirror", "empty-disk-and-mirror")),
)
_FAULTS_WITH_REMOTE_WORKERS = (
    *REMOTE_WORKER_KINDS * 3,
    *((kind, "site") for kind in ("kill", "stop", "empty-disk", "corrupt-dataset-while-serving")),
)


def create_experiments(options):
    def draw_faults(choices, count):
        choices = [(kind, role) for kind, role in choices if not options.kind or kind in options.kind]
        return create_faults(choices, count, options.seed) if choices else []

    counts = Counter({name: options.faults // divisor for name, divisor in _FAULT_DIVISORS.items()})
    counts["burst"] = options.faults - counts["large"]
    if options.skip_volumes:
        del counts["volumes"]
    counts = Counter({options.only: options.faults}) if options.only else counts
    burst_fault_count = counts["burst"]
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
    large = burst._replace(
        faults=draw_faults(_LARGE_RUN_FAULTS, counts["large"]),
        site_count=2,
        server_count=2,
        shard_count=8,
        cell_count=300_000,
        concurrency=2,
        has_releases=False,
        isolated_count=0,
        sample_size=DEFAULT_SAMPLE_SIZE,
    )
    membership = burst._replace(
        faults=draw_faults(_MEMBERSHIP_FAULTS, counts["membership"]),
        site_count=6,
        server_count=5,
        shard_count=5,
        concurrency=12,
        isolated_count=0,
    )
    small = membership._replace(site_count=4, server_count=3, shard_count=2, concurrency=4)
    experiments = {
        "burst": burst,
        "large": large,
        "membership": membership,
        "catch-up": small._replace(
            faults=draw_faults(CATCH_UP_KINDS, counts["catch-up"]), isolated_count=counts["catch-up"]
        ),
        "volumes": small._replace(faults=draw_faults(VOLUME_KINDS, counts["volumes"]), concurrency=8),
        "atlases": small._replace(faults=draw_faults(ATLAS_FAULTS, counts["atlases"]), concurrency=3),
        "workers": small._replace(faults=draw_faults(_FAULTS_WITH_REMOTE_WORKERS, counts["workers"]), concurrency=12),
    }
    return {name: experiment for name, experiment in experiments.items() if experiment.faults}


def run_experiments(experiments, directory):
    """Run two at a time, each in its own process because its relays need an interpreter lock. Return the records."""
    arguments = [
        (run_atlas_experiment if name == "atlases" else run_experiment, experiment, directory / name)
        for name, experiment in experiments.items()
    ]
    with multiprocessing.get_context("fork").Pool(2) as pool:
        return pool.starmap(operator.call, arguments, chunksize=1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--only", choices=("burst", *_FAULT_DIVISORS), help="give all faults to one cluster")
    parser.add_argument("--skip-volumes", action="store_true", help="omit the cluster `volumes`, which needs root")
    kinds = sorted(dict(ALL_FAULTS + MEMBERSHIP_CHANGES + CATCH_UP_KINDS + VOLUME_KINDS + REMOTE_WORKER_KINDS))
    parser.add_argument("--kind", choices=kinds, action="append", help="inject only these kinds")
    parser.add_argument("--defect", choices=DEFECTS, action="append", default=[], help="plant it in the nodes")
    parser.add_argument("--interval-seconds", type=float, default=0.8, help="mean time between faults")
    parser.add_argument("--directory", type=Path, help="keep the records in this new directory, also without a failure")
    burst = parser.add_argument_group("the burst cluster")
    burst.add_argument("--sites", type=int, default=14)
    burst.add_argument("--servers", type=int, default=3)
    burst.add_argument("--shards", type=int, default=6)
    burst.add_argument("--cells", type=int, default=4000, help="cells at each site")
    burst.add_argument("--sample-size", type=int, default=200, help="meta-cells in the early rounds of half the jobs")
    burst.add_argument("--concurrency", type=int, default=40, help="runs in flight")
    options = parser.parse_args()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    logging.disable(logging.WARNING)  # The injector reads the files that it has corrupted.
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    experiments = create_experiments(options)
    if "volumes" in experiments and not can_mount_volumes():
        parser.error("the cluster `volumes` cannot mount a loop device; run as root, or pass --skip-volumes")
    required_totals = ["sampled_summaries"] * (options.only != "atlases")
    if "atlases" in experiments:
        required_totals += ["atlas_unattended_end", "atlas_maps", "atlas_export_refusal"]
        required_totals += ["final_atlas_exports", "atlas_remote_calls", "rival_replies"]
    required_totals += ["moved_requests"] * ("membership" in experiments and not options.kind)
    if "burst" in experiments and len(experiments["burst"].faults) >= 2 * len(ALL_FAULTS) and not options.kind:
        required_totals += [*OPERATION_TOTALS, "worker_faults"]
    if "workers" in experiments and len(experiments["workers"].faults) >= len(_FAULTS_WITH_REMOTE_WORKERS):
        required_totals += ["remote_calls", "workers_with_withdrawn_data"] * (not options.kind)
    directory = (options.directory or Path(tempfile.mkdtemp(prefix="fedmatch-faults-"))).absolute()
    print(f"The records and logs are written to {directory}", file=sys.stderr, flush=True)
    exit_code = print_report(run_experiments(experiments, directory), required_totals=required_totals)
    if not (exit_code or options.directory):
        shutil.rmtree(directory)
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
