"""Blocking HTTPS requests to a server. Avoids aiohttp, whose import would dominate a short command."""

import os
import ssl
import time
from contextlib import closing, suppress
from functools import partial
from typing import Any, cast

import urllib3
from urllib3.connection import HTTPSConnection
from urllib3.exceptions import ConnectTimeoutError, HTTPError, ProtocolError, ProxyError, ReadTimeoutError, SSLError

from fedmatch.errors import UnavailableError
from fedmatch.pki.identity import Identity
from fedmatch.pki.tls import FindRejection, PeerCertificate, verify_peer
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.proxy import select_proxy

MAX_RESPONSE_BYTES = 256 << 20
DNS_TIMEOUT_SECONDS = 15.0
"""Allowed for a lookup, by this node or its proxy, on top of a dial's timeout. Each dead name server costs 5 s."""
_MAX_IDLE_SECONDS = 20.0
"""Firewalls drop idle connections silently, and a request on such a connection would wait for its whole timeout."""
_MAX_IDLE_CONNECTION_COUNT = 256


class _VerifiedConnection(HTTPSConnection):
    """Verifies the peer's identity before the first request, and its certificate's validity before each one."""

    def __init__(self, *args: Any, expected_peer: Identity, find_rejection: FindRejection, **kwargs: Any) -> None:
        super().__init__(*args, **kwargs)
        self._expected_peer, self._use_time = expected_peer, time.monotonic()
        self._find_rejection = find_rejection
        self._peer_certificate: PeerCertificate | None = None

    @property
    def is_connected(self) -> bool:
        if self._peer_certificate is None or self._find_rejection(self._peer_certificate):
            return False
        return time.monotonic() - self._use_time < _MAX_IDLE_SECONDS and super().is_connected

    def _tunnel(self) -> None:
        self.sock.settimeout(cast(float, self.timeout) + DNS_TIMEOUT_SECONDS)
        super()._tunnel()
        self.sock.settimeout(self.timeout)

    def connect(self) -> None:
        super().connect()
        self._peer_certificate = verify_peer(cast(ssl.SSLSocket, self.sock), self._expected_peer, self._find_rejection)

    def getresponse(self) -> Any:
        response = super().getresponse()
        self._use_time = time.monotonic()
        return response


class ServerEndpoint:
    """A thread-safe pool of connections to one server. A TLS handshake costs more than ten status requests."""

    def __init__(
        self,
        context: ssl.SSLContext,
        server: ServerAddress,
        proxy: str | None = None,
        find_rejection: FindRejection = lambda _: None,
    ) -> None:
        """`find_rejection` adds the revocations that `context` lacks, and applies to open connections too."""
        self.server, self._expected_peer = server, Identity(server.name, "server")
        tunnel, url = select_proxy(server.url, proxy), urllib3.util.parse_url(server.url)
        self._create_pool = partial(
            urllib3.HTTPSConnectionPool,
            url.host or "",
            url.port or 443,
            maxsize=_MAX_IDLE_CONNECTION_COUNT,
            retries=False,
            ssl_context=context,
            assert_hostname=False,
            expected_peer=self._expected_peer,
            find_rejection=find_rejection,
            _proxy=urllib3.util.parse_url(f"http://{tunnel.address}") if tunnel else None,
            _proxy_headers=tunnel.headers if tunnel else None,
        )
        self._pools: dict[int, urllib3.HTTPSConnectionPool] = {}
        """By process id. After a fork, two processes on one connection would read each other's replies."""

    @property
    def _pool(self) -> urllib3.HTTPSConnectionPool:
        """An inherited pool is not closed, because a thread of the parent may have held its lock at the fork."""
        if (process_id := os.getpid()) not in self._pools:
            pool = self._create_pool()
            pool.ConnectionCls = _VerifiedConnection
            self._pools.setdefault(process_id, pool)
        return self._pools[process_id]

    def post_request(self, path: str, body: bytes, *, timeout_seconds: float) -> tuple[int, bytes]:
        """Post `body` to `path`, and return the response's status and body.

        `timeout_seconds` applies to each socket operation. Raises UnavailableError if there is no complete response.
        The request must be idempotent: it is repeated if the server has closed a reused connection.
        """
        try:
            if self._pool.num_requests:
                with suppress(ProtocolError, SSLError):
                    return self._send_request(path, body, timeout_seconds)
            return self._send_request(path, body, timeout_seconds)
        except (HTTPError, UnavailableError) as error:
            raise create_dial_error(self._expected_peer, self.server.url, _find_cause(error)) from error

    def _send_request(self, path: str, body: bytes, timeout_seconds: float) -> tuple[int, bytes]:
        response = self._pool.urlopen(
            "POST", path, body, timeout=timeout_seconds, redirect=False, preload_content=False, decode_content=False
        )
        with closing(response):
            if response.length_remaining is None or response.length_remaining > MAX_RESPONSE_BYTES:
                raise UnavailableError(f"the response needs a Content-Length of at most {MAX_RESPONSE_BYTES}")
            return response.status, response.read()


def _find_cause(error: Exception) -> Exception:
    """Return the socket's error, because urllib3's own messages quote object addresses."""
    if isinstance(error, ProtocolError | ProxyError | SSLError) and isinstance(error.args[-1], Exception):
        return _find_cause(error.args[-1])
    if isinstance(error, ConnectTimeoutError | ReadTimeoutError):
        return error.__cause__ if isinstance(error.__cause__, OSError) else TimeoutError()
    return error


def create_dial_error(expected: Identity, url: str, error: Exception) -> UnavailableError:
    """Return the error that reports why the node `expected` at `url` gave no response."""
    message = f"cannot reach {expected} at {url}: {'timed out' if isinstance(error, TimeoutError) else error}"
    # In TLS 1.3 the client's handshake ends before its certificate is verified, and asyncio sends no alert.
    if isinstance(error, ConnectionResetError | BrokenPipeError | ssl.SSLEOFError):
        message += " (the peer stopped, or refused this node's certificate as expired, revoked or foreign)"
    return UnavailableError(message)
