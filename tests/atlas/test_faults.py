"""An atlas gives the same bytes whichever nodes are killed, on real processes."""

import shutil
import subprocess
import sys

import pytest

import fedmatch
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.state.kinds import ALIGNMENTS
from fedmatch.site.storage.layout import load_layout
from tests.atlas.consortium import (
    TIMEOUT_SECONDS,
    complete_atlas,
    erase_data_directory,
    kill_nodes,
    read_exports,
    restart_nodes,
    run_consortium,
    wait_for_status,
)
from tests.faults.gate import hold_messages
from tests.system.commands import wait_until
from tests.system.gated_node import restart_with_gate
from tests.system.release_cluster import get_directory

SERVERS = "server-1", "server-2", "server-3"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_consortium(tmp_path_factory.mktemp("atlas") / "cluster", 4, len(SERVERS)) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    restart_nodes(cluster)
    return fedmatch.Client(cluster.directory)


@pytest.fixture(scope="module")
def expected_exports(cluster, tmp_path_factory):
    client = fedmatch.Client(cluster.directory)
    client.submit_atlas("undisturbed", "label")
    complete_atlas(client, "undisturbed")
    return read_exports(cluster, "undisturbed", tmp_path_factory.mktemp("exports"))


def is_exportable(cluster, name):
    try:
        return all(load_atlas(get_directory(cluster, site), name).n_obs for site in cluster.list_names("site"))
    except UnavailableError:
        return False


def test_kills_of_a_site_a_server_and_the_client_change_no_byte(cluster, client, expected_exports, tmp_path):
    directory = restart_with_gate(cluster, "rna-1")
    with hold_messages(directory, "reply", "Accept") as list_held_runs:
        script = "import fedmatch, sys; c = fedmatch.Client(sys.argv[1]); c.submit_atlas('killed', 'label'); "
        script += "print(flush=True); c.wait_for_atlas('killed')"
        with subprocess.Popen([sys.executable, "-c", script, cluster.directory], stdout=subprocess.PIPE) as process:
            assert process.stdout.readline()
            process.kill()
        owner = client.get_status(wait_until(list_held_runs)[0]).server
        kill_nodes(cluster, "rna-1", owner)
    cluster.start_processes(["rna-1", owner])
    wait_until(lambda: is_exportable(cluster, "killed"), TIMEOUT_SECONDS)  # No request of a client drives it.
    assert read_exports(cluster, "killed", tmp_path) == expected_exports
    complete_atlas(client, "killed")


def test_kill_of_the_receiver_and_all_servers_during_the_transfers(cluster, client, expected_exports, tmp_path):
    directory = restart_with_gate(cluster, "protein-1")
    with hold_messages(directory, "request", "Release"):
        client.submit_atlas("transfers", "label")
        wait_for_status(client, "transfers", lambda s: {"succeeded", "transferring"} == {run.state for run in s.runs})
        kill_nodes(cluster, "protein-1", *SERVERS)
    restart_nodes(cluster)
    complete_atlas(client, "transfers")
    assert read_exports(cluster, "transfers", tmp_path) == expected_exports


def test_kill_of_the_shard_and_all_servers_during_the_alignment(cluster, client, expected_exports, tmp_path):
    directory = restart_with_gate(cluster, "shard-1")
    with hold_messages(directory, "reply", "Align"):
        client.submit_atlas("aligning", "label")
        layouts = [load_layout(get_directory(cluster, site)) for site in cluster.list_names("site")]
        wait_until(
            lambda: all(
                any(e.content.get("atlas") == "aligning" for e in read_audit_entries(layout)) for layout in layouts
            )
        )
        status = wait_for_status(client, "aligning", lambda status: status.succeeded_run_count == 4)
        assert (status.state, status.embedding) == ("running", "pending")
        with pytest.raises(UnavailableError, match="has no embedding at this site yet"):
            load_atlas(layouts[0].directory, "aligning")
        kill_nodes(cluster, "shard-1", *SERVERS)
    restart_nodes(cluster)
    complete_atlas(client, "aligning")
    assert read_exports(cluster, "aligning", tmp_path) == expected_exports


def test_absent_sites_pause_only_their_runs_and_restore_what_all_servers_lost(
    cluster, client, expected_exports, tmp_path
):
    kill_nodes(cluster, "protein-2", "rna-2")
    client.submit_atlas("absent", "label")
    status = wait_for_status(client, "absent", lambda status: status.succeeded_run_count == 1)
    assert (status.state, status.waiting_for) == ("paused", ("protein-2", "rna-2"))
    with pytest.raises(UnavailableError, match=r"incomplete at this site: .*rna-2/synthetic\) has not ended yet"):
        load_atlas(get_directory(cluster, "protein-1"), "absent")
    restart_nodes(cluster)
    status = complete_atlas(client, "absent")
    kill_nodes(cluster, *SERVERS)
    for server in SERVERS:
        erase_data_directory(cluster, server)
    restart_nodes(cluster)
    assert client.get_atlas_status("absent") == status == client.update_atlas("absent")
    assert read_exports(cluster, "absent", tmp_path) == expected_exports


def test_site_regains_its_part_its_labels_and_its_alignment(cluster, client, expected_exports, tmp_path):
    kill_nodes(cluster, "protein-1")
    layout = load_layout(get_directory(cluster, "protein-1"))
    for root in ALIGNMENTS.get_roots(layout):
        shutil.rmtree(root)
    for root in (layout.data_directory, layout.mirror_directory):
        shutil.rmtree(root / "atlases")
        for run in client.get_atlas_status("undisturbed").runs:
            shutil.rmtree(root / "releases" / run.run_id, ignore_errors=True)
    restart_nodes(cluster)
    wait_until(lambda: any(layout.mirror_directory.glob("atlases/*.undisturbed.*")))
    wait_until(lambda: is_exportable(cluster, "undisturbed"), TIMEOUT_SECONDS)
    assert read_exports(cluster, "undisturbed", tmp_path) == expected_exports


def test_alignments_of_all_versions_survive_both_disks_without_another_site(cluster, client):
    client.submit_atlas("kept", "label", datasets=["protein-1", "rna-1"])
    complete_atlas(client, "kept")
    client.update_atlas("kept", add="rna-2")
    complete_atlas(client, "kept")
    layout = load_layout(get_directory(cluster, "rna-1"))
    expected = [load_atlas(layout.directory, "kept", version).obsm["X_atlas"].tobytes() for version in (1, 2)]
    kill_nodes(cluster, "rna-1", "rna-2")
    for root in (layout.data_directory, layout.mirror_directory):
        for path in root.glob("alignments/*.kept.*"):
            path.unlink()
    assert [load_atlas(layout.directory, "kept", version).obsm["X_atlas"].tobytes() for version in (1, 2)] == expected


def test_site_regains_the_alignment_of_an_update_whose_reference_it_has_lost(cluster, client):
    client.submit_atlas("rotated", "label", datasets=["protein-1", "rna-1"])
    complete_atlas(client, "rotated")
    client.update_atlas("rotated", add="rna-2")
    complete_atlas(client, "rotated")
    layout = load_layout(get_directory(cluster, "rna-1"))
    expected = load_atlas(layout.directory, "rotated")
    kill_nodes(cluster, "rna-1", *SERVERS)  # A server keeps an alignment in memory for a minute.
    for root in ALIGNMENTS.get_roots(layout):
        for path in root.glob("*.rotated.*"):
            path.unlink()
    restart_nodes(cluster)
    wait_until(lambda: any(layout.mirror_directory.glob("alignments/*.rotated.000002.*")), TIMEOUT_SECONDS)
    actual = load_atlas(layout.directory, "rotated")
    assert actual.obsm["X_atlas"].tobytes() == expected.obsm["X_atlas"].tobytes()
    assert actual.uns["atlas"]["axis_shift"] == expected.uns["atlas"]["axis_shift"] > 0


def test_ended_atlas_needs_servers_that_have_caught_up_with_most_sites(cluster, client, expected_exports):
    status = client.get_atlas_status("undisturbed")
    kill_nodes(cluster, "protein-1", "rna-1", "server-1", "server-2")
    with pytest.raises(UnavailableError, match="have not answered: server-1, server-2"):
        client.get_atlas_status("undisturbed")
    cluster.start_processes(["server-1"])

    def get_refusal():
        with pytest.raises(UnavailableError) as refusal:
            client.get_atlas_status("undisturbed")
        return str(refusal.value)

    wait_until(lambda: "server-2 has not answered; server-1 has not caught up with protein-1, rna-1" in get_refusal())
    cluster.start_processes(["server-2", "rna-1"])
    assert client.wait_for_atlas("undisturbed", timeout_seconds=TIMEOUT_SECONDS) == status


def test_cancellation_reaches_an_absent_site_and_an_update_continues(cluster, client):
    kill_nodes(cluster, "rna-1")
    (run,) = client.submit_atlas(
        "cancelled", "label", datasets=["protein-1", "rna-1"], labels_from="rna", embedding=False
    ).runs
    wait_until(lambda: run.run_id in [item.run_id for item in client.list_runs()])
    assert client.cancel_atlas("cancelled").state == "cancelled"
    wait_until(lambda: client.get_status(run.run_id).is_cancel_requested)
    restart_nodes(cluster)
    assert client.wait_for_run(run.run_id, timeout_seconds=TIMEOUT_SECONDS).state == "cancelled"
    with pytest.raises(InputError, match="is cancelled"):
        load_atlas(get_directory(cluster, "protein-1"), "cancelled")
    assert client.update_atlas("cancelled").runs[0].run_id != run.run_id
    complete_atlas(client, "cancelled")


def test_dropping_an_absent_site_completes_the_atlas(cluster, client):
    kill_nodes(cluster, "rna-2")
    first = client.submit_atlas(
        "dropped", "label", datasets=["protein-1", "rna-1", "rna-2"], labels_from="rna", embedding=False
    )
    client.update_atlas("dropped", drop="rna-2")
    status = complete_atlas(client, "dropped")
    assert (status.dropped, status.runs[0].run_id) == (("rna-2",), first.runs[0].run_id)
    assert load_atlas(get_directory(cluster, "protein-1"), "dropped").uns["atlas"]["dropped"] == '["rna-2"]'
