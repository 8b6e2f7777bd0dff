import asyncio
import multiprocessing
import os

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.pki.tls import create_client_context
from fedmatch.transport.https import ServerEndpoint
from tests.transport.consortium import run_async
from tests.transport.tunnel import start_tunnel


def post_request(endpoint):
    return asyncio.to_thread(endpoint.post_request, "/post", b"", timeout_seconds=30)


@run_async
async def test_connection_is_reused_until_it_has_been_idle_for_too_long(consortium, monkeypatch):
    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        endpoint = ServerEndpoint(create_client_context(consortium.researcher), consortium.address, tunnel.url)
        for _ in range(3):
            assert await post_request(endpoint) == (200, b"researcher-1")
        assert len(tunnel.requests) == 1
        monkeypatch.setattr("fedmatch.transport.https._MAX_IDLE_SECONDS", 0)
        assert await post_request(endpoint) == (200, b"researcher-1")
        assert len(tunnel.requests) == 2


@run_async
async def test_reconnection_verifies_the_identity_before_it_sends(consortium):
    async with consortium.listen():
        endpoint = ServerEndpoint(create_client_context(consortium.researcher), consortium.address)
        await post_request(endpoint)
    async with consortium.listen(directory=consortium.add_node("server-2", "server")):
        for _ in range(2):
            with pytest.raises(UnavailableError, match="certificate identifies"):
                await post_request(endpoint)
    assert consortium.request_count == 1
    async with consortium.listen():
        assert await post_request(endpoint) == (200, b"researcher-1")


async def read_until_closed(consortium, request):
    context = create_client_context(consortium.researcher)
    reader, writer = await asyncio.open_connection("127.0.0.1", consortium.port, ssl=context)
    writer.write(request)
    try:
        return await reader.read()
    finally:
        writer.close()


@pytest.mark.parametrize("request_count", [0, 1])
@run_async
async def test_server_closes_an_idle_connection(consortium, monkeypatch, request_count):
    monkeypatch.setattr("fedmatch.transport.endpoints._IDLE_SECONDS", 0.5)
    async with consortium.listen(), consortium.connect() as link:
        request = b"POST /post HTTP/1.1\r\nHost: server\r\nContent-Length: 0\r\n\r\n" * request_count
        assert (await read_until_closed(consortium, request)).count(b"200 OK") == request_count
        assert not link.is_closed


@run_async
async def test_server_stops_waiting_for_a_body(consortium, monkeypatch):
    monkeypatch.setattr("fedmatch.transport.endpoints._BODY_SECONDS", 0.1)
    async with consortium.listen():
        context = create_client_context(consortium.researcher)
        reader, writer = await asyncio.open_connection("127.0.0.1", consortium.port, ssl=context)
        writer.write(b"POST /post HTTP/1.1\r\nHost: server\r\nContent-Length: 2\r\n\r\n1")
        assert b"503" in await reader.readline()
        writer.close()


@run_async
async def test_client_that_disconnects_during_its_request_causes_no_traceback(consortium, caplog):
    async with consortium.listen():
        context = create_client_context(consortium.researcher)
        _, writer = await asyncio.open_connection("127.0.0.1", consortium.port, ssl=context)
        writer.write(b"POST /post HTTP/1.1\r\nHost: server\r\nContent-Length: 2\r\n\r\n1")
        while not consortium.request_count:
            await asyncio.sleep(0.01)
        writer.close()
        await writer.wait_closed()
        assert (await consortium.post())[0] == 200
    assert not [record for record in caplog.records if record.exc_info]


@pytest.mark.filterwarnings("ignore:.*fork")
@run_async
async def test_forked_process_opens_its_own_connection(consortium):
    def post_in_child():
        process = multiprocessing.get_context("fork").Process(
            target=lambda: os._exit(endpoint.post_request("/post", b"", timeout_seconds=30)[0])
        )
        process.start()
        process.join()
        return process.exitcode

    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        endpoint = ServerEndpoint(create_client_context(consortium.researcher), consortium.address, tunnel.url)
        await post_request(endpoint)
        assert await asyncio.to_thread(post_in_child) == 200
        assert len(tunnel.requests) == 2
        assert await post_request(endpoint) == (200, b"researcher-1")
        assert len(tunnel.requests) == 2
