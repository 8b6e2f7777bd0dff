"""Whether an upgraded server fails a run of the previous algorithm version."""

from functools import partial
from types import SimpleNamespace

import pytest

from fedmatch.protocol.messages import NODE_VERSION, NodeVersion
from fedmatch.protocol.placement import Placement
from fedmatch.server.sites import SiteRegistry

OLD_VERSION = NodeVersion(NODE_VERSION.protocol - 1, NODE_VERSION.algorithm - 1)


@pytest.mark.parametrize(
    ("rna_version", "server_count", "is_waiting"),
    [(OLD_VERSION, 3, True), (OLD_VERSION, 5, True), (OLD_VERSION, 1, False), (NODE_VERSION, 3, False)],
)
def test_old_run_waits_while_an_old_server_could_complete_it(rna_version, server_count, is_waiting):
    statuses = {"protein": SimpleNamespace(version=OLD_VERSION), "rna": SimpleNamespace(version=rna_version)}
    members = SimpleNamespace(placement=Placement(f"server-{index}" for index in range(server_count)))
    registry = SimpleNamespace(get_status=statuses.get, _members=members, _server="server-0")
    registry._describe_upgrade = partial(SiteRegistry._describe_upgrade, registry)
    request = SimpleNamespace(sites=tuple(statuses), spec=SimpleNamespace(algorithm_version=OLD_VERSION.algorithm))
    assert bool(SiteRegistry.list_upgrades(registry, SimpleNamespace(run_id="0" * 24, request=request))) == is_waiting
