"""The worker's end of the channel to its site."""

import asyncio
import gc
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import count
from typing import Any

from fedmatch.arrays import decode_arrays
from fedmatch.errors import FedmatchError
from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.protocol.calls import CallOutput
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import Session
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.failures import decode_failure, encode_failure
from fedmatch.site.daemon.workers.threads import ModelInputs, ThreadWorker

_CreateView = Callable[[str], CalledDataset]
_PRELOADED_FIELDS = sorted(set(dir(CalledDataset)) - {"cell_components"})
"""Only runs with a filter read the cells' components."""
_PRELOADED_PART_COUNT = 64


class WorkerService:
    def __init__(self, channel: Channel, thread_count: int) -> None:
        self._channel, self._threads = channel, ThreadWorker(1, thread_count)
        self._loop = asyncio.get_running_loop()
        self.damaged_digests: set[str] = set()
        """Any thread may add a dataset with a damaged copy. The next heartbeat reports it."""
        self._sessions: dict[int, Session] = {}
        self._request_ids = count()
        self._replies: dict[int, asyncio.Future[bytes | messages.Failure]] = {}

    async def serve_site(self, first_message: messages.Initialize, create_view: _CreateView) -> None:
        """Raise an exception group with an `OSError` when the channel is closed or silent."""
        get_view = lru_cache(1)(create_view)  # The arrays by meta-cell of the last dataset stay in memory.
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._initialize(get_view, first_message.dataset_digests))
            while True:
                match message := await self._channel.receive_message():
                    case messages.Ping():
                        digests = tuple(self.damaged_digests.pop() for _ in range(len(self.damaged_digests)))
                        self._channel.send_message(messages.Heartbeat(digests))
                    case messages.OpenSession(session_id):
                        load_inputs = partial(_load_inputs, get_view, message)
                        self._sessions[session_id] = self._threads.open_lazy_session(load_inputs)
                    case messages.ExecuteCalls(_, session_id):
                        tasks.create_task(self._execute_calls(self._sessions[session_id], message))
                    case messages.CloseSession(session_id):
                        del self._sessions[session_id]
                    case messages.DataRead(request_id, data):
                        self._replies.pop(request_id).set_result(data)

    def request_data(self, request: messages.DataRequest) -> bytes:
        """Block until the site has answered. Call it outside the event loop."""
        data = asyncio.run_coroutine_threadsafe(self._request_data(request), self._loop).result()
        if isinstance(data, messages.Failure):
            raise decode_failure(data)
        return data

    async def _request_data(self, request: messages.DataRequest) -> bytes | messages.Failure:
        reply = self._replies[request_id := next(self._request_ids)] = self._loop.create_future()
        self._channel.send_message(messages.ReadData(request_id, request))
        return await reply

    async def _initialize(self, get_view: _CreateView, dataset_digests: Iterable[str]) -> None:
        for digest in dataset_digests:
            with suppress(FedmatchError):  # A run on that dataset reports it.
                await asyncio.to_thread(_preload_dataset, get_view, digest)
        gc.freeze()
        await self._threads.start_threads()
        self._channel.send_message(messages.Ready(NODE_VERSION))

    async def _execute_calls(self, session: Session, message: messages.ExecuteCalls) -> None:
        output: CallOutput | messages.Failure
        try:
            output = await session(message.calls)
        except Exception as error:
            output = encode_failure(error)
        self._channel.send_message(messages.Executed(message.request_id, output))


def _preload_dataset(get_view: _CreateView, digest: str) -> None:
    """Read each array of the method once, which verifies its file or fetches it from the site."""
    for name in _PRELOADED_FIELDS:
        array: Any = getattr(get_view(digest), name, None)
        if hasattr(array, "shape"):
            part_length = len(array) // _PRELOADED_PART_COUNT + 1
            for start in range(0, len(array), part_length):
                array[start : start + part_length]


def _load_inputs(get_view: _CreateView, message: messages.OpenSession) -> ModelInputs:
    selection = Selection(**decode_arrays(message.selection)) if message.selection else None
    return get_view(message.dataset_digest), message.spec, selection
