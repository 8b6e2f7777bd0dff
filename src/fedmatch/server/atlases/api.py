"""The endpoint of the researcher's requests about atlases."""

import asyncio
import time
from contextlib import suppress

import msgspec
from aiohttp import web

from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.protocol import atlas_api, messages
from fedmatch.protocol.atlas import (
    AtlasProgress,
    AtlasRecord,
    RunProgress,
    get_researcher_key,
    list_run_datasets,
    split_key,
)
from fedmatch.protocol.records import SiteNotice
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.atlases.alignment import AlignmentCoordinator
from fedmatch.server.atlases.exchange import PartExchanger
from fedmatch.server.atlases.status import get_atlas_status
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.responses import create_response
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.status import get_unsettled_state
from fedmatch.server.waits import SITE_REPLY_SECONDS, wait_until
from fedmatch.server.writes import check_capacity
from fedmatch.transport.endpoints import get_request_identity, read_body

_DECODER = msgspec.msgpack.Decoder(atlas_api.AtlasRequest)
_WRITE_SECONDS = 10.0
_POLL_SECONDS, _PROGRESS_RETRY_SECONDS = 0.5, 30.0


class AtlasApi:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._scheduler, self._verifier = scheduler, verifier
        self._table, self._retired_sites = AtlasTable(scheduler), scheduler.sites.catch_up.retired_sites
        self.exchanger = PartExchanger(scheduler, verifier, self._table)
        self.coordinator = AlignmentCoordinator(scheduler, self._table, self.exchanger)

    async def replicate_continuously(self) -> None:
        """Also collect the final progress that this server has missed or lost, before a site goes down."""
        attempts: dict[str, object] = {}
        while True:
            with suppress(FedmatchError):  # The scheduler reports a fault of the ledger.
                await self.exchanger.start_due_exchanges()
                for key in self._table.list_unreported_keys():
                    state = self.exchanger.list_copy_sites(key), time.monotonic() // _PROGRESS_RETRY_SECONDS
                    if attempts.get(key) != state:
                        attempts[key] = state
                        await self._create_view([key])
            await asyncio.sleep(_POLL_SECONDS)

    async def handle_request(self, request: web.Request) -> web.Response:
        researcher = get_request_identity(request, "researcher").name
        body = await read_body(request.clone(client_max_size=atlas_api.MAX_ATLAS_REQUEST_BYTES))
        response = await create_response(lambda: self._dispatch_request(researcher, _DECODER.decode(body)))
        get_request_identity(request, "researcher")  # A site may have reported a revocation while the request waited.
        return response

    async def _dispatch_request(self, researcher: str, request: atlas_api.AtlasRequest) -> object:
        await wait_until(self._scheduler.sites.is_wait_over)
        await self.exchanger.exchange_parts(SITE_REPLY_SECONDS)
        match request:
            case atlas_api.StoreAtlas():
                return await self._store_records(researcher, request.records)
            case atlas_api.RelayToSite():  # The site verifies the researcher's signature.
                return await self.exchanger.call_site(request.site, request.request, _WRITE_SECONDS)
            case atlas_api.GetAtlasRecord():
                is_known = split_key(request.key)[0] == researcher and request.key in self._table.entries
                return [(await self._table.read_atlas(request.key)).record] if is_known else []
            case atlas_api.GetAtlases():
                levels = self.exchanger.get_link_levels(researcher)  # First: a later exchange may add records.
                groups = self._table.group_keys(researcher)
                views = (self._create_view(keys) for name, keys in groups.items() if request.name in (None, name))
                return atlas_api.AtlasList(await asyncio.gather(*views), levels, self._retired_sites)

    async def read_parts(self, site: str, request: messages.GetAtlasParts) -> messages.AtlasParts:
        table, members = self._table, self._scheduler.members
        version = members.membership.version
        await table.refresh_index()
        is_holder = members.is_holder(get_researcher_key(request.researcher))
        # First: a later exchange may add records.
        levels = self.exchanger.get_link_levels(request.researcher) if is_holder else {}
        groups, parts, has_withdrawal = table.group_keys(request.researcher), [], False
        for key in (key for name, keys in groups.items() if request.name in (None, name) for key in keys):
            if (digest := table.get_entry(key).part_digests.get(site)) is None:
                continue
            if digest in request.digests and key != request.exported_key:
                continue
            record, site_parts = await table.read_atlas(key)
            if (part := site_parts.get(site)) is None:
                raise UnavailableError(f"the ledger has lost a part of atlas {record.header.name}")
            if part.digest not in request.digests:
                parts.append(part)
            if key == request.exported_key:
                used = record if record.header.settings.has_embedding else part
                has_withdrawal = bool(self._list_withdrawals(used).runs)
        return messages.AtlasParts(tuple(parts), levels, self._retired_sites, version, has_withdrawal)

    def _list_withdrawals(self, record: AtlasRecord) -> AtlasProgress:
        """Return the notices of the withdrawals that this server holds. A stopped site cannot add its own."""
        withdrawn, runs = self._scheduler.sites.withdrawn_datasets, {}
        for run in record.runs if withdrawn & self._table.get_entry(record.key).datasets else ():
            sites = [site for site, digest in list_run_datasets(run) if (site, digest) in withdrawn]
            if notices := [str(SiteNotice(run.run_id, site, "withdrawn")) for site in sorted(sites)]:
                runs[run.run_id] = RunProgress(notice="; ".join(notices))
        return AtlasProgress(record.key, runs)

    async def _store_records(self, researcher: str, records: tuple[AtlasRecord, ...]) -> atlas_api.AtlasStored:
        for record in records:
            if record.header.researcher != researcher:
                raise InputError(f"the atlas names researcher {record.header.researcher}, but {researcher} sent it")
            await asyncio.to_thread(verify_atlas, self._verifier, record)
            if record.runs and record.key not in self._table.entries:  # Its runs arrive from the sites, unchecked.
                run_count = sum(self._scheduler.members.is_holder(run.run_id) for run in record.runs)
                check_capacity(self._scheduler, researcher, run_count)
        await self._table.store_records(records)
        await self.exchanger.exchange_parts(_WRITE_SECONDS)
        copy_sites = {record.key: self.exchanger.list_copy_sites(record.key) for record in records}
        return atlas_api.AtlasStored(copy_sites, self._retired_sites)

    def _list_run_delays(self, record: AtlasRecord) -> dict[str, str]:
        """Return the cause of each paused run that this server holds."""
        scheduler, delays = self._scheduler, {}
        for run in record.runs:
            if (active := scheduler.runs.active.get(run.run_id)) and not active.record.is_settled:
                owner = scheduler.sites.select_owner(active.record)
                state, reason, _ = get_unsettled_state(active.record, scheduler, owner)
                if state == "paused" and reason:
                    delays[run.run_id] = reason
        return delays

    async def _create_view(self, keys: list[str]) -> atlas_api.AtlasView:
        *earlier_keys, key = keys
        earlier_keys = [earlier for earlier in earlier_keys if "remove" not in self._table.get_entry(earlier).marks]
        record, parts = await self._table.read_atlas(key)
        sites = () if "remove" in record.actions else parts.keys()
        reports, absences = await self.exchanger.collect_reports(key, sites, SITE_REPLY_SECONDS)
        site_progress, delays = [], self._list_run_delays(record)
        for site, report in sorted(reports.items()):
            run_ids = {run.run_id for run in parts[site].runs}  # A site speaks only for its own runs.
            runs = {run_id: run for run_id, run in report.progress.runs.items() if run_id in run_ids}
            digests = {name: digest for name, digest in report.progress.alignment_digests.items() if name == site}
            site_progress.append(AtlasProgress(key, runs, digests))
            delays |= {run_id: delay for run_id, delay in report.delays.items() if run_id in run_ids}
        stored = await self._table.read_progress(key)
        progress = stored.merge(*site_progress, self._list_withdrawals(record))
        lost_parts = record.header.run_digests.keys() - parts.keys()
        alignment_delay = min(filter(None, (report.alignment_delay for report in reports.values())), default=None)
        status = get_atlas_status(record, progress, absences, delays, lost_parts, alignment_delay)
        if status.is_terminal and progress != stored:
            await self._table.store_progress(progress)
        marks, copy_sites = record.marks, self.exchanger.list_copy_sites(key)
        if status.state in ("succeeded", "failed") and not record.has_ended:
            await self._table.store_records([AtlasRecord(record.signed_header, has_ended=True)])
            await self.exchanger.exchange_parts(SITE_REPLY_SECONDS)
            marks, copy_sites = marks | {"end"}, self.exchanger.list_copy_sites(key)
        return atlas_api.AtlasView((*earlier_keys, key), status, marks, copy_sites)
