"""A shard's failure after its solve was cancelled leaves no exception for the event loop to log."""

import asyncio

from tests.server.test_shards import attach_shard, create_pool, start_solve
from tests.transport.consortium import run_async


@run_async
async def test_call_of_a_cancelled_solve_ends_without_an_exception():
    pool = create_pool()
    connection = await attach_shard(pool, "shard-1")
    solve = start_solve(pool)
    await connection.calls.get()
    (call,) = pool._calls
    solve.cancel()
    await asyncio.wait([solve])
    connection.close("the shard has stopped")
    await asyncio.wait([call])
    assert call.exception() is None
