import asyncio
import random
import socket
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web

from fedmatch.errors import UnavailableError
from fedmatch.pki.identity import Identity
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.connection import ConnectionClosedError, RemoteError
from fedmatch.transport.endpoints import DialLimiter, accept, maintain_connection, start_listener
from fedmatch.transport.framing import CHUNK_BYTES
from tests.transport.consortium import OPTIONS, SERVER, Echo, echo_message, run_async, wait_until


class BlockingHandler:
    def __init__(self):
        self.released = asyncio.Event()
        self.started_count = self.finished_count = 0

    async def handle_message(self, connection, message):
        self.started_count += 1
        await self.released.wait()
        self.finished_count += 1


@run_async
async def test_concurrent_calls_in_both_directions_get_their_own_replies(consortium):
    generator = random.Random(0)
    sizes = [0, 1, *range(CHUNK_BYTES - 32, CHUNK_BYTES + 2), 2 * CHUNK_BYTES - 28, 5_000_000]
    messages = [Echo(index, generator.randbytes(size)) for index, size in enumerate(sizes)]
    async with consortium.listen(), consortium.connect() as dialled:
        (accepted,) = consortium.connections
        assert (dialled.peer, accepted.peer) == (SERVER, Identity("site-1", "site"))
        replies = await asyncio.gather(*(end.call(message) for end in (dialled, accepted) for message in messages))
        assert replies == messages * 2


@run_async
async def test_post_request_carries_the_identity_and_the_body(consortium):
    async with consortium.listen():
        assert await consortium.post(b" body") == (200, b"researcher-1 body")


@run_async
async def test_small_messages_keep_their_order_and_overtake_a_large_one(consortium):
    received_indices = []

    async def record_message(connection, message):
        received_indices.append(message.index)

    async with consortium.listen(record_message), consortium.connect() as connection:
        connection.notify(Echo(-1, bytes(60_000_000)))
        connection.notify(Echo(-2, bytes(1_000_000)))
        for index in range(500):
            connection.notify(Echo(index))
        await wait_until(lambda: len(received_indices) == 502)
    assert received_indices == [*range(500), -1, -2]


@run_async
async def test_handler_exception_reaches_the_caller_as_its_type_name_only(consortium, caplog):
    async def fail_message(connection, message):
        if message.index < 2:
            raise [KeyError("cell-17"), asyncio.CancelledError()][message.index]

    async with consortium.listen(fail_message), consortium.connect() as connection:
        for index, type_name in enumerate(["KeyError", "CancelledError"]):
            with pytest.raises(RemoteError) as raised:
                await connection.call(Echo(index))
            assert str(raised.value) == raised.value.type_name == type_name
        assert await connection.call(Echo(2)) is None
    assert "the handler of Echo from site site-1 failed" in caplog.text


@run_async
async def test_reply_to_a_cancelled_call_is_ignored(consortium):
    async with consortium.listen(), consortium.connect() as connection:
        call = connection.call(Echo(0))
        await asyncio.sleep(0)
        call.cancel()
        assert await connection.call(Echo(1)) == Echo(1)
        assert call.cancelled()


@run_async
async def test_close_fails_pending_calls_and_lets_handlers_finish(consortium):
    handler = BlockingHandler()
    async with consortium.listen(handler.handle_message) as listener, consortium.connect() as connection:
        call = connection.call(Echo(0))
        await wait_until(lambda: handler.started_count)
        await listener.close()
        for awaitable in (call, connection.call(Echo(1))):
            with pytest.raises(ConnectionClosedError, match="server server-1"):
                await awaitable
        connection.notify(Echo(2))
        handler.released.set()
        await wait_until(lambda: handler.finished_count)


@pytest.mark.parametrize("limit", [{"max_handler_count": 4}, {"max_buffered_bytes": 3500}])
@run_async
async def test_handler_limits_delay_further_messages(consortium, limit):
    handler = BlockingHandler()
    async with consortium.listen(handler.handle_message, replace(OPTIONS, **limit)), consortium.connect() as connection:
        calls = asyncio.gather(*(connection.call(Echo(index, bytes(1000))) for index in range(20)))
        await wait_until(lambda: handler.started_count)
        await asyncio.sleep(0.1)
        await wait_until(lambda: handler.started_count >= 4)
        assert handler.started_count == 4
        handler.released.set()
        assert await calls == [None] * 20


@run_async
async def test_send_queue_limit_closes_the_connection(consortium):
    async with consortium.listen(), consortium.connect(options=replace(OPTIONS, max_buffered_bytes=1000)) as connection:
        for index in range(3):
            connection.notify(Echo(index, bytes(600)))
        assert "max_buffered_bytes=1000" in connection.close_reason


@run_async
async def test_maintain_connection_skips_an_absent_server_and_redials(consortium):
    replies = []

    async def call_once(connection):
        serve_task = asyncio.create_task(connection.serve(echo_message))
        replies.append(await connection.call(Echo(len(replies))))
        serve_task.cancel()
        if len(replies) == 1:
            raise RuntimeError("a failing callback must not end the loop")

    with socket.socket() as unlistening_socket:
        unlistening_socket.bind(("127.0.0.1", 0))
        absent_server = ServerAddress("server-0", f"https://127.0.0.1:{unlistening_socket.getsockname()[1]}")
        async with consortium.listen():
            servers = [absent_server, consortium.address]
            task = asyncio.create_task(maintain_connection(consortium.site, servers, "/link", OPTIONS, call_once))
            await wait_until(lambda: len(replies) >= 3)
            task.cancel()
    assert replies[:3] == [Echo(0), Echo(1), Echo(2)]


@run_async
async def test_occupied_port_is_reported(consortium):
    async with consortium.listen():
        with pytest.raises(UnavailableError, match=f"cannot listen on 127.0.0.1:{consortium.port}"):
            await start_listener(consortium.server, web.Application(), "127.0.0.1", consortium.port)


@run_async
async def test_request_of_a_peer_that_has_left_logs_no_error(consortium, caplog, monkeypatch):
    def abort_and_accept(request, *arguments):
        request.transport.abort()
        return accept(request, *arguments)

    monkeypatch.setattr("tests.transport.consortium.accept", abort_and_accept)
    async with consortium.listen():
        with pytest.raises(UnavailableError):
            await consortium.assert_serving()
    assert consortium.request_count
    assert not caplog.records


@run_async
async def test_dials_are_bounded_but_a_stalled_one_frees_its_slot(monkeypatch):
    limiter, started, timers = DialLimiter(), [], []
    loop = SimpleNamespace(call_later=lambda seconds, callback: timers.append(callback) or Mock())
    monkeypatch.setattr("fedmatch.transport.endpoints.asyncio", SimpleNamespace(get_running_loop=lambda: loop))

    async def dial_server():
        async with limiter.acquire_slot():
            started.append(handshake := asyncio.Event())
            await handshake.wait()

    dials = [asyncio.create_task(dial_server()) for _ in range(20)]
    for action, expected_count in (bool, 8), (lambda: started[0].set(), 9), (lambda: timers[1](), 10):
        action()
        await asyncio.sleep(0.02)
        assert len(started) == expected_count
    started[1].set()  # Its slot is not freed twice.
    await asyncio.sleep(0.02)
    assert len(started) == 10
    for dial in dials:
        dial.cancel()
