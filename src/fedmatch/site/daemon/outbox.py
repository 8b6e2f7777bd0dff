"""The only way out of a serving site: authorize, append to the log, wait until it is durable, authorize again, send."""

from collections.abc import Hashable
from contextlib import nullcontext
from pathlib import Path

from fedmatch.protocol import messages
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.releases import ReleaseRequest
from fedmatch.site.daemon.origins import OriginChecks, get_origin
from fedmatch.site.daemon.site_state import Transaction
from fedmatch.site.governance.audit import AuditEntry
from fedmatch.site.governance.egress import (
    Egress,
    OutgoingMessage,
    check_control_message,
    get_rejection,
    get_step_output,
)
from fedmatch.site.governance.message_rules import get_message_rule, is_column_refusal
from fedmatch.site.state.log_segments import AuditLineEntry
from fedmatch.site.storage.segments import encode_line

_BLOCKING_KINDS = "release", "alignment", "populations"
"""The checks of these kinds read files, and their messages are encrypted or large."""


class _AuditEntries(list[AuditEntry]):
    def append_entry(self, entry: AuditEntry) -> None:
        self.append(entry)


def get_arrays_key(record: RunRecord) -> Hashable:
    """Return the key of the permission for the run's arrays, whose value is that of `Egress.authorize_arrays`."""
    return "arrays", record.run_id


class Outbox:
    """Call it on the event loop, and send what it returns without waiting for anything else."""

    def __init__(self, directory: Path, origins: OriginChecks) -> None:
        self.origins = origins
        self._directory, self._site, self._registry = directory, origins.site, origins.registry
        self._state, self._permissions = origins.state, origins.permissions
        self._checked_commit_count = -1

    def authorize_control_message(self, message: messages.SiteToServer) -> messages.SiteToServer:
        """Return a message that holds nothing of a dataset, and only records that are durable."""
        check_control_message(message)
        return message

    def check_release(self, request: ReleaseRequest, record: RunRecord) -> ReleaseRequest:
        """Return the request with the names that may leave, or refuse it before it is computed. It blocks."""
        return Egress(self._directory, self._site, self._registry, _AuditEntries()).authorize_release(request, record)

    async def authorize_message(
        self,
        message: OutgoingMessage,
        server: str,
        record: RunRecord | None = None,
        transaction: Transaction | None = None,
    ) -> messages.SiteToServer:
        """Return `message` once its audit entry and the rest of `transaction` are durable, if it may leave then."""
        if (origin := get_origin(message, record)) is not None:
            await self.origins.confirm_atlas(origin)
            await self.origins.check_origin(origin)
        entries, revision = _AuditEntries(), self._permissions.revision
        outgoing = await self._apply_egress(entries, message, server, record)
        with nullcontext(transaction) if transaction else self._state.open_transaction() as transaction:
            for entry in entries:
                transaction.stage_entry(AuditLineEntry(entry.run_id or "", encode_line(entry)))
            has_flushed = await transaction.commit()
        if not has_flushed or self._checked_commit_count != self._state.commit_count:  # Once for each group commit.
            self._checked_commit_count = self._state.commit_count
            self._permissions.refresh_inputs()
        if entries and self._permissions.revision != revision:
            await self._apply_egress(_AuditEntries(), message, server, record)
        if origin is not None:
            await self.origins.check_origin(origin)
        return outgoing

    async def _apply_egress(
        self, entries: _AuditEntries, message: OutgoingMessage, server: str, record: RunRecord | None
    ) -> messages.SiteToServer:
        egress, metacell_count = Egress(self._directory, self._site, self._registry, entries), None
        if get_message_rule(message).audit_kind in _BLOCKING_KINDS or is_column_refusal(get_rejection(message)):
            return await self._state.call_in_thread(egress.authorize_message, message, server, record)
        if record is not None and get_step_output(message) is not None:
            metacell_count = await self._permissions.check(get_arrays_key(record), egress.authorize_arrays, record)
        return egress.authorize_message(message, server, record, metacell_count)
