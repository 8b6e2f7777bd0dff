"""The worker's end of the channel to its site."""

import asyncio
import gc
import traceback
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, lru_cache, partial

from fedmatch.arrays import decode_arrays
from fedmatch.datasets.verified import DamagedDatasetError, VerifiedDataset
from fedmatch.method.self_test import check_kernels
from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.protocol.calls import CallOutput
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.messages import NODE_VERSION
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.base import RunInputs, Session
from fedmatch.site.daemon.workers.channel import Channel
from fedmatch.site.daemon.workers.threads import ThreadWorker

OpenDataset = Callable[[str, Callable[[], None]], VerifiedDataset]
"""Takes a digest, and a function to call when a copy of the dataset is found damaged."""
_PRELOADED_FIELDS = sorted(set(dir(CalledDataset)) - {"cell_components"})
"""Only runs with a filter read the cells' components."""


class WorkerService:
    def __init__(self, channel: Channel, thread_count: int, open_dataset: OpenDataset) -> None:
        self._channel, self._threads = channel, ThreadWorker(1, thread_count)
        self._damaged_digests: set[str] = set()
        get_dataset = cache(lambda digest: open_dataset(digest, partial(self._damaged_digests.add, digest)))
        self._get_view = lru_cache(1)(lambda digest: get_dataset(digest).create_view())
        """The arrays by meta-cell of the last dataset stay in memory."""
        self._sessions: dict[int, Session] = {}

    async def serve_site(self) -> None:
        """Raise an exception group with a `ConnectionError` when the site closes the channel."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                match message := await self._channel.receive_message():
                    case messages.Initialize(dataset_digests):
                        tasks.create_task(self._report_continuously(dataset_digests))
                    case messages.OpenSession(session_id):
                        self._sessions[session_id] = self._threads.open_lazy_session(
                            partial(self._load_inputs, message)
                        )
                    case messages.ExecuteCalls(_, session_id):
                        tasks.create_task(self._execute_calls(self._sessions[session_id], message))
                    case messages.CloseSession(session_id):
                        del self._sessions[session_id]

    async def _report_continuously(self, dataset_digests: Iterable[str]) -> None:
        await asyncio.to_thread(self._preload_datasets, dataset_digests)
        gc.freeze()
        await self._threads.start_threads()
        self._channel.send_message(messages.Ready(NODE_VERSION))
        while True:
            await asyncio.sleep(messages.HEARTBEAT_SECONDS)
            digests = tuple(self._damaged_digests.pop() for _ in range(len(self._damaged_digests)))
            self._channel.send_message(messages.Heartbeat(digests))

    def _preload_datasets(self, digests: Iterable[str]) -> None:
        """Load the kernels. Read each array of the method, or verify its file if the method reads it in parts."""
        check_kernels()
        for digest in digests:
            with suppress(DamagedDatasetError):
                for name in _PRELOADED_FIELDS:
                    getattr(getattr(self._get_view(digest), name, None), "shape", None)

    def _load_inputs(self, message: messages.OpenSession) -> RunInputs:
        selection = Selection(**decode_arrays(message.selection)) if message.selection else None
        return RunInputs(self._get_view(message.dataset_digest), message.spec, selection)

    async def _execute_calls(self, session: Session, message: messages.ExecuteCalls) -> None:
        output: CallOutput | messages.Failure
        try:
            output = await session(message.calls)
        except RejectionError as error:
            output = messages.Failure(error.kind, str(error))
        except DamagedDatasetError as error:
            output = messages.Failure("damaged", str(error))
        except OSError as error:
            output = messages.Failure("unavailable", f"a disk operation failed: {error.strerror}")
        except Exception:
            output = messages.Failure("error", traceback.format_exc())
        self._channel.send_message(messages.Executed(message.request_id, output))
