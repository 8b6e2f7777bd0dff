"""A restore without the mirror undoes no removal, supersession or policy edit. The tests run in order."""

import shutil

import pytest
from msgspec.structs import replace

from fedmatch.deploy.backup import restore_backup, write_backup
from fedmatch.errors import InputError, PolicyError, UnavailableError
from fedmatch.protocol.restrictions import (
    Generation,
    encode_restriction,
)
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import load_result
from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.site.state.identity import is_restored
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.generations import compute_subject
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import simulate_pair
from tests.faults.cluster import RecordedCluster
from tests.server.test_catch_up import complete_run, kill_nodes, restore_node, start_nodes
from tests.system.commands import run_command, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("restrictions")
    simulate_pair(directory / "sources", 4000, 1, "balanced", thread_count=1)
    with RecordedCluster(directory, SIDES, 1, 1) as cluster:
        for side in SIDES:
            prepare_dataset(cluster, side, "T,NK,B,myeloid")
        yield cluster


@pytest.fixture
def layout(cluster):
    cluster.start_processes()
    return load_layout(cluster.nodes["rna"].directory)


def prepare_dataset(cluster, side, lineages, source=None):
    source, directory = source or cluster.directory.parent / "sources" / f"{side}.h5ad", cluster.nodes[side].directory
    options = "--side", side, "--name", "cells", "--donor-column", "donor", "--lineages", lineages, "--threads", 2
    run_command("site", "prepare", source, "--directory", directory, *options)


def count_server_keys(cluster):
    return len(list((cluster.nodes["server-1"].directory / "restrictions" / "rna").glob("0*")))


def restore_site(cluster, backup_path):
    kill_nodes(cluster, "rna")
    wait_until(lambda: not get_site(cluster).is_connected)
    restore_node(cluster, "rna", backup_path)
    start_nodes(cluster, "rna")


def get_site(cluster):
    return cluster.client.get_overviews()[0].sites[1]


def test_run_that_a_stopped_site_removed_stays_removed(cluster, layout, tmp_path):
    run_id = complete_run(cluster).run_id
    write_backup(layout.directory, tmp_path / "site.zip")
    kill_nodes(cluster, "rna")
    with cluster.network.block_directions([("rna", "server-1")]):
        output = run_command(
            "site", "remove-run", run_id, "--directory", layout.directory, "--publish", expected_code=3
        )
    assert "too few servers" in output.stderr
    run_command("site", "remove-run", run_id, "--directory", layout.directory, "--publish")
    restore_site(cluster, tmp_path / "site.zip")
    cluster.start_processes()
    with pytest.raises(InputError, match="removed"):
        load_result(layout.directory, run_id)
    wait_until(lambda: cluster.client.get_status(run_id).notice)


@pytest.mark.parametrize("is_edit_repeated", [True, False])
def test_site_with_an_outdated_policy_sends_and_publishes_nothing(cluster, layout, tmp_path, is_edit_repeated):
    run_id, policy = complete_run(cluster).run_id, load_policy(layout.policy_path)
    write_backup(layout.directory, tmp_path / "site.zip")
    key_count = count_server_keys(cluster)
    write_policy(layout.policy_path, edited := replace(policy, released_labels=()))
    wait_until(lambda: count_server_keys(cluster) > key_count)
    restore_site(cluster, tmp_path / "site.zip")
    wait_until(lambda: (site := get_site(cluster)).is_connected and not site.datasets)
    with pytest.raises(UnavailableError, match="policy lacks an edit"):
        cluster.client.transfer_labels(run_id, "label")
    if is_edit_repeated:
        write_policy(layout.policy_path, edited)
        cluster.start_processes()
        with pytest.raises(PolicyError):
            cluster.client.transfer_labels(run_id, "label")
        write_policy(layout.policy_path, policy)
    else:
        assert (
            "accepts the policy" in run_command("site", "confirm-withdrawals", "--directory", layout.directory).stdout
        )
        run_command("site", "confirm-withdrawals", "--directory", layout.directory, "--yes")
        cluster.start_processes()
    assert cluster.client.transfer_labels(run_id, "label").state == "delivered"


def test_restored_site_with_its_own_mirror_needs_no_steward_after_a_restart_of_its_server(cluster, layout, tmp_path):
    write_backup(layout.directory, tmp_path / "site.zip")
    kill_nodes(cluster, "rna", "server-1")
    mirror_directory = layout.mirror_directory.rename(tmp_path / "mirror")
    config = (layout.directory / "node.toml").read_bytes()
    shutil.rmtree(layout.directory)
    restore_backup(tmp_path / "site.zip", layout.directory, mirror_directory=mirror_directory)
    mirror_directory.rename(layout.mirror_directory)
    (layout.directory / "node.toml").write_bytes(config)
    cluster.start_processes()
    assert complete_run(cluster).state == "succeeded"


def test_restored_site_releases_nothing_from_a_replaced_source(cluster, layout, tmp_path):
    run_id = complete_run(cluster).run_id
    write_backup(layout.directory, tmp_path / "site.zip")
    source = shutil.copy(list_registrations(layout)[0].source, tmp_path / "corrected.h5ad")
    prepare_dataset(cluster, "rna", "T,NK,B,myeloid", source)
    key = encode_restriction(Generation(compute_subject("cells"), list_registrations(layout)[0].generation))
    wait_until(lambda: any(cluster.nodes["server-1"].directory.glob(f"restrictions/rna/0*{key.token}")))
    restore_site(cluster, tmp_path / "site.zip")
    wait_until(lambda: (site := get_site(cluster)).is_connected and not (site.datasets or site.catch_up_reason))
    with pytest.raises(UnavailableError, match="superseded after the site's backup"):
        cluster.client.transfer_labels(run_id, "label")
    prepare_dataset(cluster, "rna", "T,NK,B,myeloid")
    cluster.start_processes()
    assert cluster.client.transfer_labels(run_id, "label").state == "delivered"


def test_change_of_permissions_does_not_make_a_serving_site_a_copy(layout):
    for path in layout.directory.rglob(".anchor"):
        path.chmod(0o600)
    wait_until(lambda: not is_restored(layout))


def test_copy_of_the_node_and_mirror_directories_counts_as_restored(cluster, layout, tmp_path):
    kill_nodes(cluster, "rna")
    copy = shutil.copytree(layout.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data"))
    assert (is_restored(layout), is_restored(load_layout(copy))) == (False, True)


def test_superseded_dataset_starts_no_run_and_removed_one_is_deleted_again(cluster, layout, tmp_path):
    plan, key_count = cluster.client.plan_run(*SIDES), count_server_keys(cluster)
    write_backup(layout.directory, tmp_path / "site.zip")
    prepare_dataset(cluster, "rna", "T,NK,B")
    wait_until(lambda: count_server_keys(cluster) > key_count)
    restore_site(cluster, tmp_path / "site.zip")
    wait_until(lambda: (site := get_site(cluster)).is_connected and not (site.datasets or site.catch_up_reason))
    assert "superseded after the site's backup" in cluster.wait_for_end(cluster.client.submit_plan(plan).run_id).reason
    prepare_dataset(cluster, "rna", "T,NK,B")
    cluster.start_processes()
    # The declaration omits lineages, so the run starts but need not pass its verdict.
    assert cluster.wait_for_end(cluster.client.submit_run(*SIDES).run_id).rounds > 0

    run_ids = [status.run_id for status in cluster.client.list_runs()]
    run_command("site", "remove-run", *run_ids, "--directory", layout.directory)
    kill_nodes(cluster, "rna")
    run_command("site", "remove-dataset", "cells", "--directory", layout.directory, "--publish")
    restore_site(cluster, tmp_path / "site.zip")
    wait_until(lambda: not list_registrations(layout) and not list(layout.directory.glob("*/datasets/[0-9a-f]*")))
