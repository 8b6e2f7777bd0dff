"""Lost and damaged copies of what a site cannot recompute. The tests share a cluster and run in order."""

import shutil

import anndata

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import FedmatchError, InputError
from fedmatch.protocol.spec import SIDES
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.test_custody import TIMEOUT_SECONDS, client, cluster, first_run, layout, sources

__all__ = ["client", "cluster", "first_run", "layout", "sources"]
REPAIR_TIMEOUT_SECONDS = 60


def corrupt_file(path):
    path.write_bytes(path.read_bytes()[:-4] + b"flip")


def get_export_error(layout, run_id):
    try:
        load_result(layout.directory, run_id)
    except FedmatchError as error:
        return str(error) if isinstance(error, InputError) else None
    return None


def test_runs_survive_the_loss_of_all_ledgers(cluster, client, layout, first_run):
    expected = load_result(layout.directory, first_run.run_id)
    cluster.stop_processes(["shard-1"])
    queued_id = client.submit_run(*SIDES).run_id
    cluster.stop_processes()
    for name in (*SIDES, "server-1"):
        shutil.rmtree(get_node_directory(cluster.directory, name) / "data")
    rows = run_json_command("site", "runs", "--directory", layout.directory)
    assert [row["run_id"] for row in rows] == [queued_id, first_run.run_id]
    assert load_result(layout.directory, first_run.run_id).obs.equals(expected.obs)
    start_cluster(cluster)
    for run_id in (first_run.run_id, queued_id):
        assert client.wait_for_run(run_id, timeout_seconds=TIMEOUT_SECONDS).version == first_run.version


def test_audit_expands_a_prefix_and_refuses_an_unknown_run(layout, first_run):
    command = ("site", "audit", "--directory", layout.directory, "--run")
    expected = run_command(*command, first_run.run_id).stdout
    assert "message(s)" in expected
    assert run_command(*command, first_run.run_id[:8]).stdout == expected
    assert "unknown" in run_command(*command, "0" * 24, expected_code=2).stderr


def test_corrupt_release_is_reported_and_repaired(cluster, client, layout, first_run):
    client.transfer_labels(first_run.run_id, "label", sender="rna")
    data_path, mirror_path = sorted(layout.directory.glob("*/releases/*/*"))
    expected = data_path.read_bytes()
    corrupt_file(data_path)
    wait_until(lambda: data_path.read_bytes() == expected, REPAIR_TIMEOUT_SECONDS)
    cluster.stop_processes(["protein"])
    corrupt_file(mirror_path)
    assert str(mirror_path) in run_command("check", "--directory", layout.directory, expected_code=1).stdout
    assert mirror_path.read_bytes() == expected
    start_cluster(cluster)
    run_command("check", "--directory", layout.directory)


def test_check_reports_files_whose_copies_are_all_deleted(cluster, layout, first_run):
    cluster.stop_processes(["protein"])
    for pattern in (f"*/results/{first_run.run_id}", "*/releases/*/*"):
        contents = {path: path.read_bytes() for path in layout.directory.glob(pattern)}
        for path in contents:
            path.unlink()
        output = run_command("check", "--directory", layout.directory, expected_code=1).stdout
        assert f"such as {first_run.run_id}, have lost" in output
        for path, content in contents.items():
            path.write_bytes(content)
    start_cluster(cluster)


def test_old_backup_does_not_export_corrected_labels(cluster, client, layout, sources, first_run, tmp_path):
    client.transfer_labels(first_run.run_id, "label", sender="rna")
    write_backup(layout.directory, tmp_path / "site.zip")
    source = anndata.read_h5ad(sources / "rna.h5ad")
    source.obs["label"] = source.obs["label"].cat.rename_categories(lambda name: f"corrected {name}")
    source.write_h5ad(sources / "rna.h5ad")
    options = find_registration(
        rna_layout := load_layout(get_node_directory(cluster.directory, "rna")), "cells"
    ).options
    register_dataset(rna_layout, "cells", str(sources / "rna.h5ad"), options, thread_count=1)
    process = cluster.find_process("protein")
    client.transfer_labels(first_run.run_id, "label", sender="rna")
    process.kill()  # No server can pull the delivery after its confirmation.
    cluster.stop_processes(["protein"])
    expected = load_result(layout.directory, first_run.run_id).obs
    shutil.rmtree(layout.directory)
    restore_backup(tmp_path / "site.zip", layout.directory)
    export_command = "site", "export", first_run.run_id, "--directory", layout.directory, "--output", tmp_path / "a.csv"
    assert "has not caught up" in run_command(*export_command, expected_code=3).stderr
    start_cluster(cluster)
    assert "outdated" in wait_until(lambda: get_export_error(layout, first_run.run_id), REPAIR_TIMEOUT_SECONDS)
    remainder = load_result(layout.directory, first_run.run_id, accept_lost_releases=True)
    assert remainder.obs.filter(like="match_label").empty
    client.transfer_labels(first_run.run_id, "label", sender="rna")
    assert load_result(layout.directory, first_run.run_id).obs.equals(expected)


def test_export_after_a_permanent_loss_is_a_final_error(layout, sources, first_run):
    anndata.read_h5ad(sources / "protein.h5ad")[1:].copy().write_h5ad(sources / "protein.h5ad")
    for root in layout.cell_roots:
        shutil.rmtree(root)
    for root in layout.dataset_roots:
        for path in root.glob("*/cell_name_bytes.npy"):
            corrupt_file(path)
    message = wait_until(lambda: get_export_error(layout, first_run.run_id), REPAIR_TIMEOUT_SECONDS)
    assert "dataset cells" in message
    assert "from a backup" in message
    assert str(layout.data_directory) not in message
