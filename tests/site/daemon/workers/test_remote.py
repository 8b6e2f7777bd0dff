"""The RNA site has two remote workers. The reference run is computed before they are admitted."""

import signal
import subprocess
import sys
from contextlib import ExitStack

import pytest

from fedmatch.deploy.diagnosis import diagnose_node
from fedmatch.deploy.ports import PortReservations
from fedmatch.site.daemon.workers.remote import dialer
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import load_layout
from fedmatch.synthetic.writer import simulate_pair
from tests.faults.cluster import RecordedCluster, list_site_names
from tests.system.commands import run_command, wait_until

SITES = PROTEIN_SITE, RNA_SITE = list_site_names(2)
WORKERS = ("first", "second")


def submit_run(cluster, **options):
    return cluster.client.submit_run(*SITES, **{"rna_dataset": "synthetic"} | options).run_id


def read_result(cluster, run_id):
    status = cluster.wait_for_end(run_id)
    assert status.state == "succeeded"
    return status.version, (cluster.nodes[RNA_SITE].data_directory / "results" / run_id).read_bytes()


def wait_for_workers(cluster, *counts):
    def get_counts():
        return next(site.worker_counts for site in cluster.client.get_overviews()[0].sites if site.name == RNA_SITE)

    wait_until(lambda: get_counts() == counts, 120)


def count_restarts(cluster, name):
    return (cluster.worker_root / f"{name}.log").read_text().count("restarting")


def start_worker(cluster, name):
    with (cluster.worker_root / f"{name}.log").open("ab") as log:
        command = [sys.executable, "-m", "fedmatch", "site", "worker", "--directory", cluster.worker_root / name]
        cluster.workers[name] = process = cluster.stack.enter_context(subprocess.Popen(command, stderr=log))
    cluster.stack.callback(process.kill)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    root, reservations = tmp_path_factory.mktemp("remote"), PortReservations()
    with RecordedCluster(root, SITES, 1, 1, launcher="gate") as cluster, ExitStack() as stack:
        cluster.prepare_synthetic_sites(4000)
        cluster.start_processes()
        cluster.reference = read_result(cluster, submit_run(cluster))
        cluster.worker_root, cluster.workers, cluster.stack = root, {}, stack
        for name in WORKERS:
            address = "--host", "127.0.0.1", "--port", reservations.reserve_port()
            options = "--output", root / name, "--directory", cluster.nodes[RNA_SITE].directory
            run_command("site", "add-worker", name, *address, *options)
            start_worker(cluster, name)
        yield cluster


def test_workers_compute_the_same_bytes_and_write_nothing(cluster):
    wait_for_workers(cluster, 2, 2)
    paths = sorted(cluster.worker_root.glob("[fs]*/*"))
    with cluster.nodes[RNA_SITE].hold_messages("request", "Accept") as list_held_runs:
        run_ids = [submit_run(cluster) for _ in range(4)]
        wait_until(lambda: len(list_held_runs()) == 4)
    assert [read_result(cluster, run_id) for run_id in run_ids] == [cluster.reference] * 4
    assert sorted(cluster.worker_root.glob("[fs]*/*")) == paths


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_runs_leave_a_failed_worker_which_joins_again(cluster, signal_number):
    wait_for_workers(cluster, 2, 2)
    with cluster.nodes[RNA_SITE].hold_messages("request", "Accept", first_round_index=2) as list_held_runs:
        run_ids = [submit_run(cluster) for _ in range(2)]
        wait_until(lambda: len(list_held_runs()) == 2)
        cluster.workers["first"].send_signal(signal_number)
    assert [read_result(cluster, run_id) for run_id in run_ids] == [cluster.reference] * 2
    assert not cluster.read_events(RNA_SITE, "send", "Rejected")
    wait_for_workers(cluster, 1, 2)
    if signal_number == signal.SIGKILL:
        start_worker(cluster, "first")
    else:
        cluster.workers["first"].send_signal(signal.SIGCONT)
    wait_for_workers(cluster, 2, 2)


def test_workers_clear_their_memory_while_the_site_is_frozen(cluster):
    wait_for_workers(cluster, 2, 2)
    counts = {name: count_restarts(cluster, name) for name in WORKERS}
    cluster.nodes[RNA_SITE].stop_process()
    try:
        wait_until(lambda: all(count_restarts(cluster, name) > count for name, count in counts.items()), 30)
    finally:
        cluster.nodes[RNA_SITE].continue_process()
    assert read_result(cluster, submit_run(cluster)) == cluster.reference


def test_probe_names_the_workers_that_hold_a_dataset(cluster, monkeypatch):
    wait_for_workers(cluster, 2, 2)
    monkeypatch.setattr(dialer, "_PROBE_SECONDS", 3)
    layout = load_layout(cluster.nodes[RNA_SITE].directory)
    assert len(dialer.list_uncleared_workers(layout.directory, {list_registrations(layout)[-1].info.digest})) == 2


def test_worker_that_cannot_restart_ends():
    script = "import sys; from fedmatch.site.daemon.workers.remote import listener; sys.executable = '/absent'\n"
    script += "try: listener._restart_process()\nfinally: sys.exit(0)"
    assert subprocess.run([sys.executable, "-c", script], check=False, capture_output=True).returncode == 1


def test_check_and_withdrawal_name_a_frozen_worker_and_the_other_restarts(cluster, tmp_path):
    simulate_pair(tmp_path / "data", 3000, 1, "balanced", thread_count=1)
    cluster.prepare_site(RNA_SITE, "rna", tmp_path / "data" / "rna.h5ad", donor_column="donor")
    layout = load_layout(directory := cluster.nodes[RNA_SITE].directory)
    donor = open_dataset(layout, list_registrations(layout)[-1].info.digest).donor_names[0]
    wait_until(lambda: any(len(site.datasets) == 2 for site in cluster.client.get_overviews()[0].sites))
    wait_for_workers(cluster, 2, 2)
    cluster.workers["first"].send_signal(signal.SIGSTOP)
    wait_for_workers(cluster, 1, 2)
    findings = {finding.subject: finding.is_ok for finding in diagnose_node(directory, (), 0)}
    assert (findings["worker first"], findings["worker second"]) == (False, True)
    restart_count = count_restarts(cluster, "second")
    with cluster.nodes[RNA_SITE].hold_messages("request", "Accept") as list_held_runs:
        run_id = submit_run(cluster, rna_dataset="cells")
        wait_until(list_held_runs)
        options = "--dataset", "cells", "--donor", donor, "--directory", directory
        output = run_command("site", "withdraw", *options, expected_code=3)
        wait_until(lambda: count_restarts(cluster, "second") > restart_count, 30)
    assert "worker first may still hold" in output.stderr and "worker second" not in output.stderr
    assert cluster.wait_for_end(run_id).state == "failed"
    cluster.workers["first"].send_signal(signal.SIGCONT)


def test_worker_accepts_only_its_own_pair_and_is_disconnected_when_removed(cluster, tmp_path):
    wait_for_workers(cluster, 2, 2)
    directory = cluster.nodes[RNA_SITE].directory
    for file_name in ("key.pem", "certificate.pem"):  # The site's own identity, which the consortium's CA has signed.
        (tmp_path / "workers" / "first").mkdir(parents=True, exist_ok=True)
        (tmp_path / "workers" / "first" / file_name).write_bytes((directory / file_name).read_bytes())
    for file_name in ("peer.pem", "worker.toml"):
        (tmp_path / "workers" / "first" / file_name).write_bytes((directory / "workers/first" / file_name).read_bytes())
    assert dialer.probe_workers(tmp_path, 1)["first"] is not None
    assert dialer.probe_workers(directory) == dict.fromkeys(WORKERS)
    restart_count = count_restarts(cluster, "first")
    run_command("site", "remove-worker", "first", "--directory", directory)
    wait_for_workers(cluster, 1, 1)
    wait_until(lambda: count_restarts(cluster, "first") > restart_count, 30)
    assert read_result(cluster, submit_run(cluster)) == cluster.reference
