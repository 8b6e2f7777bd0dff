from pathlib import Path

import pytest

from fedmatch.deploy import local
from fedmatch.errors import UnavailableError
from fedmatch.transport.config import NodeConfig


def test_timeout_reports_the_end_of_each_existing_log(tmp_path, monkeypatch, caplog):
    cluster = local.LocalCluster.create(tmp_path, ["north"], 1, 1, NodeConfig())
    names = "server-1", "north"
    for name in names:
        path = Path(cluster.processes[name].node_directory) / local.LOG_NAME
        path.write_text("".join(f"{name} entry {index}.\n" for index in range(100)))
    monkeypatch.setattr(local, "_READY_TIMEOUT_SECONDS", -1)
    monkeypatch.setattr(cluster, "_list_pending_nodes", lambda client: {"north"})
    with pytest.raises(UnavailableError, match=r"not ready .* north"):
        cluster.wait_until_ready()
    assert all(f"{name} entry 99." in caplog.text for name in names)
    assert "entry 0." not in caplog.text
