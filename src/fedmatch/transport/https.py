"""Blocking HTTPS requests to a server. Avoids aiohttp, whose import would dominate a short command."""

import http.client
import ssl
import time
from collections import deque
from contextlib import suppress
from typing import cast
from urllib.parse import urlsplit

from fedmatch.errors import UnavailableError
from fedmatch.pki.identity import Identity
from fedmatch.pki.tls import verify_peer
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.proxy import select_proxy

MAX_RESPONSE_BYTES = 256 << 20
_MAX_IDLE_SECONDS = 20.0
"""Firewalls drop idle connections silently, and a request on such a connection would wait for its whole timeout."""


class ConnectionPool:
    """Thread-safe idle connections to one server. A TLS handshake costs more than ten status requests."""

    def __init__(self) -> None:
        self._idle: deque[tuple[http.client.HTTPSConnection, float]] = deque()

    def __del__(self) -> None:
        for connection, _ in self._idle:
            connection.close()

    def take_connection(self) -> http.client.HTTPSConnection | None:
        with suppress(IndexError):
            while True:
                connection, release_time = self._idle.pop()
                if time.monotonic() - release_time < _MAX_IDLE_SECONDS:
                    return connection
                connection.close()
        return None

    def release_connection(self, connection: http.client.HTTPSConnection) -> None:
        if connection.sock is not None:  # Otherwise it would reconnect without verifying the server's identity.
            self._idle.append((connection, time.monotonic()))


def post_request(
    context: ssl.SSLContext,
    server: ServerAddress,
    path: str,
    body: bytes,
    *,
    timeout_seconds: float,
    proxy: str | None = None,
    pool: ConnectionPool | None = None,
) -> tuple[int, bytes]:
    """Verify the identity of `server`, post `body` to `path`, and return the response's status and body.

    `timeout_seconds` applies to each socket operation. Raises UnavailableError if there is no complete response.
    With `pool`, the request must be idempotent: it is repeated if the server has closed the reused connection.
    """
    pool = pool or ConnectionPool()
    try:
        if connection := pool.take_connection():
            with suppress(ConnectionError, ssl.SSLError):
                connection.sock.settimeout(timeout_seconds)
                return _exchange_request(connection, server, path, body, pool)
        address, tunnel = urlsplit(server.url).netloc, select_proxy(server.url, proxy)
        connection = http.client.HTTPSConnection(
            tunnel.address if tunnel else address, timeout=timeout_seconds, context=context
        )
        if tunnel:
            connection.set_tunnel(address, headers=tunnel.headers)
        return _exchange_request(connection, server, path, body, pool)
    except (OSError, http.client.HTTPException, UnavailableError) as error:
        raise create_dial_error(Identity(server.name, "server"), server.url, error) from error


def _exchange_request(
    connection: http.client.HTTPSConnection, server: ServerAddress, path: str, body: bytes, pool: ConnectionPool
) -> tuple[int, bytes]:
    try:
        if connection.sock is None:
            connection.connect()
            verify_peer(cast(ssl.SSLSocket, connection.sock), Identity(server.name, "server"))
        connection.request("POST", path, body)
        response = connection.getresponse()
        if response.length is None or response.length > MAX_RESPONSE_BYTES:
            raise UnavailableError(f"the response needs a Content-Length of at most {MAX_RESPONSE_BYTES}")
        result = response.status, response.read()
    except BaseException:
        connection.close()
        raise
    pool.release_connection(connection)
    return result


def create_dial_error(expected: Identity, url: str, error: Exception) -> UnavailableError:
    """Return the error that reports why the node `expected` at `url` gave no response."""
    message = f"cannot reach {expected} at {url}: {'timed out' if isinstance(error, TimeoutError) else error}"
    # In TLS 1.3 the client's handshake ends before its certificate is verified, and asyncio sends no alert.
    if isinstance(error, ConnectionResetError | BrokenPipeError | ssl.SSLEOFError):
        message += " (the peer stopped, or refused this node's certificate as expired, revoked or foreign)"
    return UnavailableError(message)
