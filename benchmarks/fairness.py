"""A researcher's run behind another researcher's backlog, against the same run on an idle cluster. Prints JSON.

Both use the same two sites. Example: python -m benchmarks.fairness --directory .cache/fairness
"""

import argparse
import json
import os
import shutil
import statistics
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from msgspec.structs import replace

from benchmarks.load import execute_runs, plan_runs
from fedmatch.client import Client, RunPlan
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.pki.authority import issue_node
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.site.governance.policy import WILDCARD, load_policy, write_policy
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.config import CONFIG_FILE, NodeConfig


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    parser.add_argument("--cells", type=int, default=1_000_000)
    parser.add_argument("--metacells", type=int, default=60_000)
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--site-cores", type=int, default=1, help="each site is pinned to this many cores")
    parser.add_argument("--backlog", type=int, default=500)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--timeout", type=float, default=300.0, help="for one run, in seconds")
    return parser.parse_args()


def prepare_cluster(directory: Path, arguments: argparse.Namespace) -> LocalCluster:
    if (directory / MANIFEST_NAME).exists():
        return LocalCluster(directory)
    sites = describe_sites([arguments.cells] * 2)
    cluster = LocalCluster.create(
        directory, list(sites), 1, arguments.shards, NodeConfig(thread_count=arguments.site_cores)
    )
    for site in sites:
        path = load_layout(get_node_directory(directory, site)).policy_path
        write_policy(path, replace(load_policy(path), researchers=(WILDCARD,)))
    prepare_sites(cluster, sites, arguments.metacells)
    (directory / "colleague").mkdir()
    issue_node(directory / "authority", directory / "colleague", "colleague", "researcher")
    shutil.copy(directory / CONFIG_FILE, directory / "colleague")
    return cluster


def pin_sites(cluster: LocalCluster, core_count: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    for index, process in enumerate(filter(None, map(cluster.find_process, cluster.list_names("site")))):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, cores[index * core_count : (index + 1) * core_count])


def measure_fairness(cluster: LocalCluster, arguments: argparse.Namespace) -> dict:
    client, colleague = Client(cluster.directory), Client(cluster.directory / "colleague")
    protein_site, rna_site = cluster.list_names("site")

    def plan_pair_runs(researcher: Client, count: int) -> list[RunPlan]:
        return plan_runs(researcher, [(protein_site, rna_site)] * count, 0, DEFAULT_SAMPLE_SIZE, links=get_links())

    def time_runs() -> list[float]:
        plans = plan_pair_runs(colleague, arguments.repeats)
        results = [execute_runs(colleague, [plan], arguments.timeout)[0] for plan in plans]
        assert all(result.status.state == "succeeded" or not result.status.is_terminal for result in results)
        return [round(result.seconds, 2) for result in results]

    execute_runs(colleague, plan_pair_runs(colleague, 1))
    idle_seconds = time_runs()
    backlog = plan_pair_runs(client, arguments.backlog)
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(client.submit_plan, backlog))
        loaded_seconds = time_runs()
        statuses = list(executor.map(client.cancel_run, [plan.run_id for plan in backlog]))
    for plan in backlog:
        client.wait_for_run(plan.run_id)
    ratio = round(statistics.median(loaded_seconds) / statistics.median(idle_seconds), 2)
    return {
        "idle_seconds": idle_seconds,
        "loaded_seconds": loaded_seconds,
        "ratio": ratio,
        "finished_backlog_runs": sum(status.state == "succeeded" for status in statuses),
    }


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="fedmatch-fairness-") as scratch_directory:
        cluster = prepare_cluster(arguments.directory or Path(scratch_directory), arguments)
        start_cluster(cluster)
        try:
            pin_sites(cluster, arguments.site_cores)
            print(json.dumps(measure_fairness(cluster, arguments)))
        finally:
            cluster.stop_processes()


if __name__ == "__main__":
    main()
