from tests.simulator.cluster.scenario import simulate_scenario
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
