"""One run from files to files, for a custodian who holds both datasets."""

import importlib
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Literal, ParamSpec, TypeVar

import msgspec

from fedmatch.client import Client, RunPlan, Where, create_filter, create_parameters
from fedmatch.datasets.composition import LineageCount
from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.vocabulary import is_acquisition_name
from fedmatch.deploy.inputs import check_declarations, check_match_space, check_names, register_inputs
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory, write_open_policy
from fedmatch.deploy.warm_up import Stage, start_compilation
from fedmatch.errors import InputError, RunError, UnavailableError
from fedmatch.links.resolve import read_links
from fedmatch.protocol.api import RunStatus
from fedmatch.protocol.spec import SIDES, CellFilter, Side
from fedmatch.site.governance.policy import WILDCARD
from fedmatch.site.storage.catalog import ReportProgress
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.files import create_directory, is_any_of, write_file
from fedmatch.storage.outputs import check_replaceable, compute_output_digest
from fedmatch.storage.temporary import create_temporary_directory, replace_private_files
from fedmatch.transport.config import NodeConfig

_POLL_SECONDS = 0.25
_RETRY_SECONDS = 0.5
_RETRY_COUNT = 30
"""The nodes reconnect after a suspension of the job. This is not a timeout, because the clock advances during one."""
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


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
    protein_region: Where | None = None,
    rna_region: Where | None = None,
    accept_conflicting_links: bool = False,
    force: bool = False,
    report_progress: ReportProgress,
    report_warning: Callable[[str], None],
) -> tuple[RunPlan, RunStatus, dict[Side, tuple[str, list[LineageCount]]]]:
    """Start a cluster, run one job, export both results and stop the cluster. On failure, write nothing.

    Returns the plan, the final status and the value scale and lineages of each file.
    """
    create_parameters(seed, sample_size)
    filters: dict[Side, CellFilter | None] = {
        "protein": create_filter("protein", protein_where, protein_region),
        "rna": create_filter("rna", rna_where, rna_region),
    }
    _check_output_directory(output_directory, paths, force)
    requested = None if links_path is None else read_links(links_path)
    with start_compilation(report_progress) as compilation, create_temporary_directory() as scratch_directory:
        cluster = LocalCluster.create(scratch_directory, SIDES, 1, shard_count, NodeConfig(worker_count=0))
        try:
            # These start while the files are prepared. Shards and sites run kernels at their start.
            cluster.start_processes(["server-1"] if compilation.processes else ["server-1", "shard-1", *SIDES])
            options, label_senders, names = check_names(
                paths, options, requested, label_columns, imputed_genes, filters, accept_conflicting_links
            )
            check_match_space(names, scratch_directory, output_directory)
            layouts = {side: load_layout(get_node_directory(cluster.directory, side)) for side in SIDES}
            for side in SIDES:  # Nothing leaves the custodian, so no donors are needed, and a column may describe them.
                write_open_policy(layouts[side].directory, options[side].min_metacell_donors, (WILDCARD,))
            columns = {*label_columns, *(item.column for item in filters.values() if item)}
            for item in names.values():  # The reports separate the fields of view.
                columns.update(filter(is_acquisition_name, item.columns))
            compilation.wait_for_stage(Stage.PREPARATION)
            registrations = register_inputs(layouts, paths, options, columns, report_progress)
            datasets = {side: open_dataset(layouts[side], registrations[side].info.digest) for side in SIDES}
            lineage_counts = check_declarations(registrations, datasets, report_warning)
            importlib.import_module("fedmatch.site.report")  # This second overlaps with the compilation.
            compilation.wait_for_stage(Stage.RUN)
            cluster.start_processes()
            cluster.wait_until_ready()
            client = Client(cluster.directory)
            plan = _call_with_retries(
                cluster,
                client.plan_run,
                "protein",
                "rna",
                links=requested,
                seed=seed,
                sample_size=sample_size,
                accept_inconclusive=accept_inconclusive,
                protein_where=protein_where,
                rna_where=rna_where,
                protein_region=protein_region,
                rna_region=rna_region,
                accept_conflicting_links=accept_conflicting_links,
            )
            status = _call_with_retries(cluster, client.submit_plan, plan)
            while not status.is_terminal:
                status = _call_with_retries(cluster, _poll_run, client, plan.run_id)
                report_progress("Matching", 1.0 if status.is_terminal else status.rounds / (status.rounds + 4))
                cluster.check_processes()
            if status.state != "succeeded":
                raise RunError(f"the run is {status.state}: {status.reason}")
            if label_senders or imputed_genes:
                compilation.wait_for_stage(Stage.RELEASES)
            for side, label_column in label_senders:
                on_progress = partial(report_progress, f"{side}: Transferring labels")
                _call_with_retries(
                    cluster, client.transfer_labels, plan.run_id, label_column, sender=side, on_progress=on_progress
                )
            if imputed_genes:
                on_progress = partial(report_progress, "Imputing genes")
                _call_with_retries(cluster, client.impute_genes, plan.run_id, imputed_genes, on_progress=on_progress)
        finally:
            cluster.stop_processes()
        _check_output_directory(output_directory, paths, force)  # A file may have appeared during the run.
        _export_results(cluster, status, output_directory, report_warning, dict(label_senders), report_progress)
    return plan, status, {side: (registrations[side].value_scale, lineage_counts[side]) for side in SIDES}


def _list_output_paths(output_directory: Path) -> list[Path]:
    names = [f"{side}.{suffix}" for side in SIDES for suffix in ("h5ad", "html")]
    return [output_directory / name for name in (*names, "run.json")]


def _poll_run(client: Client, run_id: str) -> RunStatus:
    status = client.wait_for_run(run_id, timeout_seconds=_POLL_SECONDS)
    if status.state == "paused":
        raise RunError(f"the run is paused: {status.reason}")
    return status


def _call_with_retries(
    cluster: LocalCluster,
    request: Callable[_Parameters, _Result],
    *arguments: _Parameters.args,
    **options: _Parameters.kwargs,
) -> _Result:
    """Repeat the idempotent `request` while a node is unavailable or the run is paused, unless a node has exited."""
    for _ in range(_RETRY_COUNT):
        with suppress(UnavailableError, RunError):
            return request(*arguments, **options)
        cluster.check_processes()
        time.sleep(_RETRY_SECONDS)
    return request(*arguments, **options)


class _RunFile(msgspec.Struct):
    """The fields that identify a run.json. Release 0.4.0 wrote no `output_digests`."""

    run_id: str
    output_digests: list[str] = []


def _check_output_directory(output_directory: Path, paths: Mapping[Side, Path], force: bool = False) -> None:
    if output_directory.exists() and not output_directory.is_dir():
        raise InputError(f"the output {output_directory} is not a directory")
    *_, status_path = output_paths = _list_output_paths(output_directory)
    own_digests = []
    with suppress(OSError, msgspec.DecodeError):
        own_digests = msgspec.json.decode(status_path.read_bytes(), type=_RunFile).output_digests
        own_digests.append(compute_output_digest(status_path))
    for path in reversed(output_paths):
        if is_any_of(path, paths.values()) or path.is_dir():
            raise InputError(f"the output would overwrite {path}; choose another output directory")
        if not force:
            check_replaceable(path, own_digests.__contains__)


def _write_site_outputs(
    directory: Path,
    run_id: str,
    paths: tuple[Path, Path],
    label_column: str | None,
    report_warning: Callable[[str], None],
    report_progress: ReportProgress,
) -> None:
    """Write the export and the report to `paths`."""
    from fedmatch.report.page import render_report
    from fedmatch.report.summary import summarize_run
    from fedmatch.results.export import write_result
    from fedmatch.site.export import open_fields
    from fedmatch.site.report import create_site_report, list_site_warnings
    from fedmatch.site.storage.results import read_record

    run = summarize_run(read_record(load_layout(directory), run_id))
    with open_fields(directory, run_id, offline=True) as fields:
        write_result(fields, paths[0], paths[0].suffix, report_progress)
        for warning in list_site_warnings(fields):
            report_warning(warning)
        try:
            page = create_site_report(
                directory,
                run,
                fields,
                label_column=label_column,
                report_warning=report_warning,
                report_progress=report_progress,
            ).page
        except InputError as error:
            report_warning(f"{paths[1].name} shows no cells: {error}")
            page = render_report(run)
    write_file(paths[1], page.encode())


def _export_results(
    cluster: LocalCluster,
    status: RunStatus,
    output_directory: Path,
    report_warning: Callable[[str], None],
    label_columns: Mapping[Side, str],
    report_progress: ReportProgress,
) -> None:
    """`label_columns` has each side's own labels, for its report."""

    def report_side_progress(side: Side, stage: str, fraction: float) -> None:
        report_progress(f"{side}: {stage}", fraction)

    create_directory(output_directory.absolute())
    with replace_private_files(_list_output_paths(output_directory)) as (*result_paths, status_path):
        for side, paths in zip(SIDES, zip(result_paths[::2], result_paths[1::2], strict=True), strict=True):
            directory, progress = get_node_directory(cluster.directory, side), partial(report_side_progress, side)
            _write_site_outputs(directory, status.run_id, paths, label_columns.get(side), report_warning, progress)
        content = msgspec.to_builtins(status) | {"output_digests": list(map(compute_output_digest, result_paths))}
        write_file(status_path, msgspec.json.format(msgspec.json.encode(content)), b"\n", mode=0o666)
