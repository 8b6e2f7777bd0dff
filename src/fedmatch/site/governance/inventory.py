"""What a site stores of each dataset, and what keeps new runs from using it."""

from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Literal

import msgspec

from fedmatch.datasets.composition import LineageCount, compute_composition
from fedmatch.datasets.prepared import FORMAT_VERSION
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import FedmatchError, PolicyError
from fedmatch.protocol.spec import Side
from fedmatch.site.donors.registry import list_withdrawals, read_registry
from fedmatch.site.governance.erasure import list_removed_digests
from fedmatch.site.governance.policy import Policy
from fedmatch.site.governance.prepare_command import format_prepare_command
from fedmatch.site.governance.removal import list_runs, select_dataset_runs
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.migration.checksums import have_conflicting_manifests
from fedmatch.site.storage.catalog import Registration, list_all_registrations, list_registrations
from fedmatch.site.storage.dataset_loss import is_awaiting_redaction, was_erased
from fedmatch.site.storage.datasets import (
    create_dataset_store,
    describe_incomplete_withdrawal,
    get_dataset_directories,
    list_file_names,
    list_stored_directories,
    lock_datasets,
    open_copies,
    open_dataset,
)
from fedmatch.site.storage.generations import is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import check_source_is_imported, check_source_is_unchanged

_State = Literal["published", "private", "withdrawn", "superseded", "unregistered"]


class DatasetStatus(msgspec.Struct, frozen=True):
    name: str
    side: Side | None
    digest: str
    cell_count: int | None
    metacell_count: int | None
    state: _State
    run_count: int
    source: str | None
    problem: str | None
    """Why new runs cannot use the dataset or what is damaged, with the remedy."""
    is_intact: bool
    lineages: tuple[str, ...] = ()
    """The lineages of the catalog entry."""
    lineage_counts: list[LineageCount] = []
    """Unlike `cell_count`, these include the local cells."""
    source_problem: str | None = None
    """Why label transfers, filters and withdrawals are refused, with the remedy."""


def _get_source_name(registration: Registration) -> str:
    return registration.source if isinstance(registration.source, str) else "synthetic"


def _find_obstacle(layout: SiteLayout, registration: Registration, policy: Policy) -> str | None:
    """Return why the current dataset `registration` has to be prepared again, and how. This reads no large array."""
    info, command = registration.info, format_prepare_command(layout, registration, policy)
    if reason := describe_block(layout, info.digest):
        return reason
    if is_superseded(layout, registration):
        return (
            "it was superseded after the site's backup, so its source or options are outdated; repeat the last "
            f"`fedmatch site prepare`. To keep the outdated ones, {command}"
        )
    if list_withdrawals(layout, info.digest):
        return f"a donor has been withdrawn and it has no successor yet; repeat `fedmatch site withdraw`, or {command}"
    if (
        info.digest in read_registry(layout).overcounting_digests
        and policy.get_rules(info.name).min_metacell_donors > 1
    ):
        return f"its floors count one person twice; repeat `fedmatch site donors link`, or {command}"
    dataset = open_dataset(layout, info.digest)
    if (format_version := registration.dataset_format_version) < FORMAT_VERSION:
        return f"it has format version {format_version}, which serves only its finished runs; {command}"
    if dataset.has_weak_floors:
        return f"it has the weaker donor floor of release 0.3.0; restart the site, or {command}"
    try:
        policy.get_rules(info.name).check_dataset(dataset)
    except PolicyError as error:
        return f"it does not meet the floors: {error}; {command}"
    if dataset.has_outdated_pools:
        return f"it has the donor floor of a release before 0.6.0, so it releases no genes or markers; {command}"
    return None


def _find_source_problem(layout: SiteLayout, registration: Registration) -> str | None:
    """Runs need no source, but label transfers, filters and withdrawals wait for an edited one."""
    try:
        check_source_is_imported(registration)
        check_source_is_unchanged(layout, registration)
    except FedmatchError as error:
        return str(error)
    return None


def _find_damage(layout: SiteLayout, registration: Registration, directories: list[Path]) -> str | None:
    """Read both copies of a dataset completely, and return what is wrong with them."""
    try:
        dataset = open_copies(directories)
    except DamagedDatasetError:
        return _describe_loss(layout, registration)
    statuses = list(map(create_dataset_store(layout, directories, dataset).verify_file, list_file_names(dataset)))
    if not all(status.content for status in statuses):
        return _describe_loss(layout, registration)
    if paths := [path for status in statuses for path in status.damaged_paths]:
        return f"{len(paths)} file(s), such as {paths[0]}, are missing or damaged; a serving site repairs them"
    if have_conflicting_manifests(directories):
        return "one copy of its manifest is damaged; a serving site repairs it if the source is unchanged"
    return None


def _describe_loss(layout: SiteLayout, registration: Registration) -> str:
    remedy = "restore the site from a backup"
    if registration.is_reproducible and not list_withdrawals(layout, registration.info.digest):
        remedy = f"a serving site prepares it again if its source is unchanged; otherwise {remedy}"
    return f"it is lost or damaged in both the data directory and the mirror; {remedy}"


def _describe_unregistered_datasets(layout: SiteLayout) -> dict[str, str]:
    """Return the problem by digest. The lock lets a running installation or deletion end first."""
    with ExitStack() as stack:
        with suppress(OSError):  # The node directory is read-only.
            stack.enter_context(lock_datasets(layout))
        digests = list_stored_directories(layout).keys() - {item.info.digest for item in list_all_registrations(layout)}
        removed_digests = list_removed_digests(layout)
    return {
        digest: "its removal is incomplete; repeat `fedmatch site remove-dataset`, or start the site"
        if digest in removed_digests
        else f"the catalog does not list it; restore catalog/, or run `fedmatch site remove-dataset {digest}`"
        for digest in sorted(digests)
    }


def list_dataset_statuses(layout: SiteLayout, policy: Policy, *, verifies_content: bool = False) -> list[DatasetStatus]:
    """Return the current datasets, oldest first, each followed by its predecessors; then the unregistered ones."""
    records, statuses = list_runs(layout), []
    for registration in list_registrations(layout):
        for version in registration.list_versions()[::-1]:
            info, is_current = version.info, version.key == registration.key
            directories = get_dataset_directories(layout, info.digest)
            was_awaiting_redaction = is_awaiting_redaction(layout, info.digest)
            damage = _find_damage(layout, version, directories) if verifies_content else None
            try:
                obstacle = _find_obstacle(layout, version, policy) if is_current else None
                counts = compute_composition(open_dataset(layout, info.digest)).counts if is_current else []
            except DamagedDatasetError:
                damage, obstacle, counts = _describe_loss(layout, version), None, []
            if damage and (was_awaiting_redaction or was_erased(layout, info.digest, directories)):
                is_incomplete = is_awaiting_redaction(layout, info.digest)
                damage, obstacle = None, describe_incomplete_withdrawal(info.digest) if is_incomplete else obstacle
            has_withdrawal = bool(list_withdrawals(layout, info.digest))
            state: _State = "withdrawn" if has_withdrawal else "published"
            statuses.append(
                DatasetStatus(
                    info.name,
                    info.side,
                    info.digest,
                    info.cell_count,
                    info.metacell_count,
                    (state if policy.is_published(info.name) else "private") if is_current else "superseded",
                    len(select_dataset_runs(records, {info.digest})),
                    _get_source_name(version),
                    "; and ".join(filter(None, (damage, obstacle))) or None,
                    is_intact=damage is None,
                    lineages=info.lineages,
                    lineage_counts=counts,
                    source_problem=_find_source_problem(layout, version) if is_current else None,
                )
            )
    if list_stored_directories(layout).keys() - {status.digest for status in statuses}:
        for digest, problem in _describe_unregistered_datasets(layout).items():
            run_count = len(select_dataset_runs(records, {digest}))
            statuses.append(
                DatasetStatus(digest, None, digest, None, None, "unregistered", run_count, None, problem, False)
            )
    return statuses


def list_required_actions(layout: SiteLayout, policy: Policy) -> list[str]:
    """Return a line for each published dataset that has to be prepared again, and for each notice of the policy."""
    registrations, lines = list_registrations(layout), []
    for registration in registrations:
        with suppress(DamagedDatasetError):
            if policy.is_published(name := registration.info.name) and (
                obstacle := _find_obstacle(layout, registration, policy)
            ):
                lines.append(f"dataset {name}: {obstacle}")
    return lines + policy.list_notices({item.info.name: item.info.side for item in registrations})
