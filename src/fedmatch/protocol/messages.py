"""The closed set of messages between servers, sites and shards.

Arrays travel as the bytes of `fedmatch.arrays.encode_arrays`. Servers relay them without decoding or hashing: the
sender adds the digest, and a wrong one makes the two sites acknowledge different versions.

Nodes of different versions exchange records, statuses and outcomes, so a field of those messages keeps its encoded
name and a new one has a default. A node sends a new message type only to a peer whose protocol version has it.
"""

import enum
import math
from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.atlas import AtlasAlignment, AtlasKey, AtlasProgress, AtlasRecord
from fedmatch.protocol.records import MAX_ROUND_COUNT, Commit, Digest, Name, Outcome, RunId, RunRecord, Signed
from fedmatch.protocol.restrictions import (
    Restriction,
    WithdrawalKey,
    decode_restriction,
    encode_restriction,
    merge_restrictions,
)
from fedmatch.protocol.spec import ALGORITHM_VERSION, Parameters, RoundReport, Side
from fedmatch.protocol.typed_records import TypedRecord
from fedmatch.protocol.versions import compute_digest

MAX_MESSAGE_BYTES = 128 << 20
MAX_ARRAY_BYTES = MAX_MESSAGE_BYTES - (2 << 20)
"""What the arrays of one message may take, beside its other fields."""
MAX_STEP_COUNT = 16
PAGE_RECORD_COUNT = 200
SITE_PATH, SHARD_PATH = "/v1/site", "/v1/shard"
RECORD_PATH = "/v1/record"
"""A site's command posts `GetRecord` there, for a run of that site."""
ATLAS_PARTS_PATH = "/v1/atlas-parts"
"""A site's command posts `GetAtlasParts` there."""
WITHDRAWALS_PATH = "/v1/withdrawals"
MAX_WITHDRAWAL_COUNT = 100_000
MAX_WITHDRAWALS_BYTES = 3 * 140 * MAX_WITHDRAWAL_COUNT
"""The largest size of a `Withdrawals`, which has three collections whose encoded elements are smaller than 140 bytes.
"""


class NodeVersion(msgspec.Struct, frozen=True, order=True):
    """Nodes compute rounds together only if their versions are equal."""

    protocol: int
    algorithm: int


NODE_VERSION = NodeVersion(6, ALGORITHM_VERSION)
ALL_RESEARCHERS = "*"


def describe_oversized_round(cause: object) -> str:
    return f"the run is too large: {cause}; submit it with a smaller --sample-size or fewer links"


def describe_upgrade(outdated_node: str) -> str:
    return f"{outdated_node} has an older release of fedmatch and must be upgraded"


def describe_outdated_run(algorithm_version: int) -> str:
    return (
        f"the run has algorithm version {algorithm_version}, which version {ALGORITHM_VERSION} has replaced; "
        "submit it again with the current release of fedmatch"
    )


_SerialNumber = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{1,40}\Z")]


class Message(msgspec.Struct, frozen=True, tag=True):
    def __repr__(self) -> str:
        """Omit the fields, which may hold slots."""
        return f"{type(self).__name__}(...)"


class Level(enum.IntEnum):
    """How far a process has caught up on a run since its start; see `fedmatch.replication.quorum`."""

    NONE = 0
    DIRECT = 1
    """The node has pulled all its peers: a site the run's servers, and a server both sites."""
    TRANSITIVE = 2
    """The node has pulled its peers after they had reached `DIRECT`."""


class Position(msgspec.Struct, frozen=True):
    """The step that a message belongs to. A reply echoes the position of its request."""

    run_id: RunId
    round_index: Annotated[int, msgspec.Meta(ge=0, lt=MAX_ROUND_COUNT)]
    parent_version: Digest
    step_index: Annotated[int, msgspec.Meta(ge=0, le=MAX_STEP_COUNT)]


RejectionKind = Literal["busy", "out_of_sync", "unavailable", "refused", "failed"]


class Rejected(Message, frozen=True):
    """The reply to a request that was not carried out.

    `busy` and `out_of_sync` are retried, `unavailable` pauses the run, and `refused` and `failed` end it.
    """

    kind: RejectionKind
    reason: str


# Rounds: a server calls a site.


class Open(Message, frozen=True):
    """Reserve capacity for a run until `Close` or the end of the connection."""

    record: RunRecord
    is_blocking: bool = False
    """Whether a full site replies once it has capacity, instead of with `busy`."""
    starts_first_round: bool = False
    """Whether the reply should carry step 0 of round 0, if the site allows the run and has not computed for it."""
    partner_serial_number: _SerialNumber | None = None
    """The hexadecimal serial number of the partner's certificate, which this site may have revoked."""


class StepOutput(Message, frozen=True):
    position: Position
    arrays: bytes
    is_summary: bool
    digest: Digest


class Opened(Message, frozen=True):
    record: RunRecord
    checkpoint_versions: tuple[Digest, ...]
    rejection: Rejected | None = msgspec.field(name="objection")
    """Why the site cannot compute for this run now. It can still take part in settling the outcome."""
    link_levels: dict[Name, Level] = {}
    """The field of the same name in `Merged`."""
    next_output: StepOutput | None = None
    """Step 0 of round 0, which the server passes on only if both sites allow the run."""


class Close(Message, frozen=True):
    run_id: RunId
    rejection: Rejected | None = None
    """Why a replay has failed."""


class Step(Message, frozen=True):
    position: Position
    partner_arrays: bytes
    """The partner's output of the previous step; empty in step 0."""
    partner_serial_number: _SerialNumber | None = None


class Accept(Message, frozen=True):
    """A site's part of the assignment of a round, with everything else that the round's version covers."""

    position: Position
    commits: Annotated[tuple[Commit, ...], msgspec.Meta(max_length=MAX_ROUND_COUNT)]
    """The commits of the rounds directly before this one that the site may lack: usually one."""
    assignment: bytes
    partner_summary_digest: Digest
    partner_assignment_digest: Digest
    report: RoundReport
    partner_serial_number: _SerialNumber | None = None


class Accepted(Message, frozen=True):
    """The acknowledgement that the checkpoint of `version` is durable."""

    position: Position
    version: Digest
    next_output: StepOutput | None
    """Step 0 of the next round, whose own `Accept` follows only after the server has committed `version`."""


class Finish(Message, frozen=True):
    """Verify the last commit and make the cell-level result durable."""

    record: RunRecord


class Finished(Message, frozen=True):
    version: Digest


class Merge(Message, frozen=True):
    """Store `record`; the protein site also keeps `proposal` unless it already holds an outcome."""

    record: RunRecord
    proposal: Outcome | None = None


class Merged(Message, frozen=True):
    record: RunRecord
    link_levels: dict[Name, Level] = {}
    """How far the site had caught up with each of the run's servers."""


# Releases: a server calls the receiving site, the sending site, and the receiving site again.


class GetReleaseKey(Message, frozen=True):
    signed_release: Signed


class ReleaseKey(Message, frozen=True):
    signed_key: Signed


class ComputeRelease(Message, frozen=True):
    signed_release: Signed
    signed_key: Signed


class ReleasePending(Message, frozen=True):
    progress: float


class Release(Message, frozen=True):
    """The sender's reply to `ComputeRelease`, and the request to the receiver."""

    signed_release: Signed
    ciphertext: bytes
    """A `ReleaseContent`; see `fedmatch.pki.encryption`."""
    signature: Signed


class ReleaseStored(Message, frozen=True):
    pass


# Atlases: a server calls a site, except for `GetAtlasParts`, `RelayRelease` and `RequestAlignment`.


class ListAtlases(Message, frozen=True):
    placement: Annotated[str, msgspec.Meta(max_length=64)]
    """Identifies the server's membership. Exchanges under another one do not count."""
    is_exchanged: bool = False
    """Whether the site has stored every part that the server held when it last sent this message."""
    has_decisions: bool = False
    """Whether the server keeps proposals. One of release 0.5.0 drops them, so it gets no version that needs one."""


class AtlasDigests(Message, frozen=True):
    digests: dict[AtlasKey, Digest]
    """The `AtlasRecord.digest` of each version that the site holds."""
    pulled_servers: frozenset[str]
    """The servers whose parts the site's process has stored under the request's `placement`."""
    epoch: str | None = None
    """Changes whenever the site may have lost a part. A site of release 0.5.0 has none, and confirms no write."""


class MergeAtlas(Message, frozen=True):
    key: AtlasKey
    record: AtlasRecord | None
    """The site's part, if the server has it."""


class AtlasMerged(Message, frozen=True):
    record: AtlasRecord | None
    """The site's part, if it differs from the one in the request."""


class GetAtlasParts(Message, frozen=True):
    """A site's read of its parts, before it sends or exports anything for them. Protocol version 6 adds it."""

    researcher: Name
    name: Name | None
    """None for all atlases of the researcher."""
    digests: frozenset[Digest]
    """The digests of the parts that the site holds, which the reply omits."""
    exported_key: AtlasKey | None = None


class AtlasParts(Message, frozen=True):
    parts: tuple[AtlasRecord, ...]
    link_levels: dict[str, Level]
    """For each known site, the server's level if that were the only one."""
    retired_sites: frozenset[str]
    membership_version: int
    has_withdrawal: bool
    """Whether a donor has been withdrawn from a dataset on which the site's export of `exported_key` depends."""


class GetAtlasProgress(Message, frozen=True):
    key: AtlasKey


class AtlasReport(Message, frozen=True):
    progress: AtlasProgress
    delays: dict[RunId, str]
    """Why the site's last attempt to start a run, or to receive its labels, has failed."""
    alignment_delay: str | None = None


class RequestAlignment(Message, frozen=True):
    """A request from a site whose runs have succeeded to one of the atlas's servers.

    Repeated until it has its alignment.
    """

    key: AtlasKey


class AlignmentReply(Message, frozen=True):
    alignment: AtlasAlignment | None = None
    reason: str | None = None
    """None while the alignment merely waits for runs."""
    is_server_unsuitable: bool = False
    """Whether another server might succeed."""
    is_impossible: bool = False
    """Whether no later request can succeed."""


class ComputeAtlasSummary(Message, frozen=True):
    key: AtlasKey
    dataset: Name
    is_confirmation: bool = False
    """Whether the server holds the summary already."""


class SummaryConfirmed(Message, frozen=True):
    """The site would send its summary now too."""

    alignment_digest: Digest | None


class AtlasSummary(Message, frozen=True):
    arrays: bytes
    alignment_digest: Digest | None
    """The digest of the alignment which the site holds already."""
    has_inconclusive_run: bool = False


class ComputePopulations(Message, frozen=True):
    signed_request: Signed
    """A `PopulationRequest`."""
    signed_key: Signed


class Populations(Message, frozen=True):
    ciphertext: bytes
    """A `ReleaseContent` for the researcher."""
    signature: Signed


class RelayRelease(Message, frozen=True):
    """A request from the receiver of a release to one of the run's servers. Repeated until the release is delivered."""

    signed_release: Signed


class ReleaseRelayed(Message, frozen=True):
    state: Literal["pending", "delivered", "unavailable", "refused", "failed"]
    reason: str | None = None


# Catch-up and membership: sites and servers call each other.


class Cursor(msgspec.Struct, frozen=True):
    """A position in the change sequence of a ledger; `epoch` identifies one opening of that ledger."""

    epoch: str = ""
    sequence: Annotated[int, msgspec.Meta(ge=0, le=2**62)] = 0


class Pull(Message, frozen=True):
    cursor: Cursor


class Page(Message, frozen=True):
    """The records that changed after the cursor of a `Pull`."""

    records: Annotated[tuple[RunRecord, ...], msgspec.Meta(max_length=PAGE_RECORD_COUNT)]
    cursor: Cursor
    is_last: bool
    is_caught_up: bool = True
    """Whether the sender has pulled all its peers."""
    membership_version: int | None = None
    """The sender's membership, by which a site selects the server's records. None stands for all records."""
    has_withdrawals: bool = True
    """From a site: whether it has lost none of its withdrawals, and has sent them to the receiver."""
    pulled_peers: frozenset[str] | None = None
    """The nodes that the sender had pulled before it read the page."""
    known_sites: frozenset[str] = frozenset()
    """Every site of which the sender has heard."""
    partners: frozenset[str] | None = None
    """From a site: the partners for whose runs it is at level 2."""
    has_all_records: bool = True
    """False from a site that has yet to offer the records which a change of servers has moved."""
    catalog_version: int = 0
    """From a server: the version of the site's catalog which it holds."""
    typed_records: Annotated[tuple[TypedRecord, ...], msgspec.Meta(max_length=PAGE_RECORD_COUNT)] = ()
    """The typed records, which pass only between servers. A site exchanges its own with `Withdrawals`."""
    clock_time: float | None = None
    """From a server: its Unix time. A site removes no expired run by its own clock alone."""


class Membership(Message, frozen=True):
    """The URL of each server, signed by the CA. A site or shard sends its own, and the reply is the newer one."""

    version: Annotated[int, msgspec.Meta(ge=0, le=2**62)] = 0
    servers: dict[Name, str] = {}
    previous_servers: dict[Name, str] = {}
    """Set while records move from these servers to `servers`."""
    lost_servers: tuple[Name, ...] = ()
    """The members of `previous_servers` that leave without handing over their records."""
    signature: bytes = b""

    def encode_body(self) -> bytes:
        fields = self.version, self.servers, self.previous_servers, self.lost_servers
        return msgspec.msgpack.encode(("membership", *fields), order="deterministic")


_MAX_LENGTH = msgspec.Meta(max_length=MAX_WITHDRAWAL_COUNT)


class Withdrawals(Message, frozen=True):
    """A site's withdrawals and restrictions. The server stores them, and replies with all that it holds of the site."""

    keys: Annotated[frozenset[WithdrawalKey], _MAX_LENGTH] = frozenset()
    is_complete: bool | None = None
    """From a server: whether it can tell that it has lost none."""
    restrictions: Annotated[frozenset[Restriction], _MAX_LENGTH] = msgspec.field(
        default=frozenset(), name="typed_restrictions"
    )
    encoded_restrictions: Annotated[frozenset[WithdrawalKey], _MAX_LENGTH] = msgspec.field(
        default=frozenset(), name="restrictions"
    )
    """The same for release 0.4.0. Either field is filled from the other."""

    def __post_init__(self) -> None:
        if not self.encoded_restrictions:
            encoded = frozenset(map(encode_restriction, self.restrictions))
            msgspec.structs.force_setattr(self, "encoded_restrictions", encoded)
        elif not self.restrictions:
            decoded = merge_restrictions(filter(None, map(decode_restriction, self.encoded_restrictions)))
            msgspec.structs.force_setattr(self, "restrictions", decoded)


class RecordsChanged(Message, frozen=True):
    """Asks the receiver to pull, or to merge `record` if that is the only change."""

    record: RunRecord | None = None


class DatasetInfo(msgspec.Struct, frozen=True):
    name: Name
    digest: Digest
    side: Side
    cell_count: int
    metacell_count: int
    linkable_features: tuple[str, ...]
    marker_genes: dict[str, tuple[str, ...]] = {}
    """The genes that the site's panel file gives its markers."""
    lineages: tuple[str, ...] = ()
    released_labels: tuple[str, ...] = ()
    """In a catalog, the policy's list of that name. It may have the wildcard, or columns that the dataset lacks."""
    floors: tuple[int, int] | None = None
    """In a catalog, the fewest cells and donors of a shared meta-cell. Release 0.4.0 sends none."""
    annotation_digest: str | msgspec.UnsetType = msgspec.UNSET
    """In a catalog, identifies the imported annotations, which `digest` does not cover. Release 0.5.0 sends none."""


class Catalog(Message, frozen=True):
    """The datasets that a site publishes, oldest first."""

    datasets: tuple[DatasetInfo, ...]
    researchers: tuple[str, ...] = (ALL_RESEARCHERS,)
    """The researchers whom the site's policy lists for any dataset."""
    dataset_researchers: dict[Name, tuple[str, ...]] | None = None
    """Who may see each dataset and its runs. None, as stored by release 0.1.0, stands for `researchers`."""
    retired_digests: dict[Name, tuple[Digest, ...]] = {}
    """For each published name, its superseded and withdrawn datasets. Their runs stay visible; none can start."""
    version: int = 0
    """Rises with every change, so that a client can tell which server has the newest catalog of an absent site."""
    is_outdated: bool = False
    """Set by a server whose site has reported `is_catalog_outdated`. Such a catalog grants nothing."""

    def list_names(self, digest: str) -> list[str]:
        """Return the published names that have or had the dataset `digest`."""
        names = [dataset.name for dataset in self.datasets if dataset.digest == digest]
        return names + [name for name, digests in self.retired_digests.items() if digest in digests]

    def is_listed(self, researcher: str, dataset: str | None = None) -> bool:
        """Return whether the policy lists `researcher` for `dataset`, or for any dataset if that is None."""
        is_site_wide = dataset is None or self.dataset_researchers is None
        names = self.researchers if is_site_wide else (self.dataset_researchers or {}).get(str(dataset), ())
        return researcher in names or ALL_RESEARCHERS in names


class SiteStatus(Message, frozen=True):
    """Sent on connect and on every change."""

    servers: dict[Name, bool]
    """The servers with a working ledger that the site reaches, and whether each is ready to drive its rounds."""
    max_open_runs: int
    is_stalled: bool
    """Whether a disk operation, or the steps of all worker threads, have exceeded the round deadline."""
    missing_results: tuple[RunId, ...]
    """Succeeded runs whose result the site has lost and must restore."""
    version: NodeVersion
    is_disk_blocked: bool = False
    slow_runs: tuple[RunId, ...] = ()
    """The runs whose current step has exceeded the round deadline."""
    declined_runs: dict[Name, tuple[RunId, ...]] = {}
    """The `declined_runs` of each server that has any."""
    configured_servers: tuple[Name, ...] = ()
    catch_up_reason: str | None = None
    """Why the site would refuse the steps of some runs until it has caught up."""
    is_catalog_outdated: bool = False
    """Whether the site cannot send this server a change of its catalog, because its audit log is not writable."""
    atlas_digest: str = ""
    """Changes with the site's `AtlasDigests`. Empty if it holds no atlas."""
    slow_servers: tuple[Name, ...] = ()
    """The members of `servers` that have reported `is_slow` or seem to hang.

    They count as having declined every run.
    """
    epoch: Annotated[str, msgspec.Meta(max_length=64)] = ""
    """Random, and new whenever the site may have lost a write."""
    worker_counts: tuple[int, int] = (0, 0)
    """The site's ready workers, and all that it expects."""


class StartFailure(Message, frozen=True):
    """A message that is sent instead of a status, from a site that cannot open its storage.

    Protocol version 5 adds it.
    """

    reason: Annotated[str, msgspec.Meta(max_length=1000)]


class ServerStatus(Message, frozen=True):
    """Sent to a site or a shard on connect and on every change."""

    is_ready: bool
    """To a site: whether the server has the site's version and a working shard. To a shard: whether it can be used."""
    version: NodeVersion
    is_ledger_available: bool = True
    declined_runs: tuple[RunId, ...] = ()
    """Runs of the site that this server's shards have failed to solve, so that another server should try."""
    membership_version: int | None = None
    """None in a status to a shard that precedes the server's first scheduling pass."""
    has_other_shard: bool = False
    """In the first status to a shard: whether the server has a working one already, and so needs no reassigned shard.
    """
    is_slow: bool = False
    """To a site: whether the server's ledger is slow, so that another one should drive the runs."""


# Assignment: a server calls a lead shard, which calls other shards.


class ShardStatus(Message, frozen=True):
    """Sent on connect and on every change."""

    url: str
    """Empty. A server of 0.4.0 requires the field to read the versions."""
    algorithm_version: int
    protocol_version: int
    is_home: bool = True
    """Whether the receiver is the one server that may queue a solve behind those of the others."""
    is_busy_elsewhere: bool = False


class AttachToServer(Message, frozen=True):
    """Asks a shard to work for `server` too, which has no shard."""

    server: Name


class Solve(Message, frozen=True):
    position: Position
    algorithm_version: int
    parameters: Parameters
    previous_reports: tuple[RoundReport, ...]
    summaries: dict[Side, bytes]
    timeout_seconds: float = math.inf
    """A shard whose solver runs for longer restarts."""


class Solved(Message, frozen=True):
    position: Position
    summary_digests: dict[Side, Digest]
    assignments: dict[Side, bytes]
    assignment_digests: dict[Side, Digest]
    report: RoundReport


def create_solved(request: Solve, assignments: dict[Side, bytes], report: RoundReport) -> Solved:
    summary_digests, assignment_digests = (
        {side: compute_digest(data) for side, data in arrays.items()} for arrays in (request.summaries, assignments)
    )
    return Solved(request.position, summary_digests, assignments, assignment_digests, report)


class Align(Message, frozen=True):
    summaries: dict[str, bytes]
    """The summaries by SITE/DATASET."""
    pairs: tuple[tuple[str, str], ...]
    timeout_seconds: float


class Aligned(Message, frozen=True):
    alignments: dict[str, bytes]


RunMessage = Open | Step | Accept | Finish | Merge
RunReply = Opened | StepOutput | Accepted | Finished | Merged | Rejected
ReleaseMessage = GetReleaseKey | ComputeRelease | Release
ReleaseReply = ReleaseKey | ReleasePending | Release | ReleaseStored
AtlasMessage = ListAtlases | MergeAtlas | GetAtlasProgress
AtlasReply = AtlasDigests | AtlasMerged | AtlasReport
_Replication = Pull | Page | RecordsChanged | Withdrawals | Membership
_AtlasToSite = AtlasMessage | ComputeAtlasSummary | ComputePopulations | ReleaseRelayed | AlignmentReply | AtlasParts
_AtlasToServer = (
    AtlasReply | AtlasSummary | SummaryConfirmed | Populations | RelayRelease | RequestAlignment | GetAtlasParts
)
ServerToSite = RunMessage | ReleaseMessage | _AtlasToSite | Close | _Replication | ServerStatus
SiteToServer = RunReply | ReleaseReply | _AtlasToServer | _Replication | Catalog | SiteStatus | StartFailure
ServerToShard = Solve | Align | ServerStatus | Membership | AttachToServer
ShardToServer = Solved | Aligned | ShardStatus | Membership
