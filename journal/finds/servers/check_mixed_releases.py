"""Upgrades a cluster of release 0.5.0 node by node, and prints the commands' results for both releases' clients."""

import argparse
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
import harness


def select_python(python):
    harness.create_command = lambda *arguments: [python, "-m", "fedmatch", *map(str, arguments)]


def print_commands(cluster, state, release, python):
    select_python(python)
    name = f"{state}-{release}"

    def print_command(arguments):
        start_time = time.monotonic()
        result = cluster.run_researcher(*arguments, check=False, timeout_seconds=200)
        text = f"{len(result.stdout.splitlines())} lines {result.stderr.strip()[-250:]!r}"
        print(f"{name} | {arguments} | exit {result.returncode} | {text} | {time.monotonic() - start_time:.0f} s")

    print_command(("run", "submit", "--protein-site", "protein-1", "--rna-site", "rna-1", "--name", name))
    if name in ("one-old", "all-new"):  # Otherwise some node has another algorithm version than the client.
        print_command(("run", "wait", name))
    else:
        print_command(("run", "status", name))
        print_command(("run", "cancel", name))
    commands = [
        ("run", "list"),
        ("run", "list", "--name", "shared"),
        ("run", "status", "shared"),
        ("run", "transfer-labels", "own", "--column", "label"),
        ("run", "impute-proteins", "own"),
        ("run", "report", "shared", "--output", cluster.root / f"{name}.html"),
        ("datasets",),
    ]
    with ThreadPoolExecutor(3) as executor:
        list(executor.map(print_command, commands))


def check_upgrade(cluster, old_python):
    for researcher, name in ((harness.COLLEAGUE, "shared"), (harness.RESEARCHER, "own")):
        sites = "--protein-site", "protein-1", "--rna-site", "rna-1"
        cluster.run_researcher("run", "submit", *sites, "--name", name, researcher=researcher)
        cluster.run_researcher("run", "wait", name)
    steps = {"one": ["server-1"], "servers": ["server-2", "server-3"], "all": ["rna-1", "protein-1", "shard-1"]}
    for state, names in steps.items():
        select_python(sys.executable)
        cluster.kill_nodes(*names)
        cluster.start_nodes(*names)
        cluster.wait_for_links()
        print_commands(cluster, state, "old", old_python)
        print_commands(cluster, state, "new", sys.executable)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--old-python", required=True)
    select_python(old_python := parser.parse_args().old_python)
    harness.run_scenario(lambda cluster, _: check_upgrade(cluster, old_python), has_colleague=True, has_proxies=False)
