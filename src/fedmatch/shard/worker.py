"""Runs a shard's computations on a thread, and restarts the process if one of them hangs."""

import asyncio
import logging
import os
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

_LOGGER = logging.getLogger(__name__)
_TICK_SECONDS = 0.5
_Result = TypeVar("_Result")


class Worker:
    """One thread, which bounds memory to one computation."""

    def __init__(self) -> None:
        self._executor = ThreadPoolExecutor(1)

    async def execute_call(self, function: Callable[[], _Result], timeout_seconds: float) -> _Result:
        """Return the result of `function`. Time in the queue, or while the process is suspended, does not count."""
        call = self._executor.submit(function)
        result, elapsed_seconds = asyncio.wrap_future(call), 0.0
        while not (await asyncio.wait([result], timeout=_TICK_SECONDS))[0]:
            elapsed_seconds += _TICK_SECONDS if call.running() else 0
            if elapsed_seconds > timeout_seconds:
                # A thread cannot be stopped, and a shard has no state to lose. The process keeps its id.
                _LOGGER.error("restarting, because a computation has exceeded timeout_seconds=%.0f", timeout_seconds)
                os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
        return result.result()
