"""`fedmatch run report`."""

from collections.abc import Iterable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from fedmatch.cli.options import JsonFlag, OfflineFlag, RunIdArgument, print_json, print_warning
from fedmatch.client import Client
from fedmatch.errors import FedmatchError, InputError
from fedmatch.report.summary import RunSummary, fetch_summary, summarize_run
from fedmatch.storage.files import write_file
from fedmatch.storage.temporary import replace_private_file

if TYPE_CHECKING:
    import pandas as pd

    from fedmatch.report.cells import SiteCells

EPILOG = "Example: fedmatch run report RUN_ID --site-directory site --label-column cell_type --output report.html"
_MAX_CANDIDATE_COLUMN_COUNT = 30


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
    cell_summary = maps = None
    if site_directory is not None and run.state == "succeeded" and not is_removed:
        from fedmatch.report.cells import summarize_cells, update_populations
        from fedmatch.report.maps import draw_maps

        cells = _load_cells(site_directory, run.run_id, label_column, field_columns or [], offline)
        run, cell_summary, maps = update_populations(run, cells), summarize_cells(cells), draw_maps(cells)
    output_path = output_path or Path(f"report-{run.run_id}.html")
    mode = 0o666 if site_directory is None else 0o600
    with replace_private_file(output_path) as temporary_path:
        write_file(temporary_path, render_report(run, cell_summary, maps).encode(), mode=mode)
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


def _load_cells(
    directory: Path, run_id: str, label_column: str | None, field_columns: list[str], offline: bool = False
) -> "SiteCells":
    from fedmatch.datasets.sources.vocabulary import is_acquisition_name
    from fedmatch.pki.signatures import read_identity
    from fedmatch.report.cells import SiteCells
    from fedmatch.report.fields_of_view import arrange_fields, find_colliding_cells, separates_collisions
    from fedmatch.results.fields import SITE_WARNING_KEYS
    from fedmatch.site.export import load_result
    from fedmatch.site.storage.annotations import read_annotations
    from fedmatch.site.storage.results import load_stored_result

    result = load_result(directory, run_id, accept_lost_releases=True, offline=offline)
    warnings = tuple(filter(None, map(result.uns["match"].get, (*SITE_WARNING_KEYS, "lost_releases"))))
    for warning in warnings:
        print_warning(warning)
    label_columns = [] if label_column is None else [label_column]
    infers_fields = "spatial" in result.obsm and not field_columns
    dataset = load_stored_result(directory, run_id).dataset
    donor_column = dataset.options.donor_column

    def select_fields(names: Iterable[str]) -> list[str]:
        return field_columns or [name for name in names if name == donor_column or is_acquisition_name(name)]

    def select_candidates(names: Iterable[str]) -> list[str]:
        return [name for name in names if name not in fields][:_MAX_CANDIDATE_COLUMN_COUNT]

    columns, field_warning = {}, None
    fields: dict[str, pd.Series] = {}
    try:
        if label_columns or field_columns or infers_fields:
            columns = read_annotations(directory, run_id, lambda names: [*label_columns, *select_fields(names)])
            fields = {name: columns[name] for name in select_fields(columns)}
        positions = arrange_fields(result.obsm["spatial"], list(fields.values()))[0] if infers_fields else None
        if positions is not None and len(collisions := find_colliding_cells(positions)):
            found = read_annotations(directory, run_id, select_candidates, partial(separates_collisions, collisions))
            fields |= found
            if not found:
                field_warning = "Cells overlap. If they are of several images, name their column with --field-column."
    except FedmatchError as error:
        if label_columns or field_columns:
            raise
        field_warning = "The annotations cannot be read, so fields of view that share their coordinates overlap."
        print_warning(f"{field_warning} Cause: {error}")
    return SiteCells(
        site=read_identity(directory).name,
        annotations=result.obs,
        imputed_genes=result.uns["match"].get("imputed_genes"),
        embedding=result.obsm["X_match"],
        coordinates=result.obsm.get("spatial"),
        source_labels=None if label_column is None else columns[label_column],
        transferred_column=result.uns["match"].get("label_column"),
        field_columns=tuple(fields.values()),
        field_warning=field_warning,
        side=dataset.side,
        warnings=warnings,
    )
