"""`fedmatch run report`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedmatch.cli.options import JsonFlag, RunIdArgument, print_json
from fedmatch.cli.progress import show_progress
from fedmatch.client import Client
from fedmatch.errors import InputError
from fedmatch.report.summary import RunSummary, fetch_summary, summarize_run
from fedmatch.storage.files import write_file

if TYPE_CHECKING:
    from fedmatch.report.cells import SiteCells

EPILOG = "Example: fedmatch run report RUN_ID --site-directory site --label-column cell_type --output report.html"


def write_report(
    run_id: RunIdArgument,
    cluster: Annotated[
        Path | None,
        typer.Option(envvar="FEDMATCH_CLUSTER", help="Directory with the server addresses and your certificate."),
    ] = None,
    site_directory: Annotated[
        Path | None, typer.Option(help="Directory of one of the run's sites. Adds its cells; needs no server.")
    ] = None,
    label_column: Annotated[
        str | None, typer.Option(help="A column of the site's source file that names each cell's population.")
    ] = None,
    output_path: Annotated[Path | None, typer.Option("--output", help="Default: report-RUN_ID.html.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """Write a run's verdict and plots as one self-contained HTML page. --json also prints the page's numbers."""
    from fedmatch.report.page import render_report

    if output_path is not None:
        _check_output_path(output_path)
    run = _load_summary(run_id, cluster, site_directory, label_column)
    cell_summary = maps = None
    if site_directory is not None and run.state == "succeeded" and not run.is_removed:
        from fedmatch.report.cells import summarize_cells
        from fedmatch.report.maps import draw_maps

        cells = _load_cells(site_directory, run_id, label_column)
        cell_summary, maps = summarize_cells(cells), draw_maps(cells)
    output_path = output_path or Path(f"report-{run.run_id}.html")
    mode = 0o666 if site_directory is None else 0o600
    write_file(output_path, render_report(run, cell_summary, maps).encode(), mode=mode)
    if as_json:
        print_json(msgspec.structs.asdict(run) | {"cells": cell_summary, "output": str(output_path)})
    else:
        print(f"Wrote {output_path}. Run state: {'removed' if run.is_removed else run.state or 'unfinished'}.")


def _check_output_path(path: Path) -> None:
    if not path.parent.is_dir():
        raise InputError(f"the directory of --output {path} does not exist")
    if path.is_dir() or (path.exists() and path.suffix.lower() not in (".html", ".htm")):
        raise InputError(f"--output {path} exists and is not an .html file")


def _load_summary(
    run_id: str, cluster: Path | None, site_directory: Path | None, label_column: str | None
) -> RunSummary:
    if site_directory is not None:
        from fedmatch.site.storage.layout import load_layout
        from fedmatch.site.storage.results import read_record

        return summarize_run(read_record(load_layout(site_directory), run_id))
    if label_column is not None:
        raise InputError("--label-column needs --site-directory, because labels stay at their site")
    if cluster is None:
        raise InputError("--cluster or --site-directory is required")
    return fetch_summary(Client(cluster), run_id)


def _load_cells(directory: Path, run_id: str, label_column: str | None) -> "SiteCells":
    from fedmatch.pki.signatures import read_identity
    from fedmatch.report.cells import SiteCells
    from fedmatch.site.export import load_result
    from fedmatch.site.storage.sources import read_source_column

    source_labels = None
    if label_column is not None:
        with show_progress() as report_progress:
            source_labels = read_source_column(directory, run_id, label_column, report_progress)
    result = load_result(directory, run_id, accept_lost_releases=True)
    if loss := result.uns["match"].get("lost_releases"):
        print(f"warning: {loss}", file=sys.stderr)
    return SiteCells(
        site=read_identity(directory).name,
        annotations=result.obs,
        embedding=result.obsm["X_match"],
        coordinates=result.obsm.get("spatial"),
        source_labels=source_labels,
        transferred_column=result.uns["match"].get("label_column"),
    )
