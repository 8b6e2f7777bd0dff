"""A cluster is ready only once its sites accept the steps of runs."""

import pytest

from fedmatch.deploy import local
from fedmatch.errors import UnavailableError
from tests.faults.cluster import RecordedCluster
from tests.faults.record import load_record
from tests.system.commands import run_command, wait_until


def are_all_nodes_connected(cluster, message_type):
    """An overview lists a site only after its `Withdrawals`, so only the record shows an earlier connection."""
    try:
        (overview,) = cluster.client.get_overviews()
    except UnavailableError:
        return False
    if message_type == "Withdrawals":
        events = (event for process in load_record(cluster.record_directory) for event in process.events)
        return overview.shards and any(event["event"] == "connect" and event["peer"] == "protein" for event in events)
    return overview.shards and any(site.is_connected and site.datasets for site in overview.sites)


@pytest.mark.parametrize("message_type", ["Pull", "Withdrawals"])
def test_site_that_is_catching_up_is_not_ready(tmp_path, monkeypatch, message_type):
    run_command("simulate", "--cells", 2000, "--output", tmp_path / "data")
    with RecordedCluster(tmp_path, ["protein"], 1, 1, launcher="gate") as cluster:
        cluster.prepare_site("protein", "protein", tmp_path / "data" / "protein.h5ad", donor_column="donor")

        with cluster.nodes["server-1"].hold_messages("request", message_type), monkeypatch.context() as patch:
            for node in cluster.nodes.values():
                node.start_process()
            wait_until(lambda: are_all_nodes_connected(cluster, message_type))
            patch.setattr(local, "_READY_TIMEOUT_SECONDS", 0)
            with pytest.raises(UnavailableError, match="protein"):
                cluster.local.wait_until_ready()
        cluster.local.wait_until_ready()
