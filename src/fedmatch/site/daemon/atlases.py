"""Stores the site's parts of atlases, reports their progress, and keeps one task for each unfinished part."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable
from contextlib import suppress

import msgspec

from fedmatch.errors import FedmatchError, NotFoundError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord, get_run_progress
from fedmatch.protocol.versions import compute_digest
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.site.daemon.atlas_releases import AtlasSender
from fedmatch.site.daemon.atlas_runs import ALIGNMENT, AtlasRunner
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.links import ServerLink
from fedmatch.site.storage.atlases import create_alignment_store, create_atlas_store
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
        self._host, self._on_change = host, on_change
        self._store, self._alignments = create_atlas_store(layout), create_alignment_store(layout)
        self._runner = AtlasRunner(layout, host, list_holder_links, sender.cache_labels)
        self.note_record_change = self._runner.note_record_change
        self._digests: dict[str, str] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._write_lock = asyncio.Lock()
        self._pulled_servers = defaultdict[str, set[str]](set)
        """The pulled servers by `ListAtlases.placement`."""
        self.digest = ""
        """The value for `SiteStatus.atlas_digest`."""
        for key in self._store.list_names():
            self._note_part(key, self._read_intact_part(key))

    def _read_intact_part(self, key: str) -> AtlasRecord | None:
        """The servers send a part again that the site does not list."""
        with suppress(OSError):
            return self._store.read_file(key)
        return None

    def _note_part(self, key: str, record: AtlasRecord | None) -> None:
        if record is None:
            self._digests.pop(key, None)
            self._pulled_servers.clear()
        else:
            self._digests[key] = record.digest
        self.digest = compute_digest(msgspec.msgpack.encode(self._digests, order="deterministic"))

    async def complete_parts(self) -> None:
        """Resume the parts that were stored before the start, the newest version of an atlas first."""
        for key in sorted(self._digests, reverse=True):
            async with self._write_lock:
                if record := await asyncio.to_thread(self._read_intact_part, key):
                    self._restart_task(record)

    def _restart_task(self, record: AtlasRecord) -> None:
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
                    return messages.AtlasDigests(dict(self._digests), frozenset(pulled_servers))
                case messages.MergeAtlas():
                    record = await self._merge_part(message.key, message.record)
                    return messages.AtlasMerged(None if record == message.record else record)
                case messages.GetAtlasProgress():
                    if (record := await self._merge_part(message.key, None)) is None:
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

    def _write_part(self, key: str, received: AtlasRecord | None) -> AtlasRecord | None:
        with self._host.state.disk_timer.track_operation():
            stored = self._store.read_file(key)
            if received is None:
                return stored
            if received.key != key:
                raise SignatureError(f"the record of atlas {received.header.name} does not have the key {key}")
            verify_atlas(self._host.verifier, received, self._host.site)
            if (merged := stored.merge(received) if stored else received) != stored:
                self._store.write_file(key, merged)
            return merged

    async def _merge_part(self, key: str, received: AtlasRecord | None) -> AtlasRecord | None:
        async with self._write_lock:
            record = await asyncio.to_thread(self._write_part, key, received)
            if (record and record.digest) != self._digests.get(key):
                self._note_part(key, record)
                if record is not None:
                    self._restart_task(record)
                self._on_change()
        return record

    def _read_progress(self, record: AtlasRecord) -> AtlasProgress:
        runs = {run.run_id: run for run in record.runs}
        run_records = self._host.ledger.read_records(list(runs))
        progress = {item.run_id: get_run_progress(runs[item.run_id], item) for item in run_records}
        alignment = self._alignments.read_file(record.key)
        return AtlasProgress(record.key, progress, {self._host.site: alignment.digest} if alignment else {})
