"""Executes the protocol of `protocol.atlas_proposals`, and writes the commands that follow from each decision."""

from collections.abc import Iterable
from contextlib import suppress
from functools import cached_property
from pathlib import Path

from fedmatch.atlas import plan
from fedmatch.atlas.replies import AtlasHistory, Version
from fedmatch.atlas.servers import AtlasServers
from fedmatch.atlas.status import observe_outcome
from fedmatch.errors import UnavailableError
from fedmatch.protocol.atlas import OUTCOMES, AtlasRecord, RunProgress, get_decisions, split_key
from fedmatch.protocol.atlas_proposals import DECIDED_ROUND, START_INDEX, AtlasProposal, Slot, choose_proposal
from fedmatch.protocol.records import RunCommand
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.verifier import RecordVerifier

_MAX_WRITE_COUNT = 16
"""A decision takes three writes without rivals."""
_MAX_DECISION_COUNT = 8
"""The decisions that one read completes. Other clients can keep adding to them."""
_TRANSITIONS = {outcome: transition for transition, outcome in OUTCOMES.items()}


def create_start_proposal(key: str, round_number: int = 1) -> AtlasProposal:
    return AtlasProposal(Slot(split_key(key)[2], START_INDEX), round_number, "start", key)


class AtlasDecider:
    def __init__(self, directory: Path, servers: AtlasServers, sign: plan.Sign) -> None:
        self._directory, self._servers, self._sign = directory, servers, sign

    @cached_property
    def _verifier(self) -> RecordVerifier:
        """Without it, a server could make this client sign a transition that the researcher has not proposed."""
        return RecordVerifier(self._directory)

    def _create_addition(self, record: AtlasRecord, proposal: AtlasProposal) -> AtlasRecord:
        return AtlasRecord(record.signed_header, signed_proposals=(self._sign(proposal),))

    def decide_slot(self, history: AtlasHistory, own: AtlasProposal) -> tuple[AtlasProposal, AtlasHistory]:
        """Return the decision of the slot of `own`, once it is confirmed, and the history after it.

        `own` is written only if `history` has no proposal for the slot.
        """
        confirmed = None
        for _ in range(_MAX_WRITE_COUNT):
            proposal = choose_proposal(history.list_proposals(own.slot) or {own}, confirmed)
            if (record := history.records.get(proposal.key)) is None:
                raise UnavailableError("the servers have lost the version")
            verify_atlas(self._verifier, record)
            if proposal.is_decided:
                return proposal, self._apply_decision(history, proposal)
            history = self._servers.confirm_record(self._create_addition(record, proposal))
            confirmed = proposal
        raise UnavailableError("other clients keep proposing changes of the atlas")

    def _apply_decision(self, history: AtlasHistory, decision: AtlasProposal) -> AtlasHistory:
        """A successor starts only after its decision is confirmed, so an earlier version needs no further write."""
        record, current = history.records[decision.key], history.current
        if current and current.record.header.version > decision.slot.version:
            return history
        addition, run_ids = self._create_addition(record, decision), _list_unfinished_run_ids(current)
        match decision.transition:
            case "cancel":
                addition = addition.merge(plan.create_command(record, "cancel", _cancel_runs(run_ids), self._sign))
            case "remove":
                addition = addition.merge(self._create_removal(record.key))
            case "supersede":
                successor = self._servers.read_record(decision.successor_key)
                commands = _cancel_runs(run_ids.difference(run.run_id for run in successor.runs))
                if successor.split_parts().keys() != successor.header.run_digests.keys():
                    commands = []  # The runs that the servers have lost may be among those that it keeps.
                self._servers.confirm_record(
                    addition.merge(plan.create_command(record, "supersede", commands, self._sign))
                )
                addition = self._create_addition(successor, create_start_proposal(successor.key, DECIDED_ROUND))
        return self._servers.confirm_record(addition)

    def _create_removal(self, key: str) -> AtlasRecord:
        record = self._servers.read_record(key)
        commands = [RunCommand(action, run.run_id) for run in record.runs for action in ("cancel", "remove")]
        return plan.create_command(record, "remove", commands, self._sign)

    def confirm_removal(self, key: str) -> None:
        self._servers.confirm_record(self._create_removal(key))

    def remove_versions(self, history: AtlasHistory, removed: Version) -> None:
        """Remove the versions that precede `removed`. A failure of one does not hold back the others."""
        errors, header = [], removed.record.header
        for key in history.keys:
            if key == removed.record.key or split_key(key)[1] != header.name or split_key(key)[2] > header.version:
                continue
            try:
                self.confirm_removal(key)
            except UnavailableError as error:
                errors.append(error)
        if errors:
            raise errors[0]

    def settle_history(self, history: AtlasHistory) -> tuple[AtlasHistory, str | None]:
        """Complete the open decisions, and decide the outcome that the progress shows.

        Return a history that no later read contradicts, and why a decision had to be left open. That is allowed until
        a proposal has reached round 2, because no client can have reported its result before.
        """
        for _ in range(_MAX_DECISION_COUNT):
            proposal = history.find_open_proposal() or _propose_outcome(history.current)
            if proposal is None:
                self._replicate_history(history)
                return history, None
            try:
                history = self.decide_slot(history, proposal)[1]
            except UnavailableError as error:
                cause = f"a change of the state of atlas {history.name} is not confirmed: {error}"
                if proposal.round_number > 1:
                    raise UnavailableError(cause) from error
                self._replicate_history(history)
                return history, cause
        raise UnavailableError(f"other clients keep changing atlas {history.name}; repeat the command")

    def _replicate_history(self, history: AtlasHistory) -> None:
        """Store at most servers what is about to be shown, and continue a removal that a client has left."""
        if (current := history.current) is None:
            return
        if not history.is_record_replicated:
            self._servers.store_at_servers(records=(self._servers.read_record(current.record.key),))
        if not (history.is_progress_replicated or current.is_removed):
            self._servers.store_at_servers(progress=current.report.progress)
        if current.is_removed and history.keys:
            verify_atlas(self._verifier, current.record)
            with suppress(UnavailableError):
                self.remove_versions(history, current)


def _propose_outcome(current: Version | None) -> AtlasProposal | None:
    if current is None or current.is_removed or get_decisions(current.record).outcome:
        return None
    outcome = observe_outcome(*current)
    return AtlasProposal(current.next_slot, 1, _TRANSITIONS[outcome], current.record.key) if outcome else None


def _list_unfinished_run_ids(current: Version | None) -> set[str]:
    if current is None:
        return set()
    runs = current.report.progress.runs
    return {run_id for run_id in current.report.pairs if runs.get(run_id, RunProgress()).state is None}


def _cancel_runs(run_ids: Iterable[str]) -> list[RunCommand]:
    return [RunCommand("cancel", run_id) for run_id in sorted(run_ids)]
