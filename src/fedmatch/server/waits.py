"""How long a researcher's request waits for sites."""

import asyncio
import time
from collections.abc import Callable

CATCH_UP_SECONDS = 2.5
"""How long a request waits for sites to report their records. Running sites redial within about 2 s."""
SITE_REPLY_SECONDS = 3.0
"""The timeout from the start of a request.

Below a client's timeout, so that the client learns which sites have not replied.
"""
PULL_SECONDS = 1.0
POLL_SECONDS = 0.02


async def wait_until(condition: Callable[[], bool], timeout_seconds: float = CATCH_UP_SECONDS) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition() and time.monotonic() < deadline:
        await asyncio.sleep(POLL_SECONDS)
