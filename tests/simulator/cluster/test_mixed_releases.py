"""A server that reports the version of the previous release."""

import asyncio
from contextlib import nullcontext
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import UnavailableError
from fedmatch.protocol import messages
from fedmatch.server.reads import RunReader
from fedmatch.server.sites import SiteRegistry
from fedmatch.site.storage.layout import load_layout
from tests.simulator.cluster.scenario import simulate_scenario
from tests.site.governance.exports import check_result_is_current

UNKNOWN_LEVEL = pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the earlier server is at level 2")


@pytest.mark.parametrize("names", [("rna-1",), ("server-1",), pytest.param(("rna-1", "server-1"), marks=UNKNOWN_LEVEL)])
def test_run_succeeds_with_one_server_down_and_one_of_the_earlier_release(names):
    send_status = SiteRegistry._send_status

    def send_earlier_version(registry, link):
        if registry._server == "server-2":
            registry._server_status = replace(registry._server_status, version=messages.NodeVersion(4, 4))
        send_status(registry, link)

    async def execute_schedule(scenario):
        scenario.kill_nodes("server-3")
        await scenario.restart_nodes(*names)
        run_id = await scenario.submit_runs()
        await asyncio.sleep(30)
        assert scenario.consortium.read_record("protein-1", run_id).has_result
        assert (await scenario.call_client("get_status", run_id)).state == "succeeded"

    with patch.object(SiteRegistry, "_send_status", send_earlier_version):
        simulate_scenario(execute_schedule)


@pytest.mark.parametrize("is_serving", [False, True])
def test_servers_without_levels_confirm_an_export_through_the_serving_site(is_serving):
    read_site_record = RunReader.read_site_record

    def ignore_levels(reader, site, request):
        return read_site_record(reader, site, replace(request, needs_levels=False))

    async def execute_schedule(scenario):
        run_id, layout = (
            await scenario.submit_runs(),
            load_layout(get_node_directory(scenario.consortium.directory, "rna-1")),
        )
        scenario.kill_nodes(*["rna-1"] * (not is_serving))
        with nullcontext() if is_serving else pytest.raises(UnavailableError, match="pass --offline"):
            await scenario.consortium.start_steward("rna-1", check_result_is_current, layout, run_id)

    with patch.object(RunReader, "read_site_record", ignore_levels):
        simulate_scenario(execute_schedule)
