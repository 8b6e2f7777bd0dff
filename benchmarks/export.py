"""Times `fedmatch site export`, process start included, before and after a label and ten genes have been released.

Usage: python -m benchmarks.export --directory DIRECTORY [--cells N]
A directory from an earlier call is reused. The last line of the output is JSON.
"""

import argparse
import json
import subprocess
import sys
import time
from pathlib import Path

from fedmatch import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.config import NodeConfig

RNA_CELL_COUNT = 200_000
REPEAT_COUNT = 3


def time_export(cluster: LocalCluster, run_id: str, suffix: str) -> list[float]:
    path, directory = cluster.directory / f"export.{suffix}", get_node_directory(cluster.directory, "protein-1")
    command = [sys.executable, "-m", "fedmatch", "site", "export", run_id, "--directory", directory, "--output", path]
    seconds = []
    for _ in range(REPEAT_COUNT):
        start_time = time.monotonic()
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        seconds.append(round(time.monotonic() - start_time, 2))
        path.unlink()
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cells", type=int, default=3_000_000)
    arguments = parser.parse_args()
    sites = describe_sites([arguments.cells, RNA_CELL_COUNT])
    if not (arguments.directory / MANIFEST_NAME).exists():
        LocalCluster.create(arguments.directory, list(sites), 1, 1, NodeConfig())
    cluster = LocalCluster(arguments.directory)
    prepare_sites(cluster, sites, metacell_count=60_000)
    start_cluster(cluster)
    try:
        client = Client(cluster.directory)
        run_id = client.wait_for_run(client.submit_run(*sites).run_id).run_id
        report = {suffix: time_export(cluster, run_id, suffix) for suffix in ("h5ad", "parquet", "csv")}
        client.transfer_labels(run_id, "label")
        client.impute_genes(run_id, [gene for _, gene in get_links()[:10]])
        report["h5ad_with_releases"] = time_export(cluster, run_id, "h5ad")
    finally:
        cluster.stop_processes()
    print(json.dumps({"run_id": run_id, "seconds": report}))


if __name__ == "__main__":
    main()
