"""The worker's end of the channel to its site."""

import asyncio
import gc
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from functools import lru_cache, partial
from itertools import count
from pathlib import Path
from typing import Any

from fedmatch.arrays import decode_arrays
from fedmatch.errors import FedmatchError
from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.protocol.calls import CallOutput
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import Session
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.failures import decode_failure, encode_failure
from fedmatch.site.daemon.workers.jobs import JobOutput
from fedmatch.site.daemon.workers.threads import ModelInputs, ThreadWorker
from fedmatch.system import LAZY_IMPORT_LOCK, create_thread_pool, populate_heap, release_free_memory

_CreateView = Callable[[str], CalledDataset]
_PRELOADED_FIELDS = sorted(set(dir(CalledDataset)) - {"cell_components"})
"""Only runs with a filter read the cells' components."""
_PRELOADED_PART_COUNT = 64
_HEAP_BYTES = 40 << 20
"""About what a run of 2 million cells needs. In a virtual machine, its page faults would add a fifth to the first."""


class WorkerService:
    """Only a local worker has the `site_directory`, which jobs read."""

    def __init__(self, channel: Channel, thread_count: int, site_directory: Path | None = None) -> None:
        self._site_directory = site_directory
        self._channel, self._threads = channel, ThreadWorker(1, thread_count)
        self._loop = asyncio.get_running_loop()
        self.damaged_digests: set[str] = set()
        """Any thread may add a dataset with a damaged copy. The next heartbeat reports it."""
        self._sessions: dict[int, Session] = {}
        self._request_ids = count()
        self._replies: dict[int, asyncio.Future[bytes | messages.Failure]] = {}

    async def serve_site(
        self, message: messages.SiteToWorker, create_view: _CreateView, check_kernels: Callable[[], object] = bool
    ) -> None:
        """Start with `message`. Raise an exception group with an `OSError` when the channel is closed.

        `check_kernels` blocks the event loop while a thread reads the datasets of `Initialize`.
        """
        get_view = lru_cache(1)(create_view)  # The arrays by meta-cell of the last dataset stay in memory.
        async with asyncio.TaskGroup() as tasks:
            while True:
                match message:
                    case messages.Initialize(dataset_digests):
                        preload = self._loop.run_in_executor(None, _preload_datasets, get_view, dataset_digests)
                        check_kernels()
                        tasks.create_task(self._initialize(preload))
                    case messages.Ping():
                        digests = tuple(self.damaged_digests.pop() for _ in range(len(self.damaged_digests)))
                        self._channel.send_message(messages.Heartbeat(digests))
                    case messages.OpenSession(session_id):
                        load_inputs = partial(_load_inputs, get_view, message)
                        self._sessions[session_id] = self._threads.open_lazy_session(load_inputs)
                    case messages.ExecuteCalls(request_id, session_id, calls):
                        tasks.create_task(self._send_output(request_id, self._sessions[session_id](calls)))
                    case messages.ExecuteJob(request_id):
                        tasks.create_task(self._send_output(request_id, self._execute_job(message)))
                    case messages.CloseSession(session_id):
                        del self._sessions[session_id]
                    case messages.DataRead(request_id, data):
                        self._replies.pop(request_id).set_result(data)
                message = await self._channel.receive_message()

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

    async def _initialize(self, preload: Awaitable[None]) -> None:
        await preload
        gc.freeze()
        populate_heap(_HEAP_BYTES)
        await self._threads.start_threads()
        self._channel.send_message(messages.Ready(NODE_VERSION))

    async def _execute_job(self, message: messages.ExecuteJob) -> JobOutput:
        """Each job has a new thread, because an unprivileged one cannot lower its niceness again."""
        if self._site_directory is None:
            raise RejectionError("unavailable", "a remote worker computes no job")
        with LAZY_IMPORT_LOCK:  # A worker for runs starts 0.1 s sooner without it.
            from fedmatch.site.daemon.workers.job_computation import compute_output
        executor = create_thread_pool(1, message.added_niceness)
        try:
            return await self._loop.run_in_executor(executor, compute_output, self._site_directory, message.job)
        finally:
            executor.shutdown(wait=False)
            self._loop.call_soon(release_free_memory)

    async def _send_output(self, request_id: int, computation: Awaitable[CallOutput | JobOutput]) -> None:
        output: CallOutput | JobOutput | messages.Failure
        try:
            output = await computation
        except Exception as error:
            output = encode_failure(error)
        self._channel.send_message(messages.Executed(request_id, output))


def _preload_datasets(get_view: _CreateView, digests: Iterable[str]) -> None:
    for digest in digests:
        with suppress(FedmatchError):  # A run on that dataset reports it.
            _preload_dataset(get_view, digest)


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
