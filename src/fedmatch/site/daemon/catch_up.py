"""Decides when a site may send data: it applies what `SiteCatchUp` has pulled to the site's directories."""

import time
from contextlib import suppress

from fedmatch.protocol.messages import Page, Rejected
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.restrictions import WithdrawalKey
from fedmatch.replication.ledger import Ledger
from fedmatch.replication.site_state import SiteCatchUp
from fedmatch.site.daemon.clocks import Clocks
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.state.identity import (
    end_restored_state,
    is_restored,
    mark_tombstones_regained,
    may_lack_tombstones,
)
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.continuity import delete_ctime_marker, has_valid_ctime_marker, is_copy, read_ctime_marker_inode
from fedmatch.transport.membership import MembershipStore

_STABLE_CONNECTION_SECONDS = 4.0
"""Twice the longest delay after which a second process of the site redials, which replaces this one's connections."""
_WAIT_SECONDS = 10.0
"""For this long after a server has connected, a run that waits for the catch-up is queued rather than paused."""
_REMEDY = "`fedmatch site confirm-withdrawals`"


class CatchUp:
    """The event loop records what the servers have sent. The erasure thread calls the methods that use the disk."""

    def __init__(
        self, layout: SiteLayout, site: str, ledger: Ledger, members: MembershipStore, restrictions: RestrictionTracker
    ) -> None:
        self.restrictions, self.clocks = restrictions, Clocks()
        self._layout, self._ledger, self._members = layout, ledger, members
        offered_servers = ledger.read_setting("servers", frozenset[str]) or frozenset()
        self._connect_time = time.monotonic()
        self.has_withdrawals = self._is_confirmed_by_steward = self._has_ctime_markers = False
        """A restored snapshot looks like an intact disk, so every process asks the servers for the withdrawals."""
        self._accepted_withdrawals = (
            ledger.read_setting("accepted_withdrawals", frozenset[WithdrawalKey]) or frozenset()
        )
        """The withdrawals that the site could not repeat when its steward confirmed the list."""
        self._first_withdrawals: frozenset[WithdrawalKey] | None = None
        if has_valid_ctime_marker(layout.directory):  # A confirmation before this start only ends the restored state.
            delete_ctime_marker(layout.directory)
            with suppress(OSError):
                end_restored_state(layout)
        self._was_intact = has_valid_ctime_marker(layout.data_directory)
        self._marker_inode = read_ctime_marker_inode(layout.data_directory) if self._was_intact else None
        """Tells a `chmod -R` of the serving site, which also invalidates its markers, from a replaced directory."""
        self.state = SiteCatchUp(site, members, offered_servers, may_lack_tombstones=may_lack_tombstones(layout))
        self._was_restored = is_restored(layout)
        self._had_pulled_all_servers = False
        self._connected_servers: set[str] = set()
        self.local_withdrawals: frozenset[WithdrawalKey] | None = None
        """The withdrawals with a tombstone; None until the tombstones have been read."""
        self.reported_withdrawals: set[WithdrawalKey] = set()
        """The withdrawals that a server or a run record has named."""
        self.attempted_withdrawals: set[WithdrawalKey] = set()
        """The withdrawals that the erasure thread has tried to repeat."""
        restrictions.list_needed_digests = lambda: {
            key.dataset_digest for key in self._list_missing_withdrawals() - self.attempted_withdrawals
        }

    @property
    def known_withdrawals(self) -> frozenset[WithdrawalKey]:
        return (self.local_withdrawals or frozenset()) | self._accepted_withdrawals

    def note_connection(self, server: str) -> None:
        self._connected_servers.add(server)
        self._connect_time = time.monotonic()

    def note_disconnection(self, server: str) -> None:
        self._connected_servers.discard(server)
        self.clocks.set_server_time(server, None)

    def add_pull(self, server: str, last_page: Page, has_withdrawals: bool) -> None:
        self.state.add_pull(server, last_page, has_withdrawals)
        self.clocks.set_server_time(server, last_page.clock_time)
        self._accept_unchanged_withdrawals()

    def _accept_unchanged_withdrawals(self) -> None:
        """After an ordinary restart, this saves the wait for the erasure thread's pass over the whole ledger."""
        if self._was_intact and self._first_withdrawals is not None and not self.has_withdrawals:
            known = self._first_withdrawals | self._accepted_withdrawals
            if self.state.has_withdrawal_quorum() and self.reported_withdrawals <= known:
                self.has_withdrawals = True

    def _list_missing_withdrawals(self) -> set[WithdrawalKey]:
        return self.reported_withdrawals.difference(self.local_withdrawals or (), self._accepted_withdrawals)

    def reset_records(self) -> None:
        """Start again after the ledger has been replaced."""
        self.state.reset_records()
        self._has_ctime_markers = self._had_pulled_all_servers = False

    def may_publish_catalog(self) -> bool:
        return not self._was_restored or self.has_withdrawals or self.state.has_pulled_policy_holder()

    def find_rejection(self) -> Rejected | None:
        """Return why the site cannot send data yet, or None. A run's driver checks the quorum of the run's record."""
        if self.restrictions.is_policy_outdated:
            return Rejected(
                "unavailable", f"its policy lacks an edit that followed its backup; repeat it, or see {_REMEDY}"
            )
        if self.restrictions.has_unapplied_keys:
            return Rejected("busy", "it is repeating the removals that followed its backup; if that lasts, see its log")
        if self.has_withdrawals:
            return None
        unpulled_holders = self.state.list_unpulled_holders()
        if self.state.has_withdrawal_quorum():
            is_blocked = bool(self._list_missing_withdrawals())
            reason = f"it has to repeat the withdrawals that followed its backup; if that fails, see {_REMEDY}"
        elif not unpulled_holders:
            is_blocked, reason = True, f"it was restored, and its servers may have lost withdrawals; see {_REMEDY}"
        else:
            is_blocked = bool(servers := sorted(unpulled_holders - self._connected_servers))
            reason = f"it has not caught up with {' or '.join(servers)}; if they stay down, see {_REMEDY}"
        if not is_blocked:
            return Rejected("busy", "it is catching up with its servers")
        return Rejected("busy" if time.monotonic() - self._connect_time < _WAIT_SECONDS else "unavailable", reason)

    def describe_wait(self) -> str | None:
        """Return why the site sends no data yet, or why it is about to end its restored state; otherwise None."""
        if rejection := self.find_rejection():
            return rejection.reason
        is_marker_due = self.state.has_pulled_all_servers and not (self._was_intact or self._has_ctime_markers)
        return "it is applying the records of its servers" if is_marker_due else None

    def set_local_withdrawals(self, keys: frozenset[WithdrawalKey]) -> None:
        self.local_withdrawals = keys
        if self._first_withdrawals is None:
            self._first_withdrawals = keys
            self._accept_unchanged_withdrawals()

    def _adopt_confirmation(self) -> bool:
        """`site confirm-withdrawals` marks the node directory. That counts for the process that is running."""
        if is_confirmed := has_valid_ctime_marker(self._layout.directory):
            delete_ctime_marker(self._layout.directory)
            self.has_withdrawals = self._is_confirmed_by_steward = True
        if self._is_confirmed_by_steward and (missing := self._list_missing_withdrawals()):
            self._ledger.store_setting("accepted_withdrawals", self._accepted_withdrawals | missing)
            self._accepted_withdrawals |= missing
        return is_confirmed

    def store_progress(self, has_applied_withdrawals: bool) -> bool:
        """Return whether the site has caught up further.

        `has_applied_withdrawals` says that the caller's pass started with a withdrawal quorum and left no search
        pending. The pass has applied the records that were pulled before the previous call.
        """
        previous = (
            self.restrictions.local_restrictions,
            self.has_withdrawals,
            self._has_ctime_markers,
            self.state.offered_servers,
        )
        has_applied_records = self._had_pulled_all_servers
        self._had_pulled_all_servers = self.state.has_pulled_all_servers
        is_confirmed = self._adopt_confirmation()
        if not (self._list_missing_withdrawals() or self.restrictions.has_unapplied_keys):
            if has_applied_withdrawals:
                if not self._had_pulled_all_servers:
                    with suppress(OSError):  # The commands are refused until a later pass succeeds.
                        mark_tombstones_regained(self._layout)
                self.has_withdrawals = True
            if (
                (has_applied_withdrawals or self._is_confirmed_by_steward)
                and has_applied_records
                and not self._has_ctime_markers
            ):
                self._write_ctime_markers()
                self._has_ctime_markers = True
        data_directory = self._layout.data_directory
        if is_copy(data_directory) and read_ctime_marker_inode(data_directory) == self._marker_inode:
            self._write_ctime_markers()
        is_decided = self.has_withdrawals or self._members.membership.version
        if is_decided and self.state.offered_servers != self._members.placement.servers:
            self._offer_moved_records(Placement(self._members.placement.servers, self.state.offered_servers))
        if time.monotonic() - self._connect_time > _STABLE_CONNECTION_SECONDS:
            self.restrictions.skip_backoff()
        self.restrictions.follow_files(is_caught_up=self.has_withdrawals, is_confirmed=is_confirmed)
        return previous != (
            self.restrictions.local_restrictions,
            self.has_withdrawals,
            self._has_ctime_markers,
            self.state.offered_servers,
        )

    def _write_ctime_markers(self) -> None:
        end_restored_state(self._layout)
        self._marker_inode = read_ctime_marker_inode(self._layout.data_directory)

    def _offer_moved_records(self, change: Placement) -> None:
        """The cursor of a server that gains records has already passed them, if it has ever been a member."""
        if change.sources:
            self._ledger.renew_records(lambda run_id: bool(change.get_new_holders(run_id)))
        self._ledger.store_setting("servers", change.servers)
        self.state.offered_servers = change.servers
