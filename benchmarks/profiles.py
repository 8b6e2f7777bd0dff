"""Times the imputation of all genes and markers between two synthetic sites, through the command and through Python.

Usage: python -m benchmarks.profiles --directory DIRECTORY [--cells N] [--steps NAME ...]
A directory from an earlier call is reused. The last line of the output is JSON. `site_core_seconds` is the CPU time of
both sites and their workers, and `core_seconds` that of the caller.
"""

import argparse
import json
import resource
import subprocess
import sys
import tempfile
import time
import warnings
from collections.abc import Callable
from functools import partial
from pathlib import Path

import anndata
import h5py
import psutil

import fedmatch
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.storage.layout import load_layout
from fedmatch.transport.config import NodeConfig

SITES = "protein-1", "rna-1"
GENES = [f"GENE{index:04}" for index in range(100, 200)]


def count_site_seconds(cluster: LocalCluster) -> float:
    sites = filter(None, map(cluster.find_process, SITES))
    processes = [process for site in sites for process in (site, *site.children(recursive=True))]
    return sum(sum(process.cpu_times()[:4]) for process in processes)


def measure_step(cluster: LocalCluster, step: Callable[[], object]) -> dict[str, float]:
    def read_clocks() -> list[float]:
        return [time.monotonic(), count_site_seconds(cluster), sum(psutil.Process().cpu_times()[:4])]

    starts = read_clocks()
    step()
    values = (round(end - start, 1) for start, end in zip(starts, read_clocks(), strict=True))
    return dict(zip(("seconds", "site_core_seconds", "core_seconds"), values, strict=True))


def run_command(*arguments: object) -> None:
    subprocess.run([sys.executable, "-m", "fedmatch", *map(str, arguments)], check=True, capture_output=True)


def list_steps(cluster: LocalCluster, run_id: str, output_path: Path) -> dict[str, Callable[[], object]]:
    client, (protein, rna) = (
        fedmatch.Client(cluster.directory),
        (get_node_directory(cluster.directory, s) for s in SITES),
    )
    export = partial(run_command, "site", "export", run_id, "--output", output_path, "--force", "--directory")

    def annotate_cells() -> None:
        with h5py.File(output_path) as file:
            data = anndata.AnnData(obs=anndata.io.read_elem(file["obs"])[[]])
        with warnings.catch_warnings(action="ignore"):  # Most synthetic genes are noise.
            fedmatch.annotate(data, protein, run_id, genes=GENES)

    return {
        "all_genes_first": lambda: client.impute_genes(run_id),
        "all_genes_command": partial(
            run_command, "run", "impute-genes", run_id, "--cluster", cluster.directory, "--all"
        ),
        "all_genes_python": lambda: client.impute_genes(run_id),
        "all_markers_python": lambda: client.impute_proteins(run_id),
        "export_all_markers": partial(export, rna, "--markers", "*"),
        "export_no_gene": partial(export, protein),
        "export_100_genes": partial(export, protein, "--genes", ",".join(GENES)),
        "annotate_100_genes": annotate_cells,
        "100_genes_by_name": lambda: client.impute_genes(run_id, GENES),
    }


def measure_steps(cluster: LocalCluster, names: list[str] | None) -> dict[str, object]:
    client, report = fedmatch.Client(cluster.directory), dict[str, object]()
    layouts = [load_layout(get_node_directory(cluster.directory, site)) for site in SITES]
    for path in (path for layout in layouts for path in layout.column_directories[0].glob("*/_features-*")):
        path.unlink()  # The cache of an earlier call.
    run_id = client.wait_for_run(client.submit_run(*SITES).run_id, timeout_seconds=600).run_id
    client.impute_genes(client.wait_for_run(client.submit_run(*SITES).run_id).run_id, GENES[0])  # Compiles the kernels.
    with tempfile.TemporaryDirectory(dir=cluster.directory) as directory:
        for name, step in list_steps(cluster, run_id, Path(directory) / "cells.h5ad").items():
            if names is None or name in names:
                report[name] = measure_step(cluster, step)
    for entry in read_audit_entries(layouts[1]):
        if entry.run_id == run_id and entry.kind in ("genes", "gene_profiles"):
            report[entry.kind] = {"count": len(entry.names), "bytes": entry.byte_count}
    client.remove_run(run_id)
    return report | {"peak_command_gib": round(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss / 2**20, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--cells", type=int, default=3_000_000)
    parser.add_argument("--steps", nargs="*", help="Default: all.")
    arguments = parser.parse_args()
    if not (arguments.directory / MANIFEST_NAME).exists():
        cluster = LocalCluster.create(arguments.directory, SITES, 1, 1, NodeConfig())
        prepare_sites(cluster, describe_sites([arguments.cells] * 2), metacell_count=60_000)
    else:
        cluster = LocalCluster(arguments.directory)
    start_cluster(cluster)
    try:
        print(json.dumps(measure_steps(cluster, arguments.steps)))
    finally:
        cluster.stop_processes()


if __name__ == "__main__":
    main()
