"""Drives a site's part of an atlas: starts its runs, applies the researcher's commands and requests the labels.

Every step follows from the stored part and the run records, so nothing else has to survive a restart.
"""

import asyncio
import logging
import time
from collections.abc import Callable, Sequence
from contextlib import suppress

import msgspec
from msgspec.structs import replace

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import AtlasRecord, AtlasRun
from fedmatch.protocol.records import RunCommand, RunRecord, Signed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.site.daemon.host import SiteHost
from fedmatch.site.daemon.links import ServerLink
from fedmatch.site.storage.deliveries import get_last_received_at, is_superseded
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.releases import create_release_store

_LOGGER = logging.getLogger(__name__)
_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.1, 5.0
_POLL_FRACTION = 0.03
"""Of the time for which a run has been waited for."""
_MAX_FAILURE_SECONDS = 600
"""Each attempt at a transfer that fails starts a process at the sender, and can add an entry to its audit log."""
_MAX_TRANSFER_COUNT = 4
_RELAY_SECONDS = 120.0


class AtlasRunner:
    def __init__(
        self, layout: SiteLayout, host: SiteHost, list_holder_links: Callable[[str], list[ServerLink]]
    ) -> None:
        self._host, self._list_holder_links = host, list_holder_links
        self._releases = create_release_store(layout)
        self._delays: dict[str, dict[str, str]] = {}
        """By the key of an unfinished part and by run id."""
        self._disk_lock = asyncio.Lock()
        """The runs of a large atlas must not take all of the event loop's threads."""
        self._transfers = asyncio.Semaphore(_MAX_TRANSFER_COUNT)

    def list_delays(self, key: str) -> dict[str, str]:
        return dict(self._delays.get(key, {}))

    async def complete_part(self, atlas: AtlasRecord) -> None:
        commands, delays = atlas.group_run_commands(), dict[str, str]()
        self._delays[atlas.key] = delays
        async with asyncio.TaskGroup() as tasks:
            for run in atlas.runs:
                if not atlas.actions:
                    tasks.create_task(self._complete_run(run, delays))
                elif commands[run.run_id]:
                    tasks.create_task(self._apply_commands(run.run_id, commands[run.run_id]))
        self._delays.pop(atlas.key, None)

    async def _complete_run(self, run: AtlasRun, delays: dict[str, str]) -> None:
        start_time, failure_count = time.monotonic(), 0
        while (reply := await self._take_step(run)) is not None:
            if reply.reason:
                delays[run.run_id] = reply.reason
            elif not failure_count:
                delays.pop(run.run_id, None)
            if reply.state == "failed":
                await asyncio.sleep(min(2**failure_count, _MAX_FAILURE_SECONDS))
                failure_count += 1
            elif reply.state == "delivered":
                await asyncio.sleep(_MIN_POLL_SECONDS)
            else:
                await _wait_for_next_poll(start_time)
        delays.pop(run.run_id, None)

    async def _take_step(self, run: AtlasRun) -> messages.ReleaseRelayed | None:
        """Return the state of the labels that the site awaits from `run`, or None if it awaits none."""
        try:
            async with self._disk_lock:
                record = await asyncio.to_thread(self._start_run, run)
                signed_release = run.find_incoming_release(self._host.site)
                if signed_release is None or record.tombstone or record.signed_notices:
                    return None
                if not record.has_result:
                    return None if record.is_settled else messages.ReleaseRelayed("pending")
                if await asyncio.to_thread(self._has_labels, record, signed_release):
                    return None
        except (FedmatchError, OSError) as error:
            _LOGGER.error("cannot advance a run of an atlas: %s", error, extra={"run_id": run.run_id})
            cause = error if isinstance(error, SignatureError) else "a disk operation failed"
            return messages.ReleaseRelayed("unavailable", f"site {self._host.site}: {cause}")
        return await self._request_labels(run.run_id, signed_release)

    def _start_run(self, run: AtlasRun) -> RunRecord:
        """Return the run's record. A new one is announced to the run's servers, which then drive it."""
        host = self._host
        if (record := host.ledger.read_record(run.run_id)) is None:
            host.verifier.verify_record(record := RunRecord(run.signed_request, submitted_at=time.time()), host.site)
            (record,) = host.store_records([record], is_pushed=True)
        return record

    def _has_labels(self, record: RunRecord, signed_release: Signed) -> bool:
        request = decode_release_request(signed_release).bind_version(record)
        header = self._releases.read_file(f"{record.run_id}/{request.digest}")
        return header is not None and not is_superseded(record, header) and get_last_received_at(record, request) > 0

    async def _request_labels(self, run_id: str, signed_release: Signed) -> messages.ReleaseRelayed:
        reply = messages.ReleaseRelayed("unavailable", f"site {self._host.site} reaches no server of the run")
        async with self._transfers:
            for link in self._list_holder_links(run_id):
                if link.server_status.version != messages.NODE_VERSION:
                    continue
                with suppress(FedmatchError, TimeoutError):
                    async with asyncio.timeout(_RELAY_SECONDS):
                        result = await link.connection.call(messages.RelayRelease(signed_release))
                    if not isinstance(result, messages.ReleaseRelayed):
                        raise UnavailableError(f"expected ReleaseRelayed, got {type(result).__name__}")
                    if (reply := result).state != "unavailable":
                        break
        return reply

    async def _apply_commands(self, run_id: str, commands: Sequence[Signed]) -> None:
        start_time = time.monotonic()
        while True:
            try:
                async with self._disk_lock:
                    if await asyncio.to_thread(self._store_commands, run_id, commands):
                        return
            except (FedmatchError, OSError) as error:
                _LOGGER.error("cannot cancel or remove a run of an atlas: %s", error, extra={"run_id": run_id})
            await _wait_for_next_poll(start_time)

    def _store_commands(self, run_id: str, commands: Sequence[Signed]) -> bool:
        """Return whether none is left. As for a researcher's command, only a settled run can be removed."""
        host, signed_actions = self._host, {}
        record = stored = host.ledger.read_record(run_id)
        if record is None:
            return True  # If the partner has started the run, it has the same commands.
        for signed in commands:
            with suppress(SignatureError):
                host.verifier.check_not_revoked(signed)
                signed_actions[msgspec.msgpack.decode(signed.body, type=RunCommand).action] = signed
        if record.outcome is None and record.cancellation is None:
            record = replace(record, cancellation=signed_actions.get("cancel"))
        if record.is_settled and record.tombstone is None and "remove" in signed_actions:
            record = replace(record, tombstone=signed_actions["remove"], removed_at=time.time())
        if record != stored:
            host.verifier.verify_record(record, host.site)
            host.store_records([record], is_pushed=True)
        return record.is_settled or "remove" not in signed_actions


async def _wait_for_next_poll(start_time: float) -> None:
    await asyncio.sleep(min(_MIN_POLL_SECONDS + _POLL_FRACTION * (time.monotonic() - start_time), _MAX_POLL_SECONDS))
