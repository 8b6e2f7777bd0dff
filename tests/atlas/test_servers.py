"""An atlas among more servers than hold it, and through a change of servers, on real processes."""

import shutil

import fedmatch
from fedmatch.deploy.servers import change_servers
from fedmatch.protocol.atlas import get_researcher_key
from fedmatch.protocol.placement import Placement
from fedmatch.site.storage.layout import load_layout
from tests.atlas.consortium import TIMEOUT_SECONDS, complete_atlas, kill_nodes, run_consortium
from tests.system.release_cluster import get_directory


def test_atlas_follows_its_servers(tmp_path):
    with run_consortium(tmp_path / "cluster", 2, 5) as cluster:
        client = fedmatch.Client(cluster.directory)
        client.submit_atlas("immune", "label")
        status = complete_atlas(client, "immune")
        holders = sorted(Placement(cluster.list_names("server")).get_holders(get_researcher_key(status.researcher)))
        kill_nodes(cluster, *(sites := cluster.list_names("site")))
        change_servers(cluster.directory, cluster.directory / "authority", removed=holders)
        kill_nodes(cluster, *holders)
        for layout in (load_layout(get_directory(cluster, site)) for site in sites):  # Only the copy has it now.
            shutil.rmtree(layout.data_directory / "atlases")
            shutil.rmtree(layout.mirror_directory / "atlases")
        cluster.start_processes(sites)
        assert fedmatch.Client(cluster.directory).wait_for_atlas("immune", timeout_seconds=TIMEOUT_SECONDS) == status
