"""No two lost disks hide what a reply about an atlas has shown, and absent sites block as little as that allows."""

import itertools
from contextlib import suppress

import pytest

from fedmatch.errors import UnavailableError
from tests.simulator.cluster.atlases import simulate_without_shards
from tests.simulator.cluster.consortium import SITES

SERVERS = "server-1", "server-2", "server-3"


async def read_state(scenario):
    return (await scenario.call_client("get_atlas_status", "immune")).state


async def complete_atlas(scenario):
    scenario.consortium.start_node("shard-1")
    status = await scenario.call_client("wait_for_atlas", "immune", timeout_seconds=30)
    assert status.state == "succeeded"
    return status


async def cancel_at_one_server(scenario, write_index=0):
    """Only server-1 receives the write with `write_index` among those of a cancellation."""
    consortium, indices = scenario.consortium, itertools.count()
    client, routes = consortium.create_client("client"), [("client", server) for server in SERVERS[1:]]
    confirm_record = client._atlases._servers.confirm_record

    def separate_and_confirm(record):
        if next(indices) == write_index:
            consortium.block_routes(routes)
        return confirm_record(record)

    client._atlases._servers.confirm_record = separate_and_confirm
    with pytest.raises(UnavailableError, match="not confirmed"):
        await consortium.start_researcher("client", client.cancel_atlas, "immune")
    consortium.block_routes(routes, -1)


@pytest.mark.parametrize("restored_servers", [SERVERS[:1], SERVERS[:2]])
def test_servers_with_old_disks_do_not_hide_a_cancellation(restored_servers):
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        snapshots = await scenario.take_snapshots(*restored_servers)
        scenario.kill_nodes("server-3")
        await scenario.call_client("cancel_atlas", "immune")
        scenario.kill_nodes("server-2", *SITES)
        await scenario.restart_nodes(*restored_servers, snapshots=snapshots)
        await scenario.restart_nodes("server-3")
        with pytest.raises(UnavailableError, match="server-1 has not caught up with protein-1, rna-1, rna-2"):
            await read_state(scenario)
        await scenario.restart_nodes(*SITES, "server-2")
        assert await read_state(scenario) == "cancelled"

    simulate_without_shards(execute_schedule, 3)


def test_server_that_has_pulled_only_a_restored_site_does_not_hide_a_cancellation():
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label", datasets=SITES[:2])
        snapshots = await scenario.take_snapshots("server-1", SITES[0])
        scenario.kill_nodes("server-3", SITES[1])
        await scenario.call_client("cancel_atlas", "immune")
        scenario.kill_nodes("server-2", "server-1", SITES[0])
        await scenario.restart_nodes("server-1", SITES[0], snapshots=snapshots)
        await scenario.restart_nodes("server-3", SITES[1])
        with pytest.raises(UnavailableError, match="server-2 has not answered"):
            await read_state(scenario)
        await scenario.restart_nodes("server-2")
        assert await read_state(scenario) == "cancelled"

    simulate_without_shards(execute_schedule, 3)


def test_servers_that_have_lost_the_end_report_it_from_any_site_and_regain_the_progress_unasked():
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        snapshots = await scenario.take_snapshots(*SERVERS)
        status = await complete_atlas(scenario)
        scenario.kill_nodes(SITES[1])
        await scenario.restart_nodes(*SERVERS, snapshots=snapshots)
        assert await read_state(scenario) == "succeeded"
        await scenario.restart_nodes(SITES[1])
        scenario.kill_nodes(*SITES)
        assert await scenario.call_client("get_atlas_status", "immune") == status

    simulate_without_shards(execute_schedule, 3)


def test_ended_atlas_needs_no_site_and_any_two_servers_that_have_caught_up():
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        await complete_atlas(scenario)
        await scenario.restart_nodes("server-1")
        scenario.kill_nodes("server-2", *SITES)
        assert await read_state(scenario) == "succeeded"

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("write_index", range(3))
def test_status_shows_no_command_that_a_single_server_holds(write_index):
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        with scenario.separate_nodes(["server-1"], SITES):
            await cancel_at_one_server(scenario, write_index)
            assert await read_state(scenario) == "cancelled"
            scenario.kill_nodes("server-1")
        assert await read_state(scenario) == "cancelled"

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("server_count", [1, 3])
def test_site_that_is_absent_while_all_servers_restart_blocks_no_command(server_count):
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        scenario.kill_nodes(SITES[2])
        await scenario.restart_nodes(*SERVERS[:server_count])
        assert await read_state(scenario) == "paused"
        await scenario.call_client("update_atlas", "immune", drop=SITES[2])
        await complete_atlas(scenario)
        await scenario.call_client("submit_atlas", "other", "label")
        with pytest.warns(UserWarning, match="can lack an atlas .* has not caught up with rna-2"):
            assert [status.name for status in await scenario.call_client("list_atlases")] == ["other", "immune"]
        with pytest.raises(UnavailableError, match="atlas third is unknown, but an absent node may hold it"):
            await scenario.call_client("get_atlas_status", "third")

    simulate_without_shards(execute_schedule, server_count)


def test_command_needs_three_servers_or_half_of_the_sites():
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label")
        scenario.kill_nodes("server-3", *SITES[1:])
        with pytest.raises(UnavailableError, match="it has not been stored by rna-1, rna-2, server-3"):
            await scenario.call_client("cancel_atlas", "immune")
        await scenario.restart_nodes("server-3")
        assert (await scenario.call_client("cancel_atlas", "immune")).state == "cancelled"

    simulate_without_shards(execute_schedule, 3)


@pytest.mark.parametrize("losses", [SERVERS[:2], (SERVERS[0], SITES[0])])
@pytest.mark.parametrize(
    ("sites", "writers"),
    [(SITES[:2], (*SERVERS[:2], SITES[0])), (SITES, (*SERVERS[:2], *SITES[:2])), (SITES, (*SERVERS, SITES[0]))],
)
def test_no_two_losses_in_a_smallest_write_quorum_hide_a_cancellation(sites, writers, losses):
    async def execute_schedule(scenario):
        await scenario.call_client("submit_atlas", "immune", "label", datasets=sites)
        snapshots = await scenario.take_snapshots(*losses)
        await scenario.keep_running(*writers)
        await scenario.call_client("cancel_atlas", "immune")
        scenario.kill_nodes(*writers)
        await scenario.restart_nodes(*losses, snapshots=snapshots)
        absent_nodes = [name for name in writers if name not in losses]
        while absent_nodes:
            await scenario.keep_running(*(name for name in (*SERVERS, *SITES) if name not in absent_nodes))
            with suppress(UnavailableError):
                assert await read_state(scenario) == "cancelled"
            absent_nodes.pop()
        await scenario.keep_running(*SERVERS, *SITES)
        assert await read_state(scenario) == "cancelled"

    simulate_without_shards(execute_schedule, 3)
