"""The endpoint of the researcher's requests about atlases."""

import asyncio
import math
import time
from contextlib import suppress

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.protocol import atlas_api, messages
from fedmatch.protocol.atlas import get_researcher_key, split_key
from fedmatch.replication.atlas_verifier import verify_atlas
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.atlases.alignment import AlignmentCoordinator
from fedmatch.server.atlases.exchange import PartExchanger
from fedmatch.server.atlases.progress import ProgressCollector
from fedmatch.server.atlases.table import AtlasTable
from fedmatch.server.responses import create_response
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.waits import SITE_REPLY_SECONDS, wait_until
from fedmatch.server.writes import check_capacity
from fedmatch.transport.endpoints import get_request_identity, read_body

_DECODER = msgspec.msgpack.Decoder(atlas_api.AtlasRequest)
_WRITE_SECONDS = 10.0
_POLL_SECONDS = 0.5


class AtlasApi:
    def __init__(self, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._scheduler, self._verifier = scheduler, verifier
        self._table, self._retired_sites = AtlasTable(scheduler), scheduler.sites.catch_up.retired_sites
        self.exchanger = PartExchanger(scheduler, verifier, self._table)
        self.coordinator = AlignmentCoordinator(scheduler, self._table, self.exchanger)
        self._collector = ProgressCollector(scheduler, verifier, self._table, self.exchanger)

    async def replicate_continuously(self) -> None:
        await asyncio.gather(self._exchange_continuously(), self._collector.poll_continuously())

    async def _exchange_continuously(self) -> None:
        while True:
            with suppress(FedmatchError):  # The scheduler reports a fault of the ledger.
                await self.exchanger.start_due_exchanges()
            await asyncio.sleep(_POLL_SECONDS)

    async def refuse_outdated_client(self, request: web.Request) -> web.Response:
        researcher = get_request_identity(request, "researcher").name
        return web.Response(status=503, text=messages.describe_upgrade(f"the client of researcher {researcher}"))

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
                return await self._store_records(researcher, request)
            case atlas_api.RelayToSite():  # The site verifies the researcher's signature.
                return await self.exchanger.call_site(request.site, request.request, _WRITE_SECONDS)
            case atlas_api.GetAtlasRecord():
                is_known = split_key(request.key)[0] == researcher and request.key in self._table.entries
                return [(await self._table.read_atlas(request.key)).record] if is_known else []
            case atlas_api.GetAtlases():
                return await self._list_atlases(researcher, request)

    async def _list_atlases(self, researcher: str, request: atlas_api.GetAtlases) -> atlas_api.AtlasList:
        table, key = self._table, request.written_key
        epoch, levels = table.epoch, self.exchanger.get_link_levels(researcher)  # A later exchange may add records.
        groups = {name: keys for name, keys in table.group_keys(researcher).items() if request.name in (None, name)}
        is_known = key is not None and key in groups.get(request.name or "", ())
        sites = table.get_entry(key).part_digests.keys() if key and is_known else ()
        epochs, views = await asyncio.gather(
            self.exchanger.read_epochs(sites, SITE_REPLY_SECONDS),
            asyncio.gather(*(self._create_view(name, keys, key) for name, keys in groups.items())),
        )
        return atlas_api.AtlasList(views, levels, self._retired_sites, epochs | {self._scheduler.name: epoch})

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
                has_withdrawal = bool(self._collector.list_withdrawals(used).runs)
        return messages.AtlasParts(tuple(parts), levels, self._retired_sites, version, has_withdrawal)

    async def _store_records(self, researcher: str, request: atlas_api.StoreAtlas) -> atlas_api.AtlasStored:
        records, epoch = request.records, self._table.epoch
        for key in (item.key for item in (*records, request.progress) if item):
            if (owner := split_key(key)[0]) != researcher:
                raise InputError(f"the atlas names researcher {owner}, but {researcher} sent it")
        for record in records:
            await asyncio.to_thread(verify_atlas, self._verifier, record)
            if record.runs and record.key not in self._table.entries:  # Its runs arrive from the sites, unchecked.
                run_count = sum(self._scheduler.members.is_holder(run.run_id) for run in record.runs)
                check_capacity(self._scheduler, researcher, run_count)
        if request.progress:
            await self._table.store_progress(request.progress)
        if records:
            await self._table.store_records(
                [replace(record, removed_at=time.time() if "remove" in record.actions else 0.0) for record in records]
            )
            await self.exchanger.exchange_parts(_WRITE_SECONDS)
        if self._table.epoch != epoch:  # The sites may now equal a record that has lost the write.
            raise UnavailableError(f"server {self._scheduler.name} has read its atlases again during the write")
        own = {self._scheduler.name: epoch}
        epochs = {record.key: self.exchanger.list_copy_epochs(record.key) | own for record in records}
        return atlas_api.AtlasStored(epochs, self._retired_sites)

    async def _create_view(self, name: str, keys: list[str], written_key: str | None) -> atlas_api.AtlasView:
        started = self._table.list_started_records(keys)
        min_version = min(
            started[-1].header.version if started else 0, split_key(written_key)[2] - 1 if written_key else math.inf
        )
        records = tuple(
            record
            for record in (self._table.get_entry(key).record for key in keys)
            if record.header.version >= min_version
            and (record.signed_proposals or record.key == written_key or record in started)
        )
        kept_keys = tuple(record.key for record in started if "remove" not in record.actions)
        report = await self._collector.collect_report(started[-1].key) if started else None
        return atlas_api.AtlasView(name, kept_keys, records, report)
