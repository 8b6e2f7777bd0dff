"""Clients and sites that behave like those of release 0.3.0."""

from unittest.mock import Mock

import msgspec
import pytest

from fedmatch.protocol import api, messages
from fedmatch.protocol.placement import Placement
from fedmatch.server.catch_up import CatchUp
from fedmatch.transport.config import NodeConfig
from tests.simulator.cluster.loop import wait_for_result
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.simulation import create_record


@pytest.mark.parametrize(
    ("server_count", "absent_sites", "expected_count"), [(3, (), 3), (3, ("rna-1",), 1), (2, ("rna-1",), 2)]
)
def test_majority_of_an_earlier_client_is_a_write_quorum(server_count, absent_sites, expected_count):
    async def execute_schedule(scenario):
        consortium = scenario.consortium
        scenario.kill_nodes(*absent_sites)
        body = msgspec.msgpack.encode(api.SubmitRun(consortium.create_plan("run", "rna-1", 2).signed_request))
        request = consortium.network._post_request("server-1", api.API_PATH, body, 10)
        _, data = await consortium.start_researcher("client", wait_for_result, request)
        assert len(msgspec.msgpack.decode(data, type=api.StatusReply).witnesses) == expected_count

    simulate_scenario(execute_schedule, server_count)


def test_earlier_site_stops_counting_once_it_reports_the_loss_of_its_disk():
    members = Mock(placement=Placement(["server-1"]), describe_conflict=lambda _: None)
    catch_up = CatchUp("server-1", members, NodeConfig(), Mock())
    for is_caught_up in (True, False, True):
        catch_up.add_pull("rna-1", messages.Page((), messages.Cursor(), True, is_caught_up))
        assert catch_up.get_link_levels("rna-1", messages.Merged(create_record(0))) == {"server-1": 2 * is_caught_up}
