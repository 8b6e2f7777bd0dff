"""Simulates the production servers, sites, shards, clients and changes of servers under random faults.

Example: python -m tests.simulator.cluster --seeds 0:1000. A single seed prints its trace.
"""

import argparse
import sys
import traceback
from collections import Counter

from tests.simulator.cluster.atlases import simulate_atlas_seed, simulate_rival_seed
from tests.simulator.cluster.directed_schedule import simulate_directed_seed
from tests.simulator.cluster.progress_schedule import simulate_progress_seed
from tests.simulator.cluster.schedule import simulate_seed


def simulate_both_atlas_loads(seed, trace):
    return simulate_atlas_seed(seed, trace) + simulate_rival_seed(seed, trace)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", default="0:100", help="SEED, or FIRST:END without END")
    parser.add_argument("--directed", action="store_true", help="aim the faults at the nodes that confirm each write")
    parser.add_argument("--progress", action="store_true", help="aim them at the nodes that report each status")
    parser.add_argument("--atlases", action="store_true", help="submit atlases, and then let two clients compete")
    arguments = parser.parse_args()
    simulate = simulate_directed_seed if arguments.directed else simulate_seed
    simulate = simulate_progress_seed if arguments.progress else simulate
    simulate = simulate_both_atlas_loads if arguments.atlases else simulate
    first, _, end = arguments.seeds.partition(":")
    totals = Counter()
    for seed in range(int(first), int(end or int(first) + 1)):
        trace = []
        try:
            totals += simulate(seed, trace)
        except Exception as error:
            totals["violations"] += 1
            print(f"seed {seed}: {error!r}", flush=True)
            trace.append(traceback.format_exc())
        if not end:
            print("\n".join(trace))
    print(dict(sorted(totals.items())))
    return int(totals["violations"] > 0)


if __name__ == "__main__":
    sys.exit(main())
