"""The messages between a site process and a worker."""

from typing import Literal

import msgspec

from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.messages import NodeVersion, RejectionKind
from fedmatch.protocol.spec import Spec
from fedmatch.site.daemon.workers.jobs import Job, JobOutput

PING_SECONDS = 0.25
SILENCE_TIMEOUT_SECONDS = 5.0
"""After this time, the site disconnects a worker, and a remote worker clears its memory."""


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Initialize(_Message, frozen=True):
    """The site's first message to a worker for runs. The worker loads these datasets, and replies with `Ready`."""

    dataset_digests: tuple[str, ...]


class Ping(_Message, frozen=True):
    """The worker replies with `Heartbeat`."""


class OpenSession(_Message, frozen=True):
    session_id: int
    dataset_digest: str
    spec: Spec
    selection: bytes | None
    """The encoded arrays of the run's `Selection`."""


class ExecuteCalls(_Message, frozen=True):
    """The worker replies with `Executed`."""

    request_id: int
    session_id: int
    calls: tuple[Call, ...]


class ExecuteJob(_Message, frozen=True):
    """The worker replies with `Executed`."""

    request_id: int
    job: Job
    added_niceness: int


class CloseSession(_Message, frozen=True):
    session_id: int


class Ready(_Message, frozen=True):
    version: NodeVersion


class Heartbeat(_Message, frozen=True):
    damaged_digests: tuple[str, ...]
    """The datasets in which the worker has found a damaged copy since its last heartbeat."""
    held_digests: tuple[str, ...] = ()
    """Only in the answer to a command's probe: the datasets that a remote worker has read since its start."""


class Failure(_Message, frozen=True):
    kind: RejectionKind | Literal["damaged", "error"]
    text: str


class Executed(_Message, frozen=True):
    request_id: int
    output: CallOutput | JobOutput | Failure


class ArrayHeader(msgspec.Struct, frozen=True):
    data_type: str
    shape: tuple[int, ...]
    is_read_in_parts: bool


class DatasetDescription(msgspec.Struct, frozen=True):
    arrays: dict[str, ArrayHeader]
    values: dict[str, msgspec.Raw]


class DescribeDataset(_Message, frozen=True):
    """The data is an encoded `DatasetDescription`."""

    dataset_digest: str


class ReadRows(_Message, frozen=True):
    dataset_digest: str
    name: str
    start: int
    stop: int


DataRequest = DescribeDataset | ReadRows


class ReadData(_Message, frozen=True):
    """A request from a remote worker. The site replies with `DataRead`."""

    request_id: int
    request: DataRequest


class DataRead(_Message, frozen=True):
    request_id: int
    data: bytes | Failure


SiteToWorker = Initialize | Ping | OpenSession | ExecuteCalls | ExecuteJob | CloseSession | DataRead
WorkerToSite = Ready | Heartbeat | Executed | ReadData
