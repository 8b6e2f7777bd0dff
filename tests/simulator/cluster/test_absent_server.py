"""Restarts while one of three servers is down."""

import asyncio

import pytest

from fedmatch.errors import UnavailableError
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_restrictions import SITE, confirm_withdrawal


async def execute_new_run(scenario):
    plan = scenario.consortium.create_plan("new", SITE, 2, has_epochs=True)
    await scenario.call_client("submit_plan", plan, is_new=True)
    return await scenario.call_client("wait_for_run", plan.run_id, timeout_seconds=30)


@pytest.mark.parametrize(
    "groups",
    [
        [SITES, ("server-1",), ("server-2",)],
        [("server-1", "server-2"), SITES],
        [("server-1",), (SITE,), ("server-2",), (SITES[0],)],
    ],
)
def test_new_run_succeeds_after_every_other_node_has_restarted(groups):
    async def execute_schedule(scenario):
        scenario.kill_nodes("server-3")
        for names in groups:
            await scenario.restart_nodes(*names)
        assert (await execute_new_run(scenario)).state == "succeeded"

    simulate_scenario(execute_schedule)


@pytest.mark.parametrize("has_withdrawal", [False, True])
def test_site_that_restarts_together_with_a_server_waits_for_the_absent_one(has_withdrawal):
    """The running nodes are in the same state in both cases, and in one only server-3 knows of a withdrawal."""

    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots(SITE, "server-1")
        with scenario.separate_nodes(["server-2"], [SITE, "steward"]):
            if has_withdrawal:
                await confirm_withdrawal(scenario)
            scenario.kill_nodes("server-3", *snapshots)
        await scenario.restart_nodes(*snapshots, snapshots=snapshots)
        await asyncio.sleep(2 * STEP_SECONDS)
        status = await execute_new_run(scenario)
        assert (status.state, status.rounds) == ("paused", 0)
        assert "server-3" in status.reason
        assert "fedmatch site confirm-withdrawals" in status.reason

    simulate_scenario(execute_schedule)


@pytest.mark.xfail(strict=True, raises=UnavailableError, reason="the absent server may hold the last copy of a write")
def test_earlier_run_is_readable_after_both_its_sites_have_restarted():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("server-3")
        await scenario.restart_nodes(*SITES)
        await scenario.call_client("get_status", run_id)

    simulate_scenario(execute_schedule)
