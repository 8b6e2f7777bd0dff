import asyncio
from functools import partial

from msgspec.structs import replace

from fedmatch.site.daemon.workers.turns import TurnQueue
from tests.simulator.simulation import create_record


async def collect_order(requests, cancelled_index=None):
    queue, order = TurnQueue(1), []

    async def append_time(submitted_at):
        order.append(submitted_at)

    queue.submit_call(blocker := create_record(0), (is_released := asyncio.Event()).wait)
    tasks = []
    for researcher, submitted_at in requests:
        record = replace(create_record(0, researcher, nonce=str(submitted_at)), submitted_at=submitted_at)
        tasks.append(queue.submit_call(record, partial(append_time, submitted_at)))
    if cancelled_index is not None:
        tasks[cancelled_index].cancel()
    await asyncio.sleep(0.01)
    assert (queue.list_slow_runs(0), queue.list_slow_runs(60)) == ([blocker.run_id], [])
    is_released.set()
    await asyncio.wait(tasks)
    assert (queue.list_slow_runs(0), queue.call_count) == ([], 0)
    return order


def test_researchers_take_turns_and_the_oldest_run_of_each_is_first():
    assert asyncio.run(collect_order([("a", 3), ("a", 1), ("a", 2), ("b", 5), ("b", 4)])) == [1, 4, 2, 5, 3]


def test_cancelled_call_keeps_no_slot():
    assert asyncio.run(collect_order([("a", 1), ("a", 2)], cancelled_index=0)) == [2]
