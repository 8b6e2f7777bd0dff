"""`fedmatch site withdraw` and `fedmatch site confirm-withdrawals`."""

from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.cli.donors import assign_column
from fedmatch.cli.options import NodeDirectory, PublishFlag
from fedmatch.cli.progress import show_progress
from fedmatch.cli.successors import prepare_successors, print_successor_preview
from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.system import count_cores

if TYPE_CHECKING:
    from fedmatch.site.donors.records import DonorId
    from fedmatch.site.governance.withdrawal_scope import WithdrawalScope
    from fedmatch.site.storage.layout import SiteLayout

EPILOG = "Example: fedmatch site withdraw --directory site --dataset blood --donor P017"
CONFIRM_EPILOG = "Example: fedmatch site confirm-withdrawals --directory site"


def withdraw_site_donor(
    directory: NodeDirectory,
    dataset_name: Annotated[str | None, typer.Option("--dataset", help="A name from `site datasets`.")] = None,
    donor: Annotated[str | None, typer.Option(help="Required: the person's id in that dataset or cohort.")] = None,
    donor_column: Annotated[
        str | None, typer.Option(help="The donor column, if the dataset was prepared without one.")
    ] = None,
    cohort: Annotated[str | None, typer.Option(help="A cohort from `site donors`, instead of --dataset.")] = None,
    is_dry_run: Annotated[bool, typer.Option("--dry-run", help="Show what would happen, and change nothing.")] = False,
    may_publish: PublishFlag = False,
) -> None:
    """Stop all use of a person's cells, delete them for good, and prepare their datasets again without them."""
    from fedmatch.site.daemon.workers.remote.dialer import list_uncleared_workers
    from fedmatch.site.donors.reduced_copies import compute_feature_checksums
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.confirmation import check_disks_are_not_in_use, confirm_withdrawals
    from fedmatch.site.governance.erasure import complete_erasures, count_pending_erasures
    from fedmatch.site.governance.withdrawal import withdraw_person
    from fedmatch.site.governance.withdrawal_scope import find_scope
    from fedmatch.site.migration.blocks import describe_person_blocks
    from fedmatch.site.migration.steps import load_migrated_layout
    from fedmatch.site.storage.catalog import list_all_registrations
    from fedmatch.site.storage.layout import load_layout

    if not is_dry_run:
        check_disks_are_not_in_use(load_layout(directory))
    layout = load_migrated_layout(directory, [donor] if donor else [])
    if donor and dataset_name and donor_column:
        _assign_missing_donors(layout, dataset_name, donor_column, is_dry_run)
    person = _find_person(layout, dataset_name, cohort, donor)
    _check_datasets(layout, person, is_dry_run)
    if not is_dry_run:
        _cover_versions_without_donors(layout, person)
    if is_dry_run:
        _print_scope(layout, scope := find_scope(layout, person), "Would delete")
        for registration in scope.registrations:
            print_successor_preview(layout, registration, person)
        print("Nothing was changed.")
        return
    is_repeated = read_registry(layout).has_withdrawn_person([person]) and not count_pending_erasures(layout)
    verb = "An earlier withdrawal has deleted" if is_repeated else "Deleted"
    withdraw_person(layout, person, compute_feature_checksums(layout, read_registry(layout), person))
    problems = []
    try:
        with show_progress() as report_progress:
            complete_erasures(layout, report_progress)
    except UnavailableError as error:
        problems.append(str(error))
        verb = "Stopped the use of"
    try:
        confirm_withdrawals(layout, may_publish=may_publish)
    except UnavailableError as error:
        problems.append(str(error))
    except (FedmatchError, OSError) as error:  # A missing key or certificate must not prevent the successors.
        problems.append(f"the withdrawal is in effect at this site, but too few servers hold it: {error}")
    _print_scope(layout, scope := find_scope(layout, person), verb)
    try:
        prepare_successors(layout, scope.registrations)
    except OSError as error:
        problems.append(f"cannot prepare a successor: {error}")
    problems += list_uncleared_workers(layout.directory, {version.digest for version in scope.versions})
    print("Source files, earlier exports and backups still hold the donor; this command does not change them.")
    blocks = describe_person_blocks(layout, person, {item.info.digest for item in list_all_registrations(layout)})
    if problems:
        raise UnavailableError("\n".join([*problems, *blocks]))
    if blocks:
        raise InputError(
            "\n".join(["the person's known cells are erased, but the site may have further ones:", *blocks])
        )


def _cover_versions_without_donors(layout: "SiteLayout", person: "DonorId") -> None:
    """Give them donors where their name has some, and suspect the others that may hold `person`."""
    from fedmatch.site.governance.withdrawal_checks import suspect_datasets_without_donors
    from fedmatch.site.migration.partitions import align_versions, assign_versions

    for note in assign_versions(layout, count_cores()):
        print(note)
    align_versions(layout, count_cores())
    suspect_datasets_without_donors(layout, person)


def _assign_missing_donors(layout: "SiteLayout", name: str, donor_column: str, is_dry_run: bool) -> None:
    from fedmatch.site.donors.declaration import Declaration
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.storage.catalog import find_registration

    registration = find_registration(layout, name)
    if (prepared_column := registration.options.donor_column) not in (None, donor_column):
        raise InputError(
            f"dataset {name} was prepared with the donor column {prepared_column!r}, not {donor_column!r}; withdraw "
            "each of the person's ids in that column, without --donor-column"
        )
    if (name, registration.info.digest) in read_registry(layout).attributions:
        return
    command = f"`fedmatch site donors assign {name} --donor-column {donor_column}`"
    if is_dry_run:
        raise InputError(f"dataset {name} has no donors yet; first run {command}")
    try:
        assign_column(layout, name, donor_column, Declaration())
    except InputError as error:
        raise InputError(f"nothing was erased, because {command} has to succeed first: {error}") from error


def _find_person(layout: "SiteLayout", dataset_name: str | None, cohort: str | None, donor: str | None) -> "DonorId":
    from fedmatch.site.donors.records import DonorId
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.withdrawal import find_dataset_person

    if donor and dataset_name and not cohort:
        return find_dataset_person(layout, dataset_name, donor)
    if donor and cohort and not dataset_name:
        return read_registry(layout).find_person(DonorId.create(cohort, donor))
    raise InputError("pass --donor, and either --dataset or --cohort to say where that is the person's id")


def _check_datasets(layout: "SiteLayout", person: "DonorId", is_dry_run: bool) -> None:
    """Before a new withdrawal, refuse edited sources, which may correct ids, and restore the lost datasets.

    After it, a lost dataset could not be prepared again, and the other donors' results would be lost with it.
    """
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.erasure import is_dataset_lost
    from fedmatch.site.governance.withdrawal_checks import check_all_sources
    from fedmatch.site.governance.withdrawal_scope import find_scope
    from fedmatch.site.storage.catalog import find_version
    from fedmatch.site.storage.datasets import get_dataset_directories

    if read_registry(layout).has_withdrawn_person([person]):
        return
    check_all_sources(layout)
    for version in () if is_dry_run else find_scope(layout, person).versions:
        with suppress(FedmatchError, OSError):
            if is_dataset_lost(get_dataset_directories(layout, version.digest)):
                from fedmatch.site.commands.prepare import restore_dataset  # The readers take a second to import.

                restore_dataset(layout, find_version(layout, version.name, version.digest), thread_count=count_cores())


def _print_scope(layout: "SiteLayout", scope: "WithdrawalScope", verb: str) -> None:
    from fedmatch.pki.signatures import read_identity
    from fedmatch.site.donors.records import format_person_options
    from fedmatch.site.governance.removal import list_runs, select_dataset_runs

    for version in scope.versions:
        cells = "the donor's cells" if version.cell_count is None else f"{version.cell_count:,} cells"
        pools = "".join(f", with the whole pool {value!r}" for value in version.pools)
        print(f"{verb} {cells} from dataset {version.name} ({version.digest[:12]}){pools}.")
    records = select_dataset_runs(list_runs(layout), {version.digest for version in scope.versions})
    site = read_identity(layout.directory).name if records else ""
    print(
        f"{len(records)} run(s) are affected."
        + " The serving site tells their partners and researchers." * bool(records)
    )
    for record in records:
        state, request = record.outcome.state if record.outcome else "unfinished", record.request
        print(f"  {record.run_id}  {state:<10}  partner {request.get_partner(site)}  researcher {request.researcher}")
    for name in scope.anonymous_names:
        print(f"Dataset {name} has no donors. If it may hold the person, run `fedmatch site donors assign {name}`.")
    for item in scope.equal_ids:
        print(
            f"Donor {item} counts as another person. If that is wrong, also withdraw {format_person_options([item])}."
        )


def confirm_site_withdrawals(
    directory: NodeDirectory,
    is_confirmed: Annotated[bool, typer.Option("--yes", help="Confirm that the list is complete.")] = False,
) -> None:
    """List the withdrawn donors. With --yes, let the site send data by its present policy without a catch-up."""
    from fedmatch.site.donors.registry import read_registry
    from fedmatch.site.governance.withdrawal import accept_registry
    from fedmatch.site.migration.steps import load_migrated_layout
    from fedmatch.storage.continuity import write_ctime_marker

    registry = read_registry(layout := load_migrated_layout(directory))
    times = {person: item.time for item in reversed(registry.withdrawals) for person in registry.find_persons(item.ids)}
    print(f"This site knows of {len(times)} withdrawal(s).")
    for person in sorted(times, key=lambda person: (times[person], person)):
        print(f"  {times[person]:%Y-%m-%d}  donor {' = '.join(map(str, registry.person_ids[person]))}")
    print(f"A confirmation also accepts the policy in {layout.policy_path}; repeat any edit that followed its backup.")
    if registry.is_outdated:
        print("The site has lost a --reassign-donors or a link. Repeat it; confirm only if every stored id is right.")
    if not is_confirmed:
        print("Repeat `fedmatch site withdraw` for each donor who is missing, and then this command with --yes.")
        return
    accept_registry(layout)
    for path in filter(Path.exists, (layout.directory, layout.data_directory)):
        write_ctime_marker(path)
    print("The list is confirmed, and the site may send data until its process ends.")
