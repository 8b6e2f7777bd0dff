"""A volume snapshot keeps a site's ctime markers, so only its servers can tell that it is outdated."""

import fcntl
import shutil

import anndata
import pytest
from msgspec.structs import replace

from fedmatch import annotate
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.pki.authority import issue_node
from fedmatch.protocol import api, messages
from fedmatch.protocol.records import RunRecord
from fedmatch.protocol.spec import SIDES
from fedmatch.site.export import load_result
from fedmatch.site.storage.layout import load_layout
from fedmatch.storage.continuity import write_ctime_marker
from fedmatch.storage.files import open_descriptor
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import write_node_config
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
        write_ctime_marker(path.parent)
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


def test_snapshot_without_servers_exports_a_removed_run_only_offline(archive, tmp_path):
    directory, run_id = archive.get_node_directory("protein"), archive.run_ids["succeeded"]
    snapshot = shutil.copytree(directory, tmp_path / "snapshot")
    write_ctime_marker(snapshot / "data")
    assert load_result(directory, run_id).n_obs  # Its servers are in the same directory, and no more current.
    run_command("site", "remove-run", run_id, "--directory", directory, expected_code=3)
    with pytest.raises(UnavailableError, match="--offline"):
        load_result(snapshot, run_id)
    export = "site", "export", run_id, "--directory", snapshot, "--output", tmp_path / "result.h5ad"
    report = "run", "report", run_id, "--site-directory", snapshot, "--output", tmp_path / "report.html"
    for arguments in (export, report):
        run_command(*arguments, expected_code=3)
        run_command(*arguments, "--offline")
    cells = anndata.AnnData(obs=anndata.read_h5ad(tmp_path / "result.h5ad").obs[[]])
    annotate(cells, snapshot, run_id, offline=True)
    assert "match_pair" in cells.obs


def test_withdrawal_in_a_copy_does_not_write_to_the_mirror_of_the_serving_site(archive, tmp_path):
    layout = load_layout(archive.get_node_directory("protein"))
    write_node_config(layout.directory, replace(layout.config, mirror_directory=str(layout.mirror_directory)))
    copy = shutil.copytree(layout.directory, tmp_path / "copy")
    with open_descriptor(layout.mirror_directory) as descriptor:
        fcntl.flock(descriptor, fcntl.LOCK_EX)  # As the serving process does.
        arguments = "site", "withdraw", "--dataset", "cells", "--donor", "anyone", "--directory", copy
        assert "nothing was erased" in run_command(*arguments, expected_code=3).stderr
