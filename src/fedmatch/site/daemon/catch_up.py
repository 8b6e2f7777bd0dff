"""Decides when a site may send data, by the rule of `fedmatch.protocol.quorum`."""

import itertools
import time
from collections.abc import Iterable

from fedmatch.protocol.messages import Page, Rejected, WithdrawalKey
from fedmatch.protocol.placement import Group, Placement, get_site_key
from fedmatch.protocol.quorum import is_read_quorum
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.continuity import delete_anchor, has_anchor, has_valid_stamp, write_stamp
from fedmatch.storage.files import write_file
from fedmatch.storage.ledger import Ledger
from fedmatch.transport.membership import MembershipStore

_PARTNER = "(partner)"
"""Stands for a run's other site, whose record the driver passes on before the first step."""
_MARKER_NAME = "has-held-records"
_WAIT_SECONDS = 10.0
"""For this long after a server has connected, a run that waits for the catch-up is queued rather than paused."""
_REMEDY = "`fedmatch site confirm-withdrawals`"


class CatchUp:
    """The event loop records what the servers have sent. The erasure thread calls the methods that use the disk."""

    def __init__(self, layout: SiteLayout, site: str, ledger: Ledger, members: MembershipStore) -> None:
        self._layout, self._site, self._ledger, self._members = layout, site, ledger, members
        self._stored_servers = ledger.read_setting("servers", frozenset[str]) or frozenset()
        """Those for which the records have been offered. A restored site also waits for them."""
        self._connect_time = time.monotonic()
        self._has_records = self._had_records_at_start = has_valid_stamp(layout.data_directory)
        self.has_withdrawals = self._is_confirmed_by_steward = False
        """A restored snapshot looks like an intact disk, so every process asks the servers for the withdrawals."""
        self._accepted_withdrawals = (
            ledger.read_setting("accepted_withdrawals", frozenset[WithdrawalKey]) or frozenset()
        )
        """Those that the site could not repeat when its steward confirmed the list."""
        self._first_withdrawals: frozenset[WithdrawalKey] | None = None
        self._is_restored = has_anchor(layout.directory)
        """`fedmatch restore` leaves an anchor, which stays until the withdrawals are complete."""
        self._has_marker = (layout.directory / _MARKER_NAME).exists()
        self._is_new = not (self._has_records or self._is_restored or self._has_marker)
        """A site that has never caught up has lost no record, so it needs one holder less."""
        self._withdrawal_servers: set[str] = set()
        """The heard servers that have lost no withdrawal."""
        self._connected_servers: set[str] = set()
        self._heard_servers: dict[str, bool] = {}
        """The connected servers whose withdrawals and records are stored, and whether each had caught up itself."""
        self.local_withdrawals: frozenset[WithdrawalKey] | None = None
        """Those with a tombstone; None until the tombstones have been read."""
        self.reported_withdrawals: set[WithdrawalKey] = set()
        """Those that a server or a run record has named."""

    def note_connection(self, server: str) -> None:
        self._connected_servers.add(server)
        self._connect_time = time.monotonic()

    def add_server(self, server: str, page: Page) -> None:
        self._heard_servers[server] = page.is_caught_up
        if page.has_withdrawals:
            self._withdrawal_servers.add(server)
        self._accept_unchanged_withdrawals()

    def _accept_unchanged_withdrawals(self) -> None:
        """After an ordinary restart, this saves the wait for the erasure thread's pass over the whole ledger."""
        if self._had_records_at_start and self._first_withdrawals is not None and not self.has_withdrawals:
            known = self._first_withdrawals | self._accepted_withdrawals
            if self.has_withdrawal_quorum() and self.reported_withdrawals <= known:
                self.has_withdrawals = True

    def _list_missing_withdrawals(self) -> set[WithdrawalKey]:
        return self.reported_withdrawals.difference(self.local_withdrawals or (), self._accepted_withdrawals)

    def remove_server(self, server: str) -> None:
        self._connected_servers.discard(server)
        self._heard_servers.pop(server, None)

    def reset_records(self) -> None:
        """Start again after the ledger has been replaced."""
        self._has_records, self._is_new, self._heard_servers = False, False, {}

    def _has_heard_all(self, group: Group) -> bool:
        """No other node is then left to wait for, even if some of `group` have lost a disk."""
        return all(server in self._heard_servers for server in group)

    def _has_record_quorum(self, groups: Iterable[Group], *, has_partner: bool = False) -> bool:
        sites = self._site, _PARTNER
        witnesses = set(itertools.compress(sites, (self._has_records, has_partner or self._is_new)))
        return all(
            self._has_heard_all(group)
            or is_read_quorum(witnesses.union(filter(self._heard_servers.get, group)), sites, [group])
            for group in groups
        )

    def _list_groups(self, server: str | None = None) -> Iterable[Group]:
        groups = (group for groups in self._members.placement.distinct_groups for group in groups)
        return (group for group in groups if server is None or server in group)

    def _list_withdrawal_groups(self) -> tuple[Group, ...]:
        placement = self._members.placement
        if not self._members.membership.version:  # An edit of node.toml moves no withdrawal to the new servers.
            placement = Placement(placement.servers, self._stored_servers)
        return placement.get_groups(get_site_key(self._site))

    def has_withdrawal_quorum(self) -> bool:
        return all(
            is_read_quorum(self._withdrawal_servers, (), [group])
            or (self._has_heard_all(group) and not self._is_restored)
            for group in self._list_withdrawal_groups()
        )

    def is_complete(self, server: str) -> bool:
        """Return whether a pull gives `server` every confirmed write of this site's runs that it has to hold."""
        if self._stored_servers != self._members.placement.servers:
            return False
        is_intact = self._has_records and self._heard_servers.get(server, False)
        return is_intact or self._has_record_quorum(self._list_groups(server))

    def find_rejection(self, run_id: str) -> Rejected | None:
        """Return why the site cannot send data for the run yet, or None."""
        return self._find_group_rejection(self._members.placement.get_groups(run_id))

    def describe_wait(self) -> str | None:
        """Return why the site cannot send data for every run yet, or None."""
        if self.has_withdrawals and self._has_heard_all(self._members.placement.all_servers):
            return None
        rejection = self._find_group_rejection(tuple(self._list_groups()))
        return rejection.reason if rejection else None

    def _find_group_rejection(self, record_groups: tuple[Group, ...]) -> Rejected | None:
        groups = record_groups if self.has_withdrawals else self._list_withdrawal_groups()
        if self.has_withdrawals and self._has_record_quorum(groups, has_partner=True):
            return None
        if not self.has_withdrawals and self.has_withdrawal_quorum():
            is_blocked = bool(self._list_missing_withdrawals())
            reason = f"it has to repeat the withdrawals that followed its backup; if that fails, see {_REMEDY}"
        elif all(map(self._has_heard_all, groups)):
            is_blocked, reason = True, f"it was restored, and its servers may have lost withdrawals; see {_REMEDY}"
        else:
            is_blocked = bool(servers := sorted(frozenset.union(*groups) - self._connected_servers))
            reason = f"it has not caught up with {' or '.join(servers)}; if they stay down, see {_REMEDY}"
        if not is_blocked:
            return Rejected("busy", "it is catching up with its servers")
        return Rejected("busy" if time.monotonic() - self._connect_time < _WAIT_SECONDS else "unavailable", reason)

    def set_local_withdrawals(self, keys: frozenset[WithdrawalKey]) -> None:
        self.local_withdrawals = keys
        if self._first_withdrawals is None:
            self._first_withdrawals = keys
            self._accept_unchanged_withdrawals()

    def _adopt_confirmation(self) -> None:
        """`site confirm-withdrawals` stamps the node directory. That counts for one process."""
        if has_valid_stamp(self._layout.directory):
            delete_anchor(self._layout.directory)
            self.has_withdrawals = self._is_confirmed_by_steward = True
        if self._is_confirmed_by_steward and (missing := self._list_missing_withdrawals()):
            self._ledger.store_setting("accepted_withdrawals", self._accepted_withdrawals | missing)
            self._accepted_withdrawals |= missing

    def store_progress(self, has_applied_quorum: bool) -> bool:
        """Return whether the site has caught up further.

        `has_applied_quorum` says that the caller's pass started with a withdrawal quorum and left no search pending.
        """
        layout, previous = self._layout, (self.has_withdrawals, self._has_records, self._stored_servers)
        if not (self._is_new or self._has_marker):  # Before the anchor of a restore is deleted.
            write_file(layout.directory / _MARKER_NAME)
            self._has_marker = True
        self._adopt_confirmation()
        if has_applied_quorum and not self._list_missing_withdrawals():
            self.has_withdrawals = True
        if self.has_withdrawals and self._is_restored:
            delete_anchor(layout.directory)
            self._is_restored = False
        if not self._has_records:
            if self._has_record_quorum(self._list_groups()):
                write_stamp(layout.data_directory)
            self._has_records = has_valid_stamp(layout.data_directory)
            self._is_new &= not self._has_records
        if self.has_withdrawals and self._stored_servers != self._members.placement.servers:
            self._offer_moved_records(Placement(self._members.placement.servers, self._stored_servers))
        return previous != (self.has_withdrawals, self._has_records, self._stored_servers)

    def _offer_moved_records(self, change: Placement) -> None:
        """The cursor of a server that gains a removed server's records has already passed them."""
        if not change.previous_servers.isdisjoint(change.sources):
            self._ledger.renew_records(lambda run_id: bool(change.get_new_holders(run_id) & change.previous_servers))
        self._ledger.store_setting("servers", change.servers)
        self._stored_servers = change.servers
