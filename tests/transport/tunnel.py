"""A CONNECT proxy that forwards every request to one loopback port and can stop forwarding."""

import asyncio
from contextlib import asynccontextmanager, suppress


class Tunnel:
    def __init__(self, target_port):
        self.target_port = target_port
        self.url = ""
        self.requests = []
        self.status = 200
        self.delay_seconds = 0
        self.read_bytes, self.read_delay_seconds = 1 << 16, 0
        self.forwarding = asyncio.Event()
        self.forwarding.set()
        self.tasks = []

    def start_client(self, reader, writer):
        self.tasks.append(asyncio.create_task(self.serve_client(reader, writer)))

    async def serve_client(self, reader, writer):
        self.requests.append((await reader.readuntil(b"\r\n\r\n")).decode())
        await asyncio.sleep(self.delay_seconds)
        writer.write(f"HTTP/1.1 {self.status} Status\r\n\r\n".encode())
        target_reader, target_writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(self.copy_stream(reader, target_writer), self.copy_stream(target_reader, writer))

    async def copy_stream(self, reader, writer):
        try:
            with suppress(OSError, RuntimeError):
                while (data := await reader.read(self.read_bytes)) and await self.forwarding.wait():
                    writer.write(data)
                    await writer.drain()
                    await asyncio.sleep(self.read_delay_seconds)
        finally:
            writer.close()


@asynccontextmanager
async def start_tunnel(target_port):
    tunnel = Tunnel(target_port)
    server = await asyncio.start_server(tunnel.start_client, "127.0.0.1", 0)
    tunnel.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    try:
        yield tunnel
    finally:
        server.close()
        for task in tunnel.tasks:
            task.cancel()
