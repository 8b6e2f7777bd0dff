import socket

import pytest

from fedmatch.deploy import ports
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import UnavailableError
from fedmatch.transport.config import NodeConfig, load_node_config


def test_port_of_a_server_that_does_not_listen_is_not_selected_again(tmp_path, monkeypatch):
    cluster = LocalCluster.create(tmp_path / "first", [], 1, 0, NodeConfig())
    port = load_node_config(get_node_directory(cluster.directory, "server-1")).listen_port
    monkeypatch.setattr(ports, "_PORTS", range(port, port + 1))
    for _ in range(2):  # Before the server's first start, and after it has stopped.
        with pytest.raises(UnavailableError, match="no port"):
            LocalCluster.create(tmp_path / "second", [], 1, 0, NodeConfig())
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((ports.HOST, port))
        with socket.create_server((ports.HOST, port)), socket.create_connection((ports.HOST, port)) as connection:
            assert connection.getpeername() == (ports.HOST, port)
