"""A process that listens for a server, so that handshakes and encryption do not occupy the server's event loop.

Its arguments are the node directory, the host and the port. Standard input is a datagram socket to the server, on
which it reports the port or an error, and then each connection: the peer's certificate, and a socket for the plaintext.
"""

import asyncio
import logging
import socket
import sys
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from fedmatch.errors import InputError
from fedmatch.pki.credentials import load_credentials
from fedmatch.pki.tls import get_peer_certificate
from fedmatch.system import configure_allocator, exit_with_parent
from fedmatch.transport.sockets import (
    LISTEN_BACKLOG,
    create_listener_context,
    limit_unsent_bytes,
    raise_descriptor_limit,
)


class _End(asyncio.Protocol):
    """One of the two ends of a relayed connection. It reads only while the `other` one can write."""

    other: "_End"
    transport: asyncio.Transport

    def connection_made(self, transport: Any) -> None:
        self.transport = transport
        limit_unsent_bytes(transport)

    def data_received(self, data: bytes) -> None:
        if not self.other.transport.is_closing():
            self.other.transport.write(data)

    def pause_writing(self) -> None:
        if not self.other.transport.is_closing():
            self.other.transport.pause_reading()

    def resume_writing(self) -> None:
        if not self.other.transport.is_closing():
            self.other.transport.resume_reading()

    def connection_lost(self, error: Exception | None) -> None:
        self.other.transport.close()


class _EncryptedEnd(_End):
    def __init__(self, control: socket.socket) -> None:
        self._control, self._early_data = control, list[bytes]()
        self._handover: asyncio.Task[None] | None = None

    def connection_made(self, transport: Any) -> None:
        super().connection_made(transport)
        self._handover = asyncio.create_task(self._hand_over(transport.get_extra_info("ssl_object")))

    async def _hand_over(self, ssl_object: Any) -> None:
        """A server that has stopped reading the control socket gets no further connections once that is full."""
        plain = _End()
        plain.other = self
        try:
            certificate = msgspec.json.encode(get_peer_certificate(ssl_object))
            own_socket, server_socket = socket.socketpair()
            with server_socket:
                await asyncio.get_running_loop().connect_accepted_socket(lambda: plain, own_socket)
                self.other, self._handover = plain, None
                socket.send_fds(self._control, [certificate], [server_socket.fileno()])
        except (InputError, OSError):
            self.transport.abort()
        else:
            self.data_received(b"".join(self._early_data))
            self._early_data.clear()
            if self.transport.is_closing():
                plain.transport.close()

    def data_received(self, data: bytes) -> None:
        if self._handover is None:
            super().data_received(data)
        else:
            self._early_data.append(data)

    def connection_lost(self, error: Exception | None) -> None:
        if self._handover is None:
            super().connection_lost(error)


async def _listen(directory: Path, host: str, port: int) -> None:
    control, loop = socket.socket(fileno=0), asyncio.get_running_loop()
    control.setblocking(False)
    context = create_listener_context(load_credentials(directory))
    try:
        server = await loop.create_server(
            partial(_EncryptedEnd, control), host, port, ssl=context, backlog=LISTEN_BACKLOG
        )
    except OSError as error:
        control.send(msgspec.json.encode(str(error.strerror)))
    else:
        control.send(msgspec.json.encode(server.sockets[0].getsockname()[1]))
        await loop.sock_recv(control, 1)  # The server sends nothing, so this returns when it has ended.


if __name__ == "__main__":
    exit_with_parent()
    configure_allocator()
    logging.disable()  # The server reads the same certificate files, and logs their errors.
    raise_descriptor_limit()
    uvloop.run(_listen(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3])))
