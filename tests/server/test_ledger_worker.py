import asyncio

import pytest

from fedmatch.server import ledger


@pytest.mark.parametrize("iteration_count", range(8))
def test_result_is_returned_after_its_callbacks_also_if_a_poll_expires_with_it(monkeypatch, iteration_count):
    """A paused server once sent its sites the record from before a cancellation, and then confirmed that."""
    monkeypatch.setattr(ledger, "_POLL_SECONDS", 0)

    async def wait_for_write():
        loop, applied_writes = asyncio.get_running_loop(), []
        (write := loop.create_future()).add_done_callback(applied_writes.append)

        def complete_write(remaining_count):
            if remaining_count:
                loop.call_soon(complete_write, remaining_count - 1)
            else:
                write.set_result("stored")

        loop.call_soon(complete_write, iteration_count)
        return await ledger.LedgerWorker("server-1").wait_for_result(write), len(applied_writes)

    assert asyncio.run(wait_for_write()) == ("stored", 1)
