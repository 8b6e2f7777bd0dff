"""Keeps each connected site's parts equal to the server's. That also restores a server that has missed or lost one."""

import asyncio
import logging
import math
import time
from collections.abc import Collection
from contextlib import suppress
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.signatures import SignatureError
from fedmatch.protocol import messages
from fedmatch.protocol.atlas import get_researcher_key, split_key
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.sites import SiteLink

_LOGGER = logging.getLogger(__name__)
_RETRY_SECONDS, _MAX_RETRY_SECONDS = 2.0, 30.0
_Reply = TypeVar("_Reply")


def _describe_rejection(reply: object) -> str:
    return reply.reason if isinstance(reply, messages.Rejected) else f"unexpected reply {type(reply).__name__}"


async def _call_link(link: SiteLink, request: messages.AtlasMessage, reply_type: type[_Reply]) -> _Reply:
    if not isinstance(reply := await link.connection.call(request), reply_type):
        is_invalid = isinstance(reply, messages.Rejected) and reply.kind == "refused"
        raise (SignatureError if is_invalid else UnavailableError)(_describe_rejection(reply))
    return reply


class _Exchange(NamedTuple):
    """The last complete exchange with a site."""

    state: object
    """The result of `_get_state` at its start."""
    digests: dict[str, str]
    """The digests of the parts that the site held at its end."""
    pulled_servers: frozenset[str]
    """The servers with which the site had caught up."""
    retry_time: float
    """When it is repeated, if the site has not caught up with all the servers that it reaches."""
    epoch: str | None
    """The site's epoch at its start."""


class PartExchanger:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier, table: AtlasTable) -> None:
        self._sites, self._members, self._verifier, self._table = scheduler.sites, scheduler.members, verifier, table
        self._server = scheduler.name
        self._exchanges: dict[str, _Exchange] = {}
        self._tasks: dict[str, asyncio.Task[None]] = {}
        self._errors: dict[str, str] = {}
        """The error for each site whose last exchange has failed, or has skipped an invalid part."""

    def _describe_outage(self, site: str) -> str | None:
        if (status := self._sites.get_status(site)) is None:
            return f"site {site} is unreachable"
        return f"a disk of site {site} does not respond" if status.is_disk_blocked else None

    def describe_absence(self, site: str) -> str | None:
        """Return why `site` cannot be asked about an atlas, or None. A site of the previous release is only pulled."""
        status = self._sites.get_status(site)
        is_outdated = status is not None and status.version.protocol < messages.NODE_VERSION.protocol
        return messages.describe_upgrade(f"site {site}") if is_outdated else self._describe_outage(site)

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
        """Return what decides whether an exchange is due, or None if none is possible."""
        if self._describe_outage(site):
            return None
        link, table = self._sites.links[site], self._table
        return link.start_time, link.status and link.status.atlas_digest, table.change_counts[site], table.generation

    def _is_due(self, site: str, end_time: float = -math.inf) -> bool:
        """A repetition for the server's level counts if it is due by `end_time`."""
        if (state := self._get_state(site)) is None or (status := self._sites.get_status(site)) is None:
            return False
        if (last := self._exchanges.get(site)) is None or last.state != state:
            return True
        return last.retry_time <= end_time and not last.pulled_servers.issuperset(status.servers)

    def _start_exchanges(self, end_time: float) -> list[asyncio.Task[None]]:
        """Return the due exchanges, except with sites whose last one has failed."""
        sites = [site for site in self._sites.links if self._is_due(site, end_time)]
        for site in sites:
            if site not in self._tasks or self._tasks[site].done():
                self._tasks[site] = asyncio.create_task(self._exchange_until_equal(site))
        return [self._tasks[site] for site in sites if site not in self._errors]

    async def start_due_exchanges(self) -> None:
        await self._table.refresh_index()
        self._start_exchanges(time.monotonic())

    async def exchange_parts(self, timeout_seconds: float) -> None:
        await self._table.refresh_index()
        deadline, tasks = time.monotonic() + timeout_seconds, self._start_exchanges(math.inf)
        while tasks and (seconds := deadline - time.monotonic()) > 0:
            await asyncio.wait(tasks, timeout=seconds)
            tasks = self._start_exchanges(-math.inf)  # Another client may have written since the first ones ended.

    def get_link_levels(self, researcher: str) -> dict[str, messages.Level]:
        servers = self._members.placement.get_holders(get_researcher_key(researcher))
        return {site: self._table.history.get_link_level(site, servers) for site in self._sites.catch_up.known_sites}

    def list_copy_epochs(self, key: str) -> dict[str, str]:
        """Return the sites that have stored their part of the server's record, and the epoch in which each did."""
        digests = self._table.get_entry(key).part_digests
        exchanges = ((site, last) for site, last in self._exchanges.items() if site in digests)
        return {site: last.epoch for site, last in exchanges if last.epoch and last.digests.get(key) == digests[site]}

    def _create_listing_request(self) -> messages.ListAtlases:
        members = self._members
        return messages.ListAtlases(f"{members.membership.version}/{members.placement.digest}", has_decisions=True)

    async def read_epochs(self, sites: Collection[str], timeout_seconds: float) -> dict[str, str]:
        """Return the present epoch of each of `sites` that replies."""

        async def read_epoch(site: str) -> str | None:
            with suppress(FedmatchError):
                reply = await self.call_site(site, self._create_listing_request(), timeout_seconds)
                return reply.epoch if isinstance(reply, messages.AtlasDigests) else None
            return None

        epochs = await asyncio.gather(*map(read_epoch, sites))
        return {site: epoch for site, epoch in zip(sites, epochs, strict=True) if epoch}

    async def _exchange_until_equal(self, site: str) -> None:
        try:
            while link := self._sites.links.get(site):
                self._exchanges[site] = await self._exchange_parts(site, link)
                if not self._is_due(site):
                    break
        except FedmatchError as error:
            self._note_error(site, error)
            await asyncio.sleep(_RETRY_SECONDS)

    def _note_error(self, site: str, error: FedmatchError) -> None:
        if self._errors.get(site) != str(error):
            _LOGGER.warning("cannot exchange atlases with site %s: %s", site, error)
        self._errors[site] = str(error)

    async def _exchange_parts(self, site: str, link: SiteLink) -> _Exchange:
        state, history, members = self._get_state(site), self._table.history, self._members
        listing = await _call_link(link, request := self._create_listing_request(), messages.AtlasDigests)
        digests, has_invalid_part = listing.digests, False
        own_digests = {  # A site without an epoch would start a version that has not been decided.
            key: entry.part_digests.get(site)
            for key, entry in self._table.entries.items()
            if listing.epoch or not entry.record.header.needs_decision
        }
        for key in sorted(digests.keys() | own_digests.keys(), reverse=True):
            if digests.get(key) != own_digests.get(key) and members.is_holder(get_researcher_key(split_key(key)[0])):
                try:
                    digests |= await self._merge_part(site, link, key)
                except SignatureError as error:  # As in a pull of runs, it must not stop the catch-up.
                    self._note_error(site, error)
                    has_invalid_part = True
        if self._server not in listing.pulled_servers:
            await _call_link(link, replace(request, is_exchanged=True), messages.AtlasDigests)
        history.add_pull(site, pulled_servers := listing.pulled_servers | {self._server})
        if not has_invalid_part:
            self._errors.pop(site, None)
        if pulled_servers >= members.placement.live_servers:  # Saves a comparison of all servers in every poll.
            return _Exchange(state, digests, pulled_servers, math.inf, listing.epoch)
        now = time.monotonic()  # The intervals double, so that the catch-up stays about linear in the links.
        retry_time = now + min(now - link.start_time, _MAX_RETRY_SECONDS)
        return _Exchange(state, digests, pulled_servers, retry_time, listing.epoch)

    async def _merge_part(self, site: str, link: SiteLink, key: str) -> dict[str, str]:
        """Return the digest of the part that `site` holds afterwards, by `key`."""
        part = (await self._table.read_atlas(key)).parts.get(site) if key in self._table.entries else None
        reply = await _call_link(link, messages.MergeAtlas(key, part), messages.AtlasMerged)
        if reply.record is not None:
            await asyncio.to_thread(verify_atlas, self._verifier, reply.record, site)
            await self._table.store_records([reply.record])
        return {key: stored.digest} if (stored := reply.record or part) else {}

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
