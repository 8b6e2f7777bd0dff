"""Checks the five promises on real processes under load, while nodes fail. The last line of the output is JSON.

On one machine:

    python -m tests.faults [--faults 300] [--seed 0] [--sites 14] [--cells 4000] [--directory KEPT_DIRECTORY]

On separate machines, from the repository's root, with node directories from `fedmatch.deploy.nodes.create_nodes`:

1. On each node, at every start:
       python -m tests.faults.recorder server --directory NODE >> RECORDS/NAME.jsonl    # or: shard, site serve
2. On the client, once all nodes are ready and before any fault:
       python -m tests.faults.load --cluster CLUSTER --twins >> RECORDS/client.jsonl
3. On the client, while faults are injected from outside. Heal everything before the drain time ends:
       python -m tests.faults.load --cluster CLUSTER --seconds 300 >> RECORDS/client.jsonl
4. On each site, while it serves:
       python -m tests.faults.collector --directory NODE >> RECORDS/NAME-collected.jsonl
   When it has ended on all sites, repeat it with --audit-only, because an export can make the partner send arrays.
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
from tests.faults.checker import print_report
from tests.faults.experiment import Experiment, run_experiment
from tests.faults.injector import create_faults


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", type=int, default=300)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--shards", type=int, default=6)
    parser.add_argument("--cells", type=int, default=4000, help="cells at each site")
    parser.add_argument("--sample-size", type=int, default=DEFAULT_SAMPLE_SIZE, help="meta-cells in early rounds")
    parser.add_argument("--concurrency", type=int, default=40, help="runs in flight")
    parser.add_argument("--interval-seconds", type=float, default=0.8, help="mean time between faults")
    parser.add_argument("--directory", type=Path, help="keep the cluster and the record in this new directory")
    options = parser.parse_args()
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    experiment = Experiment(
        create_faults(options.faults, options.seed),
        options.seed,
        options.sites,
        options.servers,
        options.shards,
        options.cells,
        options.concurrency,
        options.interval_seconds,
        options.sample_size,
    )
    with tempfile.TemporaryDirectory(prefix="fedmatch-faults-") as temporary_directory:
        record_directory = run_experiment(experiment, options.directory or Path(temporary_directory))
        sys.exit(print_report(record_directory))


if __name__ == "__main__":
    main()
