"""The server's connections to sites, and what each site has reported."""

import asyncio
import logging
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from fedmatch.protocol import messages
from fedmatch.protocol.ownership import select_owner
from fedmatch.protocol.records import RunRecord
from fedmatch.server.runs import RunTable
from fedmatch.storage.ledger import LedgerError
from fedmatch.storage.replication import RecordPuller, RecordVerifier
from fedmatch.transport.connection import Connection

_LOGGER = logging.getLogger(__name__)


@dataclass
class SiteLink:
    connection: Connection
    puller: RecordPuller
    pull_task: asyncio.Task[None]
    status: messages.SiteStatus | None = None


class SiteRegistry:
    def __init__(self, runs: RunTable, verifier: RecordVerifier, on_change: Callable[[], None]) -> None:
        self.links: dict[str, SiteLink] = {}
        self.catalogs = runs.ledger.read_catalogs()
        self.reported_sites: set[str] = set()
        """The sites whose records this process has merged at least once."""
        self._start_time = self.catch_up_time = time.monotonic()
        self._runs, self._verifier, self._on_change = runs, verifier, on_change
        self._disconnect_times: dict[str, float] = {}
        self._server_status = messages.ServerStatus(is_ready=False)
        runs.ledger.on_quarantine = partial(asyncio.get_running_loop().call_soon_threadsafe, self._restart_catch_up)

    def _restart_catch_up(self) -> None:
        """Answer for no run until its sites have redialled and reported again, as after a start with an empty disk."""
        self.reported_sites.clear()
        self.catalogs.clear()
        self.catch_up_time = time.monotonic()
        for link in self.links.values():
            link.pull_task.cancel()
            link.connection.close("the ledger was replaced")

    def get_status(self, site: str) -> messages.SiteStatus | None:
        """Return the status of `site`, or None if it is not connected."""
        link = self.links.get(site)
        return link.status if link and not link.connection.is_closed else None

    def get_absence_seconds(self, site: str) -> float:
        return time.monotonic() - self._disconnect_times.get(site, self._start_time)

    def select_owner(self, record: RunRecord) -> str | None:
        """Return the server that should drive the run, or None if one of its sites cannot work for this server."""
        protein, rna = (self.get_status(site) for site in record.request.sites)
        if protein is None or rna is None or protein.is_stalled or rna.is_stalled:
            return None
        return select_owner(record.run_id, protein.servers, rna.servers)

    def announce_readiness(self, is_ready: bool) -> None:
        if is_ready != self._server_status.is_ready:
            self._server_status = messages.ServerStatus(is_ready)
            for link in self.links.values():
                link.connection.notify(self._server_status)

    async def serve_site(self, connection: Connection) -> None:
        site = connection.peer.name
        if previous := self.links.get(site):
            previous.connection.close("replaced by a new connection")
        puller = RecordPuller(connection, site, self._runs.ledger, self._verifier, self._runs.store_records)
        pull_task = asyncio.create_task(puller.pull_continuously(lambda: self.reported_sites.add(site)))
        link = self.links[site] = SiteLink(connection, puller, pull_task)
        connection.notify(self._server_status)
        try:
            await connection.serve(lambda _, message: self._handle_message(link, message))
        finally:
            pull_task.cancel()
            if self.links.get(site) is link:
                del self.links[site]
                self._disconnect_times[site] = time.monotonic() - connection.silence_seconds
            self._on_change()

    async def _handle_message(self, link: SiteLink, message: messages.SiteToServer) -> messages.Page | None:
        site = link.connection.peer.name
        match message:
            case messages.SiteStatus():
                link.status = message
                self._on_change()
            case messages.Catalog():
                await self._store_catalog(site, message)
            case messages.RecordsChanged():
                link.puller.request_pull()
            case messages.Pull():
                return await asyncio.to_thread(self._runs.ledger.read_page, message.cursor, site)
            case _:
                link.connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        return None

    async def _store_catalog(self, site: str, catalog: messages.Catalog) -> None:
        """Keep the catalog, so that runs can be submitted while the site is offline."""
        if self.catalogs.get(site) != catalog:
            self.catalogs[site] = catalog
            try:
                await asyncio.to_thread(self._runs.ledger.store_catalog, site, catalog)
            except LedgerError as error:
                _LOGGER.warning("cannot store the catalog of site %s: %s", site, error)
