"""The jobs that read a site's cell store, annotations or results. Only a local worker can compute one."""

import msgspec

from fedmatch.atlas.populations import MapQuery
from fedmatch.protocol.atlas import PopulationRequest
from fedmatch.protocol.messages import Rejected
from fedmatch.protocol.releases import ReleaseContent, ReleaseRequest
from fedmatch.protocol.spec import CellFilter


class ReleaseJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    request: ReleaseRequest
    min_donor_count: int
    """The policy's floor."""
    encoded_record: bytes
    """The run's, without its deliveries. To find it, the worker would have to read the site's whole log."""
    is_cell_column: bool = False
    """Whether the policy declares that the requested column describes cells."""


class FilterJob(msgspec.Struct, frozen=True, tag=True):
    """Freezes a filter; its result is None."""

    dataset_name: str
    dataset_digest: str
    cell_filter: CellFilter
    is_cell_column: bool = False


class ColumnJob(msgspec.Struct, frozen=True, tag=True):
    """Caches the labels of a column; its result is None."""

    dataset_name: str
    dataset_digest: str
    column: str
    is_cell_column: bool


class SummaryJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    atlas_key: str


class PopulationJob(msgspec.Struct, frozen=True, tag=True):
    dataset_name: str
    dataset_digest: str
    request: PopulationRequest
    run_id: str
    """Any run of the dataset in the atlas."""
    query: MapQuery
    is_cell_column: bool


Job = ReleaseJob | FilterJob | ColumnJob | SummaryJob | PopulationJob
JobResult = ReleaseContent | Rejected | None


class JobOutput(msgspec.Struct, frozen=True, tag=True):
    result: JobResult
    source_digest: str | None = None
    """The digest of the `SourceState` before the job read the source.

    None if the result does not depend on the source.
    """
