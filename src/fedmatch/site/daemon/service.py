"""The site process. It dials every server and opens no port."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from fedmatch.errors import InputError, UnavailableError
from fedmatch.method.self_test import check_kernels
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.catch_up import CatchUp
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.memory import free_erased_datasets
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.release_jobs import JobQueues
from fedmatch.site.daemon.releases import ReleaseHandler
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.daemon.scrubber import Scrubber
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.governance.audit import AuditLog
from fedmatch.site.governance.egress import Egress
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.site.storage.replays import write_replay_failures
from fedmatch.site.storage.runs import RunStorage
from fedmatch.site.storage.stores import list_stores
from fedmatch.storage.replication import RecordPuller, RecordVerifier
from fedmatch.system import get_default_thread_count
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.endpoints import maintain_connection
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_SERVER_LINK = LinkOptions(messages.ServerToSite, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
_STATUS_INTERVAL_SECONDS = 1.0
_MIN_STATUS_INTERVAL_SECONDS = 0.05
_BLOCKED_DISK_SECONDS = 10.0
"""A disk operation that takes this long, or half the round deadline, frees the capacity that the site's runs hold."""
_UNKNOWN_STATUS = messages.ServerStatus(False, messages.NodeVersion(0, 0))
_Result = TypeVar("_Result")


@dataclass
class _ServerLink:
    connection: Connection
    puller: RecordPuller
    server_status: messages.ServerStatus = _UNKNOWN_STATUS
    are_withdrawals_due: asyncio.Event = field(default_factory=asyncio.Event)
    stored_withdrawals: frozenset[messages.WithdrawalKey] | None = None
    is_catch_up_announced: bool = False
    is_catalog_pending: bool = True
    sent_catalog: messages.Catalog | None = None
    sent_status: messages.SiteStatus | None = None
    has_unannounced_records: bool = False

    @property
    def is_ready(self) -> bool:
        return self.server_status.is_ready and self.server_status.version == messages.NODE_VERSION


class _Site:
    def __init__(self, layout: SiteLayout, ledger: SiteLedger) -> None:
        ledger.restore_records()
        self._layout = layout
        self._links: dict[str, _ServerLink] = {}
        self._is_changed, self._are_files_changed = asyncio.Event(), asyncio.Event()
        self._written_replay_failures: dict[str, messages.Rejected] | None = None
        self._loop = asyncio.get_running_loop()
        thread_count = layout.config.thread_count or get_default_thread_count()
        site = read_identity(layout.directory).name
        registry = DatasetRegistry(layout, site, thread_count)
        self._jobs = jobs = JobQueues(layout.directory)
        self._host = SiteHost(
            site,
            ledger,
            RunStorage(layout),
            registry,
            Egress(layout.directory, site, registry, AuditLog(layout)),
            RecordVerifier(layout.directory),
            on_announcement=lambda: self._call_on_loop(self._mark_records_changed),
            cell_executor=ThreadPoolExecutor(thread_count),
            selections=SelectionResolver(layout, jobs),
        )
        self._catch_up = CatchUp(layout, site, ledger)
        self._scrubber = Scrubber(list_stores(layout, ledger))
        self._scrubber.restore_missing_copies()
        self._releases = ReleaseHandler(layout, self._host, jobs)
        self._queue = RunQueue(self._host, thread_count)
        ledger.on_quarantine = lambda: self._call_on_loop(self._restart_catch_up)

    def _restart_catch_up(self) -> None:
        self._catch_up.reset_records()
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
        ErasureWorker(
            self._layout, self._host, self._catch_up, lambda: self._call_on_loop(self._is_changed.set)
        ).start_thread()
        self._host.registry.start_threads(lambda: self._call_on_loop(self._are_files_changed.set))
        check_kernels()
        self._scrubber.start_thread()
        directory, config = self._layout.directory, self._layout.config
        await asyncio.gather(
            self._report_continuously(),
            self._follow_files(),
            free_erased_datasets(self._host.registry, self._queue, self._jobs),
            *(
                maintain_connection(
                    directory, [server], messages.SITE_PATH, _SERVER_LINK, self._serve_server, config.proxy
                )
                for server in config.servers
            ),
        )

    def _notify_server(self, link: _ServerLink, message: messages.SiteToServer) -> None:
        link.connection.notify(self._host.egress.authorize_message(message, link.connection.peer.name))

    async def _call_disk(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        with self._host.disk_timer.track_operation():
            return await asyncio.to_thread(function, *arguments)

    def _get_status(self) -> messages.SiteStatus:
        config, disk_seconds = self._layout.config, self._host.disk_timer.get_longest_seconds()
        slow_runs = self._queue.list_slow_runs(config.round_deadline_seconds)
        links = {name: link for name, link in self._links.items() if link.server_status.is_ledger_available}
        return messages.SiteStatus(
            servers={name: link.is_ready for name, link in links.items()},
            max_open_runs=self._queue.max_open_runs,
            is_stalled=disk_seconds > config.round_deadline_seconds or len(slow_runs) >= self._queue.worker_count,
            missing_results=self._host.replays.list_due_runs(),
            version=messages.NODE_VERSION,
            is_disk_blocked=disk_seconds > min(_BLOCKED_DISK_SECONDS, config.round_deadline_seconds / 2),
            slow_runs=slow_runs,
            declined_runs={name: runs for name, link in links.items() if (runs := link.server_status.declined_runs)},
            configured_servers=tuple(server.name for server in config.servers),
        )

    async def _report_continuously(self) -> None:
        """Send each server whatever has changed since it was last told. This never waits for the disk."""
        while True:
            self._is_changed.clear()
            status = self._get_status()
            for link in self._links.values():
                if link.sent_status != status and (status.is_disk_blocked or not link.is_catalog_pending):
                    link.sent_status = status
                    self._notify_server(link, status)
                if link.stored_withdrawals not in (None, self._catch_up.local_withdrawals or frozenset()):
                    link.are_withdrawals_due.set()
                if not link.is_catch_up_announced and self._is_caught_up(link):
                    link.is_catch_up_announced = link.has_unannounced_records = True
                if link.has_unannounced_records:
                    link.has_unannounced_records = False
                    self._notify_server(link, messages.RecordsChanged())
            await _wait_for_change(self._is_changed)

    async def _follow_files(self) -> None:
        """Publish the catalog, and exchange replay requests and their failures with the site's commands."""
        while True:
            self._are_files_changed.clear()
            catalog = await self._call_disk(self._host.registry.get_catalog)
            for link in list(self._links.values()):
                await self._publish_catalog(link, catalog)
                link.is_catalog_pending = False
            self._is_changed.set()
            try:
                await self._call_disk(self._exchange_replay_files)
            except OSError as error:
                _LOGGER.error("cannot update the replays: %s", error)
            await _wait_for_change(self._are_files_changed)

    def _exchange_replay_files(self) -> None:
        self._host.poll_replay_requests()
        if (rejections := self._host.replays.get_rejections()) != self._written_replay_failures:
            write_replay_failures(self._layout.data_directory, rejections)
            self._written_replay_failures = rejections

    async def _publish_catalog(self, link: _ServerLink, catalog: messages.Catalog) -> None:
        if link.sent_catalog == catalog:
            return
        try:
            message = await self._call_disk(self._host.egress.authorize_message, catalog, link.connection.peer.name)
        except OSError as error:
            _LOGGER.error("cannot publish the catalog, because the audit log is not writable: %s", error)
        else:
            link.sent_catalog = catalog
            link.connection.notify(message)

    async def _store_records(self, records: Sequence[RunRecord], peer_cursor: tuple[str, messages.Cursor]) -> None:
        await asyncio.to_thread(self._host.store_records, records, peer_cursor)

    def _is_caught_up(self, link: _ServerLink) -> bool:
        """Return whether the server of `link` lacks no confirmed write of this site once it has pulled."""
        withdrawals = self._catch_up.local_withdrawals
        return withdrawals is not None and link.stored_withdrawals == withdrawals and self._catch_up.is_complete()

    async def _exchange_withdrawals(self, link: _ServerLink) -> None:
        """Wait until an exchange is due, and repeat it until it succeeds."""
        await link.are_withdrawals_due.wait()
        keys = self._catch_up.local_withdrawals or frozenset()
        while link.server_status.version.protocol > 2:  # An older server has withdrawals only as notices of runs.
            with suppress(UnavailableError):
                message = self._host.egress.authorize_message(messages.Withdrawals(keys), link.connection.peer.name)
                if isinstance(reply := await link.connection.call(message), messages.Withdrawals):
                    self._catch_up.reported_withdrawals |= reply.keys
                    self._host.registry.suspended_digests |= {key.dataset_digest for key in reply.keys}
                    break
            await asyncio.sleep(_STATUS_INTERVAL_SECONDS)
        link.stored_withdrawals = keys
        link.are_withdrawals_due.clear()
        self._is_changed.set()

    async def _replicate_continuously(self, link: _ServerLink) -> None:
        def finish_pull(is_caught_up: bool) -> None:
            self._catch_up.add_server(link.connection.peer.name, is_caught_up)
            if not link.is_catch_up_announced:
                self._is_changed.set()

        await self._exchange_withdrawals(link)
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(link.puller.pull_continuously(finish_pull))
            while True:
                await self._exchange_withdrawals(link)

    async def _serve_server(self, connection: Connection) -> None:
        host = self._host
        puller = RecordPuller(connection, host.site, host.ledger, host.verifier, self._store_records)
        link = self._links[connection.peer.name] = _ServerLink(connection, puller)
        pull_task = asyncio.create_task(self._replicate_continuously(link))
        self._are_files_changed.set()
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
                link.server_status = message
                if link.stored_withdrawals is None:
                    link.are_withdrawals_due.set()
                self._is_changed.set()
            case messages.Close():
                self._queue.close_run(link.connection, message)
                if message.rejection is not None:
                    self._is_changed.set()
            case messages.RecordsChanged():
                link.puller.request_pull()
            case messages.Pull():
                is_caught_up = self._is_caught_up(link)
                link.is_catch_up_announced &= is_caught_up
                page = await self._call_disk(self._host.ledger.read_page, message.cursor, self._host.site)
                page = replace(page, is_caught_up=is_caught_up)
                return self._host.egress.authorize_message(page, link.connection.peer.name)
            case messages.Step() | messages.Accept() | messages.Finish() | messages.ComputeRelease() if (
                rejection := self._catch_up.find_rejection()
            ):
                return self._host.egress.authorize_message(rejection, link.connection.peer.name)
            case messages.GetReleaseKey() | messages.ComputeRelease() | messages.Release():
                return await self._releases.handle_message(message, link.connection.peer.name)
            case messages.Page() | messages.Withdrawals():
                link.connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
            case _:
                rejection = _reject_outdated_server(link) or self._catch_up.find_rejection()
                reply = await self._queue.handle_message(link.connection, message)
                is_accepted = isinstance(reply, messages.Opened) and reply.rejection is None
                return replace(reply, rejection=rejection) if is_accepted else reply
        return None


def _reject_outdated_server(link: _ServerLink) -> messages.Rejected | None:
    """An older server can settle an outcome with this site, but cannot drive its rounds."""
    if link.server_status.version < messages.NODE_VERSION:
        return messages.Rejected("unavailable", messages.describe_upgrade(f"server {link.connection.peer.name}"))
    return None


async def _wait_for_change(is_changed: asyncio.Event) -> None:
    await asyncio.sleep(_MIN_STATUS_INTERVAL_SECONDS)
    await wait_for_event(is_changed, _STATUS_INTERVAL_SECONDS)


async def serve_site(directory: Path) -> None:
    layout = load_layout(directory)
    if not layout.config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    ledger = SiteLedger(layout)
    site = await ledger.retry_until_available(lambda: _Site(layout, ledger))
    await site.serve()
