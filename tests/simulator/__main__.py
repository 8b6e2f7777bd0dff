"""Simulate the protocol under random faults. Prints the trace of the first failed seed, then a line of JSON."""

import argparse
import json
import sys
from concurrent.futures import ProcessPoolExecutor

from tests.simulator.runner import Summary, simulate_seeds, trace_seed

_BATCH_SIZE = 250
_MAX_LISTED_FAILURES = 30


def parse_seeds(text):
    start, _, stop = text.partition(":")
    return range(int(start), int(stop or int(start) + 1))


def main():
    parser = argparse.ArgumentParser(prog="python -m tests.simulator", description=__doc__)
    parser.add_argument("--seeds", type=parse_seeds, default="0:5000", help="A:B (without B), or one seed to trace")
    parser.add_argument("--jobs", type=int, default=1, help="number of processes")
    arguments = parser.parse_args()
    seeds, total = arguments.seeds, Summary()
    batches = [seeds[start : start + _BATCH_SIZE] for start in range(0, len(seeds), _BATCH_SIZE)]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        for summary in executor.map(simulate_seeds, batches):
            for seed, message in list(summary.failures.items())[: max(_MAX_LISTED_FAILURES - len(total.failures), 0)]:
                print(f"seed {seed}: {message}", file=sys.stderr)
            total.failures |= summary.failures
            total.faults += summary.faults
            total.totals += summary.totals
    if total.failures or len(seeds) == 1:
        seed = min(total.failures or seeds)
        print(f"Trace of seed {seed}:\n{trace_seed(seed)}")
    print(json.dumps({**total.totals, "faults": total.faults, "violations": len(total.failures)}, sort_keys=True))
    return bool(total.failures)


if __name__ == "__main__":
    sys.exit(main())
