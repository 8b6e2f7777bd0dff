"""A cancellation that has exited with 0 must survive the old disks of a site and a server. Run it with pytest.

The first cancellation reaches only server-1 and one site, in each of its three writes in turn. That site then returns
with an old disk, cut off from all servers. The repetition may be refused, but only if the site is cut off.
"""

import asyncio

import pytest

from fedmatch.errors import UnavailableError
from tests.simulator.cluster.atlases import simulate_without_shards
from tests.simulator.cluster.consortium import SITES
from tests.simulator.cluster.test_atlas_quorums import SERVERS, cancel_at_one_server, read_state


@pytest.mark.parametrize("write_index", range(3))
@pytest.mark.parametrize("is_site_restored", [True, False])
def test_site_that_has_lost_a_cancellation_does_not_confirm_it(is_site_restored, write_index):
    async def execute_schedule(scenario):
        site, partner = SITES[:2]
        await scenario.call_client("submit_atlas", "immune", "label", datasets=SITES[:2])
        await asyncio.sleep(5)
        snapshots = await scenario.take_snapshots("server-1", site)
        await asyncio.sleep(40)
        with scenario.separate_nodes([partner], SERVERS):
            with scenario.separate_nodes([site], SERVERS[1:]):
                await cancel_at_one_server(scenario, write_index)
                scenario.kill_nodes(site)
            with scenario.separate_nodes([site], SERVERS[:1]):
                await scenario.restart_nodes(site, snapshots=snapshots if is_site_restored else None)
                await asyncio.sleep(10)
                with scenario.separate_nodes([site, "client"], SERVERS[2:]):
                    with scenario.separate_nodes([site], SERVERS[1:2]):
                        await asyncio.sleep(10)
                        with pytest.raises(UnavailableError, match="not been stored by protein-1"):
                            await scenario.call_client("cancel_atlas", "immune")
                    await asyncio.sleep(10)
                    assert (await scenario.call_client("cancel_atlas", "immune")).state == "cancelled"
                    scenario.kill_nodes("server-1", "server-2")
        await scenario.restart_nodes("server-1", snapshots=snapshots)
        await asyncio.sleep(40)
        assert await read_state(scenario) == "cancelled"

    simulate_without_shards(execute_schedule, 3)
