"""Hundreds of processes on one machine, with small datasets. The last line of the output is JSON.

The CPU time per run and the idle CPU time show what grows with the number of nodes. With several numbers of servers,
the last line has the ratio of the CPU time per run between the last and the first of them.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from benchmarks.burst import list_running_processes, read_core_seconds
from benchmarks.load import add_load_arguments, measure_load
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.transport.config import NodeConfig

_DISTINCT_SITE_COUNT = 4
_IDLE_SECONDS = 5


def create_cluster(directory: Path, server_count: int, arguments: argparse.Namespace) -> LocalCluster:
    """Create a cluster whose sites hold copies of a few prepared datasets."""
    originals = describe_sites([arguments.cells] * _DISTINCT_SITE_COUNT)
    source = LocalCluster.create(directory / "source", list(originals), 1, 0, NodeConfig())
    prepare_sites(source, originals, arguments.cells)
    names = list(describe_sites([arguments.cells] * arguments.sites))
    defaults = NodeConfig(thread_count=1)
    cluster = LocalCluster.create(directory / "cluster", names, server_count, arguments.shards, defaults)
    for index, name in enumerate(names):
        original = source.processes[list(originals)[index % _DISTINCT_SITE_COUNT]]
        for path in ("catalog", "data/datasets"):
            paths = (Path(process.node_directory, path) for process in (original, cluster.processes[name]))
            shutil.copytree(*paths, copy_function=os.link)
    return cluster


def read_server_seconds(cluster: LocalCluster) -> np.ndarray:
    return np.array([sum(process.cpu_times()[:2]) for process in list_running_processes(cluster, "server")])


def measure_cluster(server_count: int, arguments: argparse.Namespace) -> dict:
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as directory:
        cluster = create_cluster(Path(directory), server_count, arguments)
        start_cluster(cluster)
        try:
            time.sleep(_IDLE_SECONDS)  # The sites catch up with every server.
            first = read_core_seconds(cluster)
            time.sleep(_IDLE_SECONDS)
            second, server_seconds = read_core_seconds(cluster), read_server_seconds(cluster)
            figures = measure_load(Client(cluster.directory), arguments)
            third, server_seconds = read_core_seconds(cluster), read_server_seconds(cluster) - server_seconds
        finally:
            cluster.stop_processes()
    figures["core_seconds_per_run"] = {role: round((third[role] - second[role]) / arguments.runs, 4) for role in first}
    figures["busiest_server_ratio"] = round(server_seconds.max() / server_seconds.mean(), 2)
    figures["idle_cores_per_process"] = {
        role: round((second[role] - first[role]) / _IDLE_SECONDS / len(cluster.list_names(role)), 4) for role in first
    }
    return {"servers": server_count, "processes": len(cluster.processes), **figures}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--sites", type=int, default=120)
    parser.add_argument("--servers", type=int, nargs="+", default=[3, 24], help="one cluster for each")
    parser.add_argument("--shards", type=int, default=72)
    parser.add_argument("--cells", type=int, default=5000)
    add_load_arguments(parser)
    parser.set_defaults(runs=300, exponent=0.5, distinct_seeds=25)
    arguments, clusters = parser.parse_args(), []
    for server_count in arguments.servers:
        clusters.append(measure_cluster(server_count, arguments))
        print(json.dumps(clusters[-1]), flush=True)
    violation_count = sum(figures["violations"] for figures in clusters)
    if len(clusters) > 1:
        first, last = (clusters[index]["core_seconds_per_run"] for index in (0, -1))
        ratios = {role: round(last[role] / first[role], 2) for role in first}
        print(json.dumps({**clusters[-1], "violations": violation_count, "core_seconds_ratio": ratios}))
    return int(violation_count != 0)


if __name__ == "__main__":
    sys.exit(main())
