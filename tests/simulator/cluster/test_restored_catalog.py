import asyncio

from fedmatch.protocol.messages import Catalog
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS
from tests.simulator.cluster.test_restrictions import SITE, edit_policy, mark_as_restored


def test_restored_site_sends_no_old_catalog_to_a_server_that_has_missed_the_edit():
    async def execute_schedule(scenario):
        def observe_message(sender, message):
            if sender == SITE and isinstance(message, Catalog):
                catalogs.append(message)

        await edit_policy(scenario, "researcher")
        snapshots, catalogs = await scenario.take_snapshots(SITE), []
        with scenario.separate_nodes([SITE], SERVERS[2:]):
            await edit_policy(scenario, "other")
            scenario.kill_nodes(SITE, SERVERS[2])
        scenario.consortium.revert_to_snapshot(SITE, snapshots[SITE])
        mark_as_restored(scenario)
        scenario.consortium.network.on_message = observe_message
        with scenario.separate_nodes([SITE], SERVERS[:2]):
            await scenario.restart_nodes(SITE, SERVERS[2])
        await asyncio.sleep(STEP_SECONDS)
        assert {catalog.is_listed("researcher") for catalog in catalogs} == {False}

    simulate_scenario(execute_schedule)
