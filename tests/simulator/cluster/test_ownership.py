import asyncio

import pytest

from fedmatch.protocol import api
from fedmatch.replication import puller
from tests.simulator.cluster.consortium import SITES, simulate_consortium


async def submit_to_two_servers(consortium):
    """This is a client's retry after a timeout. server-3 prefers itself, and server-2 prefers server-1."""

    def submit_plan(plan, server, preferred_server):
        loads = {name: 9 * (name != preferred_server) for name in consortium.list_names("server")}
        request = api.SubmitRun(plan.signed_request, loads=loads)
        consortium.create_client("client")._servers.post_request(server, request, api.StatusReply)

    await asyncio.sleep(5)
    for nonce in range(8):
        plan = consortium.create_plan(str(nonce), SITES[1], 2)
        await asyncio.gather(
            consortium.start_researcher("client", submit_plan, plan, "server-3", "server-3"),
            consortium.start_researcher("client", submit_plan, plan, "server-2", "server-1"),
        )
        await asyncio.sleep(15)
        assert consortium.read_record(SITES[0], plan.run_id).is_settled


@pytest.mark.parametrize("seed", range(3))
def test_run_that_two_servers_have_assigned_ends_without_a_periodic_pull(monkeypatch, seed):
    monkeypatch.setattr(puller, "_PULL_INTERVAL_SECONDS", 3600)
    simulate_consortium(submit_to_two_servers, seed, 3)
