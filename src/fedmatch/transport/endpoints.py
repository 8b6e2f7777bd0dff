"""Listening for connections and dialling them."""

import asyncio
import logging
import random
import socket
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import AsyncExitStack, ExitStack, asynccontextmanager, closing, suppress
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import aiohttp
from aiohttp import web
from aiohttp.http import HttpProcessingError

from fedmatch.errors import UnavailableError
from fedmatch.pki.credentials import Credentials, load_credentials
from fedmatch.pki.identity import Identity, Role
from fedmatch.pki.tls import PeerCertificate, get_peer_certificate, verify_peer
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.connection import Connection, LinkOptions
from fedmatch.transport.framing import MAX_FRAME_BYTES, SUBPROTOCOL
from fedmatch.transport.https import DNS_TIMEOUT_SECONDS, create_dial_error
from fedmatch.transport.proxy import select_proxy
from fedmatch.transport.resolver import HostResolver, resolve_host
from fedmatch.transport.sockets import LISTEN_BACKLOG, create_listener_context, limit_unsent_bytes
from fedmatch.transport.tls_supervisor import TlsSupervisor

logger = logging.getLogger(__name__)

_SHUTDOWN_TIMEOUT_SECONDS = 0.1
_IDLE_SECONDS = 60.0
"""An HTTP connection without a request is closed after this time. A client stops reusing it after 20 s."""
_BODY_SECONDS, _MIN_BODY_BYTES_PER_SECOND = 30.0, 100_000
_MIN_BACKOFF_SECONDS = 0.05
_MAX_BACKOFF_SECONDS = 2.0
_MAX_DIAL_COUNT, _MAX_DIAL_SLOT_SECONDS = 8, 1.0
# aiohttp refuses a message whose size equals max_msg_size. Without autoclose and autoping the reader never writes.
_WEBSOCKET_OPTIONS: dict[str, Any] = {
    "protocols": (SUBPROTOCOL,),
    "max_msg_size": MAX_FRAME_BYTES + 1,
    "compress": False,
    "autoclose": False,
    "autoping": False,
}
_HANDSHAKE_HEADERS = {"Fedmatch-Revocations": "1"}
"""A node of release 0.4.0 sends its revocation lists only to a peer with this header."""
_CREDENTIALS_KEY = web.AppKey("credentials", Credentials)
_CONNECTIONS_KEY = web.AppKey("connections", weakref.WeakSet[Connection])
_peer_certificates = weakref.WeakKeyDictionary[object, PeerCertificate]()
"""The certificates by the `ssl.SSLObject` of a connection, or by its transport if another process has that."""


class AcceptedConnection(Connection):
    """A connection that a request handler accepted. The handler returns `response` after `serve`."""

    response: web.WebSocketResponse


class Listener:
    """A listening socket and its connections."""

    def __init__(self, runner: web.AppRunner, tls_supervisor: TlsSupervisor | None) -> None:
        self._runner, self.tls_supervisor = runner, tls_supervisor
        self.port: int = tls_supervisor.port if tls_supervisor else runner.addresses[0][1]

    async def close(self) -> None:
        """Stop listening and close every connection without waiting for its peer."""
        if self.tls_supervisor:
            self.tls_supervisor.close()
        for connection in list(self._runner.app[_CONNECTIONS_KEY]):
            connection.close()
        await self._runner.cleanup()


async def start_listener(
    directory: Path, application: web.Application, host: str, port: int, *, uses_tls_process: bool = False
) -> Listener:
    """Serve `application` over mutual TLS as the node in `directory`; port 0 selects a free port."""
    credentials = application[_CREDENTIALS_KEY] = load_credentials(directory)
    application[_CONNECTIONS_KEY] = weakref.WeakSet()
    logger.addFilter(_redact_malformed_request)
    runner = web.AppRunner(
        application,
        access_log=None,
        logger=logger,
        keepalive_timeout=_IDLE_SECONDS,
        shutdown_timeout=_SHUTDOWN_TIMEOUT_SECONDS,
    )
    await runner.setup()
    supervisor = TlsSupervisor(directory, host, port, partial(_serve_socket, runner)) if uses_tls_process else None
    try:
        if supervisor:
            await supervisor.start()
        else:
            context = create_listener_context(credentials)
            await web.TCPSite(runner, host, port, ssl_context=context, backlog=LISTEN_BACKLOG).start()
    except OSError as error:
        await runner.cleanup()
        raise UnavailableError(f"cannot listen on {host}:{port}: {error.strerror}") from error
    return Listener(runner, supervisor)


async def _serve_socket(runner: web.AppRunner, plain_socket: socket.socket, certificate: PeerCertificate) -> None:
    assert runner.server is not None
    transport, _ = await asyncio.get_running_loop().connect_accepted_socket(runner.server, plain_socket)
    _peer_certificates[transport] = certificate  # The transport reads only in a later iteration of the event loop.


def _redact_malformed_request(record: logging.LogRecord) -> bool:
    """Remove aiohttp's parser error from `record`, because it quotes the request."""
    if record.exc_info and isinstance(record.exc_info[1], HttpProcessingError):
        record.msg, record.args, record.exc_info = "refused a malformed HTTP request", (), None
    return True


def _get_request_certificate(request: web.Request) -> PeerCertificate:
    if (transport := request.transport) is None:
        raise web.HTTPForbidden(text="the connection has closed")
    if (ssl_object := transport.get_extra_info("ssl_object")) is None:
        return _peer_certificates[transport]
    if ssl_object not in _peer_certificates:
        _peer_certificates[ssl_object] = get_peer_certificate(ssl_object)
    return _peer_certificates[ssl_object]


def get_request_identity(request: web.Request, *roles: Role) -> Identity:
    """Return the sender of `request`; raise HTTP 403 if it is revoked, expired or not in `roles` (default: any)."""
    certificate = _get_request_certificate(request)
    credentials = request.config_dict[_CREDENTIALS_KEY]
    credentials.refresh_files()
    rejection = credentials.find_rejection(certificate)
    if roles and certificate.identity.role not in roles:
        rejection = f"{certificate.identity} must have the role {' or '.join(roles)}"
    if rejection:
        logger.warning("refused a request: %s", rejection)
        raise web.HTTPForbidden(text=rejection)
    return certificate.identity


async def read_body(request: web.Request) -> bytes:
    """Raise HTTP 503 if the sender stalls, so that a vanished client does not keep its handler and its buffer."""
    byte_count = min(request.content_length or 0, request.client_max_size)
    try:
        async with asyncio.timeout(_BODY_SECONDS + byte_count / _MIN_BODY_BYTES_PER_SECOND):
            return await request.read()
    except TimeoutError:
        raise web.HTTPServiceUnavailable(text="the body of the request has not arrived in time") from None
    except ConnectionError:  # Nobody receives this reply, but aiohttp would log any other exception.
        raise web.HTTPServiceUnavailable(text="the sender has closed the connection") from None


async def accept(request: web.Request, options: LinkOptions, *roles: Role) -> AcceptedConnection:
    """Upgrade `request` to a connection after the checks of `get_request_identity`."""
    get_request_identity(request, *roles)
    # Checked before aiohttp does, which would log the peer's header and accept the connection.
    if request.headers.get(aiohttp.hdrs.SEC_WEBSOCKET_PROTOCOL) != SUBPROTOCOL:
        raise web.HTTPUpgradeRequired(text=f"this node supports only the WebSocket subprotocol {SUBPROTOCOL}")
    response = web.WebSocketResponse(**_WEBSOCKET_OPTIONS)
    response.headers.update(_HANDSHAKE_HEADERS)
    with suppress(ConnectionError):  # After a partition, requests arrive whose senders have timed out.
        await response.prepare(request)
    transport = request.transport
    if transport is None or transport.is_closing():
        raise web.HTTPBadRequest(text="the connection has closed")
    limit_unsent_bytes(transport)
    certificate, credentials = _get_request_certificate(request), request.config_dict[_CREDENTIALS_KEY]
    connection = AcceptedConnection(response, transport, certificate, credentials, options)
    connection.response = response
    request.config_dict[_CONNECTIONS_KEY].add(connection)
    return connection


class _VerifyingConnector(aiohttp.TCPConnector):
    """Verifies the peer's identity between the TLS handshake and the HTTP request, and retains the transport."""

    transport: asyncio.Transport
    certificate: PeerCertificate

    def __init__(self, credentials: Credentials, expected: Identity, resolver: HostResolver) -> None:
        super().__init__(ssl=credentials.client_context, resolver=resolver)
        self._credentials, self._expected = credentials, expected

    async def connect(self, *args: Any, **kwargs: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*args, **kwargs)
        try:
            if connection.transport is None or connection.transport.is_closing():
                raise ConnectionResetError("Connection reset by peer")
            self.transport = connection.transport
            ssl_object = self.transport.get_extra_info("ssl_object")
            self.certificate = verify_peer(ssl_object, self._expected, self._credentials.find_rejection)
            limit_unsent_bytes(self.transport)
        except Exception:
            connection.close()
            raise
        return connection


@asynccontextmanager
async def dial(
    directory: Path, url: str, expected: Identity, options: LinkOptions, proxy: str | None = None
) -> AsyncIterator[Connection]:
    """Connect to the node `expected` at `url`; raise UnavailableError on failure or after `options.timeout_seconds`.

    The DNS lookup has its own timeout.
    """
    credentials = load_credentials(directory)
    tunnel = select_proxy(url, proxy)
    first_hop = urlsplit(f"//{tunnel.address}" if tunnel else url)
    try:
        resolver = await resolve_host(first_hop.hostname or "", DNS_TIMEOUT_SECONDS)
    except OSError as error:
        raise create_dial_error(expected, url, error) from error
    connector = _VerifyingConnector(credentials, expected, resolver)
    async with aiohttp.ClientSession(connector=connector, headers=_HANDSHAKE_HEADERS) as session:
        try:
            async with asyncio.timeout(options.timeout_seconds + (DNS_TIMEOUT_SECONDS if tunnel else 0)):
                websocket = await session.ws_connect(
                    url,
                    proxy=f"http://{tunnel.address}" if tunnel else None,
                    proxy_headers=tunnel.headers if tunnel else None,
                    **_WEBSOCKET_OPTIONS,
                )
        except aiohttp.ServerDisconnectedError as error:
            raise create_dial_error(expected, url, ConnectionResetError("Connection reset by peer")) from error
        except (OSError, aiohttp.ClientError, UnavailableError) as error:
            raise create_dial_error(expected, url, error) from error
        try:
            if websocket.protocol != SUBPROTOCOL:
                raise UnavailableError(f"{expected} does not support the WebSocket subprotocol {SUBPROTOCOL}")
            if connector.transport.is_closing():
                raise create_dial_error(expected, url, ConnectionResetError("Connection reset by peer"))
            connection = Connection(websocket, connector.transport, connector.certificate, credentials, options)
            with closing(connection):
                yield connection
        finally:
            # After the abort, close() releases aiohttp's resources without a closing handshake.
            connector.transport.abort()
            await websocket.close()


class DialLimiter:
    """Bounds a node's concurrent handshakes, so that nodes which start together do not all time out and start again.

    A dial counts for a limited time, because unreachable servers would otherwise delay the others.
    """

    def __init__(self) -> None:
        self._slots = asyncio.Semaphore(_MAX_DIAL_COUNT)

    @asynccontextmanager
    async def acquire_slot(self) -> AsyncIterator[None]:
        await self._slots.acquire()
        with ExitStack() as slot:
            slot.callback(self._slots.release)
            slot.callback(asyncio.get_running_loop().call_later(_MAX_DIAL_SLOT_SECONDS, slot.close).cancel)
            yield


async def maintain_connection(
    directory: Path,
    servers: Sequence[ServerAddress],
    path: str,
    options: LinkOptions,
    on_connection: Callable[[Connection], Awaitable[None]],
    proxy: str | None = None,
    limiter: DialLimiter | None = None,
) -> None:
    """Until cancelled: dial the first of `servers` that answers, await `on_connection`, and redial with backoff."""
    loop, limiter = asyncio.get_running_loop(), limiter or DialLimiter()
    backoff_seconds = _MIN_BACKOFF_SECONDS
    logged_errors: dict[str, str] = {}
    while True:
        for server in servers:
            url = server.url.rstrip("/") + path
            try:
                async with AsyncExitStack() as stack:
                    async with limiter.acquire_slot():
                        link = dial(directory, url, Identity(server.name, "server"), options, proxy)
                        connection = await stack.enter_async_context(link)
                    logger.info("connected to %s", connection.peer)
                    logged_errors.pop(server.name, None)
                    start_time = loop.time()
                    await _run_callback(on_connection, connection)
            except UnavailableError as error:
                if logged_errors.get(server.name) != str(error):
                    logged_errors[server.name] = str(error)
                    logger.warning("%s", error)
                continue
            if loop.time() - start_time > _MAX_BACKOFF_SECONDS:
                backoff_seconds = _MIN_BACKOFF_SECONDS
            break
        await asyncio.sleep(random.uniform(backoff_seconds / 2, backoff_seconds))
        backoff_seconds = min(2 * backoff_seconds, _MAX_BACKOFF_SECONDS)


async def _run_callback(on_connection: Callable[[Connection], Awaitable[None]], connection: Connection) -> None:
    try:
        await on_connection(connection)
    except UnavailableError as error:
        logger.info("%s", error)
    except Exception:
        logger.exception("on_connection failed for %s", connection.peer)
