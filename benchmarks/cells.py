"""Measures each command that touches the cells of one large site, in core-seconds and GiB, under a memory limit.

Every process gets a data segment limit, and its start is included. The prepared sites in DIRECTORY are reused; the runs
are repeated on hard links to them. The last line of the output is JSON.
"""

import argparse
import json
import os
import resource
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from fedmatch import Client
from fedmatch.deploy.consortium import DATASET_NAME, describe_sites, start_cluster
from fedmatch.deploy.local import MANIFEST_NAME, LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.spec import PARTNER_SIDES, SIDES
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.truth import TYPE_NAMES, get_links
from fedmatch.synthetic.writer import write_site
from fedmatch.system import count_cores
from fedmatch.transport.config import NodeConfig

_GIB = 2**30
_POLL_SECONDS = 0.05
_PREPARE_SCRIPT = """
import pathlib, sys
from fedmatch.deploy.consortium import LocalCluster, describe_sites, prepare_sites
from fedmatch.system import configure_allocator
configure_allocator()
prepare_sites(LocalCluster(pathlib.Path(sys.argv[1])), describe_sites(list(map(int, sys.argv[2:]))), 60_000)
"""
_ANNOTATE_SCRIPT = """
import sys, anndata, fedmatch, pandas
from fedmatch.storage.hdf5 import open_hdf5_file
with open_hdf5_file(sys.argv[1]) as file:
    data = anndata.AnnData(obs=pandas.DataFrame(index=file["obs/_index"].asstr()[:100_000:10]))
fedmatch.annotate(data, *sys.argv[2:], offline=True)
"""
_MATCH_SCRIPT = """
import resource, sys, anndata, fedmatch, psutil
objects = [anndata.read_h5ad(path, backed="r") for path in sys.argv[2:]]
object_bytes = psutil.Process().memory_info().rss + 160 * sum(data.n_obs for data in objects)  # With their results.
resource.setrlimit(resource.RLIMIT_DATA, (int(sys.argv[1]) + object_bytes, resource.RLIM_INFINITY))
fedmatch.match(*objects, transfer_labels="label", protein_donor_column="donor", rna_donor_column="donor")
print("objects", object_bytes)
"""
_WITHDRAW_SCRIPT = """
import sys, time
from fedmatch.cli import main, withdraw
from fedmatch.site.storage.runs import RunStorage
redact_result = RunStorage.redact_result

def time_redaction(*arguments):
    start = time.process_time()
    redact_result(*arguments)
    print("redaction", time.process_time() - start)

RunStorage.redact_result, withdraw.prepare_successors = time_redaction, lambda *arguments: None
main.main()
"""
OPERATIONS = "filter", "genes", "atlas", "formats", "annotate", "backup"
"""The operations besides those with a target: sending labels, the h5ad export, the report and the withdrawal."""


class Table:
    def __init__(self) -> None:
        self.rows: dict[str, dict[str, float]] = {}

    def add_row(self, name: str, core_seconds: float, wall_seconds: float, peak_bytes: int) -> None:
        self.rows[name] = {"core_s": core_seconds, "wall_s": wall_seconds, "gib": peak_bytes / _GIB}
        self.rows[name] = {key: round(value, 2) for key, value in self.rows[name].items()}
        print(f"| {name} | {' | '.join(map(str, self.rows[name].values()))} |", flush=True)

    def measure_command(self, name: str, *arguments: object, exit_code: int = 0) -> str:
        """Run Python with `arguments`, and return its output."""
        start, command = time.monotonic(), [sys.executable, *map(str, arguments)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
            output, (_, status, usage) = process.stdout.read(), os.wait4(process.pid, 0)
        if os.waitstatus_to_exitcode(status) != exit_code:
            print(f"| {name} | failed: {output.strip().splitlines()[-1:]} |", flush=True)
            self.rows[name] = {}
        else:
            self.add_row(name, usage.ru_utime + usage.ru_stime, time.monotonic() - start, usage.ru_maxrss * 1024)
        return output

    @contextmanager
    def measure_site(self, name: str, site: psutil.Process) -> Iterator[None]:
        """Measure the serving `site` and its child processes together."""

        def add_processes(read_value: Callable[[psutil.Process], float]) -> float:
            total = 0.0
            for process in (site, *site.children(recursive=True)):
                with suppress(psutil.Error):
                    total += read_value(process)
            return total

        def poll_memory() -> None:
            while not has_ended.wait(_POLL_SECONDS):
                sizes.append(add_processes(lambda process: process.memory_info().rss))

        sizes, has_ended, start = [0.0], threading.Event(), time.monotonic()
        start_seconds = add_processes(lambda process: sum(process.cpu_times()[:4]))
        threading.Thread(target=poll_memory, daemon=True).start()
        try:
            yield
        finally:
            has_ended.set()
        core_seconds = add_processes(lambda process: sum(process.cpu_times()[:4])) - start_seconds
        self.add_row(name, core_seconds, time.monotonic() - start, int(max(sizes)))


def describe_pair(arguments: argparse.Namespace) -> dict[str, SyntheticSite]:
    return describe_sites([arguments.cells if side == arguments.side else arguments.partner_cells for side in SIDES])


def create_cluster(table: Table, arguments: argparse.Namespace) -> LocalCluster:
    sites, source_directory = describe_pair(arguments), arguments.directory / "prepared"
    if not (source_directory / MANIFEST_NAME).exists():
        LocalCluster.create(source_directory, list(sites), 1, 0, NodeConfig())
    sizes = (site.cell_count for site in sites.values())
    table.measure_command("Generate and prepare both sites", "-c", _PREPARE_SCRIPT, source_directory, *sizes)
    shutil.rmtree(arguments.directory / "cluster", ignore_errors=True)
    cluster = LocalCluster.create(arguments.directory / "cluster", list(sites), 1, 1, NodeConfig(worker_count=0))
    for name in sites:
        source, target = (get_node_directory(path, name) for path in (source_directory, cluster.directory))
        for path in filter(Path.is_dir, source.iterdir()):
            shutil.copytree(path, target / path.name, copy_function=os.link, dirs_exist_ok=True)
    return cluster


def measure_serving_site(table: Table, cluster: LocalCluster, arguments: argparse.Namespace) -> list[str]:
    """Return the id of a run with received labels, and of one that also has genes."""
    client, side, operations = Client(cluster.directory), arguments.side, arguments.operations
    site, run_ids = cluster.find_process(f"{side}-1"), []

    def execute_run(**options: object) -> str:
        status = client.wait_for_run(client.submit_run("protein-1", "rna-1", **options).run_id)
        if status.state != "succeeded":
            sys.exit(f"a run is {status.state}: {status.reason}")
        return status.run_id

    run_ids += (execute_run(seed=seed) for seed in range(1, arguments.runs))
    with table.measure_site("Run", site):
        run_ids.append(execute_run())
    with table.measure_site("Send labels", site):
        client.transfer_labels(run_ids[0], "label", sender=side)
    for run_id in run_ids[:2]:
        client.transfer_labels(run_id, "label", sender=PARTNER_SIDES[side])
    if "filter" in operations:
        with table.measure_site("Run with a filter", site):
            execute_run(**{f"{side}_where": ("label", TYPE_NAMES[:2])})
    if "genes" in operations:
        with table.measure_site(f"{'Send' if side == 'rna' else 'Receive'} 10 genes", site):
            client.impute_genes(run_ids[1], [gene for _, gene in get_links()[:10]])
    if "atlas" in operations:
        with table.measure_site("Atlas of one pair", site):
            client.submit_atlas("pair", "label", seed=arguments.runs)
            client.wait_for_atlas("pair")
    return run_ids[:2]


def measure_exports(table: Table, site: Path, run_ids: list[str], arguments: argparse.Namespace) -> None:
    def measure_export(name: str, suffix: str, *selection: str) -> None:
        path = arguments.directory / f"export.{suffix}"
        options = "--directory", site, "--output", path, "--offline", "--force"
        table.measure_command(name, "-m", "fedmatch", "site", "export", *selection, *options)
        if name == "Export with labels, h5ad" and "annotate" in arguments.operations:
            for source_name, source in (("file", [path]), ("site", [site, run_ids[0]])):
                table.measure_command(f"Annotate from the {source_name}", "-c", _ANNOTATE_SCRIPT, path, *source)
        path.unlink(missing_ok=True)

    for suffix in ("h5ad", "parquet", "csv") if "formats" in arguments.operations else ("h5ad",):
        measure_export(f"Export with labels, {suffix}", suffix, run_ids[0])
    if "genes" in arguments.operations and arguments.side == "protein":
        measure_export("Export with labels and 10 genes, h5ad", "h5ad", run_ids[1])
    if "atlas" in arguments.operations:
        measure_export("Export of the atlas, h5ad", "h5ad", "--atlas", "pair")


def measure_backup(table: Table, site: Path, directory: Path) -> None:
    path, restored = directory / "backup.zip", directory / "restored"
    table.measure_command("Check", "-m", "fedmatch", "check", "--directory", site, exit_code=1)  # No server is up.
    table.measure_command("Backup", "-m", "fedmatch", "backup", "--directory", site, "--output", path)
    table.measure_command("Restore", "-m", "fedmatch", "restore", path, "--directory", restored)
    path.unlink(missing_ok=True)
    shutil.rmtree(restored, ignore_errors=True)


def measure_withdrawal(table: Table, site: Path) -> None:
    """The stopped site tells no server, so the command exits with 3 after the deletion."""
    name, (attribution,) = "Withdraw, without the successor", read_registry(load_layout(site)).attributions.values()
    options = "--directory", site, "--dataset", DATASET_NAME, "--donor", next(iter(attribution.donors))
    output = table.measure_command(name, "-c", _WITHDRAW_SCRIPT, "site", "withdraw", *options, exit_code=3)
    if "Deleted" not in output:
        table.rows[name] = {}
        print(output)
    elif seconds := [float(line.split()[1]) for line in output.splitlines() if line.startswith("redaction")]:
        mean_seconds = sum(seconds) / len(seconds)
        table.add_row(f"Of that, each of {len(seconds)} runs", mean_seconds, mean_seconds, 0)


def measure_match(table: Table, arguments: argparse.Namespace) -> None:
    """The limit of `fedmatch.match` is raised by the size of the caller's objects, and its memory is given without."""
    paths, limit = [arguments.directory / f"{side}.h5ad" for side in SIDES], int(arguments.memory_gib * _GIB)
    arguments.directory.mkdir(exist_ok=True)
    for path, site in zip(paths, describe_pair(arguments).values(), strict=True):
        if not path.exists():
            write_site(site, path, thread_count=count_cores())
    del os.environ["ARROW_DEFAULT_MEMORY_POOL"]  # A caller does not set it, and the command sets it itself.
    output = table.measure_command("fedmatch.match", "-c", _MATCH_SCRIPT, limit, *paths)
    if row := table.rows["fedmatch.match"]:
        print(f"| Of that, beyond the objects | | | {row['gib'] - int(output.split()[-1]) / _GIB:.2f} |")
    resource.setrlimit(resource.RLIMIT_DATA, (limit, resource.RLIM_INFINITY))
    options = ["--transfer-label", "label", "--output", arguments.directory / "matched", "--force"]
    for side, path in zip(SIDES, paths, strict=True):
        options += f"--{side}", path, f"--{side}-donor-column", "donor"
    table.measure_command("fedmatch match, its own process", "-m", "fedmatch", "match", *options)


def measure_site(table: Table, arguments: argparse.Namespace) -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (int(arguments.memory_gib * _GIB), resource.RLIM_INFINITY))
    cluster = create_cluster(table, arguments)
    site = get_node_directory(cluster.directory, f"{arguments.side}-1")
    start_cluster(cluster)
    try:
        run_ids = measure_serving_site(table, cluster, arguments)
    finally:
        cluster.stop_processes()
    measure_exports(table, site, run_ids, arguments)
    options = "--site-directory", site, "--label-column", "label", "--output", arguments.directory / "report.html"
    table.measure_command("Site report", "-m", "fedmatch", "run", "report", run_ids[0], *options, "--offline")
    if "backup" in arguments.operations:
        measure_backup(table, site, arguments.directory)
    if not arguments.keep_donors:
        measure_withdrawal(table, site)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, required=True, help="needs about 1.2 GB for a million cells")
    parser.add_argument("--cells", type=int, default=3_000_000)
    parser.add_argument("--partner-cells", type=int, default=200_000)
    parser.add_argument("--side", choices=SIDES, default="protein")
    parser.add_argument("--memory-gib", type=float, default=3, help="the limit of each process")
    parser.add_argument("--runs", type=int, default=4, help="stored runs, at least 2")
    parser.add_argument("--operations", nargs="*", choices=OPERATIONS, default=OPERATIONS)
    parser.add_argument("--keep-donors", action="store_true", help="skip the withdrawal")
    parser.add_argument("--match", action="store_true", help="measure only `match`, from files and from objects")
    arguments, table = parser.parse_args(), Table()
    # As the command does. The limit would otherwise count memory that these libraries reserve and never use.
    os.environ.update(ARROW_DEFAULT_MEMORY_POOL="system", OPENBLAS_NUM_THREADS="1")
    print(f"| {arguments.cells:,} {arguments.side} cells | Core-s | Wall s | GiB |\n|---|---|---|---|")
    (measure_match if arguments.match else measure_site)(table, arguments)
    print(json.dumps({name: row.get("core_s") for name, row in table.rows.items()}))
    return not all(table.rows.values())


if __name__ == "__main__":
    sys.exit(main())
