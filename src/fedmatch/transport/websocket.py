"""The WebSocket frames of a link, after aiohttp has done the opening handshake.

A link needs only unfragmented binary frames (RFC 6455, section 5.2). aiohttp's reader and writer would copy each array
up to seven more times, and wake a task for every frame; see journal/speed-messages.md.

Frames leave unmasked. Masking protects proxies that can read the stream, and mutual TLS excludes those.
"""

import asyncio
import struct
from collections.abc import Callable
from typing import cast

from fedmatch.transport.framing import MAX_FRAME_BYTES, ProtocolError

_FINAL_BINARY_FRAME = 0x82
_MASK_FLAG, _MASK_BYTES = 0x80, 4
_SHORT_LENGTH, _LONG_LENGTH = 126, 127
"""The length codes that announce 2 and 8 bytes of length."""
_END_OF_HTTP_HEADERS = b"\r\n\r\n"


def encode_header(byte_count: int) -> bytes:
    """Return the header of a binary frame with a payload of `byte_count` bytes."""
    if byte_count < _SHORT_LENGTH:
        return bytes((_FINAL_BINARY_FRAME, byte_count))
    if byte_count < 1 << 16:
        return struct.pack("!BBH", _FINAL_BINARY_FRAME, _SHORT_LENGTH, byte_count)
    return struct.pack("!BBQ", _FINAL_BINARY_FRAME, _LONG_LENGTH, byte_count)


def _unmask_payload(payload: memoryview, key: bytes) -> memoryview:
    """Only a site or shard of release 0.4.0 masks its frames."""
    keys = (key * (len(payload) // _MASK_BYTES + 1))[: len(payload)]
    return memoryview((int.from_bytes(payload) ^ int.from_bytes(keys)).to_bytes(len(payload)))


class FrameParser:
    """Splits a byte stream into the payloads of its frames, without I/O."""

    def __init__(self) -> None:
        self._parts: list[bytes | memoryview] = []
        self._byte_count = 0
        self._required_count = 2
        """No frame is complete before `_byte_count` has reached this."""

    def add_data(self, data: bytes) -> None:
        self._parts.append(data)
        self._byte_count += len(data)

    def pop_payload(self) -> memoryview | None:
        """Return the payload of the next frame if it is complete. Raise `ProtocolError` if its header is invalid."""
        if self._byte_count < self._required_count:
            return None
        data = memoryview(self._parts[0] if len(self._parts) == 1 else b"".join(self._parts))
        self._parts = [data]
        length_code = data[1] & ~_MASK_FLAG
        key_offset = {_SHORT_LENGTH: 4, _LONG_LENGTH: 10}.get(length_code, 2)
        if len(data) < key_offset:
            return None
        length = int.from_bytes(data[2:key_offset]) if key_offset > 2 else length_code
        if data[0] != _FINAL_BINARY_FRAME or length > MAX_FRAME_BYTES:
            raise ProtocolError("a WebSocket frame is oversized, malformed or not binary")
        start = key_offset + (_MASK_BYTES if data[1] & _MASK_FLAG else 0)
        self._required_count = end = start + length
        if len(data) < end:
            return None
        self._parts = [data[end:]] if len(data) > end else []  # An idle connection must not retain its last frame.
        self._byte_count, self._required_count = len(data) - end, 2
        payload = data[start:end]
        return payload if start == key_offset else _unmask_payload(payload, bytes(data[key_offset:start]))


class FrameStream(asyncio.Protocol):
    """Replaces aiohttp's protocol on `transport`. That one still learns of the connection's end."""

    def __init__(self, transport: asyncio.Transport, *, awaits_response: bool = False) -> None:
        """With `awaits_response`, aiohttp also gets the response to the handshake, which frames may follow at once."""
        self.transport, self.parser = transport, FrameParser()
        self.is_writable = True
        self.on_data: Callable[[], None] = transport.pause_reading
        self.on_writable: Callable[[], None] = lambda: None
        self.on_loss: Callable[[], None] = lambda: None
        self._http_protocol = cast(asyncio.Protocol, transport.get_protocol())
        self._response = b"" if awaits_response else None
        transport.set_protocol(self)

    def abort(self) -> None:
        """Close without a handshake, and drop the received data and the callbacks."""
        self.parser = FrameParser()
        self.on_data = self.on_writable = self.on_loss = lambda: None
        self.transport.abort()

    def data_received(self, data: bytes) -> None:
        if self._response is not None:
            self._response, separator, data = (self._response + data).partition(_END_OF_HTTP_HEADERS)
            if not separator and len(self._response) <= MAX_FRAME_BYTES:
                return
            response, self._response = self._response + separator, None
            self._http_protocol.data_received(response)
        if data:
            self.parser.add_data(data)
            self.on_data()

    def pause_writing(self) -> None:
        self.is_writable = False

    def resume_writing(self) -> None:
        self.is_writable = True
        self.on_writable()

    def connection_lost(self, exc: Exception | None) -> None:
        self.on_loss()
        self._http_protocol.connection_lost(exc)
