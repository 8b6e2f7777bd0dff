"""Nothing that a site sends depends on its cells' rows or names. Planted defects show that the checks can fail."""

from types import SimpleNamespace

import anndata
import numpy as np
import pytest

from fedmatch.deploy.consortium import describe_sites
from fedmatch.synthetic.writer import write_site
from tests.faults.checks.commits import (
    check_checkpoints_are_flushed,
    check_logged_records_are_flushed,
    check_results_and_releases_are_flushed,
)
from tests.faults.cluster import RecordedCluster
from tests.faults.defects import DEFECTS_FILE_NAME
from tests.faults.history import History
from tests.faults.record import load_record

SITES = describe_sites([4000] * 2, seed=1)
DATASET_NAMES = "original", "shuffled"


def prepare_datasets(cluster, name, site):
    paths = [cluster.directory.parent / f"{name}-{dataset_name}.h5ad" for dataset_name in DATASET_NAMES]
    write_site(site, paths[0], thread_count=1)
    cells = anndata.read_h5ad(paths[0])
    cells = cells[np.random.default_rng(0).permutation(len(cells))].copy()
    cells.obs_names = [f"other-{index}" for index in range(len(cells))]
    cells.write_h5ad(paths[1])
    for dataset_name, path in zip(DATASET_NAMES, paths, strict=True):
        cluster.prepare_site(name, site.side, path, dataset_name, donor_column="donor")


def complete_runs(cluster):
    """Complete a run of each pair of datasets, and a release."""
    cluster.start_processes()
    plans = [
        cluster.client.plan_run(*SITES, protein_dataset=name, rna_dataset=name, accept_inconclusive=True)
        for name in DATASET_NAMES
    ]
    run_ids = [cluster.client.submit_plan(plan).run_id for plan in plans]
    assert [cluster.wait_for_end(run_id).state for run_id in run_ids] == ["succeeded"] * len(run_ids)
    cluster.client.transfer_labels(run_ids[0], "label")
    return run_ids


@pytest.fixture(scope="module")
def runs(tmp_path_factory):
    with RecordedCluster(tmp_path_factory.mktemp("defects"), list(SITES), 1, 1, launcher="process_faults") as cluster:
        for name, site in SITES.items():
            prepare_datasets(cluster, name, site)
        correct_ids = complete_runs(cluster)
        for node in cluster.list_nodes("site"):
            node.kill_process(includes_children=True)
            (node.directory / DEFECTS_FILE_NAME).write_text(
                "encode-cell-indices skip-result-flushes skip-mirror-log-flushes"
            )
        defective_ids = complete_runs(cluster)
    history = History(load_record(cluster.record_directory))
    return SimpleNamespace(history=history, correct_ids=correct_ids, defective_ids=defective_ids)


def list_output_digests(history, site, run_ids):
    outputs = [event for event in history.list_events("site", "send", "StepOutput") if event["node"] == site]
    return [{(e["round"], e["step"], e["arrays"]) for e in outputs if e["run"] == run_id} for run_id in run_ids]


@pytest.mark.parametrize("site", SITES)
def test_no_output_depends_on_the_rows_or_names_of_the_cells(runs, site):
    original, shuffled = list_output_digests(runs.history, site, runs.correct_ids)
    assert original and original == shuffled


@pytest.mark.parametrize("site", SITES)
def test_encoded_cell_indices_are_found(runs, site):
    original, shuffled = list_output_digests(runs.history, site, runs.defective_ids)
    assert min(original ^ shuffled)[0] == 0


def test_unflushed_results_and_releases_are_found(runs):
    violations = "\n".join(check_results_and_releases_are_flushed(runs.history))
    assert not any(run_id in violations for run_id in runs.correct_ids)
    assert all(f"{site} confirmed results/{run_id}" in violations for site in SITES for run_id in runs.defective_ids)
    assert f"protein-1 confirmed releases/{runs.defective_ids[0]}" in violations


@pytest.mark.parametrize("check", [check_checkpoints_are_flushed, check_logged_records_are_flushed])
def test_unflushed_entries_of_the_log_are_found(runs, check):
    violations = "\n".join(check(runs.history))
    assert not any(run_id in violations for run_id in runs.correct_ids)
    assert all(run_id in violations for run_id in runs.defective_ids)


def test_unflushed_audit_entries_are_counted(runs):
    outputs = [event for event in runs.history.list_events("site", "send", "StepOutput") if "audit_id" in event]
    for run_ids, expected_count in ((runs.correct_ids, 2), (runs.defective_ids, 1)):
        assert {event["audit_copies"] for event in outputs if event["run"] in run_ids} == {expected_count}
