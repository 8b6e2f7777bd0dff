"""Messages on a stream between a site process and a worker, each after its length."""

import asyncio
from collections.abc import Callable
from typing import Any

import msgspec

BUFFER_BYTES = 16 << 20
"""A stream with this limit does not pause its transport in the middle of a result."""
_HEADER_BYTES = 8
_PART_BYTES = 1 << 20
"""Each part of a message ends the silence, because a heartbeat waits behind the whole message."""
_ENCODER = msgspec.msgpack.Encoder()


class Channel:
    """`received_type` is the union of the messages that the other end sends."""

    def __init__(
        self,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
        received_type: Any,
        timeout_seconds: float | None = None,
    ) -> None:
        self._timeout_seconds = timeout_seconds
        self.on_progress: Callable[[], object] = bool
        """Called whenever a part of a message has arrived."""
        self._reader, self._writer, self._decoder = reader, writer, msgspec.msgpack.Decoder(received_type)

    def send_message(self, message: msgspec.Struct) -> None:
        """Never blocks, and does nothing once the stream is closed."""
        if not self._writer.is_closing():
            data = _ENCODER.encode(message)
            self._writer.writelines((len(data).to_bytes(_HEADER_BYTES), data))

    async def receive_message(self) -> Any:
        """Raise `ConnectionError` once the stream is closed, and `TimeoutError` if it is silent for the timeout."""
        try:
            async with asyncio.timeout(self._timeout_seconds) as timeout:
                byte_count, parts = int.from_bytes(await self._reader.readexactly(_HEADER_BYTES)), []
                for offset in range(0, byte_count, _PART_BYTES):
                    parts.append(await self._reader.readexactly(min(byte_count - offset, _PART_BYTES)))
                    self.on_progress()
                    if self._timeout_seconds:
                        timeout.reschedule(asyncio.get_running_loop().time() + self._timeout_seconds)
            return self._decoder.decode(b"".join(parts))
        except asyncio.IncompleteReadError as error:
            raise ConnectionResetError("the channel is closed") from error
        except msgspec.DecodeError as error:
            raise ConnectionError("a message is invalid; the site and its workers need the same release") from error

    def close(self) -> None:
        if not self._writer.is_closing():
            self._writer.transport.abort()
