"""Lets runs go before a researcher's backlog of releases. Each request for one costs four calls to the sites."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

_MAX_REQUEST_COUNT = 4
_MAX_WAIT_SECONDS = 10.0
_INTERVAL_SECONDS = 0.02
"""The interval between two further requests of a researcher, so that statuses pass in between."""


class ReleaseGate:
    """A researcher's requests beyond `_MAX_REQUEST_COUNT` wait while `has_runs`, for at most `_MAX_WAIT_SECONDS`."""

    def __init__(self, has_runs: Callable[[], bool]) -> None:
        self._has_runs = has_runs
        self._request_counts = Counter[str]()
        self._locks = defaultdict[str, asyncio.Lock](asyncio.Lock)

    @asynccontextmanager
    async def admit_request(self, researcher: str) -> AsyncIterator[None]:
        with suppress(TimeoutError):
            async with asyncio.timeout(_MAX_WAIT_SECONDS), self._locks[researcher]:
                while self._request_counts[researcher] >= _MAX_REQUEST_COUNT:
                    await asyncio.sleep(_INTERVAL_SECONDS)
                    if not self._has_runs():
                        break
        self._request_counts[researcher] += 1
        try:
            yield
        finally:
            self._request_counts[researcher] -= 1
