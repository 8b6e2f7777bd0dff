"""Opens the result of a run in a site's directory, whether or not the site is serving or has been migrated."""

from contextlib import suppress
from pathlib import Path

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.protocol.records import RunRecord
from fedmatch.results.stored import StoredResult
from fedmatch.results.version_1 import resolve_pair_slots
from fedmatch.site.migration.blocks import describe_block
from fedmatch.site.storage.dataset_loss import explain_dataset_loss
from fedmatch.site.storage.datasets import open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout, load_readable_layout
from fedmatch.site.storage.records import list_site_records, list_site_run_ids, read_site_record
from fedmatch.site.storage.replays import create_loss_error, find_replay_obstacle
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.continuity import has_valid_ctime_marker


def expand_site_run_id(layout: SiteLayout, prefix: str) -> str:
    def check_found(run_ids: list[str]) -> list[str]:
        if not run_ids and layout.config.servers and not has_valid_ctime_marker(layout.data_directory):
            raise UnavailableError(
                f"run {prefix} is unknown at this site, which has yet to copy the runs from all its servers; run "
                "`fedmatch site serve`, or pass the full run id"
            )
        return run_ids

    return expand_run_id(
        prefix,
        lambda: check_found([run_id for run_id in list_site_run_ids(layout) if run_id.startswith(prefix)]),
        lambda: check_found([record.run_id for record in list_site_records(layout) if record.request.name == prefix]),
    )


def read_record(layout: SiteLayout, run_id: str) -> RunRecord:
    if (record := read_site_record(layout, run_id)) is not None:
        return record
    layout.check_disks_are_readable()
    if run_id in RunStorage(layout).list_run_ids():
        raise UnavailableError(f"the record of run {run_id} is lost; `fedmatch site serve` copies it from a server")
    raise NotFoundError(f"run {run_id} is unknown at this site; `fedmatch site runs` lists its runs")


def _read_succeeded_record(layout: SiteLayout, run_id: str) -> RunRecord:
    record = read_record(layout, run_id)
    if record.tombstone is not None or RunStorage(layout).is_removed(run_id):
        raise InputError(f"run {run_id} has been removed")
    if not record.has_result:
        if record.outcome is not None and record.outcome.state != "succeeded":
            raise InputError(f"run {run_id} has no matching: it is {record.outcome.state} ({record.outcome.reason})")
        raise UnavailableError(f"run {run_id} has not succeeded yet")
    return record


def read_stored_result(layout: SiteLayout, record: RunRecord, dataset: PreparedDataset) -> StoredResult:
    """Return the result of the last committed round of `record`, which has succeeded with `dataset`."""
    storage, spec = RunStorage(layout), record.request.spec
    arrays = storage.read_result(record.run_id, record.commits[-1].version)
    if arrays is not None:
        resolve_pair_slots(arrays, dataset, spec)
        return StoredResult(record, dataset, arrays, read_withdrawn_rows(layout, dataset.digest))
    layout.check_disks_are_readable()
    if not find_replay_obstacle(record):
        with suppress(OSError):  # The directory may be read-only.
            storage.request_replay(record.run_id)
    raise create_loss_error(layout.data_directory, record)


def load_stored_result(directory: Path, run_id: str) -> StoredResult:
    """Return the result of the site in `directory`, or raise an error that says why it has none."""
    layout = load_readable_layout(directory)
    record = _read_succeeded_record(layout, run_id)
    digest = record.request.spec.get_dataset(record.request.get_side(read_identity(directory).name))
    with explain_dataset_loss(layout, digest):
        dataset = open_dataset(layout, digest)
        if reason := describe_block(layout, digest):
            raise UnavailableError(reason)
        return read_stored_result(layout, record, dataset)
