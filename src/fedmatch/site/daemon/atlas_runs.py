"""Drives a site's part of an atlas: starts its runs, applies the researcher's commands, and requests labels and axes.

Every step follows from the stored part and the run records, so nothing else has to survive a restart.
"""

import asyncio
import logging
import time
from collections.abc import AsyncIterator, Callable, Coroutine
from contextlib import suppress
from typing import TypeVar
from weakref import WeakValueDictionary

from msgspec.structs import replace

from fedmatch.arrays import decode_arrays
from fedmatch.atlas.alignment.schema import is_valid_alignment
from fedmatch.errors import FedmatchError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasAlignment, AtlasRecord, AtlasRun, get_decisions, get_run_progress
from fedmatch.protocol.atlas_state import classify_alignment, classify_run, describe_stop
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.records import RunRecord, Signed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.replication.atlas_verifier import is_removal_in_force, list_run_commands
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.links import ServerLink
from fedmatch.site.storage.atlases import create_alignment_store
from fedmatch.site.storage.deliveries import get_last_received_at, is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import ReleaseHeader, create_release_store
from fedmatch.site.storage.tombstones import write_run_tombstone
from fedmatch.transport.events import wait_for_event

_LOGGER = logging.getLogger(__name__)
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.1, 5.0
_POLL_FRACTION = 0.03
"""The poll interval as a fraction of the time for which a request has been repeated."""
_RECORD_SECONDS = 60.0
"""A run's record is read again after each change, and after this time in case the ledger has been replaced."""
_MAX_FAILURE_SECONDS = 600
"""Each attempt at a transfer that fails starts a process at the sender, and can add an entry to its audit log."""
ALIGNMENT = "alignment"
"""The alignment's key among the delays of the runs."""
_MAX_TRANSFER_COUNT = 4
_RELAY_SECONDS = 120.0
_UNFINISHED = messages.ReleaseRelayed("pending")
"""The state of the labels of a run that has not ended."""
_Reply = TypeVar("_Reply")


class AtlasRunner:
    def __init__(
        self,
        layout: SiteLayout,
        host: SiteHost,
        list_holder_links: Callable[[str], list[ServerLink]],
        cache_labels: Callable[[AtlasRecord], Coroutine[None, None, None]],
    ) -> None:
        self._host, self._list_holder_links, self._cache_labels = host, list_holder_links, cache_labels
        self._layout = layout
        self._record_changes = WeakValueDictionary[str, asyncio.Event]()
        """The events by run id, for as long as a task waits."""
        self._releases, self._alignments = create_release_store(layout), create_alignment_store(layout)
        self._delays: dict[str, dict[str, str]] = {}
        """The delays by the key of an unfinished part and by run id."""
        self._held_labels: dict[str, dict[str, ReleaseHeader]] = {}
        """By run id and key, the stored labels with which a part has stopped following the run."""
        self._disk_lock = asyncio.Lock()
        """The runs of a large atlas must not take all of the event loop's threads."""
        self._transfers = asyncio.Semaphore(_MAX_TRANSFER_COUNT)

    def list_delays(self, key: str) -> dict[str, str]:
        return dict(self._delays.get(key, {}))

    def note_record_change(self, run_id: str) -> None:
        if (event := self._record_changes.pop(run_id, None)) is not None:
            event.set()

    def pop_outdated_keys(self, run_id: str) -> list[str]:
        """Return the parts whose labels the run's changed record supersedes, as after the start from a snapshot."""
        record, held = self._host.ledger.recent_records.get(run_id), self._held_labels.get(run_id, {})
        keys = [key for key, header in held.items() if record and is_superseded(record, header)]
        for key in keys:
            del held[key]
        return keys

    def _watch_record(self, run_id: str) -> asyncio.Event:
        """Call it before reading the record, or a change in between is missed."""
        return self._record_changes.setdefault(run_id, asyncio.Event())

    async def complete_part(self, atlas: AtlasRecord) -> None:
        decisions, delays = get_decisions(atlas), dict[str, str]()
        commands, self._delays[atlas.key] = atlas.group_run_commands(), delays
        async with asyncio.TaskGroup() as tasks:
            if "remove" in decisions.actions or (atlas.header.settings.has_embedding and decisions.is_active):
                tasks.create_task(self._follow_alignment(atlas, delays))
            if decisions.is_active:
                tasks.create_task(self._cache_labels(atlas))
            for run in atlas.runs:
                if decisions.is_active:
                    tasks.create_task(self._complete_run(atlas, run, delays))
                elif commands[run.run_id] or "remove" in decisions.actions:
                    own = replace(atlas, signed_run_commands=tuple(commands[run.run_id]))
                    tasks.create_task(self._apply_commands(own, run.run_id))
        self._delays.pop(atlas.key, None)

    async def _follow_alignment(self, atlas: AtlasRecord, delays: dict[str, str]) -> None:
        """Request the alignment once all runs have succeeded, or delete it with a removed version."""
        start_time = None
        while True:
            try:
                async with self._disk_lock:
                    is_missing = await asyncio.to_thread(self._is_alignment_missing, atlas)
                if not (is_missing and (start_time or await self._wait_for_results(atlas))):
                    delays.pop(ALIGNMENT, None)
                    return
                start_time = start_time or time.monotonic()
                reply = await self._request_alignment(atlas)
                if reply.alignment is not None:
                    async with self._disk_lock:
                        await asyncio.to_thread(self._store_alignment, atlas, reply.alignment)
                    continue
                if reply.is_impossible:
                    delays.pop(ALIGNMENT, None)
                    return
                reason = reply.reason
            except (FedmatchError, OSError, ValueError) as error:
                _LOGGER.error("cannot store or delete the alignment of atlas %s: %s", atlas.key, error)
                reason = f"site {self._host.site} cannot store its alignment"
            _note_delay(delays, ALIGNMENT, reason)
            await (_wait_for_next_poll(start_time) if start_time else asyncio.sleep(_MAX_POLL_SECONDS))

    def _is_alignment_missing(self, atlas: AtlasRecord) -> bool:
        if "remove" in atlas.actions:
            self._alignments.delete_file(atlas.key)
        return not describe_stop(atlas) and self._alignments.read_file(atlas.key) is None

    async def _wait_for_results(self, atlas: AtlasRecord) -> bool:
        """Return True once every run has a result, or False as soon as the alignment is impossible."""
        for run in atlas.runs:
            while True:
                change = self._watch_record(run.run_id)
                progress = get_run_progress(run, await asyncio.to_thread(self._host.ledger.read_record, run.run_id))
                if classify_alignment([progress], is_stored=False).state == "impossible":
                    return False
                if progress.state:
                    break
                await wait_for_event(change, _RECORD_SECONDS)
        return True

    async def _request_alignment(self, atlas: AtlasRecord) -> messages.AlignmentReply:
        reply = messages.AlignmentReply(reason=f"site {self._host.site} reaches no server of the atlas")
        request = messages.RequestAlignment(atlas.key)
        async for reply in self._call_holders(atlas.placement_key, request, messages.AlignmentReply):
            if not reply.is_server_unsuitable:
                break
        return reply

    def _store_alignment(self, atlas: AtlasRecord, alignment: AtlasAlignment) -> None:
        for name, runs in atlas.group_dataset_runs(self._host.site).items():
            if not is_valid_alignment(decode_arrays(alignment.datasets.get(name, b"")), len(runs)):
                raise ValueError(f"the alignment of dataset {name} does not fit its schema")
        self._alignments.write_file(atlas.key, alignment)

    async def _call_holders(
        self, key: str, request: messages.SiteToServer, reply_type: type[_Reply]
    ) -> AsyncIterator[_Reply]:
        """Yield the reply of each server of `key` that gives one."""
        for link in self._list_holder_links(key):
            reply = None
            with suppress(FedmatchError, TimeoutError):
                if link.server_status.version == messages.NODE_VERSION:
                    async with asyncio.timeout(_RELAY_SECONDS):
                        reply = await link.connection.call(request)
            if isinstance(reply, reply_type):
                yield reply

    async def _complete_run(self, atlas: AtlasRecord, run: AtlasRun, delays: dict[str, str]) -> None:
        start_time, failure_count = time.monotonic(), 0
        while True:
            change = self._watch_record(run.run_id)
            if (reply := await self._take_step(atlas, run)) is None:
                if change.is_set():
                    continue
                break
            if reply.reason or not failure_count:
                _note_delay(delays, run.run_id, reply.reason)
            if reply is _UNFINISHED:
                await wait_for_event(change, _RECORD_SECONDS)
                start_time = time.monotonic()
            elif reply.state == "failed":
                await asyncio.sleep(min(2**failure_count, _MAX_FAILURE_SECONDS))
                failure_count += 1
            else:
                await _wait_for_next_poll(start_time)
        delays.pop(run.run_id, None)

    async def _take_step(self, atlas: AtlasRecord, run: AtlasRun) -> messages.ReleaseRelayed | None:
        """Return the state of the labels that the site awaits from `run`, or None if it awaits none."""
        try:
            if await asyncio.to_thread(self._host.ledger.read_record, run.run_id) is None:
                await self._host.outbox.origins.parts.confirm_run(run.run_id)
            async with self._disk_lock:
                record = await asyncio.to_thread(self._start_run, atlas, run)
                signed_release = run.find_incoming_release(self._host.site)
                # Delivered labels can be lost here, so only `_find_labels` tells whether they are needed.
                progress = replace(get_run_progress(run, record), has_labels=False)
                if signed_release is None or classify_run(progress).state == "impossible":
                    return None
                if not record.has_result:
                    return _UNFINISHED
                if header := await asyncio.to_thread(self._find_labels, record, signed_release):
                    self._held_labels.setdefault(run.run_id, {})[atlas.key] = header
                    return None
        except RejectionError as error:
            return messages.ReleaseRelayed("unavailable", f"site {self._host.site}: {error}")
        except (FedmatchError, OSError) as error:
            _LOGGER.error("cannot advance a run of an atlas: %s", error, extra={"run_id": run.run_id})
            cause = error if isinstance(error, SignatureError) else "a disk operation failed"
            return messages.ReleaseRelayed("unavailable", f"site {self._host.site}: {cause}")
        reply = await self._request_labels(run.run_id, signed_release)
        return None if reply.state == "failed" and describe_stop(atlas) else reply

    def _start_run(self, atlas: AtlasRecord, run: AtlasRun) -> RunRecord:
        """Return the run's record. A new one is announced to the run's servers, which then drive it."""
        host = self._host
        if (record := host.ledger.read_record(run.run_id)) is None:
            submitted_at = time.time()
            if atlas.header.submitted_at <= host.verifier.get_expiry_time(atlas.signed_header):
                # The run was submitted with the atlas, so a later expiry of its certificate does not refuse it.
                submitted_at = min(submitted_at, host.verifier.get_expiry_time(run.signed_request))
            host.verifier.verify_record(record := RunRecord(run.signed_request, submitted_at), host.site)
            (record,) = host.store_records([record])
        return record

    def _find_labels(self, record: RunRecord, signed_release: Signed) -> ReleaseHeader | None:
        request = decode_release_request(signed_release).bind_version(record)
        header = self._releases.read_file(f"{record.run_id}/{request.digest}")
        is_current = header and not is_superseded(record, header) and get_last_received_at(record, request) > 0
        return header if is_current else None

    async def _request_labels(self, run_id: str, signed_release: Signed) -> messages.ReleaseRelayed:
        reply = messages.ReleaseRelayed("unavailable", f"site {self._host.site} reaches no server of the run")
        async with self._transfers:
            async for reply in self._call_holders(
                run_id, messages.RelayRelease(signed_release), messages.ReleaseRelayed
            ):
                if reply.state != "unavailable":
                    break
        return reply

    async def _apply_commands(self, atlas: AtlasRecord, run_id: str) -> None:
        """`atlas` has only the commands for `run_id`."""
        start_time = time.monotonic()
        while True:
            try:
                async with self._disk_lock:
                    if await asyncio.to_thread(self._store_commands, atlas, run_id):
                        return
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot cancel or remove a run of an atlas: %s", error, extra={"run_id": run_id})
            await _wait_for_next_poll(start_time)

    def _store_commands(self, atlas: AtlasRecord, run_id: str) -> bool:
        """Return whether none is left. As for a researcher's command, only a settled run can be removed."""
        host = self._host
        if not atlas.signed_run_commands:  # Only the servers held them while both sites of the run were absent.
            if is_removal_in_force(host.verifier, atlas):
                write_run_tombstone(self._layout, run_id)
            return True
        record = stored = host.ledger.read_record(run_id)
        if record is None:
            return True  # If the partner has started the run, it has the same commands.
        signed_actions = {command.action: signed for command, signed in list_run_commands(host.verifier, atlas).items()}
        if record.outcome is None and record.cancellation is None:
            record = replace(record, cancellation=signed_actions.get("cancel"))
        if record.is_settled and record.tombstone is None and "remove" in signed_actions:
            record = replace(record, tombstone=signed_actions["remove"], removed_at=atlas.removed_at or time.time())
        if record != stored:
            host.verifier.verify_record(record, host.site)
            host.store_records([record])
        return record.is_settled or "remove" not in signed_actions


def _note_delay(delays: dict[str, str], key: str, reason: str | None) -> None:
    if reason:
        delays[key] = reason
    else:
        delays.pop(key, None)


async def _wait_for_next_poll(start_time: float) -> None:
    await asyncio.sleep(min(_MIN_POLL_SECONDS + _POLL_FRACTION * (time.monotonic() - start_time), _MAX_POLL_SECONDS))
