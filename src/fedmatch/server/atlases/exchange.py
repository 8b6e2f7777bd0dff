"""Keeps each connected site's parts equal to the server's. That also restores a server that has missed or lost one."""

import asyncio
import logging
from collections.abc import Collection
from contextlib import suppress
from typing import TypeVar

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import get_researcher_key, split_key
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.ledger import LedgerError
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.sites import SiteLink

_LOGGER = logging.getLogger(__name__)
_POLL_SECONDS = 0.5
_RETRY_SECONDS = 2.0
_FIRST_PROTOCOL_VERSION = 5
_Reply = TypeVar("_Reply")


def _describe_rejection(reply: object) -> str:
    return reply.reason if isinstance(reply, messages.Rejected) else f"unexpected reply {type(reply).__name__}"


async def _call_link(link: SiteLink, request: messages.AtlasMessage, reply_type: type[_Reply]) -> _Reply:
    if not isinstance(reply := await link.connection.call(request), reply_type):
        raise UnavailableError(_describe_rejection(reply))
    return reply


class PartExchanger:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier, table: AtlasTable) -> None:
        self._sites, self._members, self._verifier, self._table = scheduler.sites, scheduler.members, verifier, table
        self._exchanged_states: dict[str, object] = {}
        """For each site, the result of `_get_state` at the start of its last complete exchange."""
        self._site_digests: dict[str, dict[str, str]] = {}
        """The parts that each site held at the end of that exchange."""
        self._pulled_generations: dict[str, object] = {}
        """For each site, the last `AtlasTable.generation` in which the server had all parts of that site."""
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._errors: dict[str, str] = {}

    def describe_absence(self, site: str) -> str | None:
        """Return why `site` cannot be asked about an atlas, or None."""
        if (status := self._sites.get_status(site)) is None:
            return f"site {site} is unreachable"
        if status.version.protocol < _FIRST_PROTOCOL_VERSION:
            return messages.describe_upgrade(f"site {site}")
        return f"a disk of site {site} does not respond" if status.is_disk_blocked else None

    async def call_site(
        self, site: str, request: messages.ServerToSite, timeout_seconds: float
    ) -> messages.SiteToServer:
        if cause := self.describe_absence(site):
            raise UnavailableError(cause)
        try:
            async with asyncio.timeout(timeout_seconds):
                reply: messages.SiteToServer = await self._sites.links[site].connection.call(request)
        except TimeoutError:
            raise UnavailableError(f"site {site} has not replied") from None
        return reply

    def _get_state(self, site: str) -> object:
        """Return what decides whether an exchange is due, or None if none is possible or neither node has a part."""
        if self.describe_absence(site):
            return None
        link, change_count = self._sites.links[site], self._table.change_counts[site]
        digest = link.status and link.status.atlas_digest
        return (link.start_time, digest, change_count, self._table.generation) if digest or change_count else None

    def _is_due(self, site: str) -> bool:
        return self._get_state(site) not in (None, self._exchanged_states.get(site))

    def _start_exchanges(self, sites: Collection[str]) -> list[asyncio.Task[None]]:
        for site in sites:
            if not self._is_due(site):
                if (status := self._sites.get_status(site)) and not status.atlas_digest:
                    self._pulled_generations[site] = self._table.generation
            elif site not in self._tasks or self._tasks[site].done():
                self._tasks[site] = asyncio.create_task(self._exchange_until_equal(site))
        return [self._tasks[site] for site in sites if self._is_due(site) and site not in self._errors]

    async def exchange_continuously(self) -> None:
        while True:
            with suppress(LedgerError):  # The scheduler reports it.
                await self._table.refresh_index()
                self._start_exchanges(list(self._sites.links))
            await asyncio.sleep(_POLL_SECONDS)

    async def exchange_parts(self, timeout_seconds: float) -> None:
        """Wait for the exchanges that are due, except with sites whose last one has failed."""
        await self._table.refresh_index()
        if tasks := self._start_exchanges(list(self._sites.links)):
            await asyncio.wait(tasks, timeout=timeout_seconds)

    def is_caught_up(self) -> bool:
        sites = self._sites.catch_up.known_sites - self._sites.catch_up.retired_sites
        return all(self._pulled_generations.get(site) == self._table.generation for site in sites)

    def list_acknowledging_sites(self, key: str) -> set[str]:
        digests = self._table.entries[key].part_digests
        return {site for site, digest in digests.items() if self._site_digests.get(site, {}).get(key) == digest}

    async def _exchange_until_equal(self, site: str) -> None:
        while self._is_due(site):
            state, generation = self._get_state(site), self._table.generation
            try:
                self._site_digests[site] = await self._exchange_parts(site, self._sites.links[site])
            except FedmatchError as error:
                if self._errors.get(site) != str(error):
                    _LOGGER.warning("cannot exchange atlases with site %s: %s", site, error)
                self._errors[site] = str(error)
                await asyncio.sleep(_RETRY_SECONDS)
                return
            self._exchanged_states[site], self._pulled_generations[site] = state, generation
            self._errors.pop(site, None)

    async def _exchange_parts(self, site: str, link: SiteLink) -> dict[str, str]:
        digests = (await _call_link(link, messages.ListAtlases(), messages.AtlasDigests)).digests
        own_digests = {key: entry.part_digests.get(site) for key, entry in self._table.entries.items()}
        for key in sorted(digests.keys() | own_digests.keys(), reverse=True):
            is_held = self._members.is_holder(get_researcher_key(split_key(key)[0]))
            if not is_held or digests.get(key) == own_digests.get(key):
                continue
            part = (await self._table.read_atlas(key)).parts.get(site) if own_digests.get(key) else None
            reply = await _call_link(link, messages.MergeAtlas(key, part), messages.AtlasMerged)
            if reply.record is not None:
                await asyncio.to_thread(verify_atlas, self._verifier, reply.record, site)
                await self._table.store_records([reply.record])
            if stored := reply.record or part:
                digests[key] = stored.digest
        return digests

    async def collect_reports(
        self, key: str, sites: Collection[str], timeout_seconds: float
    ) -> tuple[dict[str, messages.AtlasReport], dict[str, str]]:
        """Return the reports of `sites` on a version, and for each other one why it has sent none."""
        reports, causes = dict[str, messages.AtlasReport](), dict[str, str]()

        async def collect_report(site: str) -> None:
            try:
                reply = await self.call_site(site, messages.GetAtlasProgress(key), timeout_seconds)
            except FedmatchError as error:
                causes[site] = str(error)
                return
            if isinstance(reply, messages.AtlasReport):
                reports[site] = reply
            else:
                causes[site] = f"site {site}: {self._errors.get(site) or _describe_rejection(reply)}"

        await asyncio.gather(*map(collect_report, sites))
        return reports, causes
