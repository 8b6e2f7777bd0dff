"""A request whose last copy is at a site that the operator has retired."""

import pytest

from fedmatch.errors import NotFoundError
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.cluster.test_catch_up import edit_config


@pytest.mark.xfail(strict=True, raises=NotFoundError, reason="no running node holds the run or waits for the site")
def test_run_survives_the_retirement_of_its_last_holder():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("server-1", "protein-1", "rna-1")
        for name in ("server-1", "protein-1"):
            scenario.consortium.replace_disk(name)
        edit_config(scenario, "server-1", retired_sites=("rna-1",))
        await scenario.restart_nodes("server-1", "protein-1")
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule, 1)
