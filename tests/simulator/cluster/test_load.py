"""How servers share shards, and what they do with more work than they can hold."""

import asyncio

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.server import api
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
    monkeypatch.setattr(api, "_MAX_UNFINISHED_COUNT", 2)
    monkeypatch.setattr(api, "_RESERVED_UNFINISHED_COUNT", reserved_count)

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
