"""Damaged datasets, removals and withdrawals at a serving site. The tests share a cluster and run in order."""

import os
import shutil

import anndata
import numpy as np
import pytest

import fedmatch
from fedmatch.cli.governance import remove_site_runs
from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError, InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.export import load_result
from fedmatch.site.governance.audit import read_audit_entries
from fedmatch.site.governance.erasure import count_pending_erasures
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.datasets import get_dataset_directories
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.runs import RunStorage
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import NodeConfig
from tests.system.commands import run_command, wait_until

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def sources(tmp_path_factory):
    directory = tmp_path_factory.mktemp("custody") / "sources"
    simulate_pair(directory, 4000, 1, "balanced", thread_count=1)
    return directory


@pytest.fixture(scope="module")
def cluster(sources):
    cluster = LocalCluster.create(sources.parent / "cluster", SIDES, 1, 1, NodeConfig(thread_count=1))
    for side in SIDES:
        options = ("--side", side, "--name", "cells", "--donor-column", "donor", "--lineages", "T,NK,B,myeloid")
        directory = get_node_directory(cluster.directory, side)
        run_command("site", "prepare", sources / f"{side}.h5ad", "--directory", directory, *options)
    start_cluster(cluster)
    yield cluster
    cluster.stop_processes()


@pytest.fixture(scope="module")
def client(cluster):
    return fedmatch.Client(cluster.directory)


@pytest.fixture(scope="module")
def layout(cluster):
    return load_layout(get_node_directory(cluster.directory, "protein"))


@pytest.fixture(scope="module")
def first_run(client):
    status = complete_run(client)
    assert status.state == "succeeded"
    return status


def complete_run(client):
    return client.wait_for_run(client.submit_run(*SIDES).run_id, timeout_seconds=TIMEOUT_SECONDS)


def list_copies(layout):
    return get_dataset_directories(layout, find_registration(layout, "cells").info.digest)


def read_files(directory):
    try:
        return {path.name: path.read_bytes() for path in directory.glob("[a-z]*")}
    except FileNotFoundError:
        return None


def damage_dataset(directory):
    for name, content in (("linkable_values", bytes(4)), ("neighbors", b"\x7f" * 400)):
        with (directory / f"{name}.npy").open("r+b") as file:
            file.seek(128)
            file.write(content)
    os.truncate(directory / "cell_components.npy", 4096)
    (directory / "manifest.json").write_bytes(bytes(100))


def start_blocked_run(cluster, client, layout):
    """Return a run that has sent its first summary and waits for the shard, which the caller has to resume."""
    cluster.find_process("shard-1").suspend()
    run_id = client.submit_run(*SIDES).run_id
    wait_until(lambda: any(entry.run_id == run_id for entry in read_audit_entries(layout)))
    return run_id


@pytest.mark.parametrize("copy_count", [1, 2])
def test_damaged_dataset_changes_no_result_and_is_repaired(cluster, client, layout, first_run, copy_count):
    process, directories = cluster.find_process("protein"), list_copies(layout)
    expected = read_files(directories[0])
    for directory in directories[:copy_count]:
        damage_dataset(directory)
    assert complete_run(client).version == first_run.version
    wait_until(lambda: [read_files(directory) for directory in directories] == [expected, expected])
    assert cluster.find_process("protein") == process


def test_run_waits_while_no_copy_and_no_source_is_intact(cluster, client, layout, sources, first_run):
    source = (sources / "protein.h5ad").rename(sources / "moved.h5ad")
    run_id = start_blocked_run(cluster, client, layout)
    for directory in list_copies(layout):
        damage_dataset(directory)
    cluster.find_process("shard-1").resume()
    wait_until(lambda: "has to be prepared again" in (client.get_status(run_id).reason or ""))
    assert client.get_status(run_id).state == "paused"
    assert not RunStorage(layout).has_result(run_id)
    source.rename(sources / "protein.h5ad")
    wait_until(lambda: client.get_status(run_id).is_terminal)
    assert client.get_status(run_id).version == first_run.version


def test_lost_data_directory_needs_no_source(cluster, client, layout, sources, first_run):
    cluster.stop_processes(["protein"])
    source = (sources / "protein.h5ad").rename(sources / "moved.h5ad")
    shutil.rmtree(layout.data_directory)
    start_cluster(cluster)
    assert complete_run(client).version == first_run.version
    source.rename(sources / "protein.h5ad")


def test_removed_run_in_flight_fails_and_leaves_no_file(cluster, client, layout):
    run_id = start_blocked_run(cluster, client, layout)
    remove_site_runs([run_id], layout.directory)
    entries = [entry for entry in read_audit_entries(layout) if entry.run_id == run_id]
    cluster.find_process("shard-1").resume()
    status = client.wait_for_run(run_id, timeout_seconds=TIMEOUT_SECONDS)
    assert (status.state, "removed" in status.reason) == ("failed", True)
    assert run_id not in RunStorage(layout).list_run_ids()
    assert [entry for entry in read_audit_entries(layout) if entry.run_id == run_id] == entries


def test_removal_by_the_researcher_is_audited(client, layout):
    run_id = complete_run(client).run_id
    client.remove_run(run_id)
    entries = wait_until(lambda: [e for e in read_audit_entries(layout) if e.is_erasure and e.run_id == run_id])
    assert [(entry.kind, entry.researcher) for entry in entries] == [("run-removal", "researcher")]


def test_withdrawal_stops_runs_and_releases_and_survives_an_old_backup(
    cluster, client, layout, sources, first_run, tmp_path
):
    earlier_plan = client.plan_run(*SIDES)
    donors = anndata.read_h5ad(sources / "protein.h5ad").obs["donor"]
    donor, removed_id = donors.iloc[0], complete_run(client).run_id
    client.transfer_labels(first_run.run_id, "label", sender="protein")
    client.transfer_labels(first_run.run_id, "label", sender="rna")
    expected = load_result(layout.directory, first_run.run_id)[(donors != donor).to_numpy()]
    write_backup(layout.directory, tmp_path / "site.zip")
    remove_site_runs([removed_id], layout.directory)

    run_id = start_blocked_run(cluster, client, layout)
    output = run_command("site", "withdraw", "--directory", layout.directory, "--dataset", "cells", "--donor", donor)
    assert all(text in output.stdout for text in (run_id, first_run.run_id, "successor, with"))
    entries = [entry for entry in read_audit_entries(layout) if entry.run_id == run_id]
    cluster.find_process("shard-1").resume()
    status = client.wait_for_run(run_id, timeout_seconds=TIMEOUT_SECONDS)
    assert (status.state, "withdrawn" in status.reason) == ("failed", True)
    assert [entry for entry in read_audit_entries(layout) if entry.run_id == run_id] == entries
    with pytest.raises(FedmatchError, match="withdrawn"):
        client.transfer_labels(first_run.run_id, "label", sender="protein")
    wait_until(lambda: "withdrawn" in (client.get_status(first_run.run_id).notice or ""))
    partner_directory = get_node_directory(cluster.directory, "rna")
    wait_until(lambda: "withdrawn" in load_result(partner_directory, first_run.run_id).uns["match"].get("notice", ""))
    server_files = get_node_directory(cluster.directory, "server-1").rglob("*")
    assert not [path for path in server_files if path.is_file() and donor.encode() in path.read_bytes()]

    def assert_donor_is_not_exported(run_id):
        actual = load_result(layout.directory, run_id)
        assert actual.obs_names.equals(expected.obs_names)
        return actual

    actual = assert_donor_is_not_exported(first_run.run_id)
    embedding = expected.obsm["X_match"]
    assert np.linalg.norm(actual.obsm["X_match"] - embedding) < 0.05 * np.linalg.norm(embedding)
    label_scores = list(actual.obs.filter(regex="match_label.*_score"))  # The withdrawn cells no longer vote on them.
    assert actual.obs.drop(columns=label_scores).astype(str).equals(expected.obs.drop(columns=label_scores).astype(str))
    assert (actual.obs[label_scores] - expected.obs[label_scores]).abs().mean().max() < 0.02
    report = ("--site-directory", layout.directory, "--label-column", "label", "--output", tmp_path / "report.html")
    run_command("run", "report", first_run.run_id, *report)
    assert "withdrawn" in (tmp_path / "report.html").read_text()
    assert_donor_is_not_exported(complete_run(client).run_id)
    client.transfer_labels(complete_run(client).run_id, "label", sender="protein")

    cluster.stop_processes(["protein"])
    shutil.rmtree(layout.directory)
    restore_backup(tmp_path / "site.zip", layout.directory)
    start_cluster(cluster)
    wait_until(lambda: list_withdrawals(layout) and layout.is_run_removed(removed_id))
    wait_until(lambda: not count_pending_erasures(layout))
    assert_donor_is_not_exported(first_run.run_id)
    with pytest.raises(InputError, match="removed"):
        load_result(layout.directory, removed_id)
    with pytest.raises(InputError, match="publishes no protein dataset"):  # The servers omit it from the catalog.
        client.plan_run(*SIDES)
    client.submit_plan(earlier_plan)
    assert "withdrawn" in client.wait_for_run(earlier_plan.run_id, timeout_seconds=TIMEOUT_SECONDS).reason
