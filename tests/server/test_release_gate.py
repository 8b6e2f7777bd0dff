import asyncio

import pytest

from fedmatch.server.release_gate import ReleaseGate
from tests.simulator.cluster.loop import run_on_virtual_loop


async def list_start_times(runs_end_seconds, request_seconds):
    """Return when eight requests of one researcher, and then one of another, pass the gate."""
    loop = asyncio.get_running_loop()
    gate = ReleaseGate(lambda: loop.time() < runs_end_seconds)

    async def send_request(researcher):
        async with gate.admit_request(researcher):
            start_time = loop.time()
            await asyncio.sleep(request_seconds)
        return start_time

    return await asyncio.gather(*map(send_request, ["first"] * 8 + ["second"]))


@pytest.mark.parametrize(
    ("runs_end_seconds", "request_seconds", "expected_seconds"), [(0, 60, 0), (3, 60, 3), (99, 60, 10), (99, 2, 2)]
)
def test_backlog_waits_for_the_runs_a_free_slot_or_the_timeout(runs_end_seconds, request_seconds, expected_seconds):
    start_times = run_on_virtual_loop(list_start_times(runs_end_seconds, request_seconds))
    assert start_times == pytest.approx([0] * 4 + [expected_seconds] * 4 + [0], abs=0.11)


def test_backlog_starts_one_request_at_a_time():
    assert len(set(run_on_virtual_loop(list_start_times(3, 60))[4:8])) == 4
