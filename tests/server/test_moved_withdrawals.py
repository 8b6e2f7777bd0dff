"""Whether the servers are complete for a restored site's withdrawals after changes of servers that it missed."""

from functools import partial

import pytest

from fedmatch.deploy.backup import write_backup
from fedmatch.deploy.servers import change_servers
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.server.test_catch_up import call_until_available, kill_nodes, restore_node
from tests.system.commands import wait_until

SITES = list_site_names(2)


def replace_lost_servers(cluster, names):
    added = [cluster.start_new_server() for _ in names]
    for name in names:
        cluster.delete_server(cluster.nodes[name])
    call_until_available(lambda: change_servers(cluster.directory, cluster.directory / "authority", added, names))


@pytest.mark.parametrize("are_lost_together", [False, True])
def test_restored_site_needs_its_steward_only_after_the_loss_of_a_quorum(tmp_path, are_lost_together):
    with RecordedCluster(tmp_path, SITES, 3, 1) as cluster:
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        write_backup(cluster.nodes["rna-1"].directory, tmp_path / "site.zip")
        kill_nodes(cluster, "rna-1")
        restore_node(cluster, "rna-1", tmp_path / "site.zip")
        for names in [["server-1", "server-2"]] if are_lost_together else [["server-1"], ["server-2"]]:
            replace_lost_servers(cluster, names)
        cluster.nodes["rna-1"].start_process()
        run_id = call_until_available(lambda: cluster.client.submit_run(*SITES, accept_inconclusive=True)).run_id
        if are_lost_together:
            get_status = partial(cluster.client.get_status, run_id)  # It is refused until the site has connected.
            wait_until(lambda: "may have lost withdrawals" in (call_until_available(get_status).reason or ""))
        else:
            assert cluster.wait_for_end(run_id).state == "succeeded"
