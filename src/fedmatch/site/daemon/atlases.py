"""Exchanges the site's parts of atlases, reports their progress, and keeps one task for each unfinished part."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, NotFoundError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord, AtlasRun, RunProgress, get_decisions, get_run_progress
from fedmatch.protocol.records import RunRecord
from fedmatch.site.daemon.atlas_releases import AtlasSender
from fedmatch.site.daemon.atlas_runs import ALIGNMENT, AtlasRunner
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.links import ServerLink
from fedmatch.site.daemon.registry import ChangedColumnError
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.layout import SiteLayout

_LOGGER = logging.getLogger(__name__)


class AtlasHandler:
    def __init__(
        self,
        layout: SiteLayout,
        host: SiteHost,
        list_holder_links: Callable[[str], list[ServerLink]],
        sender: AtlasSender,
        on_change: Callable[[], None],
    ) -> None:
        self._host, self._on_change, self._parts = host, on_change, host.outbox.origins.parts
        self._parts.on_change = self._follow_change
        self._alignments = create_alignment_store(layout)
        self._runner = AtlasRunner(layout, host, list_holder_links, sender.cache_labels)
        self._resumptions: set[asyncio.Task[None]] = set()
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._task_inputs: dict[str, object] = {}
        """The decisions with which each task has started. A mere proposal must not interrupt a transfer."""
        self._pulled_servers = defaultdict[str, set[str]](set)
        """The pulled servers by `ListAtlases.placement`."""

    def _follow_change(self, record: AtlasRecord | None) -> None:
        if record is None:
            self._pulled_servers.clear()
            self._task_inputs.clear()
        else:
            self._restart_task(record)
        self._on_change()

    async def complete_parts(self) -> None:
        """Resume the parts that were stored before the start, the newest version of an atlas first."""
        for key in sorted(self._parts.digests, reverse=True):
            await self._resume_part(key)

    async def _resume_part(self, key: str) -> None:
        async with self._parts.write_lock:
            if record := await asyncio.to_thread(self._parts.read_intact_part, key):
                self._restart_task(record)

    def note_record_change(self, run_id: str) -> None:
        self._runner.note_record_change(run_id)
        for key in self._runner.pop_outdated_keys(run_id):
            self._task_inputs.pop(key, None)
            self._resumptions.add(task := asyncio.create_task(self._resume_part(key)))
            task.add_done_callback(self._resumptions.discard)

    def _restart_task(self, record: AtlasRecord) -> None:
        if (inputs := (get_decisions(record), record.removed_at)) == self._task_inputs.get(record.key):
            return
        self._task_inputs[record.key] = inputs
        if task := self._tasks.get(record.key):
            task.cancel()
        self._tasks[record.key] = asyncio.create_task(self._runner.complete_part(record))

    async def handle_message(
        self, message: messages.AtlasMessage, server: str
    ) -> messages.AtlasReply | messages.Rejected:
        try:
            match message:
                case messages.ListAtlases():
                    pulled_servers = self._pulled_servers[message.placement]
                    pulled_servers.update([server] if message.is_exchanged else ())
                    hidden_keys = () if message.has_decisions else self._parts.keys_with_decisions
                    digests = {key: digest for key, digest in self._parts.digests.items() if key not in hidden_keys}
                    return messages.AtlasDigests(digests, frozenset(pulled_servers), self._parts.epoch)
                case messages.MergeAtlas():
                    record = await self._parts.merge_part(message.key, message.record)
                    return messages.AtlasMerged(None if record == message.record else record)
                case messages.GetAtlasProgress():
                    if (record := await self._parts.merge_part(message.key, None)) is None:
                        raise NotFoundError("it has not stored its part of the atlas yet")
                    progress = await asyncio.to_thread(self._read_progress, record)
                    delays = self._runner.list_delays(message.key)
                    alignment_delay = delays.pop(ALIGNMENT, None)
                    return messages.AtlasReport(progress, delays, alignment_delay)
        except SignatureError as error:
            return messages.Rejected("refused", str(error))
        except NotFoundError as error:
            return messages.Rejected("unavailable", str(error))
        except (FedmatchError, OSError) as error:
            _LOGGER.error("cannot read or write an atlas: %s", error)
            return messages.Rejected("unavailable", "a disk operation failed")

    def _read_run_progress(self, atlas: AtlasRecord, run: AtlasRun, record: RunRecord) -> RunProgress:
        progress, site = get_run_progress(run, record), self._host.site
        is_sent = progress.has_labels or get_run_progress(run, record, run.request.get_partner(site)).has_labels
        if record.has_result and not is_sent and (digest := run.get_annotation_digest(site)):
            column = atlas.header.settings.get_label_column(site, run.request.get_side(site))
            with suppress(FedmatchError):  # An absent dataset may return.
                try:
                    self._host.registry.check_annotations(run.request, column, digest)
                except ChangedColumnError as error:
                    return replace(progress, obstacle=f"at site {site} {error}")
        return progress

    def _read_progress(self, record: AtlasRecord) -> AtlasProgress:
        runs = {run.run_id: run for run in record.runs}
        run_records = self._host.ledger.read_records(list(runs))
        progress = {item.run_id: self._read_run_progress(record, runs[item.run_id], item) for item in run_records}
        alignment = self._alignments.read_file(record.key)
        return AtlasProgress(record.key, progress, {self._host.site: alignment.digest} if alignment else {})
