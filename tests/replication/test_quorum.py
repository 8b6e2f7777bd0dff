import itertools

import pytest

from fedmatch.protocol.messages import Level
from fedmatch.replication.quorum import (
    PullHistory,
    has_majority,
    intersects_majorities,
    is_read_quorum,
    is_report_quorum,
    is_status_quorum,
    is_write_quorum,
)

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


def is_informed(node, level, holders, lost_nodes):
    """Return whether `node` has what `holders` had, although `lost_nodes` have since restarted without it."""
    peers = [name for name in holders if (name in SITES) != (node in SITES)]
    has_regained = level > 0 and any(is_informed(peer, level - 1, holders, lost_nodes) for peer in peers)
    return node in holders and (node not in lost_nodes or has_regained)


@pytest.mark.parametrize("server_count", [1, 2, 3, 4])
def test_every_status_quorum_knows_what_a_quorum_has_held_while_one_copy_remains(server_count):
    servers = {f"server-{index}" for index in range(server_count)}
    subsets = list_subsets(names := [*SITES, *servers])
    reports = [nodes for nodes in subsets if is_report_quorum(nodes, SITES, servers)]
    assert all(nodes in reports for nodes in subsets if is_write_quorum(nodes, SITES, [servers]))
    smallest = [nodes for nodes in reports if not any(other < nodes for other in reports)]
    losses = [(nodes, nodes - {kept}) for nodes in smallest for kept in nodes]
    for values in itertools.product([None, *Level], repeat=len(names)):
        levels = {name: level for name, level in zip(names, values, strict=True) if level is not None}
        if is_status_quorum(levels, SITES, servers):
            assert is_read_quorum(levels, SITES, servers)
            assert all(any(is_informed(*item, *loss) for item in levels.items()) for loss in losses), levels
    assert is_status_quorum(dict.fromkeys(["rna", *sorted(servers)[server_count // 3 :]], 2), SITES, servers)


def test_level_2_needs_one_process_of_the_peer_at_level_1():
    history, levels = PullHistory(), []
    for pulled_sites in (["protein"], ["rna"], SITES, []):
        history.add_pull("server", frozenset(pulled_sites))
        levels.append(history.get_level(["server"], SITES))
    assert levels == [1, 1, 2, 2]
    assert history.get_level(["server", "other"], SITES) == 0
