"""Carries out the instructions of a site's state machines on its disk and datasets. It runs on worker threads."""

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
from fedmatch.protocol.records import RunRecord, advance_outcome
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.replication.ledger import Ledger, LedgerError
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.computation import RunModel
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.replays import ReplayQueue
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.replays import find_replay_obstacle
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.timer import OperationTimer

_LOGGER = logging.getLogger(__name__)


@dataclass
class RunContext:
    """What a site holds in memory for one run."""

    participant: Participant
    model: RunModel | None = None


@dataclass
class SiteHost:
    site: str
    ledger: Ledger
    storage: RunStorage
    registry: DatasetRegistry
    egress: Egress
    verifier: RecordVerifier
    on_announcement: Callable[[str, messages.RecordsChanged], None]
    """Called with a run that gains what all its servers have to learn: a request, an addition or an outcome."""
    create_model: Callable[[PreparedDataset, RunRecord, Selection | None], RunModel]
    selections: SelectionResolver | None = None
    """Needed only for runs with a filter."""
    replays: ReplayQueue = field(default_factory=ReplayQueue)
    disk_timer: OperationTimer = field(default_factory=OperationTimer)
    _failed_repairs: list[Callable[[], None]] = field(default_factory=list)

    def __post_init__(self) -> None:
        result_run_ids = self.ledger.list_result_run_ids()
        self.storage.recover_files()
        for run_id in sorted(self.storage.list_run_ids() - result_run_ids):
            self.run_repair(partial(self._discard_files_of_ended_run, run_id))
        self._queue_replays(result_run_ids - self.storage.list_results())

    def run_repair(self, repair: Callable[[], None]) -> None:
        """Run a repair of the start. If a disk is full or read-only, the site serves anyway and retries it."""
        try:
            repair()
        except OSError as error:
            _LOGGER.error("cannot complete a repair of the data directory or the mirror; it is retried: %s", error)
            self._failed_repairs.append(repair)

    def _retry_repairs(self) -> None:
        for repair in list(self._failed_repairs):
            with suppress(OSError, LedgerError):
                repair()
                self._failed_repairs.remove(repair)

    def _discard_files_of_ended_run(self, run_id: str) -> None:
        """Repeat a deletion that a crash interrupted, or that a pull on another thread made before a write ended."""
        if (record := self.ledger.read_record(run_id)) and not record.has_result:
            self.storage.discard_obsolete_files(record)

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
        self._retry_repairs()
        with suppress(LedgerError):  # The next export or start repeats the request.
            self._queue_replays(self.storage.pop_replay_requests())
        while removed_run_ids := list(filter(self.storage.is_removed, self.replays.list_due_runs())):
            for run_id in removed_run_ids:
                self.replays.remove_run(run_id)

    def handle_message(self, context: RunContext, message: messages.RunMessage, server: str) -> messages.SiteToServer:
        """Run the state machine on `message` and return the reply, authorized for `server`."""
        self.replays.extend_offer(context.participant.record.run_id)
        try:
            if not isinstance(message, messages.Step | messages.Accept):
                self.verifier.verify_record(message.record, self.site)
                if self._is_removal_refused(message.record):  # A reply would confirm the removal.
                    raise SignatureError("the certificate that has signed the run's removal is revoked")
            if isinstance(message, messages.Step | messages.Accept):
                self._check_researcher(context.participant.record)
                self._check_verdict(context.participant.record, message)
                if message.partner_serial_number and self.verifier.is_revoked(int(message.partner_serial_number, 16)):
                    raise RejectionError("unavailable", "the certificate of its partner is revoked")
            try:
                reply = self._run_procedure(context, context.participant.handle_message(message))
            finally:
                if isinstance(message, messages.Accept | messages.Finish):
                    with self.disk_timer.track_operation():
                        self._discard_files_of_ended_run(context.participant.record.run_id)
            with self.disk_timer.track_operation():
                has_arrays = isinstance(reply, messages.Opened) and reply.next_output is not None
                if has_arrays or not isinstance(message, messages.Open | messages.Merge):
                    self._check_not_removed(context.participant.record.run_id)
                return self.egress.authorize_message(reply, server, context.participant.record)
        except RejectionError as error:
            rejection = messages.Rejected(error.kind, str(error))
        except (SignatureError, LedgerError) as error:
            rejection = messages.Rejected("unavailable", str(error))
        except DamagedDatasetError as error:
            _LOGGER.error("%s", error, extra={"run_id": context.participant.record.run_id})
            rejection = messages.Rejected("unavailable", "the dataset is damaged and has to be prepared again")
        except OSError as error:
            _LOGGER.error("%s", error, extra={"run_id": context.participant.record.run_id})
            rejection = messages.Rejected("unavailable", f"a disk operation failed: {error.strerror}")
        return self.egress.authorize_message(rejection, server)

    def _run_procedure(self, context: RunContext, procedure: instructions.Procedure[messages.RunReply]) -> Any:
        resume: Callable[[Any], instructions.Instruction] = procedure.send
        result = None
        try:
            while True:
                instruction = resume(result)
                try:
                    resume, result = procedure.send, self._execute_instruction(context, instruction)
                except RejectionError as error:
                    resume, result = procedure.throw, error
        except StopIteration as stop:
            return stop.value

    def _execute_instruction(self, context: RunContext, instruction: instructions.Instruction) -> Any:
        match instruction:
            case instructions.StoreRecord(record):
                return self.store_records([record], is_pushed=True)[0]
            case instructions.CheckRequest(record):
                return self._check_request(record)
            case instructions.Compute(record, call):
                return self._get_model(context, record).execute_call(call)
            case instructions.WriteResult(record, checkpoint):
                return self._write_result(context, record, checkpoint)
        with self.disk_timer.track_operation():
            match instruction:
                case instructions.ListCheckpoints(run_id):
                    return self.storage.list_checkpoints(run_id)
                case instructions.ReadCheckpoint(run_id, version):
                    return self.storage.read_checkpoint(run_id, version)
                case instructions.WriteCheckpoint(run_id, checkpoint):
                    return self.storage.write_checkpoint(run_id, checkpoint)
        raise TypeError(f"a site cannot execute {type(instruction).__name__}")

    def _check_not_removed(self, run_id: str) -> None:
        if self.storage.is_removed(run_id):
            self.storage.delete_run_files(run_id)  # The steward's command has missed a write that overlapped it.
            raise RejectionError("failed", "the site's steward has removed the run")

    def _check_request(self, record: RunRecord) -> None:
        algorithm_version = record.request.spec.algorithm_version
        if algorithm_version < ALGORITHM_VERSION:
            raise RejectionError("failed", messages.describe_outdated_run(algorithm_version))
        if algorithm_version > ALGORITHM_VERSION:
            raise RejectionError("unavailable", messages.describe_upgrade(f"site {self.site}"))
        if record.notice_text:
            raise RejectionError("failed", record.notice_text)
        self._check_not_removed(record.run_id)
        self._check_researcher(record)
        self.registry.authorize_run(record.request)
        if record.is_new:
            self._admit_run(record)
        self._get_selection(record)

    def _check_researcher(self, record: RunRecord) -> None:
        """A revocation ends an unfinished run. A replay goes on: it restores a site's result from the same messages."""
        if record.has_result:
            return
        try:
            self.verifier.verify_researcher(record)
        except SignatureError as error:
            has_started = record.commits or self.storage.list_checkpoints(record.run_id)
            raise RejectionError("failed" if has_started else "refused", str(error)) from error

    def _check_verdict(self, record: RunRecord, message: messages.Step | messages.Accept) -> None:
        """The reply to the `Accept` of round 0 is the first message with latent scores."""
        if isinstance(message, messages.Accept) and message.position.round_index == 0:
            metrics = message.report.metrics
        else:
            commits = record.commits or (message.commits if isinstance(message, messages.Accept) else ())
            metrics = commits[0].report.metrics if commits else {}
        if "is_inconclusive" in metrics and not self.registry.accepts_inconclusive_run(record.request):
            # A refusal pauses a run with a commit, and cannot end one of which the partner holds a checkpoint.
            raise RejectionError(
                "refused" if record.commits or message.position.round_index else "failed",
                "the quality check of round 0 is inconclusive, and the policy lacks accept_inconclusive = true. "
                "Without --accept-inconclusive, the run reports the cause",
            )

    def _is_removal_refused(self, record: RunRecord) -> bool:
        return self.verifier.has_revoked_tombstone(record) and self.storage.has_result(record.run_id)

    def _admit_run(self, record: RunRecord) -> None:
        """Check a new run once. After this site has computed for it, a refusal could no longer end it."""
        request = record.request
        if not self.storage.is_admitted(record.run_id):
            self.registry.check_not_superseded(request)
            if cell_filter := request.spec.get_filter(request.get_side(self.site)):
                assert self.selections is not None
                is_cell_column = self.registry.get_rules(request).is_cell_column(cell_filter.column)
                mask = self.selections.check_filter(
                    self.registry.find_registration(request), cell_filter, is_cell_column
                )
                with self.disk_timer.track_operation():
                    self.storage.write_metacell_mask(record.run_id, mask)
        with self.disk_timer.track_operation():
            self.storage.mark_admitted(record.run_id)
            self._discard_files_of_ended_run(record.run_id)

    def _get_selection(self, record: RunRecord) -> Selection | None:
        if (cell_filter := record.request.spec.get_filter(record.request.get_side(self.site))) is None:
            return None
        assert self.selections is not None
        is_cell_column = self.registry.get_rules(record.request).is_cell_column(cell_filter.column)
        cells, first_metacells = self.selections.resolve_filter(
            self.registry.find_registration(record.request), cell_filter, is_cell_column
        )
        metacells = self.storage.read_metacell_mask(record.run_id)
        return Selection(cells, first_metacells if metacells is None else metacells)

    def _get_model(self, context: RunContext, record: RunRecord) -> RunModel:
        if context.model is None:
            self._check_request(record)
            dataset = self.registry.authorize_run(record.request)
            context.model = self.create_model(dataset, record, self._get_selection(record))
        return context.model

    def _write_result(self, context: RunContext, record: RunRecord, checkpoint: instructions.Checkpoint) -> None:
        result = None
        if self.storage.read_result(record.run_id, checkpoint.version) is None:
            result = self._get_model(context, record).execute_call(ComputeResult(checkpoint.state)).arrays
        with self.disk_timer.track_operation():
            if result is not None:
                self.storage.write_result(record.run_id, checkpoint.version, result)
            else:  # An earlier attempt may have written only the first copy.
                self.storage.result_store.repair_file(record.run_id)
            if record.has_result:  # A replay also restores whichever copy of the final checkpoint was lost.
                self.storage.write_checkpoint(record.run_id, checkpoint)
                self.storage.discard_obsolete_files(record)
        self.replays.remove_run(record.run_id)

    def store_records(
        self,
        records: Sequence[RunRecord],
        peer_cursor: tuple[str, messages.Cursor] | None = None,
        *,
        is_pushed: bool = False,
    ) -> list[RunRecord]:
        """With `is_pushed`, an announcement carries its record. Bulk changes need the flow control of a pull."""
        with self.disk_timer.track_operation():
            records = [
                replace(record, tombstone=None, removed_at=0.0) if self._is_removal_refused(record) else record
                for record in records
            ]
            records = [
                advance_outcome(record, record.request.get_side(self.site), self.ledger.read_record)
                for record in records
            ]
            changes = self.ledger.store_records(records, peer_cursor)
        for previous, record in changes:
            if previous is None or _get_lifecycle_fields(previous) != _get_lifecycle_fields(record):
                self._apply_change(previous, record, is_pushed)
        return [record for _, record in changes]

    def _apply_change(self, previous: RunRecord | None, record: RunRecord, is_pushed: bool) -> None:
        if _needs_announcement(previous, record, self.site):
            self.on_announcement(record.run_id, messages.RecordsChanged(record if is_pushed else None))
        with self.disk_timer.track_operation():
            self.storage.discard_obsolete_files(record)
            self._update_replay(record)


def _get_lifecycle_fields(record: RunRecord) -> tuple[object, ...]:
    return record.outcome_stage, record.outcome, record.additions, record.preferred_server


def _needs_announcement(previous: RunRecord | None, record: RunRecord, site: str) -> bool:
    """Every announcement goes to three servers, so of the outcome's stages only the last is announced, once."""
    if previous is None or previous.additions != record.additions:
        return True
    if previous.preferred_server != record.preferred_server:  # Otherwise each server could leave the run to another.
        return True
    return record.is_settled and (site == record.request.protein_site or previous.is_settled)
