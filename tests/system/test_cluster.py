"""`fedmatch cluster` and `fedmatch run` on real processes."""

import json
import shutil
import subprocess
from pathlib import Path

import anndata
import pandas as pd
import psutil
import pytest

from fedmatch import Client
from fedmatch.deploy.local import LocalCluster
from fedmatch.errors import InputError, NotFoundError, UnavailableError
from fedmatch.site.export import load_result
from fedmatch.synthetic.truth import get_links
from tests.faults.gate import hold_messages
from tests.system.commands import run_command, run_json_command, wait_until
from tests.system.gated_node import restart_with_gate

SITES = ("protein-1", "rna-1")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cluster")
    run_command("cluster", "up", "--directory", directory, "--cells", 8000, "--shards", 1, "--round-deadline", 2)
    yield LocalCluster(directory)
    run_command("cluster", "down", "--directory", directory)
    assert not any(map(LocalCluster(directory).find_process, LocalCluster(directory).processes))


@pytest.fixture(scope="module")
def client(cluster):
    return Client(cluster.directory)


@pytest.fixture(scope="module")
def reference(client):
    status = client.wait_for_run(client.submit_run(*SITES).run_id)
    assert status.state == "succeeded"
    return status


def get_directory(cluster, name):
    return Path(cluster.processes[name].node_directory)


def kill_process(cluster, name):
    cluster.find_process(name).kill()
    wait_until(lambda: cluster.find_process(name) is None)


def test_commands_submit_wait_list_and_export(cluster, reference, tmp_path):
    options = ("--cluster", cluster.directory)
    run = run_json_command("run", "submit", *options, "--protein-site", "protein-1", "--rna-site", "rna-1")
    finished = run_json_command("run", "wait", run["run_id"], *options)
    assert (finished["state"], finished["version"]) == ("succeeded", reference.version)
    assert run_json_command("run", "status", run["run_id"], *options) == finished
    assert run_json_command("run", "list", *options)[0] == finished
    site_options = ("--directory", get_directory(cluster, "rna-1"))
    run_command("site", "export", run["run_id"], *site_options, "--output", tmp_path / "half.h5ad")
    assert anndata.read_h5ad(tmp_path / "half.h5ad").uns["match"]["version"] == reference.version
    lines = run_command("site", "audit", *site_options, "--run", run["run_id"], "--json").stdout.splitlines()
    summaries = [entry for entry in map(json.loads, lines) if entry["kind"] == "summary"]
    assert [entry["round_index"] for entry in summaries] == list(range(finished["rounds"]))


def test_seed_and_sample_size_are_part_of_the_version(client, reference):
    plans = [client.plan_run(*SITES, seed=1), client.plan_run(*SITES, sample_size="all")]
    run_ids = [client.submit_plan(plan).run_id for plan in plans]
    statuses = [client.wait_for_run(run_id) for run_id in run_ids]
    assert [status.state for status in statuses] == ["succeeded"] * 2
    assert len({reference.version, *(status.version for status in statuses)}) == 3


def test_repeated_submit_starts_one_run(client):
    plan = client.plan_run(*SITES)
    client.submit_plan(plan)
    status = client.wait_for_run(plan.run_id)
    assert client.submit_plan(plan) == status
    assert [listed.run_id for listed in client.list_runs()].count(plan.run_id) == 1


@pytest.mark.parametrize("name", ["protein-1", "rna-1", "server-1", "shard-1"])
def test_kill_in_mid_run_gives_the_same_version(cluster, client, reference, name):
    with hold_messages(restart_with_gate(cluster, "rna-1"), "request", "Accept") as list_held_runs:
        run_id = client.submit_run(*SITES).run_id
        wait_until(lambda: run_id in list_held_runs())
        status = client.get_status(run_id)
        assert (status.rounds, status.is_terminal) == (1, False)
        kill_process(cluster, name)
    process = subprocess.Popen(cluster.processes[name].command, stderr=subprocess.DEVNULL)
    status = client.wait_for_run(run_id, timeout_seconds=120)
    assert (status.state, status.version) == ("succeeded", reference.version)
    assert cluster.find_process(name) == psutil.Process(process.pid)


def test_absent_site_pauses_runs_and_a_cancel_waits_for_it(cluster, client, reference):
    kill_process(cluster, "rna-1")
    kept, cancelled = (client.submit_run(*SITES).run_id for _ in range(2))
    wait_until(lambda: client.get_status(kept).state == "paused")
    assert client.get_status(kept).waiting_for == ("rna-1",)
    run_command("run", "wait", kept, "--cluster", cluster.directory, "--timeout", 0, expected_code=5)
    assert client.cancel_run(cancelled).is_cancel_requested
    with pytest.raises(UnavailableError, match="not succeeded"):
        load_result(get_directory(cluster, "protein-1"), kept)
    cluster.start_processes()
    assert client.wait_for_run(kept).version == reference.version
    status = run_json_command("run", "wait", cancelled, "--cluster", cluster.directory, expected_code=4)
    assert (status["state"], status["rounds"]) == ("cancelled", 0)


def test_site_without_disk_or_mirror_replays_its_results(cluster, reference):
    directory = get_directory(cluster, "protein-1")
    expected = load_result(directory, reference.run_id)
    kill_process(cluster, "protein-1")
    for name in ("data", "mirror"):
        shutil.rmtree(directory / name)
    cluster.start_processes()
    wait_until((directory / "data" / "results" / reference.run_id).exists)
    pd.testing.assert_frame_equal(load_result(directory, reference.run_id).obs, expected.obs)


def test_server_without_disk_recovers_the_run_list(cluster, client, reference):
    expected = client.list_runs()
    kill_process(cluster, "server-1")
    shutil.rmtree(cluster.processes["server-1"].data_directory)
    cluster.start_processes()
    cluster.wait_until_ready()
    assert client.list_runs() == expected


def test_too_few_links_are_refused_before_any_array_leaves(cluster, client):
    status = client.wait_for_run(client.submit_run(*SITES, links=get_links()[:4]).run_id)
    assert (status.state, status.rounds) == ("refused", 0)
    assert "at least 5" in status.reason
    arguments = ("site", "audit", "--run", status.run_id, "--json", "--directory")
    lines = "".join(run_command(*arguments, get_directory(cluster, site)).stdout for site in SITES).splitlines()
    assert {(entry["kind"], entry["byte_count"]) for entry in map(json.loads, lines)} == {("denial", 0)}


def test_removed_run_leaves_the_list_and_the_sites(cluster, client):
    run_id = client.wait_for_run(client.submit_run(*SITES, seed=5).run_id).run_id
    client.remove_run(run_id)
    assert run_id not in [status.run_id for status in client.list_runs()]
    for site in SITES:
        # Only the three copies of the empty tombstone remain, and the mirror's copy of the run record.
        wait_until(
            lambda site=site: (
                sorted(p.parent.name for p in get_directory(cluster, site).rglob(run_id))
                == ["records"] + ["removed-runs"] * 3
            )
        )
        with pytest.raises(InputError, match="removed"):
            load_result(get_directory(cluster, site), run_id)


def test_invalid_requests_name_their_cause(client):
    with pytest.raises(NotFoundError, match="site rna-9 has not connected"):
        client.submit_run("protein-1", "rna-9")
    with pytest.raises(InputError, match="rna-1 publishes no protein dataset"):
        client.submit_run("rna-1", "protein-1")
    with pytest.raises(InputError, match="sample size must be"):
        client.submit_run(*SITES, sample_size=3)
    with pytest.raises(InputError, match="not a run id"):
        client.get_status("../ledger")
    with pytest.raises(NotFoundError, match="unknown"):
        client.wait_for_run("0" * 24)
