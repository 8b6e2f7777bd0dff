"""Single failures at chosen points of a round. Several come from bug reports of other federated systems."""

import sqlite3
import time
from contextlib import ExitStack, closing
from operator import attrgetter

import numpy as np
import pytest

from fedmatch.assignment.dense import solve_densely
from fedmatch.assignment.solver import UNIT
from fedmatch.errors import FedmatchError, InputError, UnavailableError
from fedmatch.protocol import api
from fedmatch.protocol.records import RunCommand
from fedmatch.replication.ledger import LEDGER_FILE_NAME
from fedmatch.site.export import load_result
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.faults.collector import describe_export
from tests.server.test_catch_up import call_until_available
from tests.site.sites import apply_log
from tests.system.commands import wait_until

SITES, OTHER_SITES = ("protein-1", "rna-1"), ("protein-2", "rna-2")
DEADLINE_SECONDS = 4.0


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("failures")
    options = {"launcher": "gate", "round_deadline_seconds": DEADLINE_SECONDS}
    with RecordedCluster(directory, list_site_names(4), 1, 1, **options) as cluster:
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


def submit_run(cluster, sites=SITES):
    return cluster.client.submit_run(*sites).run_id


def describe_result(cluster, site, run_id):
    try:
        return describe_export(load_result(cluster.nodes[site].directory, run_id))
    except FedmatchError:
        return None


def assert_equals_reference(cluster, run_id, reference):
    status = cluster.wait_for_end(run_id)
    assert (status.state, status.rounds, status.version) == (reference.state, reference.rounds, reference.version)
    for site in SITES if reference.state == "succeeded" else ():
        exports = [
            wait_until(lambda r=r, site=site: describe_result(cluster, site, r)) for r in (run_id, reference.run_id)
        ]
        assert exports[0] == exports[1]


def wait_for_pause(cluster, run_id):
    return wait_until(lambda: (status := cluster.client.get_status(run_id)).state == "paused" and status)


def test_stopped_site_pauses_only_its_own_runs_and_is_named(cluster, reference):
    """NVFlare 5220: a job showed RUNNING for ever while a client was away."""
    site = cluster.nodes["rna-1"]
    with site.hold_messages("reply", "Step") as list_held_runs:
        run_ids = [submit_run(cluster) for _ in range(8)]
        wait_until(lambda: run_ids[0] in list_held_runs())
        site.stop_process()
    try:
        for sites in (("protein-1", "rna-2"), OTHER_SITES):
            cluster.wait_for_end(submit_run(cluster, sites))
        for run_id in run_ids:
            status = wait_for_pause(cluster, run_id)
            assert status.waiting_for == ("rna-1",)
            assert "rna-1" in status.reason
            assert describe_result(cluster, "protein-1", run_id) is None
    finally:
        site.continue_process()
    for run_id in run_ids:
        assert_equals_reference(cluster, run_id, reference)


def test_slow_site_does_not_take_all_capacity_of_its_partner(cluster, reference):
    with cluster.nodes["rna-1"].hold_messages("reply", "Step") as list_held_runs:
        run_ids = [submit_run(cluster) for _ in range(8)]
        wait_until(lambda: set(run_ids[:2]) <= set(list_held_runs()))
        cluster.wait_for_end(submit_run(cluster, ("protein-1", "rna-2")))
    for run_id in run_ids:
        assert_equals_reference(cluster, run_id, reference)


def test_absent_site_does_not_block_the_replay_of_other_runs(cluster, reference):
    # The run id that sorts last is the one that a bounded list of lost results would omit. Ids are random, so the
    # 17 lowest of 60 are compared with the highest of 60; those are out of order with a probability below 1e-18.
    plan = max((cluster.client.plan_run("protein-2", "rna-1") for _ in range(60)), key=attrgetter("run_id"))
    other_plans = sorted((cluster.client.plan_run(*OTHER_SITES) for _ in range(60)), key=attrgetter("run_id"))[:17]
    other_run_ids = [cluster.client.submit_plan(other_plan).run_id for other_plan in other_plans]
    assert plan.run_id > max(other_run_ids)
    cluster.client.submit_plan(plan)
    assert {cluster.wait_for_end(run_id).state for run_id in (*other_run_ids, plan.run_id)} == {"succeeded"}
    expected_export, site = describe_result(cluster, "protein-2", plan.run_id), cluster.nodes["protein-2"]
    cluster.nodes["rna-2"].kill_process()
    site.kill_process()
    apply_log(site.directory)
    for path in [*site.directory.glob("*/checkpoints/*/*"), *site.directory.glob("*/results/*")]:
        path.unlink()
    site.start_process()
    assert wait_until(lambda: describe_result(cluster, "protein-2", plan.run_id), 60) == expected_export
    for run_id in other_run_ids:
        cluster.client.remove_run(run_id)


def test_site_that_rejoins_with_stale_scores_catches_up(cluster, reference):
    """The site returns with checkpoint files that are intact, but hold the state of another round."""
    site = cluster.nodes["protein-1"]
    with site.hold_messages("reply", "Accept") as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        assert cluster.client.get_status(run_id).rounds == 1
        site.kill_process()
    apply_log(site.directory)
    paths = list(site.directory.glob(f"*/checkpoints/{run_id}/*"))
    assert paths
    for path in paths:
        path.write_bytes(next((site.data_directory / "checkpoints" / reference.run_id).iterdir()).read_bytes())
    site.start_process()
    assert_equals_reference(cluster, run_id, reference)


def test_round_that_one_site_acknowledged_leaves_both_sites_with_the_same_pivots(cluster, reference):
    server, site = cluster.nodes["server-1"], cluster.nodes["rna-1"]
    with site.hold_messages("request", "Accept"):
        run_id = submit_run(cluster)
        wait_until(
            lambda: [e["run"] for e in cluster.read_events("server-1", "receive", "Accepted")].count(run_id) == 3
        )
        assert cluster.client.get_status(run_id).rounds == 1
        server.kill_process()
        site.kill_process()
    cluster.start_processes()
    assert_equals_reference(cluster, run_id, reference)


def test_lost_acknowledgement_is_harmless_and_blocks_no_other_run(cluster, reference):
    """FLIP 684: the reply to a stored upload was lost, and the dead run blocked the queue."""
    with cluster.nodes["rna-1"].hold_messages("reply", "Accept") as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        with cluster.network.block_directions([("rna-1", "server-1")]):
            cluster.wait_for_end(submit_run(cluster, OTHER_SITES))
            wait_until(lambda: cluster.client.get_status(run_id).waiting_for == ("rna-1",))
            assert cluster.client.get_status(run_id).rounds == 1
    assert_equals_reference(cluster, run_id, reference)


def test_long_step_survives_a_proxy_that_closes_idle_links(cluster, reference):
    """Flower 775: the connection went idle during a long computation, and the result could not be sent."""
    with cluster.nodes["rna-1"].hold_messages("reply", "Step") as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        link_count = len(cluster.read_events("rna-1", "connect"))
        cluster.network.idle_timeout_seconds = 0.5  # Shorter than the heartbeat interval.
        try:
            wait_until(lambda: len(cluster.read_events("rna-1", "connect")) >= link_count + 2)
        finally:
            cluster.network.idle_timeout_seconds = None
    assert_equals_reference(cluster, run_id, reference)


@pytest.mark.parametrize("loses_disk", [False, True])
def test_cancelled_run_stays_cancelled_after_a_server_restart(cluster, loses_disk):
    """NVFlare 1569: an aborted job ran again after a restart."""
    server = cluster.nodes["server-1"]
    with cluster.nodes["shard-1"].hold_messages("request", "Solve") as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        cluster.client.cancel_run(run_id)
        server.kill_process()
    for path in server.data_directory.glob("*") if loses_disk else ():
        path.unlink()
    cluster.start_processes()
    status = cluster.wait_for_end(run_id)
    assert (status.state, status.rounds) == ("cancelled", 1)
    assert cluster.client.resume_run(run_id).state == "cancelled"


def test_three_shard_crashes_pause_the_run_until_a_retry_succeeds(cluster, reference):
    shard = cluster.nodes["shard-1"]
    with shard.hold_messages("request", "Solve") as list_held_runs:
        run_id = submit_run(cluster)
        for crash_count in range(3):
            if crash_count:
                shard.start_process()
            wait_until(lambda crash_count=crash_count: list_held_runs().count(run_id) > crash_count)
            assert cluster.client.get_status(run_id).state == "running"
            shard.kill_process()
        assert "shard-1" in wait_for_pause(cluster, run_id).reason
    shard.start_process()
    cluster.client.resume_run(run_id)
    assert_equals_reference(cluster, run_id, reference)


def test_worst_case_solve_is_bounded_and_runs_in_a_process_that_can_be_killed(cluster, reference):
    """scipy 26147: a layered graph with two vertices a level took exponential time, and ignored signals."""
    level_count = 128
    levels = np.repeat(np.arange(level_count), 2)
    rows = np.eye(level_count + 1)[levels] * 110
    columns = (np.eye(level_count + 1)[levels] + np.eye(level_count + 1)[levels + 1]) * 78
    (_, partners), _ = solve_densely(rows.astype(np.int8), columns.astype(np.int8), UNIT // 2, (448, 56, 7))
    assert sorted(partners) == list(range(len(rows)))

    with cluster.nodes["shard-1"].hold_messages("request", "Solve") as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        cluster.nodes["shard-1"].kill_process()
        wait_until(lambda: "no shard is attached" in (cluster.client.get_status(run_id).reason or ""))
        assert cluster.client.get_status(run_id).state in ("queued", "paused")
    cluster.start_processes()
    assert_equals_reference(cluster, run_id, reference)


@pytest.mark.parametrize("name", ["server-1", "protein-1"])
def test_full_disk_pauses_the_run_until_there_is_space(cluster, reference, name):
    with ExitStack() as stack:
        with cluster.nodes["shard-1"].hold_messages("request", "Solve") as list_held_runs:
            run_id = submit_run(cluster)
            wait_until(lambda: run_id in list_held_runs())
            stack.enter_context(cluster.nodes[name].limit_file_size(0))
        assert wait_for_pause(cluster, run_id).rounds == 1
    assert_equals_reference(cluster, run_id, reference)


def test_server_whose_ledger_becomes_corrupt_while_it_serves_never_denies_a_run(cluster, reference):
    server = cluster.nodes["server-1"]
    run_id = cluster.wait_for_end(submit_run(cluster)).run_id
    time.sleep(1.5)  # The sites' announcements of that run would trigger a pull, which would hide the defect.
    with closing(sqlite3.connect(server.data_directory / LEDGER_FILE_NAME)) as database, database:
        database.execute("UPDATE runs SET checksum = checksum + 1 WHERE run_id = ?", (reference.run_id,))
    with pytest.raises(UnavailableError):
        cluster.client.get_status(reference.run_id)
    assert call_until_available(lambda: cluster.client.get_status(run_id)).version == reference.version


def test_corrupt_dataset_is_never_exported(cluster, reference):
    site = cluster.nodes["rna-1"]
    expected_export = describe_result(cluster, "rna-1", reference.run_id)
    site.kill_process()
    for path in site.data_directory.glob("datasets/*/cell_components.npy"):
        path.write_bytes(path.read_bytes()[:-8] + bytes(8))
    assert describe_result(cluster, "rna-1", reference.run_id) == expected_export  # From the mirror.
    site.start_process()
    assert wait_until(lambda: describe_result(cluster, "rna-1", reference.run_id)) == expected_export


def test_client_restores_a_confirmed_run_after_both_of_its_copies_are_lost(cluster):
    nodes = [cluster.nodes[name] for name in ("server-1", "protein-2")]
    cluster.nodes["rna-2"].kill_process()
    run_id = submit_run(cluster, OTHER_SITES)
    for node in nodes:
        node.kill_process()
    for node in nodes:
        for path in node.data_directory.glob(f"{LEDGER_FILE_NAME}*"):
            path.unlink()
    cluster.start_processes()
    assert cluster.wait_for_end(run_id).rounds > 0


def test_only_all_servers_together_refuse_the_removal_of_an_unfinished_run(cluster):
    """One server's refusal must not be final, because a server that has just taken over may not know of the end."""
    client = cluster.client
    with cluster.nodes["shard-1"].hold_messages("request", "Solve", first_round_index=0) as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(lambda: run_id in list_held_runs())
        with pytest.raises(UnavailableError, match="has not ended"):
            client._servers.write_request(api.CommandRun(client._sign_statement(RunCommand("remove", run_id))), run_id)
        with pytest.raises(InputError, match="has not ended"):
            client.remove_run(run_id)
    cluster.wait_for_end(run_id)
