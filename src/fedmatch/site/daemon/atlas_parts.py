"""A serving site's parts of atlases, and what their decisions allow it to send."""

import asyncio
import logging
import secrets
from collections import defaultdict
from collections.abc import Awaitable, Callable, Set
from contextlib import suppress

import msgspec

from fedmatch.errors import FedmatchError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol.atlas import AtlasRecord, get_decisions, split_key
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import GetAtlasParts
from fedmatch.protocol.records import Signed
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.versions import compute_digest
from fedmatch.replication.atlas_verifier import list_run_commands, verify_atlas
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.site.storage.atlases import create_atlas_store
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.timer import OperationTimer

_LOGGER = logging.getLogger(__name__)

PartFetcher = Callable[[GetAtlasParts, Set[str]], Awaitable[list[AtlasRecord]]]
"""Returns the parts that a read quorum holds of an atlas with these sites, or raises `UnavailableError`."""


class PartTable:
    """Its coroutines run on the event loop, and the methods that read a part block."""

    def __init__(
        self, layout: SiteLayout, site: str, verifier: RecordVerifier, timer: OperationTimer, fetch_parts: PartFetcher
    ) -> None:
        self._store, self._site, self._verifier = create_atlas_store(layout), site, verifier
        self._disk_timer, self._fetch_parts = timer, fetch_parts
        self.on_change: Callable[[AtlasRecord | None], None] = lambda record: None
        """Called with a part that has changed, or with None if one is lost."""
        self.digests: dict[str, str] = {}
        self.digest = ""
        """The value for `SiteStatus.atlas_digest`."""
        self.epoch = secrets.token_hex(8)
        """The value for `AtlasDigests.epoch`."""
        self.write_lock = asyncio.Lock()
        self.keys_with_decisions: set[str] = set()
        """The versions whose header has `needs_decision`."""
        self._sites: dict[str, frozenset[str]] = {}
        self._run_keys: dict[str, frozenset[str]] = {}
        """By run id, the versions that list the run and have started."""
        self._active_keys: set[str] = set()
        self._stopped_keys: set[str] = set()
        self._newest_keys: dict[str, str] = {}
        """By run id, the newest version that lists the run. It may be about to start."""
        self._cancelled_run_ids: set[str] = set()
        self._confirmed_keys: set[str] = set()
        """The versions of which this process has merged a read quorum."""
        self._confirmation_locks = defaultdict[str, asyncio.Lock](asyncio.Lock)
        for key in self._store.list_names():
            self._note_part(key, self.read_intact_part(key))

    def read_intact_part(self, key: str) -> AtlasRecord | None:
        """The servers send a part again that the site does not list."""
        with suppress(OSError):
            return self._store.read_file(key)
        return None

    def _note_part(self, key: str, record: AtlasRecord | None) -> None:
        if record is None:
            self.digests.pop(key, None)
            self._confirmed_keys.discard(key)
            self.epoch = secrets.token_hex(8)
        else:
            self.digests[key], self._sites[key] = record.digest, frozenset(record.header.run_digests)
            self.keys_with_decisions.update([key] if record.header.needs_decision else ())
            for run in record.runs if get_decisions(record).is_started else ():
                self._run_keys[run.run_id] = self._run_keys.get(run.run_id, frozenset()) | {key}
            (self._active_keys.add if get_decisions(record).is_active else self._active_keys.discard)(key)
            self._stopped_keys.update([key] if get_decisions(record).actions else ())
            self._newest_keys |= {run.run_id: max(key, self._newest_keys.get(run.run_id, key)) for run in record.runs}
            self._cancelled_run_ids.update(command.run_id for command in list_run_commands(self._verifier, record))
        self.digest = compute_digest(msgspec.msgpack.encode((self.digests, self.epoch), order="deterministic"))

    def _write_part(self, key: str, received: AtlasRecord | None) -> AtlasRecord | None:
        with self._disk_timer.track_operation():
            stored = self._store.read_file(key)
            if received is None:
                return stored
            if received.key != key:
                raise SignatureError(f"the record of atlas {received.header.name} does not have the key {key}")
            verify_atlas(self._verifier, received, self._site)
            if (merged := stored.merge(received) if stored else received) != stored:
                self._store.write_file(key, merged)
            return merged

    async def merge_part(self, key: str, received: AtlasRecord | None) -> AtlasRecord | None:
        async with self.write_lock:
            record = await asyncio.to_thread(self._write_part, key, received)
            if (record and record.digest) != self.digests.get(key):
                self._note_part(key, record)
                self.on_change(record)
        return record

    async def confirm_version(self, key: str) -> None:
        """Merge every command and version that was confirmed before this call, or raise `RejectionError`."""
        researcher, name, _ = split_key(key)
        digests = frozenset(
            digest for other, digest in self.digests.items() if other.startswith(f"{researcher}.{name}.")
        )
        try:
            for part in await self._fetch_parts(GetAtlasParts(researcher, name, digests), self._sites[key]):
                try:
                    await asyncio.shield(self.merge_part(part.key, part))  # A change cancels the part's task.
                except SignatureError as error:  # As in an exchange of parts, it must not stop the catch-up.
                    _LOGGER.warning("a server has sent an invalid part of atlas %s: %s", name, error)
        except FedmatchError as error:
            raise RejectionError("unavailable", f"the state of atlas {name} is not confirmed: {error}") from error
        self._confirmed_keys.add(key)

    async def confirm_run(self, run_id: str) -> None:
        """Confirm the newest version that lists the run, if there is one, once in the life of the process."""
        if (key := max(self._run_keys.get(run_id, ()), default=None)) and key not in self._confirmed_keys:
            async with self._confirmation_locks[key]:
                if key not in self._confirmed_keys:
                    await self.confirm_version(key)

    def check_run(self, run_id: str) -> None:
        """Raise `RejectionError` if an atlas has cancelled the run, whose own record may not show that yet.

        The end of its last version suffices, because the run's own command has fewer copies.
        """
        if run_id in self._cancelled_run_ids or self._newest_keys.get(run_id) in self._stopped_keys:
            raise RejectionError("unavailable", "its atlas has cancelled the run")

    def read_active_part(self, key: str) -> AtlasRecord:
        if (part := self._store.read_file(key)) is None or not get_decisions(part).is_started:
            raise RejectionError("unavailable", "it has not stored its part of the atlas yet")
        if not get_decisions(part).is_active:
            raise RejectionError("failed", "the version of the atlas has been superseded, cancelled or removed")
        return part

    def find_transfer_part(self, signed_release: Signed) -> AtlasRecord:
        """Return the active version with this label transfer. Without one, the receiver has to retry."""
        keys = self._run_keys.get(decode_release_request(signed_release).run_id, frozenset())
        for key in sorted((key for key in keys if key in self._active_keys), reverse=True):
            part = self._store.read_file(key)
            is_listed = part and any(signed_release in run.signed_releases for run in part.runs)
            if part and is_listed and get_decisions(part).is_active:
                return part
        raise RejectionError("busy", "the transfer belongs to a version of an atlas that has ended, or has not arrived")
