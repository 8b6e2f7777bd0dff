"""The site's end of the channel to one worker."""

import asyncio
import logging
import weakref
from collections.abc import Callable, Collection, Sequence
from contextlib import suppress
from functools import partial
from itertools import count

from fedmatch.arrays import encode_arrays
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.errors import UnavailableError
from fedmatch.protocol.calls import Call, CallOutput
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import RunInputs, Session, Worker, WorkerLostError
from fedmatch.site.daemon.workers.channel import Channel

_LOGGER = logging.getLogger(__name__)
_SUSPENSION_SECONDS = 1.0
"""The calls of a worker that is silent for this long are repeated elsewhere."""
_SILENCE_TIMEOUT_SECONDS = 5.0
_START_TIMEOUT_SECONDS = 600.0
"""Without a writable kernel cache, a worker has to compile."""


class ConnectedWorker(Worker):
    def __init__(self, name: str, channel: Channel) -> None:
        super().__init__(1)
        self.name, self._channel = name, channel
        self.is_ready = False
        self.dataset_digests: set[str] = set()
        """The datasets that it may have read."""
        self._ids = count()
        self._replies: dict[int, asyncio.Future[CallOutput | messages.Failure | None]] = {}
        self._silent_seconds = 0.0

    async def initialize(self, dataset_digests: Collection[str]) -> None:
        self.dataset_digests.update(dataset_digests)
        self._channel.send_message(messages.Initialize(tuple(dataset_digests)))
        async with asyncio.timeout(_START_TIMEOUT_SECONDS):
            if await self._channel.receive_message() != messages.Ready(NODE_VERSION):
                raise UnavailableError("it has another release of fedmatch than the running site")
        self.is_ready = True

    async def receive_messages(self, report_damage: Callable[[str], None]) -> None:
        """Return when the worker has ended, is closed or has been silent for too long."""
        watchdog = asyncio.create_task(self._watch_silence())
        try:
            with suppress(OSError):
                while True:
                    message = await self._channel.receive_message()
                    self._silent_seconds, self.is_ready = 0.0, True
                    if isinstance(message, messages.Executed):
                        self._complete_request(message.request_id, message.output)
                    else:
                        for digest in message.damaged_digests:
                            report_damage(digest)
        finally:
            watchdog.cancel()
            self.close()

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
        if output.kind == "error":
            raise RuntimeError(f"a call has failed in {self.name}:\n{output.text}")
        raise DamagedDatasetError(output.text) if output.kind == "damaged" else RejectionError(output.kind, output.text)

    def _complete_request(self, request_id: int, output: CallOutput | messages.Failure | None) -> None:
        if (reply := self._replies.pop(request_id, None)) and not reply.done():
            reply.set_result(output)

    def _suspend(self) -> None:
        self.is_ready = False
        for request_id in list(self._replies):
            self._complete_request(request_id, None)

    async def _watch_silence(self) -> None:
        """Time for which the site is stopped too counts as at most one heartbeat interval."""
        while self._silent_seconds <= _SILENCE_TIMEOUT_SECONDS:
            await asyncio.sleep(messages.HEARTBEAT_SECONDS)
            self._silent_seconds += messages.HEARTBEAT_SECONDS
            if self._silent_seconds >= _SUSPENSION_SECONDS:
                self._suspend()
        _LOGGER.warning("%s has been silent for %d s", self.name, _SILENCE_TIMEOUT_SECONDS)
        self.close()
