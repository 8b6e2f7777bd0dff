"""The server's shard pool, with connections whose replies and silence the test controls."""

import asyncio

import pytest

from fedmatch.pki.identity import Identity
from fedmatch.protocol import messages
from fedmatch.protocol.spec import ALGORITHM_VERSION, Parameters, RoundReport
from fedmatch.server import shards
from fedmatch.server.shards import ShardPool, SolveContext, SolveError
from fedmatch.transport.connection import ConnectionClosedError, RemoteError

POSITION = messages.Position("0" * 24, 0, "0" * 64, 1)
SOLVE = messages.Solve(POSITION, ALGORITHM_VERSION, Parameters(), (), {"protein": b"", "rna": b""})
SOLVED = messages.Solved(POSITION, {}, {}, {}, RoundReport(0, 0, False))


class ShardConnection:
    """`reply` is the result or the exception of every call; with None, the test completes each call itself."""

    def __init__(self, name, reply):
        self.peer, self.is_closed, self.silence_seconds = Identity(name, "shard"), False, 0.0
        self.reply, self.requests, self.calls = reply, [], asyncio.Queue()
        self._last_call = None

    async def call(self, message):
        self.requests.append(message)
        self._last_call = asyncio.get_running_loop().create_future()
        self.calls.put_nowait(self._last_call)
        if isinstance(self.reply, Exception):
            raise self.reply
        return self.reply or await self._last_call

    def notify(self, message):
        pass

    def close(self, reason):
        self.is_closed = True
        self._last_call.set_exception(ConnectionClosedError(reason))


async def attach_shard(pool, name, reply=None, version=messages.NODE_VERSION):
    connection = ShardConnection(name, reply)
    await pool._handle_message(connection, messages.ShardStatus("", version.algorithm, version.protocol))
    return connection


async def report_load(pool, connection, is_home, is_busy):
    status = messages.ShardStatus("", ALGORITHM_VERSION, messages.NODE_VERSION.protocol, is_home, is_busy)
    await pool._handle_message(connection, status)


def create_pool(deadline_seconds=120.0):
    return ShardPool("server-1", deadline_seconds, lambda: None)


def start_solve(pool, message=SOLVE, context=None):
    return asyncio.create_task(pool.solve_round(message, context or SolveContext("researcher")))


def run_scenario(scenario):
    asyncio.run(asyncio.wait_for(scenario(), 60))


def test_silent_lead_keeps_its_solve_while_another_shard_starts_it():
    async def scenario():
        pool = create_pool()
        first, second = await attach_shard(pool, "first"), await attach_shard(pool, "second")
        solve = start_solve(pool)
        first_reply = await first.calls.get()
        first.silence_seconds = 2.0
        second_reply = await second.calls.get()
        first_reply.set_result(SOLVED)
        assert await solve is SOLVED
        assert [shard.is_busy for shard in pool.shards.values()] == [False, True]
        second_reply.set_result(SOLVED)
        await asyncio.sleep(0.01)
        assert not pool.shards[second].is_busy

    run_scenario(scenario)


def test_solve_of_a_hung_lead_and_later_ones_go_to_another_shard():
    async def scenario():
        pool = create_pool(deadline_seconds=0.2)
        hung, other = await attach_shard(pool, "hung"), await attach_shard(pool, "other", SOLVED)
        assert await start_solve(pool) is SOLVED
        assert await start_solve(pool) is SOLVED
        assert (len(hung.requests), len(other.requests)) == (1, 2)

    run_scenario(scenario)


def test_only_shard_that_hangs_is_named_then_disconnected_and_gets_more_time_after_its_restart(monkeypatch):
    monkeypatch.setattr(shards, "_MIN_TIMEOUT_SECONDS", 0.0)
    monkeypatch.setattr(shards, "_RESTART_SECONDS", 0.0)

    async def scenario():
        pool = create_pool(deadline_seconds=0.4)
        hung = await attach_shard(pool, "shard-1")
        solve = start_solve(pool)
        while pool.is_ready:
            await asyncio.sleep(0)
        assert "shard shard-1 has not finished a solve" in pool.describe_delay(POSITION.run_id)[0]
        while pool.shards[hung].is_busy:
            await asyncio.sleep(0.01)
        assert hung.is_closed
        restarted = await attach_shard(pool, "shard-1", SOLVED)
        assert not pool.is_ready
        assert await solve is SOLVED
        assert restarted.requests[0].timeout_seconds == 2 * hung.requests[0].timeout_seconds
        assert pool.is_ready

    run_scenario(scenario)


def test_failing_shard_gets_no_retry_and_no_further_solve_while_another_one_works():
    async def scenario():
        pool = create_pool()
        failing, other = await attach_shard(pool, "failing", RemoteError("MemoryError")), await attach_shard(pool, "b")
        solves = [start_solve(pool) for _ in range(4)]
        for _ in solves:
            (await other.calls.get()).set_result(SOLVED)
        assert await asyncio.gather(*solves) == [SOLVED] * 4
        assert len(failing.requests) == 1

    run_scenario(scenario)


def test_solve_that_fails_everywhere_names_the_last_shard_and_blocks_no_other_solve():
    async def scenario():
        pool = create_pool()
        connections = [await attach_shard(pool, name, RemoteError("MemoryError")) for name in "abc"]
        with pytest.raises(SolveError, match="last on shard c: MemoryError"):
            await start_solve(pool)
        assert [len(connection.requests) for connection in connections] == [1, 1, 1]
        connections[0].reply = SOLVED
        assert await start_solve(pool) is SOLVED

    run_scenario(scenario)


@pytest.mark.parametrize(
    ("version", "outdated_node"),
    [(messages.NodeVersion(2, 2), "shard shard-1"), (messages.NodeVersion(9, 9), "server-1")],
)
def test_shard_of_another_version_is_not_used_and_the_older_node_is_named(version, outdated_node):
    async def scenario():
        pool = create_pool()
        await attach_shard(pool, "shard-1", version=version)
        assert not pool.is_ready
        assert f"{outdated_node} has an older release" in pool.describe_delay(POSITION.run_id)[0]

    run_scenario(scenario)


def test_researchers_take_turns_on_one_shard():
    async def scenario():
        pool = create_pool()
        shard = await attach_shard(pool, "shard-1")
        solves = [start_solve(pool, context=SolveContext(researcher)) for researcher in "aaaab"]
        for _ in range(2):
            (await shard.calls.get()).set_result(SOLVED)
        await shard.calls.get()
        await asyncio.wait([solves[0], solves[-1]], timeout=5)
        assert [solve.done() for solve in solves] == [True, False, False, False, True]

    run_scenario(scenario)


def test_failed_solve_waits_for_a_silent_shard_and_is_not_repeated_on_the_same_one():
    async def scenario():
        pool = create_pool()
        failing = await attach_shard(pool, "failing", RemoteError("MemoryError"))
        with pytest.raises(SolveError, match="shard failing: MemoryError"):
            await start_solve(pool)
        silent = await attach_shard(pool, "silent", SOLVED)
        silent.silence_seconds = 2.0
        solve = start_solve(pool)
        await asyncio.sleep(0.05)
        silent.silence_seconds = 0.0
        pool.dispatch_waiters()
        assert await solve is SOLVED
        assert len(failing.requests) == 1

    run_scenario(scenario)


def test_solves_take_idle_home_shards_then_other_idle_ones_and_queue_only_at_a_home_shard():
    async def scenario():
        loads = {"busy": (False, True), "busy-home": (True, True), "idle": (False, False), "idle-home": (True, False)}
        connections = {name: await attach_shard(pool, name) for name in loads}
        for name, load in loads.items():
            await report_load(pool, connections[name], *load)
        solves = []
        for name in ("idle-home", "idle", "busy-home"):
            solves.append(start_solve(pool))
            await connections[name].calls.get()
        solves.append(start_solve(pool))
        await asyncio.sleep(0.05)
        assert not connections["busy"].requests
        await report_load(pool, connections["busy"], is_home=False, is_busy=False)
        (await connections["busy"].calls.get()).set_result(SOLVED)
        assert await solves[-1] is SOLVED

    pool = create_pool()
    run_scenario(scenario)


def test_solve_behind_a_long_one_of_another_server_also_starts_on_a_shard_that_becomes_idle(monkeypatch):
    monkeypatch.setattr(shards, "_MAX_SHARING_SECONDS", 0.0)
    monkeypatch.setattr(shards, "_SILENCE_CHECK_SECONDS", 0.01)

    async def scenario():
        pool = create_pool()
        home, other = await attach_shard(pool, "home"), await attach_shard(pool, "other", SOLVED)
        await report_load(pool, home, is_home=True, is_busy=True)
        await report_load(pool, other, is_home=True, is_busy=True)
        solve = start_solve(pool)
        await home.calls.get()
        await asyncio.sleep(0.05)
        assert not other.requests
        await report_load(pool, other, is_home=True, is_busy=False)
        assert await solve is SOLVED

    run_scenario(scenario)
