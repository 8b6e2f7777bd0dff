"""Carries out the instructions of a site's state machines on its disk and datasets. It runs on worker threads."""

import logging
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from fedmatch.arrays import decode_arrays
from fedmatch.method.site.model import SiteModel
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import instructions, messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.participant import Participant
from fedmatch.protocol.records import RunRecord, advance_outcome
from fedmatch.site.daemon.computation import EncodedRound, create_model
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.ledger import Ledger, LedgerError
from fedmatch.storage.replication import RecordVerifier

_LOGGER = logging.getLogger(__name__)
_MAX_REPLAYS_PER_PARTNER = 4


@dataclass
class RunContext:
    """What a site holds in memory for one run."""

    participant: Participant
    model: SiteModel | None = None


@dataclass
class SiteHost:
    site: str
    ledger: Ledger
    storage: RunStorage
    registry: DatasetRegistry
    egress: Egress
    verifier: RecordVerifier
    on_announcement: Callable[[], None]
    """Called when a record gains what every server has to learn: a request, a command or an outcome."""
    cell_executor: Executor | None = None
    """Shared by the passes over cells of all runs, so that the first one to start ends first."""

    def __post_init__(self) -> None:
        result_run_ids = self.ledger.list_result_run_ids()
        for run_id in sorted(self.storage.recover_files() - result_run_ids):
            self._discard_files_of_ended_run(run_id)
        self._missing_results = self._read_partners(result_run_ids - self.storage.list_results())
        self._lock = threading.Lock()

    def _discard_files_of_ended_run(self, run_id: str) -> None:
        """Repeat a deletion that a crash interrupted, or that a pull on another thread made before a write ended."""
        if (record := self.ledger.read_record(run_id)) and not record.has_result:
            self.storage.discard_obsolete_files(record)

    def _read_partners(self, run_ids: set[str]) -> dict[str, str]:
        records = filter(None, map(self.ledger.read_record, sorted(run_ids)))
        return {record.run_id: record.request.get_partner(self.site) for record in records}

    def list_missing_results(self) -> tuple[str, ...]:
        """Return a few runs of each partner, so that an absent partner does not block the replays with the others."""
        run_ids: dict[str, list[str]] = {}
        with self._lock:
            with suppress(LedgerError):  # The next export or start repeats the request.
                self._missing_results |= self._read_partners(self.storage.pop_replay_requests())
            for run_id, partner in self._missing_results.items():
                group = run_ids.setdefault(partner, [])
                if len(group) < _MAX_REPLAYS_PER_PARTNER and not self.storage.is_removed(run_id):
                    group.append(run_id)
        return tuple(run_id for group in run_ids.values() for run_id in group)

    def handle_message(self, context: RunContext, message: messages.RunMessage, server: str) -> messages.SiteToServer:
        """Run the state machine on `message` and return the reply, released for `server`."""
        try:
            if not isinstance(message, messages.Step):
                self.verifier.verify_record(message.record, self.site)
            try:
                reply = self._run_procedure(context, context.participant.handle_message(message))
            finally:
                if isinstance(message, messages.Accept | messages.Finish):
                    self._discard_files_of_ended_run(context.participant.record.run_id)
            return self.egress.release_message(reply, server, context.participant.record)
        except RejectionError as error:
            rejection = messages.Rejected(error.kind, str(error))
        except (SignatureError, LedgerError) as error:
            rejection = messages.Rejected("unavailable", str(error))
        except OSError as error:
            _LOGGER.error("%s", error, extra={"run_id": context.participant.record.run_id})
            rejection = messages.Rejected("unavailable", f"a disk operation failed: {error.strerror}")
        return self.egress.release_message(rejection, server)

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
                return self.store_records([record])[0]
            case instructions.CheckRequest(record):
                return self._check_request(record)
            case instructions.StartRound(record, round_index, state):
                return EncodedRound(self._get_model(context, record), round_index, state)
            case instructions.ListCheckpoints(run_id):
                return self.storage.list_checkpoints(run_id)
            case instructions.ReadCheckpoint(run_id, version):
                return self.storage.read_checkpoint(run_id, version)
            case instructions.WriteCheckpoint(run_id, checkpoint):
                return self.storage.write_checkpoint(run_id, checkpoint)
            case instructions.WriteResult(record, checkpoint):
                return self._write_result(context, record, checkpoint)
        raise TypeError(f"a site cannot execute {type(instruction).__name__}")

    def _check_request(self, record: RunRecord) -> None:
        if self.storage.is_removed(record.run_id):
            raise RejectionError("failed", "the site's steward has removed the run")
        if not record.commits:
            try:
                self.verifier.verify_signed(record.signed_request, require_current=True)
            except SignatureError as error:
                raise RejectionError("refused", str(error)) from error
        self.registry.authorize_run(record.request)

    def _get_model(self, context: RunContext, record: RunRecord) -> SiteModel:
        if context.model is None:
            self._check_request(record)
            dataset = self.registry.authorize_run(record.request)
            context.model = create_model(dataset, record.request.spec, self.cell_executor)
        return context.model

    def _write_result(self, context: RunContext, record: RunRecord, checkpoint: instructions.Checkpoint) -> None:
        if self.storage.read_result(record.run_id, checkpoint.version) is None:
            arrays = self._get_model(context, record).compute_result(decode_arrays(checkpoint.state))
            self.storage.write_result(record.run_id, checkpoint.version, arrays)
        if record.has_result:  # A replay also restores whichever copy of the final checkpoint was lost.
            self.storage.write_checkpoint(record.run_id, checkpoint)
            self.storage.discard_obsolete_files(record)
        with self._lock:
            self._missing_results.pop(record.run_id, None)

    def store_records(
        self, records: Sequence[RunRecord], peer_cursor: tuple[str, messages.Cursor] | None = None
    ) -> list[RunRecord]:
        records = [advance_outcome(record, record.request.get_side(self.site)) for record in records]
        changes = self.ledger.store_records(records, peer_cursor)
        for previous, record in changes:
            if previous is None or _get_lifecycle_fields(previous) != _get_lifecycle_fields(record):
                self.storage.discard_obsolete_files(record)
                with self._lock:
                    if record.has_result and not self.storage.has_result(record.run_id):
                        self._missing_results[record.run_id] = record.request.get_partner(self.site)
                    else:
                        self._missing_results.pop(record.run_id, None)
                if _needs_announcement(previous, record, self.site):
                    self.on_announcement()
        return [record for _, record in changes]


def _get_lifecycle_fields(record: RunRecord) -> tuple[object, ...]:
    return record.outcome_stage, record.cancellation, record.tombstone, record.has_conflict


def _needs_announcement(previous: RunRecord | None, record: RunRecord, site: str) -> bool:
    """Every announcement makes every server pull, so of the outcome's stages only the last is announced, once."""
    if previous is None or _get_lifecycle_fields(previous)[1:] != _get_lifecycle_fields(record)[1:]:
        return True
    return record.is_settled and site == record.request.protein_site
