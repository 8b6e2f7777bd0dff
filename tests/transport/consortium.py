"""A CA, its nodes and a loopback listener for the transport tests."""

import asyncio
import functools
import gc
from contextlib import asynccontextmanager

import msgspec
import uvloop
from aiohttp import web

from fedmatch.pki.authority import create_authority, issue_node
from fedmatch.pki.identity import Identity
from fedmatch.pki.tls import create_client_context
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.connection import LinkOptions
from fedmatch.transport.endpoints import accept, dial, get_request_identity, read_body, start_listener
from fedmatch.transport.https import ServerEndpoint

TEST_TIMEOUT_SECONDS = 60
SERVER = Identity("server-1", "server")


class Echo(msgspec.Struct, tag=True):
    index: int
    data: bytes = b""


class Unexpected(msgspec.Struct, tag=True):
    text: str


OPTIONS = LinkOptions(Echo, max_message_bytes=64 << 20, heartbeat_seconds=0.05, timeout_seconds=30)


def run_async(test):
    """Run the coroutine function `test` on uvloop; fail on a hang, a leaked connection or an unretrieved exception."""

    @functools.wraps(test)
    def run_test(*args, **kwargs):
        loop_errors = []
        with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
            runner.get_loop().set_exception_handler(lambda loop, context: loop_errors.append(context))
            runner.run(asyncio.wait_for(test(*args, **kwargs), TEST_TIMEOUT_SECONDS))
            gc.collect()
        assert not loop_errors

    return run_test


async def wait_until(predicate):
    while not predicate():
        await asyncio.sleep(0.01)


async def echo_message(connection, message):
    return message


class Consortium:
    """One CA with a server, a site and a researcher. The server accepts sites at /link and researchers at /post."""

    def __init__(self, directory, uses_tls_process=False):
        self.directory, self.uses_tls_process = directory, uses_tls_process
        self.authority = directory / "authority"
        create_authority(self.authority)
        self.server = self.add_node(*SERVER)
        self.site = self.add_node("site-1", "site")
        self.researcher = self.add_node("researcher-1", "researcher")
        self.connections = []
        self.request_count = 0
        self.port = 0

    def add_node(self, name, role, **options):
        issue_node(self.authority, self.directory / name, name, role, **options)
        return self.directory / name

    @property
    def address(self):
        return ServerAddress(SERVER.name, f"https://127.0.0.1:{self.port}")

    @asynccontextmanager
    async def listen(self, handle=echo_message, options=OPTIONS, directory=None):
        async def serve_link(request):
            self.request_count += 1
            connection = await accept(request, options, "site")
            self.connections.append(connection)
            await connection.serve(handle)
            return connection.response

        async def serve_post(request):
            self.request_count += 1
            identity = get_request_identity(request, "researcher")
            return web.Response(body=identity.name.encode() + await read_body(request))

        application = web.Application()
        application.add_routes([web.get("/link", serve_link), web.post("/post", serve_post)])
        listener = await start_listener(
            directory or self.server, application, "127.0.0.1", self.port, uses_tls_process=self.uses_tls_process
        )
        self.port = listener.port
        try:
            yield listener
        finally:
            await listener.close()

    @asynccontextmanager
    async def connect(self, directory=None, *, handle=echo_message, options=OPTIONS, url=None, proxy=None):
        url = (url or self.address.url) + "/link"
        async with dial(directory or self.site, url, SERVER, options, proxy) as connection:
            serve_task = asyncio.create_task(connection.serve(handle))
            yield connection
        await serve_task

    async def post(self, body=b"", *, context=None, url=None, proxy=None, timeout_seconds=30):
        context = context or create_client_context(self.researcher)
        address = ServerAddress(SERVER.name, url or self.address.url)
        endpoint = ServerEndpoint(context, address, proxy)
        return await asyncio.to_thread(endpoint.post_request, "/post", body, timeout_seconds=timeout_seconds)

    async def assert_serving(self, **options):
        async with self.connect(**options) as connection:
            assert await connection.call(Echo(1)) == Echo(1)
