"""Messages on a stream between a site process and a worker, each after its length."""

import asyncio
import socket
from collections.abc import Callable
from typing import Any, cast

import msgspec
import numpy as np

_HEADER_BYTES = 8
_ENCODER = msgspec.msgpack.Encoder()


class Channel(asyncio.BufferedProtocol):
    """`received_type` is the union of the messages that the other end sends.

    The transport writes each message straight into its buffer. A `StreamReader` would copy a result three more times.
    """

    transport: asyncio.Transport

    def __init__(self, received_type: Any) -> None:
        self._decoder = msgspec.msgpack.Decoder(received_type)
        self.on_progress: Callable[[], object] = bool
        """Called whenever bytes have arrived. A heartbeat waits behind the whole of a long message."""
        self._header = self._buffer = memoryview(bytearray(_HEADER_BYTES))
        self._offset = 0
        self._bodies = asyncio.Queue[memoryview | None]()
        """None follows the last one."""

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        self._bodies.put_nowait(None)

    def get_buffer(self, sizehint: int) -> memoryview:
        return self._buffer[self._offset :]

    def buffer_updated(self, nbytes: int) -> None:
        self.on_progress()
        self._offset += nbytes
        if self._offset < len(self._buffer):
            return
        if self._buffer is self._header:
            self._buffer = np.empty(int.from_bytes(self._header), np.uint8).data
        else:
            self._bodies.put_nowait(self._buffer)
            self._buffer = self._header
        self._offset = 0

    def send_message(self, message: msgspec.Struct) -> None:
        """Never blocks, and does nothing once the stream is closed."""
        if not self.transport.is_closing():
            data = _ENCODER.encode(message)
            self.transport.writelines((len(data).to_bytes(_HEADER_BYTES), data))

    async def receive_message(self) -> Any:
        """Raise `ConnectionError` once the stream is closed."""
        if (body := await self._bodies.get()) is None:
            self._bodies.put_nowait(None)
            raise ConnectionResetError("the channel is closed")
        try:
            return self._decoder.decode(body)
        except msgspec.DecodeError as error:
            raise ConnectionError("a message is invalid; the site and its workers need the same release") from error

    def close(self) -> None:
        if not self.transport.is_closing():
            self.transport.abort()


async def open_socket_channel(connected_socket: socket.socket, received_type: Any) -> Channel:
    loop = asyncio.get_running_loop()
    return (await loop.create_unix_connection(lambda: Channel(received_type), sock=connected_socket))[1]
