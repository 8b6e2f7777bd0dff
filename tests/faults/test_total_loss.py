"""The schedule with which seed 23 of the fault check lost ended runs, on the cluster simulator's virtual clock."""

import asyncio

import pytest

from fedmatch.errors import NotFoundError
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import simulate_scenario

SERVERS = ("server-1", "server-2", "server-3")
NO_COPY_REMAINS = pytest.mark.xfail(strict=True, raises=NotFoundError, reason="no node has any trace of the run")


@pytest.mark.parametrize("overlap_seconds", [0.5, pytest.param(0, marks=NO_COPY_REMAINS)])
def test_succeeded_run_survives_a_rollback_of_all_five_holders(overlap_seconds):
    """The RNA site is reverted first, and runs for `overlap_seconds` before the other holders are."""

    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots(*SERVERS, *SITES)
        run_id = await scenario.submit_runs()
        assert (await scenario.call_client("wait_for_run", run_id)).state == "succeeded"
        scenario.kill_nodes("rna-1")
        scenario.consortium.revert_to_snapshot("rna-1", snapshots.pop("rna-1"))
        if overlap_seconds:
            scenario.consortium.start_node("rna-1")
            await asyncio.sleep(overlap_seconds)
        await scenario.restart_nodes(*snapshots, snapshots=snapshots)
        await scenario.restart_nodes("rna-1")
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    simulate_scenario(execute_schedule)
