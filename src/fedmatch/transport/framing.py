"""The wire format, without I/O.

Each binary WebSocket message is one frame: a header (kind, call id, size of the whole payload; little-endian) and
at most CHUNK_BYTES of a MessagePack payload. A larger payload is sent as consecutive chunks that repeat its header.
Single-frame payloads may come between those chunks, but chunks of two payloads never interleave, so a receiver
reassembles at most one payload at a time. The upper bits of a call id are the call's rank, by which both ends order
their payloads. The WebSocket subprotocol names the version of this format.
"""

import heapq
import itertools
import struct
from enum import IntEnum
from typing import NamedTuple

SUBPROTOCOL = "fedmatch.v1"
CHUNK_BYTES = 256 << 10
HEADER = struct.Struct("<BQI")
MAX_FRAME_BYTES = HEADER.size + CHUNK_BYTES
RANK_SHIFT = 40
MAX_RANK = (1 << 64 - RANK_SHIFT) - 1
MIN_RANKED_BYTES = 32 << 10
"""A smaller payload has rank 0, because it delays the others by less than 3 ms at 100 Mbit/s."""


class FrameKind(IntEnum):
    HEARTBEAT = 0
    NOTIFICATION = 1
    CALL = 2
    REPLY = 3
    ERROR = 4
    REVOCATIONS = 5
    """The sender's revocation lists. They precede its first message, and are repeated when they change."""


class ProtocolError(Exception):
    """The peer violated the wire format. The message never quotes the peer's data."""


class Envelope(NamedTuple):
    """A complete payload and its header."""

    kind: int
    call_id: int
    payload: bytes | memoryview


class FrameQueue:
    """Outgoing frames, by rank and then in order.

    A single-frame payload waits for at most one chunk of the larger payloads before it.
    """

    def __init__(self) -> None:
        self.byte_count = 0
        self._sequence = itertools.count()
        self._small_envelopes: list[tuple[int, int, Envelope]] = []
        self._large_envelopes: list[tuple[int, int, Envelope]] = []
        self._large_offset = 0
        # Small payloads are sent first until they add up to a chunk, so they cannot starve a large payload.
        self._small_credit_bytes = CHUNK_BYTES

    def push_envelope(self, envelope: Envelope) -> None:
        payload_bytes = len(envelope.payload)
        heap = self._small_envelopes if payload_bytes <= CHUNK_BYTES else self._large_envelopes
        rank = envelope.call_id >> RANK_SHIFT if payload_bytes >= MIN_RANKED_BYTES else 0
        heapq.heappush(heap, (rank, next(self._sequence), envelope))
        self.byte_count += HEADER.size + payload_bytes

    def pop_frame(self) -> bytes:
        """Remove and return the next frame; `byte_count` must be positive."""
        if self._small_envelopes and (self._small_credit_bytes > 0 or not self._large_envelopes):
            kind, call_id, payload = heapq.heappop(self._small_envelopes)[-1]
            chunk = payload
            if self._large_envelopes:
                self._small_credit_bytes -= HEADER.size + len(chunk)
            self.byte_count -= HEADER.size
        else:
            kind, call_id, payload = envelope = self._large_envelopes[0][-1]
            self._large_envelopes[0] = -1, 0, envelope  # A payload that has started stays first.
            chunk = memoryview(payload)[self._large_offset : self._large_offset + CHUNK_BYTES]
            self._small_credit_bytes = CHUNK_BYTES
            self._large_offset += len(chunk)
            if self._large_offset == len(payload):
                heapq.heappop(self._large_envelopes)
                self._large_offset = 0
                self.byte_count -= HEADER.size
        self.byte_count -= len(chunk)
        return HEADER.pack(kind, call_id, len(payload)) + chunk


class FrameAssembler:
    """Reassembles incoming frames, holding at most `max_payload_bytes`."""

    def __init__(self, max_payload_bytes: int) -> None:
        self._max_payload_bytes = max_payload_bytes
        self._header: tuple[int, ...] = ()
        self._chunks: list[memoryview] = []

    def add_frame(self, frame: bytes) -> Envelope | None:
        """Return the payload that `frame` completes, if any; raise ProtocolError if `frame` is invalid."""
        if len(frame) < HEADER.size:
            raise ProtocolError(f"a frame of {len(frame)} bytes is shorter than its header")
        header = kind, call_id, payload_bytes = HEADER.unpack_from(frame)
        if kind > FrameKind.REVOCATIONS:
            raise ProtocolError("unknown frame kind")
        if payload_bytes > self._max_payload_bytes:
            raise ProtocolError(f"a message exceeds max_message_bytes={self._max_payload_bytes}")
        chunk = memoryview(frame)[HEADER.size :]
        offset = len(self._chunks) * CHUNK_BYTES if payload_bytes > CHUNK_BYTES else 0
        if offset and header != self._header:
            raise ProtocolError("the chunks of two messages interleave")
        if len(chunk) != min(CHUNK_BYTES, payload_bytes - offset):
            raise ProtocolError("the size of a frame does not match its header")
        if payload_bytes <= CHUNK_BYTES:
            return Envelope(kind, call_id, chunk)
        self._header = header
        self._chunks.append(chunk)
        if offset + len(chunk) < payload_bytes:
            return None
        payload = b"".join(self._chunks)
        self._chunks.clear()
        return Envelope(kind, call_id, payload)
