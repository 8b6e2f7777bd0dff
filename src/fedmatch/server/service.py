"""The server process."""

import logging
from pathlib import Path

from aiohttp import web

from fedmatch.pki.signatures import read_identity
from fedmatch.protocol import api, messages
from fedmatch.server.api import ResearcherApi
from fedmatch.server.scheduler import Scheduler
from fedmatch.storage.ledger import Ledger
from fedmatch.storage.replication import RecordVerifier
from fedmatch.transport.config import load_node_config
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import accept, start_listener

_LOGGER = logging.getLogger(__name__)
_SITE_LINK = LinkOptions(messages.SiteToServer, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)
_SHARD_LINK = LinkOptions(messages.ShardToServer, messages.MAX_MESSAGE_BYTES, heartbeat_seconds=1.0)


async def serve_server(directory: Path) -> None:
    config = load_node_config(directory)
    verifier = RecordVerifier(directory)
    ledger = Ledger(directory / config.data_directory)
    name = read_identity(directory).name
    scheduler = await ledger.retry_until_available(
        lambda: Scheduler(name, ledger, verifier, config.round_deadline_seconds)
    )

    async def accept_site(request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _SITE_LINK, "site")
        await scheduler.sites.serve_site(connection)
        return connection.response

    async def accept_shard(request: web.Request) -> web.StreamResponse:
        connection = await accept(request, _SHARD_LINK, "shard")
        await scheduler.shards.serve_shard(connection)
        return connection.response

    researcher_api = ResearcherApi(scheduler, verifier, config.sites)
    application = web.Application(client_max_size=api.MAX_REQUEST_BYTES)
    application.router.add_get(messages.SITE_PATH, accept_site)
    application.router.add_get(messages.SHARD_PATH, accept_shard)
    application.router.add_post(api.API_PATH, researcher_api.handle_request)
    listener = await start_listener(directory, application, config.listen_host, config.listen_port)
    _LOGGER.info("listening", extra={"port": listener.port})
    try:
        await scheduler.schedule_continuously()
    finally:
        await listener.close()
