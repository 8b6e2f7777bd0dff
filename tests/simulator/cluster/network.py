"""Connections and HTTPS requests in memory, with random delays and partitions."""

import asyncio
from collections import Counter
from contextlib import asynccontextmanager
from functools import cache, partial
from random import Random
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlsplit

import msgspec

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError, UnavailableError
from fedmatch.pki.credentials import load_credentials
from fedmatch.protocol.messages import SiteStatus
from fedmatch.transport.connection import ConnectionClosedError, RemoteError
from tests.simulator.cluster.loop import CURRENT_PROCESS, wait_for_result

_IDLE_SECONDS = 21
_get_decoder = cache(msgspec.msgpack.Decoder)


class MemoryConnection:
    """The interface of `Connection`. A partition silences it, and each end then closes after its timeout."""

    response, is_needed = None, staticmethod(lambda: True)
    authorize_call = staticmethod(lambda message: message)

    def __init__(self, network, process, peer, options):
        self.peer, self.remote, self.close_reason = peer, None, None
        self._network, self._process, self._options = network, process, options
        self._loop, self._closed = asyncio.get_running_loop(), asyncio.Event()
        self._handler, self._pending_replies = self._loop.create_future(), {}
        self._arrival_time, self._silence_time = 0.0, None
        self._credentials, self._sent_revocation_lists = network.load_credentials(process.name), ()
        process.connections.append(self)

    @property
    def peer_serial_number(self):
        return self.remote._credentials.key_pair[0].serial_number

    @property
    def is_closed(self):
        return self.close_reason is not None

    @property
    def silence_seconds(self):
        return 0.0 if self._silence_time is None else self._loop.time() - self._silence_time

    @property
    def is_peer_watching(self):
        return self.remote.is_needed()

    def probe_peer(self):
        if self._silence_time is not None:
            self._loop.call_later(
                self._options.timeout_seconds, self.close, "the peer was silent", context=self._process.context.copy()
            )

    def _check_silence(self):
        if self._pending_replies or self.is_needed() or self.silence_seconds > _IDLE_SECONDS:
            self.probe_peer()
        elif not self.is_closed:
            self._loop.call_later(self._options.heartbeat_seconds, self._check_silence)

    def check_route(self):
        if self._silence_time is None and not self._network.has_route(self._process.name, self.peer.name):
            self._silence_time = self._loop.time()
            self._check_silence()

    def _transmit(self, deliver, *arguments):
        delay_seconds = self._network.draw_delay(self._process.name, self.peer.name)
        self._arrival_time = max(self._arrival_time, self._loop.time() + delay_seconds)
        self._loop.call_at(self._arrival_time, self.remote._receive, deliver, arguments)

    def _receive(self, deliver, arguments):
        if not self.is_closed and self._silence_time is None:
            deliver(*arguments)

    def _send_message(self, message, reply):
        if not self.is_closed:
            self._credentials.refresh_files(self._options.heartbeat_seconds)
            if (lists := self._credentials.revocation_lists) != self._sent_revocation_lists:
                self._sent_revocation_lists = lists
                self._transmit(self.remote._credentials.adopt_revocations, lists)
            self._network.observe_message(self._process.name, message)
            self._transmit(self.remote._start_handler, msgspec.msgpack.encode(message), reply)

    def notify(self, message):
        self._send_message(message, None)

    def call(self, message, rank=0):
        reply = self._loop.create_future()
        self._pending_replies[reply] = None
        reply.add_done_callback(self._pending_replies.pop)
        self._send_message(self.authorize_call(message), reply)
        if self.is_closed:
            reply.set_exception(ConnectionClosedError(self.close_reason))
        return reply

    def _start_handler(self, payload, reply):
        message = _get_decoder(self._options.message_type).decode(payload)
        task = self._loop.create_task(self._run_handler(message, reply), context=self._process.context.copy())
        task.add_done_callback(lambda _: task.cancelled() or task.result())

    async def _run_handler(self, message, reply):
        try:
            result = msgspec.msgpack.encode(await (await self._handler)(self, message))
        except FedmatchError as error:
            result = RemoteError(type(error).__name__)
        if reply is not None and not self.is_closed:
            self._transmit(self.remote._complete_call, reply, result)

    def _complete_call(self, reply, result):
        if not reply.done() and isinstance(result, RemoteError):
            reply.set_exception(result)
        elif not reply.done():
            reply.set_result(_get_decoder(self._options.message_type | None).decode(result))

    async def serve(self, handle):
        self._handler.set_result(handle)
        try:
            await self._closed.wait()
        finally:
            self.close()

    def close(self, reason="closed by this node", log_level=None):
        if not self.is_closed:
            self.close_reason = reason
            self._transmit(self.remote.close, "the link was lost")
            for reply in self._pending_replies:
                if not reply.done():
                    reply.set_exception(ConnectionClosedError(reason))
            self._closed.set()


class _ClosingTransport:
    """Each simulated request has its own connection, which takes no descriptor."""

    def is_closing(self):
        return True


class Network:
    """A network whose methods replace those of `fedmatch.transport` with the same names."""

    def __init__(self, seed, identities, directory, processes):
        self.is_serving = lambda path: (
            path == get_node_directory(directory, path.name)
            and path.name in processes
            and processes[path.name].is_running
        )
        self.load_credentials = lambda name: load_credentials(get_node_directory(directory, name))
        self.blocked_routes, self.message_counts = Counter(), Counter()
        self.on_message = lambda sender, message: None
        self.site_epochs = {}
        """The last one that each site has reported, which may be that of a killed process."""
        self._identities, self._listeners = identities, {}
        # A generator for each route keeps the delays independent of the order in which a node iterates over a set.
        self._get_random = cache(lambda *route: Random(f"{seed}/{route}"))

    def draw_delay(self, sender, receiver):
        random = self._get_random(sender, receiver)
        return random.uniform(0.001, 0.3 if random.random() < 0.05 else 0.04)

    def has_route(self, *names):
        return not self.blocked_routes[frozenset(names)]

    def observe_message(self, sender, message):
        self.message_counts[type(message).__name__] += 1
        if isinstance(message, SiteStatus):
            self.site_epochs[sender] = message.epoch
        self.on_message(sender, message)

    async def start_listener(self, directory, application, host, port, **_):
        self._listeners[CURRENT_PROCESS.get().name] = CURRENT_PROCESS.get(), application
        return SimpleNamespace(port=port, close=partial(asyncio.sleep, 0))

    async def _traverse_route(self, sender, receiver):
        await asyncio.sleep(self.draw_delay(sender, receiver))
        if not self.has_route(sender, receiver):
            await asyncio.Event().wait()

    async def _start_request(self, server, url, **fields):
        """Return the task in which `server` handles the request."""
        sender, parts = CURRENT_PROCESS.get().name, urlsplit(url)
        await self._traverse_route(sender, server)
        process, application = self._listeners.get(server, (None, None))
        if process is None or not process.is_running:
            raise UnavailableError(f"cannot reach {server}: connection refused")
        handler = next(route.handler for route in application.router.routes() if route.resource.canonical == parts.path)
        for middleware in application.middlewares:
            handler = partial(middleware, handler=handler)
        request = SimpleNamespace(path=parts.path, query=dict(parse_qsl(parts.query)), **fields)
        request.content_length = request.client_max_size = 0
        request.transport = _ClosingTransport()
        request.identity, request.clone = self._identities[sender], lambda **_: request
        return asyncio.create_task(handler(request), context=process.context.copy())

    @staticmethod
    def get_request_identity(request, *roles):
        assert not roles or request.identity.role in roles
        return request.identity

    async def accept(self, request, options, *roles):
        local = MemoryConnection(self, CURRENT_PROCESS.get(), self.get_request_identity(request, *roles), options)
        local.remote, request.connection.remote = request.connection, local
        local.check_route()
        local.remote.check_route()
        return local

    async def wait_for_accept(self, connection):
        await asyncio.sleep(0)

    @asynccontextmanager
    async def dial(self, directory, url, expected, options, proxy=None):
        connection = MemoryConnection(self, CURRENT_PROCESS.get(), expected, options)
        connection.remote = connection
        try:
            async with _limit_time(expected.name, options.timeout_seconds):
                await self._start_request(expected.name, url, connection=connection)
                await self.wait_for_accept(connection)
            if connection.remote is connection:
                raise UnavailableError(f"cannot reach {expected}: connection reset")
            yield connection
        finally:
            connection.close()

    async def _post_request(self, server, path, body, timeout_seconds):
        self.message_counts[msgspec.msgpack.decode(body)["type"] if body else path] += 1
        async with _limit_time(server, timeout_seconds):
            await asyncio.wait([task := await self._start_request(server, path, read=partial(asyncio.sleep, 0, body))])
            await self._traverse_route(server, CURRENT_PROCESS.get().name)
        if task.cancelled():
            raise UnavailableError(f"cannot reach {server}: connection reset")
        return task.result().status, task.result().body

    def create_endpoint(self, context, address, proxy, find_rejection):
        def post_request(path, body, *, timeout_seconds):
            return wait_for_result(self._post_request(address.name, path, body, timeout_seconds))

        return SimpleNamespace(post_request=post_request)


@asynccontextmanager
async def _limit_time(server, timeout_seconds):
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError:
        raise UnavailableError(f"cannot reach {server}: timed out") from None
