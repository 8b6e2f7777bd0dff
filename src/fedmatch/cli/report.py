"""`fedmatch run report`."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from fedmatch.cli.options import JsonFlag, OfflineFlag, RunIdArgument, print_json, print_warning
from fedmatch.cli.progress import show_progress
from fedmatch.client import Client
from fedmatch.errors import InputError
from fedmatch.report.summary import RunSummary, fetch_summary, summarize_run
from fedmatch.storage.files import write_file
from fedmatch.storage.temporary import replace_private_file

EPILOG = "Example: fedmatch run report RUN_ID --site-directory site --label-column cell_type --output report.html"


def write_report(
    run_id: RunIdArgument,
    cluster: Annotated[
        Path | None,
        typer.Option(envvar="FEDMATCH_CLUSTER", help="Directory with the server addresses and your certificate."),
    ] = None,
    site_directory: Annotated[
        Path | None, typer.Option(help="Directory of one of the run's sites. Adds its cells.")
    ] = None,
    label_column: Annotated[
        str | None, typer.Option(help="A column of the site's source file that names each cell's population.")
    ] = None,
    field_columns: Annotated[
        list[str] | None,
        typer.Option("--field-column", help="A column that identifies a field of view; repeatable. Default: detected."),
    ] = None,
    output_path: Annotated[Path | None, typer.Option("--output", help="Default: report-RUN_ID.html.")] = None,
    offline: OfflineFlag = False,
    as_json: JsonFlag = False,
) -> None:
    """Write a run's verdict and plots as one self-contained HTML page. --json also prints the page's numbers."""
    from fedmatch.report.page import render_report

    if output_path is not None:
        _check_output_path(output_path)
    if site_directory is None and (label_column is not None or field_columns):
        option = "--field-column" if label_column is None else "--label-column"
        raise InputError(f"{option} needs --site-directory, because annotations stay at their site")
    run, is_removed_here = _load_summary(run_id, cluster, site_directory)
    is_removed = run.is_removed or is_removed_here
    if site_directory is not None and run.state == "succeeded" and not is_removed:
        from fedmatch.site.export import open_fields
        from fedmatch.site.report import create_site_report, list_site_warnings

        with open_fields(site_directory, run.run_id, accept_lost_releases=True, offline=offline) as fields:
            for warning in list_site_warnings(fields):
                print_warning(warning)
            with show_progress() as report_progress:
                run, cell_summary, page = create_site_report(
                    site_directory,
                    run,
                    fields,
                    label_column=label_column,
                    field_columns=field_columns or (),
                    report_warning=print_warning,
                    report_progress=report_progress,
                )
    else:
        cell_summary, page = None, render_report(run)
    output_path = output_path or Path(f"report-{run.run_id}.html")
    mode = 0o666 if site_directory is None else 0o600
    with replace_private_file(output_path) as temporary_path:
        write_file(temporary_path, page.encode(), mode=mode)
    print_warning(run.warning)
    if as_json:
        print_json(msgspec.structs.asdict(run) | {"cells": cell_summary, "output": str(output_path)})
    else:
        print(f"Wrote {output_path}. Run state: {'removed' if is_removed else run.state or 'unfinished'}.")


def _check_output_path(path: Path) -> None:
    if not path.parent.is_dir():
        raise InputError(f"the directory of --output {path} does not exist")
    if path.is_dir() or (path.exists() and path.suffix.lower() not in (".html", ".htm")):
        raise InputError(f"--output {path} exists and is not an .html file")


def _load_summary(run_id: str, cluster: Path | None, site_directory: Path | None) -> tuple[RunSummary, bool]:
    """Return the summary, and whether the site in `site_directory` has removed the run."""
    if site_directory is not None:
        from fedmatch.pki.signatures import read_identity
        from fedmatch.site.storage.layout import load_readable_layout
        from fedmatch.site.storage.results import expand_site_run_id, read_record

        layout = load_readable_layout(site_directory)
        record = read_record(layout, expand_site_run_id(layout, run_id))
        removed_site = read_identity(site_directory).name if layout.is_run_removed(record.run_id) else None
        return summarize_run(record, removed_site=removed_site), removed_site is not None
    if cluster is None:
        raise InputError("--cluster or --site-directory is required")
    client = Client(cluster)
    return fetch_summary(client, client.expand_run_id(run_id)), False
