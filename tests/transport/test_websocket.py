"""The frames of a link, against aiohttp's implementation, which release 0.4.0 uses."""

import asyncio
import random

import msgspec
from aiohttp import web
from hypothesis import given, settings
from hypothesis import strategies as st

from fedmatch.transport.endpoints import start_listener
from fedmatch.transport.framing import CHUNK_BYTES, HEADER, MAX_FRAME_BYTES, SUBPROTOCOL, FrameKind
from fedmatch.transport.websocket import FrameParser, encode_header
from tests.transport.consortium import Echo, run_async
from tests.transport.test_access import create_frame, open_websocket

FRAME_SIZES = [0, 1, 125, 126, 127, 65_535, 65_536, MAX_FRAME_BYTES]
DATA_SIZES = [*range(80, 95), *range(65_490, 65_500), CHUNK_BYTES - 100]
"""With the headers of a message, they lie around the limits of each length code."""
DATA = random.Random(0).randbytes(MAX_FRAME_BYTES)


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.sampled_from(FRAME_SIZES), max_size=6), st.randoms(use_true_random=True))
def test_payloads_do_not_depend_on_how_the_stream_is_split(sizes, generator):
    stream, parser, payloads = b"".join(encode_header(size) + DATA[:size] for size in sizes), FrameParser(), []
    offset = 0
    while offset < len(stream):
        parser.add_data(stream[offset : (offset := offset + generator.choice([1, 1, 2, 9, 130, 70_000]))])
        payloads += map(bytes, iter(parser.pop_payload, None))
    assert payloads == [DATA[:size] for size in sizes]


async def receive_message(websocket, kind):
    while (frame := await websocket.receive_bytes())[0] != kind:
        pass
    return HEADER.unpack_from(frame)[1], frame[HEADER.size :]


@run_async
async def test_listener_answers_the_masked_frames_of_an_aiohttp_client(consortium):
    async with consortium.listen(), open_websocket(consortium) as websocket:
        for size in DATA_SIZES:
            payload = msgspec.msgpack.encode(Echo(0, DATA[:size]))
            await websocket.send_bytes(create_frame(FrameKind.CALL, payload))
            assert await receive_message(websocket, FrameKind.REPLY) == (1, payload)


@run_async
async def test_aiohttp_server_answers_a_dialler_and_may_send_before_it_serves(consortium):
    greeting, notifications = Echo(7), asyncio.Queue()

    async def serve_link(request):
        await (websocket := web.WebSocketResponse(protocols=[SUBPROTOCOL])).prepare(request)
        await websocket.send_bytes(create_frame(FrameKind.NOTIFICATION, msgspec.msgpack.encode(greeting)))
        for _ in DATA_SIZES:
            call_id, payload = await receive_message(websocket, FrameKind.CALL)
            await websocket.send_bytes(create_frame(FrameKind.REPLY, payload, call_id=call_id))
        async for _ in websocket:
            pass
        return websocket

    (application := web.Application()).router.add_get("/link", serve_link)
    listener = await start_listener(consortium.server, application, "127.0.0.1", 0)
    consortium.port = listener.port
    async with consortium.connect(handle=lambda _, message: notifications.put(message)) as connection:
        for size in DATA_SIZES:
            assert await connection.call(Echo(0, DATA[:size])) == Echo(0, DATA[:size])
    await listener.close()
    assert notifications.get_nowait() == greeting
