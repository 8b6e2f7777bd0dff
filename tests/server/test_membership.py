"""More servers than a record has copies, and changes of servers. The tests share a cluster and run in order."""

import shutil
import sqlite3
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest
from msgspec.structs import replace

from fedmatch.client import Client
from fedmatch.deploy import servers
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import InputError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.placement import Placement
from fedmatch.replication.ledger import LEDGER_FILE_NAME
from fedmatch.transport.config import NodeConfig
from fedmatch.transport.servers import ServerPool
from tests.faults.gate import hold_messages
from tests.server.test_catch_up import call_until_available
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.gated_node import restart_with_gate

SITES = ("protein-1", "rna-1")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    sites = describe_sites([4000, 4000], seed=1)
    cluster = LocalCluster.create(tmp_path_factory.mktemp("membership"), list(sites), 3, 1, NodeConfig(thread_count=1))
    prepare_sites(cluster, sites, 4000)
    start_cluster(cluster)
    yield cluster
    cluster.stop_processes()


@pytest.fixture(scope="module", autouse=True)
def first_researcher_directory(cluster, tmp_path_factory):
    """A copy of the researcher's files from before any change."""
    directory = tmp_path_factory.mktemp("researcher")
    for path in (*cluster.directory.glob("*.pem"), cluster.directory / "node.toml"):
        shutil.copy(path, directory)
    return directory


def list_members(cluster):
    return [entry.name for entry in servers.list_servers(cluster.directory)]


def read_run_ids(cluster, server):
    with closing(sqlite3.connect(Path(cluster.processes[server].data_directory, LEDGER_FILE_NAME))) as database:
        return {run_id for (run_id,) in database.execute("SELECT run_id FROM runs WHERE is_settled")}


def list_missing_copies(cluster, run_ids):
    placement = Placement(list_members(cluster))
    stored = {server: read_run_ids(cluster, server) for server in placement.servers}
    return [(run_id, s) for run_id in run_ids for s in placement.get_holders(run_id) if run_id not in stored[s]]


def list_states(directory):
    """After a change of servers, a list is refused until the servers have pulled the sites again."""
    return {status.run_id: status.state for status in call_until_available(lambda: Client(directory).list_runs(1000))}


def start_server(cluster, name):
    address = cluster.create_server(name)
    cluster.start_processes([name])
    wait_until(lambda: "listening" in Path(cluster.processes[name].node_directory, "service.log").read_text())
    return address


def change_servers(cluster, added=(), removed=()):
    return servers.change_servers(cluster.directory, cluster.directory / "authority", added, removed)


def complete_run(client):
    return client.wait_for_run(client.submit_run(*SITES, sample_size=500).run_id, timeout_seconds=120)


@contextmanager
def submit_runs_continuously(cluster):
    """No request of the two clients may fail, and all runs must succeed with one version."""
    is_stopped, statuses = threading.Event(), []

    def complete_runs(client):
        while not is_stopped.is_set():
            statuses.append(complete_run(client))
        statuses.append(complete_run(client))

    with ThreadPoolExecutor() as executor:
        workers = [executor.submit(complete_runs, Client(cluster.directory)) for _ in range(2)]
        try:
            yield
        finally:
            is_stopped.set()
    for worker in workers:
        worker.result()
    assert {(status.state, status.version) for status in statuses} == {("succeeded", statuses[0].version)}


def count_owners_of_a_burst(cluster):
    """Return how many of 40 simultaneous runs, each from its own client, each server owns."""
    clients = [Client(cluster.directory) for _ in range(40)]
    plans = [client.plan_run(*SITES) for client in clients]
    site_directory = restart_with_gate(cluster, "rna-1")
    complete_run(clients[0])  # The sites have then seen that the shard serves all three servers.
    # The balancer counts unfinished runs, so none may end during the burst.
    with hold_messages(site_directory, "reply", "Step", 0), ThreadPoolExecutor(len(clients)) as executor:
        statuses = list(executor.map(Client.submit_plan, clients, plans))
    for plan in plans:
        clients[0].cancel_run(plan.run_id)
    wait_until(lambda: all(status.is_terminal for status in clients[0].list_runs(1000)))
    return Counter(status.server for status in statuses)


def test_three_servers_share_a_burst_of_independent_clients(cluster):
    counts = count_owners_of_a_burst(cluster)
    assert len(counts) == 3
    assert max(counts.values()) <= 16


def test_servers_join_while_runs_go_on(cluster):
    processes = {name: cluster.find_process(name) for name in cluster.processes}
    with submit_runs_continuously(cluster):
        options = [f"--add={name}={start_server(cluster, name).url}" for name in ("server-4", "server-5", "server-6")]
        run_command("cluster", "change-servers", "--cluster", cluster.directory, *options)
    entries = run_json_command("cluster", "servers", "--cluster", cluster.directory)
    assert [(entry["state"], entry["is_reachable"]) for entry in entries] == [("member", True)] * 6
    assert all(cluster.find_process(name) == process for name, process in processes.items())
    wait_until(lambda: not list_missing_copies(cluster, list_states(cluster.directory)))


def test_run_reaches_only_its_three_servers_and_one_shard_serves_them_all(cluster):
    client, placement = Client(cluster.directory), Placement(list_members(cluster))
    wait_until(lambda: all(overview.shards for overview in client.get_overviews()))
    run_ids = [complete_run(client).run_id for _ in range(4)]
    wait_until(lambda: not list_missing_copies(cluster, run_ids))
    for run_id in run_ids:
        assert {s for s in placement.servers if run_id in read_run_ids(cluster, s)} == placement.get_holders(run_id)
        assert client.expand_run_id(run_id[:8]) == run_id
    assert [status.run_id for status in client.list_runs(4)] == run_ids[::-1]


def test_no_new_run_gets_three_servers_that_are_down(cluster):
    client, placement = Client(cluster.directory), Placement(list_members(cluster))
    cluster.stop_processes(stopped := ["server-3", "server-4", "server-5", "server-6"])
    assert all(placement.get_holders(client.plan_run(*SITES).run_id).difference(stopped) for _ in range(40))
    assert complete_run(client).state == "succeeded"
    start_cluster(cluster)


def test_server_refuses_a_list_that_the_authority_has_not_signed(cluster):
    pool = ServerPool(cluster.directory)
    altered = replace(pool.members.membership, version=pool.members.membership.version + 1)
    with pytest.raises(InputError, match="not signed"):
        pool.post_request("server-1", altered, api.MembershipView, path=api.MEMBERSHIP_PATH)


def test_dead_server_is_removed_while_runs_go_on(cluster):
    cluster.stop_processes(["server-1"])
    with pytest.raises(UnavailableError, match="start, upgrade or remove server-1"):
        change_servers(cluster, removed=["server-2"])
    with submit_runs_continuously(cluster):
        assert change_servers(cluster, removed=["server-1"]).lost_servers == ("server-1",)
    wait_until(lambda: not list_missing_copies(cluster, list_states(cluster.directory)))


def test_runs_go_on_during_an_interrupted_change_and_a_repetition_completes_it(cluster, monkeypatch):
    def interrupt_copy(*_):
        raise UnavailableError("interrupted")

    with monkeypatch.context() as patch, submit_runs_continuously(cluster):
        patch.setattr(servers, "_copy_records", interrupt_copy)
        with pytest.raises(UnavailableError, match="incomplete"):
            change_servers(cluster, removed=["server-2"])
    assert {e.name: e.state for e in servers.list_servers(cluster.directory)}["server-2"] == "leaving"
    change_servers(cluster)
    cluster.stop_processes(["server-2"])
    assert "server-2" not in list_members(cluster)
    wait_until(lambda: not list_missing_copies(cluster, list_states(cluster.directory)))


def test_client_with_the_first_configuration_finds_every_run(cluster, first_researcher_directory):
    assert list_states(first_researcher_directory) == list_states(cluster.directory)


def test_records_and_cancellations_move_to_a_new_server_while_the_sites_are_down(cluster):
    client = Client(cluster.directory)
    cluster.wait_until_ready()  # Without the sites, a list needs every server to have pulled them since the change.
    cluster.stop_processes(["rna-1"])
    first_id, second_id = (client.submit_run(*SITES).run_id for _ in range(2))
    wait_until(lambda: {client.cancel_run(run_id).state for run_id in (first_id, second_id)} == {"cancelled"})
    cluster.stop_processes(["protein-1"])
    expected = list_states(cluster.directory)
    removed = ["server-3", "server-4", "server-5"]
    change_servers(cluster, [start_server(cluster, "server-7")], removed)
    cluster.stop_processes(removed)
    assert not list_missing_copies(cluster, expected)
    with pytest.raises(UnavailableError, match="have not reported their runs: protein-1, rna-1"):
        client.list_runs()

    for site in SITES:  # Only the copies at the servers remain.
        for path in Path(cluster.processes[site].node_directory).glob("data/ledger.sqlite*"):
            path.unlink()
        shutil.rmtree(Path(cluster.processes[site].node_directory, "mirror", "records"))
    cluster.start_processes(SITES)
    cluster.wait_until_ready()
    assert list_states(cluster.directory) == expected
    cluster.stop_processes(["server-6"])
    status = complete_run(client)
    assert list_states(cluster.directory) == expected | {status.run_id: "succeeded"}
