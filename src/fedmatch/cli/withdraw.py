"""`fedmatch site withdraw` and `fedmatch site confirm-withdrawals`."""

import sys
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.cli.options import NodeDirectory
from fedmatch.cli.progress import show_progress
from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.site.governance.withdrawal_request import WithdrawalScope
    from fedmatch.site.storage.catalog import Registration
    from fedmatch.site.storage.layout import SiteLayout

EPILOG = "Example: fedmatch site withdraw --directory site --dataset blood --donor P017"
CONFIRM_EPILOG = "Example: fedmatch site confirm-withdrawals --directory site"
_UNCONFIRMED_MESSAGE = (
    "the withdrawal is in effect at this site, but too few servers answered to confirm it, so restoring an older "
    "backup without the mirror would undo it; take a new backup, and repeat this command when the servers answer"
)


def withdraw_site_donor(
    directory: NodeDirectory,
    dataset_name: Annotated[str, typer.Option("--dataset", help="A name from `site datasets`.")],
    donor: Annotated[str, typer.Option(help="The donor's value in the donor column.")],
    donor_column: Annotated[
        str | None, typer.Option(help="The source's donor column, if the dataset was prepared without one.")
    ] = None,
    absent_names: Annotated[
        list[str] | None,
        typer.Option("--absent-from", help="A dataset that the command could not decide on, and that lacks the donor."),
    ] = None,
) -> None:
    """Stop all use of a donor's cells, delete them for good, and prepare the dataset's successor without them."""
    from fedmatch.site.governance.confirmation import publish_withdrawals
    from fedmatch.site.governance.erasure import complete_erasures
    from fedmatch.site.governance.withdrawal import resume_withdrawals, withdraw_or_decide
    from fedmatch.site.storage.layout import load_layout

    layout = load_layout(directory)
    scope = withdraw_or_decide(layout, dataset_name, donor, donor_column, absent_names or ())
    with suppress(FedmatchError):  # A killed command may have left another request.
        resume_withdrawals(layout)
    try:
        is_confirmed = not layout.config.servers or publish_withdrawals(layout)
    except (FedmatchError, OSError) as error:  # A missing key or certificate must not prevent the deletion.
        print(f"warning: {error}", file=sys.stderr)
        is_confirmed = False
    problems = [] if is_confirmed else [_UNCONFIRMED_MESSAGE]
    try:
        complete_erasures(layout)
    except UnavailableError as error:
        problems.append(str(error))
    else:
        _print_scope(layout, scope)
    for note in dict.fromkeys(scope.notes):
        print(note)
    _prepare_successors(layout, {*scope.datasets, *scope.decided_digests})
    print("Source files, earlier exports and backups still hold the donor; this command does not change them.")
    error_type = UnavailableError if problems else InputError
    if scope.unsearched_digests:
        problems.append(
            f"the donor may remain in {len(scope.unsearched_digests)} dataset(s) that could not be searched"
        )
    problems += dict.fromkeys(search.describe_remedy(layout) for search in scope.undecided_searches)
    if problems:
        raise error_type("\n".join(problems))


def confirm_site_withdrawals(
    directory: NodeDirectory,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Confirm that the list is complete.")] = False,
) -> None:
    """List the withdrawn donors. With --yes, let the site send data by its present policy without a catch-up."""
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.site.storage.tombstones import find_requested_dataset, list_withdrawals
    from fedmatch.storage.continuity import write_stamp

    layout = load_layout(directory)
    withdrawals = list_withdrawals(layout)
    dates: dict[str, str] = {}
    for item in withdrawals:
        if name := find_requested_dataset(item, withdrawals):
            dataset = f"dataset {name}"
        else:
            dataset = f"unknown dataset (it covered {item.dataset_name}, where this id may be another person's)"
        dates.setdefault(f"donor {item.donor!r}  {dataset}", f"{item.time:%Y-%m-%d}")
    print(f"This site knows of {len(dates)} withdrawal(s).")
    for description, date in dates.items():
        print(f"  {date}  {description}")
    print(f"A confirmation also accepts the policy in {layout.policy_path}; repeat any edit that followed its backup.")
    if not is_confirmed:
        print("Repeat `fedmatch site withdraw` for each donor who is missing, and then this command with --yes.")
        return
    for path in filter(Path.exists, (layout.directory, layout.data_directory)):
        write_stamp(path)
    print("The list is confirmed, and the site may send data until its process ends.")


def _print_scope(layout: "SiteLayout", scope: "WithdrawalScope") -> None:
    from fedmatch.pki.signatures import read_identity
    from fedmatch.site.governance.removal import list_runs, select_dataset_runs

    for digest, (name, cell_count) in scope.datasets.items():
        print(f"Deleted {cell_count:,} cells from dataset {name} ({digest[:12]}).")
    records = select_dataset_runs(list_runs(layout), scope.datasets)
    site = read_identity(layout.directory).name if records else ""
    print(
        f"{len(records)} run(s) are affected."
        + " The serving site tells their partners and researchers." * bool(records)
    )
    for record in records:
        state, request = record.outcome.state if record.outcome else "unfinished", record.request
        print(f"  {record.run_id}  {state:<10}  partner {request.get_partner(site)}  researcher {request.researcher}")


def _prepare_successor(layout: "SiteLayout", registration: "Registration") -> "Registration":
    from msgspec.structs import replace

    from fedmatch.site.commands.prepare import prepare_successor
    from fedmatch.site.governance.policy import load_policy

    name = registration.info.name
    options = replace(registration.options, value_scale=registration.value_scale)  # Fewer cells may suggest another.
    with suppress(PolicyError):  # The policy may have raised the floors since the last preparation.
        rules = load_policy(layout.policy_path).get_rules(name)
        options = replace(
            options,
            min_metacell_size=max(options.min_metacell_size, rules.min_metacell_size),
            min_metacell_donors=max(
                options.min_metacell_donors, rules.min_metacell_donors if options.donor_column else 1
            ),
        )
    with show_progress() as report_progress:
        return prepare_successor(
            layout, name, thread_count=count_cores(), report_progress=report_progress, options=options
        )


def _prepare_successors(layout: "SiteLayout", digests: set[str]) -> None:
    """The withdrawal is complete without a successor, so a failure is only reported."""
    from fedmatch.site.storage.catalog import list_registrations
    from fedmatch.site.storage.datasets import mark_unpublished
    from fedmatch.site.storage.tombstones import list_withdrawals

    for registration in list_registrations(layout):
        name, digest = registration.info.name, registration.info.digest
        if digest not in digests or not list_withdrawals(layout, digest):
            continue
        if not registration.is_reproducible:
            print(f"For new runs, prepare {name} again; `fedmatch site datasets` prints the command.")
            continue
        try:
            successor = _prepare_successor(layout, registration)
        except FedmatchError as error:
            mark_unpublished(layout, digest)
            print(f"Dataset {name} has no successor, so it is no longer published: {error}")
        else:
            print(f"New runs of {name} use its successor, with {successor.info.cell_count:,} shared cells.")
