"""The current daemons on the directories of an earlier release."""

import pytest

import fedmatch
from fedmatch.deploy.consortium import start_cluster
from fedmatch.protocol.spec import ALGORITHM_VERSION, SIDES
from fedmatch.site.export import load_result
from tests.archives.archive import ARCHIVED_RESULTS, extract_archive
from tests.archives.exports import assert_same_export

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def archive(tmp_path_factory):
    archive = extract_archive(tmp_path_factory.mktemp("archive"))
    cluster = archive.get_cluster()
    start_cluster(cluster)
    yield archive
    cluster.stop_processes()


@pytest.fixture(scope="module")
def client(archive):
    return fedmatch.Client(archive.directory)


def test_ended_runs_keep_their_state_and_version(archive, client):
    listed = {status.run_id: (status.state, status.version) for status in client.list_runs()}
    states = {name: name for name in ("succeeded", "failed", "refused", "cancelled")}
    for run_name, state in (states | {"released": "succeeded", "removed_by_steward": "succeeded"}).items():
        assert listed[archive.run_ids[run_name]] == (state, archive.versions[run_name])
    assert archive.run_ids["removed"] not in listed
    assert not list(archive.directory.rglob("*.corrupt-*"))


@pytest.mark.parametrize(("run_name", "site"), ARCHIVED_RESULTS)
def test_result_exports_the_same_values(archive, run_name, site):
    actual = load_result(archive.get_node_directory(site), archive.run_ids[run_name])
    assert_same_export(actual, archive.read_export(run_name, site))


def test_paused_run_ends(archive, client):
    status = client.wait_for_run(archive.run_ids["paused"], timeout_seconds=TIMEOUT_SECONDS)
    assert status.state == ("succeeded" if ALGORITHM_VERSION == 1 else "failed")


def test_old_run_accepts_new_releases(archive, client):
    run_id, genes = archive.run_ids["succeeded"], [gene for _, gene in archive.links[:2]]
    client.transfer_labels(run_id, "label")
    client.impute_genes(run_id, genes)
    result = load_result(archive.get_node_directory(SIDES[0]), run_id)
    assert result.obs["match_label"].notna().any()
    assert result.obsm["match_imputed"].columns.tolist() == genes
