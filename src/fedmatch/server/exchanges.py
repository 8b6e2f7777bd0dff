"""Merges a run's record with those of its sites. Only the replies to requests that follow the researcher's count."""

import asyncio
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from functools import partial, reduce
from typing import NamedTuple

from fedmatch.errors import FedmatchError
from fedmatch.protocol import messages
from fedmatch.protocol.records import OutcomeStage, RunRecord, merge_records
from fedmatch.replication.quorum import is_read_quorum, is_report_quorum, is_write_quorum
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.runs import ActiveRun
from fedmatch.server.scheduler import Scheduler

_MIN_WAIT_SECONDS = 1.0
"""How long an exchange waits for a site that the quorum does not need."""


class OwnState(NamedTuple):
    """How far this server had caught up on a run at a monotonic `time`."""

    time: float
    epoch: str
    level: messages.Level
    pulled_sites: frozenset[str]


class Exchange(NamedTuple):
    record: RunRecord
    acknowledging_nodes: frozenset[str]
    """This server, and the sites that have stored the record and replied with their own."""
    levels: dict[str, messages.Level]
    """The level of each of them."""
    missing_pulls: dict[str, tuple[str, ...]]
    """For each of them at `Level.NONE`, the peers that it has not pulled."""
    rejections: dict[str, str]
    """The reason of each site that has rejected the record."""
    epoch: str

    def describe_failure(self, site: str) -> str:
        return f"site {site} has not stored run {self.record.run_id}: {self.rejections.get(site, 'it has not replied')}"


class RecordExchanger:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._server, self._runs, self._sites = scheduler.name, scheduler.runs, scheduler.sites
        self._members, self._catch_up, self._verifier = scheduler.members, scheduler.sites.catch_up, verifier
        self._calls: set[asyncio.Task[messages.Merged | None]] = set()

    def has_read_quorum(self, exchange: Exchange) -> bool:
        record = exchange.record
        return is_read_quorum(exchange.levels, record.request.sites, self._members.placement.get_holders(record.run_id))

    def has_write_quorum(self, exchange: Exchange) -> bool:
        groups = self._members.placement.get_quorum_groups(exchange.record.run_id)
        sites = exchange.record.request.sites
        return exchange.acknowledging_nodes.issuperset(sites) or is_write_quorum(
            exchange.acknowledging_nodes, sites, groups
        )

    async def exchange_record(
        self, record: RunRecord, is_sufficient: Callable[[Exchange], bool], deadline: float
    ) -> Exchange:
        """Merge `record`, which this server has stored, with the sites' records, and write the result back to them."""
        own_state = self.get_own_state(record)  # Taken first: a pull that ends later may have added to the record.
        record, rejections = await self._runs.read_record(record.run_id) or record, dict[str, str]()
        create_exchange = partial(self._create_exchange, own_state, record, rejections)
        replies = await self._call_sites(
            rejections, record.request.sites, record, lambda found: is_sufficient(create_exchange(found)), deadline
        )
        exchange = create_exchange(replies)
        outdated_sites = [site for site, reply in replies.items() if reply.record != exchange.record]
        await self._call_sites(rejections, outdated_sites, exchange.record, lambda _: True, deadline)
        self._catch_up.check_epoch(own_state.epoch)
        return exchange

    async def reuse_replies(self, run: ActiveRun, own_state: OwnState, deadline: float) -> Exchange | None:
        """Return the exchange by which the driver has settled `run`, if it has followed `own_state` and is a quorum."""
        record, sites = run.record, run.record.request.sites
        replies = {site: r.merged for site, r in run.outcome_replies.items() if r.request_time > own_state.time}
        if not record.is_settled or len(replies) < len(sites):
            return None
        exchange = self._create_exchange(own_state, record, {}, replies)
        if exchange.record != record or not self.has_read_quorum(exchange):
            return None
        current_sites = {site for site in sites if replies[site].record == record}
        outdated_sites = [site for site in sites if site not in current_sites]
        if is_report_quorum({self._server, *current_sites}, sites, self._members.placement.get_holders(record.run_id)):
            self._start_calls(exchange.rejections, outdated_sites, record)
        else:
            await self._call_sites(exchange.rejections, outdated_sites, record, lambda _: True, deadline)
        self._catch_up.check_epoch(own_state.epoch)
        return exchange

    def get_own_state(self, record: RunRecord) -> OwnState:
        catch_up = self._catch_up
        return OwnState(time.monotonic(), catch_up.epoch, catch_up.get_level(record), catch_up.history.peers)

    def _create_exchange(
        self, own_state: OwnState, record: RunRecord, rejections: dict[str, str], replies: Mapping[str, messages.Merged]
    ) -> Exchange:
        sites = record.request.sites
        merged = reduce(merge_records, (reply.record for reply in replies.values()), record)
        links = {site: self._catch_up.get_link_levels(site, reply) for site, reply in replies.items()}
        # The RNA site is not told when its copied outcome is settled, so it cannot speak for that alone.
        is_uncertain = len(replies) < len(sites) and merged.outcome_stage == OutcomeStage.COPIED
        levels = {} if is_uncertain else {site: min(links[site].values()) for site in replies}
        levels[self._server] = own_state.level
        links[self._server] = {site: messages.Level(site in own_state.pulled_sites) for site in sites}
        missing = {node: tuple(sorted(peer for peer in links[node] if not links[node][peer])) for node in links}
        missing = {node: peers for node, peers in missing.items() if peers}
        return Exchange(merged, frozenset(links), levels, missing, rejections, own_state.epoch)

    def _start_calls(
        self, rejections: dict[str, str], sites: Iterable[str], record: RunRecord
    ) -> dict[str, asyncio.Task[messages.Merged | None]]:
        responsive_sites = filter(self._sites.is_responsive, sites)
        calls = {site: asyncio.create_task(self._store_at_site(rejections, site, record)) for site in responsive_sites}
        for call in calls.values():
            self._calls.add(call)
            call.add_done_callback(self._calls.discard)
        return calls

    async def _call_sites(
        self,
        rejections: dict[str, str],
        sites: Iterable[str],
        record: RunRecord,
        is_sufficient: Callable[[Mapping[str, messages.Merged]], bool],
        deadline: float,
    ) -> dict[str, messages.Merged]:
        def list_replies() -> dict[str, messages.Merged]:
            return {site: reply for site, call in calls.items() if call.done() and (reply := call.result())}

        calls = self._start_calls(rejections, sites, record)
        pending = (await asyncio.wait(calls.values(), timeout=_MIN_WAIT_SECONDS))[1] if calls else set()
        while pending and not is_sufficient(list_replies()) and (seconds := deadline - time.monotonic()) > 0:
            _, pending = await asyncio.wait(pending, timeout=seconds, return_when=asyncio.FIRST_COMPLETED)
        return list_replies()

    async def _store_at_site(self, rejections: dict[str, str], site: str, record: RunRecord) -> messages.Merged | None:
        """Return the reply of `site` once it has stored `record`, and this server the site's copy."""
        with suppress(FedmatchError):
            link = self._sites.links.get(site)
            reply = await link.connection.call(messages.Merge(record)) if link else None
            if isinstance(reply, messages.Rejected):
                rejections[site] = reply.reason
            if isinstance(reply, messages.Merged):
                if reply.record != record:
                    self._verifier.verify_record(reply.record, site)
                    await self._runs.store_record(reply.record)
                self._runs.note_site_copy(site, reply.record)
                return reply if reply.record.run_id == record.run_id else None
        return None
