"""Decides when a site that has started may send data, by the rule of `fedmatch.protocol.quorum`."""

import time
from collections.abc import Collection

from fedmatch.protocol.messages import Rejected, WithdrawalKey
from fedmatch.protocol.quorum import is_read_quorum
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.continuity import has_valid_stamp, write_stamp
from fedmatch.storage.ledger import Ledger

_PARTNER = "(partner)"
"""Stands for a run's other site, whose record the driver passes on before the first step."""
_START_SECONDS = 10.0
"""For this long after a start, a run that waits for the catch-up is queued rather than paused."""
_REMEDY = "`fedmatch site confirm-withdrawals`"


class CatchUp:
    """The event loop records what the servers have sent. The erasure thread calls the methods that use the disk."""

    def __init__(self, layout: SiteLayout, site: str, ledger: Ledger) -> None:
        self._layout, self._site, self._ledger = layout, site, ledger
        self._servers = tuple(server.name for server in layout.config.servers)
        self._stored_servers = ledger.read_setting("servers", tuple[str, ...])
        """A restored site also waits for the servers that it had at the time of its backup."""
        self._start_time = time.monotonic()
        self._has_records = has_valid_stamp(layout.data_directory)
        self._has_withdrawals = has_valid_stamp(layout.directory)
        self._heard_servers: set[str] = set()
        self._caught_up_servers: set[str] = set()
        self.local_withdrawals: frozenset[WithdrawalKey] | None = None
        """Those with a tombstone; None until the tombstones have been read."""
        self.reported_withdrawals: set[WithdrawalKey] = set()
        """Those that a server or a run record has named."""

    def add_server(self, server: str, is_caught_up: bool) -> None:
        """Record that this process has stored the withdrawals and the records of `server`."""
        self._heard_servers.add(server)
        if is_caught_up:
            self._caught_up_servers.add(server)

    def reset_records(self) -> None:
        """Start again after the ledger has been replaced."""
        self._has_records, self._start_time = False, time.monotonic()
        self._heard_servers, self._caught_up_servers = set(), set()

    def _has_quorum(self, witnesses: set[str], sites: Collection[str], servers: Collection[str]) -> bool:
        """Once all of `servers` have answered, no other node is left to wait for, even if some have lost a disk."""
        witnesses = witnesses | self._caught_up_servers.intersection(servers)
        return is_read_quorum(witnesses, sites, servers) or self._heard_servers.issuperset(servers)

    def _has_record_quorum(self) -> bool:
        witnesses = {_PARTNER, self._site} if self._has_records else {_PARTNER}
        return self._has_quorum(witnesses, (self._site, _PARTNER), self._servers)

    def has_withdrawal_quorum(self) -> bool:
        groups = filter(None, (self._servers, self._stored_servers))
        return all(self._has_quorum(set(), (self._site,), servers) for servers in groups)

    def is_complete(self) -> bool:
        return self._has_withdrawals and self._has_record_quorum()

    def find_rejection(self) -> Rejected | None:
        """Return why the site cannot send data yet, or None."""
        if self.is_complete():
            return None
        if not self._has_withdrawals and self.has_withdrawal_quorum():
            reason = f"it has to repeat the withdrawals that followed its backup; if that fails, see {_REMEDY}"
        else:
            servers = {*self._servers, *(self._stored_servers or ())} - self._heard_servers
            reason = f"it has not caught up with {' or '.join(sorted(servers))}; if they stay down, see {_REMEDY}"
        return Rejected("busy" if time.monotonic() - self._start_time < _START_SECONDS else "unavailable", reason)

    def set_local_withdrawals(self, keys: frozenset[WithdrawalKey]) -> None:
        previous, self.local_withdrawals = self.local_withdrawals, keys
        if self._has_withdrawals and previous not in (None, keys):
            write_stamp(self._layout.directory)  # A tool that restores only changed files now replaces the anchor.

    def update_stamps(self, are_withdrawals_complete: bool) -> bool:
        """Stamp the directories that have caught up, adopt the steward's stamps, and return whether any is new."""
        layout, previous = self._layout, (self._has_withdrawals, self._has_records)
        if not self._has_withdrawals:
            if are_withdrawals_complete:
                write_stamp(layout.directory)
            self._has_withdrawals = has_valid_stamp(layout.directory)
        if not self._has_records:
            if self._has_record_quorum():
                write_stamp(layout.data_directory)
            self._has_records = has_valid_stamp(layout.data_directory)
        if self._has_withdrawals and self._stored_servers != self._servers:
            self._ledger.store_setting("servers", self._servers)
            self._stored_servers = self._servers
        return previous != (self._has_withdrawals, self._has_records)
