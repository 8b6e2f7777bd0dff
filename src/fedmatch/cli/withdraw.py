"""`fedmatch site withdraw` and `fedmatch site confirm-withdrawals`."""

import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.cli.options import NodeDirectory
from fedmatch.cli.progress import show_progress
from fedmatch.errors import InputError, UnavailableError
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.site.governance.withdrawal import WithdrawalScope
    from fedmatch.site.storage.layout import SiteLayout

EPILOG = "Example: fedmatch site withdraw --directory site --dataset blood --donor P017"
CONFIRM_EPILOG = "Example: fedmatch site confirm-withdrawals --directory site"


def withdraw_site_donor(
    directory: NodeDirectory,
    dataset_name: Annotated[str, typer.Option("--dataset", help="A name from `site datasets`.")],
    donor: Annotated[str, typer.Option(help="The donor's value in the donor column.")],
    donor_column: Annotated[
        str | None, typer.Option(help="The source's donor column, if the dataset was prepared without one.")
    ] = None,
) -> None:
    """Stop all use of a donor's cells, delete them for good, and prepare the dataset's successor without them."""
    from fedmatch.site.governance.confirmation import publish_withdrawals
    from fedmatch.site.governance.erasure import complete_erasures
    from fedmatch.site.governance.withdrawal import withdraw_donor
    from fedmatch.site.storage.catalog import find_registration
    from fedmatch.site.storage.layout import load_layout

    layout = load_layout(directory)
    scope = withdraw_donor(layout, find_registration(layout, dataset_name), donor, donor_column)
    try:
        is_confirmed = publish_withdrawals(layout)
    except InputError as error:  # A missing key or certificate must not prevent the deletion.
        print(f"warning: {error}", file=sys.stderr)
        is_confirmed = False
    if not is_confirmed:
        print(
            "warning: the withdrawal is in effect at this site, but too few servers answered to confirm it. Until the "
            "serving site reaches them, restoring an older backup without the mirror would undo it; take a new backup.",
            file=sys.stderr,
        )
    try:
        complete_erasures(layout)
    except UnavailableError:
        _prepare_successors(layout, scope)
        raise
    _print_scope(layout, scope)
    _prepare_successors(layout, scope)
    print("Source files, earlier exports and backups still hold the donor; this command does not change them.")
    if scope.unsearched_digests:
        raise InputError(
            f"the donor may remain in {len(scope.unsearched_digests)} dataset(s) that could not be searched"
        )


def confirm_site_withdrawals(
    directory: NodeDirectory,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Confirm that the list is complete.")] = False,
) -> None:
    """List the withdrawn donors. With --yes, let the site send data although it has not caught up."""
    from fedmatch.site.storage.layout import load_layout
    from fedmatch.site.storage.tombstones import list_withdrawals
    from fedmatch.storage.continuity import write_stamp

    layout = load_layout(directory)
    withdrawals = list_withdrawals(layout)
    print(f"This site knows of {len(withdrawals)} withdrawal(s).")
    for item in withdrawals:
        print(f"  {item.time:%Y-%m-%d}  donor {item.donor!r}  dataset {item.dataset_name} ({item.digest[:12]})")
    if not is_confirmed:
        print("Repeat `fedmatch site withdraw` for each donor who is missing, and then this command with --yes.")
        return
    for path in filter(Path.exists, (layout.directory, layout.data_directory)):
        write_stamp(path)
    print("The list is confirmed, and the site may send data until its process ends.")


def _print_scope(layout: "SiteLayout", scope: "WithdrawalScope") -> None:
    from fedmatch.pki.signatures import read_identity
    from fedmatch.site.governance.removal import list_runs, select_dataset_runs

    for digest, withdrawal in scope.withdrawals.items():
        print(f"Deleted {len(withdrawal.rows):,} cells from dataset {withdrawal.dataset_name} ({digest[:12]}).")
    records = select_dataset_runs(list_runs(layout), scope.withdrawals)
    site = read_identity(layout.directory).name if records else ""
    print(
        f"{len(records)} run(s) are affected."
        + " The serving site tells their partners and researchers." * bool(records)
    )
    for record in records:
        state, request = record.outcome.state if record.outcome else "unfinished", record.request
        print(f"  {record.run_id}  {state:<10}  partner {request.get_partner(site)}  researcher {request.researcher}")
    for note in scope.notes:
        print(note)


def _prepare_successors(layout: "SiteLayout", scope: "WithdrawalScope") -> None:
    """The withdrawal is complete without a successor, so a failure is only reported."""
    from fedmatch.site.storage.catalog import list_registrations, register_dataset

    for registration in list_registrations(layout):
        name = registration.info.name
        if registration.info.digest not in scope.withdrawals:
            continue
        if not registration.is_reproducible:
            print(f"For new runs, prepare {name} again; `fedmatch site datasets` prints the command.")
            continue
        try:
            with show_progress() as report_progress:
                successor = register_dataset(
                    layout,
                    name,
                    registration.source,
                    registration.options,
                    thread_count=count_cores(),
                    report_progress=report_progress,
                )
        except InputError as error:
            print(f"Dataset {name} has no successor, so new runs cannot use it: {error}")
        else:
            print(f"New runs of {name} use its successor, with {successor.info.cell_count:,} shared cells.")
