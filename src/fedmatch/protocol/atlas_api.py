"""The researcher's requests about atlases, and their replies. A researcher reaches only their own atlases."""

from typing import Literal

import msgspec

from fedmatch.protocol.atlas import AtlasKey, AtlasProgress, AtlasRecord
from fedmatch.protocol.messages import ComputePopulations, Level, Message, Populations, Rejected, ReleasePending
from fedmatch.protocol.records import Name, RunId, TerminalState

ATLAS_PATH = "/v2/atlas"
"""A server of release 0.5.0 lacks this path. It would drop the proposals, and start a version without a decision."""
OUTDATED_ATLAS_PATH = "/v1/atlas"
MAX_ATLAS_REQUEST_BYTES = 64 << 20

AtlasState = Literal["running", "paused", "succeeded", "failed", "cancelled", "removed"]


class StoreAtlas(Message, frozen=True):
    """The reply is an `AtlasStored`."""

    records: tuple[AtlasRecord, ...] = ()
    progress: AtlasProgress | None = None


class GetAtlases(Message, frozen=True):
    """The reply is an `AtlasList`."""

    name: Name | None = None
    """None for all atlases."""
    written_key: AtlasKey | None = None
    """For the read that confirms a write. The reply then has `AtlasList.epochs`, and the records from the
    preceding version on.
    """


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
    state: Literal["queued", "running", "transferring", "paused", "unknown"] | TerminalState
    """`succeeded` includes the label transfers. It is `unknown` if the servers may have lost what absent sites know."""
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


class VersionReport(msgspec.Struct, frozen=True):
    """What the status of a version needs besides its decisions."""

    pairs: dict[RunId, str]
    lost_sites: frozenset[str]
    """The sites of which `pairs` lacks runs."""
    progress: AtlasProgress
    """The server has stored it."""
    absences: dict[str, str] = {}
    """By site, why it has not reported."""
    delays: dict[RunId, str] = {}
    alignment_delay: str | None = None
    unpulled_sites: frozenset[str] = frozenset()
    """The sites that have not connected since the server's start. It may have lost what they had reported."""


class AtlasView(msgspec.Struct, frozen=True):
    """What one server knows of an atlas."""

    name: str
    keys: tuple[AtlasKey, ...]
    """The versions that have started and have not been removed, in ascending order."""
    records: tuple[AtlasRecord, ...]
    """The newest version that has started and the later ones that are proposed, without their runs."""
    report: VersionReport | None
    """For the newest version that has started."""


class AtlasList(msgspec.Struct, frozen=True):
    views: list[AtlasView]
    link_levels: dict[str, Level]
    """For each known site, the server's level if that were the only one."""
    retired_sites: frozenset[str]
    epochs: dict[str, str] = {}
    """The epochs of the server, and of the sites of `GetAtlases.written_key` that have replied after the request."""


class AtlasStored(msgspec.Struct, frozen=True):
    epochs: dict[AtlasKey, dict[str, str]]
    """For each record of the request, the server and the sites that have stored it, and the epoch of each.

    A node changes its epoch whenever it may have lost a record.
    """
    retired_sites: frozenset[str]


AtlasRequest = StoreAtlas | GetAtlases | GetAtlasRecord | RelayToSite
SiteReply = Populations | ReleasePending | Rejected
