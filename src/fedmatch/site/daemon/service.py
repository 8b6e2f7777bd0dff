"""The site process. It dials every server and opens no port."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from fedmatch.errors import InputError
from fedmatch.method.self_test import check_site_kernels
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.releases import ReleaseHandler
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.governance.audit import AuditLog
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.catalog import remove_scratch_directories
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.storage.ledger import Ledger
from fedmatch.storage.replication import RecordPuller, RecordVerifier
from fedmatch.system import get_default_thread_count
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import maintain_connection

_LOGGER = logging.getLogger(__name__)
_SERVER_LINK = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
_STATUS_INTERVAL_SECONDS = 1.0
_MIN_STATUS_INTERVAL_SECONDS = 0.05


@dataclass
class _ServerLink:
    connection: Connection
    is_ready: bool = False
    sent_catalog: messages.Catalog | None = None
    sent_status: messages.SiteStatus | None = None
    has_unannounced_records: bool = False


class _Site:
    def __init__(self, layout: SiteLayout, ledger: Ledger) -> None:
        self._layout = layout
        self._links: dict[str, _ServerLink] = {}
        self._is_changed = asyncio.Event()
        self._loop = asyncio.get_running_loop()
        thread_count = layout.config.thread_count or get_default_thread_count()
        site = read_identity(layout.directory).name
        registry = DatasetRegistry(layout, site, thread_count)
        self._audit_log = AuditLog(layout)
        self._host = SiteHost(
            site,
            ledger,
            RunStorage(layout),
            registry,
            Egress(site, registry, self._audit_log),
            RecordVerifier(layout.directory),
            on_announcement=lambda: self._call_on_loop(self._mark_records_changed),
            cell_executor=ThreadPoolExecutor(thread_count),
        )
        self._releases = ReleaseHandler(layout, self._host)
        self._queue = RunQueue(self._host, thread_count)
        ledger.on_quarantine = lambda: self._call_on_loop(self._restart_catch_up)

    def _restart_catch_up(self) -> None:
        for link in self._links.values():
            link.connection.close("the ledger was replaced")

    def _call_on_loop(self, callback: Callable[[], None]) -> None:
        with suppress(RuntimeError):  # The loop closes before the worker threads end.
            self._loop.call_soon_threadsafe(callback)

    def _mark_records_changed(self) -> None:
        for link in self._links.values():
            link.has_unannounced_records = True
        self._is_changed.set()

    async def serve(self) -> None:
        remove_scratch_directories(self._layout)
        self._host.registry.start_threads(lambda: self._call_on_loop(self._is_changed.set))
        check_site_kernels()
        try:
            self._audit_log.restore_segments()
        except OSError as error:
            _LOGGER.error("cannot restore the audit log from its other copy: %s", error)
        directory, config = self._layout.directory, self._layout.config
        await asyncio.gather(
            self._report_continuously(),
            *(
                maintain_connection(
                    directory, [server], messages.SITE_PATH, _SERVER_LINK, self._serve_server, config.proxy
                )
                for server in config.servers
            ),
        )

    def _notify_server(self, link: _ServerLink, message: messages.SiteToServer) -> None:
        link.connection.notify(self._host.egress.release_message(message, link.connection.peer.name))

    async def _report_continuously(self) -> None:
        """Send each server whatever has changed since it was last told."""
        while True:
            self._is_changed.clear()
            catalog = self._host.registry.get_catalog()
            for link in list(self._links.values()):
                await self._publish_catalog(link, catalog)
            status = messages.SiteStatus(
                servers={name: link.is_ready for name, link in self._links.items()},
                max_open_runs=self._queue.max_open_runs,
                is_stalled=self._queue.get_longest_step_seconds() > self._layout.config.round_deadline_seconds,
                missing_results=self._host.list_missing_results(),
            )
            for link in self._links.values():
                if link.sent_status != status:
                    link.sent_status = status
                    self._notify_server(link, status)
                if link.has_unannounced_records:
                    link.has_unannounced_records = False
                    self._notify_server(link, messages.RecordsChanged())
            await asyncio.sleep(_MIN_STATUS_INTERVAL_SECONDS)
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_changed.wait(), _STATUS_INTERVAL_SECONDS)

    async def _publish_catalog(self, link: _ServerLink, catalog: messages.Catalog) -> None:
        if link.sent_catalog == catalog:
            return
        try:
            message = await asyncio.to_thread(self._host.egress.release_message, catalog, link.connection.peer.name)
        except OSError as error:
            _LOGGER.error("cannot publish the catalog, because the audit log is not writable: %s", error)
        else:
            link.sent_catalog = catalog
            link.connection.notify(message)

    async def _store_records(self, records: Sequence[RunRecord], peer_cursor: tuple[str, messages.Cursor]) -> None:
        await asyncio.to_thread(self._host.store_records, records, peer_cursor)

    async def _serve_server(self, connection: Connection) -> None:
        host = self._host
        link = self._links[connection.peer.name] = _ServerLink(connection)
        puller = RecordPuller(connection, host.site, host.ledger, host.verifier, self._store_records)
        pull_task = asyncio.create_task(puller.pull_continuously())
        try:
            await connection.serve(lambda _, message: self._handle_message(link, message))
        finally:
            pull_task.cancel()
            del self._links[connection.peer.name]
            self._queue.release_leases(connection)
            self._is_changed.set()

    async def _handle_message(self, link: _ServerLink, message: messages.ServerToSite) -> messages.SiteToServer | None:
        match message:
            case messages.ServerStatus():
                link.is_ready = message.is_ready
                self._is_changed.set()
            case messages.Close():
                self._queue.release_leases(link.connection, message.run_id)
            case messages.Pull():
                page = await asyncio.to_thread(self._host.ledger.read_page, message.cursor, self._host.site)
                return self._host.egress.release_message(page, link.connection.peer.name)
            case messages.ComputeRelease() | messages.Release():
                return await self._releases.handle_message(message, link.connection.peer.name)
            case messages.Page():
                link.connection.close("Page is not a request", logging.WARNING)
            case _:
                return await self._queue.handle_message(link.connection, message)
        return None


async def serve_site(directory: Path) -> None:
    layout = load_layout(directory)
    if not layout.config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    ledger = Ledger(layout.data_directory)
    site = await ledger.retry_until_available(lambda: _Site(layout, ledger))
    await site.serve()
