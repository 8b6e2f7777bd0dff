"""The server's state machine for one run: open, rounds, finish, settle.

Invariants:

- A version is committed only after both sites have acknowledged it; the `StoreRecord` that appends it is the commit.
- The steps and the solve of the next round overlap with that write. No site learns of a commit, or gets the next
  assignment, before the write has ended.
- Every reply must echo the position of its request, so no matching mixes summaries of different rounds.
- All progress is in the run record and the sites' checkpoints. After any failure the host starts `drive_run` again,
  and because rounds are deterministic, several servers may drive one run at once.
"""

from collections.abc import Mapping
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fedmatch.protocol import messages
from fedmatch.protocol.instructions import (
    CallShard,
    CallSites,
    Procedure,
    ReadClock,
    RejectionError,
    StartStore,
    StoreRecord,
)
from fedmatch.protocol.messages import Position, StepOutput
from fedmatch.protocol.records import Commit, Outcome, OutcomeStage, RunRecord, TerminalState, propose_outcome
from fedmatch.protocol.spec import ALGORITHM_VERSION, PARTNER_SIDES, SIDES, Side
from fedmatch.protocol.versions import compute_version

_Reply = TypeVar("_Reply")


class _Solution(NamedTuple):
    solved: messages.Solved
    transcripts: dict[Side, list[str]]


def drive_run(record: RunRecord, *, is_blocking: bool = False) -> Procedure[RunRecord]:
    """Drive a run until its outcome is settled, or replay a succeeded run for a site that lost its result.

    Raises `RejectionError` if the run cannot proceed now. With `is_blocking` it waits for the capacity of a full site.
    """
    opened = yield from _open_run(record, is_blocking)
    for side in SIDES:
        record = yield from _store_reply(record, opened[side].record)
    is_replay = record.is_settled and record.has_result
    if is_replay or (record.outcome is None and not record.is_stopped):
        try:
            record = yield from _compute_rounds(record, opened)
        except RejectionError as error:
            if is_replay or error.kind not in ("refused", "failed"):
                raise
            return (yield from _settle_outcome(record, "refused" if error.kind == "refused" else "failed", str(error)))
    if record.is_settled:
        return record
    return (yield from _settle_outcome(record, *propose_outcome(record)))


def create_close_message(record: RunRecord, error: RejectionError) -> messages.Close:
    """Return the end of a failed attempt. A site that has asked for a replay learns the cause, and tries others."""
    is_failed_replay = record.has_result and error.kind != "busy"
    return messages.Close(record.run_id, messages.Rejected(error.kind, str(error)) if is_failed_replay else None)


def _call_sites(
    record: RunRecord, requests: Mapping[Side, messages.RunMessage], reply_type: type[_Reply]
) -> Procedure[dict[Side, _Reply]]:
    replies: dict[Side, _Reply] = yield CallSites(dict(requests))
    for side, reply in replies.items():
        if isinstance(reply, messages.Rejected):
            raise _convert_rejection(record, side, reply)
        if not isinstance(reply, reply_type):
            raise RejectionError("out_of_sync", f"expected {reply_type.__name__}, got {type(reply).__name__}")
    return replies


def _open_run(record: RunRecord, is_blocking: bool) -> Procedure[dict[Side, messages.Opened]]:
    """Blocking requests go to one site after the other, ordered by name, so that full sites cannot deadlock.

    They start no round, because a site may have to catch up again while they wait.
    """
    request, sides = (
        messages.Open(record, is_blocking, record.is_new and not is_blocking),
        sorted(SIDES, key=record.request.get_site),
    )
    opened: dict[Side, messages.Opened] = {}
    for group in [[side] for side in sides] if is_blocking else [sides]:
        opened |= yield from _call_sites(record, dict.fromkeys(group, request), messages.Opened)
    return opened


def _convert_rejection(record: RunRecord, side: Side, rejection: messages.Rejected) -> RejectionError:
    site = record.request.get_site(side)
    kind = "unavailable" if rejection.kind == "refused" and record.commits else rejection.kind
    return RejectionError(kind, f"site {site}: {rejection.reason}", site)


def _store_reply(record: RunRecord, received: RunRecord) -> Procedure[RunRecord]:
    if received.run_id != record.run_id:
        raise RejectionError("out_of_sync", f"expected the record of run {record.run_id}, got {received.run_id}")
    return record if received == record else (yield StoreRecord(received))


def _check_position(expected: Position, received: Position) -> None:
    if received != expected:
        raise RejectionError("out_of_sync", f"expected a reply for {expected}, got one for {received}")


def _compute_rounds(record: RunRecord, opened: Mapping[Side, messages.Opened]) -> Procedure[RunRecord]:
    """Continue from the last committed round that both sites hold, then have them write their cell-level results."""
    for side, reply in opened.items():
        if reply.rejection is not None:
            raise _convert_rejection(record, side, reply.rejection)
    held_versions = set(opened["protein"].checkpoint_versions) & set(opened["rna"].checkpoint_versions)
    round_index = max(
        (index + 1 for index, commit in enumerate(record.commits) if commit.version in held_versions), default=0
    )
    outputs = {} if round_index else _get_next_outputs(opened)
    stored, commit_counts = record, {side: len(reply.record.commits) for side, reply in opened.items()}
    while not (record.is_complete and round_index == len(record.commits)):
        solution = yield from _solve_round(record, round_index, outputs)
        stored = record = record if record is stored else (yield StoreRecord(record))
        if record.is_stopped:
            return record
        commit, outputs = yield from _accept_solution(record, solution, commit_counts)
        del solution
        commit_counts = {side: max(count, round_index) for side, count in commit_counts.items()}
        # A replay keeps the later commits: a ledger that was lost meanwhile must not get the outcome without them.
        record = replace(record, commits=(*record.commits[:round_index], commit, *record.commits[round_index + 1 :]))
        yield StartStore(record)
        round_index += 1
    record = record if record is stored else (yield StoreRecord(record))
    if record.is_stopped:
        return record
    if record.commits[-1].report.failure is None:
        finished = yield from _call_sites(record, dict.fromkeys(SIDES, messages.Finish(record)), messages.Finished)
        if any(reply.version != record.commits[-1].version for reply in finished.values()):
            raise RejectionError("out_of_sync", f"a site did not finish version {record.commits[-1].version}")
    return record


def _get_next_outputs(replies: Mapping[Side, messages.Opened | messages.Accepted]) -> dict[Side, StepOutput]:
    return {side: reply.next_output for side, reply in replies.items() if reply.next_output}


def _solve_round(record: RunRecord, round_index: int, outputs: dict[Side, StepOutput]) -> Procedure[_Solution]:
    """`outputs` holds step 0 of this round if the sites' last replies carried it."""
    spec = record.request.spec
    if spec.algorithm_version < ALGORITHM_VERSION:
        raise RejectionError("failed", messages.describe_outdated_run(spec.algorithm_version))
    position = Position(record.run_id, round_index, record.get_parent_version(round_index), 0)
    if len(outputs) < len(SIDES):
        outputs = yield from _call_sites(record, dict.fromkeys(SIDES, messages.Step(position, b"")), StepOutput)
    transcripts: dict[Side, list[str]] = {side: [] for side in SIDES}
    while True:
        for side in SIDES:
            _check_position(position, outputs[side].position)
            transcripts[side].append(outputs[side].digest)
        position = replace(position, step_index=position.step_index + 1)
        if outputs["protein"].is_summary != outputs["rna"].is_summary:
            raise RejectionError("unavailable", f"only one site sent its summary in round {round_index}")
        if outputs["protein"].is_summary:
            break
        # In place and without a variable for the requests, so that no score block stays in memory during the solve.
        outputs |= yield from _call_sites(
            record, {side: messages.Step(position, outputs[PARTNER_SIDES[side]].arrays) for side in SIDES}, StepOutput
        )

    reports = tuple(commit.report for commit in record.commits[:round_index])
    summaries = {side: outputs[side].arrays for side in SIDES}
    solved: messages.Solved = yield CallShard(
        messages.Solve(position, spec.algorithm_version, spec.parameters, reports, summaries)
    )
    _check_position(position, solved.position)
    if solved.summary_digests != {side: transcripts[side][-1] for side in SIDES}:
        raise RejectionError("out_of_sync", f"the shard solved other summaries than those of round {round_index}")
    for side in SIDES:
        transcripts[side].append(solved.assignment_digests[side])
    return _Solution(solved, transcripts)


def _accept_solution(
    record: RunRecord, solution: _Solution, commit_counts: Mapping[Side, int]
) -> Procedure[tuple[Commit, dict[Side, StepOutput]]]:
    """Return the commit that both sites acknowledge, and step 0 of the next round.

    `commit_counts` has the number of commits that each site is known to hold.
    """
    solved, transcripts = solution
    position, round_index = solved.position, solved.position.round_index
    commit = Commit(compute_version(round_index, position.parent_version, transcripts, solved.report), solved.report)
    if round_index < len(record.commits) and commit.version != record.commits[round_index].version:
        raise RejectionError("failed", f"the replay of round {round_index} differs from its committed version")

    requests = {
        side: messages.Accept(
            position,
            record.commits[commit_counts[side] : round_index],
            solved.assignments[side],
            partner_summary_digest=transcripts[partner_side][-2],
            partner_assignment_digest=transcripts[partner_side][-1],
            report=solved.report,
        )
        for side, partner_side in PARTNER_SIDES.items()
    }
    acknowledgements = yield from _call_sites(record, requests, messages.Accepted)
    _check_acknowledgements(commit.version, acknowledgements)
    return commit, _get_next_outputs(acknowledgements)


def _check_acknowledgements(version: str, acknowledgements: Mapping[Side, messages.Accepted]) -> None:
    for side, acknowledgement in acknowledgements.items():
        if acknowledgement.version != version:
            raise RejectionError(
                "out_of_sync", f"the {side} site acknowledged version {acknowledgement.version}, expected {version}"
            )


def _settle_outcome(record: RunRecord, state: TerminalState, reason: str | None) -> Procedure[RunRecord]:
    """Take the outcome through its stages: the protein site decides, the RNA site copies, the protein site learns."""
    proposal = Outcome(state, reason, max((yield ReadClock()) - record.submitted_at, 0.0))
    while not record.is_settled:
        stage = record.outcome_stage
        side: Side = "rna" if stage == OutcomeStage.DECIDED else "protein"
        request = messages.Merge(record, proposal if stage == OutcomeStage.NONE else None)
        replies = yield from _call_sites(record, {side: request}, messages.Merged)
        record = yield from _store_reply(record, replies[side].record)
        if record.outcome_stage == stage:
            raise RejectionError("out_of_sync", f"the {side} site left the outcome at stage {stage.name}")
    return record
