"""The server process."""

import asyncio
import logging
import re
from functools import partial
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api, messages
from fedmatch.protocol.atlas_api import ATLAS_PATH, OUTDATED_ATLAS_PATH
from fedmatch.replication.ledger import Ledger
from fedmatch.replication.verifier import RecordVerifier
from fedmatch.server.api import ResearcherApi
from fedmatch.server.atlases.api import AtlasApi
from fedmatch.server.atlases.relay import relay_for_site
from fedmatch.server.connections import ResearcherConnections, get_connection_limit
from fedmatch.server.members import Members
from fedmatch.server.responses import create_response
from fedmatch.server.scheduler import Scheduler
from fedmatch.server.transfers import MembershipApi
from fedmatch.system import count_cores
from fedmatch.transport.config import load_node_config
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import accept, get_request_identity, read_body, start_listener
from fedmatch.transport.membership import MembershipStore

_LOGGER = logging.getLogger(__name__)
_MIN_TLS_PROCESS_CORE_COUNT = 4
"""The process takes a third of the work off the event loop, but adds a quarter to the total."""
_PLACED_PATHS = api.API_PATH, messages.WITHDRAWALS_PATH, messages.ATLAS_PARTS_PATH, ATLAS_PATH
_RESEARCHER_PATHS = api.API_PATH, ATLAS_PATH
_SITE_LINK = LinkOptions(messages.SiteToServer, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
_SHARD_LINK = LinkOptions(messages.ShardToServer, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)


def _is_sender_outdated(request: web.Request, members: Members) -> bool:
    version = request.query.get(api.MEMBERSHIP_PARAMETER, "")
    is_checked = request.path in _PLACED_PATHS and re.fullmatch("[0-9]{1,19}", version)
    return bool(is_checked) and int(version) < members.membership.version


async def serve_server(directory: Path) -> None:
    config = load_node_config(directory)
    verifier, credentials = RecordVerifier(directory), load_credentials(directory)
    data_directory = directory / config.data_directory
    ledger = Ledger(data_directory)
    name = read_identity(directory).name
    store = MembershipStore(directory, config)
    members = Members(name, store)
    scheduler = await ledger.retry_until_available(lambda: Scheduler(name, ledger, members, verifier, config))

    async def accept_site(request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _SITE_LINK, "site")
        await scheduler.sites.serve_site(connection)
        return connection.response

    async def accept_shard(request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _SHARD_LINK, "shard")
        await scheduler.shards.serve_shard(connection, members.adopt_membership)
        return connection.response

    async def store_withdrawals(request: web.Request) -> web.Response:
        site = get_request_identity(request, "site").name
        body = await read_body(request.clone(client_max_size=messages.MAX_WITHDRAWALS_BYTES))
        decode = msgspec.msgpack.Decoder(messages.Withdrawals).decode
        return await create_response(lambda: scheduler.sites.merge_withdrawals(site, decode(body)))

    async def send_record(request: web.Request) -> web.Response:
        site, body = get_request_identity(request, "site").name, await read_body(request)
        decode = msgspec.msgpack.Decoder(api.GetRecord).decode
        return await create_response(lambda: researcher_api.reader.read_site_record(site, decode(body)))

    async def send_atlas_parts(request: web.Request) -> web.Response:
        site = get_request_identity(request, "site").name
        body = await read_body(request.clone(client_max_size=messages.MAX_WITHDRAWALS_BYTES))
        decode = msgspec.msgpack.Decoder(messages.GetAtlasParts).decode
        return await create_response(lambda: atlas_api.read_parts(site, decode(body)))

    async def send_configured_servers(request: web.Request) -> web.Response:
        """A signed membership replaces every node.toml."""
        get_request_identity(request)
        servers = frozenset() if members.membership.version else members.list_configured_servers()
        return web.Response(body=msgspec.msgpack.encode(servers))

    @web.middleware
    async def check_membership(request: web.Request, handler: Handler) -> web.StreamResponse:
        """The second check covers a write that may have missed the copy of this server's records to a new holder."""
        if not _is_sender_outdated(request, members):
            response = await handler(request)
            if not _is_sender_outdated(request, members):
                return response
        return web.Response(status=api.OUTDATED_MEMBERSHIP_STATUS_CODE, body=msgspec.msgpack.encode(members.membership))

    @web.middleware
    async def check_revocations(request: web.Request, handler: Handler) -> web.StreamResponse:
        credentials.refresh_files()
        if (digest := credentials.revocation_digest) and request.query.get(api.REVOCATIONS_PARAMETER, digest) != digest:
            body = msgspec.msgpack.encode((digest, credentials.revocation_lists))
            return web.Response(status=api.OTHER_REVOCATIONS_STATUS_CODE, body=body)
        return await handler(request)

    @web.middleware
    async def limit_connections(request: web.Request, handler: Handler) -> web.StreamResponse:
        transport = request.transport
        if transport is not None and request.path in _RESEARCHER_PATHS and transport not in connections:
            sender = get_request_identity(request)
            if sender.role == "researcher" and not connections.admit_connection(transport, sender.name):
                response = web.Response(
                    status=503,
                    text=f"server {name} has its limit of {connections.max_count} connections of researchers; use "
                    "fewer concurrent commands or threads",
                )
                response.force_close()
                return response
        return await handler(request)

    uses_tls_process = (config.thread_count or count_cores()) >= _MIN_TLS_PROCESS_CORE_COUNT
    connections = ResearcherConnections(get_connection_limit(uses_tls_process))
    researcher_api = ResearcherApi(scheduler, verifier)
    atlas_api = AtlasApi(scheduler, verifier)
    scheduler.sites.relay_release = partial(relay_for_site, scheduler.runs, researcher_api.writer)
    scheduler.sites.request_alignment = atlas_api.coordinator.handle_request
    scheduler.sites.read_atlas_parts = atlas_api.read_parts
    application = web.Application(
        client_max_size=api.MAX_REQUEST_BYTES, middlewares=[limit_connections, check_revocations, check_membership]
    )
    application.router.add_get(messages.SITE_PATH, accept_site)
    application.router.add_get(messages.SHARD_PATH, accept_shard)
    application.router.add_post(api.API_PATH, researcher_api.handle_request)
    application.router.add_post(api.SERVERS_PATH, send_configured_servers)
    application.router.add_post(ATLAS_PATH, atlas_api.handle_request)
    application.router.add_post(OUTDATED_ATLAS_PATH, atlas_api.refuse_outdated_client)
    application.router.add_post(messages.WITHDRAWALS_PATH, store_withdrawals)
    application.router.add_post(messages.RECORD_PATH, send_record)
    application.router.add_post(messages.ATLAS_PARTS_PATH, send_atlas_parts)
    application.router.add_post(
        api.MEMBERSHIP_PATH, MembershipApi(directory, store, scheduler, verifier).handle_request
    )
    listener = await start_listener(
        directory, application, config.listen_host, config.listen_port, uses_tls_process=uses_tls_process
    )
    _LOGGER.info("listening", extra={"port": listener.port})
    try:
        await asyncio.gather(scheduler.schedule_continuously(), atlas_api.replicate_continuously())
    finally:
        await listener.close()
