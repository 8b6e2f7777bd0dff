"""The `fedmatch site` commands that show what leaves a site, and that list and remove what it stores."""

from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime
from itertools import groupby
from pathlib import Path
from textwrap import shorten
from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.cli import usage, withdraw
from fedmatch.cli.options import (
    INCONCLUSIVE_SUFFIX,
    GeneList,
    JsonFlag,
    LabelColumn,
    NodeDirectory,
    PublishFlag,
    parse_genes,
    print_json,
)
from fedmatch.cli.progress import show_progress
from fedmatch.errors import FedmatchError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.releases import ReleaseKind
from fedmatch.protocol.text import escape_text

if TYPE_CHECKING:
    from fedmatch.site.governance.audit import AuditEntry, AuditSummary

_MAX_PRINTED_NAME_COUNT, _MAX_SETTING_LENGTH = 200, 500

app = typer.Typer()
app.command("withdraw", epilog=withdraw.EPILOG)(withdraw.withdraw_site_donor)
app.command("confirm-withdrawals", epilog=withdraw.CONFIRM_EPILOG)(withdraw.confirm_site_withdrawals)
app.command("usage", epilog=usage.EPILOG)(usage.show_disk_usage)


def _format_names(names: Sequence[str]) -> str:
    """The profiles of a release can have thousands."""
    omitted_count = len(names) - _MAX_PRINTED_NAME_COUNT
    suffix = f" and {omitted_count:,} more, which --json lists" if omitted_count > 0 else ""
    return f"{list(names[:_MAX_PRINTED_NAME_COUNT])}{suffix}"


def _print_erasure(entry: "AuditEntry") -> None:
    datasets = ", ".join(f"{name} ({digest[:12]})" for digest, name in entry.content.items())
    text = {
        "run-removal": f"Run {entry.run_id} removed by {entry.researcher or 'the steward'}",
        "dataset-removal": f"Dataset {datasets} removed by the steward",
        "withdrawal": f"Donor withdrawn from dataset {datasets}; runs affected: {' '.join(entry.names) or 'none'}",
    }[entry.kind]
    print(f"{entry.time:%Y-%m-%d %H:%M:%SZ} {text}")


def _print_policy_edit(entry: "AuditEntry") -> None:
    settings = (f"{key} = {shorten(entry.content.get(key, 'unset'), _MAX_SETTING_LENGTH)}" for key in entry.names)
    text = "; ".join(settings) or "missing or invalid, so it forbids everything"
    print(escape_text(f"{entry.time:%Y-%m-%d %H:%M:%SZ} Policy: {text}"))


def _print_denial(entry: "AuditEntry") -> None:
    parties = {"run": entry.run_id, "atlas": entry.content.get("atlas"), "of": entry.researcher}
    origin = " ".join(
        f"{key} {name}" for key, name in (parties | {"with": entry.content.get("partner")}).items() if name
    )
    request, reason = entry.content["request"], entry.content["reason"]
    print(escape_text(f"{entry.time:%Y-%m-%d %H:%M:%SZ} Refused ({request}) {origin}: {reason}"))


def _print_entries(entries: Iterable["AuditEntry"], *, has_origin: bool) -> None:
    for entry in entries:
        if not entry.is_message:
            {"policy": _print_policy_edit, "denial": _print_denial}.get(entry.kind, _print_erasure)(entry)
            continue
        origin = f"{entry.time:%Y-%m-%d %H:%M:%SZ} " + (f"run {entry.run_id} " if entry.run_id else "")
        position = "" if entry.round_index is None else f"round {entry.round_index}: "
        content = ", ".join(f"{name} {value}" for name, value in entry.content.items())
        names = f" {_format_names(entry.names)}" if entry.names else ""
        route = f"to {entry.recipient} via {entry.server}"
        print(escape_text(f"{origin if has_origin else ''}{position}{entry.kind} {route}: {content}{names}"))


def _print_summary(summary: "AuditSummary") -> None:
    names = f": {_format_names(summary.names)}" if summary.names else ""
    totals = f"{summary.message_count} message(s), {summary.byte_count:,} bytes"
    print(f"  {summary.kind} to {summary.recipient}: {totals}{names}")


def _print_totals(entries: Iterable["AuditEntry"]) -> None:
    from fedmatch.site.governance.audit import summarize_entries

    events: list[AuditEntry] = []

    def select_messages() -> Iterator["AuditEntry"]:
        for entry in entries:
            if entry.is_message:
                yield entry
            else:
                events.append(entry)

    for run_id, group in groupby(summarize_entries(select_messages()), lambda summary: summary.run_id):
        summaries = list(group)
        title = "Published datasets" + " and atlases" * any(summary.kind != "catalog" for summary in summaries)
        title = f"Run {run_id} of {summaries[0].researcher}" if run_id else title
        last_time = max(summary.last_time for summary in summaries)
        print(f"{title}, {summaries[0].first_time:%Y-%m-%d %H:%M:%SZ} to {last_time:%Y-%m-%d %H:%M:%SZ}")
        for summary in summaries:
            _print_summary(summary)
    _print_entries(sorted(events, key=lambda entry: entry.time), has_origin=True)


@app.command("audit", epilog="Example: fedmatch site audit --directory site --run RUN_ID --entries")
def show_audit_log(
    directory: NodeDirectory,
    run_id: Annotated[str | None, typer.Option("--run", help="Show only the run with this id or name.")] = None,
    partner: Annotated[str | None, typer.Option(help="Show only the runs with this site.")] = None,
    since: Annotated[datetime | None, typer.Option(help="Show only what happened from this local time on.")] = None,
    has_entries: Annotated[bool, typer.Option("--entries", help="Show every message, not totals by run.")] = False,
    as_json: Annotated[bool, typer.Option("--json", help="Print every message as a line of JSON.")] = False,
) -> None:
    """Show what left this site, to whom and for which run, what was refused or erased, and the policy's edits."""
    from fedmatch.replication.search import clamp_time
    from fedmatch.site.governance.audit import expand_audited_run_id, select_audit_entries
    from fedmatch.site.storage.layout import load_readable_layout
    from fedmatch.site.storage.segments import list_incomplete_segments

    layout = load_readable_layout(directory)
    if partner is not None:
        validate_name(partner)
    run_id = None if run_id is None else expand_audited_run_id(layout, run_id)
    since = clamp_time(since)
    entries = select_audit_entries(layout, run_id, partner, since and since.astimezone())
    if as_json:
        for entry in entries:
            print_json(entry)
    elif has_entries:
        _print_entries(entries, has_origin=True)
    else:
        _print_totals(entries)
    if paths := list_incomplete_segments(layout):
        raise FedmatchError(
            f"the log is incomplete: {len(paths)} segment(s), such as {paths[0]}, have entries without an intact copy; "
            "restore them from a backup"
        )


@app.command("dry-run", epilog="Example: fedmatch site dry-run pbmc --directory site --researcher ada --partner lab-b")
def show_dry_run(
    dataset_name: Annotated[str, typer.Argument(metavar="DATASET", help="A prepared dataset.")],
    directory: NodeDirectory,
    researcher: Annotated[str, typer.Option(help="The researcher who would start the run.")],
    partner: Annotated[str, typer.Option(help="The other site.")],
    label_column: LabelColumn = None,
    genes: GeneList = None,
    other_releases: Annotated[
        list[str] | None,
        typer.Option("--release", metavar="KIND[=NAME,...]", help="Add a release of any kind. Repeatable."),
    ] = None,
    has_atlas: Annotated[bool, typer.Option("--atlas", help="Add an atlas's alignment and populations.")] = False,
    as_json: JsonFlag = False,
) -> None:
    """Show every message that a run would send, without sending any. Exits with 6 if the site would refuse."""
    from fedmatch.site.dry_run import simulate_run
    from fedmatch.site.governance.audit import summarize_entries
    from fedmatch.site.migration.steps import load_migrated_layout

    validate_name(researcher)
    validate_name(partner)
    releases: list[tuple[ReleaseKind, tuple[str, ...]]] = []
    if label_column is not None:
        releases.append(("labels", (label_column,)))
    if genes is not None:
        releases.append(("genes", parse_genes(genes)))
    for kind, _, names in (text.partition("=") for text in other_releases or ()):
        releases.append((kind, tuple(names.split(",")) if names else ()))
    layout = load_migrated_layout(directory)
    with show_progress() as report_progress:
        entries = simulate_run(
            layout, dataset_name, researcher, partner, releases, report_progress, has_atlas=has_atlas
        )
    if as_json:
        print_json(entries)
        return
    _print_entries(entries, has_origin=False)
    print("Totals, with every allowed feature linked and a partner of equal size. Nothing was sent.")
    for summary in summarize_entries(entries):
        _print_summary(summary)


@app.command("datasets", epilog="Example: fedmatch site datasets --directory site")
def list_datasets(directory: NodeDirectory, as_json: JsonFlag = False) -> None:
    """List the prepared datasets, whether the policy publishes each, its runs, and what keeps new runs from it."""
    from fedmatch.datasets.composition import describe_local_cells
    from fedmatch.site.governance.inventory import list_dataset_statuses
    from fedmatch.site.governance.policy import load_policy
    from fedmatch.site.storage.layout import load_layout

    layout = load_layout(directory)
    policy = load_policy(layout.policy_path)
    statuses = list_dataset_statuses(layout, policy)
    if as_json:
        print_json(statuses)
        return
    for status in statuses:
        state = f"{status.state} {status.digest}" if status.state == "superseded" else status.state
        sizes = (
            f"{status.side}  {status.cell_count:,} shared cells  {status.metacell_count:,} meta-cells  "
            if status.side
            else ""
        )
        print(f"{status.name}  {sizes}{state}  {status.run_count} runs  {status.source or ''}".rstrip())
        if status.lineages:
            print(f"  Shared lineages: {', '.join(status.lineages)}")
        if local_cells := describe_local_cells(status.lineage_counts):
            print(f"  {local_cells}")
        for problem in filter(None, (status.problem, status.source_problem)):
            print(f"  Problem: {problem}")
    for notice in policy.list_notices({status.name: status.side for status in statuses if status.side}):
        print(f"Policy: {notice}")


@app.command("runs", epilog="Example: fedmatch site runs --directory site")
def list_site_runs(directory: NodeDirectory, as_json: JsonFlag = False) -> None:
    """List the runs that this site holds, newest first."""
    from fedmatch.site.governance.removal import list_runs
    from fedmatch.site.storage.layout import load_readable_layout

    rows = [
        {
            "run_id": record.run_id,
            "name": record.request.name or None,
            "submitted_at": datetime.fromtimestamp(record.submitted_at).astimezone(),
            "state": record.outcome.state if record.outcome else "unfinished",
            "protein_site": record.request.protein_site,
            "rna_site": record.request.rna_site,
            "researcher": record.request.researcher,
            "seed": record.request.spec.parameters.seed,
            "warning": record.warning,
        }
        for record in list_runs(load_readable_layout(directory))
    ]
    if as_json:
        print_json(rows)
        return
    template = (
        "{run_id}  {submitted_at:%Y-%m-%d %H:%M}  {state:<10}  {protein_site} x {rna_site}  seed {seed}  {researcher}"
    )
    for row in rows:
        name = f"  name {row['name']}" if row["name"] else ""
        print(template.format(**row) + name + (INCONCLUSIVE_SUFFIX if row["warning"] else ""))


@app.command("remove-run", epilog="Example: fedmatch site remove-run RUN_ID --directory site")
def execute_run_removal(
    run_ids: Annotated[list[str], typer.Argument(metavar="RUN_ID...", help="Ids, prefixes or names from `site runs`.")],
    directory: NodeDirectory,
    may_publish: PublishFlag = False,
) -> None:
    """Delete this site's results of runs and the releases it received, for good. The audit log stays."""
    from fedmatch.site.governance.confirmation import check_disks_allow_removals, confirm_removals
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.site.storage.results import expand_site_run_id

    check_disks_allow_removals(layout := load_layout(directory))
    run_ids = [expand_site_run_id(layout, text) for text in run_ids]
    remove_site_runs(run_ids, directory)
    confirm_removals(layout, run_ids, may_publish=may_publish)


def remove_site_runs(run_ids: list[str], directory: Path) -> None:
    from fedmatch.site.governance.erasure import complete_erasures
    from fedmatch.site.governance.removal import remove_runs
    from fedmatch.site.storage.layout import load_layout

    layout = load_layout(directory)
    remove_runs(layout, run_ids)
    complete_erasures(layout)
    print(f"Removed {len(run_ids)} run(s) from this site.")


@app.command("remove-dataset", epilog="Example: fedmatch site remove-dataset pbmc --directory site")
def execute_dataset_removal(
    name: Annotated[str, typer.Argument(metavar="DATASET", help="A name or digest from `site datasets`.")],
    directory: NodeDirectory,
    may_publish: PublishFlag = False,
) -> None:
    """Delete a prepared dataset that no run refers to. Its source file stays."""
    from fedmatch.site.governance.confirmation import check_disks_allow_removals, confirm_removals
    from fedmatch.site.governance.staleness import fetch_generations
    from fedmatch.site.storage.layout import load_layout

    check_disks_allow_removals(layout := load_layout(directory))
    fetch_generations(layout)
    remove_site_dataset(name, directory)
    confirm_removals(layout, may_publish=may_publish)


def remove_site_dataset(name: str, directory: Path) -> None:
    from fedmatch.site.governance.erasure import complete_erasures
    from fedmatch.site.governance.removal import remove_dataset
    from fedmatch.site.storage.layout import load_layout

    layout = load_layout(directory)
    remove_dataset(layout, name)
    complete_erasures(layout)
    print(f"Removed dataset {name}.")
