import itertools

import pytest

from fedmatch.protocol.quorum import is_read_quorum, is_write_quorum


@pytest.mark.parametrize("sites", [(), ("protein", "rna")])
@pytest.mark.parametrize("server_count", [1, 2, 3])
def test_every_read_quorum_intersects_every_write_quorum(sites, server_count):
    servers = [f"server-{index}" for index in range(server_count)]
    subsets = [set(nodes) for count in range(6) for nodes in itertools.combinations([*sites, *servers], count)]
    writes = [nodes for nodes in subsets if is_write_quorum(nodes, sites, [servers])]
    reads = [nodes for nodes in subsets if is_read_quorum(nodes, sites, [servers])]
    assert all(write & read for write in writes for read in reads)
    assert {*sites, *servers[:2]} in writes
    assert {*sites, *servers[: max(server_count - 1 - len(sites), 1)]} in reads
