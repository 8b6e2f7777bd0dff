"""The steward's listing and removal of a site's runs and datasets. It works whether or not the site is serving."""

import shutil
from collections.abc import Sequence
from contextlib import closing

from fedmatch.errors import InputError, NotFoundError
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.storage.catalog import get_registration_path, list_registrations, remove_scratch_directories
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.files import create_directory, sync_path, write_file
from fedmatch.storage.ledger import Ledger

_NO_LIMIT = -1
_MAX_REPORTED_RUNS = 10


def _read_records(layout: SiteLayout) -> list[RunRecord]:
    with closing(Ledger(layout.data_directory, is_owner=False)) as ledger:
        return ledger.list_newest_records(_NO_LIMIT)


def list_runs(layout: SiteLayout) -> list[RunRecord]:
    """Return the runs that neither their researcher nor the steward has removed, newest first."""
    storage = RunStorage(layout)
    return [record for record in _read_records(layout) if not storage.is_removed(record.run_id)]


def select_dataset_runs(records: Sequence[RunRecord], digest: str) -> list[RunRecord]:
    return [record for record in records if digest in map(record.request.spec.get_dataset, SIDES)]


def remove_runs(layout: SiteLayout, run_ids: Sequence[str]) -> None:
    """Delete the runs' local data for good. The site never computes for them again, so an unfinished one fails."""
    records = {record.run_id: record for record in _read_records(layout)}
    if unknown_ids := [run_id for run_id in run_ids if run_id not in records]:
        raise NotFoundError(f"this site has no run {', '.join(unknown_ids)}; `fedmatch site runs` lists its runs")
    for run_id in run_ids:
        path = layout.get_removal_path(run_id)
        create_directory(path.parent)
        write_file(path)
        RunStorage(layout).discard_obsolete_files(records[run_id])


def remove_dataset(layout: SiteLayout, name: str) -> None:
    """Unregister a dataset and delete its prepared data. Its source file stays."""
    digests = {registration.info.name: registration.info.digest for registration in list_registrations(layout)}
    if name not in digests:
        raise NotFoundError(f"this site has no dataset {name}; it has: {', '.join(digests) or 'none'}")
    digest = digests.pop(name)
    is_last_name = digest not in digests.values()
    if is_last_name and (records := select_dataset_runs(list_runs(layout), digest)):
        raise InputError(
            f"{len(records)} run(s) refer to dataset {name}; remove them first with `fedmatch site remove-run`: "
            + " ".join(record.run_id for record in records[:_MAX_REPORTED_RUNS])
        )
    get_registration_path(layout, name).unlink()
    sync_path(layout.catalog_directory)
    if is_last_name and (directory := layout.get_dataset_directory(digest)).exists():
        shutil.rmtree(directory)
    remove_scratch_directories(layout)
