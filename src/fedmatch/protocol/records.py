"""Run records and their merge.

A record is stored by the servers and by the run's two sites. It only grows, and `merge_records` is the only operation
that changes it, so copies can be exchanged in any order and any number of times.
"""

import enum
from collections.abc import Callable
from functools import cached_property, lru_cache
from operator import attrgetter
from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.signatures import is_signed_with
from fedmatch.protocol.spec import SIDES, Link, RoundReport, Side, Spec
from fedmatch.protocol.versions import compute_digest, compute_spec_digest

MAX_ROUND_COUNT = 64
MAX_STATEMENT_BYTES = 1 << 17
MAX_WITHDRAWAL_NOTICE_COUNT = 500
"""The most withdrawals that a site names in one record. Its servers hold every withdrawal besides."""
MAX_DELIVERY_COUNT = 1024
"""The most different requests of one kind that a site accepts for a run.

No merge drops an entry, so only these two bound a record. They keep it within what release 0.5.0 decodes.
"""
_MAX_CONCLUSIVE_P_VALUE = 0.05
_REPLAY_DELAY_SECONDS = 10.0
"""A replay yields to the runs that are submitted this much later, but not to all, so that it cannot starve."""
EXPIRY_TOKEN = "expired"
"""Marks the notice of a run that the site's retention period has removed."""
RUN_ID_LENGTH = 24
RUN_ID_PATTERN = rf"\A[0-9a-f]{{{RUN_ID_LENGTH}}}\Z"

RunId = Annotated[str, msgspec.Meta(pattern=RUN_ID_PATTERN)]
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Name = Annotated[str, msgspec.Meta(pattern=r"\A[a-z0-9][a-z0-9-]{0,62}\Z")]
RUN_NAME_PATTERN = r"\A(?![0-9a-f]{8,}\Z)[A-Za-z0-9][A-Za-z0-9._-]{0,62}\Z"
"""The pattern excludes whatever could be a run id or its prefix."""
RunName = Annotated[str, msgspec.Meta(pattern=RUN_NAME_PATTERN)]
TerminalState = Literal["succeeded", "failed", "refused", "cancelled"]


class Signed(msgspec.Struct, frozen=True, dict=True):
    """An encoded statement with the signature and the certificate of its author."""

    body: Annotated[bytes, msgspec.Meta(max_length=MAX_STATEMENT_BYTES)]
    certificate: Annotated[bytes, msgspec.Meta(max_length=1 << 13)]
    signature: Annotated[bytes, msgspec.Meta(max_length=1 << 10)]

    @property
    def is_consistent(self) -> bool:
        """False for a notice that release 0.3.0 signed during a key replacement, which every peer rejects."""
        return is_signed_with(self.body, self.certificate, self.signature)

    @cached_property
    def decoded_run(self) -> "tuple[str, RunRequest]":
        """The id and the request of a run. A scan of more runs than any shared cache holds must not decode them."""
        return decode_run_request(self.body)


class RunRequest(msgspec.Struct, frozen=True, tag="run"):
    nonce: str
    """Random, followed by the epochs of the two sites at the time of the plan, if they were connected."""
    researcher: Name
    protein_site: Name
    rna_site: Name
    spec: Spec
    dataset_names: tuple[Name, Name] | None = None
    """For display only: the names under which the researcher selected the datasets. Release 0.1.0 stored none."""
    name: RunName | msgspec.UnsetType = msgspec.UNSET
    """The researcher's name for the run. Other runs may have the same."""

    def __post_init__(self) -> None:
        if self.protein_site == self.rna_site:
            raise ValueError(f"protein_site and rna_site must differ, but both are {self.protein_site}")

    @property
    def sites(self) -> tuple[str, str]:
        return self.protein_site, self.rna_site

    def get_site(self, side: Side) -> str:
        return self.sites[SIDES.index(side)]

    def get_dataset_name(self, side: Side) -> str:
        """Return the name of the dataset of `side`, or the start of its digest if the request has no names."""
        return self.dataset_names[SIDES.index(side)] if self.dataset_names else self.spec.get_dataset(side)[:12]

    def get_side(self, site: str) -> Side:
        return SIDES[self.sites.index(site)]

    def get_partner(self, site: str) -> str:
        return self.sites[1 - self.sites.index(site)]


class RunCommand(msgspec.Struct, frozen=True, tag="command"):
    """The body of a cancellation or a tombstone."""

    action: Literal["cancel", "remove"]
    run_id: RunId


class SiteNotice(msgspec.Struct, frozen=True, tag="notice"):
    """A site's statement that its steward has removed the run, or withdrawn a donor from the run's dataset."""

    run_id: RunId
    site: Name
    kind: Literal["removed", "withdrawn"]
    token: str = ""
    """Identifies a withdrawn donor to the site itself, and to nobody else. A removal can have `EXPIRY_TOKEN`."""

    def __str__(self) -> str:
        if self.kind == "removed":
            return f"the steward of site {self.site} has removed the run"
        return f"site {self.site} has withdrawn a donor from the run's dataset"


class Delivery(msgspec.Struct, frozen=True, order=True, gc=False, omit_defaults=True):
    """A release that a site has stored, so that the site notices its loss. It names no column or gene."""

    receiver: Side
    kind: Annotated[str, msgspec.Meta(max_length=64)]
    digest: Digest
    """The digest of the request."""
    received_at: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """Identifies the content: the receiver raises it whenever that changes. Release 0.2.0 stored none."""


class Commit(msgspec.Struct, frozen=True, gc=False):
    version: Digest
    report: RoundReport


class Outcome(msgspec.Struct, frozen=True):
    state: TerminalState
    reason: str | None
    """For a success, the final report's warning."""
    run_seconds: float


class OutcomeStage(enum.IntEnum):
    """Who holds the outcome. In a merge, the outcome of the higher stage wins."""

    NONE = 0
    DECIDED = 1
    """The protein site has stored the first proposal that reached it."""
    COPIED = 2
    """The RNA site has stored it too. From here on it survives the loss of either site's disk."""
    SETTLED = 3
    """The protein site knows of the copy, so both sites can export. Only this stage is reported to researchers.

    A cancellation also reaches it without the sites, once all its servers have confirmed that the run cannot succeed.
    """


class SignedRun(msgspec.Struct, frozen=True):
    signed_request: Signed

    @property
    def run_id(self) -> str:
        return self.signed_request.decoded_run[0]

    @property
    def request(self) -> RunRequest:
        return self.signed_request.decoded_run[1]


class RunRecord(SignedRun, frozen=True):
    submitted_at: float
    commits: Annotated[tuple[Commit, ...], msgspec.Meta(max_length=MAX_ROUND_COUNT)] = ()
    has_conflict: bool = False
    """Whether two different versions of one round were seen, which fails the run."""
    cancellation: Signed | None = None
    outcome: Outcome | None = None
    outcome_stage: OutcomeStage = OutcomeStage.NONE
    tombstone: Signed | None = None
    signed_notices: tuple[Signed, ...] = ()
    """Each body is a `SiteNotice`. A run with a notice computes no further round and is never replayed."""
    deliveries: tuple[Delivery, ...] = ()
    preferred_server: Name | None = None
    """The least loaded of the run's servers when the run was submitted."""
    removed_at: float = 0.0
    """The Unix time at which a server received the tombstone. Release 0.3.0 stored none."""
    logical_time: float = 0.0
    """`submitted_at`, raised above the `sort_time` of each run that the server knew. Release 0.3.0 stored none."""

    def __post_init__(self) -> None:
        run_id = self.run_id  # Validates the request.
        if self.signed_notices and any(notice.run_id != run_id for notice in self.notices):
            raise ValueError(f"the record of run {self.run_id} has a notice of another run")
        if (self.outcome is None) != (self.outcome_stage == OutcomeStage.NONE):
            raise ValueError(f"outcome {self.outcome} does not fit outcome_stage {self.outcome_stage.name}")

    @property
    def sort_time(self) -> float:
        """Orders the runs of a list, also after a step of a server's clock."""
        return self.logical_time or self.submitted_at

    @property
    def notices(self) -> tuple[SiteNotice, ...]:
        return tuple(msgspec.msgpack.decode(signed.body, type=SiteNotice) for signed in self.signed_notices)

    @property
    def notice_text(self) -> str | None:
        """The notices as one message for the researcher and the partner; None if there is none."""
        return "; ".join(dict.fromkeys(map(str, self.notices))) or None

    @property
    def status_notice(self) -> str | None:
        """`notice_text`, followed by the researcher's removal."""
        removal = describe_removal(self.request.researcher) if self.tombstone else None
        return "; ".join(filter(None, (self.notice_text, removal))) or None

    @property
    def is_settled(self) -> bool:
        return self.outcome_stage == OutcomeStage.SETTLED

    @property
    def is_new(self) -> bool:
        """Whether the run has no commit or outcome yet, and may compute."""
        return not (self.commits or self.outcome or self.is_stopped)

    @property
    def is_complete(self) -> bool:
        """Whether the final round is committed."""
        return bool(self.commits) and self.commits[-1].report.is_final

    @property
    def is_inconclusive(self) -> bool:
        """Whether the committed round 0 has not passed its quality check."""
        return bool(self.commits) and "is_inconclusive" in self.commits[0].report.metrics

    @property
    def has_result(self) -> bool:
        """Whether both sites hold the outcome `succeeded` and the run has not been removed."""
        is_succeeded = self.outcome is not None and self.outcome.state == "succeeded"
        return is_succeeded and self.outcome_stage >= OutcomeStage.COPIED and self.tombstone is None

    @property
    def is_stopped(self) -> bool:
        """Whether no round may be computed. A run with a result is not stopped, because a site may replay it."""
        return not self.has_result and any((self.has_conflict, self.outcome, self.cancellation, self.signed_notices))

    @property
    def is_success_excluded(self) -> bool:
        """Whether a server with this record can neither finish the run nor has passed on any outcome."""
        return self.cancellation is not None and self.outcome is None and not self.is_complete

    @property
    def warning(self) -> str | None:
        """Why the matching of a succeeded run needs confirmation; None if its quality verdict is conclusive."""
        if not (self.outcome and self.has_result and self.commits):
            return None
        # A stored report lacks its warning if a node of release 0.1.0 has passed it on.
        if warning := self.outcome.reason or self.commits[-1].report.warning:
            return warning
        if self.request.spec.algorithm_version > 1:
            return None
        # The reports of algorithm version 1 hold only the p-value.
        p_value = self.commits[0].report.metrics.get("verdict_p_value", (0.0,))[0]
        if p_value <= _MAX_CONCLUSIVE_P_VALUE:
            return None
        return (
            f"With {len(self.request.spec.links)} links, the quality check cannot rule out wrong links or unrelated "
            f"samples (p = {p_value:.3f}). Confirm the result with known biology, or add links."
        )

    @property
    def additions(self) -> tuple[object, ...]:
        """What any node can add at any time, and every other holder of the record has to learn at once."""
        return self.cancellation, self.tombstone, self.has_conflict, self.signed_notices, self.deliveries

    def differs_beyond_deliveries(self, other: "RunRecord") -> bool:
        """Only the receiver announces a delivery. If every holder did, each would cost nine pulls."""
        return msgspec.structs.replace(self, deliveries=other.deliveries) != other

    def get_queue_time(self, now: float) -> float:
        """Return the Unix time by which a queue orders the run, if that enters it `now`."""
        return now + _REPLAY_DELAY_SECONDS if self.has_result else self.submitted_at

    def needs_removal_key(self, site: str) -> bool:
        """Return whether the servers store the run's removal by `site` as a restriction too, which they keep for ever.

        A site can have any number of expired runs, and no command waits for their removal.
        """
        return self.tombstone is None and SiteNotice(self.run_id, site, "removed", EXPIRY_TOKEN) not in self.notices

    def add_notice(self, signed_notice: Signed) -> "RunRecord":
        return msgspec.structs.replace(self, signed_notices=_merge_notices(self.signed_notices, (signed_notice,)))

    def get_parent_version(self, round_index: int) -> str:
        return self.commits[round_index - 1].version if round_index else compute_spec_digest(self.request.spec)


_get_fields_besides_commits = attrgetter(*(name for name in RunRecord.__struct_fields__ if name != "commits"))


def describe_removal(researcher: str) -> str:
    return f"researcher {researcher} has removed the run"


def compute_run_id(request_body: bytes) -> str:
    return compute_digest(request_body)[:RUN_ID_LENGTH]


@lru_cache(maxsize=4096)
def decode_run_request(body: bytes) -> tuple[str, RunRequest]:
    """Return the run's id and its request."""
    request = msgspec.msgpack.decode(body, type=RunRequest)
    msgspec.structs.force_setattr(request.spec, "links", _share_links(request.spec.links))
    return compute_run_id(body), request


@lru_cache(maxsize=256)
def _share_links(links: tuple[Link, ...]) -> tuple[Link, ...]:
    """Return one object for equal `links`. 512 decoded links take 100 kB, and a queue can have 10,000 runs."""
    return links


def merge_records(stored: RunRecord | None, received: RunRecord) -> RunRecord:
    """Return a record with everything that `stored` and `received` know; on a tie, `stored` wins."""
    if stored is None or stored is received:
        return received
    if _get_fields_besides_commits(stored) == _get_fields_besides_commits(received):  # As in every round of a run.
        shorter, longer = (stored, received) if len(stored.commits) < len(received.commits) else (received, stored)
        if longer.commits[: len(shorter.commits)] == shorter.commits:
            return longer
    if stored.run_id != received.run_id:
        raise ValueError(f"cannot merge the records of runs {stored.run_id} and {received.run_id}")
    decided = min(stored, received, key=_rank_outcome)
    # The later removal wins, so that a new key can repeat one that a site has refused from a revoked key.
    removed = max(stored, received, key=lambda record: (record.tombstone is not None, record.removed_at))
    is_divergent = any(
        own.version != other.version for own, other in zip(stored.commits, received.commits, strict=False)
    )
    return RunRecord(
        signed_request=stored.signed_request,
        submitted_at=min(stored.submitted_at, received.submitted_at),
        commits=decided.commits if is_divergent else max(stored.commits, received.commits, key=len),
        has_conflict=stored.has_conflict or received.has_conflict or is_divergent,
        cancellation=stored.cancellation or received.cancellation,
        outcome=decided.outcome,
        outcome_stage=decided.outcome_stage,
        tombstone=removed.tombstone,
        removed_at=removed.removed_at,
        signed_notices=_merge_notices(stored.signed_notices, received.signed_notices),
        deliveries=_merge_deliveries(stored.deliveries, received.deliveries),
        preferred_server=min(filter(None, (stored.preferred_server, received.preferred_server)), default=None),
        logical_time=min(filter(None, (stored.logical_time, received.logical_time)), default=0.0),
    )


def _rank_outcome(record: RunRecord) -> tuple[object, ...]:
    """The higher stage comes first. Of two settled outcomes, which lost disks can cause, the earlier one does."""
    if record.outcome is not None and record.is_settled:
        return -record.outcome_stage, record.outcome.run_seconds, record.outcome.state, record.outcome.reason or ""
    return (-record.outcome_stage,)


def _merge_notices(stored: tuple[Signed, ...], received: tuple[Signed, ...]) -> tuple[Signed, ...]:
    if not (stored or received):
        return ()
    notices = {signed.body: signed for signed in (*received, *stored)}
    for signed in received:
        if notices[signed.body] != signed and signed.is_consistent and not notices[signed.body].is_consistent:
            notices[signed.body] = signed
    return tuple(notices[body] for body in sorted(notices))


def _merge_deliveries(stored: tuple[Delivery, ...], received: tuple[Delivery, ...]) -> tuple[Delivery, ...]:
    """Keep the latest delivery of each request."""
    if not (stored or received):
        return ()
    deliveries = {(item.receiver, item.kind, item.digest): item for item in sorted((*stored, *received))}
    return tuple(deliveries.values())


def _describe_cancellation(record: RunRecord) -> tuple[TerminalState, str]:
    return "cancelled", f"cancelled by {record.request.researcher}"


def propose_outcome(record: RunRecord) -> tuple[TerminalState, str | None]:
    """Return the state and the reason of a run that is stopped or complete."""
    if record.outcome is not None:
        return record.outcome.state, record.outcome.reason
    if record.cancellation is not None:
        return _describe_cancellation(record)
    if record.has_conflict:
        return "failed", "two different versions of one round were committed"
    if record.signed_notices:
        return "failed", f"{record.notice_text}; submit a new run"
    report = record.commits[-1].report
    return ("failed", report.failure) if report.failure else ("succeeded", report.warning)


def settle_cancellation(record: RunRecord, run_seconds: float) -> RunRecord:
    """Return `record` as cancelled, if its success is still excluded. All its servers must have confirmed that."""
    if not record.is_success_excluded:
        return record
    outcome = Outcome(*_describe_cancellation(record), run_seconds)
    return msgspec.structs.replace(record, outcome=outcome, outcome_stage=OutcomeStage.SETTLED)


def advance_outcome(record: RunRecord, side: Side, read_stored: Callable[[str], RunRecord | None]) -> RunRecord:
    """Return `record` as the site of `side` stores it: storing an outcome moves it to its next stage.

    The site's own record is merged first, so that a site never settles a second outcome beside one that it holds.
    """
    awaited_stage = OutcomeStage.DECIDED if side == "rna" else OutcomeStage.COPIED
    if record.outcome_stage == awaited_stage:
        record = merge_records(read_stored(record.run_id), record)
    outcome = record.outcome
    if outcome is None or record.outcome_stage != awaited_stage:
        return record
    if side == "rna" and record.cancellation is not None and outcome.state != "succeeded":
        # The servers may have settled the cancellation while the protein site held a failure that none of them knew.
        outcome = Outcome(*_describe_cancellation(record), outcome.run_seconds)
    return msgspec.structs.replace(record, outcome=outcome, outcome_stage=OutcomeStage(awaited_stage + 1))
