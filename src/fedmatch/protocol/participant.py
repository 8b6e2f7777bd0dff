"""A site's state machine for one run.

Invariants:

- A step is computed only from the checkpoint of its parent version and from partner arrays of the same round.
- A site computes each round's version itself, from what it sent and received, and acknowledges it only after the
  checkpoint is durable.
- Only the cell-level result of the final commit's checkpoint is stored.
- Nothing here needs to survive a restart: a request that does not fit is rejected, and the server repeats the round.
"""

from dataclasses import dataclass, field

from msgspec.structs import replace

from fedmatch.protocol import calls, instructions, messages
from fedmatch.protocol.instructions import Checkpoint, Procedure, RejectionError
from fedmatch.protocol.messages import Position, StepOutput
from fedmatch.protocol.records import OutcomeStage, RunRecord, merge_records
from fedmatch.protocol.spec import PARTNER_SIDES, Side
from fedmatch.protocol.versions import compute_digest, compute_version


@dataclass
class _Round:
    start: Position
    outputs: list[StepOutput] = field(default_factory=list)
    """The output of each step so far, kept to answer repeated requests."""
    input_digests: list[str] = field(default_factory=list)


class Participant:
    """The host runs one `handle_message` at a time for each run."""

    def __init__(self, record: RunRecord, side: Side) -> None:
        self.record = record
        self._side = side
        self._round: _Round | None = None

    def handle_message(self, message: messages.RunMessage) -> Procedure[messages.RunReply]:
        try:
            match message:
                case messages.Open():
                    return (yield from self._open_run(message))
                case messages.Step():
                    return (yield from self._compute_step(message))
                case messages.Accept():
                    return (yield from self._accept_assignment(message))
                case messages.Finish():
                    return (yield from self._finish_run(message))
                case messages.Merge():
                    return (yield from self._merge_record(message))
        except RejectionError as error:
            return messages.Rejected(error.kind, str(error))

    def _store_record(self, received: RunRecord) -> Procedure[None]:
        self.record = yield instructions.StoreRecord(received)

    def _check_not_stopped(self) -> None:
        if self.record.is_stopped:
            raise RejectionError("out_of_sync", "the run has been stopped")

    def _open_run(self, message: messages.Open) -> Procedure[messages.Opened]:
        yield from self._store_record(message.record)
        versions = yield instructions.ListCheckpoints(self.record.run_id)
        try:
            yield instructions.CheckRequest(self.record)
            output = None
            if message.starts_first_round and self.record.is_new and not versions:
                position = Position(self.record.run_id, 0, self.record.get_parent_version(0), 0)
                output = yield from self._compute_step(messages.Step(position, b""))
        except RejectionError as error:
            return messages.Opened(self.record, versions, messages.Rejected(error.kind, str(error)))
        return messages.Opened(self.record, versions, None, next_output=output)

    def _read_checkpoint(self, round_index: int, version: str) -> Procedure[Checkpoint]:
        checkpoint: Checkpoint | None = yield instructions.ReadCheckpoint(self.record.run_id, version)
        if checkpoint is None or checkpoint.round_index != round_index:
            raise RejectionError("out_of_sync", f"no checkpoint of round {round_index} has version {version}")
        return checkpoint

    def _compute_call(self, call: calls.Call) -> Procedure[calls.CallOutput]:
        self._round = None  # A computation that raises an exception cannot continue.
        return (yield instructions.Compute(self.record, call))

    def _start_round(self, position: Position, state: bytes | None) -> Procedure[StepOutput]:
        output = yield from self._compute_call(calls.StartRound(position.round_index, state))
        return self._append_step(_Round(position), b"", output)

    def _append_step(self, current: _Round, partner_arrays: bytes, output: calls.CallOutput) -> StepOutput:
        position = replace(current.start, step_index=len(current.outputs))
        current.outputs.append(StepOutput(position, output.arrays, output.is_summary, compute_digest(output.arrays)))
        current.input_digests.append(compute_digest(partner_arrays))
        self._round = current
        return current.outputs[-1]

    def _get_round(self, position: Position) -> _Round:
        """Return the round in progress, if `position` has its round index and parent version."""
        if self._round is None or self._round.start != replace(position, step_index=0):
            raise RejectionError("out_of_sync", f"{position} is not in the round in progress")
        return self._round

    def _compute_step(self, message: messages.Step) -> Procedure[StepOutput]:
        self._check_not_stopped()
        position = message.position
        if position.step_index == 0 and (self._round is None or self._round.start != position):
            if position.round_index > 0:
                parent = yield from self._read_checkpoint(position.round_index - 1, position.parent_version)
                return (yield from self._start_round(position, parent.state))
            if position.parent_version == self.record.get_parent_version(0):
                return (yield from self._start_round(position, None))
        current = self._get_round(position)
        if position.step_index < len(current.outputs):
            if current.input_digests[position.step_index] == compute_digest(message.partner_arrays):
                return current.outputs[position.step_index]
            self._round = None  # One of the two inputs is wrong, so the round starts again.
        elif position.step_index == len(current.outputs) and not current.outputs[-1].is_summary:
            output = yield from self._compute_call(calls.ContinueRound(message.partner_arrays))
            return self._append_step(current, message.partner_arrays, output)
        raise RejectionError("out_of_sync", f"{position} does not follow the steps computed so far")

    def _accept_assignment(self, message: messages.Accept) -> Procedure[messages.Accepted]:
        position = message.position
        current = self._get_round(position)
        if position.step_index != len(current.outputs) or not current.outputs[-1].is_summary:
            raise RejectionError("out_of_sync", f"{position} does not follow a summary")
        if not 0 <= (first_index := position.round_index - len(message.commits)) <= len(self.record.commits):
            raise RejectionError("out_of_sync", f"the commits before {position} do not follow the stored ones")
        received = replace(self.record, commits=self.record.commits[:first_index] + message.commits)
        yield from self._store_record(merge_records(self.record, received))
        self._check_not_stopped()
        own_digests = [output.digest for output in current.outputs] + [compute_digest(message.assignment)]
        partner_digests = [
            *current.input_digests[1:],
            message.partner_summary_digest,
            message.partner_assignment_digest,
        ]
        transcripts = {self._side: own_digests, PARTNER_SIDES[self._side]: partner_digests}
        version = compute_version(position.round_index, current.start.parent_version, transcripts, message.report)
        # In a replay, the site may still hold its result.
        precedes_result = message.report.is_final and message.report.failure is None and not self.record.has_result
        call = calls.FinishRound(message.assignment, message.report.is_final, precedes_result)
        output = yield from self._compute_call(call)
        checkpoint = Checkpoint(position.round_index, version, message.report.is_final, output.state)
        yield instructions.WriteCheckpoint(position.run_id, checkpoint)
        if checkpoint.is_final:
            return messages.Accepted(position, version, None)
        next_position = Position(position.run_id, position.round_index + 1, version, 0)
        return messages.Accepted(position, version, self._append_step(_Round(next_position), b"", output))

    def _finish_run(self, message: messages.Finish) -> Procedure[messages.Finished]:
        yield from self._store_record(message.record)
        self._check_not_stopped()
        commits = self.record.commits
        if not self.record.is_complete or commits[-1].report.failure is not None:
            raise RejectionError("out_of_sync", "no final round with a passed verdict is committed")
        checkpoint = yield from self._read_checkpoint(len(commits) - 1, commits[-1].version)
        yield instructions.WriteResult(self.record, checkpoint)
        return messages.Finished(checkpoint.version)

    def _merge_record(self, message: messages.Merge) -> Procedure[messages.Merged]:
        record, proposal = message.record, message.proposal
        if proposal is not None and self._side == "protein" and record.outcome is None:
            # Round 0 may have been committed by another server as soon as this site holds its checkpoint.
            if proposal.state == "refused" and (yield instructions.ListCheckpoints(record.run_id)):
                raise RejectionError("unavailable", f"the run has started, but {proposal.reason}")
            record = replace(record, outcome=proposal, outcome_stage=OutcomeStage.DECIDED)
        yield from self._store_record(record)
        return messages.Merged(self.record)
