"""The RNA site has one worker process. The reference run is computed before that is configured."""

import psutil
import pytest

from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import simulate_pair
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.faults.worker_faults import has_ended, list_ready_workers, set_worker_count
from tests.system.commands import run_command, wait_until

SITES = PROTEIN_SITE, RNA_SITE = list_site_names(2)


def submit_run(cluster, rna_dataset="synthetic"):
    return cluster.client.submit_run(*SITES, rna_dataset=rna_dataset).run_id


def read_result(cluster, run_id):
    status = cluster.wait_for_end(run_id)
    assert status.state == "succeeded"
    return status.version, (cluster.nodes[RNA_SITE].data_directory / "results" / run_id).read_bytes()


def wait_for_worker(cluster):
    return wait_until(lambda: list_ready_workers(cluster.nodes[RNA_SITE]), 60)[0]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with RecordedCluster(tmp_path_factory.mktemp("workers"), SITES, 1, 1, launcher="gate", thread_count=4) as cluster:
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        cluster.reference, node = read_result(cluster, submit_run(cluster)), cluster.nodes[RNA_SITE]
        node.kill_process()
        set_worker_count(node, 1)
        cluster.start_processes()
        yield cluster


def test_small_site_starts_no_worker_by_default(cluster):
    assert not psutil.Process(cluster.nodes[PROTEIN_SITE].process.pid).children()


def test_worker_computes_concurrent_runs_with_the_same_bytes(cluster):
    worker = wait_for_worker(cluster)
    assert read_result(cluster, submit_run(cluster)) == cluster.reference
    descriptor_count, read_bytes = worker.num_fds(), worker.io_counters().read_chars
    run_ids = [submit_run(cluster) for _ in range(3)]
    assert [read_result(cluster, run_id) for run_id in run_ids] == [cluster.reference] * 3
    assert worker.io_counters().read_chars > read_bytes
    wait_until(lambda: worker.num_fds() <= descriptor_count, 10)


@pytest.mark.parametrize("inject_fault", [psutil.Process.kill, psutil.Process.suspend])
def test_worker_that_fails_in_a_round_is_replaced_and_no_round_is_repeated(cluster, inject_fault):
    worker, rejection_count = wait_for_worker(cluster), len(cluster.read_events(RNA_SITE, "send", "Rejected"))
    with cluster.nodes[RNA_SITE].hold_messages("request", "Accept", first_round_index=2) as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(list_held_runs)
        inject_fault(worker)
    assert read_result(cluster, run_id) == cluster.reference
    assert len(cluster.read_events(RNA_SITE, "send", "Rejected")) == rejection_count
    wait_until(lambda: has_ended(worker), 15)
    assert wait_for_worker(cluster) != worker


def test_worker_reads_the_mirror_of_a_damaged_dataset(cluster):
    wait_for_worker(cluster)
    layout = load_layout(cluster.nodes[RNA_SITE].directory)
    paths = list((layout.dataset_roots[0] / list_registrations(layout)[0].info.digest).glob("*.npy"))
    contents = [path.read_bytes() for path in paths]
    with cluster.nodes[RNA_SITE].hold_messages("request", "Accept", first_round_index=5) as list_held_runs:
        run_id = submit_run(cluster)
        wait_until(list_held_runs)
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content[:128].ljust(len(content), b"\1"))
    assert read_result(cluster, run_id) == cluster.reference
    wait_until(lambda: [path.read_bytes() for path in paths] == contents, 30)


@pytest.mark.parametrize("is_stopped", [False, True])
def test_worker_ends_with_its_killed_site(cluster, is_stopped):
    worker = wait_for_worker(cluster)
    if is_stopped:
        worker.suspend()
    cluster.nodes[RNA_SITE].kill_process()
    wait_until(lambda: has_ended(worker), 10)
    cluster.start_processes()


def test_withdrawal_fails_the_run_and_ends_the_worker_that_has_read_the_dataset(cluster, tmp_path):
    simulate_pair(tmp_path / "data", 3000, 1, "balanced", thread_count=1)
    cluster.prepare_site(RNA_SITE, "rna", tmp_path / "data" / "rna.h5ad", donor_column="donor")
    node, worker = cluster.nodes[RNA_SITE], wait_for_worker(cluster)
    layout = load_layout(node.directory)
    donor = open_dataset(layout, list_registrations(layout)[-1].info.digest).donor_names[0]
    wait_until(lambda: any(len(site.datasets) == 2 for site in cluster.client.get_overviews()[0].sites))
    with node.hold_messages("request", "Accept") as list_held_runs:
        run_id = submit_run(cluster, "cells")
        wait_until(list_held_runs)
        run_command("site", "withdraw", "--dataset", "cells", "--donor", donor, "--directory", node.directory)
        wait_until(lambda: has_ended(worker), 30)
    assert cluster.wait_for_end(run_id).state == "failed"
    wait_for_worker(cluster)
    assert read_result(cluster, submit_run(cluster)) == cluster.reference
