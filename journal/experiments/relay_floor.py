"""The CPU time of a process that receives and returns 1 GB: over TCP, over TLS, and over the real transport.

Usage: python -m journal.experiments.relay_floor
"""

import asyncio
import multiprocessing
import tempfile
from pathlib import Path

import psutil
import uvloop

from fedmatch.pki.tls import create_client_context, create_server_context
from fedmatch.system import configure_allocator
from journal.experiments.transport_link import OPTIONS, Payload
from tests.transport.consortium import Consortium

SIZES = ([100_000] * 12 + [1_300_000]) * 40
LINK_COUNT = 10


class Echo(asyncio.BufferedProtocol):
    """Decrypts straight into the message's buffer: the least work that a transport on asyncio can do."""

    def connection_made(self, transport):
        self.transport, self.sizes = transport, iter(SIZES)
        self.unfilled = memoryview(bytearray(next(self.sizes)))

    def get_buffer(self, size_hint):
        return self.unfilled

    def buffer_updated(self, byte_count):
        self.unfilled = self.unfilled[byte_count:]
        if not self.unfilled:
            self.transport.write(self.unfilled.obj)
            self.unfilled = memoryview(bytearray(next(self.sizes, 1)))


async def run_listeners(consortium, pipe):
    loop, contexts = asyncio.get_running_loop(), (None, create_server_context(consortium.server))
    servers = [await loop.create_server(Echo, "127.0.0.1", 0, ssl=context) for context in contexts]
    async with consortium.listen(options=OPTIONS):
        pipe.send([consortium.port, *(server.sockets[0].getsockname()[1] for server in servers)])
        await asyncio.Event().wait()


async def send_bytes(port, context):
    reader, writer = await asyncio.open_connection("127.0.0.1", port, ssl=context, limit=1 << 22)
    for size in SIZES:
        writer.write(bytes(size))
        await reader.readexactly(size)
    writer.close()


async def send_calls(consortium):
    async with consortium.connect(options=OPTIONS) as link:
        for size in SIZES:
            await link.call(Payload(bytes(size)))


async def measure_variants(consortium, listener, tcp_port, tls_port):
    variants = {
        "TCP": lambda: send_bytes(tcp_port, None),
        "TLS": lambda: send_bytes(tls_port, create_client_context(consortium.site)),
        "transport": lambda: send_calls(consortium),
    }
    for name in 3 * list(variants):
        start_seconds = sum(listener.cpu_times()[:2])
        await asyncio.gather(*(variants[name]() for _ in range(LINK_COUNT)))
        print(f"{name}: {sum(listener.cpu_times()[:2]) - start_seconds:.2f} CPU s")


def main():
    configure_allocator()
    with tempfile.TemporaryDirectory() as directory:
        consortium, (receiver, sender) = Consortium(Path(directory)), multiprocessing.Pipe()
        context = multiprocessing.get_context("fork")
        process = context.Process(target=lambda: uvloop.run(run_listeners(consortium, sender)), daemon=True)
        process.start()
        consortium.port, *ports = receiver.recv()
        uvloop.run(measure_variants(consortium, psutil.Process(process.pid), *ports))


if __name__ == "__main__":
    main()
