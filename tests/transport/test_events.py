import asyncio

import pytest

from fedmatch.transport.events import wait_for_event
from tests.transport.consortium import run_async


@pytest.mark.parametrize("iteration_count", [0, 1])
@run_async
async def test_cancellation_that_coincides_with_the_event_ends_the_loop(iteration_count):
    event = asyncio.Event()

    async def wait_repeatedly():
        for _ in range(3):
            await wait_for_event(event, 0.2)
            event.clear()

    task = asyncio.create_task(wait_repeatedly())
    await asyncio.sleep(0.05)
    event.set()
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task
