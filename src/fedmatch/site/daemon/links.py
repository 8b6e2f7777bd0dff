"""A site's connections to the servers: what it reports on them, and the records and withdrawals that it exchanges."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.restrictions import Restriction, WithdrawalKey
from fedmatch.replication.puller import RecordPuller, get_announcement_seconds
from fedmatch.replication.watches import RunAges
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.restrictions import RestrictionTracker
from fedmatch.site.governance.confirmation import read_withdrawal_keys
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import DialLimiter, maintain_connection
from fedmatch.transport.gossip import exchange_membership, store_membership
from fedmatch.transport.membership import MembershipStore

SERVER_LINK = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
_UNKNOWN_STATUS = messages.ServerStatus(False, messages.NodeVersion(0, 0))
_RETRY_SECONDS = 1.0
_RUN_POLL_SECONDS = 2.0
_STATUS_DELAY_SECONDS = 60.0
_PROBE_INTERVAL_SECONDS, _SLOW_PROBE_SECONDS = 0.25, 1.0
_MAX_PROBE_RATE = 50
"""The probes per second of the servers that drive runs. The busiest site of a large consortium has dozens of those."""


class _Progress(NamedTuple):
    """The fields of a `Page` that say how far the site has caught up."""

    is_caught_up: bool
    has_withdrawals: bool
    has_all_records: bool
    membership_version: int
    pulled_peers: frozenset[str]
    known_sites: frozenset[str]
    partners: frozenset[str]

    def adapt_to_link(self, link: "ServerLink", keys: frozenset[WithdrawalKey | Restriction]) -> "_Progress":
        """`has_withdrawals` also says that the server has stored the site's `keys`."""
        return self if link.stored_withdrawals == keys else self._replace(has_withdrawals=False)

    def omit_sets(self) -> "_Progress":
        return self._replace(pulled_peers=frozenset(), known_sites=frozenset(), partners=frozenset())


@dataclass
class ServerLink:
    connection: Connection
    puller: RecordPuller
    server_status: messages.ServerStatus = _UNKNOWN_STATUS
    are_withdrawals_due: asyncio.Event = field(default_factory=asyncio.Event)
    stored_withdrawals: frozenset[WithdrawalKey | Restriction] | None = None
    withdrawal_reply: tuple[int, bool] | None = None
    """The site's membership version at the last exchange of withdrawals, and the reply's `is_complete`."""
    announced_progress: _Progress | None = None
    announcement_time: float = 0.0
    is_catalog_pending: bool = True
    is_catalog_outdated: bool = False
    sent_catalog: messages.Catalog | None = None
    sent_status: messages.SiteStatus | None = None
    status_due_time: float | None = None
    probe_time: float = -math.inf
    driven_run_ids: set[str] = field(default_factory=set)
    """The runs that the server has opened and not closed."""
    assigned_run_ids: set[str] = field(default_factory=set)
    """The unfinished runs that prefer the server. It may have queued them."""

    @property
    def name(self) -> str:
        return self.connection.peer.name

    @property
    def is_probe_pending(self) -> bool:
        return self.connection.silence_seconds > time.monotonic() - self.probe_time

    @property
    def is_slow(self) -> bool:
        """Whether the server's ledger is slow, or the server has left a probe unanswered and may hang."""
        is_probe_overdue = time.monotonic() > self.probe_time + _SLOW_PROBE_SECONDS and self.is_probe_pending
        return self.server_status.is_slow or is_probe_overdue

    @property
    def is_ready(self) -> bool:
        return self.server_status.is_ready and self.server_status.version == messages.NODE_VERSION


RequestHandler = Callable[[ServerLink, messages.ServerToSite], Awaitable[messages.SiteToServer | None]]


class ServerLinks:
    """Dials every server. The messages that concern neither replication nor membership go to `handle_request`."""

    def __init__(
        self,
        layout: SiteLayout,
        host: SiteHost,
        handle_request: RequestHandler,
        on_restrictions: Callable[[], None],
        on_disconnect: Callable[[Connection], None],
        on_change: Callable[[], None],
    ) -> None:
        self.links: dict[str, ServerLink] = {}
        self._layout, self._host, self._handle_request = layout, host, handle_request
        self._on_restrictions, self._on_disconnect, self._on_change = on_restrictions, on_disconnect, on_change
        self.members = MembershipStore(layout.directory, layout.config)
        self._is_membership_changed, self._has_opened_run = asyncio.Event(), asyncio.Event()
        self._needed_servers: set[str] = set()
        """The servers of the site's unfinished runs and replays.

        They learn of each change of the other servers at once.
        """
        self._watched_servers: set[str] = set()
        """The servers of the site's old runs and replays.

        Only their failure, and that of an owner, has to be noticed quickly.
        """
        self._announced_run_ids: set[str] = set()
        restrictions = RestrictionTracker(layout, self._reload_catalog)
        self.catch_up = CatchUp(layout, host.site, host.ledger.index, self.members, restrictions)

    def _reload_catalog(self) -> None:
        self._host.registry.reload_catalog()

    def _list_own_keys(self) -> frozenset[WithdrawalKey | Restriction]:
        return self.catch_up.known_withdrawals | self.catch_up.restrictions.local_restrictions

    async def dial_continuously(self) -> None:
        dials: dict[str, asyncio.Task[None]] = {}
        maintain_link = partial(
            maintain_connection,
            self._layout.directory,
            path=messages.SITE_PATH,
            options=SERVER_LINK,
            on_connection=self._serve_server,
            proxy=self._layout.config.proxy,
            limiter=DialLimiter(),
        )
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._follow_runs())
            tasks.create_task(self._probe_drivers())
            while True:
                self._is_membership_changed.clear()
                addresses = self.members.addresses
                for name in dials.keys() - addresses.keys():
                    dials.pop(name).cancel()
                for name in addresses.keys() - dials.keys():
                    dials[name] = tasks.create_task(maintain_link([addresses[name]]))
                await self._is_membership_changed.wait()
                self._offer_membership()
                self._on_change()
                tasks.create_task(store_membership(self.members))

    def _offer_membership(self) -> None:
        """A server that has missed the change sends no new status, which would start an exchange."""
        membership = self.members.membership
        for link in self.links.values():
            if link.server_status.membership_version not in (None, membership.version):
                self._notify_server(link, membership)

    async def _follow_runs(self) -> None:
        run_ages, replays = RunAges(), self._host.replays
        while True:
            self._announced_run_ids.clear()
            with suppress(UnavailableError):
                run_ids = await asyncio.to_thread(self._host.ledger.list_unfinished_run_ids)
                watched_servers = self._list_holders(*run_ages.select_old_runs(run_ids), *replays.list_due_runs())
                run_ids |= self._announced_run_ids
                self._needed_servers = self._list_holders(*run_ids) | watched_servers
                for link in self.links.values():
                    link.assigned_run_ids &= run_ids
                for name in (watched_servers - self._watched_servers) & self.links.keys():
                    if self.members.placement.is_partitioned:  # Its next periodic pull can be 10 s away.
                        self._notify_server(self.links[name], messages.RecordsChanged())
                self._watched_servers = watched_servers
            await asyncio.sleep(_RUN_POLL_SECONDS)

    def _list_holders(self, *run_ids: str) -> set[str]:
        return set[str]().union(*map(self.members.placement.get_holders, run_ids))

    def _is_watched(self, link: ServerLink) -> bool:
        is_watched = bool(link.driven_run_ids or link.assigned_run_ids) or link.name in self._watched_servers
        return is_watched or not self.members.placement.is_partitioned

    def _is_needed(self, server: str) -> bool:
        return server in self._needed_servers or not self.members.placement.is_partitioned

    def list_holder_links(self, run_id: str) -> list[ServerLink]:
        """Return the links to the run's servers, in the run's rendezvous order."""
        holders = rank_servers(run_id, self.members.placement.get_holders(run_id))
        return [self.links[name] for name in holders if name in self.links]

    def restart_catch_up(self) -> None:
        self.catch_up.reset_records()
        self._host.ledger.reset_cursors()
        for link in self.links.values():
            link.connection.close("the ledger was replaced")

    def _notify_server(self, link: ServerLink, message: messages.SiteToServer) -> None:
        link.connection.notify(self._host.outbox.authorize_control_message(message))

    def announce_record(self, run_id: str, message: messages.RecordsChanged) -> None:
        """Send `message` to the servers that hold the run."""
        holders = self.members.placement.get_holders(run_id)
        has_ended = message.record is not None and message.record.is_settled
        for link in filter(None, map(self.links.get, sorted(holders))):
            self._notify_server(link, message)
            if len(holders) > 1 and not has_ended:
                self._probe_server(link)
            if message.record and message.record.preferred_server == link.name and not has_ended:
                link.assigned_run_ids.add(run_id)
            if link.status_due_time is not None:
                self._on_change()
        if not has_ended:
            self._needed_servers |= holders
            self._announced_run_ids.add(run_id)

    def _probe_server(self, link: ServerLink) -> None:
        """A new run must not wait for the timeout of a hung server's link."""
        if (now := time.monotonic()) > link.probe_time + _PROBE_INTERVAL_SECONDS and not link.is_probe_pending:
            link.probe_time = now
            link.connection.probe_peer()
            asyncio.get_running_loop().call_later(1.05 * _SLOW_PROBE_SECONDS, self._on_change)

    async def _probe_drivers(self) -> None:
        """The runs of a server that hangs or loses power move to another one before its link times out."""
        links = list[ServerLink]()
        while True:
            await self._has_opened_run.wait()
            await asyncio.sleep(interval_seconds := max(_PROBE_INTERVAL_SECONDS, len(links) / _MAX_PROBE_RATE))
            links = [link for link in self.links.values() if link.driven_run_ids]
            if not (links and len(self.members.addresses) > 1):
                self._has_opened_run.clear()
                continue
            for link in links:
                if link.is_probe_pending and time.monotonic() >= link.probe_time + _PROBE_INTERVAL_SECONDS:
                    self._probe_successors(link)
                elif link.connection.silence_seconds > interval_seconds:
                    self._probe_server(link)

    def _probe_successors(self, link: ServerLink) -> None:
        """The servers that would take over the runs of `link` may have failed with it."""
        for name in sorted(self._list_holders(*link.driven_run_ids) & self.links.keys()):
            self._probe_server(self.links[name])

    def _send_status(self, link: ServerLink, status: messages.SiteStatus) -> None:
        """A server that has no run of this site learns late of changes that concern only other servers."""
        sent, now = link.sent_status, time.monotonic()
        is_idle = not (self._is_needed(link.name) or link.connection.is_peer_watching)
        if is_idle and sent and sent.servers.get(link.name) == status.servers.get(link.name):
            link.status_due_time = link.status_due_time or now + _STATUS_DELAY_SECONDS
            with_other_servers = replace(sent, servers=status.servers, slow_servers=status.slow_servers)
            if now < link.status_due_time and with_other_servers == status:
                return
        if sent != status:
            self._notify_server(link, status)
        link.sent_status, link.status_due_time = status, None

    def report_status(self, status: messages.SiteStatus) -> None:
        """Send each server whatever has changed since it was last told."""
        withdrawals, version = self._list_own_keys(), self.members.membership.version
        progress = self._get_own_progress()
        holders = {run_id: self.members.placement.get_holders(run_id) for run_id in status.missing_results}
        for name, link in self.links.items():
            link_status = status
            if holders:
                link_status = replace(status, missing_results=tuple(r for r in holders if name in holders[r]))
            if link.is_catalog_outdated:
                link_status = replace(link_status, is_catalog_outdated=True)
            if link.sent_status is not link_status and (status.is_disk_blocked or not link.is_catalog_pending):
                self._send_status(link, link_status)
            if link.withdrawal_reply and (link.stored_withdrawals, link.withdrawal_reply[0]) != (withdrawals, version):
                link.are_withdrawals_due.set()
            self._announce_progress(link, progress.adapt_to_link(link, withdrawals))

    def _announce_progress(self, link: ServerLink, progress: _Progress) -> None:
        """Every pull of one of many servers extends the sets, and must not make all the others pull again."""
        announced, now = link.announced_progress, time.monotonic()
        if progress == announced:
            return
        if self.members.placement.is_partitioned and announced and announced.omit_sets() == progress.omit_sets():
            node_counts = len(self.members.addresses), len(progress.known_sites)
            if now < link.announcement_time + get_announcement_seconds(*node_counts):
                return
        link.announced_progress, link.announcement_time = progress, now
        self._notify_server(link, messages.RecordsChanged())

    def _get_progress(self, link: ServerLink) -> _Progress:
        return self._get_own_progress().adapt_to_link(link, self._list_own_keys())

    def _get_own_progress(self) -> _Progress:
        catch_up = self.catch_up
        return _Progress(
            is_caught_up=catch_up.state.has_pulled_all_servers and catch_up.state.has_offered_records,
            has_withdrawals=catch_up.local_withdrawals is not None and catch_up.has_withdrawals,
            has_all_records=catch_up.state.has_offered_records,
            membership_version=self.members.membership.version,
            pulled_peers=catch_up.state.pulled_servers,
            known_sites=catch_up.state.known_sites,
            partners=catch_up.state.partners,
        )

    async def _exchange_withdrawals(self, link: ServerLink) -> None:
        """Wait until an exchange is due, and repeat it until it succeeds."""
        await link.are_withdrawals_due.wait()
        link.are_withdrawals_due.clear()
        keys, restrictions = self.catch_up.known_withdrawals, self.catch_up.restrictions.local_restrictions
        known_keys = keys | restrictions
        version = self.members.membership.version
        with suppress(FedmatchError, OSError):  # The erasure thread logs it.
            # A command may have had a further withdrawal confirmed by the server's previous process.
            keys |= await asyncio.to_thread(read_withdrawal_keys, self._layout)
        while True:
            with suppress(UnavailableError):
                message = messages.Withdrawals(keys, restrictions=restrictions)
                if isinstance(reply := await link.connection.call(message), messages.Withdrawals):
                    self.catch_up.reported_withdrawals |= reply.keys
                    self._host.registry.suspended_digests |= {key.dataset_digest for key in reply.keys}
                    with suppress(FedmatchError, OSError):  # The erasure thread logs it, and tries again.
                        await asyncio.to_thread(
                            self.catch_up.restrictions.add_reported_restrictions, reply.restrictions
                        )
                    is_complete = bool(reply.is_complete)
                    break
            await asyncio.sleep(_RETRY_SECONDS)
        if link.withdrawal_reply != (version, is_complete):
            link.puller.request_pull()
        link.stored_withdrawals, link.withdrawal_reply = known_keys, (version, is_complete)
        self._on_restrictions()
        self._on_change()

    async def _replicate_continuously(self, link: ServerLink) -> None:
        def finish_pull(page: messages.Page) -> None:
            version, is_complete = link.withdrawal_reply or (None, False)
            if not link.connection.is_closed and version == self.members.membership.version:
                self.catch_up.add_pull(link.name, page, is_complete)
            if self._get_progress(link) != link.announced_progress:
                self._on_change()

        await self._exchange_withdrawals(link)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(link.puller.pull_continuously(finish_pull, lambda: len(self.members.addresses)))
            while True:
                await self._exchange_withdrawals(link)

    async def _store_records(self, records: Sequence[RunRecord], peer_cursor: tuple[str, messages.Cursor]) -> None:
        await asyncio.shield(self._host.merge_records(records, peer_cursor))  # The end of a link cancels its pull.

    async def _serve_server(self, connection: Connection) -> None:
        host = self._host
        puller = RecordPuller(connection, host.site, host.ledger, host.verifier, self._store_records)
        link = self.links[connection.peer.name] = ServerLink(connection, puller)
        connection.authorize_call = host.outbox.authorize_control_message
        connection.is_needed = partial(self._is_watched, link)
        pull_task = asyncio.create_task(self._replicate_continuously(link))
        self.catch_up.note_connection(link.name)
        try:
            await connection.serve(lambda _, message: self._handle_message(link, message))
        finally:
            pull_task.cancel()
            del self.links[link.name]
            self._probe_successors(link)
            self.catch_up.note_disconnection(link.name)
            self._on_disconnect(connection)
            self._on_change()

    async def _handle_message(self, link: ServerLink, message: messages.ServerToSite) -> messages.SiteToServer | None:
        match message:
            case messages.ServerStatus():
                await self._update_status(link, message)
            case messages.RecordsChanged():
                link.puller.request_pull()
            case messages.Pull():
                return self._host.outbox.authorize_control_message(await self._read_page(link, message.cursor))
            case _:
                self._follow_driven_runs(link, message)
                return await self._handle_request(link, message)
        return None

    def _follow_driven_runs(self, link: ServerLink, message: messages.ServerToSite) -> None:
        if isinstance(message, messages.Open):
            link.driven_run_ids.add(message.record.run_id)
            self._has_opened_run.set()
        elif isinstance(message, messages.Close):
            link.driven_run_ids.discard(message.run_id)

    async def _update_status(self, link: ServerLink, status: messages.ServerStatus) -> None:
        link.server_status, membership = status, self.members.membership
        self._on_change()
        await exchange_membership(self.members, link.connection, status)
        if self.members.membership is not membership:
            self._is_membership_changed.set()
        if link.stored_withdrawals is None and (status.membership_version or 0) <= self.members.membership.version:
            link.are_withdrawals_due.set()

    async def _read_page(self, link: ServerLink, cursor: messages.Cursor) -> messages.Page:
        host, progress = self._host, self._get_progress(link)
        link.announced_progress, link.announcement_time = progress, time.monotonic()

        def is_held(run_id: str) -> bool:
            return link.name in self.members.placement.get_holders(run_id)

        page = await host.state.call_disk(host.ledger.read_page, cursor, host.site, is_held)
        if progress.membership_version != self.members.membership.version:
            progress = progress._replace(is_caught_up=False, has_all_records=False)
        return replace(page, **progress._asdict())
