"""Clients and sites that behave like those of release 0.3.0."""

from unittest.mock import Mock, patch

import msgspec
import pytest
from msgspec.structs import replace

from fedmatch.protocol import api, messages
from fedmatch.protocol.placement import Placement
from fedmatch.server.catch_up import CatchUp
from fedmatch.server.sites import SiteRegistry
from fedmatch.transport.config import NodeConfig
from tests.simulator.cluster.loop import wait_for_result
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.cluster.test_catch_up import SERVERS
from tests.simulator.simulation import create_record


async def post_as_earlier_client(consortium, server, message):
    request = consortium.network._post_request(server, api.API_PATH, msgspec.msgpack.encode(message), 10)
    _, data = await consortium.start_researcher("client", wait_for_result, request)
    return msgspec.msgpack.decode(data, type=api.StatusReply)


@pytest.mark.parametrize(
    ("server_count", "absent_sites", "expected_count"), [(3, (), 3), (3, ("rna-1",), 1), (2, ("rna-1",), 2)]
)
def test_majority_of_an_earlier_client_is_a_write_quorum(server_count, absent_sites, expected_count):
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        scenario.kill_nodes(*absent_sites)
        request = api.SubmitRun(consortium.create_plan("run", "rna-1", 2).signed_request)
        assert len((await post_as_earlier_client(consortium, "server-1", request)).witnesses) == expected_count

    simulate_scenario(execute_schedule, server_count)


def test_earlier_site_stops_counting_once_it_reports_the_loss_of_its_disk():
    members = Mock(placement=Placement(["server-1"]), describe_conflict=lambda _: None)
    catch_up = CatchUp("server-1", members, NodeConfig(), Mock())
    for is_caught_up in (True, False, True):
        catch_up.add_pull("rna-1", messages.Page((), messages.Cursor(), True, is_caught_up))
        assert catch_up.get_link_levels("rna-1", messages.Merged(create_record(0))) == {"server-1": 2 * is_caught_up}


@pytest.mark.parametrize("are_disks_lost", [False, True])
def test_majority_of_an_earlier_client_is_a_read_quorum(are_disks_lost):
    async def execute_schedule(scenario):
        consortium, run_id, witnesses = scenario.consortium, await scenario.submit_runs(), set()
        scenario.kill_nodes("rna-1")
        if are_disks_lost:  # Only rna-1 would still hold a request that these three had confirmed.
            scenario.kill_nodes(*(names := ("protein-1", "server-3")))
            for name in names:
                consortium.replace_disk(name)
            await scenario.restart_nodes(*names)
        for server in SERVERS:
            reply = await post_as_earlier_client(consortium, server, api.GetStatus(run_id, allow_partial=True))
            witnesses |= reply.witnesses
        assert (len(witnesses) >= 3) != are_disks_lost

    simulate_scenario(execute_schedule)


UNKNOWN_LEVEL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the earlier server is at level 2")


@pytest.mark.parametrize("names", [("rna-1",), ("server-1",), pytest.param(("rna-1", "server-1"), marks=UNKNOWN_LEVEL)])
def test_run_succeeds_with_one_server_down_and_one_of_the_earlier_release(names):
    send_status = SiteRegistry._send_status

    def send_earlier_version(registry, link):
        if registry._server == "server-2":
            registry._server_status = replace(registry._server_status, version=messages.NodeVersion(3, 3))
        send_status(registry, link)

    async def execute_schedule(scenario):
        scenario.kill_nodes("server-3")
        await scenario.restart_nodes(*names)
        run_id = await scenario.submit_runs()
        assert (await scenario.call_client("wait_for_run", run_id, timeout_seconds=30)).state == "succeeded"

    with patch.object(SiteRegistry, "_send_status", send_earlier_version):
        simulate_scenario(execute_schedule)
