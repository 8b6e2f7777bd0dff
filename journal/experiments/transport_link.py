"""Measure a link between two processes on loopback: the listener's CPU time, and latency behind a large message.

Usage: python -m journal.experiments.transport_link {relay,small,idle,overtake} [VARIANT ...]
"""

import asyncio
import multiprocessing
import socket
import statistics
import sys
import tempfile
import time
from contextlib import AsyncExitStack
from dataclasses import replace
from pathlib import Path

import msgspec
import psutil
import uvloop

from fedmatch.transport import connection, endpoints, framing
from tests.transport.consortium import Consortium
from tests.transport.tunnel import Tunnel

SLOW_LINK_BYTES_PER_SECOND = 12.5e6


class Payload(msgspec.Struct, tag=True):
    data: bytes = b""


OPTIONS = connection.LinkOptions(Payload, max_message_bytes=64 << 20)


def set_chunk_bytes(chunk_bytes):
    framing.CHUNK_BYTES = connection.CHUNK_BYTES = chunk_bytes
    endpoints._WEBSOCKET_OPTIONS["max_msg_size"] = chunk_bytes + framing.HEADER.size + 1


def set_buffer_limits(kernel_bytes, tls_bytes):
    def limit_unsent_bytes(transport):
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, 25, kernel_bytes)
        transport.set_write_buffer_limits(tls_bytes)

    endpoints.limit_unsent_bytes = limit_unsent_bytes


VARIANTS = {
    "buffers-0.2.0": lambda: set_buffer_limits(256 << 10, 512 << 10),
    "tls-buffer-64k": lambda: set_buffer_limits(256 << 10, 64 << 10),
    "buffers-16k": lambda: set_buffer_limits(16 << 10, 16 << 10),
    "asyncio": lambda: setattr(uvloop, "run", asyncio.run),
    "chunk-64k": lambda: set_chunk_bytes(64 << 10),
    "chunk-1m": lambda: set_chunk_bytes(1 << 20),
    "unchunked": lambda: set_chunk_bytes(64 << 20),
    "no-lowat": lambda: setattr(endpoints, "limit_unsent_bytes", lambda transport: None),
}


class ThrottledTunnel(Tunnel):
    async def copy_stream(self, reader, writer):
        # A small receive buffer leaves the backlog at the sender, as on a slow uplink.
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        due_time = 0.0
        while data := await reader.read(1 << 16):
            due_time = max(due_time, time.monotonic() - 0.002) + len(data) / SLOW_LINK_BYTES_PER_SECOND
            await asyncio.sleep(due_time - time.monotonic())
            writer.write(data)


async def run_listener(consortium, pipe):
    async with consortium.listen(options=replace(OPTIONS, timeout_seconds=60)):
        pipe.send(consortium.port)
        await asyncio.Event().wait()


async def send_calls(link, call_count, sizes):
    for index in range(call_count):
        message = Payload(bytes(sizes[index % len(sizes)]))
        assert await link.call(message) == message


async def measure_scenario(consortium, scenario, listener):
    async with AsyncExitStack() as stack:
        proxy = None
        if scenario == "overtake":
            server = await asyncio.start_server(ThrottledTunnel(consortium.port).start_client, "127.0.0.1", 0)
            proxy = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        link_count = {"idle": 500, "overtake": 1}.get(scenario, 10)
        options = replace(OPTIONS, timeout_seconds=60)
        initial_cpu_seconds, initial_rss = sum(listener.cpu_times()[:2]), listener.memory_info().rss
        links = [
            await stack.enter_async_context(consortium.connect(options=options, proxy=proxy)) for _ in range(link_count)
        ]
        start_cpu_seconds = sum(listener.cpu_times()[:2])
        if scenario == "relay":  # 20,000 messages and 1.0 GB in each direction
            sizes = [2_000_000] + [256_000] * 12 + [200] * 87
            await asyncio.gather(*(send_calls(link, 2000, sizes) for link in links))
        elif scenario == "small":
            await asyncio.gather(*(send_calls(link, 5000, [200]) for link in links))
        elif scenario == "idle":
            await asyncio.sleep(10)
            print(f"handshakes {start_cpu_seconds - initial_cpu_seconds:.2f} CPU s", end=", ")
        else:
            transfer = asyncio.create_task(send_calls(links[0], 1, [20_000_000]))
            latencies = []
            while not transfer.done():
                start_time = time.monotonic()
                await links[0].call(Payload())
                latencies.append(1000 * (time.monotonic() - start_time))
            print(f"latency median {statistics.median(latencies):.0f} ms, max {max(latencies):.0f} ms", end=", ")
        cpu_seconds = sum(listener.cpu_times()[:2]) - start_cpu_seconds
        print(f"listener {cpu_seconds:.2f} CPU s, RSS +{(listener.memory_info().rss - initial_rss) / 1e6:.0f} MB")


def main():
    scenario, *variants = sys.argv[1:]
    for variant in variants:
        VARIANTS[variant]()
    print(scenario, *variants, end=": ", flush=True)
    with tempfile.TemporaryDirectory() as directory:
        consortium = Consortium(Path(directory))
        receiver, sender = multiprocessing.Pipe()
        process = multiprocessing.get_context("fork").Process(
            target=lambda: uvloop.run(run_listener(consortium, sender))
        )
        process.start()
        try:
            consortium.port = receiver.recv()
            uvloop.run(measure_scenario(consortium, scenario, psutil.Process(process.pid)))
        finally:
            process.kill()


if __name__ == "__main__":
    main()
