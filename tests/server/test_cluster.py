"""What researchers see when a disk or a shard hangs, a site is absent, or a policy does not list them.

The cluster has two servers and one shard, whose home is server-1.
"""

import shutil
from contextlib import contextmanager
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol.ownership import rank_servers
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.storage.files import write_file
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.system.commands import wait_until

SITES, SERVERS = ("protein-1", "rna-1"), ("server-1", "server-2")


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    options = {"launcher": "gated_process_faults", "round_deadline_seconds": 4.0}
    with RecordedCluster(tmp_path_factory.mktemp("server"), list_site_names(2), 2, 1, **options) as cluster:
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    yield shared_cluster
    shared_cluster.start_processes()


@pytest.fixture(scope="module")
def reference(shared_cluster):
    return shared_cluster.wait_for_end(shared_cluster.client.submit_run(*SITES).run_id)


@contextmanager
def inject_fault(node, kind, content=""):
    write_file(node.directory / kind, str(content).encode())
    try:
        yield
    finally:
        (node.directory / kind).unlink()


def freeze_volume(node):
    return inject_fault(node, "frozen-volume", node.data_directory)


def plan_run(cluster):
    return wait_until(
        lambda: rank_servers((p := cluster.client.plan_run(*SITES)).run_id, SERVERS)[0] == "server-1" and p
    )


def submit_run(cluster):
    return cluster.client.submit_plan(plan_run(cluster)).run_id


def wait_for_reason(cluster, run_id, state, text):
    def find_status():
        status = cluster.client.get_status(run_id)
        return status.state == state and text in (status.reason or "") and status

    return wait_until(find_status, 60)


def test_only_a_shards_home_server_reports_itself_as_its_home(cluster):
    def get_home_flags():
        return {item.server: [shard.is_home for shard in item.shards] for item in cluster.client.get_overviews()}

    wait_until(lambda: get_home_flags() == {"server-1": [True], "server-2": [False]}, 60)


def test_runs_and_the_shard_leave_a_server_whose_volume_is_frozen(cluster, reference):
    with freeze_volume(cluster.nodes["server-1"]):
        run_id = submit_run(cluster)
        assert cluster.wait_for_end(run_id).version == reference.version
        assert all(cluster.client.list_runs(1)[0].run_id == run_id for _ in range(8))
        with freeze_volume(cluster.nodes["server-2"]), pytest.raises(UnavailableError, match="disk of server server-2"):
            submit_run(cluster)
    wait_until(lambda: len(cluster.client.get_overviews()[0].shards) == 1)


def test_site_whose_volume_is_frozen_is_named_also_after_a_reconnect(cluster, reference):
    with freeze_volume(cluster.nodes["rna-1"]):
        run_id = submit_run(cluster)
        assert wait_for_reason(cluster, run_id, "paused", "disk of site rna-1").waiting_for == ("rna-1",)
        for server in SERVERS:
            cluster.nodes[server].kill_process()
            cluster.nodes[server].start_process()

        def read_reason():
            """The status is refused unless the restarted servers can still pull the site."""
            try:
                return cluster.client.get_status(run_id).reason or ""
            except UnavailableError as error:
                return str(error)

        wait_until(lambda: "disk of site rna-1" in read_reason())
    assert cluster.wait_for_end(run_id).version == reference.version


def test_hung_shard_is_named_in_the_status_and_in_the_list(cluster, reference):
    with inject_fault(cluster.nodes["shard-1"], "hung-solver", "sleep"):
        run_id = submit_run(cluster)
        wait_for_reason(cluster, run_id, "paused", "shard shard-1 has not finished a solve")
        assert all("shard-1" in cluster.client.list_runs(1)[0].reason for _ in range(8))
    assert cluster.wait_for_end(run_id).version == reference.version


def test_runs_without_a_shard_wait_and_say_what_for(cluster):
    cluster.nodes["shard-1"].kill_process()
    run_ids = [submit_run(cluster) for _ in range(5)]
    wait_for_reason(cluster, run_ids[0], "paused", "no shard is attached")
    listed = cluster.client.list_runs(1, include_unfinished=True)
    assert [status.run_id for status in listed] == run_ids[::-1]
    assert all(status.state != "running" and status.reason for status in listed)
    for run_id in run_ids:
        cluster.client.cancel_run(run_id)


def test_queued_run_names_the_site_that_it_waits_for_and_its_position(cluster):
    wait_until(lambda: all(status.is_terminal for status in cluster.client.list_runs()))
    with cluster.nodes["rna-1"].hold_messages("reply", "Step"):  # No run ends and frees its capacity.
        run_ids = [submit_run(cluster) for _ in range(20)]
        wait_for_reason(cluster, run_ids[-1], "queued", "waiting for capacity at site protein-1, at position")
    for run_id in run_ids:
        cluster.client.cancel_run(run_id)


def test_client_backs_off_while_a_site_is_absent(cluster):
    cluster.nodes["rna-1"].kill_process()
    run_id, client = submit_run(cluster), Client(cluster.directory)
    client._servers.post_request = Mock(wraps=client._servers.post_request)
    assert not client.wait_for_run(run_id, timeout_seconds=3).is_terminal
    assert client._servers.post_request.call_count <= 8 * len(SERVERS)
    client.cancel_run(run_id)


@pytest.mark.parametrize("absent_sites", [("rna-1",), SITES])
def test_cancellation_holds_and_shows_while_sites_are_down(cluster, absent_sites):
    cluster.nodes["rna-1"].kill_process()
    run_id = submit_run(cluster)
    wait_until(lambda: all([s.run_id for s in cluster.client.list_runs(1)] == [run_id] for _ in range(16)))
    for site in absent_sites:
        cluster.nodes[site].kill_process()
    if absent_sites == SITES:
        with pytest.raises(UnavailableError, match="site protein-1"):  # A server may still have a link, and store it.
            cluster.client.cancel_run(run_id)
        assert not cluster.client.get_status(run_id).is_terminal
        wait_until(lambda: not any(site.is_connected for view in cluster.client.get_overviews() for site in view.sites))
        with pytest.raises(UnavailableError, match="neither site protein-1 nor site rna-1"):
            cluster.client.cancel_run(run_id)
        cluster.nodes["protein-1"].start_process()
        wait_until(lambda: all(overview.sites[0].is_ready for overview in cluster.client.get_overviews()))
    assert cluster.client.cancel_run(run_id).state == "cancelled"
    assert all(cluster.client.list_runs(1)[0].state == "cancelled" for _ in range(8))
    cluster.start_processes()
    assert Client(cluster.directory).get_status(run_id).state == "cancelled"


def test_researcher_sees_only_what_the_policies_of_both_sites_list(cluster, reference, tmp_path):
    issue_node(cluster.directory / "authority", tmp_path, "colleague", "researcher")
    shutil.copy(cluster.directory / "node.toml", tmp_path)
    colleague, paths = Client(tmp_path), [cluster.nodes[site].directory / "policy.toml" for site in SITES]
    policy = load_policy(paths[0])

    def set_researchers(site_index, client, researchers, is_visible):
        write_policy(paths[site_index], replace(policy, dataset={"synthetic": {"researchers": researchers}}))
        wait_until(lambda: all(bool(o.sites[site_index].datasets) == is_visible for o in client.get_overviews()))

    def assert_run_is_hidden():
        assert colleague.list_runs(include_unfinished=True) == []
        for method in (colleague.get_status, colleague.get_record, colleague.resume_run):
            with pytest.raises(PolicyError, match="does not list colleague"):
                method(reference.run_id)
        with pytest.raises(PolicyError, match="does not list this researcher"):
            colleague.plan_run(*SITES)

    assert not [site for overview in colleague.get_overviews() for site in overview.sites if site.datasets]
    assert_run_is_hidden()
    set_researchers(0, colleague, ["colleague", "researcher"], is_visible=True)
    assert_run_is_hidden()
    set_researchers(1, colleague, ["colleague"], is_visible=True)
    assert colleague.get_record(reference.run_id).commits
    assert reference.run_id in {status.run_id for status in colleague.list_runs()}

    assert cluster.client.get_status(reference.run_id).state == reference.state
    with pytest.raises(PolicyError, match="site rna-1 does not list researcher"):
        cluster.client.get_record(reference.run_id)
    for path in paths:
        write_policy(path, policy)
