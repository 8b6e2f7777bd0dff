from fedmatch.protocol import api
from tests.simulator.cluster.scenario import simulate_scenario


def test_prefix_selects_a_run_that_is_older_than_the_longest_list(monkeypatch):
    async def execute_schedule(scenario):
        for _ in range(4):
            await scenario.call_client("wait_for_run", await scenario.submit_runs())
        with monkeypatch.context() as patch:
            patch.setattr(api, "MAX_LIST_COUNT", 2)
            for run_id in scenario.checker.runs:
                assert await scenario.call_client("expand_run_id", run_id[:8]) == run_id

    simulate_scenario(execute_schedule)
