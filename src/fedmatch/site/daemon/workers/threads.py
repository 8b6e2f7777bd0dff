"""The threads that execute calls, in a worker process or in a site without one."""

import asyncio
from collections.abc import Callable, Sequence
from functools import cache, partial

from fedmatch.method.site.dataset import CalledDataset, Selection
from fedmatch.protocol.calls import Call, CallOutput, ComputeResult
from fedmatch.protocol.spec import Spec
from fedmatch.site.daemon.computation import EncodedModel
from fedmatch.site.daemon.workers.base import RunInputs, Session, Worker
from fedmatch.system import IdleCoreExecutor, create_thread_pool

ModelInputs = tuple[CalledDataset, Spec, Selection | None]
_RESULT_NICENESS = 10
"""Results yield to steps, whose output keeps the link and the shards busy. On Linux, niceness belongs to a thread."""


class ThreadWorker(Worker):
    """A result's passes over cells use up to `cell_thread_count` threads."""

    def __init__(self, step_thread_count: int, cell_thread_count: int) -> None:
        super().__init__(step_thread_count)
        self._step_executor = create_thread_pool(step_thread_count)
        self._result_executor = create_thread_pool(1, _RESULT_NICENESS)
        self._cell_executor = IdleCoreExecutor(cell_thread_count, _RESULT_NICENESS)

    async def start_threads(self) -> None:
        for executor in (self._step_executor, self._result_executor):
            await asyncio.get_running_loop().run_in_executor(executor, bool)

    def open_session(self, inputs: RunInputs) -> Session:
        return self.open_lazy_session(lambda: inputs)

    def open_lazy_session(self, load_inputs: Callable[[], ModelInputs]) -> Session:
        """Return a session whose first call runs `load_inputs` outside the event loop."""
        return partial(self._execute_calls, cache(lambda: EncodedModel(*load_inputs(), self._cell_executor)))

    async def _execute_calls(self, get_model: Callable[[], EncodedModel], calls: Sequence[Call]) -> CallOutput:
        executor = self._result_executor if isinstance(calls[-1], ComputeResult) else self._step_executor
        return await asyncio.get_running_loop().run_in_executor(
            executor, lambda: [get_model().execute_call(call) for call in calls][-1]
        )
