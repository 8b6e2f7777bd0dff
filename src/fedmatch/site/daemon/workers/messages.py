"""The messages between a site process and a worker."""

from typing import Literal

import msgspec

from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.messages import NodeVersion, RejectionKind
from fedmatch.protocol.spec import Spec

HEARTBEAT_SECONDS = 0.25


class _Message(msgspec.Struct, frozen=True, tag=True):
    pass


class Initialize(_Message, frozen=True):
    """The site's first message. The worker loads its kernels and these datasets, and replies with `Ready`."""

    dataset_digests: tuple[str, ...]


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


class CloseSession(_Message, frozen=True):
    session_id: int


class Ready(_Message, frozen=True):
    version: NodeVersion


class Heartbeat(_Message, frozen=True):
    damaged_digests: tuple[str, ...]
    """The datasets in which the worker has found a damaged copy since its last heartbeat."""


class Failure(_Message, frozen=True):
    kind: RejectionKind | Literal["damaged", "error"]
    text: str


class Executed(_Message, frozen=True):
    request_id: int
    output: CallOutput | Failure


SiteToWorker = Initialize | OpenSession | ExecuteCalls | CloseSession
WorkerToSite = Ready | Heartbeat | Executed
