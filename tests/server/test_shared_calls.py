import asyncio
import itertools

from fedmatch.server.shared_calls import SharedCalls


def test_requests_share_the_next_call_and_only_a_repetition_the_running_one():
    async def count_call():
        number = next(numbers)
        await is_released.wait()
        return number

    async def join_calls():
        tasks = [calls.join_call("key", count_call)]
        await asyncio.sleep(0)
        tasks.append(calls.join_call("key", count_call, accepts_started=True))
        tasks += [calls.join_call("key", count_call) for _ in range(3)]
        is_released.set()
        return [*await asyncio.gather(*tasks), await calls.join_call("key", count_call, accepts_started=True)]

    calls, numbers, is_released = SharedCalls(), itertools.count(), asyncio.Event()
    assert asyncio.run(join_calls()) == [0, 0, 1, 1, 1, 2]
