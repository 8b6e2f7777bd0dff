"""The scale test's power loss on one machine: python -m journal.experiments.power_loss DIRECTORY

A tenth of the servers and shards fail at once under a sustained load, and restart later. In a silent trial they are
suspended for the outage and killed at its end, so that no peer gets a connection reset.
"""

import argparse
import random
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.scale import create_cluster
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster

SITE_COUNT, SERVER_COUNT, SHARD_COUNT, CLIENT_COUNT = 72, 24, 72, 144
OUTAGE_SECONDS, TRIAL_COUNT = 50, 6


def run_trial(cluster: LocalCluster, seed: int) -> int:
    generator, is_silent = random.Random(seed), bool(seed % 2)
    options = f"--clients {CLIENT_COUNT} --sites {SITE_COUNT} --seed {seed} --duration 100 --timeout 240"
    command = [sys.executable, "-m", "benchmarks.sustained", "--cluster", str(cluster.directory), *options.split()]
    load = subprocess.Popen([*command, "--repeat-slowest", "20"])
    groups = cluster.list_names("server"), cluster.list_names("shard")
    names = [name for group in groups for name in generator.sample(group, -(-len(group) // 10))]
    processes = [cluster.find_process(name) for name in names]
    time.sleep(40)
    for process in processes:
        process.suspend() if is_silent else process.kill()
    time.sleep(OUTAGE_SECONDS)
    for process in processes if is_silent else ():
        process.kill()
    cluster.stop_processes(names)
    cluster.start_processes(names)
    exit_code = load.wait()
    memory_gib = sum(cluster.find_process(name).memory_full_info().pss for name in cluster.processes) / 2**30
    print(f"{seed=}, {is_silent=}, {exit_code=}, {memory_gib=:.1f}", flush=True)
    return exit_code


if __name__ == "__main__":
    sizes = argparse.Namespace(cells=5000, sites=SITE_COUNT, shards=SHARD_COUNT)
    cluster = create_cluster(Path(sys.argv[1]), SERVER_COUNT, sizes)
    start_cluster(cluster)
    try:
        sys.exit(max(run_trial(cluster, seed) for seed in range(TRIAL_COUNT)))
    finally:
        cluster.stop_processes()
