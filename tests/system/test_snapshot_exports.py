"""A volume snapshot keeps a site's stamps, so only its servers can tell that it is outdated."""

import shutil

import anndata
import pytest

from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import load_result
from fedmatch.storage.continuity import write_stamp
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.servers import ServerPool
from tests.faults.cluster import RecordedCluster
from tests.system.commands import run_command


@pytest.fixture
def cluster(tmp_path):
    simulate_pair(tmp_path / "data", 4000, 1, "balanced", thread_count=1)
    with RecordedCluster(tmp_path, SIDES, 1, 1) as cluster:
        for side in SIDES:
            cluster.prepare_site(side, side, tmp_path / "data" / f"{side}.h5ad", "cells", donor_column="donor")
        cluster.start_processes()
        yield cluster


def take_snapshot(cluster, output_directory):
    site = cluster.nodes["protein"]
    site.kill_process()
    shutil.copytree(site.directory, output_directory)
    for path in output_directory.rglob(".caught-up"):
        write_stamp(path.parent)
    cluster.start_processes()
    return output_directory


def test_snapshot_exports_nothing_that_its_servers_know_to_be_outdated(cluster, tmp_path):
    run_ids = [cluster.wait_for_end(cluster.client.submit_run(*SIDES).run_id).run_id for _ in range(4)]
    labelled_id, removed_id, steward_id, other_id = run_ids
    snapshot, options = (
        take_snapshot(cluster, tmp_path / "snapshot"),
        ("--directory", cluster.nodes["protein"].directory),
    )
    cluster.wait_for_end(cluster.client.submit_run(*SIDES).run_id)  # The restarted site is now connected.
    cluster.client.transfer_labels(labelled_id, "label")
    cluster.client.remove_run(removed_id)
    run_command("site", "remove-run", steward_id, *options)
    with pytest.raises(UnavailableError, match="lacks a release"):
        load_result(snapshot, labelled_id)
    for run_id in (removed_id, steward_id):
        with pytest.raises(InputError, match="has been removed"):
            load_result(snapshot, run_id)
    assert load_result(snapshot, other_id).n_obs == 4000

    donor = anndata.read_h5ad(tmp_path / "data" / "protein.h5ad").obs["donor"].iloc[0]
    run_command("site", "withdraw", "--dataset", "cells", "--donor", donor, *options)
    with pytest.raises(UnavailableError, match="lacks a withdrawal"):
        load_result(snapshot, other_id)

    issue_node(cluster.directory / "authority", tmp_path / "west", "west", "site")
    shutil.copy(snapshot / "node.toml", tmp_path / "west")
    with pytest.raises(NotFoundError):
        ServerPool(tmp_path / "west").post_request(
            "server-1", api.GetRecord(other_id), RunRecord, path=messages.RECORD_PATH
        )


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a snapshot without servers looks like an intact disk"
)
def test_snapshot_without_servers_exports_no_removed_run(archive, tmp_path):
    directory, run_id = archive.get_node_directory("protein"), archive.run_ids["succeeded"]
    snapshot = shutil.copytree(directory, tmp_path / "snapshot")
    write_stamp(snapshot / "data")
    run_command("site", "remove-run", run_id, "--directory", directory, expected_code=3)
    with pytest.raises((InputError, UnavailableError)):
        load_result(snapshot, run_id)
