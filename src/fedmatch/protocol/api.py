"""The researcher API: requests that a client posts to a server, and their replies."""

from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.messages import Catalog, Cursor, DatasetInfo, Level, Membership, Message, Page
from fedmatch.protocol.records import Name, RunId, RunName, RunRecord, Signed, TerminalState, describe_removal
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.protocol.text import escape_text

API_PATH = "/v1/api"
MEMBERSHIP_PATH = "/v1/membership"
SERVERS_PATH = "/v1/servers"
"""Any node posts an empty body there, and gets the servers in the sites' node.toml. Release 0.5.0 lacks it."""
MEMBERSHIP_PARAMETER = "membership"
"""The query parameter with the version of the sender's membership."""
OUTDATED_MEMBERSHIP_STATUS_CODE = 409
"""The HTTP status if the server's membership is newer. That membership is the body."""
MAX_REQUEST_BYTES = 1 << 18
MAX_LIST_COUNT = 10_000
HIDDEN_STATUS_CODE = 451
"""The HTTP status of a request for something that a site's policy hides from the researcher."""
UNCONFIRMED_ABSENCE_STATUS_CODE = 504
"""The HTTP status for a run that the server does not know, but that other nodes may hold."""
SERVERS_PARAMETER = "servers"
"""The query parameter with the `Placement.digest` of the sender."""
REVOCATIONS_PARAMETER = "revocations"
"""The query parameter with a `Credentials.revocation_digest` whose revocations the sender knows of."""
OTHER_REVOCATIONS_STATUS_CODE = 412
"""The HTTP status if the server has revocations with another digest. That digest and its lists are the body."""

RunState = Literal["queued", "running", "paused", TerminalState]


def describe_unfinished_removal(run_id: str) -> str:
    return f"run {run_id} has not ended; cancel it before you remove it"


def describe_outdated_catalog(site: str) -> str:
    return f"site {site} cannot publish its policy, because its audit log is not writable"


def describe_other_servers(servers: frozenset[str]) -> str:
    return f"node.toml must list exactly the servers that the sites use: {', '.join(sorted(servers))}"


class SubmitRun(Message, frozen=True):
    signed_request: Signed
    loads: dict[Name, int] = msgspec.field(default_factory=dict)
    """What the run's servers have replied to `GetLoad`. A server that holds every run knows that itself."""
    is_assigned: bool = False
    """Whether another server has already chosen the run's preferred server."""


class GetLoad(Message, frozen=True):
    """The reply is the number of unfinished runs that the server owns. One whose ledger is slow refuses."""


class CommandRun(Message, frozen=True):
    """Cancel or remove a run."""

    signed_command: Signed


class CancelWithoutSites(Message, frozen=True):
    """Cancel a run with only one of its sites. The client sends this to every server, and then again to settle it."""

    signed_command: Signed
    confirming_servers: tuple[Name, ...] = ()
    """The servers that have replied with `is_success_excluded`. If these are all, the run ends as cancelled."""
    run_seconds: Annotated[float, msgspec.Meta(ge=0)] = 0.0


class ResumeRun(Message, frozen=True):
    run_id: RunId


class RequestRelease(Message, frozen=True):
    """Repeated until the release is no longer pending."""

    signed_release: Signed
    pending_server: Name | None = None
    """The server that has last replied `pending`. It does not start again a delivery that is still on its way."""


class GetStatus(Message, frozen=True):
    run_id: RunId
    wait_seconds: Annotated[float, msgspec.Meta(ge=0, le=30)] = 0.0
    """How long the run's owner may wait for the run to end before it replies."""
    known_rounds: int | None = None
    """If given, the owner also replies as soon as more rounds than this are committed."""


class GetRecord(Message, frozen=True):
    run_id: RunId
    needs_quorum: bool = False
    """From a site's command: whether the reply must be that of a read quorum, which the serving site has merged."""
    needs_levels: bool = False
    """From a site's command: whether the reply should be a `RecordCopy`. Protocol version 6 adds it."""


class RecordCopy(RunRecord, frozen=True):
    """A server's record, merged after the request with those of the sites that it reaches."""

    levels: dict[str, Level] | None = None
    """The level of each of these nodes. None from a server of protocol version 5."""


class ListRuns(Message, frozen=True):
    count: Annotated[int, msgspec.Meta(ge=1, le=MAX_LIST_COUNT)]
    include_unfinished: bool = False
    """Whether to add the older runs that have not ended."""
    needs_sites: bool = True
    """Whether the server first pulls its sites. That is unnecessary if all servers answer and have caught up."""
    run_id_prefix: Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{0,64}\Z")] = ""
    """Selects the runs before `count` applies."""
    name: RunName | msgspec.UnsetType = msgspec.UNSET
    """Selects them likewise. A server of release 0.5.0 ignores it."""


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
    notice: str | None = None
    """Set if the researcher or a site has removed the run, or a site has withdrawn a donor from its dataset."""
    protein_dataset: str | None = None
    rna_dataset: str | None = None
    """The name of the RNA dataset; see `RunRequest.get_dataset_name`."""
    common_lineages: tuple[str, ...] | None = None
    unmatched_lineages: tuple[str, ...] = ()
    unmatched_populations: tuple[str, ...] = ()
    name: str | None = None
    filters: tuple[str, ...] = ()
    """Descriptions such as "rna cell_type=B,T" or "protein region zone=margin"."""
    has_unmatched_selection: bool = False
    """Whether over a tenth of the meta-cells that a filter selects stay unmatched."""

    def __post_init__(self) -> None:
        if self.reason:  # It may quote another researcher's request.
            msgspec.structs.force_setattr(self, "reason", escape_text(self.reason))

    @property
    def is_terminal(self) -> bool:
        return self.state not in ("queued", "running", "paused")

    @property
    def is_removed(self) -> bool:
        """Whether its researcher has removed the run."""
        return describe_removal(self.researcher) in (self.notice or "")


class StatusReply(RunStatus, frozen=True):
    """One server's view of a run."""

    acknowledging_nodes: frozenset[str] = msgspec.field(default=frozenset(), name="witnesses")
    """The nodes that have stored a write, or that have caught up and whose records a read includes."""
    is_current: bool = True
    """Whether both sites have replied, so that no other server knows of further additions."""
    levels: dict[str, Level] = {}
    """The level of each node whose record the status includes."""
    missing_pulls: dict[str, tuple[str, ...]] = {}
    """For each node at `Level.NONE`, the peers that it has not pulled."""
    copy_sites: frozenset[str] | None = None
    """The sites that are known to have stored the reported progress. Release 0.4.0 sends none."""
    holders: frozenset[str] = frozenset()
    """The run's servers. A client's node.toml may lack some."""
    epoch: str = ""
    """Changes whenever the server may have lost a write."""
    has_unreported_commit: bool = False
    """Whether it omits a commit or a cancellation that this process has added, and of which it knows no copy."""
    unconfirmed_catalogs: dict[str, int] = {}
    """The version of each catalog that its site has not confirmed after the request. Release 0.5.0 sends none."""


class CatalogView(msgspec.Struct, frozen=True):
    version: int
    dataset_keys: frozenset[str]
    """The datasets on which the researcher may see the runs of others."""
    is_outdated: bool = False


class RunList(msgspec.Struct, frozen=True):
    """One server's newest runs, and how far it has caught up with the sites."""

    statuses: list[RunStatus]
    removed_run_ids: frozenset[str] = frozenset()
    known_sites: frozenset[str] = frozenset()
    current_sites: frozenset[str] = frozenset()
    """The sites at level 1 that the server has pulled for this request."""
    caught_up_sites: frozenset[str] = frozenset()
    """The sites that the server has pulled since its start."""
    covered_partners: dict[str, frozenset[str]] = {}
    """For each current site, the other sites for whose runs it and the server are at level 2."""
    servers: frozenset[str] = frozenset()
    """The servers of the server's placement. A client's node.toml may have others."""
    retired_sites: frozenset[str] = frozenset()
    transitive_sites: frozenset[str] = msgspec.field(default=frozenset(), name="retired_partners")
    """The server is at level 2 for the runs between these sites. Release 0.4.0 sends them only with a retired site."""
    catalogs: dict[str, CatalogView] = {}
    dataset_keys: dict[str, tuple[str, ...]] = {}
    """By run id, the datasets of each listed run of another researcher."""
    replying_sites: frozenset[str] = frozenset()
    """The sites, at any level, that have confirmed their catalogs after the request."""
    unlisted_sites: frozenset[str] = frozenset()
    """Retired sites whose catalog the server has lost, so that it omits runs of other researchers."""
    copy_sites: dict[str, frozenset[str]] = {}
    """By run id, each `StatusReply.copy_sites` that lacks one of the run's sites."""
    sort_times: dict[str, float] = {}
    """By run id, each `RunRecord.sort_time` that differs from `submitted_at`."""
    cutoff_time: float | None = None
    """The sort time up to which `count` has omitted runs, or -inf if it has omitted none. Release 0.5.0 sends none."""

    def get_sort_time(self, status: RunStatus) -> float:
        return self.sort_times.get(status.run_id, status.submitted_at)


class CancellationStored(msgspec.Struct, frozen=True):
    status: StatusReply
    is_success_excluded: bool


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
    """The datasets for which the site's policy lists the researcher who asks."""
    is_researcher_listed: bool = True
    catch_up_reason: str | None = None
    """Why the connected site would refuse the steps of some runs."""
    catalog_version: int = 0
    has_retired_datasets: bool = False
    """Whether it serves the runs of superseded or withdrawn datasets. A withdrawal can leave it no others."""
    worker_counts: tuple[int, int] = (0, 0)
    """The connected site's ready workers, and all that it expects."""
    epoch: str = ""
    """The epoch of the connected site's status, for the nonce of a new run."""
    withdrawn_digests: frozenset[str] = frozenset()
    """The datasets that `datasets` omits because of a withdrawal which the site has published while it was stopped."""
    is_catalog_outdated: bool = False
    """Whether `datasets` is empty because the site cannot publish a change."""

    @property
    def is_serving(self) -> bool:
        return self.is_connected and (bool(self.datasets) or self.has_retired_datasets)

    @property
    def is_ready(self) -> bool:
        return self.is_serving and self.catch_up_reason is None


class ShardInfo(msgspec.Struct, frozen=True):
    name: str
    is_busy: bool
    """Whether it is working for the replying server."""
    is_home: bool = True


class Overview(msgspec.Struct, frozen=True):
    """What one server sees."""

    server: str
    sites: tuple[SiteInfo, ...]
    shards: tuple[ShardInfo, ...]
    is_ledger_available: bool = True


class CopyRecords(Message, frozen=True):
    """From the operator: copy one page of the records that the receiver gains from `source` in the change `version`."""

    version: int
    source: Name
    cursor: Cursor


class ReadMovedRecords(Message, frozen=True):
    """From a server that handles `CopyRecords` to its source."""

    version: int
    cursor: Cursor
    known_sites: frozenset[Name]
    accepts_typed_records: bool = False
    """False from release 0.4.0."""


class MovedRecords(msgspec.Struct, frozen=True):
    """The last page comes with the catalogs of the sites that the reader does not know."""

    page: Page
    catalogs: dict[Name, Catalog] = {}
    withdrawals: dict[Name, frozenset[WithdrawalKey]] = {}
    """From and to release 0.4.0, instead of `Page.typed_records`: all withdrawals and encoded restrictions."""
    withdrawal_sites: frozenset[str] = frozenset()
    """The sites of which the source has lost no withdrawal."""


class MembershipView(msgspec.Struct, frozen=True):
    """The reply to the operator's `Membership`."""

    membership: Membership
    configured_servers: frozenset[str]
    """The servers in the sites' node.toml."""
    outdated_sites: tuple[str, ...] = ()
    """Constant. The command of release 0.4.0 requires the field."""


MembershipRequest = Membership | CopyRecords | ReadMovedRecords
Request = (
    SubmitRun
    | CommandRun
    | CancelWithoutSites
    | ResumeRun
    | RequestRelease
    | GetStatus
    | GetRecord
    | ListRuns
    | GetSites
    | GetOverview
    | GetLoad
)
Reply = int | RunStatus | RunList | CancellationStored | ReleaseStatus | RunRecord | Overview | list[SiteInfo]
