import threading
from functools import partial

from msgspec.structs import replace

from fedmatch.site.daemon.executor import RunExecutor
from tests.simulator.simulation import create_record
from tests.system.commands import wait_until


def test_researchers_take_turns_and_the_oldest_run_of_each_is_first():
    executor, is_released, order = RunExecutor(1), threading.Event(), []
    executor.submit_task(blocker := create_record(0), is_released.wait)
    wait_until(lambda: executor.list_slow_runs(0) == [blocker.run_id])
    futures = []
    for researcher, submitted_at in (("a", 3), ("a", 1), ("a", 2), ("b", 5), ("b", 4)):
        record = replace(create_record(0, researcher, nonce=str(submitted_at)), submitted_at=submitted_at)
        futures.append(executor.submit_task(record, partial(order.append, submitted_at)))
    is_released.set()
    futures[0].result()
    assert order == [1, 4, 2, 5, 3]
    assert executor.list_slow_runs(0) == []
