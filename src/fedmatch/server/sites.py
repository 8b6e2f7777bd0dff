"""The server's connections to sites, and what each site has reported."""

import asyncio
import logging
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from fedmatch.errors import UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import select_owner
from fedmatch.protocol.placement import Placement, get_site_key
from fedmatch.protocol.quorum import list_informed_sites
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.server.catch_up import CatchUp
from fedmatch.server.members import Members
from fedmatch.server.runs import RunTable
from fedmatch.server.withdrawals import merge_withdrawals
from fedmatch.storage.ledger import LedgerError
from fedmatch.storage.replication import RecordPuller, RecordVerifier
from fedmatch.transport.connection import Connection

_LOGGER = logging.getLogger(__name__)
_MAX_WITNESS_SILENCE_SECONDS = 3.0
"""The timeout of a link with unfinished runs. An idle link has a longer one."""
_PROBE_SILENCE_SECONDS = 2.0
_ACTIVE_SITES_SECONDS = 0.5


@dataclass
class SiteLink:
    connection: Connection
    puller: RecordPuller
    start_time: float
    pull_task: asyncio.Task[None] = field(init=False)
    is_cursor_checked: bool = False
    is_pulled: bool = False
    has_reported: bool = False
    """Whether the site had caught up itself when it was pulled."""
    status: messages.SiteStatus | None = None
    sent_status: messages.ServerStatus | None = None


class SiteRegistry:
    def __init__(
        self, server: str, members: Members, runs: RunTable, verifier: RecordVerifier, on_change: Callable[[], None]
    ) -> None:
        self._server, self._members = server, members
        self._min_membership_version = members.membership.version
        """A site with an older membership may not have offered all the records that this server has to hold."""
        self.replaying_sites: set[str] = set()
        """Those whose last status has missing results."""
        self.links: dict[str, SiteLink] = {}
        self.catalogs = runs.ledger.read_catalogs()
        self.catch_up = CatchUp(members.directory, runs.ledger)
        self._start_time = self.catch_up_time = time.monotonic()
        self._runs, self._verifier, self._on_change = runs, verifier, on_change
        self._disconnect_times: dict[str, float] = {}
        self._server_status = messages.ServerStatus(
            False, messages.NODE_VERSION, membership_version=members.membership.version
        )
        self._declined_runs: dict[str, tuple[str, ...]] = {}
        self._required_version = 0
        self._active_sites, self._active_sites_time = set[str](), 0.0
        members.on_lost_source = self.require_reports
        runs.on_addition = self._announce_record
        runs.ledger.on_quarantine = partial(asyncio.get_running_loop().call_soon_threadsafe, self._restart_catch_up)

    def _restart_catch_up(self) -> None:
        """Answer for no run until its sites have redialled and reported again, as after a start with an empty disk."""
        self.catch_up.reset_sites()
        self.catalogs.clear()
        self.catch_up_time = time.monotonic()
        for link in self.links.values():
            link.pull_task.cancel()
            link.connection.close("the ledger was replaced")

    async def require_reports(self, membership: messages.Membership) -> None:
        """Vouch for no site until it has reported under `membership`, as a server has lost gained records.

        The withdrawals that this server holds both before and after the change are unaffected.
        """
        if membership.version != self._required_version:
            self._min_membership_version = self._required_version = membership.version
            change = Placement(membership.servers, membership.previous_servers)
            sites = self.catch_up.list_withdrawal_sites(self.catalogs)
            self._discard_reports(
                site for site in sites if self._server not in change.get_copy_targets(get_site_key(site))
            )
        await self._runs.worker.call(self.catch_up.store_sites)

    def _discard_reports(self, retained_withdrawal_sites: Iterable[str] = ()) -> None:
        self.catch_up.reset_sites()
        self.catch_up.reset_withdrawals(retained_withdrawal_sites)
        for link in self.links.values():
            link.has_reported = False
            link.puller.request_pull()

    async def _read_page(self, link: SiteLink, cursor: messages.Cursor) -> messages.Page:
        """A cursor from an unknown ledger shows that this server replaces another one with the same name."""
        site, worker, ledger = link.connection.peer.name, self._runs.worker, self._runs.ledger
        is_check_due = cursor.epoch and not link.is_cursor_checked and self.catch_up.caught_up_sites is None
        if is_check_due and not await worker.call(ledger.has_epoch, cursor.epoch):
            self._discard_reports()
            await worker.call(self.catch_up.store_sites)
        link.is_cursor_checked, is_caught_up = True, self.catch_up.has_caught_up_with([site])
        page = await worker.call(ledger.read_page, cursor, site)
        return replace(page, is_caught_up=is_caught_up, has_withdrawals=self.catch_up.has_withdrawals(site))

    def get_status(self, site: str) -> messages.SiteStatus | None:
        """Return the status of `site`, or None if it is not connected."""
        link = self.links.get(site)
        return link.status if link and not link.connection.is_closed else None

    def is_current(self, site: str) -> bool:
        """Return whether `site` is connected and has reported on this connection."""
        return self._is_replicating(site) and self.links[site].has_reported

    def _is_replicating(self, site: str) -> bool:
        if self.get_status(site) is None or self.links[site].puller.has_failed:
            return False
        return self.links[site].connection.silence_seconds <= _MAX_WITNESS_SILENCE_SECONDS

    def probe_sites(self, sites: Iterable[str]) -> bool:
        """Ask each of `sites` whose link is idle for a heartbeat, and return whether none is outstanding."""
        links = filter(None, map(self.links.get, sites if self._members.placement.is_partitioned else ()))
        connections = [link.connection for link in links if link.connection.silence_seconds > _PROBE_SILENCE_SECONDS]
        for connection in connections:
            connection.probe_peer()
        return not connections

    def _is_needed(self, site: str) -> bool:
        if not self._members.placement.is_partitioned:
            return True
        if (now := time.monotonic()) > self._active_sites_time + _ACTIVE_SITES_SECONDS:
            self._active_sites = {name for run in self._runs.active.values() for name in run.record.request.sites}
            self._active_sites_time = now
        return site in self._active_sites

    def list_witnesses(self, record: RunRecord) -> frozenset[str]:
        """Return the holders whose knowledge of the run this server has.

        A site that is still catching up counts for a run without an outcome, whose status says what the site waits for.
        """
        candidates = list_informed_sites(record, self.is_current(record.request.protein_site))
        links = {site: self.links[site] for site in candidates if self._is_replicating(site)}
        sites = {site for site, link in links.items() if (link.has_reported if record.is_settled else link.is_pulled)}
        is_witness = sites or any(self.catch_up.has_caught_up_with([site]) for site in candidates)
        return frozenset({*sites, self._server} if is_witness else ())

    def get_absence_seconds(self, site: str) -> float:
        return time.monotonic() - self._disconnect_times.get(site, self._start_time)

    def select_owner(self, record: RunRecord) -> str | None:
        """Return the server that should drive the run, or None if one of its sites is not connected to this one."""
        protein, rna = (self.get_status(site) for site in record.request.sites)
        if protein is None or rna is None:
            return None
        declined = [name for name, run_ids in protein.declined_runs.items() if record.run_id in run_ids]
        drivers = self._members.placement.get_drivers(record.run_id)
        return select_owner(record.run_id, drivers, protein.servers, rna.servers, declined, record.preferred_server)

    def is_stalled(self, record: RunRecord) -> bool:
        """Return whether a site of the run is connected, but makes no progress with it."""
        statuses = filter(None, map(self.get_status, record.request.sites))
        return any(s.is_stalled or s.is_disk_blocked or record.run_id in s.slow_runs for s in statuses)

    def _describe_upgrade(self, site: str) -> tuple[str | None, str] | None:
        status = self.get_status(site)
        if status is None or status.version == messages.NODE_VERSION:
            return None
        if status.version < messages.NODE_VERSION:
            return site, messages.describe_upgrade(f"site {site}")
        return None, messages.describe_upgrade(f"server {self._server}")

    def check_version(self, site: str) -> None:
        """Raise `UnavailableError`, which names the older one, if `site` and this server have different versions."""
        if upgrade := self._describe_upgrade(site):
            raise UnavailableError(upgrade[1])

    def list_upgrades(self, record: RunRecord) -> list[tuple[str | None, str]]:
        """Return the site (None for this server) and the message of each upgrade that the run has to wait for."""
        algorithm_version = record.request.spec.algorithm_version
        if algorithm_version < ALGORITHM_VERSION:
            statuses = filter(None, map(self.get_status, record.request.sites))
            is_only_server = len(self._members.placement.get_holders(record.run_id)) == 1
            if is_only_server or any(status.version.algorithm > algorithm_version for status in statuses):
                return []  # Its driver fails it. Otherwise a server of the sites' release may still complete it.
        if algorithm_version > ALGORITHM_VERSION:
            return [(None, messages.describe_upgrade(f"server {self._server}"))]
        return list(dict.fromkeys(filter(None, map(self._describe_upgrade, record.request.sites))))

    def announce_status(self, is_ready: bool, is_ledger_available: bool, declined_records: Sequence[RunRecord]) -> None:
        status = messages.ServerStatus(
            is_ready, messages.NODE_VERSION, is_ledger_available, (), self._members.membership.version
        )
        declined_runs: dict[str, tuple[str, ...]] = {}
        for record in declined_records:
            site = record.request.protein_site
            declined_runs[site] = (*declined_runs.get(site, ()), record.run_id)
        if (status, declined_runs) != (self._server_status, self._declined_runs):
            self._server_status, self._declined_runs = status, declined_runs
            for link in self.links.values():
                self._send_status(link)

    def _send_status(self, link: SiteLink) -> None:
        """A site of another version is told that this server is not ready, so that it prefers one of its own."""
        is_same_version = link.status is not None and link.status.version == messages.NODE_VERSION
        status = replace(
            self._server_status,
            is_ready=self._server_status.is_ready and is_same_version,
            declined_runs=self._declined_runs.get(link.connection.peer.name, ()),
        )
        if status != link.sent_status:
            link.sent_status = status
            link.connection.notify(status)

    def _announce_record(self, record: RunRecord) -> None:
        for site in record.request.sites:
            if link := self.links.get(site):
                link.connection.notify(messages.RecordsChanged())

    async def serve_site(self, connection: Connection) -> None:
        site = connection.peer.name
        if previous := self.links.get(site):
            previous.connection.close("replaced by a new connection")
        puller = RecordPuller(connection, site, self._runs.ledger, self._verifier, self._runs.store_records)
        link = self.links[site] = SiteLink(connection, puller, time.monotonic())
        connection.is_needed = partial(self._is_needed, site)
        link.pull_task = asyncio.create_task(
            puller.pull_continuously(partial(self._finish_pull, link), lambda: len(self._members.placement.servers))
        )
        self._send_status(link)
        try:
            await connection.serve(lambda _, message: self._handle_message(link, message))
        finally:
            link.pull_task.cancel()
            if self.links.get(site) is link:
                del self.links[site]
                self._disconnect_times[site] = time.monotonic() - connection.silence_seconds
            self._on_change()

    def _finish_pull(self, link: SiteLink, page: messages.Page) -> None:
        is_outdated = page.membership_version is not None and page.membership_version < self._min_membership_version
        is_caught_up = page.is_caught_up and not is_outdated
        link.is_pulled = True
        link.has_reported |= is_caught_up
        if is_caught_up and self.catch_up.add_site(link.connection.peer.name, page.has_withdrawals):
            link.connection.notify(messages.RecordsChanged())  # The site learns that this server has caught up.
            with suppress(LedgerError):  # The next process then waits for the site again.
                self._runs.worker.start_operation(self.catch_up.store_sites)

    async def merge_withdrawals(self, site: str, message: messages.Withdrawals) -> messages.Withdrawals:
        arguments = self._members.directory, self._runs.ledger, site, message.keys
        return messages.Withdrawals(await self._runs.worker.call(merge_withdrawals, *arguments))

    async def _handle_message(self, link: SiteLink, message: messages.SiteToServer) -> messages.ServerToSite | None:
        site = link.connection.peer.name
        match message:
            case messages.SiteStatus():
                link.status = message
                self._members.set_configured_servers(site, message.configured_servers)
                (self.replaying_sites.add if message.missing_results else self.replaying_sites.discard)(site)
                self._send_status(link)
                self._on_change()
            case messages.Catalog():
                await self.store_catalog(site, message)
            case messages.RecordsChanged(RunRecord() as record):
                await self._merge_record(link, record)
            case messages.RecordsChanged():
                link.puller.request_pull()
            case messages.Pull():
                return await self._read_page(link, message.cursor)
            case messages.Membership():
                return await self._members.adopt_membership(message)
            case messages.Withdrawals():
                return await self.merge_withdrawals(site, message)
            case _:
                link.connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        return None

    async def _merge_record(self, link: SiteLink, record: RunRecord) -> None:
        run = self._runs.active.get(record.run_id)
        if run is None or merge_records(run.record, record) != run.record:
            try:
                self._verifier.verify_record(record, link.connection.peer.name)
                await self._runs.store_record(record)
            except (SignatureError, LedgerError):
                link.puller.has_failed = True
                link.puller.request_pull()  # It logs the cause, and retries a write.

    async def store_catalog(self, site: str, catalog: messages.Catalog) -> None:
        """Keep the catalog, so that runs can be submitted while the site is offline."""
        if self.catalogs.get(site) != catalog:
            self.catalogs[site] = catalog
            try:
                await self._runs.worker.call(self._runs.ledger.store_catalog, site, catalog)
            except LedgerError as error:
                _LOGGER.warning("cannot store the catalog of site %s: %s", site, error)
