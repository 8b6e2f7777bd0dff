"""Times releases from an RNA site whose source is an h5ad file, from the request to the delivery.

Usage: taskset -c 0-3 python -m benchmarks.releases --directory DIRECTORY [--cells N]
A directory from an earlier call is reused. The last line of the output is JSON.
"""

import argparse
import json
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from fedmatch import Client
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.sites import DONOR_COLUMN
from fedmatch.synthetic.writer import write_site
from fedmatch.system import count_cores
from fedmatch.transport.config import NodeConfig

PROTEIN_CELL_COUNT = 600_000
REPEAT_COUNT = 3
LARGE_RELEASE_COUNT = 20


def create_cluster(directory: Path, cell_count: int) -> None:
    sites = describe_sites([PROTEIN_CELL_COUNT, cell_count])
    cluster, path = LocalCluster.create(directory, list(sites), 1, 1, NodeConfig()), directory.absolute() / "rna.h5ad"
    write_site(sites["rna-1"], path, thread_count=count_cores())
    time.sleep(0.1)  # A file that has only just been written has no fingerprint.
    options = PrepareOptions("rna", min_metacell_donors=3, donor_column=DONOR_COLUMN)
    layout = load_layout(get_node_directory(directory, "rna-1"))
    register_dataset(layout, "cells", str(path), options, thread_count=count_cores())
    prepare_sites(cluster, sites, metacell_count=60_000)


def time_call(function: Callable[..., object], *arguments: object) -> float:
    start_time = time.monotonic()
    function(*arguments)
    return round(time.monotonic() - start_time, 2)


def list_genes(index: int, count: int) -> list[str]:
    return [f"GENE{number:04}" for number in range(100 * (index + 1), 100 * (index + 1) + count)]


def time_releases(cluster: LocalCluster) -> dict[str, list[float]]:
    client, layout = Client(cluster.directory), load_layout(get_node_directory(cluster.directory, "rna-1"))
    run_id = client.wait_for_run(client.submit_run("protein-1", "rna-1").run_id, timeout_seconds=300).run_id
    client.transfer_labels(run_id, "label")  # Compiles the kernels.
    client.impute_genes(run_id, list_genes(0, 1))
    seconds: dict[str, list[float]] = defaultdict(list)
    for index in range(REPEAT_COUNT):
        for path in layout.column_directories[0].glob("*/_labels-*"):
            path.unlink()
        seconds["first_labels"].append(time_call(client.transfer_labels, run_id, "label"))
        seconds["repeated_labels"].append(time_call(client.transfer_labels, run_id, "label"))
        seconds["100_genes"].append(time_call(client.impute_genes, run_id, list_genes(index, 100)))
    with ThreadPoolExecutor(LARGE_RELEASE_COUNT) as executor:
        futures = [executor.submit(client.impute_genes, run_id, list_genes(i, 100)) for i in range(LARGE_RELEASE_COUNT)]
        time.sleep(3)
        for _ in range(REPEAT_COUNT):
            seconds["labels_behind_large"].append(time_call(client.transfer_labels, run_id, "label"))
            seconds["1_gene_behind_large"].append(time_call(client.impute_genes, run_id, "GENE0050"))
        for future in futures:
            future.result()
    client.remove_run(run_id)
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cells", type=int, default=2_000_000)
    arguments = parser.parse_args()
    if not (arguments.directory / MANIFEST_NAME).exists():
        create_cluster(arguments.directory, arguments.cells)
    cluster = LocalCluster(arguments.directory)
    start_cluster(cluster)
    try:
        print(json.dumps({"seconds": time_releases(cluster)}))
    finally:
        cluster.stop_processes()


if __name__ == "__main__":
    main()
