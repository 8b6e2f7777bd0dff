import asyncio

from msgspec.structs import replace

from fedmatch.site.daemon.workers.turns import TurnQueue
from tests.simulator.simulation import create_record


async def collect_order(requests, cancelled_index=None):
    queue, order = TurnQueue(1), []

    async def take_turn(researcher, submitted_at):
        record = replace(create_record(0, researcher, nonce=str(submitted_at)), submitted_at=submitted_at)
        async with queue.take_turn(record):
            order.append(submitted_at)

    async with queue.take_turn(blocker := create_record(0)):
        tasks = [asyncio.create_task(take_turn(*request)) for request in requests]
        await asyncio.sleep(0.001)
        assert (queue.list_slow_runs(0), queue.list_slow_runs(60)) == ([blocker.run_id], [])
        if cancelled_index is not None:
            tasks[cancelled_index].cancel()
    await asyncio.wait(tasks)
    assert (queue.list_slow_runs(0), queue.call_count) == ([], 0)
    return order


def test_researchers_take_turns_and_the_oldest_run_of_each_is_first():
    assert asyncio.run(collect_order([("a", 3), ("a", 1), ("a", 2), ("b", 5), ("b", 4)])) == [1, 4, 2, 5, 3]


def test_cancelled_call_keeps_no_slot():
    assert asyncio.run(collect_order([("a", 1), ("a", 2)], cancelled_index=0)) == [2]
