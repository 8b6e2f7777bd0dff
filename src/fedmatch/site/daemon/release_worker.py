"""Runs one job that reads the cell store, so that it holds neither the serving site's memory nor its GIL.

The arguments are the site's directory and the niceness, and the `Job` is on standard input. Standard output gets
the `JobOutput`.
"""

import os
import sys
from pathlib import Path

import msgspec

from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.releases.kinds import KINDS
from fedmatch.site.daemon.release_jobs import FilterJob, Job, JobOutput, JobResult
from fedmatch.site.storage.catalog import Registration, find_version
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.results import read_record, read_stored_result
from fedmatch.site.storage.sender import DatasetSender, apply_donor_floor


def _run_job(layout: SiteLayout, registration: Registration, job: Job) -> JobResult:
    dataset = open_dataset(layout, job.dataset_digest)
    if isinstance(job, FilterJob):
        DatasetSender(layout, registration, dataset, is_cell_column=job.is_cell_column).freeze_filter(job.cell_filter)
        return None
    pooled_dataset = apply_donor_floor(layout, dataset, job.min_donor_count)
    sender = DatasetSender(layout, registration, pooled_dataset, is_cell_column=job.is_cell_column)
    record = read_record(layout, job.request.run_id)
    try:
        result = read_stored_result(layout, record, dataset)
    except InputError as error:
        if layout.is_run_removed(record.run_id):
            raise ReleaseError(f"run {record.run_id} has been removed") from error
        raise ReleaseError(
            f"both copies of the result of run {record.run_id} are lost or unreadable, and no replay can restore them; "
            "submit a new run, or see `fedmatch site export` at that site"
        ) from error
    return KINDS[job.request.kind].compute_release(job.request, sender, dataset, result.get_pair_metacells())


def _convert_error(job: Job, error: FedmatchError | OSError) -> Rejected:
    if isinstance(error, ReleaseError):
        return Rejected("failed", str(error))
    if isinstance(error, PolicyError):
        return Rejected("refused", str(error))
    print(f"cannot read dataset {job.dataset_name} for a release or a filter: {error}", file=sys.stderr)
    if isinstance(error, UnavailableError | OSError):
        return Rejected("unavailable", "the cells, the dataset or the result cannot be read now; see the site's log")
    return Rejected(
        "failed",
        "the source differs from the imported cells; the steward must repeat `fedmatch site prepare`",
    )


def compute_output(directory: Path, job: Job) -> JobOutput:
    source_digest = None
    try:
        registration = find_version(layout := load_layout(directory), job.dataset_name, job.dataset_digest)
        source_digest = registration.read_source_state().digest
        return JobOutput(_run_job(layout, registration, job), source_digest)
    except (FedmatchError, OSError) as error:
        rejection = _convert_error(job, error)
        return JobOutput(rejection, None if rejection.kind == "unavailable" else source_digest)


if __name__ == "__main__":
    os.nice(int(sys.argv[2]))
    output = compute_output(Path(sys.argv[1]), msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Job))
    sys.stdout.buffer.write(msgspec.msgpack.encode(output))
    sys.stdout.buffer.flush()
    os._exit(0)  # Unloading the libraries takes a tenth of a small job's time.
