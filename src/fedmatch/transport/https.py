"""Blocking HTTPS requests to a server. Avoids aiohttp, whose import would dominate a short command."""

import http.client
import ssl
from contextlib import closing
from urllib.parse import urlsplit

from fedmatch.errors import UnavailableError
from fedmatch.transport.config import ServerAddress
from fedmatch.transport.identity import Identity
from fedmatch.transport.proxy import select_proxy
from fedmatch.transport.tls import verify_peer

MAX_RESPONSE_BYTES = 256 << 20


def post_request(
    context: ssl.SSLContext,
    server: ServerAddress,
    path: str,
    body: bytes,
    *,
    timeout_seconds: float,
    proxy: str | None = None,
) -> tuple[int, bytes]:
    """Verify the identity of `server`, post `body` to `path`, and return the response's status and body.

    `timeout_seconds` applies to each socket operation. Raises UnavailableError if there is no complete response.
    """
    address = urlsplit(server.url).netloc
    tunnel = select_proxy(server.url, proxy)
    connection = http.client.HTTPSConnection(
        tunnel.address if tunnel else address, timeout=timeout_seconds, context=context
    )
    if tunnel:
        connection.set_tunnel(address, headers=tunnel.headers)
    try:
        with closing(connection):
            connection.connect()
            verify_peer(connection.sock, Identity(server.name, "server"))
            connection.request("POST", path, body)
            response = connection.getresponse()
            if response.length is None or response.length > MAX_RESPONSE_BYTES:
                raise UnavailableError(f"the response needs a Content-Length of at most {MAX_RESPONSE_BYTES}")
            return response.status, response.read()
    except (OSError, http.client.HTTPException, UnavailableError) as error:
        raise create_dial_error(Identity(server.name, "server"), server.url, error) from error


def create_dial_error(expected: Identity, url: str, error: Exception) -> UnavailableError:
    """Return the error that reports why the node `expected` at `url` gave no response."""
    message = f"cannot reach {expected} at {url}: {'timed out' if isinstance(error, TimeoutError) else error}"
    # In TLS 1.3 the client's handshake ends before its certificate is verified, and asyncio sends no alert.
    if isinstance(error, ConnectionResetError | BrokenPipeError | ssl.SSLEOFError):
        message += " (the peer stopped, or refused this node's certificate as expired, revoked or foreign)"
    return UnavailableError(message)
