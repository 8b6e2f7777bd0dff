import itertools

import pytest

from fedmatch.protocol.messages import Cursor, Page
from fedmatch.protocol.quorum import PullHistory, has_majority, intersects_majorities, is_read_quorum, is_write_quorum

SITES = ("protein", "rna")


def list_subsets(nodes):
    return [set(subset) for count in range(len(nodes) + 1) for subset in itertools.combinations(nodes, count)]


@pytest.mark.parametrize("server_count", [1, 2, 3])
def test_every_read_quorum_intersects_every_write_quorum(server_count):
    servers = {f"server-{index}" for index in range(server_count)}
    subsets = list_subsets([*SITES, *servers])
    writes = [nodes for nodes in subsets if is_write_quorum(nodes, SITES, [servers])]
    reads = [nodes for nodes in subsets if is_read_quorum(dict.fromkeys(nodes, 2), SITES, servers)]
    assert all(write & read for write in writes for read in reads)
    assert {*SITES, "server-0"} in writes and {"rna", *servers} in writes and servers not in writes
    assert {"rna", "server-0"} in reads
    assert not is_read_quorum(dict.fromkeys([*SITES, *servers], 0), SITES, servers)
    majorities = [nodes for nodes in list_subsets(servers) if has_majority(nodes, servers)]
    for nodes in list_subsets(servers):
        assert intersects_majorities(nodes, servers) == all(nodes & majority for majority in majorities)


def test_level_2_needs_one_process_of_the_peer_at_level_1():
    history, levels = PullHistory(), []
    for pulled_sites in (["protein"], ["rna"], SITES, []):
        history.add_pull("server", Page((), Cursor(), is_last=True, pulled_peers=frozenset(pulled_sites)))
        levels.append(history.get_level(["server"], SITES))
    assert levels == [1, 1, 2, 2]
    assert history.get_level(["server", "other"], SITES) == 0
