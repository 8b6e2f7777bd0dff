"""One run from files to files, for a custodian who holds both datasets."""

import tempfile
import threading
from collections.abc import Mapping
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Literal

import msgspec

from fedmatch.client import Client, RunPlan, Where, create_filter, create_parameters
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory, write_open_policy
from fedmatch.errors import InputError, RunError
from fedmatch.links.resolve import read_links, resolve_links
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.spec import MIN_LINK_COUNT, SIDES, CellFilter, Side
from fedmatch.site.storage.catalog import PrepareOptions, ReportProgress, register_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import create_directory, replace_file, write_file
from fedmatch.system import count_cores
from fedmatch.transport.config import NodeConfig

_POLL_SECONDS = 0.25


def match_files(
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    output_directory: Path,
    *,
    links_path: Path | None,
    label_columns: tuple[str, ...] = (),
    imputed_genes: tuple[str, ...] = (),
    shard_count: int,
    seed: int,
    sample_size: int | Literal["all"],
    accept_inconclusive: bool = False,
    protein_where: Where | None = None,
    rna_where: Where | None = None,
    report_progress: ReportProgress,
) -> tuple[RunPlan, RunStatus, dict[Side, str]]:
    """Start a cluster, run one job, export both results and stop the cluster. On failure, write nothing.

    Returns the plan, the final status and the value scale of each file.
    """
    create_parameters(seed, sample_size)
    filters: dict[Side, CellFilter | None] = {
        "protein": create_filter(protein_where, "protein"),
        "rna": create_filter(rna_where, "rna"),
    }
    _check_output_directory(output_directory, paths)
    requested = None if links_path is None else read_links(links_path)
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as scratch_directory:
        cluster = LocalCluster.create(Path(scratch_directory), SIDES, 1, shard_count, NodeConfig())
        try:
            # These start while the files are prepared. Further shards start later, from numba's cache.
            cluster.start_processes(["server-1", "shard-1", *SIDES])
            genes, label_senders = _check_names(paths, options, requested, label_columns, imputed_genes, filters)
            options = {**options, "rna": msgspec.structs.replace(options["rna"], extra_genes=genes)}
            value_scales = _prepare_sites(cluster, paths, options, report_progress)
            cluster.start_processes()
            cluster.wait_until_ready()
            client = Client(cluster.directory)
            plan = client.plan_run(
                *SIDES,
                links=requested,
                seed=seed,
                sample_size=sample_size,
                accept_inconclusive=accept_inconclusive,
                protein_where=protein_where,
                rna_where=rna_where,
            )
            status = client.submit_plan(plan)
            while not status.is_terminal and status.state != "paused":
                status = client.wait_for_run(plan.run_id, timeout_seconds=_POLL_SECONDS)
                report_progress("Matching", 1.0 if status.is_terminal else status.rounds / (status.rounds + 4))
                cluster.check_processes()
            if status.state != "succeeded":
                raise RunError(f"the run is {status.state}: {status.reason}")
            for side, label_column in label_senders:
                on_progress = partial(report_progress, f"{side}: Transferring labels")
                client.transfer_labels(plan.run_id, label_column, sender=side, on_progress=on_progress)
            if imputed_genes:
                client.impute_genes(plan.run_id, imputed_genes, on_progress=partial(report_progress, "Imputing genes"))
        finally:
            cluster.stop_processes()
        _export_results(cluster, status, output_directory)
    return plan, status, value_scales


def _get_output_path(output_directory: Path, side: Side) -> Path:
    return output_directory / f"{side}.h5ad"


def _check_output_directory(output_directory: Path, paths: Mapping[Side, Path]) -> None:
    if output_directory.exists() and not output_directory.is_dir():
        raise InputError(f"the output {output_directory} is not a directory")
    is_previous_output = (output_directory / "run.json").exists()
    inputs = {path.resolve() for path in paths.values()}
    for side in SIDES:
        path = _get_output_path(output_directory, side)
        if path.resolve() in inputs or (path.exists() and not is_previous_output):
            raise InputError(f"the output would overwrite {path}; choose another output directory")


def _check_names(
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    requested: list[tuple[str, str]] | None,
    label_columns: tuple[str, ...],
    imputed_genes: tuple[str, ...],
    filters: Mapping[Side, CellFilter | None],
) -> tuple[tuple[str, ...], list[tuple[Side, str]]]:
    """Check all names before the long preparation. Return the linked genes and each label column with its side."""
    from fedmatch.datasets.inspection import read_source_names
    from fedmatch.releases.genes import find_gene_indices

    names = {side: read_source_names(paths[side], options[side], label_columns) for side in SIDES}
    markers, genes = names["protein"].features, names["rna"].features
    find_gene_indices(genes, imputed_genes)
    for side, cell_filter in filters.items():
        if cell_filter is not None and cell_filter.column not in names[side].columns:
            columns = ", ".join(names[side].columns) or "none"
            raise InputError(f"the {side} file has no annotation column {cell_filter.column!r}; it has: {columns}")
    label_senders = [
        (side, column) for column in label_columns for side in SIDES if column in names[side].shared_labels
    ]
    for label_column in set(label_columns) - {column for _, column in label_senders}:
        if any(label_column in names[side].columns for side in SIDES):
            raise InputError(f"no value of column {label_column!r} is shared by enough cells to be transferred")
        columns = "; ".join(f"the {side} file has {list(names[side].columns)}" for side in SIDES)
        raise InputError(f"neither file has the annotation column {label_column!r}: {columns}")
    resolved = resolve_links(markers, genes, requested, options["protein"].source.get_marker_genes())
    if len(resolved.links) < MIN_LINK_COUNT:
        raise InputError(
            f"too few links: {len(resolved.links)} markers are linked to a gene, but at least {MIN_LINK_COUNT} are "
            f"required; list more with --links. Unlinked markers: {', '.join(resolved.unlinked_markers) or 'none'}"
        )
    return tuple(sorted({gene for link in resolved.links for gene in link.genes})), label_senders


def _prepare_site(cluster: LocalCluster, path: Path, options: PrepareOptions, report_progress: ReportProgress) -> str:
    """Register the file at the site of its side, and return its value scale."""
    side = options.side
    directory = get_node_directory(cluster.directory, side)
    write_open_policy(directory, options.min_metacell_donors)  # Nothing leaves the custodian, so no donors are needed.
    try:
        return register_dataset(
            load_layout(directory),
            "input",
            str(path.absolute()),
            options,
            thread_count=count_cores(),
            report_progress=lambda stage, fraction: report_progress(f"{side}: {stage}", fraction),
        ).value_scale
    except InputError as error:
        raise InputError(f"{side} input: {error}") from error


def _prepare_sites(
    cluster: LocalCluster,
    paths: Mapping[Side, Path],
    options: Mapping[Side, PrepareOptions],
    report_progress: ReportProgress,
) -> dict[Side, str]:
    """Prepare both files at once, so that each uses the cores during the other's serial steps."""
    is_cancelled = threading.Event()

    def report_unless_cancelled(stage: str, fraction: float) -> None:
        if is_cancelled.is_set():
            raise CancelledError
        report_progress(stage, fraction)

    with ThreadPoolExecutor(len(SIDES)) as executor:
        try:
            futures = {
                side: executor.submit(_prepare_site, cluster, paths[side], options[side], report_unless_cancelled)
                for side in SIDES
            }
            return {side: future.result() for side, future in futures.items()}
        finally:
            is_cancelled.set()


def _export_results(cluster: LocalCluster, status: RunStatus, output_directory: Path) -> None:
    from fedmatch.site.export import load_result

    with ThreadPoolExecutor() as executor:
        directories = [get_node_directory(cluster.directory, side) for side in SIDES]
        protein, rna = executor.map(load_result, directories, [status.run_id] * len(SIDES))
    create_directory(output_directory.absolute())
    with (
        replace_file(_get_output_path(output_directory, "protein")) as protein_path,
        replace_file(_get_output_path(output_directory, "rna")) as rna_path,
    ):
        protein.write_h5ad(protein_path)
        rna.write_h5ad(rna_path)
    write_file(output_directory / "run.json", msgspec.json.format(msgspec.json.encode(status)), b"\n", mode=0o666)
