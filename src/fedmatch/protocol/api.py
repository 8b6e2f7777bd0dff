"""The researcher API: requests that a client posts to a server, and their replies."""

from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.messages import DatasetInfo, Message
from fedmatch.protocol.records import Name, RunId, RunRecord, Signed, TerminalState

API_PATH = "/v1/api"
MAX_REQUEST_BYTES = 1 << 18
MAX_LIST_COUNT = 10_000

RunState = Literal["queued", "running", "paused"] | TerminalState


class SubmitRun(Message, frozen=True):
    signed_request: Signed


class CommandRun(Message, frozen=True):
    """Cancel or remove a run."""

    signed_command: Signed


class ResumeRun(Message, frozen=True):
    run_id: RunId


class RequestRelease(Message, frozen=True):
    """Repeated until the release is no longer pending."""

    signed_release: Signed


class GetStatus(Message, frozen=True):
    run_id: RunId
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=30)] = 0.0
    """How long the run's owner may wait for the run to end before it replies."""
    known_rounds: int | None = None
    """If given, the owner also replies as soon as more rounds than this are committed."""


class GetRecord(Message, frozen=True):
    run_id: RunId


class ListRuns(Message, frozen=True):
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIST_COUNT)]


class GetSites(Message, frozen=True):
    names: tuple[Name, ...]


class GetOverview(Message, frozen=True):
    pass


class RunStatus(msgspec.Struct, frozen=True):
    run_id: str
    state: RunState
    rounds: int
    """The number of committed rounds."""
    version: str | None
    """The version of the last committed round."""
    run_seconds: float
    reason: str | None
    waiting_for: tuple[str, ...]
    """The sites without which the run cannot proceed."""
    is_cancel_requested: bool
    researcher: str
    protein_site: str
    rna_site: str
    seed: int
    submitted_at: float
    server: str | None
    """The server that drives the run, as far as the replying server knows."""
    warning: str | None = None
    """Set if the run succeeded with an inconclusive quality verdict."""

    @property
    def is_terminal(self) -> bool:
        return self.state not in ("queued", "running", "paused")


class ReleaseStatus(msgspec.Struct, frozen=True):
    state: Literal["pending", "delivered", "refused", "failed"]
    sender: str
    receiver: str
    progress: float
    reason: str | None = None


class SiteInfo(msgspec.Struct, frozen=True):
    name: str
    is_connected: bool
    datasets: tuple[DatasetInfo, ...]


class ShardInfo(msgspec.Struct, frozen=True):
    name: str
    is_busy: bool


class Overview(msgspec.Struct, frozen=True):
    """What one server sees."""

    server: str
    sites: tuple[SiteInfo, ...]
    shards: tuple[ShardInfo, ...]


Request = (
    SubmitRun | CommandRun | ResumeRun | RequestRelease | GetStatus | GetRecord | ListRuns | GetSites | GetOverview
)
Reply = RunStatus | ReleaseStatus | RunRecord | Overview | list[RunStatus] | list[SiteInfo]
