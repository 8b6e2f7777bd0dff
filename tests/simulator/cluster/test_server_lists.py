"""`fedmatch check` compares a node's servers with those of the consortium."""

from functools import partial
from unittest.mock import patch

from fedmatch.deploy import diagnosis
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.transport.config import load_node_config
from tests.simulator.cluster.scenario import simulate_scenario
from tests.simulator.cluster.test_catch_up import edit_config


def test_check_fails_if_the_node_lists_other_servers():
    async def check_server(scenario):
        consortium = scenario.consortium
        config = load_node_config(directory := consortium.directory)
        check = partial(diagnosis._check_server, directory, config, config.servers[0])
        with patch.object(diagnosis, "ServerEndpoint", consortium.network.create_endpoint):
            return await consortium.start_researcher("client", diagnosis._run_check, "server", check)

    async def execute_schedule(scenario):
        assert (await check_server(scenario)).is_ok
        sites = scenario.consortium.list_names("site")
        for site in sites:
            servers = load_node_config(get_node_directory(scenario.consortium.directory, site)).servers
            edit_config(scenario, site, servers=servers[:2])
        await scenario.restart_nodes(*sites)
        finding = await check_server(scenario)
        assert not finding.is_ok and finding.detail.endswith("the sites use: server-1, server-2")

    simulate_scenario(execute_schedule)
