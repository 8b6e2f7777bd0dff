"""An atlas among more servers than hold it, and through a change of servers, on real processes."""

import fedmatch
from fedmatch.deploy.servers import change_servers
from fedmatch.protocol.atlas import get_researcher_key
from fedmatch.protocol.placement import Placement
from tests.atlas.consortium import complete_atlas, kill_nodes, run_consortium


def test_atlas_follows_its_servers(tmp_path):
    with run_consortium(tmp_path / "cluster", 2, 5) as cluster:
        client = fedmatch.Client(cluster.directory)
        client.submit_atlas("immune", "label")
        status = complete_atlas(client, "immune")
        holders = sorted(Placement(cluster.list_names("server")).get_holders(get_researcher_key(status.researcher)))
        change_servers(cluster.directory, cluster.directory / "authority", removed=holders)
        kill_nodes(cluster, *holders, *cluster.list_names("site"))
        assert fedmatch.Client(cluster.directory).list_atlases() == [status]
