"""The server's shard pool, with connections whose replies and silence the test controls."""

import asyncio
from types import SimpleNamespace

from fedmatch.protocol import messages
from fedmatch.protocol.spec import ALGORITHM_VERSION, Parameters, RoundReport
from fedmatch.server.shards import Shard, ShardPool, SolveContext

POSITION = messages.Position("0" * 24, 0, "0" * 64, 1)
SOLVE = messages.Solve(POSITION, ALGORITHM_VERSION, Parameters(), (), {"protein": b"", "rna": b""})
SOLVED = messages.Solved(POSITION, {}, {}, RoundReport(0, 0, False))


def attach_shard(pool, name):
    calls = asyncio.Queue()

    async def call(_):
        calls.put_nowait(reply := asyncio.get_running_loop().create_future())
        return await reply

    connection = SimpleNamespace(is_closed=False, silence_seconds=0.0, call=call, calls=calls, close=None)
    pool.shards[name] = Shard(connection, messages.ShardAddress(name, ""))
    return connection


def test_silent_lead_keeps_its_solve_while_another_shard_starts_it():
    async def run_scenario():
        pool = ShardPool("server-1", 120.0, lambda: None)
        first, second = attach_shard(pool, "first"), attach_shard(pool, "second")
        solve = asyncio.create_task(pool.solve_round(SOLVE, SolveContext("researcher"), 1))
        first_reply = await first.calls.get()
        first.silence_seconds = 2.0
        second_reply = await second.calls.get()
        first_reply.set_result(SOLVED)
        assert await solve is SOLVED
        assert [shard.is_busy for shard in pool.shards.values()] == [False, True]
        second_reply.set_result(SOLVED)
        await asyncio.sleep(0.01)
        assert not pool.shards["second"].is_busy

    asyncio.run(asyncio.wait_for(run_scenario(), 60))
