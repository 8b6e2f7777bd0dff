"""The researcher's requests about atlases, and their replies. A researcher reaches only their own atlases."""

from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.atlas import AtlasKey, AtlasMark, AtlasRecord
from fedmatch.protocol.messages import ComputePopulations, Level, Message, Populations, Rejected, ReleasePending
from fedmatch.protocol.records import Name, TerminalState

ATLAS_PATH = "/v1/atlas"
MAX_ATLAS_REQUEST_BYTES = 64 << 20

AtlasState = Literal["running", "paused", "succeeded", "failed", "cancelled", "removed"]


class StoreAtlas(Message, frozen=True):
    """The reply is an `AtlasStored`."""

    records: Annotated[tuple[AtlasRecord, ...], msgspec.Meta(min_length=1)]


class GetAtlases(Message, frozen=True):
    """The reply is an `AtlasList`."""

    name: Name | None = None
    """None for all atlases."""


class GetAtlasRecord(Message, frozen=True):
    """The reply is a list with the record, which is empty if the server lacks it."""

    key: AtlasKey


class RelayToSite(Message, frozen=True):
    """The reply is the site's `SiteReply`."""

    site: Name
    request: ComputePopulations


class AtlasRunStatus(msgspec.Struct, frozen=True):
    run_id: str
    pair: str
    """PROTEIN_SITE/DATASET x RNA_SITE/DATASET."""
    state: Literal["queued", "running", "transferring", "paused"] | TerminalState
    """`succeeded` includes the label transfers."""
    rounds: int
    reason: str | None = None
    warning: str | None = None
    notice: str | None = None

    @property
    def datasets(self) -> list[str]:
        return self.pair.split(" x ")

    @property
    def is_terminal(self) -> bool:
        return self.state in ("succeeded", "failed", "refused", "cancelled")


class AtlasStatus(msgspec.Struct, frozen=True):
    """The status of the newest version of an atlas."""

    name: str
    version: int
    state: AtlasState
    researcher: str
    submitted_at: float
    datasets: tuple[str, ...]
    dropped: tuple[str, ...]
    """The sites, datasets and pairs that the researcher has dropped."""
    waiting_for: tuple[str, ...]
    """The absent sites of the unfinished runs."""
    runs: tuple[AtlasRunStatus, ...]
    embedding: Literal["none", "pending", "complete"] = "none"
    reason: str | None = None
    """Why the embedding is delayed or has failed."""

    @property
    def is_terminal(self) -> bool:
        return self.state not in ("running", "paused")

    @property
    def succeeded_run_count(self) -> int:
        return sum(run.state == "succeeded" for run in self.runs)


class AtlasView(msgspec.Struct, frozen=True):
    """What one server knows of an atlas."""

    keys: tuple[AtlasKey, ...]
    """The versions that have not been removed, and the newest one, in ascending order."""
    status: AtlasStatus
    marks: frozenset[AtlasMark]
    """The marks of the newest version, like the next field."""
    copy_sites: frozenset[str]
    """The sites that have stored their part of the server's record."""

    @property
    def sites(self) -> frozenset[str]:
        return frozenset(dataset.partition("/")[0] for dataset in self.status.datasets)


class AtlasList(msgspec.Struct, frozen=True):
    views: list[AtlasView]
    link_levels: dict[str, Level]
    """For each known site, the server's level if that were the only one."""
    retired_sites: frozenset[str]


class AtlasStored(msgspec.Struct, frozen=True):
    copy_sites: dict[AtlasKey, frozenset[str]]
    """For each record of the request, the sites that hold a copy, as in `AtlasView`."""
    retired_sites: frozenset[str]


AtlasRequest = StoreAtlas | GetAtlases | GetAtlasRecord | RelayToSite
SiteReply = Populations | ReleasePending | Rejected
