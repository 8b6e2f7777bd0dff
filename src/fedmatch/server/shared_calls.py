"""Lets equal requests share their work."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Generic, TypeVar

_Result = TypeVar("_Result")


class SharedCalls(Generic[_Result]):
    """Runs one call for each key at a time. The requests that arrive meanwhile share the next one."""

    def __init__(self) -> None:
        self._last_calls: dict[Hashable, asyncio.Task[_Result]] = {}
        self._waiting_keys: set[Hashable] = set()
        """The keys whose last call has not started."""

    def join_call(
        self, key: Hashable, function: Callable[[], Awaitable[_Result]], *, accepts_started: bool = False
    ) -> asyncio.Task[_Result]:
        """Return a call that has yet to start, and so reads nothing older than this request. Do not cancel it."""
        call = self._last_calls.get(key)
        if call is None or not (accepts_started or key in self._waiting_keys):
            self._waiting_keys.add(key)
            call = self._last_calls[key] = asyncio.create_task(self._call_after(call, key, function))
            call.add_done_callback(lambda done: done.cancelled() or done.exception())  # Every caller may have left.
        return call

    async def _call_after(
        self, previous: asyncio.Task[_Result] | None, key: Hashable, function: Callable[[], Awaitable[_Result]]
    ) -> _Result:
        try:
            if previous is not None:
                await asyncio.wait([previous])
            self._waiting_keys.discard(key)
            return await function()
        finally:
            if self._last_calls.get(key) is asyncio.current_task():
                del self._last_calls[key]
