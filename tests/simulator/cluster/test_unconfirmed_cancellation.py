import asyncio

import pytest

from fedmatch.errors import UnavailableError
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario


@pytest.mark.parametrize("server_count", [1, 3])
def test_cancellation_that_has_reached_no_site_blocks_no_read_and_applies_later(server_count):
    async def execute_schedule(scenario):
        consortium, run_id = scenario.consortium, await scenario.submit_queued_run()
        for site in SITES[:2]:
            consortium.processes[site].suspend()  # The servers keep their links.
        await scenario.send_request(scenario.checker.cancel_run, run_id)
        scenario.kill_nodes(*SITES[:2])
        await asyncio.sleep(STEP_SECONDS)
        assert any(consortium.read_record(name, run_id).cancellation for name in consortium.list_names("server"))
        with pytest.raises(UnavailableError):
            await scenario.call_client("cancel_run", run_id)
        (listed,) = await scenario.call_client("list_runs")
        assert not (
            listed.is_cancel_requested or (await scenario.call_client("get_status", run_id)).is_cancel_requested
        )
        assert (await scenario.call_client("get_record", run_id)).cancellation is None
        await scenario.restart_nodes(*SITES[:2])
        assert (await scenario.call_client("get_status", run_id)).state == "cancelled"

    simulate_scenario(execute_schedule, server_count)
