"""The servers' side of a change of servers. The operator's command, in `deploy/servers.py`, directs every step."""

import asyncio
from collections import defaultdict
from pathlib import Path

import msgspec
from aiohttp import web
from msgspec.structs import replace

from fedmatch.errors import InputError
from fedmatch.protocol import api
from fedmatch.protocol.messages import Page
from fedmatch.protocol.placement import get_site_key
from fedmatch.protocol.restrictions import decode_restriction
from fedmatch.protocol.typed_records import SiteRestriction, SiteWithdrawal, TypedRecord
from fedmatch.replication.quorum import intersects_majorities
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.replication.withdrawals import read_withdrawals
from fedmatch.server.responses import create_response
from fedmatch.server.scheduler import Scheduler
from fedmatch.transport.endpoints import get_request_identity, read_body
from fedmatch.transport.membership import MembershipStore
from fedmatch.transport.servers import ServerPool

_DECODER = msgspec.msgpack.Decoder(api.MembershipRequest)
_READ_SECONDS = 20.0
_SITE_RECORD_TYPES = SiteWithdrawal, SiteRestriction


def _group_site_records(moved: api.MovedRecords) -> dict[str, list[TypedRecord]]:
    groups = defaultdict[str, list[TypedRecord]](list)
    for record in moved.page.typed_records:
        if isinstance(record, _SITE_RECORD_TYPES):
            groups[record.site].append(record)
    for site, keys in moved.withdrawals.items():
        for key in keys:
            restriction = decode_restriction(key)
            groups[site].append(SiteRestriction(site, restriction) if restriction else SiteWithdrawal(site, key))
    return groups


class MembershipApi:
    def __init__(self, directory: Path, store: MembershipStore, scheduler: Scheduler, verifier: RecordVerifier) -> None:
        self._directory, self._store, self._verifier = directory, store, verifier
        self._server = scheduler.name
        self._runs, self._sites, self._members = scheduler.runs, scheduler.sites, scheduler.members
        self._withdrawal_sites: dict[tuple[int, str], frozenset[str]] = {}
        """For each membership version and source, the sites whose withdrawals it had in full when they were copied."""

    async def handle_request(self, request: web.Request) -> web.Response:
        sender, body = get_request_identity(request, "researcher", "server"), await read_body(request)

        async def dispatch_request() -> object:
            match message := _DECODER.decode(body):
                case api.CopyRecords():
                    return await self._copy_records(message)
                case api.ReadMovedRecords():
                    get_request_identity(request, "server")
                    return await self._read_records(sender.name, message)
            membership = await self._members.adopt_membership(message)
            # A server that cannot hand over its records must count as one that does not answer.
            await self._runs.worker.call(read_withdrawals, self._directory, self._runs.ledger)
            return api.MembershipView(membership, self._members.list_configured_servers())

        return await create_response(dispatch_request)

    def _check_change(self, version: int) -> None:
        membership = self._members.membership
        if version != membership.version or not membership.previous_servers:
            raise InputError(f"the change of servers with version {version} is not in progress")

    async def _read_records(self, target: str, request: api.ReadMovedRecords) -> api.MovedRecords:
        self._check_change(request.version)
        catch_up, placement, ledger = self._sites.catch_up, self._members.placement, self._runs.ledger
        is_caught_up = catch_up.history.peers >= catch_up.known_sites

        async def read_page() -> Page:
            page = await self._runs.worker.call(
                ledger.read_changes, request.cursor, lambda key: target in placement.get_copy_targets(key)
            )
            return replace(page, is_caught_up=is_caught_up)

        if not (page := await read_page()).is_last:
            return api.MovedRecords(page)
        catalogs = {site: catalog for site, catalog in self._sites.catalogs.items() if site not in request.known_sites}
        withdrawal_sites = catch_up.previous_withdrawal_sites
        # This also adds to the ledger what only the node directory holds, so the page is read again.
        withdrawals = await self._runs.worker.call(read_withdrawals, self._directory, ledger)
        if not request.accepts_typed_records:
            keys = {site: message.keys | message.encoded_restrictions for site, message in withdrawals.items()}
            return api.MovedRecords(page, catalogs, keys, withdrawal_sites)
        page = await read_page()
        sites = (site for site in withdrawal_sites if target in placement.get_copy_targets(get_site_key(site)))
        return api.MovedRecords(page, catalogs, withdrawal_sites=frozenset(sites if page.is_last else ()))

    async def _copy_records(self, request: api.CopyRecords) -> Page:
        """Store one page of the records that this server gains from `request.source`; return it without them."""
        self._check_change(request.version)
        moved = await asyncio.to_thread(self._fetch_records, request, frozenset(self._sites.links))
        await self._runs.store_records(moved.page.records)
        for site, records in _group_site_records(moved).items():
            await self._sites.store_site_records(site, records)
        if others := [record for record in moved.page.typed_records if not isinstance(record, _SITE_RECORD_TYPES)]:
            await self._runs.worker.call(self._runs.ledger.merge_records, others)
        for site, catalog in moved.catalogs.items():
            if site not in self._sites.catalogs or catalog.version > self._sites.catalogs[site].version:
                await self._sites.store_catalog(site, catalog)
        self._check_change(request.version)
        self._sites.catch_up.withdrawal_sites.update(self._count_source(request, moved.withdrawal_sites))
        return replace(moved.page, records=(), typed_records=())

    def _count_source(self, request: api.CopyRecords, sites: frozenset[str]) -> list[str]:
        """Return those of `sites` whose withdrawals have been copied from a read quorum of their earlier holders."""
        copied = {key: value for key, value in self._withdrawal_sites.items() if key[0] == request.version}
        copied[request.version, self._server] = self._sites.catch_up.previous_withdrawal_sites
        self._withdrawal_sites = copied = copied | {(request.version, request.source): sites}

        def has_quorum(site: str) -> bool:
            sources = {source for (_, source), names in copied.items() if site in names}
            return intersects_majorities(sources, self._members.placement.get_groups(get_site_key(site))[-1])

        return list(filter(has_quorum, sites))

    def _fetch_records(self, request: api.CopyRecords, known_sites: frozenset[str]) -> api.MovedRecords:
        read = api.ReadMovedRecords(request.version, request.cursor, known_sites, accepts_typed_records=True)
        servers = ServerPool(self._directory, self._store)
        moved = servers.post_request(request.source, read, api.MovedRecords, _READ_SECONDS, api.MEMBERSHIP_PATH)
        for record in moved.page.records:
            self._verifier.verify_record(record)
        return moved
