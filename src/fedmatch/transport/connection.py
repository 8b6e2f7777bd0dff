"""Symmetric remote procedure calls over one WebSocket."""

import asyncio
import functools
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import Annotated, Any

import msgspec
from aiohttp import ClientWebSocketResponse, WebSocketError, WSMsgType, web

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.credentials import Credentials
from fedmatch.pki.tls import PeerCertificate
from fedmatch.transport.framing import (
    CHUNK_BYTES,
    MAX_RANK,
    RANK_SHIFT,
    Envelope,
    FrameAssembler,
    FrameKind,
    FrameQueue,
    ProtocolError,
)
from fedmatch.transport.sockets import ReceiveMonitor

logger = logging.getLogger(__name__)

Handler = Callable[["Connection", Any], Awaitable[Any]]

_CREDENTIALS_REFRESH_SECONDS = 1.0
_TIMER_RESOLUTION_SECONDS = 0.01
_MAX_UNYIELDED_BYTES = 4 * CHUNK_BYTES
_IDLE_HEARTBEAT_SECONDS = 15.0
_IDLE_TIMEOUT_SECONDS = 24.0
_IDLE_FLAG, _PROBE_FLAG = 1, 2
"""Flags in the call id of a heartbeat: its sender needs only rare heartbeats, or one at once."""
_ENCODER = msgspec.msgpack.Encoder()
_ERROR_DECODER = msgspec.msgpack.Decoder(Annotated[str, msgspec.Meta(pattern=r"^\w{1,200}\Z")])
_get_decoder = functools.cache(msgspec.msgpack.Decoder)
# The event loop references tasks weakly, and handlers outlive their connection.
_running_handlers: set[asyncio.Task[None]] = set()


class ConnectionClosedError(UnavailableError):
    """The connection ended before the reply arrived. The peer may or may not have handled the call."""


class RemoteError(UnavailableError):
    """The peer's handler raised an exception, of which only the type's name is transmitted."""

    def __init__(self, type_name: str) -> None:
        super().__init__(type_name)
        self.type_name = type_name


class MessageTooLargeError(UnavailableError):
    """A call or its reply exceeds `max_message_bytes`, and was not sent. The connection stays open."""


@dataclass(frozen=True)
class LinkOptions:
    """The messages that one end of a connection accepts, and its limits."""

    message_type: Any
    """The union of the tagged structs accepted from the peer, replies included. A reply may also be None."""
    max_message_bytes: int
    """Applies to received and to sent messages."""
    heartbeat_seconds: float = 0.5
    timeout_seconds: float = 3.0
    """The peer's silence after which the connection closes; also the timeout of a dial."""
    max_handler_count: int = 4096
    max_buffered_bytes: int = 512 << 20
    """The limit of the messages held by running handlers, and separately of the unsent messages."""


class Connection:
    """One end of an authenticated link. `serve` must be running for replies and heartbeats to be read.

    Messages of one rank arrive in order, except that those of at most CHUNK_BYTES may overtake larger ones.
    All methods must be called on the event loop's thread.
    """

    def __init__(
        self,
        websocket: web.WebSocketResponse | ClientWebSocketResponse,
        transport: asyncio.Transport,
        peer_certificate: PeerCertificate,
        credentials: Credentials,
        options: LinkOptions,
    ) -> None:
        self._peer_certificate = peer_certificate
        self.peer, self.peer_serial_number = self._peer_certificate.identity, self._peer_certificate.serial_number
        self.close_reason: str | None = None
        self.is_needed: Callable[[], bool] = lambda: True
        """While it returns False and no call is pending, this end asks for rare heartbeats and has a long timeout."""
        self.authorize_call: Callable[[Any], Any] = lambda message: message
        """Returns what `call` sends for its argument, or raises."""
        self.is_peer_watching = True
        """Whether the peer asks for frequent heartbeats."""
        self._websocket = websocket
        self._transport = transport
        self._credentials = credentials
        self._options = options
        self._message_decoder = _get_decoder(options.message_type)
        self._reply_decoder = _get_decoder(options.message_type | None)
        self._loop = asyncio.get_running_loop()
        self._last_call_id = 0
        self._pending_calls: dict[int, asyncio.Future[Any]] = {}
        self._handler_count = 0
        self._handler_bytes = 0
        self._handler_finished = asyncio.Event()
        self._frame_queue = FrameQueue()
        self._frame_queued = asyncio.Event()
        self._closed = asyncio.Event()
        self._send_time = self._receive_time = time.monotonic()
        self._watch_time: float | None = self._send_time
        """The time since which this end has asked for frequent heartbeats."""
        self._is_probing = False
        transport.set_protocol(ReceiveMonitor(transport.get_protocol(), self._note_received_bytes))
        self._tasks = [self._loop.create_task(self._write_frames())]
        self._schedule_check(self._send_time)
        self._sent_revocation_lists: tuple[bytes, ...] = ()
        self._send_revocations()

    @property
    def is_closed(self) -> bool:
        return self.close_reason is not None

    @property
    def silence_seconds(self) -> float:
        """The time since the peer's last byte, excluding any time in which this process's timers were overdue."""
        now = time.monotonic()
        return max(0.0, (now if self.is_closed else min(now, self._check_time)) - self._receive_time)

    def call(self, message: Any, rank: int = 0) -> Awaitable[Any]:
        """Send `message` now. The result is the reply, or RemoteError, MessageTooLargeError or ConnectionClosedError.

        On a saturated link, the messages and replies of a lower `rank` leave first.
        """
        self._last_call_id += 1
        call_id = min(rank, MAX_RANK) << RANK_SHIFT | self._last_call_id
        message, reply = self.authorize_call(message), self._loop.create_future()
        try:
            self._send_envelope(Envelope(FrameKind.CALL, call_id, self._encode_message(message)))
        except MessageTooLargeError as error:
            reply.set_exception(error)
            return reply
        if self.is_closed:
            reply.set_exception(self._create_closed_error())
        else:
            self._pending_calls[call_id] = reply
        return reply

    def notify(self, message: Any) -> None:
        """Send `message` without a reply. It is discarded if the connection is closed, or if it is too large."""
        try:
            self._send_envelope(Envelope(FrameKind.NOTIFICATION, 0, self._encode_message(message)))
        except MessageTooLargeError as error:
            logger.error("cannot notify %s: %s", self.peer, error)

    def probe_peer(self) -> None:
        """Ask for a heartbeat now. Without a frame within `timeout_seconds`, the connection closes."""
        if not self._is_probing:
            self._is_probing, self._watch_time = True, self._watch_time or time.monotonic()
            self._send_heartbeat(_PROBE_FLAG)

    async def serve(self, handle: Handler) -> None:
        """Run `handle` in one task per incoming message, started in arrival order, until the connection closes.

        Cancellation closes the connection. Closing does not cancel running handlers.
        """
        if not self.is_closed:
            self._tasks.append(self._loop.create_task(self._read_frames(handle)))
        try:
            await self._closed.wait()
        finally:
            self.close()

    def close(self, reason: str = "closed by this node", log_level: int = logging.DEBUG) -> None:
        """Close at once, without waiting for the peer. Unsent messages are discarded and pending calls fail."""
        if self.is_closed:
            return
        self.close_reason = reason
        logger.log(log_level, "the connection to %s closed: %s", self.peer, reason)
        self._check_timer.cancel()
        self._transport.abort()
        self._frame_queue = FrameQueue()
        for task in self._tasks:
            task.cancel()
        for reply in self._pending_calls.values():
            if not reply.done():
                reply.set_exception(self._create_closed_error())
        self._closed.set()

    def _create_closed_error(self) -> ConnectionClosedError:
        return ConnectionClosedError(f"the connection to {self.peer} closed: {self.close_reason}")

    def _encode_message(self, message: Any) -> bytes:
        if len(payload := _ENCODER.encode(message)) > self._options.max_message_bytes:
            raise self._create_size_error(f"a message of {len(payload):,} bytes")
        return payload

    def _create_size_error(self, subject: str) -> MessageTooLargeError:
        return MessageTooLargeError(f"{subject} is above the limit of {self._options.max_message_bytes:,} bytes")

    def _note_received_bytes(self) -> None:
        """A frame can take longer than the timeout on a slow link. Bytes that wait for a handler are no progress."""
        if not self._is_saturated():
            self._receive_time = time.monotonic()

    def _send_envelope(self, envelope: Envelope) -> None:
        if self._frame_queue.byte_count > self._options.max_buffered_bytes:
            self.close(f"unsent messages exceed max_buffered_bytes={self._options.max_buffered_bytes}", logging.WARNING)
        if not self.is_closed:
            self._frame_queue.push_envelope(envelope)
            self._frame_queued.set()

    def _send_heartbeat(self, flags: int = 0) -> None:
        self._send_envelope(Envelope(FrameKind.HEARTBEAT, _IDLE_FLAG if self._watch_time is None else flags, b""))

    def _send_revocations(self) -> None:
        if (lists := self._credentials.revocation_lists) != self._sent_revocation_lists:
            self._sent_revocation_lists = lists
            self._send_envelope(Envelope(FrameKind.REVOCATIONS, 0, _ENCODER.encode(lists)))

    def _adopt_revocations(self, lists: list[bytes]) -> None:
        try:
            self._credentials.adopt_revocations(lists)
        except InputError as error:
            raise ProtocolError(str(error)) from None

    async def _write_frames(self) -> None:
        unyielded_bytes = 0
        try:
            while True:
                await self._frame_queued.wait()
                self._frame_queued.clear()
                while self._frame_queue.byte_count:
                    frame = self._frame_queue.pop_frame()
                    self._send_time = time.monotonic()
                    await self._websocket.send_bytes(frame)
                    # send_bytes suspends only when the socket is full, so a fast peer would starve other tasks.
                    unyielded_bytes += len(frame)
                    if unyielded_bytes >= _MAX_UNYIELDED_BYTES:
                        unyielded_bytes = 0
                        await asyncio.sleep(0)
        except (OSError, RuntimeError):  # uvloop raises RuntimeError for a write to a closed transport.
            self.close("the link was lost", logging.INFO)

    async def _read_frames(self, handle: Handler) -> None:
        assembler = FrameAssembler(self._options.max_message_bytes)
        try:
            while (frame := await self._websocket.receive()).type is WSMsgType.BINARY:
                self._receive_time, self._is_probing = time.monotonic(), False
                if envelope := assembler.add_frame(frame.data):
                    self._dispatch_envelope(envelope, handle)
                # Backpressure. If no handler finishes, the timeout closes the connection, so it cannot deadlock.
                while self._is_saturated():
                    self._handler_finished.clear()
                    await self._handler_finished.wait()
                del frame, envelope  # An idle connection must not retain its last message.
            if frame.type in (WSMsgType.TEXT, WSMsgType.PING, WSMsgType.PONG) or isinstance(frame.data, WebSocketError):
                raise ProtocolError("a WebSocket frame is oversized, malformed or not binary")
        except ProtocolError as error:
            self.close(str(error), logging.WARNING)
        finally:
            self.close("the link was lost", logging.INFO)

    def _is_saturated(self) -> bool:
        options = self._options
        return self._handler_count >= options.max_handler_count or self._handler_bytes >= options.max_buffered_bytes

    def _dispatch_envelope(self, envelope: Envelope, handle: Handler) -> None:
        kind, call_id, payload = envelope
        if self._credentials.is_revoked(self.peer_serial_number):  # Another peer may have just reported that.
            raise ProtocolError(self._credentials.find_rejection(self._peer_certificate))
        if kind == FrameKind.REVOCATIONS:
            self._adopt_revocations(_decode_payload(_get_decoder(list[bytes]), payload))
        elif kind in (FrameKind.CALL, FrameKind.NOTIFICATION):
            message = _decode_payload(self._message_decoder, payload)
            self._handler_count += 1
            self._handler_bytes += len(payload)
            reply_id = call_id if kind == FrameKind.CALL else None
            task = self._loop.create_task(self._run_handler(handle, message, reply_id, len(payload)))
            _running_handlers.add(task)
            task.add_done_callback(_running_handlers.discard)
        elif kind == FrameKind.HEARTBEAT:
            self.is_peer_watching = not call_id & _IDLE_FLAG
            if call_id & _PROBE_FLAG:
                self._send_heartbeat()
        else:
            if not 0 < call_id % (1 << RANK_SHIFT) <= self._last_call_id:
                raise ProtocolError("a reply refers to a call that was never made")
            result = _decode_payload(self._reply_decoder if kind == FrameKind.REPLY else _ERROR_DECODER, payload)
            reply = self._pending_calls.pop(call_id, None)
            if reply is None or reply.done():
                return  # The call was cancelled.
            if kind == FrameKind.REPLY:
                reply.set_result(result)
            elif result == MessageTooLargeError.__name__:
                reply.set_exception(self._create_size_error("the reply"))
            else:
                reply.set_exception(RemoteError(result))

    async def _run_handler(self, handle: Handler, message: Any, call_id: int | None, byte_count: int) -> None:
        try:
            reply = await handle(self, message)
            if call_id is not None:
                self._send_envelope(Envelope(FrameKind.REPLY, call_id, self._encode_message(reply)))
        except (Exception, asyncio.CancelledError) as error:
            # A handler that awaits a cancelled task gets CancelledError; its caller must not wait for ever.
            if call_id is not None:
                self._send_envelope(Envelope(FrameKind.ERROR, call_id, _ENCODER.encode(type(error).__name__)))
            if isinstance(error, asyncio.CancelledError):
                raise
            logger.exception("the handler of %s from %s failed", type(message).__name__, self.peer)
        finally:
            self._handler_count -= 1
            self._handler_bytes -= byte_count
            self._handler_finished.set()

    def _get_timeout_time(self) -> float:
        if self._watch_time is None:
            return self._receive_time + _IDLE_TIMEOUT_SECONDS
        return max(self._receive_time, self._watch_time) + self._options.timeout_seconds

    def _update_heartbeats(self, now: float) -> None:
        interval_seconds = self._options.heartbeat_seconds / 2 if self.is_peer_watching else _IDLE_HEARTBEAT_SECONDS
        is_watching = self._is_probing or bool(self._pending_calls) or self.is_needed()
        if is_watching == (self._watch_time is None):
            self._watch_time = now if is_watching else None
            self._send_heartbeat()
        elif now - self._send_time > interval_seconds and not self._frame_queue.byte_count:
            self._send_heartbeat()

    def _schedule_check(self, now: float) -> None:
        # All connections check at the same multiples of the interval, so that they share one wake-up of the process.
        interval_seconds = self._options.heartbeat_seconds
        self._check_time = (round(now / interval_seconds) + 1) * interval_seconds
        self._check_time = min(self._check_time, self._get_timeout_time() + _TIMER_RESOLUTION_SECONDS)
        self._check_timer = self._loop.call_later(self._check_time - now, self._check_link)

    def _check_link(self) -> None:
        """Enforce the timeout and the validity of the peer's certificate, and send a heartbeat if the link is idle."""
        now = time.monotonic()
        # The timer is late by the time for which this process was stopped or starved, which is not the peer's silence.
        self._receive_time = now - self.silence_seconds
        if self._watch_time is not None:
            self._watch_time = min(self._watch_time + max(now - self._check_time, 0.0), now)
        self._update_heartbeats(now)
        if self.is_closed:
            return
        self._schedule_check(now)
        self._credentials.refresh_files(_CREDENTIALS_REFRESH_SECONDS)
        self._send_revocations()
        if rejection := self._credentials.find_rejection(self._peer_certificate):
            self.close(rejection, logging.WARNING)
        elif now > self._get_timeout_time():
            cause = "the handlers were at their limit" if self._is_saturated() else "the peer was silent"
            seconds = _IDLE_TIMEOUT_SECONDS if self._watch_time is None else self._options.timeout_seconds
            self.close(f"{cause} for timeout_seconds={seconds}", logging.WARNING)


def _decode_payload(decoder: msgspec.msgpack.Decoder[Any], payload: bytes | memoryview) -> Any:
    try:
        return decoder.decode(payload)
    except Exception as error:  # A struct's __post_init__ can raise any type, and msgspec's messages quote the input.
        raise ProtocolError(f"a message is malformed or of an unexpected type ({type(error).__name__})") from None
