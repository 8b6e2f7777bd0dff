"""The researcher API. Status 400 rejects a request; 404 and 503 tell the client to try another server."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from contextlib import suppress
from itertools import islice

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import OutcomeStage, RunCommand, RunRecord, Signed, settle_cancellation
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.quorum import describe_missing_pulls
from fedmatch.server.exchanges import Exchange, RecordExchanger
from fedmatch.server.releases import relay_release
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_run_status
from fedmatch.server.visibility import (
    create_catalog_view,
    find_hiding_site,
    get_dataset_key,
    group_visible_datasets,
    is_status_visible,
    list_visible_datasets,
)
from fedmatch.storage.ledger import LedgerError
from fedmatch.storage.replication import RecordVerifier
from fedmatch.transport.endpoints import get_request_identity

_CATCH_UP_SECONDS = 2.5
"""How long a request waits for sites to report their records. Running sites redial within about 2 s."""
_SITE_REPLY_SECONDS = 3.0
"""From the start of a request. Below a client's timeout, so that the client learns which sites have not replied."""
_PULL_SECONDS = 1.0
_RELEASE_SECONDS = 30.0
_POLL_SECONDS = 0.02
_LIST_PAGE_COUNT = 100
_REQUESTS_PER_ITERATION = 16
"""Further requests wait for the next iteration of the event loop, so that heartbeats and rounds pass in between."""
_MAX_UNFINISHED_COUNT = 10_000
"""Bounds a server's memory and the duration of a scheduling pass."""
_RESERVED_UNFINISHED_COUNT = 100
"""What each researcher may have even at a full server."""
_DECODER = msgspec.msgpack.Decoder(api.Request)


class _UnconfirmedAbsenceError(UnavailableError):
    """This server does not know a run, but a site that it has not pulled may."""


async def create_response(get_reply: Callable[[], Awaitable[object]]) -> web.Response:
    """Return the encoded result of `get_reply`, or its error with the matching status."""
    try:
        reply = await get_reply()
    except NotFoundError as error:
        return web.Response(status=404, text=str(error))
    except _UnconfirmedAbsenceError as error:
        return web.Response(status=api.UNCONFIRMED_ABSENCE_STATUS_CODE, text=str(error))
    except PolicyError as error:
        return web.Response(status=api.HIDDEN_STATUS_CODE, text=str(error))
    except UnavailableError as error:
        return web.Response(status=503, text=str(error))
    except (FedmatchError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        return web.Response(status=400, text=str(error))
    return web.Response(body=msgspec.msgpack.encode(reply))


class ResearcherApi:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._scheduler, self._runs, self._sites = scheduler, scheduler.runs, scheduler.sites
        self._verifier, self._exchanger = verifier, RecordExchanger(scheduler, verifier)
        self._catch_up, self._members = scheduler.sites.catch_up, scheduler.members
        self._request_starts = asyncio.Semaphore(_REQUESTS_PER_ITERATION)
        self._list_pages = asyncio.Lock()

    async def handle_request(self, request: web.Request) -> web.Response:
        researcher = get_request_identity(request, "researcher")
        body = await request.read()
        async with self._request_starts:
            await asyncio.sleep(0)

        async def create_reply() -> api.Reply:
            try:
                return await self._dispatch_request(researcher.name, _DECODER.decode(body))
            except LedgerError as error:
                raise UnavailableError(f"server {self._scheduler.name}: {error}") from error

        response = await create_response(create_reply)
        get_request_identity(request, "researcher")  # A site may have reported a revocation while the request waited.
        placement = self._members.placement
        has_other_servers = request.query.get(api.SERVERS_PARAMETER, placement.digest) != placement.digest
        if response.status == 404 and has_other_servers and self._members.list_configured_servers():
            text = f"{response.text}; {api.describe_other_servers(placement.servers)}"
            return web.Response(status=api.UNCONFIRMED_ABSENCE_STATUS_CODE, text=text)
        return response

    async def _dispatch_request(self, researcher: str, request: api.Request) -> api.Reply:
        deadline = time.monotonic() + _SITE_REPLY_SECONDS
        match request:
            case api.SubmitRun():
                return await self._submit_run(researcher, request, deadline)
            case api.GetLoad():
                return self._scheduler.balancer.count_owned_runs()[self._scheduler.name]
            case api.CommandRun():
                return await self._command_run(researcher, request.signed_command, deadline)
            case api.CancelWithoutSites():
                return await self._cancel_without_sites(researcher, request, deadline)
            case api.ResumeRun():
                record = await self._find_record(researcher, request.run_id)
                if run := self._runs.active.get(request.run_id):
                    run.retry_time, run.failure_count = 0.0, 0
                return await self._get_status(await self._read_record(record, deadline))
            case api.RequestRelease():
                return await self._request_release(researcher, request.signed_release)
            case api.GetStatus():
                record = await self._wait_for_progress(researcher, request)
                return await self._get_status(await self._read_record(record, deadline + request.wait_seconds))
            case api.GetRecord():
                record = await self._find_record(researcher, request.run_id)
                if record.commits:
                    self._check_listed(researcher, record)
                return record
            case api.ListRuns():
                return await self._list_runs(researcher, request)
            case api.GetSites():
                return await self._find_sites(researcher, request.names)
            case api.GetOverview():
                shards = self._scheduler.shards.shards.values()
                return api.Overview(
                    self._scheduler.name,
                    tuple(self._get_site(researcher, name) for name in sorted(self._list_active_sites())),
                    tuple(api.ShardInfo(shard.address.name, shard.is_busy, shard.is_home) for shard in shards),
                    is_ledger_available=self._runs.describe_ledger_fault() is None,
                )

    async def _list_copy_sites(self, records: Sequence[RunRecord]) -> dict[str, frozenset[str]]:
        """The record of two retired sites cannot change or be copied, so they count as holding it."""
        copy_sites = await self._runs.list_copy_sites(records)
        for record in records:
            if self._catch_up.retired_sites.issuperset(record.request.sites):
                copy_sites[record.run_id].update(record.request.sites)
        return {run_id: frozenset(sites) for run_id, sites in copy_sites.items()}

    async def _get_status(self, exchange: Exchange) -> api.StatusReply:
        record, nodes = self._runs.omit_own_commit(exchange.record), exchange.acknowledging_nodes
        copy_sites = await self._list_copy_sites([record])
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
            site_notice=record.notice_text,
        )

    async def _get_confirmation(self, exchange: Exchange) -> api.StatusReply:
        return replace(await self._get_status(exchange), acknowledging_nodes=exchange.acknowledging_nodes)

    def _check_read_quorum(self, exchange: Exchange) -> None:
        if not self._exchanger.has_read_quorum(exchange):
            record = exchange.record
            causes = [
                f"site {site} has not replied"
                for site in record.request.sites
                if site not in exchange.acknowledging_nodes
            ]
            cause = "; ".join([*causes, describe_missing_pulls(exchange.missing_pulls)])
            raise UnavailableError(f"the state of run {record.run_id} is not confirmed: {cause}")

    async def _read_record(self, record: RunRecord, deadline: float) -> Exchange:
        """Merge the sites' records. Nodes that have just connected get a moment to reach their levels."""
        exchanger = self._exchanger
        while True:
            exchange = await exchanger.exchange_record(record, exchanger.has_read_quorum, deadline)
            links = filter(None, map(self._sites.links.get, record.request.sites))
            start_time = max([self._sites.catch_up_time, *(link.start_time for link in links)])
            end_time = min(start_time + _CATCH_UP_SECONDS, deadline - _PULL_SECONDS)
            if exchanger.has_read_quorum(exchange) or time.monotonic() >= end_time:
                return exchange
            await asyncio.sleep(5 * _POLL_SECONDS)

    async def read_site_record(self, site: str, request: api.GetRecord) -> RunRecord:
        """Return the record of one of the runs of `site`, for a command of its steward."""
        record = await self._runs.read_record(request.run_id)
        if record is None or site not in record.request.sites:
            raise NotFoundError(f"site {site} has no such run")
        if not request.needs_quorum:
            return record
        self._check_read_quorum(exchange := await self._read_record(record, time.monotonic() + _SITE_REPLY_SECONDS))
        if site not in exchange.acknowledging_nodes:
            raise UnavailableError(exchange.describe_failure(site))
        return exchange.record

    async def _pull_sites(self, sites: Collection[str], timeout_seconds: float) -> dict[str, messages.Page | None]:
        """Return `SiteLink.last_page` for each of `sites` that completes a new pull in time."""
        links = {site: self._sites.links[site] for site in sites if self._sites.is_responsive(site)}
        numbers = {site: link.puller.request_pull() for site, link in links.items()}

        def is_pulled(site: str) -> bool:
            return links[site].puller.completed_number >= numbers[site]

        await _wait_until(lambda: all(is_pulled(s) or links[s].connection.is_closed for s in links), timeout_seconds)
        return {site: links[site].last_page for site in filter(is_pulled, links)}

    def _select_level_2_sites(self, sites: Collection[str]) -> frozenset[str]:
        history, servers = self._catch_up.history, self._members.placement.live_servers
        return frozenset(site for site in sites if history.get_link_level(site, servers) == messages.Level.TRANSITIVE)

    def _list_covered_partners(
        self, pages: dict[str, messages.Page], sites: frozenset[str], replying_sites: Collection[str]
    ) -> dict[str, frozenset[str]]:
        """Return `RunList.covered_partners` among `sites`, given the new `pages` of the current sites."""
        records = (run.record for run in self._runs.active.values() if self._members.is_holder(run.record.run_id))
        # An absent server and an absent site may have settled these.
        ending = (record for record in records if record.cancellation or record.outcome_stage == OutcomeStage.COPIED)
        uncertain = {site for record in ending if not record.is_settled for site in record.request.sites}
        uncertain.difference_update(replying_sites)
        absent = self._select_level_2_sites(sites.difference(pages, uncertain))
        return {site: absent.intersection(page.partners or ()) for site, page in pages.items()}

    async def _list_runs(self, researcher: str, request: api.ListRuns) -> api.RunList:
        deadline = time.monotonic() + _CATCH_UP_SECONDS
        await _wait_until(self._is_caught_up)
        timeout_seconds, epoch = max(deadline - time.monotonic(), _PULL_SECONDS), self._catch_up.epoch
        pulls = await self._pull_sites(self._sites.links if request.needs_sites else (), timeout_seconds)
        # Taken first: a site that reports while the ledger is read may have runs that the list lacks.
        catalogs, placement = dict(self._sites.received_catalogs), self._members.placement
        pulled_sites = self._catch_up.history.peers & self._catch_up.retired_sites.union(catalogs)
        pages = {site: page for site, page in pulls.items() if page and page.is_caught_up and site in pulled_sites}
        covered_partners = self._list_covered_partners(pages, pulled_sites, pulls) if pages else {}
        retired_sites = self._catch_up.retired_sites.difference(self._sites.links)
        transitive_sites = self._select_level_2_sites(pulled_sites)
        run_list = await self._list_statuses(researcher, request)
        is_truncated = len(run_list.statuses) >= request.count and not request.include_unfinished
        removed_run_ids = await self._runs.worker.call(
            self._runs.ledger.list_removed_run_ids,
            run_list.get_sort_time(run_list.statuses[-1]) if is_truncated else 0.0,
            api.MAX_LIST_COUNT,
        )
        self._catch_up.check_epoch(epoch)
        return replace(
            run_list,
            removed_run_ids=removed_run_ids,
            known_sites=self._catch_up.known_sites,
            retired_sites=retired_sites,
            transitive_sites=transitive_sites,
            current_sites=frozenset(pages),
            caught_up_sites=pulled_sites,
            covered_partners=covered_partners,
            servers=placement.servers if self._members.list_configured_servers() else frozenset(),
            catalogs={site: create_catalog_view(catalog, researcher) for site, catalog in self._sites.catalogs.items()},
            replying_sites=frozenset(pulls),
        )

    def _check_listed(self, researcher: str, record: RunRecord) -> None:
        for name in record.request.sites:
            if (status := self._sites.get_status(name)) and status.is_catalog_outdated:
                raise UnavailableError(f"site {name} cannot publish its policy, because its audit log is not writable")
        if site := find_hiding_site(self._sites.catalogs, researcher, record.request):
            name = f"site {site}" if researcher == record.request.researcher else "one of its sites"
            raise PolicyError(f"run {record.run_id} is hidden: the policy of {name} does not list {researcher} for it")

    async def _list_statuses(self, researcher: str, request: api.ListRuns) -> api.RunList:
        """Return a list with the fields that describe single runs.

        The records are read in pages, so that a long list delays neither commits nor heartbeats.
        """

        def is_visible(record: RunRecord) -> bool:
            is_held = self._members.is_holder(record.run_id)
            return is_held and is_status_visible(self._sites.received_catalogs, researcher, record.request)

        if len(self._members.placement.servers) > 1 and (fault := self._runs.describe_ledger_fault()):
            raise UnavailableError(fault)  # The other servers know of newer runs.
        async with self._list_pages:
            run_ids = await self._list_held_run_ids(researcher, request.count, request.run_id_prefix)
        if request.include_unfinished:
            unfinished = (run_id for run_id, run in self._runs.active.items() if not run.record.is_settled)
            run_ids = list(dict.fromkeys((*run_ids, *unfinished)))
        run_list, incomplete_copies = api.RunList([]), dict[str, frozenset[str]]()
        for start in range(0, len(run_ids), _LIST_PAGE_COUNT):
            async with self._list_pages:
                page = run_ids[start : start + _LIST_PAGE_COUNT]
                records = await self._runs.worker.call(self._runs.ledger.read_records, page)
                records = [self._runs.omit_own_commit(record) for record in filter(is_visible, records)]
                copy_sites = await self._list_copy_sites(records)
                for record in records:
                    run_list.statuses.append(get_run_status(record, self._scheduler))
                    if record.request.researcher != researcher:
                        keys = tuple(get_dataset_key(record.request, side) for side in SIDES)
                        run_list.dataset_keys[record.run_id] = keys
                    if record.sort_time != record.submitted_at:
                        run_list.sort_times[record.run_id] = record.sort_time
                    if len(copy_sites[record.run_id]) < len(record.request.sites):
                        incomplete_copies[record.run_id] = copy_sites[record.run_id]
        run_list.statuses.sort(key=run_list.get_sort_time, reverse=True)
        return replace(run_list, copy_sites=incomplete_copies, uncertain_run_ids=set(incomplete_copies))

    async def _list_held_run_ids(self, researcher: str, count: int, prefix: str) -> list[str]:
        """After a change of servers, the ledger also has runs that this server no longer holds."""
        runs, scanned_count = self._runs, count
        datasets = group_visible_datasets(self._sites.received_catalogs, researcher)
        while self._scheduler.name in self._members.placement.all_servers:
            scanned = await runs.worker.call(
                runs.ledger.list_newest_run_ids, researcher, datasets, scanned_count, prefix
            )
            run_ids = list(filter(self._members.is_holder, scanned))
            if len(run_ids) >= count or len(scanned) < scanned_count:
                return run_ids[:count]
            scanned_count *= 4
        return []

    def _list_active_sites(self) -> frozenset[str]:
        return (self._catch_up.known_sites - self._catch_up.retired_sites).union(self._sites.links)

    def _is_caught_up(self, sites: Collection[str] | None = None) -> bool:
        """Whether none of `sites`, by default all, is worth waiting for. This decides no quorum."""

        def is_awaited(site: str) -> bool:
            link = self._sites.links.get(site)
            start_time = max(self._sites.catch_up_time, link.start_time if link else 0.0)
            return time.monotonic() - start_time <= _CATCH_UP_SECONDS and not (link and link.last_page and link.status)

        self._catch_up.follow_placement()
        return not any(map(is_awaited, sites or self._list_active_sites() or [""]))

    def _get_site(self, researcher: str, name: str) -> api.SiteInfo:
        catalog = self._sites.catalogs.get(name, messages.Catalog(()))
        datasets, status = list_visible_datasets(catalog, researcher), self._sites.get_status(name)
        reason = self._sites.describe_catch_up(name)
        has_retired = any(catalog.is_listed(researcher, dataset) for dataset in catalog.retired_digests)
        is_listed = catalog.is_listed(researcher)
        return api.SiteInfo(name, status is not None, datasets, is_listed, reason, catalog.version, has_retired)

    async def _find_sites(self, researcher: str, names: tuple[str, ...]) -> list[api.SiteInfo]:
        await _wait_until(lambda: all(map(self._sites.get_status, names)) or self._is_caught_up())
        replying_sites = await self._pull_sites(names, _PULL_SECONDS)  # A silent link has an old catalog.
        for name in names:
            if name not in self._sites.catalogs:
                known_sites = sorted(self._sites.catalogs)
                examples = ", ".join(known_sites[:20]) + (", ..." if len(known_sites) > 20 else "")
                raise NotFoundError(f"site {name} has not connected to this server; it knows: {examples or 'none'}")
        current_sites = {name for name in replying_sites if (link := self._sites.links.get(name)) and link.has_catalog}
        return [replace(self._get_site(researcher, name), is_connected=name in current_sites) for name in names]

    async def _find_record(self, researcher: str, run_id: str) -> RunRecord:
        """Return the run's record if `researcher` may see it, after a short wait for sites that have not reported."""
        record = await self._runs.read_record(run_id)
        if record is None or not self._is_caught_up(record.request.sites):
            await _wait_until(lambda: self._is_caught_up(record.request.sites if record else None))
            record = await self._runs.read_record(run_id)
        if record is None:
            if fault := self._runs.describe_ledger_fault():
                raise UnavailableError(fault)
            pulled_sites = self._catch_up.history.peers
            if (absent_sites := self._catch_up.known_sites - pulled_sites) or not pulled_sites:
                names = ", ".join(sorted(absent_sites)) or "all"
                raise _UnconfirmedAbsenceError(
                    f"run {run_id} is unknown; these sites have not reported their runs: {names}"
                )
            raise NotFoundError(f"run {run_id} is unknown")
        if researcher != record.request.researcher:
            if not self._sites.received_catalogs.keys() >= set(record.request.sites):
                raise UnavailableError(f"a site of run {run_id} has not sent its catalog to this server")
            self._check_listed(researcher, record)
        return record

    async def _wait_for_progress(self, researcher: str, request: api.GetStatus) -> RunRecord:
        record = await self._find_record(researcher, request.run_id)
        run = self._runs.active.get(request.run_id)
        if run is None or self._sites.select_owner(record) != self._scheduler.name:
            return record
        with suppress(TimeoutError):
            async with asyncio.timeout(request.wait_seconds):
                while not run.record.is_settled:
                    if request.known_rounds is not None and len(run.record.commits) > request.known_rounds:
                        break
                    await (run.is_settled if request.known_rounds is None else run.progress).wait()
        return run.record

    async def _submit_run(self, researcher: str, request: api.SubmitRun, deadline: float) -> api.RunStatus:
        record = RunRecord(request.signed_request, submitted_at=time.time())
        if record.request.researcher != researcher:
            raise InputError(
                f"the request names researcher {record.request.researcher}, but researcher {researcher} sent it"
            )
        if request.is_assigned or await self._runs.read_record(record.run_id):
            return await self._get_confirmation(await self._store_durably(record, request.signed_request, deadline))
        self._check_capacity(researcher)
        if not self._members.placement.is_partitioned:
            await self._wait_for_sites(record.request.sites)
        with self._scheduler.balancer.assign_run(record, request.loads) as assigned:
            exchange = await self._store_durably(assigned, request.signed_request, deadline, is_new=True)
            return await self._get_confirmation(exchange)

    async def _add_logical_time(self, record: RunRecord) -> RunRecord:
        """Call it after the wait for the sites, which can report the placement, later runs and this run itself."""
        # A server that holds only some runs would go on misordering them after the correction of a clock.
        if self._members.placement.is_partitioned or await self._runs.read_record(record.run_id):
            return record
        clock_time = time.time()
        return replace(record, submitted_at=clock_time, logical_time=self._runs.create_logical_time(clock_time))

    def _check_capacity(self, researcher: str) -> None:
        if len(runs := self._runs.active.values()) < _MAX_UNFINISHED_COUNT:
            return
        own_runs = (run for run in reversed(runs) if run.solve_context.researcher == researcher)
        if any(islice(own_runs, _RESERVED_UNFINISHED_COUNT - 1, None)):
            raise UnavailableError(
                f"server {self._scheduler.name} has {len(runs)} unfinished runs; wait for some, or cancel them"
            )

    async def _command_run(self, researcher: str, signed_command: Signed, deadline: float) -> api.RunStatus:
        command = msgspec.msgpack.decode(signed_command.body, type=RunCommand)
        record = await self._find_record(researcher, command.run_id)
        if command.action == "remove":
            if not record.is_settled:
                exchange = await self._read_record(record, deadline)
                if not (record := exchange.record).is_settled:
                    self._check_read_quorum(exchange)
                    raise UnavailableError(api.describe_unfinished_removal(command.run_id))
            if record.tombstone != signed_command:
                record = replace(record, tombstone=signed_command, removed_at=time.time())
        elif record.is_settled:
            return await self._get_status(await self._read_record(record, deadline))
        else:
            record = replace(record, cancellation=signed_command)
        return await self._get_confirmation(await self._store_durably(record, signed_command, deadline))

    async def _request_release(self, researcher: str, signed_release: Signed) -> api.ReleaseStatus:
        """Both sites first merge a read quorum. A delivery is confirmed once this server and both sites list it."""
        record = await self._find_record(researcher, decode_release_request(signed_release).run_id)
        exchange = await self._exchange_with_both_sites(record)
        if not self._exchanger.has_read_quorum(exchange):
            self._check_read_quorum(await self._read_record(record, time.monotonic() + _SITE_REPLY_SECONDS))
            exchange = await self._exchange_with_both_sites(record)
        if exchange.record != record:  # An exchange does not report the failure of its write-back.
            await self._exchange_with_both_sites(record)
        status = await relay_release(self._sites, record, signed_release)
        if status.state == "delivered":
            await self._exchange_with_both_sites((await self._exchange_with_both_sites(record)).record)
        return status

    async def _exchange_with_both_sites(self, record: RunRecord) -> Exchange:
        exchange = await self._exchanger.exchange_record(record, lambda _: False, time.monotonic() + _RELEASE_SECONDS)
        for site in record.request.sites:
            if self._sites.get_status(site) is None:
                raise UnavailableError(f"site {site} is not connected to this server")
            if site not in exchange.acknowledging_nodes:
                raise UnavailableError(exchange.describe_failure(site))
        return exchange

    async def _cancel_without_sites(
        self, researcher: str, request: api.CancelWithoutSites, deadline: float
    ) -> api.CancellationStored:
        """See "Cancellation" in docs/architecture.md for why the run's servers and one site suffice."""
        command = msgspec.msgpack.decode(request.signed_command.body, type=RunCommand)
        record = await self._find_record(researcher, command.run_id)
        if researcher != record.request.researcher:
            raise InputError(f"only researcher {record.request.researcher} can cancel run {record.run_id}")
        if not record.is_settled:
            record = replace(record, cancellation=request.signed_command)
            if self._members.placement.get_holders(record.run_id).issubset(request.confirming_servers):
                record = settle_cancellation(record, request.run_seconds)
        exchange = await self._store_durably(record, request.signed_command, deadline)
        return api.CancellationStored(await self._get_confirmation(exchange), exchange.record.is_success_excluded)

    async def _wait_for_sites(self, sites: tuple[str, str]) -> None:
        """After a start, give `sites` a moment to connect and to report their runs."""

        def has_reported(site: str) -> bool:
            return self._sites.get_status(site) is not None and site in self._catch_up.history.peers

        await _wait_until(lambda: all(map(has_reported, sites)) or self._is_caught_up(sites))

    async def _store_durably(
        self, record: RunRecord, statement: Signed, deadline: float, *, is_new: bool = False
    ) -> Exchange:
        """Store `record`, which has the researcher's new `statement`, here, and then at one or both of its sites."""
        self._verifier.verify_record(record)
        sites, epoch = record.request.sites, self._catch_up.epoch
        await self._wait_for_sites(sites)
        if not any(map(self._sites.get_status, sites)):
            raise UnavailableError(f"neither site {sites[0]} nor site {sites[1]} is connected to this server")
        self._verifier.check_not_revoked(statement)  # The sites' revocations precede their statuses.
        record = await self._runs.store_record(await self._add_logical_time(record) if is_new else record)
        exchange = await self._exchanger.exchange_record(record, self._exchanger.has_write_quorum, deadline)
        self._catch_up.check_epoch(epoch)
        if exchange.acknowledging_nodes.isdisjoint(sites):
            raise UnavailableError("; ".join(map(exchange.describe_failure, sites)))
        return exchange


async def _wait_until(condition: Callable[[], bool], timeout_seconds: float = _CATCH_UP_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_SECONDS)
