"""Reads of one run: its record, merged with those of its sites, and its status."""

import asyncio
import time
from collections.abc import Container, Sequence
from contextlib import suppress

from msgspec.structs import asdict

from fedmatch.errors import NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.records import RunRecord
from fedmatch.replication.quorum import describe_missing_pulls
from fedmatch.server.exchanges import Exchange, RecordExchanger
from fedmatch.server.responses import UnconfirmedAbsenceError
from fedmatch.server.runs import ActiveRun
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_run_status
from fedmatch.server.visibility import find_hiding_site
from fedmatch.server.waits import CATCH_UP_SECONDS, POLL_SECONDS, PULL_SECONDS, SITE_REPLY_SECONDS, wait_until


async def _wait_for_progress(run: ActiveRun, request: api.GetStatus) -> None:
    with suppress(TimeoutError):
        async with asyncio.timeout(request.wait_seconds):
            while not run.record.is_settled:
                if request.known_rounds is not None and len(run.record.commits) > request.known_rounds:
                    break
                await (run.is_settled if request.known_rounds is None else run.progress).wait()


class RunReader:
    def __init__(self, scheduler: Scheduler, exchanger: RecordExchanger) -> None:
        self._scheduler, self._runs, self._sites = scheduler, scheduler.runs, scheduler.sites
        self._catch_up, self._members = scheduler.sites.catch_up, scheduler.members
        self._exchanger = exchanger

    async def read_status(self, researcher: str, request: api.GetStatus, deadline: float) -> api.StatusReply:
        record, exchange = await self.find_record(researcher, request.run_id), None
        run, deadline = self._runs.active.get(request.run_id), deadline + request.wait_seconds
        if run is not None and self._sites.select_owner(record) == self._scheduler.name:
            own_state = self._exchanger.get_own_state(record)
            await _wait_for_progress(run, request)
            record, exchange = run.record, await self._exchanger.reuse_replies(run, own_state, deadline)
        return await self._get_visible_status(researcher, exchange or await self.read_record(record, deadline))

    async def resume_run(self, researcher: str, run_id: str, deadline: float) -> api.StatusReply:
        record = await self.find_record(researcher, run_id)
        if run := self._runs.active.get(run_id):
            run.retry_time, run.failure_count = 0.0, 0
        return await self._get_visible_status(researcher, await self.read_record(record, deadline))

    async def _get_visible_status(self, researcher: str, exchange: Exchange) -> api.StatusReply:
        """A catalog may have arrived during the wait or before a site's reply."""
        status = await self.get_status(exchange)
        self._check_visible(researcher, exchange.record)
        return status

    async def find_listed_record(self, researcher: str, run_id: str) -> RunRecord:
        """Return the record with its reports, which the run's own researcher also sees only while they are listed."""
        record = await self.find_record(researcher, run_id)
        if record.commits:
            self._check_listed(researcher, record, record.request.sites)
        return record

    async def read_site_record(self, site: str, request: api.GetRecord) -> RunRecord:
        """Return the record of one of the runs of `site`, for a command of its steward."""
        record = await self._runs.read_record(request.run_id)
        if record is None or site not in record.request.sites:
            raise NotFoundError(f"site {site} has no such run")
        if not (request.needs_quorum or request.needs_levels):
            return record
        exchange = await self.read_record(record, time.monotonic() + SITE_REPLY_SECONDS)
        if request.needs_levels:
            return api.RecordCopy(**asdict(exchange.record), levels=exchange.levels)
        self.check_read_quorum(exchange)
        if site not in exchange.acknowledging_nodes:
            raise UnavailableError(exchange.describe_failure(site))
        return exchange.record

    async def find_record(self, researcher: str, run_id: str) -> RunRecord:
        """Return the run's record if `researcher` may see it, after a short wait for sites that have not reported."""
        record = await self._runs.read_record(run_id)
        if record is None or not self._sites.is_wait_over(record.request.sites):
            await wait_until(lambda: self._sites.is_wait_over(record.request.sites if record else None))
            record = await self._runs.read_record(run_id)
        if record is None:
            if fault := self._runs.describe_ledger_fault():
                raise UnavailableError(fault)
            pulled_sites = self._catch_up.history.peers
            if (absent_sites := self._catch_up.known_sites - pulled_sites) or not pulled_sites:
                names = ", ".join(sorted(absent_sites)) or "all"
                raise UnconfirmedAbsenceError(
                    f"run {run_id} is unknown; these sites have not reported their runs: {names}"
                )
            raise NotFoundError(f"run {run_id} is unknown")
        self._check_visible(researcher, record)
        return record

    def _check_visible(self, researcher: str, record: RunRecord) -> None:
        if researcher != record.request.researcher:
            self._check_listed(researcher, record, self._sites.received_catalogs)

    def _check_listed(self, researcher: str, record: RunRecord, trusted_sites: Container[str]) -> None:
        for name in record.request.sites:
            if (catalog := self._sites.catalogs.get(name)) and catalog.is_outdated:
                raise UnavailableError(api.describe_outdated_catalog(name))
            if name not in trusted_sites:
                raise UnavailableError(f"a site of run {record.run_id} has not sent its catalog to this server")
        if site := find_hiding_site(self._sites.catalogs, researcher, record.request):
            name = f"site {site}" if researcher == record.request.researcher else "one of its sites"
            raise PolicyError(f"run {record.run_id} is hidden: the policy of {name} does not list {researcher} for it")

    async def read_record(self, record: RunRecord, deadline: float) -> Exchange:
        """Merge the sites' records. Nodes that have just connected get a moment to reach their levels."""
        exchanger = self._exchanger
        while True:
            exchange = await exchanger.exchange_record(record, exchanger.has_read_quorum, deadline)
            links = filter(None, map(self._sites.links.get, record.request.sites))
            start_time = max([self._sites.catch_up_time, *(link.start_time for link in links)])
            end_time = min(start_time + CATCH_UP_SECONDS, deadline - PULL_SECONDS)
            if exchanger.has_read_quorum(exchange) or time.monotonic() >= end_time:
                return exchange
            await asyncio.sleep(5 * POLL_SECONDS)

    def check_read_quorum(self, exchange: Exchange) -> None:
        if not self._exchanger.has_read_quorum(exchange):
            record = exchange.record
            causes = [
                f"site {site} has not replied"
                for site in record.request.sites
                if site not in exchange.acknowledging_nodes
            ]
            cause = "; ".join([*causes, describe_missing_pulls(exchange.missing_pulls)])
            raise UnavailableError(f"the state of run {record.run_id} is not confirmed: {cause}")

    async def list_copy_sites(self, records: Sequence[RunRecord]) -> dict[str, frozenset[str]]:
        """Two retired sites count as holding their record. Its removal, which they lack, needs most servers too."""
        copy_sites = await self._runs.list_copy_sites(records)
        for record in records:
            if self._catch_up.retired_sites.issuperset(record.request.sites):
                copy_sites[record.run_id].update(record.request.sites[: 1 if record.tombstone else 2])
        return {run_id: frozenset(sites) for run_id, sites in copy_sites.items()}

    async def get_status(self, exchange: Exchange) -> api.StatusReply:
        record, nodes = self._runs.omit_own_commit(exchange.record), exchange.acknowledging_nodes
        copy_sites = await self.list_copy_sites([record])
        return api.StatusReply(
            **asdict(get_run_status(record, self._scheduler)),
            acknowledging_nodes=frozenset(name for name, level in exchange.levels.items() if level),
            is_current=nodes.issuperset(record.request.sites) and not self._runs.describe_ledger_fault(),
            levels=exchange.levels,
            missing_pulls=exchange.missing_pulls,
            copy_sites=copy_sites[record.run_id],
            holders=self._members.placement.get_holders(record.run_id),
            epoch=exchange.epoch,
            has_unreported_commit=record is not exchange.record,
            unconfirmed_catalogs={
                site: self._sites.catalogs[site].version if site in self._sites.catalogs else 0
                for site in record.request.sites
                if not (site in nodes and self._sites.has_current_catalog(site))
            },
        )
