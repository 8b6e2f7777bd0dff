"""The record of one version of an atlas, and the progress of its runs. Both only grow, so copies merge in any order.

The researcher signs every run request and label transfer at the submit. The servers hold the whole record, and a site
holds its part: the header and what concerns its own runs. See journal/atlas-design.md.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from typing import Annotated, Literal, NamedTuple, Self

import msgspec

from fedmatch.protocol.atlas_proposals import AtlasKey as AtlasKey
from fedmatch.protocol.atlas_proposals import AtlasProposal, Transition
from fedmatch.protocol.record_base import Record
from fedmatch.protocol.records import (
    Digest,
    Name,
    OutcomeStage,
    RunCommand,
    RunId,
    RunRecord,
    RunRequest,
    Signed,
    SignedRun,
    TerminalState,
)
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.spec import SIDES, Parameters, Side
from fedmatch.protocol.versions import compute_digest

MAX_RUN_COUNT = 4096
MAX_FEATURE_COUNT = 100
AtlasAction = Literal["supersede", "cancel", "remove"]
AtlasOutcome = Literal["succeeded", "failed", "cancelled"]
OUTCOMES: dict[Transition, AtlasOutcome] = {"succeed": "succeeded", "fail": "failed", "cancel": "cancelled"}
_Text = Annotated[str, msgspec.Meta(max_length=256)]


class LabelRule(msgspec.Struct, frozen=True, array_like=True, order=True):
    """A row of the label map."""

    site: _Text
    """The sender of the label; empty for every site without a rule of its own."""
    label: _Text
    atlas_label: _Text
    """Empty if the label casts no vote."""


class AtlasSettings(msgspec.Struct, frozen=True):
    """What the researcher has chosen. An update plans the same settings with the current catalogs."""

    label_column: _Text
    site_label_columns: dict[Name, _Text] = {}
    """Replaces `label_column` for a site. A site with an empty column sends no labels."""
    label_senders: tuple[Side, ...] = SIDES
    label_map: tuple[LabelRule, ...] = ()
    selection: tuple[_Text, ...] = ()
    """Each is SITE or SITE/DATASET. Without any, every visible dataset is selected."""
    dropped_datasets: tuple[_Text, ...] = ()
    """Each is SITE or SITE/DATASET."""
    dropped_pairs: tuple[str, ...] = ()
    """Each is a result of `describe_pair`."""
    links: tuple[tuple[str, str], ...] | None = None
    accept_conflicting_links: bool = False
    parameters: Parameters = Parameters()
    has_embedding: bool = True

    def get_label_column(self, site: str, side: Side) -> str:
        """Return the column that `site` sends for its datasets of `side`, or an empty string."""
        return self.site_label_columns.get(site, self.label_column) if side in self.label_senders else ""


class AtlasHeader(msgspec.Struct, frozen=True, tag="atlas"):
    """The statement that the researcher signs for each version."""

    researcher: Name
    name: Name
    version: Annotated[int, msgspec.Meta(ge=1, le=999_999)]
    submitted_at: float
    settings: AtlasSettings
    datasets: tuple[str, ...]
    """SITE/DATASET of each dataset that has a run."""
    run_digests: dict[Name, Digest]
    """For each site, `compute_run_digest` of its runs."""
    reference_key: AtlasKey | None = None
    """The last version that succeeded with an embedding. Only a site of release 0.5.0 reads it."""
    needs_decision: bool = False
    """Whether the version starts only with a decision. Those of release 0.5.0 started when they were stored."""


class AtlasAlignment(msgspec.Struct, frozen=True):
    digest: Digest
    """The digest of all datasets' alignments. Sites with the same one have the same axes."""
    datasets: dict[str, bytes]
    """By dataset name, the arrays of `atlas.alignment.schema`."""
    has_inconclusive_run: bool = False
    """Whether the axes were fitted to one. Release 0.5.0 did not record it."""


MapTable = Literal["populations", "metacells", "profiles"]


class PopulationRequest(msgspec.Struct, frozen=True, tag="populations", omit_defaults=True):
    """The statement that the researcher signs for each dataset."""

    key: AtlasKey
    dataset: Name
    features: Annotated[tuple[_Text, ...], msgspec.Meta(max_length=MAX_FEATURE_COUNT)]
    """Markers or genes, by the dataset's side."""
    table: MapTable = "populations"
    """`profiles` are the populations with every allowed feature. A site that forbids `metacells` sends populations."""

    @property
    def digest(self) -> str:
        return compute_digest(msgspec.msgpack.encode(self))


class AtlasCommand(msgspec.Struct, frozen=True, tag="atlas-command"):
    """It follows from a decision. After any command, no site starts a run or requests labels for the version."""

    action: AtlasAction
    key: AtlasKey


class AtlasRun(SignedRun, frozen=True):
    signed_releases: tuple[Signed, ...]
    """The label transfers: at most one from each side, without a version."""

    def get_annotation_digest(self, site: str) -> str:
        """Return the annotations that the version pins for the dataset of `site`, or an empty string."""
        requests, side = map(decode_release_request, self.signed_releases), self.request.get_side(site)
        return next((request.annotation_digest for request in requests if request.sender == side), "")

    def find_incoming_release(self, site: str) -> Signed | None:
        side = self.request.get_side(site)
        return next((signed for signed in self.signed_releases if decode_release_request(signed).sender != side), None)


class AtlasRecord(Record, frozen=True):
    signed_header: Signed
    runs: Annotated[tuple[AtlasRun, ...], msgspec.Meta(max_length=MAX_RUN_COUNT)] = ()
    """Ordered by run id."""
    signed_commands: tuple[Signed, ...] = ()
    """Each body is an `AtlasCommand`."""
    signed_run_commands: tuple[Signed, ...] = ()
    """Each body is a `RunCommand`, which the run's sites add to its record."""
    has_ended: bool = False
    """Whether a server of release 0.5.0 has stored the final `AtlasProgress`."""
    signed_proposals: tuple[Signed, ...] = ()
    """Each body is an `AtlasProposal`."""
    removed_at: float = 0.0
    """The earliest Unix time at which a server accepted the removal, or 0. A later revocation does not undo it."""

    @property
    def header(self) -> AtlasHeader:
        return _decode_header(self.signed_header.body)[1]

    @property
    def key(self) -> str:
        return _decode_header(self.signed_header.body)[0]

    @property
    def placement_key(self) -> str:
        return get_researcher_key(self.header.researcher)

    @property
    def digest(self) -> str:
        return compute_digest(msgspec.msgpack.encode(self))

    @property
    def commands(self) -> list[AtlasCommand]:
        return [msgspec.msgpack.decode(signed.body, type=AtlasCommand) for signed in self.signed_commands]

    @property
    def actions(self) -> frozenset[AtlasAction]:
        return frozenset(command.action for command in self.commands)

    @property
    def proposals(self) -> list[AtlasProposal]:
        return [msgspec.msgpack.decode(signed.body, type=AtlasProposal) for signed in self.signed_proposals]

    @property
    def rank(self) -> tuple[int, bool, str]:
        """Orders the versions that have started. Release 0.5.0 could store several with one number."""
        return self.header.version, self.header.needs_decision, self.key

    def drop_runs(self) -> Self:
        return msgspec.structs.replace(self, runs=(), signed_run_commands=())

    def merge(self, other: Self) -> Self:
        runs = {run.run_id: run for run in (*other.runs, *self.runs)}
        return type(self)(
            self.signed_header,
            tuple(runs[run_id] for run_id in sorted(runs)),
            _unite_statements(self.signed_commands, other.signed_commands),
            _unite_statements(self.signed_run_commands, other.signed_run_commands),
            self.has_ended or other.has_ended,
            _unite_statements(self.signed_proposals, other.signed_proposals),
            min(filter(None, (self.removed_at, other.removed_at)), default=0.0),
        )

    def group_run_commands(self) -> dict[str, list[Signed]]:
        groups = defaultdict[str, list[Signed]](list)
        for signed in self.signed_run_commands:
            groups[msgspec.msgpack.decode(signed.body, type=RunCommand).run_id].append(signed)
        return groups

    def group_dataset_runs(self, site: str) -> dict[str, list[AtlasRun]]:
        """Return the runs of each dataset in the part of `site`, in the order of their partners' names."""
        groups: dict[str, list[AtlasRun]] = {}
        for run in sorted(self.runs, key=lambda run: [describe_dataset(run.request, side) for side in SIDES]):
            groups.setdefault(run.request.get_dataset_name(run.request.get_side(site)), []).append(run)
        return groups

    def split_parts(self) -> dict[str, "AtlasRecord"]:
        """Return the part of each site of which this record has all runs."""
        commands, parts = self.group_run_commands(), {}
        for site, runs in group_site_runs(self.runs).items():
            if compute_run_digest(runs) == self.header.run_digests.get(site):
                run_commands = _unite_statements(*(commands[run.run_id] for run in runs))
                parts[site] = msgspec.structs.replace(self, runs=tuple(runs), signed_run_commands=run_commands)
        return parts


class AtlasDecisions(NamedTuple):
    """What is in force for one version. The egress and the exports read nothing else of its commands."""

    is_active: bool
    """Whether sites may send data for the version."""
    actions: frozenset[AtlasAction]
    signed_run_commands: tuple[Signed, ...]
    is_started: bool
    """A version that has not started has no effect, and is not listed."""
    outcome: AtlasOutcome | None


def get_decisions(record: AtlasRecord) -> AtlasDecisions:
    transitions = {proposal.transition for proposal in record.proposals if proposal.is_decided}
    is_started = not record.header.needs_decision or bool(transitions or record.actions)
    outcome = next((outcome for transition, outcome in OUTCOMES.items() if transition in transitions), None)
    # An unconfirmed cancellation by release 0.5.0 can arrive after another outcome.
    actions = record.actions if outcome in (None, "cancelled") else record.actions - {"cancel"}
    return AtlasDecisions(is_started and not actions, actions, record.signed_run_commands, is_started, outcome)


class RunProgress(msgspec.Struct, frozen=True, omit_defaults=True):
    """What the status of an atlas needs of a run's record."""

    round_count: int = 0
    state: TerminalState | None = None
    reason: str | None = None
    """For a success, its warning."""
    notice: str | None = None
    has_labels: bool = False
    """Whether every label transfer of the atlas's run has been delivered."""
    obstacle: str | None = None
    """Why a sender can never send the labels that the version has pinned."""

    def merge(self, other: "RunProgress") -> "RunProgress":
        decided = self if self.state else other
        return RunProgress(
            max(self.round_count, other.round_count),
            decided.state,
            decided.reason,
            _merge_texts(self.notice, other.notice),
            self.has_labels or other.has_labels,
            _merge_texts(self.obstacle, other.obstacle),
        )


class AtlasProgress(Record, frozen=True):
    """Most servers store it before a status shows it, so that the status does not depend on the sites."""

    atlas_key: AtlasKey
    runs: dict[RunId, RunProgress] = msgspec.field(default_factory=dict)
    alignment_digests: dict[Name, Digest] = msgspec.field(default_factory=dict)
    """For each site that has stored its alignment."""
    obstacle: str | None = None
    """Why no site sends anything more for the version, although no decision has stopped it."""

    @property
    def key(self) -> str:
        return self.atlas_key

    @property
    def placement_key(self) -> str:
        return get_researcher_key(split_key(self.atlas_key)[0])

    def merge(self, other: Self, *others: Self) -> Self:
        runs, digests, obstacle = dict(self.runs), self.alignment_digests, self.obstacle
        for item in (other, *others):
            runs |= {run_id: runs.get(run_id, run).merge(run) for run_id, run in item.runs.items()}
            digests, obstacle = item.alignment_digests | digests, _merge_texts(obstacle, item.obstacle)
        return type(self)(self.atlas_key, runs, digests, obstacle)


def _merge_texts(first: str | None, second: str | None) -> str | None:
    """Return the longer text, whatever the order of the arguments."""
    return max(first or "", second or "", key=lambda text: (len(text), text)) or None


def get_run_progress(run: AtlasRun, record: RunRecord | None, receiver: str | None = None) -> RunProgress:
    """With `receiver`, only the transfer to that site counts.

    An outcome is final once it is copied, and the RNA site does not learn of its last stage at once.
    """
    if record is None:
        return RunProgress()
    if record.outcome is None or record.outcome_stage < OutcomeStage.COPIED:
        return RunProgress(len(record.commits), notice=record.status_notice)
    state, delivered = record.outcome.state, {delivery.digest for delivery in record.deliveries}
    transfers = run.signed_releases if receiver is None else filter(None, [run.find_incoming_release(receiver)])
    has_labels = state == "succeeded" and delivered.issuperset(
        decode_release_request(signed).bind_version(record).digest for signed in transfers
    )
    return RunProgress(len(record.commits), state, record.outcome.reason, record.status_notice, has_labels)


def get_researcher_key(researcher: str) -> str:
    """Return the key under which all atlases of `researcher` are placed."""
    return compute_digest(f"atlases/{researcher}".encode())


def split_key(key: str) -> tuple[str, str, int]:
    """Return the researcher, the name and the version of an `AtlasKey`."""
    researcher, name, version, _ = key.split(".")
    return researcher, name, int(version)


def describe_dataset(request: RunRequest, side: Side) -> str:
    return f"{request.get_site(side)}/{request.get_dataset_name(side)}"


def describe_pair(request: RunRequest) -> str:
    return " x ".join(describe_dataset(request, side) for side in SIDES)


def list_run_datasets(run: AtlasRun) -> list[tuple[str, str]]:
    """Return the site and the digest of both datasets."""
    return [(run.request.get_site(side), run.request.spec.get_dataset(side)) for side in SIDES]


def group_site_runs(runs: Iterable[AtlasRun]) -> dict[str, list[AtlasRun]]:
    groups = defaultdict[str, list[AtlasRun]](list)
    for run in runs:
        for site in run.request.sites:
            groups[site].append(run)
    return groups


def compute_run_digest(runs: Iterable[AtlasRun]) -> str:
    """The digest covers the signed bytes only, so that a further field of `AtlasRun` changes no stored header."""
    statements = [
        [(item.body, item.certificate, item.signature) for item in (run.signed_request, *run.signed_releases)]
        for run in runs
    ]
    return compute_digest(msgspec.msgpack.encode(statements))


def _unite_statements(*groups: Iterable[Signed]) -> tuple[Signed, ...]:
    return tuple(sorted(set[Signed]().union(*groups), key=msgspec.structs.astuple))


@lru_cache(maxsize=256)
def _decode_header(body: bytes) -> tuple[str, AtlasHeader]:
    header = msgspec.msgpack.decode(body, type=AtlasHeader)
    return f"{header.researcher}.{header.name}.{header.version:06}.{compute_digest(body)[:16]}", header
