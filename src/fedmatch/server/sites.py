"""The server's connections to sites, and what each site has reported."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace
from prometheus_client import Gauge

from fedmatch.errors import UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import select_owner
from fedmatch.protocol.records import RunRecord, merge_records
from fedmatch.protocol.spec import ALGORITHM_VERSION
from fedmatch.protocol.typed_records import TypedRecord
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.puller import RecordPuller, get_announcement_seconds
from fedmatch.replication.server_state import ServerCatchUp
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.replication.watches import RunAges
from fedmatch.replication.withdrawals import SiteRecords, create_site_records, merge_site_records, read_withdrawals
from fedmatch.server.ledger import BatchWriter
from fedmatch.server.members import Members
from fedmatch.server.runs import RunTable
from fedmatch.server.waits import CATCH_UP_SECONDS
from fedmatch.transport.config import NodeConfig
from fedmatch.transport.connection import Connection

_LOGGER = logging.getLogger(__name__)
_ABSENT_SITES = Gauge("fedmatch_site_absence_seconds", "For how long each site has been unreachable.", ["site"])
_ACTIVE_SITES_SECONDS = 0.5


@dataclass
class SiteLink:
    connection: Connection
    puller: RecordPuller
    start_time: float
    pull_task: asyncio.Task[None] = field(init=False)
    last_page: messages.Page | None = None
    """The last pull's page, with no collection but `partners`; None if the pull does not count for the catch-up."""
    status: messages.SiteStatus | None = None
    sent_status: messages.ServerStatus | None = None
    has_catalog: bool = False
    """A restored site reports its status before it may publish its catalog."""
    start_failure: str | None = None
    withdrawal_error: str | None = None
    """Why this server could not store the site's withdrawals. A site sends its first status only after that."""


class SiteRegistry:
    relay_release: Callable[[str, messages.RelayRelease], Awaitable[messages.ReleaseRelayed]]
    request_alignment: Callable[[str, messages.RequestAlignment], Awaitable[messages.AlignmentReply]]
    read_atlas_parts: Callable[[str, messages.GetAtlasParts], Awaitable[messages.AtlasParts]]
    """These three handle the requests of a site. They are set before the server accepts connections."""

    def __init__(
        self,
        server: str,
        config: NodeConfig,
        members: Members,
        runs: RunTable,
        verifier: RecordVerifier,
        on_change: Callable[[], None],
    ) -> None:
        self._server, self._members = server, members
        self.replaying_sites: set[str] = set()
        """The sites whose last status has missing results."""
        self.links: dict[str, SiteLink] = {}
        self.catalogs = runs.ledger.read_catalogs()
        self.catch_up = ServerCatchUp(server, members, config.sites, config.retired_sites or (), self._repeat_pulls)
        self.catch_up.seen_sites |= runs.ledger.list_sites().union(self.catalogs)
        self.received_catalogs = {
            s: catalog
            for s, catalog in self.catalogs.items()
            if s in self.catch_up.retired_sites and not catalog.is_outdated
        }
        """The catalogs without those that were only read from the ledger, and that may therefore predate an edit of a
        policy.
        """
        self.withdrawn_datasets: set[tuple[str, str]] = set()
        """The site and the digest of each dataset with a withdrawal that this server holds."""
        with suppress(LedgerError):  # The exchange with each site reports it.
            for site, withdrawals in read_withdrawals(members.directory, runs.ledger).items():
                self._note_withdrawals(site, withdrawals)
        self._announcement: asyncio.TimerHandle | None = None
        self._start_time = self.catch_up_time = time.monotonic()
        self._runs, self._verifier, self._on_change = runs, verifier, on_change
        self._catalog_writer = BatchWriter(runs.worker, runs.ledger.store_catalogs)
        self._record_writer = BatchWriter[SiteRecords, list[messages.Withdrawals]](
            runs.worker, lambda requests: merge_site_records(members.directory, runs.ledger, requests)
        )
        self._disconnect_times: dict[str, float] = {}
        self._server_status = messages.ServerStatus(
            False, messages.NODE_VERSION, membership_version=members.membership.version
        )
        self._declined_runs: dict[str, tuple[str, ...]] = {}
        self._active_sites, self._active_sites_time, self._run_ages = set[str](), 0.0, RunAges()
        self._measured_site_count: int | None = None
        runs.on_addition = self._announce_record
        runs.ledger.on_quarantine = partial(asyncio.get_running_loop().call_soon_threadsafe, self._restart_catch_up)

    def _restart_catch_up(self) -> None:
        """Answer for no run until its sites have redialled and reported again, as after a start with an empty disk."""
        self.catch_up.reset_records()
        self.catalogs.clear()
        for link in self.links.values():
            link.pull_task.cancel()
            link.connection.close("the ledger was replaced")

    def _repeat_pulls(self) -> None:
        self.catch_up_time = time.monotonic()
        for link in self.links.values():
            link.last_page = None
            link.puller.request_pull()

    async def _read_page(self, site: str, cursor: messages.Cursor) -> messages.Page:
        catch_up, version = self.catch_up, self._members.membership.version
        pulled_sites, self._runs.site_copies.cursors[site] = catch_up.history.peers, cursor
        return replace(
            await self._runs.worker.call(self._runs.ledger.read_page, cursor, site),
            membership_version=version,
            pulled_peers=pulled_sites,
            known_sites=catch_up.seen_sites,
            catalog_version=self.catalogs[site].version if site in self.catalogs else 0,
            clock_time=time.time(),
        )

    def get_status(self, site: str) -> messages.SiteStatus | None:
        """Return the status of `site`, or None if it is not connected."""
        link = self.links.get(site)
        return link.status if link and not link.connection.is_closed else None

    def is_responsive(self, site: str) -> bool:
        return (status := self.get_status(site)) is not None and not status.is_disk_blocked

    def list_active_sites(self) -> frozenset[str]:
        return (self.catch_up.known_sites - self.catch_up.retired_sites).union(self.links)

    def is_wait_over(self, sites: Collection[str] | None = None) -> bool:
        """Return whether none of `sites`, by default all, is worth waiting for. This decides no quorum."""

        def is_awaited(site: str) -> bool:
            link = self.links.get(site)
            start_time = max(self.catch_up_time, link.start_time if link else 0.0)
            return time.monotonic() - start_time <= CATCH_UP_SECONDS and not (link and link.last_page and link.status)

        self.catch_up.follow_placement()
        return not any(map(is_awaited, sites or self.list_active_sites() or [""]))

    def describe_catch_up(self, site: str) -> str | None:
        """Return why `site` sends no data yet, or has not reached the level that the connected nodes allow."""
        if (status := self.get_status(site)) is None:
            return None
        if reason := self._members.describe_conflict(site) or status.catch_up_reason:
            return reason
        page, servers = self.links[site].last_page, self._members.placement.live_servers

        def reaches_all_servers(name: str) -> bool:
            other = self.get_status(name)
            return bool(other and self.links[name].last_page and other.servers.keys() >= servers)

        if page is None or not page.has_withdrawals:
            return f"server {self._server} is catching up with it"
        if reaches_all_servers(site) and any(map(reaches_all_servers, set(self.links).difference(page.partners or ()))):
            return "it is catching up with its servers"
        return None

    def _is_needed(self, site: str) -> bool:
        if not self._members.placement.is_partitioned:
            return True
        if (now := time.monotonic()) > self._active_sites_time + _ACTIVE_SITES_SECONDS:
            runs = self._runs.active
            run_ids = *self._run_ages.select_old_runs(runs), *(run_id for run_id in runs if runs[run_id].driver)
            self._active_sites = {name for run_id in run_ids for name in runs[run_id].record.request.sites}
            self._active_sites_time = now
        return site in self._active_sites

    def get_absence_seconds(self, site: str) -> float:
        return time.monotonic() - self._disconnect_times.get(site, self._start_time)

    def _add_site_metrics(self) -> None:
        if len(self.catch_up.seen_sites) != self._measured_site_count:
            self._measured_site_count = len(self.catch_up.seen_sites)
            for site in self.catch_up.known_sites - self.catch_up.retired_sites:
                _ABSENT_SITES.labels(site).set_function(partial(self._measure_absence, site))

    def _measure_absence(self, site: str) -> float:
        return 0.0 if site in self.links else self.get_absence_seconds(site)

    def select_owner(self, record: RunRecord) -> str | None:
        """Return the server that should drive the run, or None if one of its sites is not connected to this one."""
        protein, rna = (self.get_status(site) for site in record.request.sites)
        if protein is None or rna is None:
            return None
        declined = [name for name, run_ids in protein.declined_runs.items() if record.run_id in run_ids]
        declined += protein.slow_servers + rna.slow_servers
        drivers = self._members.placement.get_holders(record.run_id)
        return select_owner(record.run_id, drivers, protein.servers, rna.servers, declined, record.preferred_server)

    def is_avoided(self, record: RunRecord) -> bool:
        """Return whether a site of the run reports this server as slow or as not ready."""
        statuses = filter(None, map(self.get_status, record.request.sites))
        return any(self._server in s.slow_servers or not s.servers.get(self._server) for s in statuses)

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
        self.catch_up.follow_placement()
        self._add_site_metrics()
        status = messages.ServerStatus(
            is_ready,
            messages.NODE_VERSION,
            is_ledger_available,
            (),
            self._members.membership.version,
            is_slow=self._runs.worker.is_slow,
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
        store_records = partial(self._store_pulled_records, site)
        puller = RecordPuller(connection, site, self._runs.ledger, self._verifier, store_records)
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

    async def _store_pulled_records(
        self, site: str, records: Sequence[RunRecord], cursor: tuple[str, messages.Cursor]
    ) -> None:
        await self._runs.store_records(records, cursor)
        self.catch_up.add_seen_sites({name for record in records for name in record.request.sites})
        for record in records:
            self._runs.note_site_copy(site, record)

    def _finish_pull(self, link: SiteLink, page: messages.Page) -> None:
        site, pulled_sites = link.connection.peer.name, self.catch_up.history.peers
        is_counted = self.catch_up.add_pull(site, page)
        link.last_page = replace(page, records=(), pulled_peers=None, known_sites=frozenset()) if is_counted else None
        if len(self.catch_up.history.peers) != len(pulled_sites) and self._announcement is None:
            delay_seconds = get_announcement_seconds(len(self._members.placement.servers), len(self.links))
            self._announcement = asyncio.get_running_loop().call_later(delay_seconds, self._announce_catch_up)

    def _announce_catch_up(self) -> None:
        """A site reaches level 2 by pulling again."""
        self._announcement = None
        for link in self.links.values():
            link.connection.notify(messages.RecordsChanged())

    async def merge_withdrawals(self, site: str, message: messages.Withdrawals) -> messages.Withdrawals:
        is_complete = site in self.catch_up.withdrawal_sites
        return replace(await self.store_site_records(site, create_site_records(site, message)), is_complete=is_complete)

    async def store_site_records(self, site: str, records: Sequence[TypedRecord]) -> messages.Withdrawals:
        replies, index = await self._record_writer.write_record((site, records))
        self._note_withdrawals(site, replies[index])
        return replies[index]

    def _note_withdrawals(self, site: str, withdrawals: messages.Withdrawals) -> None:
        self.withdrawn_datasets.update((site, key.dataset_digest) for key in withdrawals.keys)

    async def _handle_message(self, link: SiteLink, message: messages.SiteToServer) -> messages.ServerToSite | None:
        site = link.connection.peer.name
        match message:
            case messages.SiteStatus():
                link.status = message
                self._members.set_configured_servers(site, message.configured_servers)
                if self._members.describe_conflict(site):
                    self.catch_up.history.remove_peer(site)
                    link.last_page = None
                (self.replaying_sites.add if message.missing_results else self.replaying_sites.discard)(site)
                self._send_status(link)
                self._on_change()
                if message.is_catalog_outdated:
                    await self._invalidate_catalog(link)
            case messages.StartFailure():
                link.start_failure = message.reason
            case messages.Catalog():
                self.received_catalogs[site], link.has_catalog = message, True
                await self.store_catalog(site, message)
            case messages.RecordsChanged(RunRecord() as record):
                await self._merge_record(link, record)
            case messages.RecordsChanged():
                link.puller.request_pull()
            case messages.Pull():
                with suppress(LedgerError):  # The site repeats a request that gets no result.
                    return await self._read_page(site, message.cursor)
            case messages.RelayRelease():
                return await self.relay_release(site, message)
            case messages.RequestAlignment():
                return await self.request_alignment(site, message)
            case messages.GetAtlasParts():
                with suppress(UnavailableError):  # The site counts this server as absent.
                    return await self.read_atlas_parts(site, message)
            case messages.Membership():
                return await self._members.adopt_membership(message)
            case messages.Withdrawals():
                return await self._exchange_withdrawals(link, message)
            case _:
                link.connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        return None

    async def _exchange_withdrawals(self, link: SiteLink, message: messages.Withdrawals) -> messages.Withdrawals | None:
        """Return None if they cannot be stored. The site then repeats its request."""
        site = link.connection.peer.name
        try:
            reply = await self.merge_withdrawals(site, message)
        except LedgerError as error:
            if link.withdrawal_error is None:
                _LOGGER.error("cannot exchange withdrawals with site %s: %s", site, error)
            link.withdrawal_error = str(error)
            return None
        link.withdrawal_error = None
        return reply

    async def _merge_record(self, link: SiteLink, record: RunRecord) -> None:
        run = self._runs.active.get(record.run_id)
        if run is None or merge_records(run.record, record) != run.record:
            try:
                self._verifier.verify_record(record, link.connection.peer.name)
                await self._runs.store_record(record)
            except (SignatureError, LedgerError):
                link.puller.request_pull()  # It logs the cause, and retries a write.
                return
        self._runs.note_site_copy(link.connection.peer.name, record)

    async def _invalidate_catalog(self, link: SiteLink) -> None:
        """The mark is stored, so that it outlasts both the link and this process."""
        site, link.has_catalog = link.connection.peer.name, False
        self.received_catalogs.pop(site, None)
        await self.store_catalog(site, replace(self.catalogs.get(site, messages.Catalog(())), is_outdated=True))

    def has_current_catalog(self, site: str) -> bool:
        """Return whether `site` has sent its catalog on its present link, and has reported no change since."""
        return site in self.links and self.links[site].has_catalog

    async def store_catalog(self, site: str, catalog: messages.Catalog) -> None:
        """Keep the catalog, so that runs can be submitted while the site is offline."""
        self.catch_up.add_seen_sites({site})
        if site in self.catch_up.retired_sites and not catalog.is_outdated:
            self.received_catalogs[site] = catalog
        if self.catalogs.get(site) != catalog:
            self.catalogs[site] = catalog
            try:
                await self._catalog_writer.write_record((site, catalog))
            except LedgerError as error:
                _LOGGER.warning("cannot store the catalog of site %s: %s", site, error)
