"""Runs an unmodified site, server or shard and writes what it sends and receives to standard output.

    python -m tests.faults.recorder [--payloads FILE] site serve --directory NODE_DIRECTORY >> RECORD.jsonl

The record holds digests and shapes. `--payloads` also appends every sent message in full to FILE, after
its length in 4 bytes.
"""

import itertools
import os
import shutil
import sqlite3
import sys
import tempfile
from contextlib import closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
from aiohttp import web

from fedmatch.arrays import decode_arrays
from fedmatch.cli.main import main as run_fedmatch
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import RunCommand, RunRecord, merge_records
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.spec import RoundReport
from fedmatch.releases.kinds import KINDS
from fedmatch.replication.ledger import LEDGER_FILE_NAME, Ledger, LedgerError
from fedmatch.site.state.log_segments import (
    AuditLineEntry,
    CheckpointEntry,
    LogSegments,
    RecordEntry,
    merge_entries,
)
from fedmatch.site.storage.records import needs_mirror
from fedmatch.storage.files import create_directory, write_file
from fedmatch.transport.config import load_node_config
from fedmatch.transport.connection import Connection
from fedmatch.transport.membership import MembershipStore
from tests.faults.flushes import FlushTracker, LogTracker
from tests.faults.network import use_relays
from tests.faults.record import RecordWriter, compute_short_digest, shorten_digest

MARKER_FILE_NAME = "last-recorded-process"
"""Names the last process that used a data directory. Whoever damages or replaces the directory's files deletes it."""
_RECORDED_FIELDS = {
    "run", "records", "audit_id", "version", "reason", "shapes", "task", "task_digest", "is_atlas_release",
}  # fmt: skip
"""A message without any of them is not recorded."""
_MIN_IDENTIFIER_COUNT = 128
"""More than the rows of a table of populations, whose shares can all differ."""
ATLAS_AUDIT_KINDS = {"AtlasSummary": ("alignment",), "Populations": ("populations", "profiles", "metacells")}
"""For each message with a release of an atlas, the kinds that its audit entry can have."""


def describe_record(record):
    description = {"run": record.run_id, "rounds": len(record.commits)}
    if record.commits:
        description["version"] = shorten_digest(record.commits[-1].version)
    if record.cancellation is not None:
        description["is_cancel_requested"] = True
    if record.tombstone is not None:
        description["is_remove_requested"] = True
    if record.outcome is not None:
        description |= {"outcome": record.outcome.state, "is_settled": record.is_settled}
    return description


def describe_commits(accept):
    """Describe the record that an `Accept` implies. Without new commits, it ends with the parent version."""
    position = accept.position
    description = {"run": position.run_id, "rounds": position.round_index}
    if position.round_index:
        version = accept.commits[-1].version if accept.commits else position.parent_version
        description["version"] = shorten_digest(version)
    return description


def list_requests(record):
    """Return the researcher's requests that `record` holds."""
    signed = (
        {"submit": record.signed_request, "cancel": record.cancellation, "remove": record.tombstone} if record else {}
    )
    return [action for action, request in signed.items() if request is not None]


def has_identifier_column(array):
    """Whether a long column holds distinct non-negative values, as indices do and no score, mean or mass does."""
    if array.ndim == 0 or len(array) < _MIN_IDENTIFIER_COUNT or not array.size:
        return False
    columns = array.reshape(len(array), -1)
    return any(len(np.unique(column)) == len(column) for column in columns[:, columns.min(axis=0) >= 0].T)


def describe_message(message, include_shapes):
    """Yield the fields of `message`, and then those of each message nested in it, with digests in place of arrays."""
    fields, nested = {"type": type(message).__name__}, []
    if isinstance(message, messages.Release):
        request = decode_release_request(message.signed_release)
        yield fields | {"run": request.run_id, "audit_id": request.kind}
        return
    if isinstance(message, messages.ComputeAtlasSummary | messages.ComputePopulations | messages.Populations):
        yield fields | {"is_atlas_release": True}  # The populations are encrypted.
        return
    if isinstance(message, messages.Membership):
        return  # Its signature is no array, and `record_membership` records its use.
    if isinstance(message, messages.Catalog):
        fields["audit_id"] = compute_short_digest(msgspec.msgpack.encode(message))
    if isinstance(message, messages.Accept):
        fields["records"] = [describe_commits(message)]
    for name, value in msgspec.structs.asdict(message).items():
        match value:
            case messages.Position(run_id, round_index, parent_version, step_index):
                fields.update(run=run_id, round=round_index, step=step_index, parent=shorten_digest(parent_version))
            case messages.Message():
                nested.append(value)
            case RunRecord() | (RunRecord(), *_):
                fields["records"] = list(map(describe_record, value if isinstance(value, tuple) else [value]))
            case (messages.DatasetInfo(), *_):
                fields["datasets"] = {shorten_digest(i.digest): [i.cell_count, i.metacell_count] for i in value}
            case RoundReport():
                fields[name] = compute_short_digest(msgspec.msgpack.encode(value))
            case bytes() | memoryview() if len(value):
                fields[name] = compute_short_digest(value)
                if include_shapes:
                    arrays = decode_arrays(value)
                    fields["shapes"] = [(array.dtype.str, array.shape) for array in arrays.values()]
                    if arrays and fields["type"] not in ATLAS_AUDIT_KINDS:
                        fields["audit_id"] = fields[name]
                    if names := [key for key, array in arrays.items() if has_identifier_column(array)]:
                        fields["identifiers"] = names
            case {"protein": bytes(), "rna": bytes()}:
                fields[name] = {side: compute_short_digest(data) for side, data in value.items()}
            case str():
                fields[name] = shorten_digest(value) if name.endswith(("version", "digest")) else value
            case True:
                fields[name] = value
    yield fields
    for value in nested:
        yield from describe_message(value, include_shapes)


def get_audit_id(kind, digest):
    """Return what identifies an audit entry within its run. A release is encrypted, so its kind stands for it."""
    return kind if kind in KINDS else shorten_digest(digest)


def describe_entry(entry):
    """Return what identifies an entry of a site's log."""
    match entry:
        case AuditLineEntry(_, line):
            fields = msgspec.json.decode(line)
            return "audit", fields["server"], fields["run_id"], get_audit_id(fields["kind"], fields["digest"])
        case CheckpointEntry(run_id, checkpoint):
            return "checkpoint", run_id, checkpoint.version
    return compute_short_digest(msgspec.msgpack.encode(entry))


class Recorder:
    def __init__(self, directory, payload_file):
        identity, config = read_identity(directory), load_node_config(directory)
        data_directory = directory / config.data_directory
        self.role, self._is_site, self._payload_file = identity.role, identity.role == "site", payload_file
        self._call_ids = itertools.count(1)
        self._synchronous_level, self._flushes, self._log = None, FlushTracker(), LogTracker(describe_entry)
        disk_fields = _read_disk(data_directory, directory / (config.mirror_directory or "mirror"))
        self.writer = RecordWriter(
            identity.name, identity.role, deadline_seconds=config.round_deadline_seconds, **disk_fields
        )
        with suppress(OSError):  # The disk may be full.
            create_directory(data_directory)
            write_file(data_directory / MARKER_FILE_NAME, self.writer.process_id.encode())

    def record_message(self, event, connection, message, call_id=None):
        if message is None:
            return
        if self._payload_file and event == "send":
            payload = msgspec.msgpack.encode(message)
            self._payload_file.write(len(payload).to_bytes(4, "little") + payload)
        is_last_page = isinstance(message, messages.Page) and message.is_last and message.has_all_records
        if is_last_page and message.has_withdrawals and event == "receive" and not self._is_site:
            self.writer.write_event("withdrawals-pull", site=connection.peer.name)
        for fields in describe_message(message, self._is_site and event == "send"):
            if fields["type"] == "Accepted" and event == "send":
                key = "checkpoint", message.position.run_id, message.version
                fields["is_durable"] = self._log.count_durable_copies(key) == 2
                self._log.forget_entry(key)
            if self._is_site and event == "send" and "audit_id" in fields:
                key = "audit", connection.peer.name, fields.get("run"), fields["audit_id"]
                fields["audit_copies"] = self._log.count_durable_copies(key)
            if fields.keys() & _RECORDED_FIELDS:
                self.writer.write_event(event, peer=connection.peer.name, call=call_id, **fields)

    async def record_confirmation(self, request, response):
        """Record a reply that confirms a researcher's request, in order with this server's other events."""
        if request.path != api.API_PATH or response.status != 200:
            return
        message = msgspec.msgpack.decode(await request.read(), type=api.Request)
        if isinstance(message, api.SubmitRun | api.CommandRun):
            action = "submit"
            if isinstance(message, api.CommandRun):
                action = msgspec.msgpack.decode(message.signed_command.body, type=RunCommand).action
            status = msgspec.msgpack.decode(response.body, type=api.RunStatus)
            self.writer.write_event("confirm", action=action, run=status.run_id, state=status.state)

    def _record_file_confirmation(self, request, reply):
        """Record a reply that says that a result or a release is stored."""
        if isinstance(reply, messages.Finished):
            name = f"results/{request.record.run_id}"
        elif isinstance(reply, messages.ReleaseStored):
            release = decode_release_request(request.signed_release)
            name = f"releases/{release.run_id}/{release.digest}"
        else:
            return
        self.writer.write_event(
            "file-confirmation", name=name, unflushed_copies=self._flushes.list_unflushed_copies(name)
        )

    def flush_file(self, flush, descriptor):
        self._log.flush_file(flush, descriptor, path := Path(f"/proc/self/fd/{descriptor}").readlink())
        self._flushes.note_flush(path)

    def _record_requests(self, previous, record):
        for action in set(list_requests(record)) - set(list_requests(previous)):
            self.writer.write_event("store-request", action=action, run=record.run_id, sites=record.request.sites)

    def _install_log_wrappers(self):
        """A site's record counts as stored once its process shows it to others, which must follow the flushes."""
        from fedmatch.site.daemon.site_state import SiteState

        def read_indexed_record(state, run_id):
            with suppress(LedgerError):
                return state.records.index.read_record(run_id)

        def record_publication(state, entries):
            for entry in (entry for entry in entries if isinstance(entry, RecordEntry)):
                previous = state.records.recent_records.get(entry.run_id) or read_indexed_record(state, entry.run_id)
                record = merge_records(previous, entry.record)
                # With a full mirror, a site still stores a removal, and the commits of an unfinished run.
                expected_count = 2 if needs_mirror(previous, record) else 1
                if (copy_count := self._log.count_durable_copies(describe_entry(entry))) < expected_count:
                    self.writer.write_event("unflushed-record", run=entry.run_id, copy_count=copy_count)
                self._record_requests(previous, entry.record)
            publish_entries(state, entries)

        def record_recovery(state):
            recover_log(state)
            for record in state.records.recent_records.values():
                self._record_requests(None, record)

        publish_entries, SiteState._publish_entries = SiteState._publish_entries, record_publication
        recover_log, SiteState._recover_log = SiteState._recover_log, record_recovery
        os.pwrite = partial(self._log.write_at_offset, os.pwrite)
        os.fsync, os.fdatasync = (partial(self.flush_file, flush) for flush in (os.fsync, os.fdatasync))

    def record_synchronous_level(self, database):
        """SQLite flushes outside Python, so this records the setting with which it commits, whenever that changes."""
        (level,) = database.execute("PRAGMA synchronous").fetchone()
        if level != self._synchronous_level:
            self._synchronous_level = level
            self.writer.write_event("ledger-setting", synchronous=level)

    def _install_transfer_wrappers(self):
        """Record the records that one server copies from another, which pass over HTTPS and not a `Connection`."""
        from fedmatch.server.transfers import MembershipApi

        read_records, fetch_records = MembershipApi._read_records, MembershipApi._fetch_records

        def record_transfer(event, peer, moved):
            if records := list(map(describe_record, moved.page.records)):
                self.writer.write_event(event, peer=peer, call=None, type="MovedRecords", records=records)
            return moved

        async def record_read(membership_api, target, request):
            return record_transfer("send", target, await read_records(membership_api, target, request))

        def record_fetch(membership_api, request, known_sites):
            return record_transfer("receive", request.source, fetch_records(membership_api, request, known_sites))

        MembershipApi._read_records, MembershipApi._fetch_records = record_read, record_fetch

    def install_wrappers(self):
        if self.role == "server":
            self._install_transfer_wrappers()
        elif self._is_site:
            sys.addaudithook(self._flushes.handle_audit_event)
            self._install_log_wrappers()
        call, notify, serve = Connection.call, Connection.notify, Connection.serve

        async def record_call(connection, message, rank=0):
            call_id = next(self._call_ids)
            self.record_message("send", connection, message, call_id)
            reply = await call(connection, message, rank)
            self.record_message("receive", connection, reply, call_id)
            return reply

        def record_notify(connection, message):
            self.record_message("send", connection, message)
            notify(connection, message)

        async def record_serve(connection, handle):
            async def record_handle(connection, message):
                call_id = next(self._call_ids)
                self.record_message("receive", connection, message, call_id)
                reply = await handle(connection, message)
                self._record_file_confirmation(message, reply)
                self.record_message("send", connection, reply, call_id)
                return reply

            self.writer.write_event("connect", peer=connection.peer.name)
            try:
                await serve(connection, record_handle)
            finally:
                self.writer.write_event("disconnect", peer=connection.peer.name)

        @contextmanager
        def record_transaction(ledger):
            with open_transaction(ledger) as database:
                yield database
                if database.in_transaction:
                    self.record_synchronous_level(database)

        def record_store(ledger, *arguments):
            changes = store_records(ledger, *arguments)
            if not self._is_site:
                self.writer.write_event("store", rounds={record.run_id: len(record.commits) for _, record in changes})
            for previous, record in changes:
                self._record_requests(previous, record)
            return changes

        def record_membership(store, membership):
            names = {name: list(getattr(membership, name)) for name in ("servers", "previous_servers", "lost_servers")}
            self.writer.write_event("membership", version=membership.version, **names)
            set_membership(store, membership)

        def create_application(application, *arguments, **options):
            initialize_application(application, *arguments, **options)
            application.on_response_prepare.append(self.record_confirmation)

        initialize_application, web.Application.__init__ = web.Application.__init__, create_application
        set_membership, MembershipStore._set_membership = MembershipStore._set_membership, record_membership
        store_records, Ledger.store_records = Ledger.store_records, record_store
        open_transaction, Ledger._open_transaction = Ledger._open_transaction, record_transaction
        Connection.call, Connection.notify, Connection.serve = record_call, record_notify, record_serve


def _read_disk(data_directory, mirror_directory):
    """Return the previous process on this disk and the records that it left, or nothing if the disk was changed.

    The ledger is read from a copy, so that the node itself recovers the original. An unreadable ledger on an unchanged
    disk counts as empty, which is a violation if the previous process announced any record.
    """
    with suppress(OSError), tempfile.TemporaryDirectory() as copy_directory:
        previous_process_id = (data_directory / MARKER_FILE_NAME).read_text()
        for name in (LEDGER_FILE_NAME, f"{LEDGER_FILE_NAME}-wal"):
            with suppress(FileNotFoundError):
                shutil.copy(data_directory / name, copy_directory)
        records, path = [], Path(copy_directory, LEDGER_FILE_NAME)
        with (
            suppress(LedgerError, sqlite3.Error),
            closing(Ledger(path.parent, is_owner=False)) as ledger,
            closing(sqlite3.connect(path)) as database,  # The ledger's own list omits removed runs.
        ):
            records = [
                ledger.read_record(run_id) for (run_id,) in database.execute("SELECT run_id FROM runs").fetchall()
            ]
        log = LogSegments(SimpleNamespace(data_directory=data_directory, mirror_directory=mirror_directory))
        records += log.read_records().values()  # A fault may have damaged one copy of a site's log.
        records = merge_entries(RecordEntry(record.run_id, record) for record in records).values()
        return {"previous_process_id": previous_process_id, "records": list(map(describe_record, records))}
    return {}


def main(install_hooks=lambda directory, role, writer: None):
    payload_file = None
    if sys.argv[1] == "--payloads":
        payload_file = Path(sys.argv[2]).open("ab", buffering=0)  # noqa: SIM115 (open until the process ends)
        del sys.argv[1:3]
    directory = Path(sys.argv[sys.argv.index("--directory") + 1])
    recorder = Recorder(directory, payload_file)
    recorder.install_wrappers()
    use_relays(directory)
    install_hooks(directory, recorder.role, recorder.writer)
    run_fedmatch()


if __name__ == "__main__":
    main()
