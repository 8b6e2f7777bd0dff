"""A server's atlas records: the ledger, and an index in memory."""

import asyncio
import secrets
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from fedmatch.errors import UnavailableError
from fedmatch.protocol.atlas import AtlasProgress, AtlasRecord, get_decisions, list_run_datasets, split_key
from fedmatch.replication.quorum import PullHistory
from fedmatch.server.scheduler import Scheduler

_MAX_CACHED_COUNT = 4
"""A record of 2,500 runs takes about 20 MB."""


class AtlasEntry(NamedTuple):
    part_digests: dict[str, str]
    """The digest for each site whose part the server has."""
    record: AtlasRecord
    """It lacks the runs and their commands."""
    datasets: frozenset[tuple[str, str]]
    """The site and the digest of each dataset."""


class LoadedAtlas(NamedTuple):
    record: AtlasRecord
    parts: dict[str, AtlasRecord]


def _create_loss_error(key: str) -> UnavailableError:
    _, name, version = split_key(key)
    return UnavailableError(f"the ledger has lost version {version} of atlas {name}")


class AtlasTable:
    def __init__(self, scheduler: Scheduler) -> None:
        self._worker, self._ledger = scheduler.runs.worker, scheduler.runs.ledger
        self._members, self._catch_up = scheduler.members, scheduler.sites.catch_up
        self.entries: dict[str, AtlasEntry] = {}
        self.change_counts = Counter[str]()
        """For each site, how often one of its parts has changed."""
        self.generation: object = None
        """The state of the server for which `entries` were read."""
        self.history = PullHistory()
        """The exchanges of parts in this generation. It is replaced together with `entries`."""
        self.epoch = ""
        """Identifies the generation to clients, also across restarts."""
        self._cache: dict[str, LoadedAtlas] = {}
        self._lock = asyncio.Lock()

    async def refresh_index(self) -> None:
        """Read the index again if the ledger has been replaced, or a change of servers may have added records."""
        generation = self._catch_up.epoch, self._members.membership.version, self._members.placement.digest
        async with self._lock:
            if generation != self.generation:
                records = await self._worker.call(self._ledger.list_records, AtlasRecord)
                self._cache.clear()
                entries = dict[str, AtlasEntry]()  # Requests read `self.entries` without the lock.
                for record in records:
                    await self._index_record(record, entries)
                self.entries, self.generation, self.history = entries, generation, PullHistory()
                self.epoch = secrets.token_hex(8)

    def get_entry(self, key: str) -> AtlasEntry:
        """Raise `UnavailableError` if a replaced ledger has lost the version since the caller listed it."""
        if (entry := self.entries.get(key)) is None:
            raise _create_loss_error(key)
        return entry

    async def _index_record(self, record: AtlasRecord, entries: dict[str, AtlasEntry]) -> LoadedAtlas:
        atlas = LoadedAtlas(record, await asyncio.to_thread(record.split_parts))
        datasets = frozenset(dataset for run in record.runs for dataset in list_run_datasets(run))
        entry = AtlasEntry({site: part.digest for site, part in atlas.parts.items()}, record.drop_runs(), datasets)
        if entry != entries.get(record.key):
            self.change_counts.update(entry.part_digests.keys())
        entries[record.key], self._cache[record.key] = entry, atlas
        if len(self._cache) > _MAX_CACHED_COUNT:
            del self._cache[next(iter(self._cache))]
        return atlas

    async def _load_record(self, key: str) -> LoadedAtlas:
        if not (records := await self._worker.call(self._ledger.list_records, AtlasRecord, key)):
            raise _create_loss_error(key)
        return await self._index_record(records[0], self.entries)

    async def read_atlas(self, key: str) -> LoadedAtlas:
        async with self._lock:
            return self._cache.get(key) or await self._load_record(key)

    async def store_records(self, records: Sequence[AtlasRecord]) -> None:
        async with self._lock:
            for record in records:  # A write that times out may still succeed.
                self._cache.pop(record.key, None)
            await self._worker.call(self._ledger.merge_records, records)
            for record in records:
                await self._load_record(record.key)

    def group_keys(self, researcher: str) -> dict[str, list[str]]:
        """Return the versions of each atlas of `researcher`, in ascending order."""
        groups: dict[str, list[str]] = {}
        for key in sorted(key for key in self.entries if key.startswith(f"{researcher}.")):
            groups.setdefault(split_key(key)[1], []).append(key)
        return groups

    def list_started_records(self, keys: Iterable[str]) -> list[AtlasRecord]:
        """Return the versions among `keys` that have started, without their runs. The newest is last."""
        records = (self.get_entry(key).record for key in keys)
        return sorted((record for record in records if get_decisions(record).is_started), key=lambda item: item.rank)

    async def read_progress(self, key: str) -> AtlasProgress:
        return next(iter(await self._worker.call(self._ledger.list_records, AtlasProgress, key)), AtlasProgress(key))

    async def store_progress(self, progress: AtlasProgress) -> None:
        await self._worker.call(self._ledger.merge_records, [progress])
