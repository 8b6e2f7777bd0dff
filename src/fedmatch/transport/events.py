"""Waiting for an event on the event loop."""

import asyncio
from contextlib import suppress


async def wait_for_event(event: asyncio.Event, timeout_seconds: float) -> bool:
    """Return whether `event` is set within `timeout_seconds`.

    Python 3.11's `asyncio.wait_for` drops a cancellation that coincides with the event, so a node would ignore SIGTERM.
    """
    with suppress(TimeoutError):
        async with asyncio.timeout(timeout_seconds):
            await event.wait()
    return event.is_set()
