"""What the steward's commands conclude from the servers' replies."""

from types import SimpleNamespace

import msgspec
import pytest

from fedmatch.errors import InputError, UnavailableError
from fedmatch.pki.signatures import sign_message
from fedmatch.protocol.api import GetRecord, RecordCopy
from fedmatch.protocol.messages import Withdrawals
from fedmatch.protocol.placement import Placement
from fedmatch.protocol.records import Signed, SiteNotice
from fedmatch.protocol.restrictions import Generation, WithdrawalKey
from fedmatch.site.governance.confirmation import confirm_removals
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.storage.generations import compute_subject, create_generation
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.storage.continuity import invalidate_ctime_marker, write_ctime_marker
from fedmatch.transport.servers import ServerPool
from tests.archives.archive import extract_archive
from tests.site.governance.exports import check_result_is_current


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    """A site whose only server answers with `cluster.create_reply(pool, request)`, or not at all if that is None."""
    archive = extract_archive(tmp_path, "0.3.0")
    cluster = SimpleNamespace(
        layout=load_layout(archive.get_node_directory("rna")), run_id=archive.run_ids["succeeded"]
    )

    def broadcast_request(pool, servers, request, *_):
        reply = cluster.create_reply(pool, request)
        return {} if reply is None else dict.fromkeys(servers, reply), {}

    def initialize_pool(pool, _):
        pool.members, pool._failure_times = SimpleNamespace(placement=Placement(["server-1"]), addresses={}), {}

    monkeypatch.setattr(ServerPool, "__init__", initialize_pool)
    monkeypatch.setattr(ServerPool, "broadcast_request", broadcast_request)
    return cluster


def test_snapshot_asks_again_after_it_has_learned_of_other_servers(cluster):
    placement = Placement(["server-2"])

    def create_reply(pool, _):
        is_current, pool.members.placement = pool.members.placement is placement, placement
        return Withdrawals(frozenset([WithdrawalKey("a" * 64, "b" * 64)])) if is_current else None

    cluster.create_reply = create_reply
    with pytest.raises(UnavailableError, match="lacks a withdrawal"):
        check_site_is_current(cluster.layout)


@pytest.mark.parametrize(("kind", "error_type"), [("removed", InputError), ("withdrawn", UnavailableError)])
def test_snapshot_obeys_its_own_notice_in_the_servers_record(cluster, kind, error_type):
    record = read_site_record(cluster.layout, cluster.run_id)

    def create_reply(_, request):
        return {Withdrawals: request, GetRecord: RecordCopy(**msgspec.structs.asdict(record))}.get(type(request))

    cluster.create_reply = create_reply
    check_result_is_current(cluster.layout, cluster.run_id)
    body = msgspec.msgpack.encode(SiteNotice(cluster.run_id, "rna", kind, "b" * 64))
    record = record.add_notice(Signed(body, *sign_message(cluster.layout.directory, body)))
    with pytest.raises(error_type, match=r"has been removed|lacks a withdrawal"):
        check_result_is_current(cluster.layout, cluster.run_id)


def test_server_that_ignores_a_removal_does_not_confirm_it(cluster):
    cluster.create_reply = lambda _, request: request
    confirm_removals(cluster.layout, [cluster.run_id], may_publish=True)
    cluster.create_reply = lambda _, request: Withdrawals(request.keys)
    with pytest.raises(UnavailableError, match="too few servers"):
        confirm_removals(cluster.layout, [cluster.run_id], may_publish=True)


def test_restored_copy_sends_no_removal(cluster):
    invalidate_ctime_marker(cluster.layout.directory)
    cluster.create_reply = lambda *_: pytest.fail("the removal was sent")
    with pytest.raises(UnavailableError, match="restored or copied"):
        confirm_removals(cluster.layout, [cluster.run_id], may_publish=True)


def test_confirmed_copy_sends_no_removal_while_the_servers_know_no_directory(cluster):
    for directory in (cluster.layout.directory, cluster.layout.data_directory):
        write_ctime_marker(directory)
    cluster.create_reply = lambda _, request: pytest.fail("the removal was sent") if request.restrictions else request
    with pytest.raises(UnavailableError, match="restored or copied"):
        confirm_removals(cluster.layout, [cluster.run_id], may_publish=True)


def test_stopped_directory_sends_no_removal_unless_it_may_publish(cluster):
    cluster.create_reply = lambda _, request: pytest.fail("the removal was sent") if request.restrictions else request
    with pytest.raises(UnavailableError, match="--publish"):
        confirm_removals(cluster.layout, [cluster.run_id])


def test_preparation_learns_the_generations_at_the_servers(cluster):
    generation = Generation(compute_subject("cells"), 2**62)
    cluster.create_reply = lambda *_: Withdrawals(restrictions=frozenset([generation]))
    assert create_generation(cluster.layout, "cells") < generation.number
    check_site_is_current(cluster.layout)
    assert create_generation(cluster.layout, "cells") == generation.number + 1
