"""A list that lacks the quorum for some sites names them, and is exact for the others."""

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.replication.client import IncompleteListError
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS


async def restart_servers(scenario, snapshots=None):
    for server in scenario.consortium.list_names("server"):
        await scenario.restart_nodes(server, snapshots=snapshots)


@pytest.mark.parametrize("server_count", [1, 3, 6])
def test_rolling_restart_without_a_site_leaves_the_runs_of_the_others_listed(server_count):
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-2")
        await restart_servers(scenario)
        for options in ({}, {"site": "rna-1"}):
            with pytest.warns(UserWarning, match="have not reported their runs: rna-2; only their runs can be missing"):
                statuses = await scenario.call_client("list_runs", **options)
            assert [(status.run_id, status.state) for status in statuses] == [(run_id, "succeeded")]
            assert statuses.unknown_sites == {"rna-2"}
        assert await scenario.call_client("expand_run_id", run_id[:8]) == run_id
        await scenario.restart_nodes("rna-2")
        assert (await scenario.call_client("list_runs")).gap is None

    simulate_scenario(execute_schedule, server_count)


@pytest.mark.filterwarnings("ignore:the list of runs may be incomplete")
def test_run_that_only_an_absent_site_holds_is_never_called_unknown():
    async def execute_schedule(scenario):
        snapshots = await scenario.take_snapshots(*SERVERS)
        scenario.kill_nodes("protein-1")
        await scenario.call_client("submit_plan", plan := scenario.create_plan("lost"), is_new=True)
        scenario.kill_nodes("rna-1")
        await restart_servers(scenario, snapshots)
        await scenario.restart_nodes("protein-1")
        statuses = await scenario.call_client("list_runs")
        assert (statuses, statuses.unknown_sites) == ([], {"rna-1"})
        with pytest.raises(IncompleteListError, match="rna-1"):
            await scenario.call_client("list_runs", site="rna-1")
        for text in (plan.run_id[:8], "a-name"):
            with pytest.raises(UnavailableError, match="rna-1"):
                await scenario.call_client("expand_run_id", text)

    simulate_scenario(execute_schedule)


def test_own_run_with_the_absent_site_is_not_listed_as_current():
    async def execute_schedule(scenario):
        run_id = await scenario.submit_runs()
        scenario.kill_nodes("rna-1")
        await restart_servers(scenario)
        with pytest.raises(IncompleteListError, match=f"their runs: rna-1; .*outdated.*{run_id}") as raised:
            await scenario.call_client("list_runs")
        assert [status.run_id for status in raised.value.statuses] == [run_id]

    simulate_scenario(execute_schedule)


def test_new_runs_of_two_restarted_sites_are_listed_while_a_server_is_down():
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        scenario.kill_nodes("server-3")
        await scenario.restart_nodes("protein-1", "rna-1")
        plan = consortium.create_plan("new", "rna-1", 2, has_epochs=True)
        await scenario.call_client("submit_plan", plan, is_new=True)
        await scenario.call_client("wait_for_run", plan.run_id)
        with pytest.warns(UserWarning, match="their runs: protein-1, rna-1; .* start server-3"):
            statuses = await scenario.call_client("list_runs")
        assert [(status.run_id, status.state) for status in statuses] == [(plan.run_id, "succeeded")]

    simulate_scenario(execute_schedule, sites=(*SITES, "protein-2"))


def test_list_keeps_its_count_if_a_run_is_removed_before_its_status_is_confirmed(monkeypatch):
    """A shorter list would say that there are no older runs, which also ends a search."""

    async def execute_schedule(scenario):
        *run_ids, removed_id = [await scenario.submit_runs() for _ in range(3)]

        def remove_listed_run(statuses, *_):
            monkeypatch.undo()
            scenario.checker.remove_run(scenario.consortium.create_client("client"), removed_id)
            return {status.run_id for status in statuses}

        monkeypatch.setattr("fedmatch.replication.client.list_unreplicated_run_ids", remove_listed_run)
        assert [status.run_id for status in await scenario.call_client("list_runs", 2)] == run_ids[::-1]

    simulate_scenario(execute_schedule)
