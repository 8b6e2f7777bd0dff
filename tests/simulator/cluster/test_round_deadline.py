import asyncio

import pytest

from fedmatch.errors import UnavailableError
from tests.simulator.cluster.scenario import simulate_scenario


@pytest.mark.parametrize("server_count", [1, 3])
def test_paused_run_is_not_reported_as_queued_after_all_servers_have_restarted(server_count):
    async def execute_schedule(scenario):
        scenario.kill_nodes("rna-1")
        run_id = await scenario.submit_runs()
        await asyncio.sleep(125)
        assert (await scenario.call_client("get_status", run_id)).state == "paused"
        await scenario.restart_nodes(*(f"server-{index + 1}" for index in range(server_count)))
        with pytest.raises(UnavailableError, match="rna-1"):
            await scenario.call_client("get_status", run_id)

    simulate_scenario(execute_schedule, server_count)
