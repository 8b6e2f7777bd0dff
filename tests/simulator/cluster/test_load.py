"""How servers share shards, and what they do with more work than they can hold."""

import asyncio

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.protocol.ownership import rank_servers
from fedmatch.protocol.placement import Placement
from fedmatch.server import writes
from tests.simulator.cluster.consortium import SITES, simulate_consortium
from tests.simulator.cluster.test_costs import RUN_COUNT, execute_burst


def test_only_server_with_runs_uses_the_shards_of_the_others():
    busy_shards = set()

    def observe_message(sender, message):
        if isinstance(message, messages.ShardStatus) and message.is_busy_elsewhere:
            busy_shards.add(sender)

    async def execute_scenario(consortium):
        consortium.network.on_message = observe_message
        await asyncio.sleep(10)  # A site needs two servers for its start.
        consortium.block_routes([(SITES[1], "server-2"), (SITES[1], "server-3")])
        return await execute_burst(consortium)

    message_counts, _ = simulate_consortium(execute_scenario, 0, 3)
    assert busy_shards == {"shard-1", "shard-2", "shard-3"}
    assert message_counts["Pull"] < RUN_COUNT


@pytest.mark.parametrize(("reserved_count", "expected_count"), [(1, 2), (3, 3)])
def test_full_server_refuses_new_runs_beyond_the_reserve_until_one_ends(monkeypatch, reserved_count, expected_count):
    monkeypatch.setattr(writes, "MAX_UNFINISHED_COUNT", 2)
    monkeypatch.setattr(writes, "_RESERVED_UNFINISHED_COUNT", reserved_count)

    def submit_runs(consortium):
        client = consortium.create_client("client")
        *plans, last_plan = (consortium.create_plan(str(index), SITES[1], 2) for index in range(expected_count + 1))
        for plan in (*plans, plans[0]):
            client.submit_plan(plan)
        with pytest.raises(UnavailableError, match=f"server-1 has {expected_count} unfinished runs"):
            client.submit_plan(last_plan)
        client.wait_for_run(client.cancel_run(plans[0].run_id).run_id)
        assert client.submit_plan(last_plan).state == "queued"

    async def execute_scenario(consortium):
        await asyncio.sleep(5)
        for name in consortium.list_names("shard"):
            consortium.kill_node(name)
        await consortium.start_researcher("client", submit_runs, consortium)

    simulate_consortium(execute_scenario, 0, 1)


def test_failure_of_a_server_is_not_broadcast_and_its_new_run_moves_within_the_short_timeout():
    def execute_run(consortium, plan):
        client = consortium.create_client("client")
        client.submit_plan(plan)
        return client.wait_for_run(plan.run_id)

    async def execute_scenario(consortium):
        await asyncio.sleep(70)
        consortium.network.message_counts.clear()
        consortium.kill_node("server-1")
        await asyncio.sleep(5)
        assert not consortium.network.message_counts["SiteStatus"]
        plan = consortium.create_plan("run", SITES[1], 2)
        holders = Placement(consortium.list_names("server")).get_holders(plan.run_id) - {"server-1"}
        consortium.block_routes([(site, rank_servers(plan.run_id, holders)[0]) for site in SITES])
        return await consortium.start_researcher("client", execute_run, consortium, plan)

    status = simulate_consortium(execute_scenario, 0, 12)
    assert (status.state, status.run_seconds < 10) == ("succeeded", True)
