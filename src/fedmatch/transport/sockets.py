"""The settings that all listening and connected sockets share."""

import asyncio
import resource
import socket
import ssl
from collections.abc import Callable
from typing import Any

from fedmatch.pki.credentials import Credentials

LISTEN_BACKLOG = 2048
_TCP_NOTSENT_LOWAT = 25
"""The value from linux/tcp.h.

A Python that was built with older headers, such as conda-forge's, lacks the socket constant.
"""
_MAX_UNSENT_BYTES = 64 << 10


class ReceiveMonitor(asyncio.Protocol):
    """Takes the place of the `protocol` of a connected transport, and calls `on_data` for each read."""

    def __init__(self, protocol: Any, on_data: Callable[[], None]) -> None:
        self._protocol, self._on_data = protocol, on_data

    def data_received(self, data: bytes) -> None:
        self._on_data()
        self._protocol.data_received(data)

    def eof_received(self) -> Any:
        return self._protocol.eof_received()

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def connection_lost(self, error: Exception | None) -> None:
        self._protocol.connection_lost(error)


def raise_descriptor_limit() -> None:
    """The usual soft limit of 1,024 exists only for programs that call `select`."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def limit_unsent_bytes(transport: asyncio.Transport) -> None:
    """Keep the backlog in the frame queue, where small messages can overtake it, rather than in TLS or the kernel."""
    if (connection := transport.get_extra_info("socket")).family == socket.AF_UNIX:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _MAX_UNSENT_BYTES)
    else:
        connection.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)
    transport.set_write_buffer_limits(_MAX_UNSENT_BYTES)


def create_listener_context(credentials: Credentials) -> ssl.SSLContext:
    """Return a context whose every handshake uses the current certificate files."""

    def select_context(ssl_object: ssl.SSLObject | ssl.SSLSocket, _name: str | None, _context: ssl.SSLContext) -> None:
        credentials.refresh_files()
        ssl_object.context = credentials.server_context

    # OpenSSL calls this at the start of every handshake, with or without a server name.
    context = credentials.server_context
    context.sni_callback = select_context
    return context
