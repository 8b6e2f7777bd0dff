import asyncio
from unittest.mock import patch

from msgspec.structs import replace

from fedmatch.protocol.messages import Catalog
from fedmatch.site.daemon.service import _Site
from fedmatch.site.governance.policy import load_policy
from tests.simulator.cluster.scenario import STEP_SECONDS, simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS
from tests.simulator.cluster.test_restrictions import SITE, edit_policy, mark_as_restored


async def restore_site_after_missed_edit(scenario):
    await edit_policy(scenario, "researcher")
    snapshots = await scenario.take_snapshots(SITE)
    with scenario.separate_nodes([SITE], SERVERS[2:]):
        await edit_policy(scenario, "other")
        scenario.kill_nodes(SITE, SERVERS[2])
    scenario.consortium.revert_to_snapshot(SITE, snapshots[SITE])
    mark_as_restored(scenario)


def test_restored_site_sends_no_old_catalog_to_a_server_that_has_missed_the_edit():
    async def execute_schedule(scenario):
        def observe_message(sender, message):
            if sender == SITE and isinstance(message, Catalog):
                catalogs.append(message)

        catalogs = []
        await restore_site_after_missed_edit(scenario)
        scenario.consortium.network.on_message = observe_message
        with scenario.separate_nodes([SITE], SERVERS[:2]):
            await scenario.restart_nodes(SITE, SERVERS[2])
        await asyncio.sleep(STEP_SECONDS)
        assert {catalog.is_listed("researcher") for catalog in catalogs} == {False}

    simulate_scenario(execute_schedule)


def test_client_prefers_a_newer_catalog_to_that_of_a_server_that_a_restored_site_has_sent_none():
    restrict_catalog = _Site._restrict_catalog

    def apply_policy(site, catalog):  # The simulated registry ignores the policy.
        if site._host.site == SITE:
            catalog = replace(catalog, researchers=load_policy(site._layout.policy_path).researchers)
        return restrict_catalog(site, catalog)

    def read_site(client):
        with patch.object(client._servers, "_shuffle_servers", return_value=SERVERS[::-1]):
            return client._servers.read_sites((SITE,))[1][0]

    async def execute_schedule(scenario):
        await edit_policy(scenario, "researcher")
        with patch.object(_Site, "_restrict_catalog", apply_policy):
            await restore_site_after_missed_edit(scenario)
            with scenario.separate_nodes([SITE], SERVERS[:2]):
                await scenario.restart_nodes(SITE, SERVERS[2])
                client = scenario.consortium.create_client("client")
                site = await scenario.consortium.start_researcher("client", read_site, client)
        assert not site.is_researcher_listed

    simulate_scenario(execute_schedule)
