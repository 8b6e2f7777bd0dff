"""Nodes that return with an empty or restored disk, or that missed a write. The tests run in order."""

import itertools
import shutil

import anndata
import pytest
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import PolicyError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol.api import GetStatus, StatusReply
from fedmatch.protocol.spec import SIDES
from fedmatch.replication.client import IncompleteListError
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.governance.staleness import check_site_is_current
from fedmatch.site.state.identity import is_restored
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.records import read_site_record
from fedmatch.storage.continuity import write_ctime_marker
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.servers import ServerPool
from tests.faults.cluster import RecordedCluster
from tests.system.commands import run_command, wait_until

SERVERS = ("server-1", "server-2", "server-3")


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    directory = tmp_path_factory.mktemp("catch-up") / "sources"
    simulate_pair(directory, 4000, 1, "balanced", thread_count=1)
    return directory


@pytest.fixture(scope="module")
def shared_cluster(sources):
    with RecordedCluster(sources.parent, SIDES, len(SERVERS), 1, launcher="gate") as cluster:
        for side in SIDES:
            cluster.prepare_site(side, side, sources / f"{side}.h5ad", donor_column="donor")
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    shared_cluster.start_processes()
    shared_cluster.client = Client(shared_cluster.directory)
    return shared_cluster


def kill_nodes(cluster, *names):
    for name in names:
        cluster.nodes[name].kill_process()


def start_nodes(cluster, *names):
    for name in names:
        cluster.nodes[name].start_process()


def call_until_available(function):
    def call_function():
        try:
            return [function()]
        except UnavailableError:
            return None

    return wait_until(call_function)[0]


def wait_for_sites(cluster, servers, sites, blocked_site=None):
    """Wait until exactly `servers` and `sites` are connected, and all sites but `blocked_site` have caught up."""

    def list_links():
        overviews = call_until_available(Client(cluster.directory).get_overviews)
        return {
            overview.server: {s.name: s.is_ready or s.name == blocked_site for s in overview.sites if s.is_connected}
            for overview in overviews
        }

    wait_until(lambda: list_links() == {server: dict.fromkeys(sites, True) for server in servers})


def describe_catch_up(cluster, name):
    sites = (site for overview in cluster.client.get_overviews() for site in overview.sites)
    return "; ".join(site.catch_up_reason or "" for site in sites if site.name == name)


def restore_node(cluster, name, backup_path):
    shutil.rmtree(cluster.nodes[name].directory)
    restore_backup(backup_path, cluster.nodes[name].directory)


def complete_run(cluster):
    status = cluster.wait_for_end(cluster.client.submit_run(*SIDES).run_id)
    assert status.state == "succeeded", status
    return status


def test_only_older_runs_wait_if_both_sites_restart_with_one_server_down(cluster):
    complete_run(cluster)
    run_count = len(cluster.client.list_runs())
    old_plan = cluster.client.plan_run(*SIDES)
    kill_nodes(cluster, "server-1", "rna")
    start_nodes(cluster, "rna")
    wait_for_sites(cluster, SERVERS[1:], SIDES)
    complete_run(cluster)
    kill_nodes(cluster, "protein")
    start_nodes(cluster, "protein")
    wait_for_sites(cluster, SERVERS[1:], SIDES)
    complete_run(cluster)
    run_id = cluster.client.submit_plan(old_plan, is_new=True).run_id
    with pytest.raises(UnavailableError, match=r"rna has not caught up with server-1.*change-servers"):
        cluster.client.get_status(run_id)
    cluster.start_processes()
    assert cluster.wait_for_end(run_id).state == "succeeded"
    kill_nodes(cluster, "server-1", "server-2")
    complete_run(cluster)
    assert len(cluster.client.list_runs()) == run_count + 4


def test_cancellation_is_confirmed_only_if_no_server_can_complete_the_run(cluster):
    kill_nodes(cluster, "rna")
    run_id = cluster.client.submit_run(*SIDES).run_id
    wait_until(lambda: any(event["run"] == run_id for event in cluster.read_events("server-3", "store-request")))
    kill_nodes(cluster, "server-3")
    output = run_command("run", "cancel", run_id, "--cluster", cluster.directory, expected_code=3)
    assert "not confirmed" in output.stderr
    start_nodes(cluster, "server-3")
    wait_for_sites(cluster, SERVERS, ["protein"])
    assert call_until_available(lambda: cluster.client.cancel_run(run_id)).state == "cancelled"
    kill_nodes(cluster, *SERVERS)
    for server in SERVERS:
        shutil.rmtree(cluster.nodes[server].data_directory)
    cluster.start_processes()
    cluster.client = Client(cluster.directory)
    assert call_until_available(lambda: cluster.client.get_status(run_id)).state == "cancelled"


def test_submit_with_one_site_needs_all_servers(cluster):
    plan = cluster.client.plan_run(*SIDES)
    kill_nodes(cluster, "rna", "server-2")
    with pytest.raises(UnavailableError, match="not confirmed"):
        cluster.client.submit_plan(plan)
    start_nodes(cluster, "server-2")
    wait_for_sites(cluster, SERVERS, ["protein"])
    assert call_until_available(lambda: cluster.client.submit_plan(plan)).waiting_for == ("rna",)
    assert cluster.client.cancel_run(plan.run_id).is_cancel_requested
    assert cluster.client.list_runs(1)[0].run_id == plan.run_id


@pytest.mark.parametrize("absent_sites", [("rna",), ("protein",)])
def test_cancel_reply_has_the_committed_rounds(cluster, absent_sites):
    with (  # Both hold it, so that no killed site has acknowledged the round.
        cluster.nodes["protein"].hold_messages("request", "Accept", 2) as list_protein_runs,
        cluster.nodes["rna"].hold_messages("request", "Accept", 2) as list_rna_runs,
    ):
        run_ids = [cluster.client.submit_run(*SIDES).run_id for _ in SERVERS]
        wait_until(lambda: set(list_protein_runs()) & set(list_rna_runs()) >= set(run_ids))
        kill_nodes(cluster, *absent_sites)
    wait_for_sites(cluster, SERVERS, set(SIDES) - set(absent_sites))
    assert [cluster.client.cancel_run(run_id).rounds for run_id in run_ids] == [2, 2, 2]


def test_emptied_server_shortens_no_list(cluster):
    complete_run(cluster)
    expected = [status.run_id for status in cluster.client.list_runs()]
    kill_nodes(cluster, "server-3", "rna")
    shutil.rmtree(cluster.nodes["server-3"].data_directory)
    start_nodes(cluster, "server-3")
    wait_for_sites(cluster, SERVERS, ["protein"])
    assert all([s.run_id for s in Client(cluster.directory).list_runs()] == expected for _ in range(15))

    kill_nodes(cluster, "server-3", "protein")  # No site can now refill server-3 before the query.
    shutil.rmtree(cluster.nodes["server-3"].data_directory)
    start_nodes(cluster, "server-3")
    wait_for_sites(cluster, SERVERS, [])
    for _ in range(15):
        with pytest.raises(IncompleteListError) as refusal:
            Client(cluster.directory).list_runs()
        assert [status.run_id for status in refusal.value.statuses] == expected
    kill_nodes(cluster, "server-1", "server-2")
    with pytest.raises(UnavailableError, match="have not reported their runs: protein, rna"):
        cluster.client.list_runs()


def test_servers_that_the_sites_do_not_reach_give_no_stale_answer(cluster):
    removed_id, others = complete_run(cluster).run_id, ("server-1", "server-3")
    with cluster.network.block_directions([(site, server) for site in SIDES for server in others]):
        wait_until(lambda: sum(s.is_connected for o in cluster.client.get_overviews() for s in o.sites) == 2)
        cluster.client.remove_run(removed_id)
        run_id = cluster.client.submit_run(*SIDES).run_id
        kill_nodes(cluster, "server-2")
        with pytest.raises(UnavailableError, match="may be incomplete"):
            cluster.client.list_runs()
        with pytest.raises(UnavailableError, match="protein, rna, server-2"):
            cluster.client.get_record(cluster.client.expand_run_id(removed_id[:8]))
        start_nodes(cluster, "server-2")
        assert call_until_available(cluster.client.list_runs)[0].run_id == run_id
    cluster.wait_for_end(run_id)


def test_restored_server_hides_no_removal(cluster, tmp_path):
    run_ids, removed_id = [complete_run(cluster).run_id for _ in SERVERS], complete_run(cluster).run_id
    write_backup(cluster.nodes["server-3"].directory, tmp_path / "server.zip")
    run_command("site", "remove-run", *run_ids, "--directory", cluster.nodes["rna"].directory)
    cluster.client.remove_run(removed_id)
    kill_nodes(cluster, "server-3")
    wait_until(lambda: all(cluster.client.get_status(run_id).notice for run_id in run_ids))
    wait_until(lambda: cluster.client.list_runs(1)[0].run_id != removed_id)
    kill_nodes(cluster, "rna")
    restore_node(cluster, "server-3", tmp_path / "server.zip")
    start_nodes(cluster, "server-3")
    wait_for_sites(cluster, SERVERS, ["protein"])
    client = Client(cluster.directory)
    assert all(client.get_status(run_id).notice and client.get_record(run_id).notices for run_id in run_ids)
    assert [status.run_id for status in client.list_runs(3) if status.notice] == run_ids[::-1]

    kill_nodes(cluster, "server-3", "protein")  # No site can now refill server-3 before the query.
    restore_node(cluster, "server-3", tmp_path / "server.zip")
    start_nodes(cluster, "server-3")
    wait_for_sites(cluster, SERVERS, [])
    client = Client(cluster.directory)
    for method, run_id in itertools.product((client.get_status, client.get_record), run_ids):
        with pytest.raises(UnavailableError, match="server-3 has not caught up with protein, rna"):
            method(run_id)
    with pytest.raises(IncompleteListError) as refusal:
        client.list_runs(3)
    assert [status.run_id for status in refusal.value.statuses if status.notice] == run_ids[::-1]
    kill_nodes(cluster, "server-1", "server-2")
    with pytest.raises(UnavailableError, match="have not caught up: protein, rna"):
        client.get_status(run_ids[0])


def test_server_that_a_site_does_not_reach_applies_no_old_catalog(cluster, tmp_path):
    issue_node(cluster.directory / "authority", tmp_path, "colleague", "researcher")
    shutil.copy(cluster.directory / "node.toml", tmp_path)
    run_id, paths = complete_run(cluster).run_id, [cluster.nodes[side].directory / "policy.toml" for side in SIDES]
    policy = load_policy(paths[0])

    def count_listing_servers():
        overviews = Client(tmp_path).get_overviews()
        return sum(all(site.is_connected and site.datasets for site in overview.sites) for overview in overviews)

    for path in paths:
        write_policy(path, replace(policy, researchers=("*",)))
    wait_until(lambda: count_listing_servers() == 3)
    assert Client(tmp_path).list_runs(1)[0].run_id == run_id
    with cluster.network.block_directions([("rna", "server-3")]):
        write_policy(paths[1], policy)
        wait_until(lambda: count_listing_servers() == 0)
        assert Client(tmp_path).list_runs() == []
        for _ in range(12):
            with pytest.raises(PolicyError):
                Client(tmp_path).plan_run(*SIDES)


def test_restored_site_stays_restored_until_it_has_pulled_every_server(cluster, tmp_path):
    run_id, layout = complete_run(cluster).run_id, load_layout(cluster.nodes["protein"].directory)
    write_backup(layout.directory, tmp_path / "site.zip")
    kill_nodes(cluster, "protein", "server-1")
    restore_node(cluster, "protein", tmp_path / "site.zip")
    start_nodes(cluster, "protein")
    wait_for_sites(cluster, SERVERS[1:], SIDES)
    complete_run(cluster)
    assert load_result(layout.directory, run_id).n_obs
    check_site_is_current(layout)
    kill_nodes(cluster, "rna")
    with pytest.raises(UnavailableError, match="restored"):
        load_result(layout.directory, run_id)
    cluster.start_processes()
    assert load_result(layout.directory, run_id).n_obs
    wait_until(lambda: not is_restored(layout))


def test_steward_lets_a_restored_site_send_with_one_server(cluster, tmp_path):
    directory = cluster.nodes["protein"].directory
    write_backup(directory, tmp_path / "site.zip")
    plan = cluster.client.plan_run(*SIDES)
    kill_nodes(cluster, "protein", "server-1", "server-2")
    restore_node(cluster, "protein", tmp_path / "site.zip")
    start_nodes(cluster, "protein")
    wait_for_sites(cluster, ["server-3"], SIDES, blocked_site="protein")
    run_id = cluster.client.submit_plan(plan, is_new=True).run_id
    wait_until(lambda: "not caught up with server-1 or server-2" in describe_catch_up(cluster, "protein"))
    run_command("site", "confirm-withdrawals", "--directory", directory, "--yes")
    wait_until(lambda: read_site_record(load_layout(directory), run_id).has_result)
    with pytest.raises(UnavailableError, match="protein has not caught up with server-1, server-2"):
        cluster.client.get_status(run_id)
    cluster.start_processes()
    assert cluster.wait_for_end(run_id).state == "succeeded"


def test_restored_site_needs_its_steward_if_two_servers_were_replaced_too(cluster, tmp_path):
    complete_run(cluster)
    kill_nodes(cluster, "protein")
    cluster.start_processes()
    complete_run(cluster)  # The site now has a cursor for each server.
    for name in ("protein", "server-1"):
        write_backup(cluster.nodes[name].directory, tmp_path / name)
    kill_nodes(cluster, "protein", "server-1", "server-2")
    for name in ("protein", "server-1"):
        restore_node(cluster, name, tmp_path / name)
    shutil.rmtree(cluster.nodes["server-2"].data_directory)
    start_nodes(cluster, "protein", "server-1", "server-2")
    wait_for_sites(cluster, SERVERS, SIDES, blocked_site="protein")
    run_id = cluster.client.submit_run(*SIDES).run_id
    wait_until(lambda: "may have lost withdrawals" in (cluster.client.get_status(run_id).reason or ""))
    run_command("site", "confirm-withdrawals", "--directory", cluster.nodes["protein"].directory, "--yes")
    assert cluster.wait_for_end(run_id).state == "succeeded"


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a restarted server cannot rule out a snapshot")
def test_restored_site_needs_no_steward_if_two_servers_only_restarted(cluster, tmp_path):
    directory = cluster.nodes["protein"].directory
    write_backup(directory, tmp_path / "site.zip")
    kill_nodes(cluster, "protein", "server-1", "server-2")
    restore_node(cluster, "protein", tmp_path / "site.zip")
    start_nodes(cluster, "protein", "server-1", "server-2")
    wait_for_sites(cluster, SERVERS, SIDES, blocked_site="protein")
    run_id = cluster.client.submit_run(*SIDES).run_id

    def get_terminal_or_blocked_status():
        status = cluster.client.get_status(run_id)
        return status if status.is_terminal or "may have lost withdrawals" in (status.reason or "") else None

    status = wait_until(get_terminal_or_blocked_status)
    if not status.is_terminal:  # The later tests need this site.
        run_command("site", "confirm-withdrawals", "--directory", directory, "--yes")
    assert cluster.wait_for_end(run_id).state == "succeeded"
    if not status.is_terminal:
        pytest.fail(status.reason)


def test_restored_servers_that_have_caught_up_are_complete_for_withdrawals(cluster, tmp_path):
    complete_run(cluster)
    for name in ("protein", *SERVERS):
        write_backup(cluster.nodes[name].directory, tmp_path / name)
    kill_nodes(cluster, *SERVERS)
    for name in SERVERS:
        restore_node(cluster, name, tmp_path / name)
    cluster.start_processes()
    complete_run(cluster)
    kill_nodes(cluster, "protein")
    restore_node(cluster, "protein", tmp_path / "protein")
    cluster.start_processes()
    complete_run(cluster)


def test_restored_site_sends_nothing_of_a_donor_whose_withdrawal_its_only_server_missed(cluster, sources, tmp_path):
    directory = cluster.nodes["protein"].directory
    donor = anndata.read_h5ad(sources / "protein.h5ad").obs["donor"].iloc[0]
    write_backup(directory, tmp_path / "site.zip")
    plan = cluster.client.plan_run(*SIDES)
    kill_nodes(cluster, "protein")
    with cluster.network.block_directions([("protein", "server-3")]):
        output = run_command(
            "site", "withdraw", "--directory", directory, "--dataset", "cells", "--donor", donor, "--publish"
        )
    assert "too few servers" not in output.stderr
    restore_node(cluster, "protein", tmp_path / "site.zip")
    write_ctime_marker(cluster.nodes["protein"].data_directory)  # As after the rollback of a snapshot.
    kill_nodes(cluster, "server-1", "server-2")  # The shard moves to server-3.
    start_nodes(cluster, "protein")
    wait_for_sites(cluster, ["server-3"], SIDES, blocked_site="protein")
    cluster.client.submit_plan(plan, is_new=True)

    def get_view_of_server_3():
        return ServerPool(cluster.directory).post_request("server-3", GetStatus(plan.run_id), StatusReply)

    status = wait_until(lambda: (view := get_view_of_server_3()).state != "queued" and view)
    assert (status.state, "has not caught up" in status.reason) == ("paused", True)
    shutil.rmtree(cluster.nodes["server-2"].data_directory)  # Its node directory has the withdrawal too.
    shutil.rmtree(cluster.nodes["server-1"].data_directory)
    shutil.rmtree(cluster.nodes["server-1"].directory / "withdrawals")
    start_nodes(cluster, "server-1", "server-2")
    status = cluster.wait_for_end(plan.run_id)
    assert (status.state, "withdrawn" in status.reason) == ("failed", True)
    assert not [entry for entry in read_audit_entries(load_layout(directory)) if entry.run_id == plan.run_id]
