"""The site process. It dials every server and opens no port."""

import asyncio
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, InputError
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import messages
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.daemon.atlas_parts import PartTable
from fedmatch.site.daemon.atlas_releases import AtlasSender
from fedmatch.site.daemon.atlas_servers import fetch_parts
from fedmatch.site.daemon.atlases import AtlasHandler
from fedmatch.site.daemon.denials import DenialAuditor
from fedmatch.site.daemon.erasures import ErasureWorker
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.links import ServerLink, ServerLinks
from fedmatch.site.daemon.memory import free_erased_datasets
from fedmatch.site.daemon.origins import OriginChecks
from fedmatch.site.daemon.outbox import Outbox
from fedmatch.site.daemon.permissions import Permissions, create_input_reader
from fedmatch.site.daemon.registry import DatasetRegistry
from fedmatch.site.daemon.release_jobs import JobQueues
from fedmatch.site.daemon.releases import ReleaseHandler
from fedmatch.site.daemon.runs import RunQueue
from fedmatch.site.daemon.scrubber import Scrubber
from fedmatch.site.daemon.selection import SelectionResolver
from fedmatch.site.daemon.site_state import SiteState
from fedmatch.site.daemon.start_failure import open_storage
from fedmatch.site.daemon.workers.pool import WorkerPool
from fedmatch.site.governance.message_rules import get_message_rule
from fedmatch.site.governance.verification import list_stores
from fedmatch.site.migration.steps import migrate_site
from fedmatch.site.migration.successors import replace_weak_floors
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.records import SiteLedger
from fedmatch.site.storage.replays import write_replay_failures
from fedmatch.storage.files import read_small_file
from fedmatch.system import count_cores, get_default_thread_count
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_STATUS_INTERVAL_SECONDS = 1.0
_MIN_STATUS_INTERVAL_SECONDS = 0.05
_MAX_FILE_PASS_SECONDS = 1.0
_BLOCKED_DISK_SECONDS = 10.0
"""A disk operation that takes this long, or half the round deadline, frees the capacity that the site's runs hold."""
_Result = TypeVar("_Result")


class _Site:
    def __init__(self, layout: SiteLayout, ledger: SiteLedger) -> None:
        self._layout = layout
        self._is_changed, self._are_files_changed = asyncio.Event(), asyncio.Event()
        self._written_replay_failures: dict[str, messages.Rejected] | None = None
        self._has_unpublished_change = True
        """False while all connected servers have been sent the catalog. An edit may precede the start."""
        self._catalog_policy: bytes | None = None
        """The content of the policy file before the catalog was last read."""
        self._file_pass_time = math.inf
        """When the pass of `_follow_files` that is in progress has started."""
        self._loop = asyncio.get_running_loop()
        thread_count = layout.config.thread_count or get_default_thread_count()
        site = read_identity(layout.directory).name
        registry = DatasetRegistry(layout, site, thread_count)
        self._state = state = SiteState(layout, ledger, registry.has_withdrawal)
        permissions = Permissions(create_input_reader(layout, registry), state.call_disk)
        self._jobs = jobs = JobQueues(layout.directory)
        self._workers = WorkerPool(layout, registry, thread_count)
        verifier = RecordVerifier(layout.directory)
        self._parts = PartTable(
            layout, site, verifier, state.disk_timer, lambda *read: fetch_parts(self._servers, *read)
        )
        origins = OriginChecks(
            site,
            state,
            registry,
            verifier,
            permissions,
            self._parts,
            find_catch_up_rejection=lambda: self._catch_up.find_rejection(),
            read_catalog=self._read_catalog,
        )
        self._host: SiteHost = SiteHost(
            site,
            state,
            registry,
            permissions,
            Outbox(layout.directory, origins),
            verifier,
            on_announcement=lambda *change: self._servers.announce_record(*change),
            create_model=self._workers.create_model,
            on_record_change=lambda run_id: self._atlases.note_record_change(run_id),
            selections=SelectionResolver(layout, jobs),
        )
        self._scrubber = Scrubber(list_stores(layout, ledger), self._host.handle_lost_file)
        self._scrubber.restore_missing_copies()
        self._releases = ReleaseHandler(
            layout,
            self._host,
            jobs,
            lambda: self._catch_up.restrictions.superseded_datasets,
            lambda: self._catch_up.clocks.read_upper_bound(),
        )
        self._atlas_sender = AtlasSender(
            layout, self._host, jobs, lambda: self._catch_up.restrictions.superseded_datasets
        )
        self._queue, self._denials = RunQueue(self._host), DenialAuditor(self._host)
        self._servers: ServerLinks = ServerLinks(
            layout,
            self._host,
            self._handle_message,
            on_restrictions=self._are_files_changed.set,
            on_disconnect=self._queue.release_leases,
            on_change=self._is_changed.set,
        )
        self._links, self._catch_up = self._servers.links, self._servers.catch_up
        self._atlases: AtlasHandler = AtlasHandler(
            layout, self._host, self._servers.list_holder_links, self._atlas_sender, self._is_changed.set
        )
        ledger.on_quarantine = lambda: self._call_on_loop(self._servers.restart_catch_up)

    def _call_on_loop(self, callback: Callable[[], None]) -> None:
        with suppress(RuntimeError):  # The loop closes before the worker threads end.
            self._loop.call_soon_threadsafe(callback)

    async def serve(self) -> None:
        await self._host.recover_state()
        try:
            await self._serve_continuously()
        except asyncio.CancelledError:
            await self._state.apply_log()  # Not needed for safety; a stopped site then has an empty log.
            raise

    async def _serve_continuously(self) -> None:
        ErasureWorker(
            self._layout, self._host, self._catch_up, lambda: self._call_on_loop(self._is_changed.set)
        ).start_thread()
        self._host.registry.start_threads(lambda: self._call_on_loop(self._are_files_changed.set))
        await self._workers.start()
        self._scrubber.start_thread()
        await asyncio.gather(
            self._report_continuously(),
            self._follow_files(),
            self._state.apply_continuously(),
            self._atlases.complete_parts(),
            free_erased_datasets(self._host.registry, self._queue, self._jobs, self._workers),
            self._servers.dial_continuously(),
        )

    async def _call_disk(self, function: Callable[..., _Result], *arguments: Any) -> _Result:
        with self._state.disk_timer.track_operation():
            return await asyncio.to_thread(function, *arguments)

    def _get_status(self) -> messages.SiteStatus:
        config, disk_seconds = self._layout.config, self._state.get_blocked_seconds()
        deadline_seconds = config.round_deadline_seconds
        links = {name: link for name, link in self._links.items() if link.server_status.is_ledger_available}
        return messages.SiteStatus(
            servers={name: link.is_ready for name, link in links.items()},
            max_open_runs=self._queue.admission.max_weight,
            is_stalled=disk_seconds > deadline_seconds or self._workers.is_stalled(deadline_seconds),
            missing_results=self._host.replays.list_due_runs(),
            version=messages.NODE_VERSION,
            is_disk_blocked=disk_seconds > min(_BLOCKED_DISK_SECONDS, deadline_seconds / 2),
            slow_runs=self._workers.list_slow_runs(deadline_seconds),
            declined_runs={name: runs for name, link in links.items() if (runs := link.server_status.declined_runs)},
            epoch=self._catch_up.state.epoch,
            slow_servers=tuple(name for name, link in links.items() if link.is_slow),
            configured_servers=tuple(server.name for server in config.servers),
            catch_up_reason=self._catch_up.describe_wait(),
            atlas_digest=self._parts.digest,
            worker_counts=self._workers.count_workers(),
        )

    async def _report_continuously(self) -> None:
        """This never waits for the disk."""
        status = self._get_status()
        while True:
            self._is_changed.clear()
            if self._is_catalog_change_delayed():
                for link in self._links.values():  # A server discards the catalog, and so needs it again.
                    link.is_catalog_outdated, link.sent_catalog = True, None
            status = _reuse_if_equal(status, self._get_status())
            self._servers.report_status(status)
            await _wait_for_change(self._is_changed)

    def _read_policy_bytes(self) -> bytes | None:
        with suppress(OSError):
            return read_small_file(self._layout.policy_path)
        return None

    def _is_catalog_change_delayed(self) -> bool:
        """Return whether `_follow_files` waits for a disk, while the servers lack a change or an edit of the policy."""
        if time.monotonic() < self._file_pass_time + _MAX_FILE_PASS_SECONDS:
            return False
        return self._has_unpublished_change or self._read_policy_bytes() != self._catalog_policy

    async def _follow_files(self) -> None:
        """Publish the catalog, and exchange replay requests and their failures with the site's commands."""
        catalog = messages.Catalog(())
        while True:
            self._are_files_changed.clear()
            self._workers.add_missing_workers()
            # Taken first: a server's restrictions may forbid what the site's own files still publish.
            links = [link for link in self._links.values() if link.withdrawal_reply]
            may_publish = self._catch_up.may_publish_catalog()
            self._file_pass_time = min(self._file_pass_time, time.monotonic())
            policy = await self._call_disk(self._read_policy_bytes)
            current, self._catalog_policy = await self._call_disk(self._read_catalog), policy
            max_version = max(catalog.version, self._catch_up.state.max_catalog_version, 1)
            if replace(current, version=catalog.version) != catalog:
                self._has_unpublished_change = True
            if replace(current, version=max_version) != catalog:
                catalog = replace(current, version=max(max_version + 1, int(1000 * time.time())))
            outdated_links = [link for link in links if may_publish and link.sent_catalog is not catalog]
            # They share one flush.
            if not all(await asyncio.gather(*(self._publish_catalog(link, catalog) for link in outdated_links))):
                continue
            for link in links:
                link.is_catalog_pending = False
            if links and all(link.sent_catalog is catalog for link in links):
                self._has_unpublished_change = False
            self._is_changed.set()
            try:
                await self._call_disk(self._exchange_replay_files)
            except OSError as error:
                _LOGGER.error("cannot update the replays: %s", error)
            self._file_pass_time = math.inf
            await _wait_for_change(self._are_files_changed)

    def _read_catalog(self) -> messages.Catalog:
        return self._restrict_catalog(self._host.registry.get_catalog())

    def _restrict_catalog(self, catalog: messages.Catalog) -> messages.Catalog:
        """Return `catalog` without what the site had stopped publishing after its backup."""
        restrictions = self._catch_up.restrictions
        if restrictions.is_policy_outdated:
            return messages.Catalog((), researchers=(), dataset_researchers={})
        datasets = (
            item for item in catalog.datasets if (item.name, item.digest) not in restrictions.superseded_datasets
        )
        return replace(catalog, datasets=tuple(datasets))

    def _reject_superseded_dataset(self, record: RunRecord) -> messages.Rejected | None:
        side = record.request.get_side(self._host.site)
        name, digest = record.request.get_dataset_name(side), record.request.spec.get_dataset(side)
        if record.commits or (name, digest) not in self._catch_up.restrictions.superseded_datasets:
            return None
        return messages.Rejected(
            "refused", f"dataset {name} was superseded after the site's backup; its steward has to prepare it again"
        )

    def _exchange_replay_files(self) -> None:
        self._host.poll_replay_requests()
        if (rejections := self._host.replays.get_rejections()) != self._written_replay_failures:
            write_replay_failures(self._layout.data_directory, rejections)
            self._written_replay_failures = rejections

    async def _publish_catalog(self, link: ServerLink, catalog: messages.Catalog) -> bool:
        """Return False if `catalog` has become outdated before it could leave."""
        try:
            message = await self._host.outbox.authorize_message(catalog, link.name)
        except RejectionError:
            return False
        except (LedgerError, OSError) as error:
            _LOGGER.error("cannot publish the catalog, because the audit log is not writable: %s", error)
            link.is_catalog_outdated = self._has_unpublished_change
        else:
            link.sent_catalog, link.is_catalog_outdated = catalog, False
            link.connection.notify(message)
        return True

    async def _handle_message(self, link: ServerLink, message: messages.ServerToSite) -> messages.SiteToServer | None:
        reply = await self._answer_message(link, message)
        await self._denials.audit_reply(message, reply, link.name)
        return reply

    async def _answer_message(self, link: ServerLink, message: messages.ServerToSite) -> messages.SiteToServer | None:
        if not isinstance(message, messages.Open | messages.Merge):
            return await self._create_reply(link, message)
        # Taken first: a pull that ends later may have added something to the record.
        link_levels = self._catch_up.state.get_link_levels(message.record)
        reply = await self._create_reply(link, message)
        return (
            replace(reply, link_levels=link_levels) if isinstance(reply, messages.Opened | messages.Merged) else reply
        )

    def _may_start_round(self, link: ServerLink, message: messages.Open) -> bool:
        """Apply the checks that otherwise lie between `Opened` and the first step."""
        if self._host.site not in message.record.request.sites or message.partner_serial_number is None:
            return False
        is_partner_revoked = self._host.verifier.is_revoked(int(message.partner_serial_number, 16))
        return not (
            is_partner_revoked or _reject_outdated_server(link) or self._reject_superseded_dataset(message.record)
        )

    async def _open_run(
        self, link: ServerLink, message: messages.Open, catch_up_rejection: messages.Rejected | None
    ) -> messages.SiteToServer:
        if message.starts_first_round and (catch_up_rejection or not self._may_start_round(link, message)):
            message = replace(message, starts_first_round=False)
        reply = await self._queue.handle_message(link.connection, message)
        if not isinstance(reply, messages.Opened):
            return reply
        if reply.rejection:  # A refusal ends the run, so the policy behind it must be known to be current.
            is_premature = catch_up_rejection and reply.rejection.kind == "refused"
            return replace(reply, rejection=catch_up_rejection) if is_premature else reply
        rejection = _reject_outdated_server(link) or catch_up_rejection or self._reject_superseded_dataset(reply.record)
        return replace(reply, rejection=rejection, next_output=None) if rejection else reply

    async def _create_reply(self, link: ServerLink, message: messages.ServerToSite) -> messages.SiteToServer | None:
        rejection = self._catch_up.find_rejection() if get_message_rule(message).requires_catch_up else None
        match message:
            case messages.Close():
                self._queue.close_run(link.connection, message)
                if message.rejection is not None:
                    self._is_changed.set()
            case messages.Open():
                return await self._open_run(link, message, rejection)
            case _ if rejection:
                return self._host.outbox.authorize_control_message(rejection)
            case messages.GetReleaseKey() | messages.ComputeRelease() | messages.Release():
                return await self._releases.handle_message(message, link.name)
            case messages.ComputeAtlasSummary() | messages.ComputePopulations():
                return await self._atlas_sender.handle_message(message, link.name)
            case messages.ListAtlases() | messages.MergeAtlas() | messages.GetAtlasProgress():
                atlas_reply = await self._atlases.handle_message(message, link.name)
                return self._host.outbox.authorize_control_message(atlas_reply)
            case _ if isinstance(message, messages.RunMessage):
                return await self._queue.handle_message(link.connection, message)
            case _:
                link.connection.close(f"{type(message).__name__} is not a request", logging.WARNING)
        return None


def _reject_outdated_server(link: ServerLink) -> messages.Rejected | None:
    """An older server can settle an outcome with this site, but cannot drive its rounds."""
    if link.server_status.version < messages.NODE_VERSION:
        return messages.Rejected("unavailable", messages.describe_upgrade(f"server {link.connection.peer.name}"))
    return None


def _reuse_if_equal(previous: _Result, value: _Result) -> _Result:
    """An unchanged value keeps its identity, so that it is not compared again for each server."""
    return previous if previous == value else value


async def _wait_for_change(is_changed: asyncio.Event) -> None:
    await asyncio.sleep(_MIN_STATUS_INTERVAL_SECONDS)
    await wait_for_event(is_changed, _STATUS_INTERVAL_SECONDS)


async def serve_site(directory: Path) -> None:
    layout = load_layout(directory)
    if not layout.config.servers:
        raise InputError(f"the configuration in {directory} lists no servers")
    ledger = SiteLedger(layout)
    try:
        migrate_site(layout, thread_count=layout.config.thread_count)
        replace_weak_floors(layout, layout.config.thread_count or count_cores())
    except (FedmatchError, OSError) as error:  # The site still serves its results, and tries again.
        _LOGGER.error("cannot migrate the site: %s", error)
    site = await open_storage(layout, lambda: _Site(layout, ledger))
    await site.serve()
