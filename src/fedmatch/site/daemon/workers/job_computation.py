"""Computes a job in a local worker, so that it holds neither the serving site's memory nor its GIL."""

import logging
from pathlib import Path

import msgspec

from fedmatch.arrays import encode_arrays
from fedmatch.atlas.populations import compute_table
from fedmatch.errors import FedmatchError, InputError, PolicyError, UnavailableError
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import ReleaseContent
from fedmatch.releases.interfaces import ReleaseError
from fedmatch.releases.kinds import KINDS
from fedmatch.site.atlas_embedding import compute_summary, read_embedding
from fedmatch.site.daemon.workers.jobs import ColumnJob, FilterJob, Job, JobOutput, JobResult, PopulationJob, SummaryJob
from fedmatch.site.storage.atlases import create_atlas_store
from fedmatch.site.storage.catalog import Registration, find_version
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.results import read_stored_result
from fedmatch.site.storage.sender import DatasetSender, apply_donor_floor
from fedmatch.storage.limits import describe_memory_error

_LOGGER = logging.getLogger(__name__)


def _run_atlas_job(layout: SiteLayout, registration: Registration, job: SummaryJob | PopulationJob) -> ReleaseContent:
    key = job.atlas_key if isinstance(job, SummaryJob) else job.request.key
    if (atlas := create_atlas_store(layout).read_file(key)) is None:
        raise UnavailableError(f"atlas {key} is lost")
    try:
        if isinstance(job, SummaryJob):
            return ReleaseContent(encode_arrays(compute_summary(layout, atlas, job.dataset_name)))
        embedding = read_embedding(layout, atlas, job.dataset_name)
    except InputError as error:
        raise ReleaseError("a run of the atlas has been removed or is lost; run `fedmatch atlas update`") from error
    dataset = open_dataset(layout, job.dataset_digest)
    sender = DatasetSender(layout, registration, dataset, is_cell_column=job.is_cell_column)
    if job.query.label_column:
        sender.record_column(job.query.label_column)
    return compute_table(dataset, sender, embedding.embed_components, job.query)


def _run_job(layout: SiteLayout, registration: Registration, job: Job) -> JobResult:
    if isinstance(job, SummaryJob | PopulationJob):
        return _run_atlas_job(layout, registration, job)
    dataset = open_dataset(layout, job.dataset_digest)
    if isinstance(job, FilterJob):
        DatasetSender(layout, registration, dataset, is_cell_column=job.is_cell_column).freeze_filter(job.cell_filter)
        return None
    if isinstance(job, ColumnJob):
        sender = DatasetSender(layout, registration, dataset, is_cell_column=job.is_cell_column)
        sender.record_column(job.column)
        sender.label_column(job.column)
        return None
    pooled_dataset = apply_donor_floor(layout, dataset, job.min_donor_count)
    sender = DatasetSender(layout, registration, pooled_dataset, is_cell_column=job.is_cell_column)
    if job.request.annotation_digest and (column := KINDS[job.request.kind].get_column(job.request)):
        sender.record_column(column)
    record = msgspec.msgpack.decode(job.encoded_record, type=RunRecord)
    try:
        result = read_stored_result(layout, record, dataset)
    except InputError as error:
        if layout.is_run_removed(record.run_id):
            raise ReleaseError(f"run {record.run_id} has been removed") from error
        raise ReleaseError(
            f"both copies of the result of run {record.run_id} are lost or unreadable, and no replay can restore them; "
            "submit a new run, or see `fedmatch site export` at that site"
        ) from error
    return KINDS[job.request.kind].compute_release(job.request, sender, dataset, result.arrays)


def _convert_error(job: Job, error: FedmatchError | OSError, is_imported: bool = True) -> Rejected:
    if isinstance(error, ReleaseError):
        return Rejected("failed", str(error))
    if isinstance(error, PolicyError):
        return Rejected("refused", str(error))
    _LOGGER.error("cannot read dataset %s for a release or a filter: %s", job.dataset_name, error)
    if isinstance(error, UnavailableError | OSError):
        return Rejected("unavailable", "the cells, the dataset or the result cannot be read now; see the site's log")
    if not is_imported:
        return Rejected(
            "failed", "the cells have not been imported since an upgrade; the steward must run `fedmatch check`"
        )
    return Rejected(
        "failed",
        "the source differs from the imported cells; the steward must repeat `fedmatch site prepare`",
    )


def compute_output(directory: Path, job: Job) -> JobOutput:
    source_digest, is_imported = None, True
    try:
        registration = find_version(layout := load_layout(directory), job.dataset_name, job.dataset_digest)
        source_digest, is_imported = registration.read_source_state().digest, registration.manifest is not None
        return JobOutput(_run_job(layout, registration, job), source_digest)
    except MemoryError as error:
        return JobOutput(_convert_error(job, UnavailableError(describe_memory_error(error))), None)
    except (FedmatchError, OSError) as error:
        rejection = _convert_error(job, error, is_imported)
        return JobOutput(rejection, None if rejection.kind == "unavailable" else source_digest)
