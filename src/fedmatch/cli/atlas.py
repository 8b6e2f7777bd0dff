"""`fedmatch atlas`: the researcher's commands. `fedmatch site atlases`: the steward's view."""

import json
import sys
from collections import Counter
from datetime import datetime
from pathlib import Path
from typing import Annotated

import typer

from fedmatch.atlas.label_map import LabelSenders
from fedmatch.cli.exit_codes import get_wait_exit_code
from fedmatch.cli.options import (
    ClusterDirectory,
    JsonFlag,
    LinksPath,
    NodeDirectory,
    SampleSize,
    Seed,
    Timeout,
    parse_sample_size,
    print_fields,
    print_json,
    print_warning,
    print_warnings,
    split_names,
)
from fedmatch.cli.run_options import AcceptConflictingLinks, AcceptInconclusive
from fedmatch.client import Client
from fedmatch.errors import InputError
from fedmatch.protocol.atlas_api import AtlasRunStatus, AtlasStatus
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE
from fedmatch.protocol.text import escape_text
from fedmatch.storage.temporary import replace_private_file

app = typer.Typer(help="Match all sites with each other, and give their cells one annotation.", no_args_is_help=True)

_MAX_LISTED_RUN_COUNT = 20
_PRINTED_FEATURE_COUNT = 5
_CHOICE = "SITE[/DATASET]"
_COLUMN_HELP = "The annotation column that each site sends to its partners; '' for none."
_SENDERS_HELP = "Which sites send labels. The others only receive them."
_EMBEDDING_HELP = "Also give all sites common axes. Their policies need atlas_embedding = true."
_Name = Annotated[str, typer.Argument(metavar="NAME", help="The atlas's name: lower-case letters, digits and hyphens.")]
_SiteColumns = Annotated[
    list[str] | None,
    typer.Option(
        "--site-label-column", metavar="SITE=COLUMN", help="A site's own column; `SITE=` if it has none. Repeatable."
    ),
]
_Skip = Annotated[list[str] | None, typer.Option(metavar=_CHOICE, help="Leave it out of the map. Repeatable.")]
_Genes = Annotated[list[str] | None, typer.Option(metavar="A,B", help="Genes to average, or '*' for all. Repeatable.")]
_Markers = Annotated[list[str] | None, typer.Option(metavar="A,B", help="Likewise, markers.")]
_Force = Annotated[bool, typer.Option("--force", help="Replace an existing file.")]
_LabelMapPath = Annotated[
    Path | None, typer.Option("--label-map", help="CSV with the columns label,atlas_label, and optionally site.")
]


def _parse_site_columns(items: list[str] | None) -> dict[str, str | None]:
    columns: dict[str, str | None] = {}
    for item in items or ():
        site, separator, column = (part.strip() for part in item.partition("="))
        if not separator or site in columns:
            raise InputError(f"--site-label-column takes SITE=COLUMN, once for each site, got {item!r}")
        columns[site] = column
    return columns


def _describe_progress(status: AtlasStatus) -> str:
    counts = Counter(run.state for run in status.runs if run.state != "succeeded")
    others = "".join(f", {count} {state}" for state, count in sorted(counts.items()))
    return f"{status.succeeded_run_count} of {len(status.runs)} succeeded{others}"


def _describe_run(run: AtlasRunStatus) -> str:
    texts = filter(None, (run.reason, run.warning and f"warning: {run.warning}", run.notice))
    return "  ".join((run.run_id, f"{run.state:<12}", run.pair, *texts))


def _print_status(status: AtlasStatus, as_json: bool, has_all_runs: bool = False) -> None:
    if as_json:
        print_json(status)
        return
    fields = {
        "name": status.name,
        "version": status.version,
        "state": status.state,
        "datasets": ", ".join(status.datasets),
        "dropped": ", ".join(status.dropped),
        "waiting_for": ", ".join(status.waiting_for),
        "embedding": "none" if status.is_terminal and status.embedding == "pending" else status.embedding,
        "reason": status.reason,
        "runs": _describe_progress(status),
    }
    print_fields(fields)
    runs = [run for run in status.runs if has_all_runs or run.reason or run.warning or run.notice]
    for run in runs if has_all_runs else runs[:_MAX_LISTED_RUN_COUNT]:
        print(f"  {_describe_run(run)}")
    if not has_all_runs and len(runs) > _MAX_LISTED_RUN_COUNT:
        print(f"  and {len(runs) - _MAX_LISTED_RUN_COUNT} more; `fedmatch atlas status {status.name} --runs` lists all")
    if status.state == "failed":
        print(
            f"`fedmatch atlas update {status.name}` repeats the failed runs, also with other --links or with "
            "--accept-inconclusive; with --drop-failed-runs it drops them."
        )
    elif status.state == "paused":
        print(
            "It retries by itself, and `fedmatch site atlases` tells each steward what is missing. "
            f"`fedmatch atlas update {status.name}` can --drop a site, or choose its --site-label-column."
        )
    elif any(run.notice for run in status.runs):
        print(f"`fedmatch atlas update {status.name}` replaces the runs that have a notice.")


@app.command("submit", epilog="Example: fedmatch atlas submit immune --cluster DIR --label-column cell_type")
def submit_atlas(
    name: _Name,
    cluster: ClusterDirectory,
    label_column: Annotated[str, typer.Option(help=_COLUMN_HELP)],
    datasets: Annotated[
        list[str] | None, typer.Option("--dataset", metavar=_CHOICE, help="Repeatable. Default: all that you can see.")
    ] = None,
    site_columns: _SiteColumns = None,
    labels_from: Annotated[LabelSenders, typer.Option(help=_SENDERS_HELP)] = "both",
    label_map_path: _LabelMapPath = None,
    embedding: Annotated[bool, typer.Option(help=_EMBEDDING_HELP)] = True,
    links_path: LinksPath = None,
    seed: Seed = 0,
    sample_size: SampleSize = str(DEFAULT_SAMPLE_SIZE),
    accept_inconclusive: AcceptInconclusive = False,
    accept_conflicting_links: AcceptConflictingLinks = False,
    as_json: JsonFlag = False,
) -> None:
    """Match every protein dataset with every RNA dataset, and transfer their labels. It proceeds without you."""
    status = Client(cluster).submit_atlas(
        name,
        label_column,
        datasets=datasets or (),
        site_label_columns=_parse_site_columns(site_columns),
        labels_from=labels_from,
        label_map=label_map_path,
        embedding=embedding,
        links=links_path,
        seed=seed,
        sample_size=parse_sample_size(sample_size),
        accept_inconclusive=accept_inconclusive,
        accept_conflicting_links=accept_conflicting_links,
    )
    _print_status(status, as_json)


@app.command("update", epilog="Example: fedmatch atlas update immune --cluster DIR --drop rna-3")
def update_atlas(
    name: _Name,
    cluster: ClusterDirectory,
    add: Annotated[
        list[str] | None, typer.Option(metavar=_CHOICE, help="Choose it too, or undo its drops. Repeatable.")
    ] = None,
    drop: Annotated[list[str] | None, typer.Option(metavar=_CHOICE, help="Continue without it. Repeatable.")] = None,
    drop_runs: Annotated[
        list[str] | None, typer.Option("--drop-run", metavar="RUN_ID", help="Continue without its pair. Repeatable.")
    ] = None,
    drop_failed_runs: Annotated[
        bool, typer.Option("--drop-failed-runs", help="Drop the failed and refused runs instead of repeating them.")
    ] = False,
    label_column: Annotated[str | None, typer.Option(help=_COLUMN_HELP)] = None,
    site_columns: _SiteColumns = None,
    labels_from: Annotated[LabelSenders | None, typer.Option(help=_SENDERS_HELP)] = None,
    label_map_path: _LabelMapPath = None,
    embedding: Annotated[bool | None, typer.Option(help=_EMBEDDING_HELP)] = None,
    links_path: Annotated[Path | None, typer.Option("--links", help="CSV with the columns protein,gene.")] = None,
    accept_inconclusive: AcceptInconclusive = False,
    accept_conflicting_links: AcceptConflictingLinks = False,
    as_json: JsonFlag = False,
) -> None:
    """Start a new version with the sites' current datasets. Only new, changed and failed pairs run again."""
    status = Client(cluster).update_atlas(
        name,
        add=add or (),
        drop=drop or (),
        drop_runs=drop_runs or (),
        drop_failed_runs=drop_failed_runs,
        label_column=label_column,
        site_label_columns=_parse_site_columns(site_columns),
        labels_from=labels_from,
        label_map=label_map_path,
        embedding=embedding,
        links=links_path,
        accept_inconclusive=accept_inconclusive,
        accept_conflicting_links=accept_conflicting_links,
    )
    _print_status(status, as_json)


@app.command("status", epilog="Example: fedmatch atlas status immune --cluster DIR")
def show_status(
    name: _Name,
    cluster: ClusterDirectory,
    has_all_runs: Annotated[
        bool, typer.Option("--runs", help="List every run, not only those with a message.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Show the state of an atlas's newest version, and what it waits for."""
    _print_status(Client(cluster).get_atlas_status(name), as_json, has_all_runs)


class _ProgressPrinter:
    """Prints a line to standard error whenever a run ends or the cause of a pause changes."""

    def __init__(self) -> None:
        self._last_key: object = None

    def __call__(self, status: AtlasStatus) -> None:
        reason = next((run.reason for run in status.runs if run.state == "paused"), status.reason)
        if (key := (status.state, sum(run.is_terminal for run in status.runs), reason)) != self._last_key:
            self._last_key = key
            print(f"{status.state}: {_describe_progress(status)}{f' ({reason})' if reason else ''}", file=sys.stderr)


@app.command("wait", epilog="Example: fedmatch atlas wait immune --cluster DIR --timeout 600")
def wait_for_atlas(
    name: _Name,
    cluster: ClusterDirectory,
    timeout_seconds: Timeout = None,
    as_json: JsonFlag = False,
) -> None:
    """Wait for an atlas to end. Exits with 0 if it succeeded, 4 if it did not, and 5 after the timeout."""
    on_progress = None if as_json else _ProgressPrinter()
    status = Client(cluster).wait_for_atlas(name, timeout_seconds=timeout_seconds, on_progress=on_progress)
    _print_status(status, as_json)
    raise typer.Exit(get_wait_exit_code(status.state, status.is_terminal))


def _check_output_path(path: Path, suffix: str, force: bool) -> None:
    if path.suffix.lower() != suffix or path.is_dir() or not path.parent.is_dir():
        raise InputError(f"the output {path} must be a file that ends in {suffix}, in an existing directory")
    if path.exists() and not force:
        raise InputError(f"{path} exists; choose another output, or pass --force")


@app.command(
    "export", epilog="Example: fedmatch atlas export immune --cluster DIR --genes GZMB,FOXP3 --output map.h5ad"
)
def export_map(
    name: _Name,
    cluster: ClusterDirectory,
    output_path: Annotated[Path, typer.Option("--output", help="The .h5ad file to write.")],
    genes: _Genes = None,
    markers: _Markers = None,
    has_metacells: Annotated[
        bool, typer.Option("--metacells", help="A row for each meta-cell, where a site's policy allows it.")
    ] = False,
    skip: _Skip = None,
    force: _Force = False,
) -> None:
    """Write every site's populations in the atlas's axes, with their labels. Exits with 6 if a policy forbids it."""
    _check_output_path(output_path, ".h5ad", force)
    with print_warnings():
        data = Client(cluster).load_atlas_map(
            name, genes=split_names(genes), markers=split_names(markers), skip=skip or (), metacells=has_metacells
        )
    with replace_private_file(output_path) as temporary_path:
        data.write_h5ad(temporary_path)
    counts = {"meta-cells": data.obs["is_metacell"].sum(), "populations": (~data.obs["is_metacell"]).sum()}
    rows = " and ".join(f"{count:,} {noun}" for noun, count in counts.items() if count)
    print(f"Wrote {rows} of {data.obs['dataset'].nunique()} datasets to {output_path}.")


@app.command(
    "fold-changes", epilog="Example: fedmatch atlas fold-changes immune --cluster DIR --genes '*' --output markers.csv"
)
def write_fold_changes(
    name: _Name,
    cluster: ClusterDirectory,
    output_path: Annotated[Path | None, typer.Option("--output", help="A .csv file for the whole table.")] = None,
    genes: _Genes = None,
    markers: _Markers = None,
    reference: Annotated[str | None, typer.Option(help="The label to compare with. Default: all others.")] = None,
    skip: _Skip = None,
    force: _Force = False,
) -> None:
    """Show the genes and markers with each label's largest fold changes. They are descriptive, and have no p-value."""
    import pyarrow as pa

    from fedmatch.results.export import escape_formulas

    if output_path:
        _check_output_path(output_path, ".csv", force)
    with print_warnings():
        table = Client(cluster).load_atlas_fold_changes(
            name, genes=split_names(genes), markers=split_names(markers), reference=reference, skip=skip or ()
        )
    for label, rows in table.groupby(level="label"):
        largest = rows["log2_fold_change"].droplevel("label").head(_PRINTED_FEATURE_COUNT)
        print(escape_text(f"{label}: {', '.join(f'{feature} {value:+.1f}' for feature, value in largest.items())}"))
    if output_path:
        table = table.reset_index()
        table = table.assign(**{key: escape_formulas(pa.array(table[key])).tolist() for key in ("label", "feature")})
        with replace_private_file(output_path) as temporary_path:
            table.to_csv(temporary_path, index=False)
        print(f"Wrote {output_path}.")


@app.command("report", epilog="Example: fedmatch atlas report immune --cluster DIR --output atlas.html")
def write_report(
    name: _Name,
    cluster: ClusterDirectory,
    output_path: Annotated[Path, typer.Option("--output", help="The .html file to write.")],
    skip: _Skip = None,
    force: _Force = False,
) -> None:
    """Write the map, each site's composition, the agreement of their labels and any outlier as one HTML page."""
    _check_output_path(output_path, ".html", force)
    with print_warnings():
        report = Client(cluster).load_atlas_report(name, skip=skip or ())
    for dataset, label, other_label in report.outliers.itertuples(index=False):
        print_warning(escape_text(f"{dataset} appears to swap the labels {label!r} and {other_label!r}"))
    report.write_html(output_path)
    print(f"Wrote {output_path}.")


@app.command("cancel", epilog="Example: fedmatch atlas cancel immune --cluster DIR")
def cancel_atlas(name: _Name, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Cancel an atlas and its unfinished runs. An atlas that has already ended keeps its state."""
    _print_status(Client(cluster).cancel_atlas(name), as_json)


@app.command("remove", epilog="Example: fedmatch atlas remove immune --cluster DIR")
def remove_atlas(name: _Name, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Remove an ended atlas. The sites delete the results and labels of its runs; exports and audit logs stay."""
    status = Client(cluster).remove_atlas(name)
    if as_json:
        print_json(status)
    else:
        print(f"Removed atlas {name}. A site that is absent deletes its results when it returns.")


@app.command("list", epilog="Example: fedmatch atlas list --cluster DIR")
def list_atlases(cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """List your atlases, newest first."""
    with print_warnings():
        statuses = Client(cluster).list_atlases()
    if as_json:
        print_json(statuses)
        return
    for status in statuses:
        print(
            f"{status.name}  version {status.version}  {datetime.fromtimestamp(status.submitted_at):%Y-%m-%d %H:%M}  "
            f"{status.state:<9}  {len(status.datasets)} datasets  runs: {_describe_progress(status)}"
        )


def list_site_atlases(directory: NodeDirectory, as_json: JsonFlag = False) -> None:
    """List the atlases that this site is in, and the entries of policy.toml that each still needs."""
    from fedmatch.site.governance.atlases import summarize_atlases
    from fedmatch.site.storage.layout import load_readable_layout

    summaries = summarize_atlases(load_readable_layout(directory))
    if as_json:
        print_json(summaries)
        return
    for summary in summaries:
        print(
            f"{summary.researcher}/{summary.name}  version {summary.version}  {summary.state:<10}  "
            f"{summary.complete_run_count} of {summary.run_count} runs of this site are complete"
        )
        for dataset, column in summary.label_columns.items():
            if dataset in summary.missing_columns:
                print(f"  dataset {dataset} has no column {column!r}; the researcher can choose another for this site")
            else:
                print(f"  dataset {dataset} sends the labels of column {column!r}")
        for dataset, entries in summary.missing_policy_entries.items():
            for key, names in entries.items():
                need = "is not true" if key.startswith("atlas_") else f"lacks {json.dumps(names)}"
                print(f"  for dataset {dataset}, {key} {need}")
