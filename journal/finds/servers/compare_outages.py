"""Prints what each read and write of a researcher returns in a series of ordinary outages.

Run it with the Python of two releases, and compare the outputs.
"""

import shutil
import signal
import sys
import time
import warnings
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
from harness import COLLEAGUE, RESEARCHER, run_scenario


def print_result(state, label, function):
    start_time = time.monotonic()
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        try:
            text = f"ok {function()}"
        except Exception as error:
            text = f"{type(error).__name__} {str(error)[:230]}"
    seconds = time.monotonic() - start_time
    print(f"{state} | {label} | {text} {[str(w.message)[:150] for w in caught] or ''} | {seconds:.0f} s")


def print_results(cluster, state, run_ids):
    create_client = cluster.create_client
    calls = {
        "list": lambda: [status.name for status in create_client().list_runs(8) if status.name],
        "list site=protein-1": lambda: [s.name for s in create_client().list_runs(site="protein-1") if s.name],
        "list site=rna-2": lambda: [s.name for s in create_client().list_runs(site="rna-2") if s.name],
        "datasets": lambda: sorted(create_client().list_datasets()),
        "plan rna-2": lambda: bool(create_client().plan_run("protein-1", "rna-2")),
        "status by name own-2": lambda: create_client().get_status("own-2").state,
        "status by name other-1": lambda: create_client().get_status("other-1").state,
    }
    for name, run_id in run_ids.items():
        calls[f"status {name}"] = lambda run_id=run_id: create_client().get_status(run_id).state
        calls[f"record {name}"] = lambda run_id=run_id: len(create_client().get_record(run_id).commits)
    for label, function in calls.items():
        print_result(state, label, function)


def restart_nodes(cluster, *names):
    cluster.kill_nodes(*(name for name in names if name in cluster.processes))
    cluster.start_nodes(*names)
    cluster.wait_for_links()
    time.sleep(6)


def compare_outages(cluster, _):
    run_ids = {}
    for prefix, researcher in (("own", RESEARCHER), ("other", COLLEAGUE)):
        for index in (1, 2):
            name = f"{prefix}-{index}"
            client = cluster.create_client(researcher)
            run_ids[name] = client.submit_run("protein-1", f"rna-{index}", name=name, accept_inconclusive=True).run_id
    for run_id in run_ids.values():
        print(cluster.create_client().wait_for_run(run_id, timeout_seconds=200).state)
    time.sleep(3)
    print_results(cluster, "all up", run_ids)
    cluster.kill_nodes("rna-2")
    print_results(cluster, "rna-2 down", run_ids)
    cluster.kill_nodes("server-1")
    print_results(cluster, "rna-2, server-1 down", run_ids)
    shutil.rmtree(cluster.get_directory("server-1") / "data")
    restart_nodes(cluster, "server-1")
    print_results(cluster, "rna-2 down, server-1 empty", run_ids)
    for server in cluster.servers:
        path = cluster.get_directory(server) / "node.toml"
        path.write_text('retired_sites = ["rna-2"]\n' + path.read_text())
    restart_nodes(cluster, *cluster.servers)
    print_results(cluster, "rna-2 retired, server-1 was empty", run_ids)
    cluster.signal_nodes(signal.SIGKILL, "server-3")
    print_results(cluster, "rna-2 retired, server-3 down", run_ids)


if __name__ == "__main__":
    run_scenario(compare_outages, sites=("protein-1", "rna-1", "rna-2"), has_colleague=True, has_proxies=False)
