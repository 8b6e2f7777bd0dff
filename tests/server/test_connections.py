"""Researchers' connections leave descriptors for the nodes."""

import asyncio
import resource
import subprocess
import sys
from unittest.mock import patch

import pytest

from fedmatch.errors import UnavailableError
from fedmatch.protocol import api
from fedmatch.server import service
from tests.simulator.cluster import network
from tests.simulator.cluster.scenario import simulate_scenario


def test_node_raises_its_soft_descriptor_limit():
    script = """
import asyncio, resource
from fedmatch.transport.service import run_process
resource.setrlimit(resource.RLIMIT_NOFILE, (64, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
run_process("server-1", "server", asyncio.sleep(0))
print(resource.getrlimit(resource.RLIMIT_NOFILE)[0])
"""
    output = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout
    assert int(output) == resource.getrlimit(resource.RLIMIT_NOFILE)[1]


def test_full_server_refuses_a_researcher_and_accepts_its_shards():
    def read_load(client):
        return client._servers.post_request("server-1", api.GetLoad(), int)

    async def execute_schedule(scenario):
        consortium, client = scenario.consortium, scenario.consortium.create_client("client")
        run_id = await scenario.submit_queued_run()
        with patch.object(network._ClosingTransport, "is_closing", return_value=False):
            with pytest.raises(UnavailableError, match="limit of 20 connections of researchers"):
                await consortium.start_researcher("client", lambda: [read_load(client) for _ in range(21)])
            await scenario.restart_nodes("shard-1")
            assert consortium.read_record("server-1", run_id).has_result
        await asyncio.sleep(1)
        assert await consortium.start_researcher("client", read_load, client) == 0

    with patch.object(service, "get_connection_limit", return_value=20):
        simulate_scenario(execute_schedule, 1)
