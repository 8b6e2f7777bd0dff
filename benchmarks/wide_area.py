"""A TCP relay that gives one site's link a round-trip time and a bandwidth, without kernel support."""

import asyncio
import multiprocessing
import socket
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.parse import urlsplit

import uvloop
from msgspec.structs import replace

from fedmatch.transport.config import load_node_config, write_node_config

_READ_BYTES = 1 << 16
_SEND_BUFFER_SECONDS = 0.01
"""The relay reads ahead of the link by this much; further data waits at the sender."""


class _Direction:
    """One direction of the link, shared by all of the site's connections."""

    def __init__(self, delay_seconds: float, bytes_per_second: float) -> None:
        self._delay_seconds, self._bytes_per_second = delay_seconds, bytes_per_second
        self._idle_time = 0.0

    async def forward_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        loop = asyncio.get_running_loop()
        queue: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()

        async def deliver_data() -> None:
            with suppress(OSError, RuntimeError):
                while (item := await queue.get())[1]:
                    await asyncio.sleep(item[0] - loop.time())
                    writer.write(item[1])
                    await writer.drain()
            writer.close()

        delivery = asyncio.create_task(deliver_data())
        with suppress(OSError):
            while data := await reader.read(_READ_BYTES):
                self._idle_time = max(self._idle_time, loop.time()) + len(data) / self._bytes_per_second
                queue.put_nowait((self._idle_time + self._delay_seconds, data))
                await asyncio.sleep(self._idle_time - loop.time() - _SEND_BUFFER_SECONDS)
        queue.put_nowait((0.0, b""))
        await delivery


async def _relay_link(listeners: dict[str, socket.socket], round_trip_seconds: float, bits_per_second: float) -> None:
    upload, download = (_Direction(round_trip_seconds / 2, bits_per_second / 8) for _ in range(2))

    async def serve_listener(url: str, listener: socket.socket) -> None:
        async def relay_connection(site_reader: asyncio.StreamReader, site_writer: asyncio.StreamWriter) -> None:
            with suppress(OSError):
                reader, writer = await asyncio.open_connection(urlsplit(url).hostname, urlsplit(url).port)
                await asyncio.gather(
                    upload.forward_stream(site_reader, writer), download.forward_stream(reader, site_writer)
                )
            site_writer.close()

        await (await asyncio.start_server(relay_connection, sock=listener)).serve_forever()

    await asyncio.gather(*(serve_listener(url, listener) for url, listener in listeners.items()))


def _run_relay(*arguments) -> None:
    uvloop.run(_relay_link(*arguments))


@contextmanager
def start_relay(
    urls: Sequence[str], round_trip_seconds: float, bits_per_second: float
) -> Iterator[tuple[int, dict[str, int]]]:
    """Yield the id of a relay process, and its loopback port for each of `urls`."""
    with ExitStack() as stack:
        listeners = {url: stack.enter_context(socket.create_server(("127.0.0.1", 0))) for url in urls}
        arguments = (listeners, round_trip_seconds, bits_per_second)
        relay = multiprocessing.get_context("spawn").Process(target=_run_relay, args=arguments, daemon=True)
        relay.start()
        stack.callback(relay.kill)
        yield relay.pid, {url: listener.getsockname()[1] for url, listener in listeners.items()}


@contextmanager
def limit_link(site_directory: Path, round_trip_seconds: float, bits_per_second: float) -> Iterator[None]:
    """Point the site's configuration at a relay process. Start the site inside this context."""
    config = load_node_config(site_directory)
    with start_relay([server.url for server in config.servers], round_trip_seconds, bits_per_second) as (_, ports):
        servers = [replace(server, url=f"https://127.0.0.1:{ports[server.url]}") for server in config.servers]
        write_node_config(site_directory, replace(config, servers=tuple(servers)))
        try:
            yield
        finally:
            write_node_config(site_directory, config)
