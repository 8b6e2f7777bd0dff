"""Carries out the instructions of one run's driver on the server's connections and ledger."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any

from msgspec.structs import replace
from prometheus_client import Counter

from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import instructions, messages
from fedmatch.protocol.driver import create_close_message, drive_run
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.protocol.spec import PARTNER_SIDES, Side
from fedmatch.replication.progress import Progress
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.runs import ActiveRun, RunTable, SiteReply
from fedmatch.transport.connection import Connection, MessageTooLargeError, RemoteError

_SITE_BYTES = Counter("fedmatch_site_array_bytes", "Bytes of score blocks and summaries received from sites.")


class DriverHost:
    """One attempt at a run. It ends when either connection does, so a restarted site always sees a new `Open`."""

    def __init__(
        self,
        run: ActiveRun,
        connections: dict[Side, Connection],
        runs: RunTable,
        verifier: RecordVerifier,
        solve_round: Callable[[messages.Solve], Awaitable[messages.Solved]],
        check_quorum: Callable[[Mapping[str, messages.Opened]], None],
    ) -> None:
        self._run, self._connections, self._check_quorum = run, connections, check_quorum
        self._runs, self._verifier, self._solve_round = runs, verifier, solve_round
        self._opened: dict[str, messages.Opened] = {}
        self._received_round_count = 0
        self._deferred_record: RunRecord | None = None

    async def drive_run(self) -> None:
        procedure, result = drive_run(self._run.record, is_blocking=self._run.is_open_blocking), None
        resume: Callable[[Any], instructions.Instruction] = procedure.send
        close = messages.Close(self._run.record.run_id)
        try:
            while True:
                instruction = resume(result)
                try:
                    resume, result = procedure.send, await self._execute_instruction(instruction)
                except RejectionError as error:
                    resume, result = procedure.throw, error
        except StopIteration:
            return
        except RejectionError as error:
            if error.kind == "busy":  # A site that has opened the run is busy for another reason than its capacity.
                self._run.is_open_blocking = len(self._opened) < len(self._connections)
            close = create_close_message(self._run.record, error)
            raise
        finally:
            for connection in self._connections.values():
                connection.notify(close)

    async def _execute_instruction(self, instruction: instructions.Instruction) -> Any:
        match instruction:
            case instructions.CallSites(requests):
                request_time = time.monotonic()
                calls = {side: self._call_site(side, request) for side, request in requests.items()}
                try:
                    replies = {side: await self._receive_reply(side, call) for side, call in calls.items()}
                finally:
                    for call in calls.values():
                        call.cancel()
                for side, request in requests.items():
                    site, reply = self._connections[side].peer.name, replies[side]
                    self._note_site_copy(site, request, reply)
                    if isinstance(reply, messages.Merged):
                        self._run.outcome_replies[site] = SiteReply(request_time, reply)
                self._note_opened_sites(replies)
                return replies
            case instructions.CallShard(message):
                return await self._solve_round(message)
            case instructions.StartStore(record):
                if len(record.commits) > max(len(self._run.record.commits), self._received_round_count):
                    self._run.own_round_count = len(record.commits)
                self._deferred_record = record
                self._runs.defer_write(record)
                return None
            case instructions.StoreRecord(record):
                if record is self._deferred_record and merge_records(stored := self._run.record, record) == stored:
                    return stored
                return await self._runs.store_record(record)
            case instructions.ReadClock():
                return time.time()
        raise TypeError(f"a server cannot execute {type(instruction).__name__}")

    def _note_site_copy(self, site: str, request: messages.RunMessage, reply: messages.RunReply) -> None:
        if isinstance(request, messages.Accept) and isinstance(reply, messages.Accepted):
            self._runs.note_site_progress(site, request.position.run_id, Progress(request.position.round_index))
        elif isinstance(request, messages.Finish) and isinstance(reply, messages.Finished):
            self._runs.note_site_copy(site, request.record)

    def _note_opened_sites(self, replies: Mapping[Side, messages.RunReply]) -> None:
        """The driver computes and decides from the merge of both `Opened` records, so they must be a read quorum."""
        for side, reply in replies.items():
            if isinstance(reply, messages.Opened):
                self._opened[self._connections[side].peer.name] = reply
                if len(self._opened) == len(self._connections):
                    self._run.queue_reason = None
                    self._check_quorum(self._opened)

    def _call_site(self, side: Side, request: messages.RunMessage) -> asyncio.Future[messages.RunReply]:
        connection = self._connections[side]
        if isinstance(request, messages.Open) and request.is_blocking:
            self._run.queue_reason = f"waiting for capacity at site {connection.peer.name}"
        if isinstance(request, messages.Open | messages.Step | messages.Accept):
            partner = self._connections[PARTNER_SIDES[side]]
            request = replace(request, partner_serial_number=f"{partner.peer_serial_number:x}")
        return asyncio.ensure_future(connection.call(request, self._run.rank))

    async def _receive_reply(self, side: Side, call: asyncio.Future[messages.RunReply]) -> messages.RunReply:
        try:
            match reply := await call:
                case messages.Opened(record=record) | messages.Merged(record=record):
                    self._verifier.verify_record(record, self._connections[side].peer.name)
                    self._received_round_count = max(self._received_round_count, len(record.commits))
                    self._runs.note_site_copy(self._connections[side].peer.name, record)
                case messages.StepOutput(arrays=arrays) | messages.Accepted(next_output=messages.StepOutput(_, arrays)):
                    self._run.is_computing = True
                    _SITE_BYTES.inc(len(arrays))
        except MessageTooLargeError as error:
            self._run.is_open_blocking = True  # The reply to a blocking `Open` has no arrays, so the run can fail.
            return messages.Rejected("failed", messages.describe_oversized_round(error))
        except RemoteError as error:
            return messages.Rejected("unavailable", f"internal error {error.type_name}; see the site's log")
        except SignatureError as error:
            return messages.Rejected("unavailable", str(error))
        return reply
