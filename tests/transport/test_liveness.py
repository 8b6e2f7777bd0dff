import asyncio
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.transport.connection import ConnectionClosedError, MessageTooLargeError
from fedmatch.transport.framing import CHUNK_BYTES
from tests.transport.consortium import OPTIONS, Echo, run_async, wait_until
from tests.transport.tunnel import start_tunnel

SHORT_TIMEOUT = replace(OPTIONS, timeout_seconds=1.0)


@run_async
async def test_heartbeats_keep_an_idle_connection_open(consortium):
    async with consortium.listen(options=SHORT_TIMEOUT), consortium.connect() as connection:
        await asyncio.sleep(1.5)
        assert await connection.call(Echo(0)) == Echo(0)


@run_async
async def test_partition_closes_the_connection_despite_a_full_socket(consortium):
    async with (
        consortium.listen(options=SHORT_TIMEOUT),
        start_tunnel(consortium.port) as tunnel,
        consortium.connect(proxy=tunnel.url) as connection,
    ):
        tunnel.forwarding.clear()
        (accepted,) = consortium.connections
        connection.notify(Echo(0, bytes(30_000_000)))
        with pytest.raises(ConnectionClosedError, match="the peer was silent"):
            await accepted.call(Echo(0, bytes(30_000_000)))
        assert accepted.silence_seconds > SHORT_TIMEOUT.timeout_seconds


@run_async
async def test_dial_and_post_time_out_on_an_unresponsive_peer(consortium, monkeypatch):
    monkeypatch.setattr("fedmatch.transport.endpoints.DNS_TIMEOUT_SECONDS", 0.1)
    async with consortium.listen(), start_tunnel(consortium.port) as tunnel:
        tunnel.forwarding.clear()
        with pytest.raises(UnavailableError, match="timed out"):
            await consortium.assert_serving(options=replace(OPTIONS, timeout_seconds=0.1), proxy=tunnel.url)
        with pytest.raises(UnavailableError, match="timed out"):
            await consortium.post(proxy=tunnel.url, timeout_seconds=0.1)


@run_async
async def test_own_suspension_does_not_count_as_the_peers_silence(consortium, monkeypatch):
    async with (
        consortium.listen(),
        start_tunnel(consortium.port) as tunnel,
        consortium.connect(proxy=tunnel.url) as connection,
    ):
        tunnel.forwarding.clear()
        # A process that resumes after SIGSTOP sees the clock jump before it reads any frame.
        clock = SimpleNamespace(monotonic=lambda: time.monotonic() + 3600)
        monkeypatch.setattr("fedmatch.transport.connection.time", clock)
        assert connection.silence_seconds < OPTIONS.timeout_seconds
        await wait_until(lambda: connection.silence_seconds > 4 * OPTIONS.heartbeat_seconds)
        tunnel.forwarding.set()
        assert await connection.call(Echo(0)) == Echo(0)


@pytest.mark.parametrize("cause", ["need", "probe", "call", "idle timeout"])
@run_async
async def test_unneeded_link_is_silent_answers_a_probe_and_still_notices_a_partition(consortium, monkeypatch, cause):
    async with (
        consortium.listen(options=SHORT_TIMEOUT),
        start_tunnel(consortium.port) as tunnel,
        consortium.connect(proxy=tunnel.url) as connection,
    ):
        (accepted,) = consortium.connections
        accepted.is_needed = lambda: False
        await wait_until(lambda: accepted.silence_seconds > 1.2)
        assert not accepted.is_closed
        assert (accepted.is_peer_watching, connection.is_peer_watching) == (True, False)
        accepted.probe_peer()
        await wait_until(lambda: accepted.silence_seconds < 1)
        tunnel.forwarding.clear()
        await wait_until(lambda: accepted._watch_time is None)
        if cause == "need":
            accepted.is_needed = lambda: True
        elif cause == "probe":
            accepted.probe_peer()
        elif cause == "call":
            accepted.call(Echo(0)).cancel()
        else:
            monkeypatch.setattr("fedmatch.transport.connection._IDLE_TIMEOUT_SECONDS", 1.0)
        await wait_until(lambda: accepted.is_closed)
        assert accepted.close_reason == "the peer was silent for timeout_seconds=1.0"


@run_async
async def test_frame_that_takes_longer_than_the_timeout_arrives(consortium):
    async with (
        consortium.listen(options=replace(OPTIONS, timeout_seconds=2.0)),
        start_tunnel(consortium.port) as tunnel,
        consortium.connect(proxy=tunnel.url) as connection,
    ):
        tunnel.read_bytes, tunnel.read_delay_seconds = CHUNK_BYTES // 32, 0.1
        await connection.call(Echo(0))  # The tunnel's pending reads still have the earlier size.
        assert await connection.call(Echo(1, bytes(CHUNK_BYTES - 100))) == Echo(1, bytes(CHUNK_BYTES - 100))


@run_async
async def test_oversized_message_fails_its_call_and_not_the_connection(consortium):
    async def enlarge_message(_, message):
        return Echo(0, bytes(message.index))

    options = replace(OPTIONS, max_message_bytes=1000)
    async with consortium.listen(enlarge_message, options), consortium.connect(options=options) as connection:
        connection.notify(Echo(0, bytes(1001)))
        for message in (Echo(0, bytes(1001)), Echo(1001)):
            with pytest.raises(MessageTooLargeError, match="above the limit of 1,000 bytes"):
                await connection.call(message)
        assert await connection.call(Echo(1)) == Echo(0, bytes(1))
