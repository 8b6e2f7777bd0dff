"""`fedmatch run`: the researcher's commands."""

from collections.abc import Sequence
from datetime import datetime, timedelta
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from fedmatch.cli import report
from fedmatch.cli.exit_codes import get_wait_exit_code
from fedmatch.cli.options import (
    INCONCLUSIVE_SUFFIX,
    ClusterDirectory,
    JsonFlag,
    LinksPath,
    RoundPrinter,
    RunIdArgument,
    SampleSize,
    Seed,
    Timeout,
    parse_genes,
    parse_sample_size,
    print_fields,
    print_json,
    print_links,
    print_warning,
    print_warnings,
)
from fedmatch.cli.progress import show_progress
from fedmatch.cli.run_options import (
    AcceptConflictingLinks,
    AcceptInconclusive,
    ProteinRegion,
    ProteinWhere,
    RnaRegion,
    RnaWhere,
)
from fedmatch.client import Client
from fedmatch.errors import InputError
from fedmatch.pki.identity import validate_name
from fedmatch.protocol.api import MAX_LIST_COUNT, ReleaseStatus, RunState, RunStatus
from fedmatch.protocol.spec import DEFAULT_SAMPLE_SIZE, Side
from fedmatch.protocol.text import escape_text
from fedmatch.replication.client import IncompleteListError
from fedmatch.replication.search import clamp_time

app = typer.Typer(help="Submit and follow runs.", no_args_is_help=True)
app.command("report", epilog=report.EPILOG)(report.write_report)

_CANCEL_WAIT_SECONDS = 3.0
_UNMATCHED_SUFFIX = "  warning: some selected cells have no counterpart"
_STATUS_FIELDS = (
    *("run_id", "name", "state", "datasets", "filters", "seed", "researcher", "rounds", "version", "run_seconds"),
    *("common_lineages", "unmatched_lineages", "unmatched_populations", "reason", "warning", "notice", "waiting_for"),
)
_DatasetName = Annotated[str | None, typer.Option(help="Needed only if the site publishes several datasets.")]


def _create_date_option(description: str) -> Any:
    return typer.Option(formats=["%Y-%m-%d"], metavar="YYYY-MM-DD", help=description)


def _find_run(cluster: Path, prefix: str) -> tuple[Client, str]:
    client = Client(cluster)
    return client, client.expand_run_id(prefix)


def _describe_datasets(status: RunStatus) -> str:
    pairs = (status.protein_site, status.protein_dataset), (status.rna_site, status.rna_dataset)
    return " x ".join("/".join(filter(None, names)) for names in pairs)


def _print_status(status: RunStatus, as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    fields = msgspec.structs.asdict(status) | {"waiting_for": ", ".join(status.waiting_for)}
    fields["datasets"] = _describe_datasets(status)
    fields["filters"] = "; ".join(status.filters)
    fields["common_lineages"] = ", ".join(status.common_lineages or ())
    fields["unmatched_lineages"] = "; ".join(status.unmatched_lineages)
    fields["unmatched_populations"] = "; ".join(status.unmatched_populations)
    print_fields({name: fields[name] for name in _STATUS_FIELDS})
    if status.is_cancel_requested and not status.is_terminal:
        print("The work has stopped. Unless it was complete, the run ends as cancelled once both sites have heard.")


@app.command("submit", epilog="Example: fedmatch run submit --cluster DIR --protein-site protein-1 --rna-site rna-1")
def submit_run(
    cluster: ClusterDirectory,
    protein_site: Annotated[str, typer.Option(help="Name of the protein site.")],
    rna_site: Annotated[str, typer.Option(help="Name of the RNA site.")],
    name: Annotated[str | None, typer.Option(help="Lists show it, and commands take it instead of the id.")] = None,
    protein_dataset: _DatasetName = None,
    rna_dataset: _DatasetName = None,
    links_path: LinksPath = None,
    seed: Seed = 0,
    sample_size: SampleSize = str(DEFAULT_SAMPLE_SIZE),
    protein_where: ProteinWhere = None,
    rna_where: RnaWhere = None,
    protein_region: ProteinRegion = None,
    rna_region: RnaRegion = None,
    accept_inconclusive: AcceptInconclusive = False,
    accept_conflicting_links: AcceptConflictingLinks = False,
    as_json: JsonFlag = False,
) -> None:
    """Submit a run and return once it is stored durably."""
    client = Client(cluster)
    plan = client.plan_run(
        protein_site,
        rna_site,
        name=name,
        protein_dataset=protein_dataset,
        rna_dataset=rna_dataset,
        links=links_path,
        seed=seed,
        sample_size=parse_sample_size(sample_size),
        accept_inconclusive=accept_inconclusive,
        protein_where=protein_where,
        rna_where=rna_where,
        protein_region=protein_region,
        rna_region=rna_region,
        accept_conflicting_links=accept_conflicting_links,
    )
    print_links(plan.links)
    _print_status(client.submit_plan(plan, is_new=True), as_json)


@app.command("status", epilog="Example: fedmatch run status RUN_ID --cluster DIR --json")
def show_status(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Show a run's state and committed rounds."""
    client, run_id = _find_run(cluster, run_id)
    _print_status(client.get_status(run_id), as_json)


@app.command("wait", epilog="Example: fedmatch run wait RUN_ID --cluster DIR --timeout 600")
def wait_for_run(
    run_id: RunIdArgument,
    cluster: ClusterDirectory,
    timeout_seconds: Timeout = None,
    as_json: JsonFlag = False,
) -> None:
    """Wait for a run to end. Exits with 0 if it succeeded, 4 if it did not, and 5 after the timeout."""
    on_progress = None if as_json else RoundPrinter()
    client, run_id = _find_run(cluster, run_id)
    status = client.wait_for_run(run_id, timeout_seconds=timeout_seconds, on_progress=on_progress)
    _print_status(status, as_json)
    raise typer.Exit(get_wait_exit_code(status.state, status.is_terminal))


def _print_delivery(status: ReleaseStatus, as_json: bool, export_option: str | None = None) -> None:
    if as_json:
        print_json(status)
        return
    usage = f" {export_option}` now adds the named ones to the cells" if export_option else "` now includes it"
    print(f"Delivered from {status.sender} to {status.receiver}, where `fedmatch site export{usage}.")


@app.command("transfer-labels", epilog="Example: fedmatch run transfer-labels RUN_ID --cluster DIR --column cell_type")
def transfer_labels(
    run_id: RunIdArgument,
    cluster: ClusterDirectory,
    column: Annotated[str, typer.Option(help="The annotation column in the sending site's source.")],
    sender: Annotated[Side, typer.Option("--from", help="The sending side.")] = "rna",
    as_json: JsonFlag = False,
) -> None:
    """Release pooled labels from one site of a succeeded run to the other. Exits with 6 if its policy forbids it."""
    with show_progress() as report_progress:
        on_progress = partial(report_progress, "Transferring labels")
        client, run_id = _find_run(cluster, run_id)
        status = client.transfer_labels(run_id, column, sender=sender, on_progress=on_progress)
    _print_delivery(status, as_json)


@app.command("impute-genes", epilog="Example: fedmatch run impute-genes RUN_ID --cluster DIR --genes GZMB,FOXP3")
def impute_genes(
    run_id: RunIdArgument,
    cluster: ClusterDirectory,
    genes: Annotated[
        list[str] | None, typer.Option(metavar="A,B", help="Up to 100 genes, separated by commas. Repeatable.")
    ] = None,
    has_all_genes: Annotated[
        bool, typer.Option("--all", help="Every gene that the policy allows, as profiles of populations.")
    ] = False,
    as_json: JsonFlag = False,
) -> None:
    """Release pooled gene means from the RNA site to the protein site. Exits with 6 if its policy forbids it."""
    if has_all_genes == bool(genes):
        raise InputError("give either --genes or --all")
    names = parse_genes(",".join(genes)) if genes else None
    with show_progress() as report_progress:
        client, run_id = _find_run(cluster, run_id)
        status = client.impute_genes(run_id, names, on_progress=partial(report_progress, "Imputing genes"))
    _print_delivery(status, as_json, "--genes A,B" if has_all_genes else None)


@app.command("impute-proteins", epilog="Example: fedmatch run impute-proteins RUN_ID --cluster DIR")
def impute_proteins(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Release the markers' profiles from the protein site to the RNA site. Exits with 6 if its policy forbids it."""
    with show_progress() as report_progress:
        client, run_id = _find_run(cluster, run_id)
        status = client.impute_proteins(run_id, on_progress=partial(report_progress, "Imputing proteins"))
    _print_delivery(status, as_json, "--markers A,B")


@app.command("cancel", epilog="Example: fedmatch run cancel RUN_ID --cluster DIR")
def cancel_run(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Cancel one of your runs. A run that has already ended keeps its state."""
    client, run_id = _find_run(cluster, run_id)
    status = client.cancel_run(run_id)
    if not status.is_terminal and not status.waiting_for:
        status = client.wait_for_run(run_id, timeout_seconds=_CANCEL_WAIT_SECONDS)
    _print_status(status, as_json)


@app.command("resume", epilog="Example: fedmatch run resume RUN_ID --cluster DIR")
def resume_run(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Retry a paused run now. Paused runs also retry by themselves."""
    client, run_id = _find_run(cluster, run_id)
    _print_status(client.resume_run(run_id), as_json)


@app.command("remove", epilog="Example: fedmatch run remove RUN_ID --cluster DIR")
def remove_run(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Remove one of your ended runs. Both sites delete its results and releases; exports and audit logs stay."""
    client, run_id = _find_run(cluster, run_id)
    _print_status(client.remove_run(run_id), as_json)


@app.command("methods", epilog="Example: fedmatch run methods RUN_ID --cluster DIR")
def print_methods(run_id: RunIdArgument, cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """Print a paragraph for a publication, with the release, the floors and the options of a succeeded run."""
    (print_json if as_json else print)(Client(cluster).describe_methods(run_id))


@app.command("list", epilog="Example: fedmatch run list --cluster DIR --site rna-1 --state failed --since 2027-01-01")
def list_runs(
    cluster: ClusterDirectory,
    count: Annotated[int, typer.Option(min=1, max=MAX_LIST_COUNT, help="Number of runs.")] = 100,
    name: Annotated[str | None, typer.Option(help="Only runs with this name. It may have * and ?.")] = None,
    researcher: Annotated[str | None, typer.Option(help="Only this researcher's runs.")] = None,
    site: Annotated[str | None, typer.Option(help="Only runs with this site.")] = None,
    state: Annotated[RunState | None, typer.Option(help="Only runs in this state.")] = None,
    since: Annotated[datetime | None, _create_date_option("Only runs submitted on or after this local date.")] = None,
    until: Annotated[datetime | None, _create_date_option("Only runs submitted on or before this local date.")] = None,
    as_json: JsonFlag = False,
) -> None:
    """List the runs that the sites' policies let you see, newest first."""
    names = {option: value for option, value in (("--researcher", researcher), ("--site", site)) if value is not None}
    for value in names.values():
        validate_name(value)
    until = (until := clamp_time(until)) and until + timedelta(days=1)
    try:
        with print_warnings():
            statuses = Client(cluster).list_runs(
                count, name=name, researcher=researcher, site=site, state=state, since=since, until=until
            )
    except IncompleteListError as error:
        if error.statuses:
            (print_json if as_json else _print_runs)(error.statuses)
        raise
    if names and not statuses:
        options = " ".join(f"{option} {value}" for option, value in names.items())
        print_warning(f"no run matches; check the spelling of {options}, for example with `fedmatch run list` alone")
    (print_json if as_json else _print_runs)(statuses)


def _print_runs(statuses: Sequence[RunStatus]) -> None:
    name_width = max((len(status.name) + 2 for status in statuses if status.name), default=0)
    for status in statuses:
        filters = "".join(f"  where {text}" for text in status.filters)
        warning = INCONCLUSIVE_SUFFIX * bool(status.warning) + _UNMATCHED_SUFFIX * status.has_unmatched_selection
        print(
            f"{status.run_id}  {status.name or '':<{name_width}}"
            f"{datetime.fromtimestamp(status.submitted_at):%Y-%m-%d %H:%M}  "
            f"{status.state:<9}  {status.rounds:2} rounds  {status.run_seconds:8.1f} s  {_describe_datasets(status)}  "
            f"seed {status.seed}  {status.researcher}{filters}{warning}"
        )


def list_datasets(cluster: ClusterDirectory, as_json: JsonFlag = False) -> None:
    """List the datasets that you may use, with their floors and the columns that their policies release."""
    with print_warnings():
        datasets = (client := Client(cluster)).list_datasets()
    if as_json:
        print_json(datasets)
        return
    for name, info in datasets.items():
        print(f"{name}  {info.side}  about {info.cell_count:,} cells  {len(info.linkable_features)} linkable features")
        columns = ("any; ask the steward for their names" if item == "*" else item for item in info.released_labels)
        fields = {
            "  lineages": ", ".join(info.lineages),
            "  floors": info.floors and "{} cells and {} donor(s) in each meta-cell".format(*info.floors),
            "  releasable columns": info.floors and (escape_text(", ".join(columns)) or "none"),
        }
        print_fields(fields)
    if not datasets:
        sites = sorted({site.name for overview in client.get_overviews() for site in overview.sites})
        print(f"No site publishes a dataset to you. Ask the stewards to list you in their policies: {', '.join(sites)}")
