"""The site's end of the channel to one worker."""

import asyncio
import logging
import weakref
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from functools import partial
from itertools import count
from typing import Any

from fedmatch.arrays import encode_arrays
from fedmatch.errors import UnavailableError
from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import RunInputs, Session, Worker, WorkerFailedError, WorkerLostError
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.failures import decode_failure, encode_failure

_LOGGER = logging.getLogger(__name__)
_SUSPENSION_SECONDS = 1.0
"""The calls of a worker that is silent for this long are repeated elsewhere."""
_START_TIMEOUT_SECONDS = 600.0
"""Without a writable kernel cache, a local worker has to compile before its first message."""
ReadData = Callable[[messages.DataRequest], Awaitable[bytes]]


class ConnectedWorker(Worker):
    """`read_data` answers the worker's requests for a dataset that it has been given work on."""

    def __init__(self, name: str, channel: Channel, read_data: ReadData, report_damage: Callable[[str], None]) -> None:
        super().__init__(1)
        self.name, self._channel, self._read_data, self._report_damage = name, channel, read_data, report_damage
        self.is_ready = self.is_initialized = False
        self.dataset_digests: set[str] = set()
        """The datasets that it may have read."""
        self._ids = count()
        self._replies: dict[int, asyncio.Future[CallOutput | messages.Failure | None]] = {}
        self._silent_seconds = -_START_TIMEOUT_SECONDS
        self._tasks: set[asyncio.Task[None]] = set()
        channel.on_progress = self._end_silence

    async def serve_channel(self, dataset_digests: Collection[str], on_initialized: Callable[[], None]) -> None:
        """Raise `OSError` when the worker has ended, is closed or has been silent for too long."""
        self.dataset_digests.update(dataset_digests)
        self._channel.send_message(messages.Initialize(tuple(dataset_digests)))
        self._start_task(self._ping_continuously())
        try:
            while True:
                match await self._channel.receive_message():
                    case messages.Ready(version):
                        if version != NODE_VERSION:
                            raise UnavailableError("it has another release of fedmatch than the running site")
                        self.is_initialized = True
                        on_initialized()
                    case messages.Executed(request_id, CallOutput() | messages.Failure() as output):
                        self._complete_request(request_id, output)
                    case messages.ReadData(request_id, request):
                        self._start_task(self._send_data(request_id, request))
                    case messages.Heartbeat(damaged_digests):
                        for digest in damaged_digests:
                            self._report_damage(digest)
                self.is_ready = self.is_initialized
        finally:
            for task in self._tasks:
                task.cancel()
            self.close()

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        self._tasks.add(task := asyncio.create_task(coroutine))
        task.add_done_callback(self._tasks.remove)

    async def _send_data(self, request_id: int, request: messages.DataRequest) -> None:
        data: bytes | messages.Failure = messages.Failure("unavailable", "the worker has no run on that dataset")
        if request.dataset_digest in self.dataset_digests:
            try:
                data = await self._read_data(request)
            except Exception as error:
                data = encode_failure(error)
        self._channel.send_message(messages.DataRead(request_id, data))

    def close(self) -> None:
        self._channel.close()
        self._suspend()

    def open_session(self, inputs: RunInputs) -> Session:
        session_id, (dataset, spec, selection) = next(self._ids), inputs
        self.dataset_digests.add(dataset.digest)
        encoded_selection = encode_arrays(selection._asdict()) if selection else None
        self._channel.send_message(messages.OpenSession(session_id, dataset.digest, spec, encoded_selection))
        session, loop = partial(self._execute_calls, session_id), asyncio.get_running_loop()
        weakref.finalize(session, self._close_session, loop, session_id).atexit = False
        return session

    def _close_session(self, loop: asyncio.AbstractEventLoop, session_id: int) -> None:
        """The garbage collector may call this on any thread."""
        if not loop.is_closed():
            loop.call_soon_threadsafe(self._channel.send_message, messages.CloseSession(session_id))

    async def _execute_calls(self, session_id: int, calls: Sequence[Call]) -> CallOutput:
        if not self.is_ready:
            raise WorkerLostError
        reply = self._replies[request_id := next(self._ids)] = asyncio.get_running_loop().create_future()
        self._channel.send_message(messages.ExecuteCalls(request_id, session_id, tuple(calls)))
        if (output := await reply) is None:
            raise WorkerLostError
        if isinstance(output, CallOutput):
            return output
        if output.kind in ("error", "unavailable"):
            raise WorkerFailedError(f"{self.name} has failed: {output.text}")
        raise decode_failure(output)

    def _complete_request(self, request_id: int, output: CallOutput | messages.Failure | None) -> None:
        if (reply := self._replies.pop(request_id, None)) and not reply.done():
            reply.set_result(output)

    def _end_silence(self) -> None:
        self._silent_seconds = 0.0

    def _suspend(self) -> None:
        self.is_ready = False
        for request_id in list(self._replies):
            self._complete_request(request_id, None)

    async def _ping_continuously(self) -> None:
        """Time for which the site is stopped too counts as at most one interval."""
        while self._silent_seconds <= messages.SILENCE_TIMEOUT_SECONDS:
            self._channel.send_message(messages.Ping())
            await asyncio.sleep(messages.PING_SECONDS)
            self._silent_seconds += messages.PING_SECONDS
            if self._silent_seconds >= _SUSPENSION_SECONDS:
                self._suspend()
        _LOGGER.warning("%s has been silent for %d s", self.name, messages.SILENCE_TIMEOUT_SECONDS)
        self.close()
