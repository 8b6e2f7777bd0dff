"""The steward's listing and removal of runs and datasets. A removal writes tombstones; `erasure.py` deletes files."""

from collections.abc import Collection, Sequence

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.storage.catalog import (
    find_registration,
    list_all_registrations,
    list_registrations,
    list_removed_keys,
)
from fedmatch.site.storage.datasets import list_stored_directories, lock_datasets
from fedmatch.site.storage.generations import create_generation
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import list_site_records, list_site_run_ids
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.tombstones import (
    DatasetRemoval,
    RegistrationKey,
    read_removed_runs,
    write_run_tombstone,
    write_tombstone,
)

_MAX_REPORTED_RUNS = 10


def list_runs(layout: SiteLayout) -> list[RunRecord]:
    """Return the runs that neither their researcher nor the steward has removed, newest first."""
    removed_runs = read_removed_runs(layout)
    return [record for record in list_site_records(layout) if record.run_id not in removed_runs]


def select_dataset_runs(records: Sequence[RunRecord], digests: Collection[str]) -> list[RunRecord]:
    return [record for record in records if any(record.request.spec.get_dataset(side) in digests for side in SIDES)]


def remove_runs(layout: SiteLayout, run_ids: Sequence[str]) -> None:
    """Write the runs' tombstones. The site never computes for them again, so an unfinished one fails."""
    known_ids = set(list_site_run_ids(layout))
    known_ids |= read_removed_runs(layout).keys() | RunStorage(layout).list_run_ids()
    if unknown_ids := [run_id for run_id in run_ids if run_id not in known_ids]:
        raise NotFoundError(f"this site has no run {', '.join(unknown_ids)}; `fedmatch site runs` lists its runs")
    for run_id in run_ids:
        write_run_tombstone(layout, run_id)


def _create_removal(layout: SiteLayout, name: str) -> DatasetRemoval:
    """`name` stands for a dataset with its predecessors, or for one digest."""
    registrations = list_registrations(layout)
    if any(registration.info.name == name for registration in registrations):
        keys = tuple(version.key for version in find_registration(layout, name).list_versions())
        return DatasetRemoval(keys, create_generation(layout, name), is_whole_name=True)
    if names := [registration.info.name for registration in registrations if registration.info.digest == name]:
        raise InputError(f"{name} is the digest of the current dataset {names[0]}; remove it by its name")
    if versions := [version for version in list_all_registrations(layout) if version.info.digest == name]:
        # Not a new generation: a withdrawal's successor keeps the current one, and may have this digest again.
        return DatasetRemoval(tuple(item.key for item in versions), max(item.generation for item in versions) + 1)
    if name in list_stored_directories(layout):
        return DatasetRemoval((RegistrationKey(name, name, 0.0),))
    if any(name in (key.name, key.digest) for key in list_removed_keys(layout)):
        return DatasetRemoval(())  # A repetition, which completes an interrupted removal.
    return DatasetRemoval((find_registration(layout, name).key,))


def remove_dataset(layout: SiteLayout, name: str) -> None:
    """Write the tombstone of the dataset with the name or digest `name`."""
    with lock_datasets(layout):
        keys = (removal := _create_removal(layout, name)).registrations
        kept_digests = {item.info.digest for item in list_all_registrations(layout) if item.key not in keys}
        removed_digests = {key.digest for key in keys} - kept_digests
        if records := select_dataset_runs(list_runs(layout), removed_digests):
            raise InputError(
                f"{len(records)} run(s) refer to dataset {name}; remove them first with `fedmatch site remove-run`: "
                + " ".join(record.run_id for record in records[:_MAX_REPORTED_RUNS])
            )
        if keys:
            write_tombstone(layout, removal)
