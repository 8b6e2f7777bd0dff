import asyncio
from unittest.mock import patch

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol.placement import Placement
from fedmatch.server.writes import RunWriter
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import shift_clocks


def test_corrected_clock_orders_the_runs_of_five_servers_again():
    async def execute_schedule(scenario):
        with shift_clocks(3600):
            run_id = await scenario.submit_runs()
        await scenario.send_request(scenario.checker.remove_run, run_id)
        await scenario.submit_runs(12)
        statuses = await scenario.call_client("list_runs")
        assert [status.run_id for status in reversed(statuses)] == list(scenario.checker.runs)[1:]

    simulate_scenario(execute_schedule, 5)


def test_correct_clock_orders_a_submit_that_has_waited_for_its_sites():
    async def wait_for_sites(_, sites):
        await asyncio.sleep(1.5 * ("rna-2" in sites))

    async def execute_schedule(scenario):
        consortium = scenario.consortium
        plan = consortium.create_plan("delayed", "rna-2", 2)
        delayed = consortium.start_researcher("other", consortium.create_client("other").submit_plan, plan)
        await asyncio.sleep(1)
        await asyncio.gather(scenario.submit_runs(), delayed)
        newer, older = await scenario.call_client("list_runs")
        assert newer.submitted_at > older.submitted_at

    with patch.object(RunWriter, "_wait_for_sites", wait_for_sites):
        simulate_scenario(execute_schedule, 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="logical times that followed the spike stay above it")
def test_newest_run_is_listed_first_after_a_spike_and_the_addition_of_a_fourth_server():
    async def execute_schedule(scenario):
        with shift_clocks(3600):
            run_id = await scenario.submit_runs()
        await scenario.send_request(scenario.checker.remove_run, run_id)
        await scenario.submit_runs()
        await scenario.change_servers([scenario.consortium.create_server()], [])
        run_id = await scenario.submit_runs()
        assert (await scenario.call_client("list_runs", 1))[0].run_id == run_id

    simulate_scenario(execute_schedule)


def test_repeated_submit_to_a_starting_server_keeps_the_order_of_four_servers():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        plan, servers = consortium.create_plan("repeated", SITES[1], 2), consortium.list_names("server")
        scenario.kill_nodes(server := min(Placement(servers).get_holders(plan.run_id)))
        await scenario.send_request(scenario.checker.submit_run, plan)
        await asyncio.sleep(STEP_SECONDS)
        run_id = await scenario.submit_runs()
        await scenario.keep_running()
        consortium.start_node(server)
        await asyncio.sleep(0.1)
        repetition = asyncio.create_task(scenario.call_client("submit_plan", plan))
        await asyncio.sleep(1)
        await scenario.keep_running(server, *SITES)
        with pytest.raises(UnavailableError, match="the submission has reached run"):
            await repetition
        await scenario.keep_running(*servers, *SITES)
        assert (await scenario.call_client("list_runs", 1))[0].run_id == run_id

    simulate_scenario(execute_schedule, 4)
