"""The size limit of the endpoint to which a site's commands post."""

import asyncio
from unittest.mock import AsyncMock, patch

import msgspec

from fedmatch.pki.tls import create_client_context
from fedmatch.protocol import messages
from fedmatch.protocol.restrictions import RegistrationSupersession, WithdrawalKey
from fedmatch.server import service
from fedmatch.server.sites import SiteRegistry
from fedmatch.transport.config import NodeConfig, ServerAddress, write_node_config
from fedmatch.transport.https import ServerEndpoint
from tests.transport.consortium import SERVER, Consortium, run_async, wait_until


@run_async
async def test_largest_valid_message_is_accepted(tmp_path):
    digits = [f"{index:064x}" for index in range(messages.MAX_WITHDRAWAL_COUNT)]
    restrictions = frozenset(RegistrationSupersession(item[-48:], 2**62) for item in digits)
    message = messages.Withdrawals(frozenset(map(WithdrawalKey, digits, digits)), restrictions=restrictions)
    consortium, listeners, start_listener = Consortium(tmp_path), [], service.start_listener
    write_node_config(consortium.server, NodeConfig(listen_host="127.0.0.1"))

    async def start_on_free_port(directory, application, host, _port, **options):
        listeners.append(await start_listener(directory, application, host, 0, **options))
        return listeners[0]

    merge_withdrawals = AsyncMock(return_value=messages.Withdrawals())
    with (
        patch.object(service, "start_listener", start_on_free_port),
        patch.object(SiteRegistry, "merge_withdrawals", merge_withdrawals),
    ):
        server = asyncio.create_task(service.serve_server(consortium.server))
        await wait_until(lambda: listeners)
        address = ServerAddress(SERVER.name, f"https://127.0.0.1:{listeners[0].port}")
        post_request = ServerEndpoint(create_client_context(consortium.site), address).post_request
        body = msgspec.msgpack.encode(message)
        status, _ = await asyncio.to_thread(post_request, messages.WITHDRAWALS_PATH, body, timeout_seconds=30)
        server.cancel()
        await asyncio.wait([server])
    assert (status, merge_withdrawals.call_args.args) == (200, ("site-1", message))
