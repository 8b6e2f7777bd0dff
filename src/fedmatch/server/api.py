"""The researcher API. Status 400 rejects a request; 404 and 503 tell the client to try another server."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from itertools import islice

import msgspec
from aiohttp import web
from msgspec.structs import asdict, replace

from fedmatch.errors import FedmatchError, InputError, NotFoundError, PolicyError, UnavailableError
from fedmatch.protocol import api, messages
from fedmatch.protocol.quorum import is_read_quorum
from fedmatch.protocol.records import RunCommand, RunRecord, Signed, settle_cancellation
from fedmatch.protocol.releases import decode_release_request
from fedmatch.protocol.replies import describe_list_gap
from fedmatch.server.releases import relay_release
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_run_status
from fedmatch.server.visibility import (
    find_hiding_site,
    group_visible_datasets,
    is_status_visible,
    list_visible_datasets,
)
from fedmatch.storage.replication import RecordVerifier
from fedmatch.transport.endpoints import get_request_identity

_CATCH_UP_SECONDS = 2.5
"""How long a request waits for sites to report their records. Running sites redial within about 2 s."""
_SITE_WRITE_SECONDS = 3.0
"""Below a client's timeout, so that the client learns which sites have not stored its request."""
_SECOND_SITE_SECONDS = 1.0
"""How long a write waits for its second site. Without it, the client has a second server store the request."""
_PROBE_SECONDS = 1.0
_POLL_SECONDS = 0.02
_LIST_PAGE_COUNT = 100
_REQUESTS_PER_ITERATION = 16
"""Further requests wait for the next iteration of the event loop, so that heartbeats and rounds pass in between."""
_MAX_UNFINISHED_COUNT = 10_000
"""Bounds a server's memory and the duration of a scheduling pass."""
_RESERVED_UNFINISHED_COUNT = 100
"""What each researcher may have even at a full server."""
_DECODER = msgspec.msgpack.Decoder(api.Request)


async def create_response(get_reply: Callable[[], Awaitable[object]]) -> web.Response:
    """Return the encoded result of `get_reply`, or its error with the matching status."""
    try:
        reply = await get_reply()
    except NotFoundError as error:
        return web.Response(status=404, text=str(error))
    except PolicyError as error:
        return web.Response(status=api.HIDDEN_STATUS_CODE, text=str(error))
    except UnavailableError as error:
        return web.Response(status=503, text=str(error))
    except (FedmatchError, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        return web.Response(status=400, text=str(error))
    return web.Response(body=msgspec.msgpack.encode(reply))


class ResearcherApi:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier, expected_sites: tuple[str, ...]) -> None:
        self._scheduler, self._runs, self._sites = scheduler, scheduler.runs, scheduler.sites
        self._verifier, self._expected_sites = verifier, expected_sites
        self._catch_up, self._members = scheduler.sites.catch_up, scheduler.members
        self._site_calls: set[asyncio.Task[bool]] = set()
        self._request_starts = asyncio.Semaphore(_REQUESTS_PER_ITERATION)
        self._list_pages = asyncio.Lock()

    async def handle_request(self, request: web.Request) -> web.Response:
        researcher = get_request_identity(request, "researcher")
        body = await request.read()
        async with self._request_starts:
            await asyncio.sleep(0)
        return await create_response(lambda: self._dispatch_request(researcher.name, _DECODER.decode(body)))

    async def _dispatch_request(self, researcher: str, request: api.Request) -> api.Reply:
        match request:
            case api.SubmitRun():
                return await self._submit_run(researcher, request)
            case api.GetLoad():
                return self._scheduler.balancer.count_owned_runs()[self._scheduler.name]
            case api.CommandRun():
                return await self._command_run(researcher, request.signed_command)
            case api.CancelWithoutSites():
                return await self._cancel_without_sites(researcher, request)
            case api.ResumeRun():
                record = await self._find_record(researcher, request.run_id)
                if run := self._runs.active.get(request.run_id):
                    run.retry_time, run.failure_count = 0.0, 0
                return self._get_status(record)
            case api.RequestRelease():
                return await self._request_release(researcher, request.signed_release)
            case api.GetStatus():
                status = await self._wait_for_status(researcher, request)
                if not request.allow_partial:
                    self._check_read_quorum(status)
                return status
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
                    tuple(self._get_site(researcher, name) for name in sorted(self._list_known_sites())),
                    tuple(api.ShardInfo(shard.address.name, shard.is_busy) for shard in shards),
                )

    def _get_status(self, record: RunRecord) -> api.StatusReply:
        return api.StatusReply(
            **asdict(get_run_status(record, self._scheduler)),
            witnesses=self._sites.list_witnesses(record),
            past_witnesses=frozenset(self._catch_up.reported_sites.intersection(record.request.sites)),
            is_current=all(map(self._sites.is_current, record.request.sites))
            and not self._runs.describe_ledger_fault(),
        )

    def _check_read_quorum(self, status: api.StatusReply) -> None:
        sites, witnesses = (status.protein_site, status.rna_site), status.past_witnesses.union(status.witnesses or ())
        groups = self._members.placement.get_groups(status.run_id)
        if witnesses.isdisjoint(sites) or not is_read_quorum(witnesses, sites, groups):
            absent_sites = ", ".join(site for site in sites if site not in witnesses)
            raise UnavailableError(f"these sites have not reported on run {status.run_id}: {absent_sites}")

    async def _list_runs(self, researcher: str, request: api.ListRuns) -> api.RunList | list[api.RunStatus]:
        await _wait_until(self._is_caught_up)
        await _wait_until(lambda: self._sites.probe_sites(self._sites.links), _PROBE_SECONDS)
        # Taken first: a site that reports while the ledger is read may have runs that the list lacks.
        reported_sites, caught_up_sites = frozenset(self._catch_up.reported_sites), self._catch_up.caught_up_sites
        current_sites = frozenset(filter(self._sites.is_current, reported_sites))
        statuses, name = await self._list_statuses(researcher, request), self._scheduler.name
        is_truncated = len(statuses) >= request.count and not request.include_unfinished
        removed_run_ids = await self._runs.worker.call(
            self._runs.ledger.list_removed_run_ids,
            statuses[-1].submitted_at if is_truncated else 0.0,
            api.MAX_LIST_COUNT,
        )
        known_sites = {
            site for site in self._sites.catalogs if site in self._expected_sites or not self._expected_sites
        }
        run_list = api.RunList(
            statuses,
            removed_run_ids,
            known_sites=frozenset(known_sites | self._sites.links.keys()),
            expected_sites=frozenset(self._expected_sites),
            current_sites=current_sites,
            reported_sites=reported_sites,
            caught_up_sites=caught_up_sites,
        )
        if request.allow_partial:
            return run_list
        if self._members.placement.is_partitioned:
            raise UnavailableError(f"no server holds every run: {messages.describe_upgrade('the client')}")
        if gap := describe_list_gap({name: run_list}, self._members.placement.get_groups("")):
            raise UnavailableError(gap)
        return run_list.statuses

    def _check_listed(self, researcher: str, record: RunRecord) -> None:
        if site := find_hiding_site(self._sites.catalogs, researcher, record.request):
            name = f"site {site}" if researcher == record.request.researcher else "one of its sites"
            raise PolicyError(f"run {record.run_id} is hidden: the policy of {name} does not list {researcher} for it")

    async def _list_statuses(self, researcher: str, request: api.ListRuns) -> list[api.RunStatus]:
        """The records are read in pages, so that a long list delays neither commits nor heartbeats."""

        def is_visible(record: RunRecord) -> bool:
            is_held = self._members.is_holder(record.run_id)
            return is_held and is_status_visible(self._sites.catalogs, researcher, record.request)

        if len(self._members.placement.servers) > 1 and (fault := self._runs.describe_ledger_fault()):
            raise UnavailableError(fault)  # The other servers know of newer runs.
        async with self._list_pages:
            run_ids = await self._list_held_run_ids(researcher, request.count)
        if request.include_unfinished:
            unfinished = (run_id for run_id, run in self._runs.active.items() if not run.record.is_settled)
            run_ids = list(dict.fromkeys((*run_ids, *unfinished)))
        statuses = []
        for start in range(0, len(run_ids), _LIST_PAGE_COUNT):
            async with self._list_pages:
                page = run_ids[start : start + _LIST_PAGE_COUNT]
                records = await self._runs.worker.call(self._runs.ledger.read_records, page)
                statuses += [get_run_status(record, self._scheduler) for record in records if is_visible(record)]
        return sorted(statuses, key=lambda status: -status.submitted_at)

    async def _list_held_run_ids(self, researcher: str, count: int) -> list[str]:
        """After a change of servers, the ledger also has runs that this server no longer holds."""
        runs, scanned_count = self._runs, count
        datasets = group_visible_datasets(self._sites.catalogs, researcher)
        while self._scheduler.name in self._members.placement.all_servers:
            scanned = await runs.worker.call(runs.ledger.list_newest_run_ids, researcher, datasets, scanned_count)
            run_ids = list(filter(self._members.is_holder, scanned))
            if len(run_ids) >= count or len(scanned) < scanned_count:
                return run_ids[:count]
            scanned_count *= 4
        return []

    def _list_known_sites(self) -> set[str]:
        return {*self._expected_sites, *self._sites.catalogs, *self._sites.links}

    def _is_caught_up(self, sites: Collection[str] | None = None) -> bool:
        """Whether each of `sites`, by default all, that can be expected to report its records has done so."""
        if time.monotonic() - self._sites.catch_up_time > _CATCH_UP_SECONDS:
            links = filter(None, map(self._sites.links.get, sites or self._sites.links))
            return all(
                (link.has_reported and link.status) or time.monotonic() - link.start_time > _CATCH_UP_SECONDS
                for link in links
            )
        return bool(sites or self._expected_sites) and all(
            map(self._sites.is_current, sites or self._list_known_sites())
        )

    def _get_site(self, researcher: str, name: str) -> api.SiteInfo:
        catalog = self._sites.catalogs.get(name, messages.Catalog(()))
        datasets, status = list_visible_datasets(catalog, researcher), self._sites.get_status(name)
        reason = status.catch_up_reason if status else None
        return api.SiteInfo(name, status is not None, datasets, catalog.is_listed(researcher), reason)

    async def _find_sites(self, researcher: str, names: tuple[str, ...]) -> list[api.SiteInfo]:
        await _wait_until(lambda: all(map(self._sites.get_status, names)) or self._is_caught_up())
        for name in names:
            if name not in self._sites.catalogs:
                known_sites = sorted(self._sites.catalogs)
                examples = ", ".join(known_sites[:20]) + (", ..." if len(known_sites) > 20 else "")
                raise NotFoundError(f"site {name} has not connected to this server; it knows: {examples or 'none'}")
        return [self._get_site(researcher, name) for name in names]

    async def _find_record(self, researcher: str, run_id: str) -> RunRecord:
        """Return the run's record if `researcher` may see it, after a short wait for sites that have not reported."""
        record = await self._runs.read_record(run_id)
        if record and not self._sites.probe_sites(sites := record.request.sites):
            await _wait_until(lambda: self._sites.probe_sites(sites), _PROBE_SECONDS)
            record = await self._runs.read_record(run_id)
        if record is None or not all(map(self._sites.is_current, record.request.sites)):
            await _wait_until(lambda: self._is_caught_up(record.request.sites if record else None))
            record = await self._runs.read_record(run_id)
        if record is None:
            if fault := self._runs.describe_ledger_fault():
                raise UnavailableError(fault)
            absent_sites = ", ".join(sorted(self._list_known_sites() - self._catch_up.reported_sites))
            suffix = f"; these sites have not reported their runs: {absent_sites}" if absent_sites else ""
            raise NotFoundError(f"run {run_id} is unknown{suffix}")
        if researcher != record.request.researcher:
            if not self._sites.catalogs.keys() >= set(record.request.sites):
                raise UnavailableError(f"a site of run {run_id} has not sent its catalog to this server")
            self._check_listed(researcher, record)
        return record

    async def _wait_for_status(self, researcher: str, request: api.GetStatus) -> api.StatusReply:
        record = await self._find_record(researcher, request.run_id)
        run = self._runs.active.get(request.run_id)
        if run is None or self._sites.select_owner(record) != self._scheduler.name:
            return self._get_status(record)
        with suppress(TimeoutError):
            async with asyncio.timeout(request.wait_seconds):
                while not run.record.is_settled:
                    if request.known_rounds is not None and len(run.record.commits) > request.known_rounds:
                        break
                    await (run.is_settled if request.known_rounds is None else run.progress).wait()
        return self._get_status(run.record)

    async def _submit_run(self, researcher: str, request: api.SubmitRun) -> api.RunStatus:
        record = RunRecord(request.signed_request, submitted_at=time.time())
        if record.request.researcher != researcher:
            raise InputError(
                f"the request names researcher {record.request.researcher}, but researcher {researcher} sent it"
            )
        if request.is_assigned or await self._runs.read_record(record.run_id):
            return await self._store_durably(record)
        self._check_capacity(researcher)
        with self._scheduler.balancer.assign_run(record, request.loads) as assigned:
            return await self._store_durably(assigned)

    def _check_capacity(self, researcher: str) -> None:
        if len(runs := self._runs.active.values()) < _MAX_UNFINISHED_COUNT:
            return
        own_runs = (run for run in reversed(runs) if run.solve_context.researcher == researcher)
        if any(islice(own_runs, _RESERVED_UNFINISHED_COUNT - 1, None)):
            raise UnavailableError(
                f"server {self._scheduler.name} has {len(runs)} unfinished runs; wait for some, or cancel them"
            )

    async def _command_run(self, researcher: str, signed_command: Signed) -> api.RunStatus:
        command = msgspec.msgpack.decode(signed_command.body, type=RunCommand)
        record = await self._find_record(researcher, command.run_id)
        if command.action == "remove":
            if not record.is_settled:
                # Even the run's owner is behind if it has just taken over, so the client asks every server.
                raise UnavailableError(api.describe_unfinished_removal(command.run_id))
            return await self._store_durably(replace(record, tombstone=signed_command))
        if record.is_settled:
            return self._get_status(record)
        return await self._store_durably(replace(record, cancellation=signed_command))

    async def _request_release(self, researcher: str, signed_release: Signed) -> api.ReleaseStatus:
        """Confirm a delivery once this server and both sites list it, so that the receiver can notice any loss."""
        record = await self._find_record(researcher, decode_release_request(signed_release).run_id)
        status = await relay_release(self._sites, record, signed_release)
        for site in (status.receiver, status.sender) if status.state == "delivered" else ():
            if not await self._store_at_site(site, await self._runs.read_record(record.run_id) or record):
                raise UnavailableError(f"site {site} has not confirmed the delivery in the record of the run")
        return status

    async def _cancel_without_sites(self, researcher: str, request: api.CancelWithoutSites) -> api.CancellationStored:
        """See "Cancellation" in docs/architecture.md for why the confirmation of the run's servers suffices."""
        command = msgspec.msgpack.decode(request.signed_command.body, type=RunCommand)
        record = await self._find_record(researcher, command.run_id)
        if researcher != record.request.researcher:
            raise InputError(f"only researcher {record.request.researcher} can cancel run {record.run_id}")
        if not record.is_settled:
            record = replace(record, cancellation=request.signed_command)
            self._verifier.verify_record(record)
            if self._members.placement.get_holders(record.run_id).issubset(request.confirming_servers):
                record = settle_cancellation(record, request.run_seconds)
            record = await self._runs.store_record(record)
            self._start_site_writes(record)
        return api.CancellationStored(self._get_status(record), record.is_success_excluded)

    def _start_site_writes(self, record: RunRecord) -> list[asyncio.Task[bool]]:
        calls = [asyncio.create_task(self._store_at_site(site, record)) for site in record.request.sites]
        for call in calls:
            self._site_calls.add(call)
            call.add_done_callback(self._site_calls.discard)
        return calls

    async def _store_durably(self, record: RunRecord) -> api.RunStatus:
        """Store `record` here and at one or both of its sites. The reply's `witnesses` name the nodes that have it."""
        self._verifier.verify_record(record)
        sites = record.request.sites
        await _wait_until(lambda: any(map(self._sites.get_status, sites)) or self._is_caught_up())
        if not any(map(self._sites.get_status, sites)):
            raise UnavailableError(f"neither site {sites[0]} nor site {sites[1]} is connected to this server")
        record = await self._runs.store_record(record)
        calls, deadline = self._start_site_writes(record), time.monotonic() + _SITE_WRITE_SECONDS
        with suppress(TimeoutError):
            for is_stored in asyncio.as_completed(calls, timeout=_SITE_WRITE_SECONDS):
                if await is_stored:
                    await asyncio.wait(calls, timeout=min(_SECOND_SITE_SECONDS, deadline - time.monotonic()))
                    break
        if not (
            stored_sites := {site for site, call in zip(sites, calls, strict=True) if call.done() and call.result()}
        ):
            raise UnavailableError(
                f"neither site {sites[0]} nor site {sites[1]} could write run {record.run_id} to its disk"
            )
        status = self._get_status(await self._runs.read_record(record.run_id) or record)
        return replace(status, witnesses=frozenset({self._scheduler.name, *stored_sites}), past_witnesses=frozenset())

    async def _store_at_site(self, site: str, record: RunRecord) -> bool:
        """Return whether `site` has stored `record`. The site's own copy, which may have more rounds, is merged."""
        with suppress(FedmatchError):
            link = self._sites.links.get(site)
            if link and isinstance(reply := await link.connection.call(messages.Merge(record)), messages.Merged):
                if reply.record != record:
                    self._verifier.verify_record(reply.record, site)
                    await self._runs.store_record(reply.record)
                return True
        return False


async def _wait_until(condition: Callable[[], bool], timeout_seconds: float = _CATCH_UP_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(_POLL_SECONDS)
