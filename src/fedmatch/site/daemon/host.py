"""Carries out the instructions of a site's state machines, on the event loop.

The changes that a request makes are staged in a transaction, which one group commit makes durable before the reply.
"""

import asyncio
import logging
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from msgspec.structs import replace

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.method.site.dataset import Selection
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import instructions, messages
from fedmatch.protocol.calls import ComputeResult
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import OutcomeStage, RunRecord, advance_outcome
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.computation import RunModel
from fedmatch.site.daemon.origins import get_parties_key
from fedmatch.site.daemon.outbox import Outbox, get_arrays_key
from fedmatch.site.daemon.permissions import Permissions
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.replays import ReplayQueue
from fedmatch.site.daemon.run_checks import RunChecks, RunInputs
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.daemon.site_state import SiteState, Transaction, await_all
from fedmatch.site.governance.egress import get_step_output
from fedmatch.site.governance.message_rules import is_column_refusal
from fedmatch.site.state.log_segments import AdmissionEntry, CheckpointEntry
from fedmatch.site.storage.replays import find_replay_obstacle
from fedmatch.site.storage.runs import create_result

_LOGGER = logging.getLogger(__name__)


@dataclass
class RunContext:
    """What a site holds in memory for one run."""

    participant: Participant
    inputs: RunInputs | None = None
    """The inputs from the last check of the run's request, until the model takes them."""
    model: RunModel | None = None


@dataclass
class SiteHost:
    """Create it on the event loop. Its coroutines run there, and its other methods block."""

    site: str
    state: SiteState
    registry: DatasetRegistry
    permissions: Permissions
    outbox: Outbox
    verifier: RecordVerifier
    on_announcement: Callable[[str, messages.RecordsChanged], None]
    """Called with a run that gains what all its servers have to learn: a request, an addition or an outcome."""
    create_model: Callable[[PreparedDataset, RunRecord, Selection | None], RunModel]
    selections: SelectionResolver | None = None
    """Needed only for runs with a filter."""
    on_record_change: Callable[[str], None] = lambda run_id: None
    """Called when a run's record is new, or its outcome or its additions have changed."""
    replays: ReplayQueue = field(default_factory=ReplayQueue)
    _pending_repairs: list[Callable[[], None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        self.ledger, self.storage = self.state.records, self.state.files
        self.checks = RunChecks(
            self.site, self.state, self.registry, self.verifier, self.outbox.origins, self.selections
        )
        self._loop = asyncio.get_running_loop()
        result_run_ids = self.ledger.list_result_run_ids()
        for run_id in sorted(self.storage.list_run_ids() - result_run_ids):
            self.queue_repair(partial(self.state.discard_files_of_ended_run, run_id))
        self._queue_replays(result_run_ids - self.storage.list_results())

    async def recover_state(self) -> None:
        """Complete what the previous process has left. If a disk is full or read-only, that is retried later."""
        await self.state.apply_log()
        for error in await self.state.call_in_thread(self._run_repairs):
            _LOGGER.error("cannot complete a repair of the data directory or the mirror; it is retried: %s", error)

    def queue_repair(self, repair: Callable[[], None]) -> None:
        """Add a step to `recover_state`."""
        self._pending_repairs.append(repair)

    def _run_repairs(self) -> list[Exception]:
        errors: list[Exception] = []
        for repair in list(self._pending_repairs):
            try:
                repair()
                self._pending_repairs.remove(repair)
            except (OSError, LedgerError) as error:
                errors.append(error)
        return errors

    def _queue_replays(self, run_ids: set[str]) -> None:
        for record in filter(None, map(self.ledger.read_record, sorted(run_ids))):
            self._update_replay(record)

    def handle_lost_file(self, kind: str, name: str) -> None:
        """Replay a corrupt result at once, because an upgrade or an erasure would make its loss final."""
        with suppress(LedgerError):  # The next export or full pass of the scrubber finds it again.
            if kind == self.storage.result_store.kind and (record := self.ledger.read_record(name)):
                self._update_replay(record, is_corrupt=True)

    def _update_replay(self, record: RunRecord, *, is_corrupt: bool = False) -> None:
        is_lost = record.has_result and (is_corrupt or not self.storage.has_result(record.run_id))
        if is_lost and not find_replay_obstacle(record):
            self.replays.add_run(record.run_id, record.request.get_partner(self.site))
        else:
            self.replays.remove_run(record.run_id)

    def poll_replay_requests(self) -> None:
        """Follow what the site's commands have done: found a result lost, or removed a run."""
        self._run_repairs()
        with suppress(LedgerError):  # The next export or start repeats the request.
            self._queue_replays(self.storage.pop_replay_requests())
        while removed_run_ids := list(filter(self.storage.is_removed, self.replays.list_due_runs())):
            for run_id in removed_run_ids:
                self.replays.remove_run(run_id)

    async def handle_message(
        self, context: RunContext, message: messages.RunMessage, server: str
    ) -> messages.SiteToServer:
        """Run the state machine on `message` and return the reply, authorized for `server`."""
        self.replays.extend_offer(run_id := context.participant.record.run_id)
        try:
            with self.state.open_transaction(partial(self._handle_change, is_pushed=True)) as transaction:
                return await self._create_reply(context, transaction, message, server)
        except RejectionError as error:
            rejection = messages.Rejected(error.kind, str(error))
        except (SignatureError, LedgerError) as error:
            rejection = messages.Rejected("unavailable", str(error))
        except DamagedDatasetError as error:
            _LOGGER.error("%s", error, extra={"run_id": run_id})
            rejection = messages.Rejected("unavailable", "the dataset is damaged and has to be prepared again")
        except OSError as error:
            _LOGGER.error("%s", error, extra={"run_id": run_id})
            rejection = messages.Rejected("unavailable", f"a disk operation failed: {error.strerror}")
        if isinstance(message, messages.Accept | messages.Finish):
            with suppress(OSError, LedgerError):  # The next start repeats it.
                await self.state.call_disk(self.state.discard_files_of_ended_run, run_id)
        return self.outbox.authorize_control_message(rejection)

    async def _create_reply(
        self, context: RunContext, transaction: Transaction, message: messages.RunMessage, server: str
    ) -> messages.SiteToServer:
        participant = context.participant
        if isinstance(message, messages.Step | messages.Accept):
            await self._check_round(participant.record, message)
        else:
            self.verifier.verify_record(message.record, self.site)
            if await self._is_removal_refused(message.record):  # A reply would confirm the removal.
                raise SignatureError("the certificate that has signed the run's removal is revoked")
        try:
            reply = await self._run_procedure(context, transaction, participant.handle_message(message))
        except RejectionError as error:
            if not is_column_refusal(rejection := messages.Rejected(error.kind, str(error))):
                raise
            return await self.outbox.authorize_message(rejection, server, participant.record)
        outgoing = await self._authorize_reply(reply, server, record := participant.record, transaction)
        if isinstance(message, messages.Accept | messages.Finish) and self.state.may_have_ended(record.run_id):
            await self.state.call_disk(self.state.discard_files_of_ended_run, record.run_id)
        if isinstance(message, messages.Step | messages.Accept):
            await self._check_round(record, message)
        elif isinstance(message, messages.Open) and get_step_output(reply):
            await self._check_parties(record, message.partner_serial_number)
        elif isinstance(message, messages.Finish):
            await self._check_parties(record, None)
        return outgoing

    async def _authorize_reply(
        self, reply: messages.RunReply, server: str, record: RunRecord, transaction: Transaction
    ) -> messages.SiteToServer:
        try:
            return await self.outbox.authorize_message(reply, server, record, transaction)
        except RejectionError as error:
            if not (isinstance(reply, messages.Opened) and reply.rejection):
                raise
            # The refusal of the filter may not leave, but the site still takes part in settling the outcome.
            reply = replace(reply, rejection=messages.Rejected(error.kind, str(error)))
        return await self.outbox.authorize_message(reply, server, record, transaction)

    async def _check_parties(self, record: RunRecord, serial_number: str | None) -> None:
        await self.permissions.check(get_parties_key(record), self.outbox.origins.check_parties, record)
        if serial_number:
            await self.permissions.check(("partner", serial_number), self.checks.check_partner, serial_number)

    async def _check_round(self, record: RunRecord, message: messages.Step | messages.Accept) -> None:
        await self._check_parties(record, message.partner_serial_number)
        if _is_inconclusive(record, message):
            # A refusal pauses a run with a commit, and cannot end one of which the partner holds a checkpoint.
            kind = "refused" if record.commits or message.position.round_index else "failed"
            await self.permissions.check(("verdict", record.run_id), self.checks.check_inconclusive_run, record, kind)

    async def _run_procedure(
        self, context: RunContext, transaction: Transaction, procedure: instructions.Procedure[messages.RunReply]
    ) -> Any:
        resume: Callable[[Any], instructions.Instruction] = procedure.send
        result = None
        while True:
            try:
                instruction = resume(result)
            except StopIteration as stop:
                return stop.value
            try:
                resume, result = procedure.send, await self._execute_instruction(context, transaction, instruction)
            except RejectionError as error:
                resume, result = procedure.throw, error

    async def _execute_instruction(
        self, context: RunContext, transaction: Transaction, instruction: instructions.Instruction
    ) -> Any:
        match instruction:
            case instructions.Compute(record, call):
                return await (await self._get_model(context, transaction, record)).compute_output(call)
            case instructions.StoreRecord(record):
                return await self._store_record(transaction, record)
            case instructions.WriteCheckpoint(run_id, checkpoint):
                return transaction.stage_entry(CheckpointEntry(run_id, checkpoint))
            case instructions.CheckRequest(record):
                context.inputs = None
                context.inputs = await self._check_request(transaction, record)
                return None
            case instructions.ListCheckpoints(run_id):
                return await self.state.list_checkpoints(run_id)
            case instructions.ReadCheckpoint(run_id, version):
                return await self.state.read_checkpoint(run_id, version)
            case instructions.WriteResult(record, checkpoint):
                return await self._write_result(context, transaction, record, checkpoint)
        raise TypeError(f"a site cannot execute {type(instruction).__name__}")

    async def _check_request(self, transaction: Transaction, record: RunRecord) -> RunInputs:
        permitted = self.permissions.get_results()
        inputs = await self.state.call_in_thread(self.checks.check_request, record)
        permitted[get_parties_key(record)] = None  # The check has included these two.
        permitted[get_arrays_key(record)] = inputs.dataset.shared_metacell_count
        if inputs.needs_admission_mark:
            transaction.stage_entry(AdmissionEntry(record.run_id))
        return inputs

    async def _get_model(self, context: RunContext, transaction: Transaction, record: RunRecord) -> RunModel:
        if context.model is None:
            inputs, context.inputs = context.inputs or await self._check_request(transaction, record), None
            context.model = self.create_model(inputs.dataset, record, inputs.selection)
        return context.model

    async def _write_result(
        self, context: RunContext, transaction: Transaction, record: RunRecord, checkpoint: instructions.Checkpoint
    ) -> None:
        state, run_id = self.state, record.run_id
        if await state.call_disk(self.storage.read_result, run_id, checkpoint.version) is None:
            model = await self._get_model(context, transaction, record)
            output = await model.compute_output(ComputeResult(checkpoint.state))
            content = create_result(checkpoint.version, output.arrays)
            await await_all(state.write_file(self.storage.result_store, run_id, content), transaction.commit())
        else:  # An earlier attempt may have written only the first copy.
            await state.call_disk(self.storage.result_store.repair_file, run_id)
        if record.has_result:  # A replay also restores whichever copy of the final checkpoint was lost.
            transaction.stage_entry(CheckpointEntry(run_id, checkpoint))
        self.replays.remove_run(run_id)

    async def _is_removal_refused(self, record: RunRecord) -> bool:
        return record.tombstone is not None and await self.state.call_disk(self.checks.is_removal_refused, record)

    async def _stage_record(self, transaction: Transaction, record: RunRecord) -> RunRecord:
        if await self._is_removal_refused(record):
            record = replace(record, tombstone=None, removed_at=0.0)
        side = record.request.get_side(self.site)
        return transaction.stage_record(advance_outcome(record, side, transaction.get_record))

    async def _store_record(self, transaction: Transaction, received: RunRecord) -> RunRecord:
        """A request and commits become durable with the reply. An outcome or an addition can lose against another."""
        await transaction.load_records([received.run_id])
        previous = transaction.get_record(received.run_id) or RunRecord(received.signed_request, 0.0)
        record = await self._stage_record(transaction, received)
        if _get_decisions(record) != _get_decisions(previous):
            await transaction.commit()
        return transaction.get_record(record.run_id) or record

    async def merge_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, messages.Cursor] | None = None
    ) -> list[RunRecord]:
        """Return the merged records. Their announcements carry none: bulk changes need the flow control of a pull."""
        with self.state.open_transaction(partial(self._handle_change, is_pushed=False)) as transaction:
            await transaction.load_records([record.run_id for record in records])
            for record in records:
                await self._stage_record(transaction, record)
            await transaction.commit()
            if peer_cursor is not None:
                self.ledger.advance_cursor(*peer_cursor)
            return [transaction.get_record(record.run_id) or record for record in records]

    def store_records(self, records: Sequence[RunRecord]) -> list[RunRecord]:
        """`merge_records` for any other thread."""
        return asyncio.run_coroutine_threadsafe(self.merge_records(records), self._loop).result()

    async def _handle_change(self, previous: RunRecord | None, record: RunRecord, *, is_pushed: bool) -> None:
        if _needs_announcement(previous, record, self.site):
            self.on_announcement(record.run_id, messages.RecordsChanged(record if is_pushed else None))
        is_decided = previous is None or _get_decisions(previous) != _get_decisions(record)
        if is_decided and (record.outcome_stage >= OutcomeStage.COPIED or record.signed_notices):
            await self.state.call_disk(self._update_files, record)
        if is_decided:
            self.on_record_change(record.run_id)

    def _update_files(self, record: RunRecord) -> None:
        self.storage.discard_obsolete_files(record)
        self._update_replay(record)


def _get_decisions(record: RunRecord) -> tuple[object, ...]:
    return record.outcome_stage, record.outcome, record.additions


def _is_inconclusive(record: RunRecord, message: messages.Step | messages.Accept) -> bool:
    """The reply to the `Accept` of round 0 is the first message with latent scores."""
    if isinstance(message, messages.Accept) and message.position.round_index == 0:
        return "is_inconclusive" in message.report.metrics
    if isinstance(message, messages.Accept) and not record.commits:
        record = replace(record, commits=message.commits)
    return record.is_inconclusive


def _needs_announcement(previous: RunRecord | None, record: RunRecord, site: str) -> bool:
    """Every announcement goes to three servers, so of the outcome's stages only the last is announced, once."""
    if previous is None:
        return True
    if previous.additions != record.additions:
        return previous.differs_beyond_deliveries(record)
    if previous.preferred_server != record.preferred_server:  # Otherwise each server could leave the run to another.
        return True
    is_changed = _get_decisions(previous) != _get_decisions(record)
    return is_changed and record.is_settled and (site == record.request.protein_site or previous.is_settled)
