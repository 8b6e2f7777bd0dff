"""A filtered run through edits of its column and losses of the site's disks, on real processes."""

import shutil
from contextlib import suppress

import anndata
import numpy as np
import pandas as pd
import pytest

import fedmatch
from fedmatch.datasets.options import PrepareOptions
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.protocol.spec import SIDES
from fedmatch.releases.interfaces import describe_refusal
from fedmatch.site.commands.prepare import register_dataset
from fedmatch.site.export import load_result
from fedmatch.site.storage.catalog import find_registration
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import simulate_pair
from fedmatch.transport.config import NodeConfig
from tests.system.commands import wait_until


class FilteredRun:
    def __init__(self, cluster, source_path):
        self.cluster, self.source_path = cluster, source_path
        self.directory = get_node_directory(cluster.directory, "rna")
        client = fedmatch.Client(cluster.directory)
        self.run_id = client.submit_run(*SIDES, rna_where="quality=good").run_id
        status = client.wait_for_run(self.run_id)
        assert status.state == "succeeded", status.reason
        self.expected = self.wait_for_result()

    def edit_column(self):
        """Deselect the duplicate cells. They do not vote, so no meta-cell's label changes."""
        cells = anndata.read_h5ad(self.source_path)
        is_edited = cells.obs_names.str.startswith("copy")
        assert (self.expected["match_pair"][is_edited] >= 0).any()
        cells.obs["quality"] = np.where(is_edited, "poor", "good")
        cells.write_h5ad(self.source_path)
        options = find_registration(layout := load_layout(self.directory), "cells").options
        register_dataset(layout, "cells", str(self.source_path), options, thread_count=1)

    def restart_without(self, *patterns):
        self.cluster.stop_processes(["rna"])
        for path in [path for pattern in patterns for path in self.directory.glob(pattern)]:
            shutil.rmtree(path)
        self.cluster.start_processes()

    def wait_for_result(self):
        def try_loading():
            with suppress(UnavailableError, NotFoundError):
                return [load_result(self.directory, self.run_id).obs]

        return wait_until(try_loading, 60)[0]


@pytest.fixture
def run(tmp_path):
    simulate_pair(tmp_path / "data", 4000, 1, "balanced", thread_count=1)
    cells = anndata.read_h5ad(source_path := tmp_path / "data" / "rna.h5ad")
    copies = cells[:20].copy()
    copies.obs_names = [f"copy{index}" for index in range(len(copies))]
    cells = anndata.concat([cells, copies])
    cells.obs["quality"] = "good"
    cells.write_h5ad(source_path)
    cluster = LocalCluster.create(tmp_path / "cluster", SIDES, 1, 1, NodeConfig())
    for side in SIDES:
        layout, source = load_layout(get_node_directory(cluster.directory, side)), tmp_path / "data" / f"{side}.h5ad"
        options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor")
        register_dataset(layout, "cells", str(source), options, thread_count=1)
    start_cluster(cluster)
    try:
        yield FilteredRun(cluster, source_path)
    finally:
        cluster.stop_processes()


def test_replay_without_the_mask_gives_the_original_result_or_a_final_error(run):
    run.restart_without("data", "mirror", "columns")
    pd.testing.assert_frame_equal(run.wait_for_result(), run.expected)
    run.edit_column()
    run.restart_without("data", "mirror")
    pd.testing.assert_frame_equal(run.wait_for_result(), run.expected)
    run.restart_without("data", "mirror", "columns")
    with pytest.raises(InputError, match="round 0 differs"):
        run.wait_for_result()


def test_final_checkpoint_is_not_combined_with_another_mask(run):
    run.edit_column()
    run.restart_without("columns", "*/columns", "*/results")
    with pytest.raises(InputError, match="cell mask was lost"):
        run.wait_for_result()


def test_mask_is_mirrored_again_after_the_loss_of_the_mirror(run):
    run.edit_column()
    run.restart_without("mirror")
    wait_until(lambda: list(run.directory.glob("mirror/columns/*/[!.]*")), 60)
    run.restart_without("data", "mirror/results", "mirror/checkpoints")
    pd.testing.assert_frame_equal(run.wait_for_result(), run.expected)


def test_new_run_is_refused_after_an_edit_of_the_selected_cells(run):
    run.edit_column()
    client = fedmatch.Client(run.cluster.directory)
    status = client.wait_for_run(client.submit_run(*SIDES, rna_where="quality=good").run_id, timeout_seconds=60)
    assert status.state == "refused"
    assert status.reason.endswith(describe_refusal("quality"))
