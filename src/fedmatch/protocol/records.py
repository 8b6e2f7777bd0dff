"""Run records and their merge.

A record is stored by the servers and by the run's two sites. It only grows, and `merge_records` is the only operation
that changes it, so copies can be exchanged in any order and any number of times.
"""

import enum
from functools import lru_cache
from typing import Annotated, Literal

import msgspec

from fedmatch.protocol.spec import SIDES, RoundReport, Side, Spec
from fedmatch.protocol.versions import compute_digest, compute_spec_digest

MAX_ROUND_COUNT = 64
_MAX_CONCLUSIVE_P_VALUE = 0.05
RUN_ID_LENGTH = 24
RUN_ID_PATTERN = rf"\A[0-9a-f]{{{RUN_ID_LENGTH}}}\Z"

RunId = Annotated[str, msgspec.Meta(pattern=RUN_ID_PATTERN)]
Digest = Annotated[str, msgspec.Meta(pattern=r"\A[0-9a-f]{64}\Z")]
Name = Annotated[str, msgspec.Meta(pattern=r"\A[a-z0-9][a-z0-9-]{0,62}\Z")]
TerminalState = Literal["succeeded", "failed", "refused", "cancelled"]


class Signed(msgspec.Struct, frozen=True):
    """An encoded statement with the signature and the certificate of a researcher."""

    body: Annotated[bytes, msgspec.Meta(max_length=1 << 17)]
    certificate: Annotated[bytes, msgspec.Meta(max_length=1 << 13)]
    signature: Annotated[bytes, msgspec.Meta(max_length=1 << 10)]


class RunRequest(msgspec.Struct, frozen=True, tag="run"):
    nonce: str
    researcher: Name
    protein_site: Name
    rna_site: Name
    spec: Spec

    def __post_init__(self) -> None:
        if self.protein_site == self.rna_site:
            raise ValueError(f"protein_site and rna_site must differ, but both are {self.protein_site}")

    @property
    def sites(self) -> tuple[str, str]:
        return self.protein_site, self.rna_site

    def get_site(self, side: Side) -> str:
        return self.sites[SIDES.index(side)]

    def get_side(self, site: str) -> Side:
        return SIDES[self.sites.index(site)]

    def get_partner(self, site: str) -> str:
        return self.sites[1 - self.sites.index(site)]


class RunCommand(msgspec.Struct, frozen=True, tag="command"):
    """The body of a cancellation or a tombstone."""

    action: Literal["cancel", "remove"]
    run_id: RunId


class Commit(msgspec.Struct, frozen=True, gc=False):
    version: Digest
    report: RoundReport


class Outcome(msgspec.Struct, frozen=True):
    state: TerminalState
    reason: str | None
    run_seconds: float


class OutcomeStage(enum.IntEnum):
    """Who holds the outcome. In a merge, the outcome of the higher stage wins."""

    NONE = 0
    DECIDED = 1
    """The protein site has stored the first proposal that reached it."""
    COPIED = 2
    """The RNA site has stored it too. From here on it survives the loss of either site's disk."""
    SETTLED = 3
    """The protein site knows of the copy, so both sites can export. Only this stage is reported to researchers."""


class RunRecord(msgspec.Struct, frozen=True):
    signed_request: Signed
    submitted_at: float
    commits: Annotated[tuple[Commit, ...], msgspec.Meta(max_length=MAX_ROUND_COUNT)] = ()
    has_conflict: bool = False
    """Whether two different versions of one round were seen, which fails the run."""
    cancellation: Signed | None = None
    outcome: Outcome | None = None
    outcome_stage: OutcomeStage = OutcomeStage.NONE
    tombstone: Signed | None = None

    def __post_init__(self) -> None:
        _decode_request(self.signed_request.body)
        if (self.outcome is None) != (self.outcome_stage == OutcomeStage.NONE):
            raise ValueError(f"outcome {self.outcome} does not fit outcome_stage {self.outcome_stage.name}")

    @property
    def run_id(self) -> str:
        return _decode_request(self.signed_request.body)[0]

    @property
    def request(self) -> RunRequest:
        return _decode_request(self.signed_request.body)[1]

    @property
    def is_settled(self) -> bool:
        return self.outcome_stage == OutcomeStage.SETTLED

    @property
    def is_complete(self) -> bool:
        """Whether the final round is committed."""
        return bool(self.commits) and self.commits[-1].report.is_final

    @property
    def has_result(self) -> bool:
        """Whether both sites hold the outcome `succeeded` and the run has not been removed."""
        is_succeeded = self.outcome is not None and self.outcome.state == "succeeded"
        return is_succeeded and self.outcome_stage >= OutcomeStage.COPIED and self.tombstone is None

    @property
    def is_stopped(self) -> bool:
        """Whether no round may be computed. A run with a result is not stopped, because a site may replay it."""
        return not self.has_result and (self.has_conflict or (self.outcome or self.cancellation) is not None)

    @property
    def warning(self) -> str | None:
        """Why the matching of a succeeded run needs confirmation; None if its quality verdict is conclusive."""
        if not (self.has_result and self.commits):
            return None
        if warning := self.commits[-1].report.warning:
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

    def get_parent_version(self, round_index: int) -> str:
        return self.commits[round_index - 1].version if round_index else compute_spec_digest(self.request.spec)


def compute_run_id(request_body: bytes) -> str:
    return compute_digest(request_body)[:RUN_ID_LENGTH]


@lru_cache(maxsize=4096)
def _decode_request(body: bytes) -> tuple[str, RunRequest]:
    return compute_run_id(body), msgspec.msgpack.decode(body, type=RunRequest)


def merge_records(stored: RunRecord | None, received: RunRecord) -> RunRecord:
    """Return a record with everything that `stored` and `received` know; on a tie, `stored` wins."""
    if stored is None:
        return received
    if stored.run_id != received.run_id:
        raise ValueError(f"cannot merge the records of runs {stored.run_id} and {received.run_id}")
    decided = max(stored, received, key=lambda record: record.outcome_stage)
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
        tombstone=stored.tombstone or received.tombstone,
    )


def advance_outcome(record: RunRecord, side: Side) -> RunRecord:
    """Return `record` as the site of `side` stores it: storing an outcome moves it to its next stage."""
    awaited_stage = OutcomeStage.DECIDED if side == "rna" else OutcomeStage.COPIED
    if record.outcome_stage != awaited_stage:
        return record
    return msgspec.structs.replace(record, outcome_stage=OutcomeStage(awaited_stage + 1))
