"""Upgrades a consortium of the previous release one node at a time, while researchers of both releases submit runs.

It fails unless
- after each step, every unfinished run ends or asks for the upgrade of a node that has not been upgraded,
- in the recommended order, a run between two sites of one release succeeds after each step,
- at the end, every run has ended, and one that did not succeed says to submit it again,
- every run that was reported as succeeded keeps its version, and exports what its sites exported at the time, and
- a run of the previous release accepts a label transfer, and a new run succeeds for every pair of sites.
"""

import argparse
import json
import os
import random
import re
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import anndata

import fedmatch
from fedmatch.deploy.consortium import upgrade_site_dataset
from fedmatch.deploy.local import LOG_NAME, LocalCluster
from fedmatch.deploy.warm_up import warm_up_kernels
from fedmatch.site.export import load_result
from tests.archives.exports import assert_same_export
from tests.archives.previous_release import extract_previous_release

PAIRS = (("protein-1", "rna-1"), ("protein-2", "rna-2"), ("protein-1", "rna-2"))
SITES = ("protein-1", "rna-1", "protein-2", "rna-2")
ORDERS = {
    "recommended": ("server-1", "shard-1", *SITES, "server-2", "shard-2"),
    "servers-first": ("server-1", "server-2", "shard-1", "shard-2", *SITES),
    "sites-first": (*SITES, "shard-1", "shard-2", "server-1", "server-2"),
}
UPGRADE_PATTERN = r"(\S+) has an older release of fedmatch and must be upgraded"
ROUND_DEADLINE_SECONDS = 5
TIMEOUT_SECONDS = 120


class RollingUpgrade:
    def __init__(self, directory, cell_count):
        self.directory = directory
        self.environments = {"previous": extract_previous_release(directory / "previous"), "current": dict(os.environ)}
        options = ("--sites", 4, "--servers", 2, "--shards", 2, "--round-deadline", ROUND_DEADLINE_SECONDS)
        self.run_command(
            "previous", "cluster", "up", "--directory", directory / "cluster", "--cells", cell_count, *options
        )
        self.cluster = LocalCluster(directory / "cluster")
        self.client = fedmatch.Client(self.cluster.directory)
        self.releases = dict.fromkeys(self.cluster.processes, "previous")
        self.runs = {}
        """The sites of each confirmed submission."""
        self.versions = {}
        self.exports = {}
        self.refusals = Counter()

    def run_command(self, release, *arguments, check=True):
        command = [sys.executable, "-m", "fedmatch", *map(str, arguments)]
        result = subprocess.run(command, env=self.environments[release], capture_output=True, text=True, check=False)
        assert "Traceback" not in result.stderr and not (check and result.returncode), f"{command}: {result.stderr}"
        return result

    def get_directory(self, name):
        return Path(self.cluster.processes[name].node_directory)

    def submit_run(self, release, sites, seed):
        options = ("--cluster", self.cluster.directory, "--protein-site", sites[0], "--rna-site", sites[1])
        result = self.run_command(release, "run", "submit", *options, "--seed", seed, "--json", check=False)
        if result.returncode:
            self.refusals[release, re.sub(r"\b[0-9a-f]{24}\b", "RUN", result.stderr.strip())] += 1
            return None
        run_id = json.loads(result.stdout)["run_id"]
        self.runs[run_id] = sites
        return run_id

    def submit_continuously(self, release, is_stopped):
        generator = random.Random(release)
        while not is_stopped.is_set():
            self.submit_run(release, generator.choice(PAIRS), generator.randrange(1000))
            is_stopped.wait(2)

    def read_statuses(self, run_ids):
        statuses = {run_id: self.client.get_status(run_id) for run_id in run_ids}
        for run_id, status in statuses.items():
            if status.state == "succeeded" or run_id in self.versions:
                expected = ("succeeded", self.versions.setdefault(run_id, status.version))
                assert (status.state, status.version) == expected, f"a finished run has changed: {status}"
        return statuses

    def names_node_to_upgrade(self, status):
        match = re.search(UPGRADE_PATTERN, status.reason or "")
        return match is not None and self.releases.get(match[1]) == "previous"

    def wait_for_runs(self):
        """Wait until each run submitted so far has ended or names a node to upgrade, and return their statuses."""
        deadline, statuses, pending = time.monotonic() + TIMEOUT_SECONDS, {}, list(self.runs)
        while pending:
            assert time.monotonic() < deadline, f"stalled with {self.releases}: {[statuses[key] for key in pending]}"
            time.sleep(0.5)
            statuses |= self.read_statuses(pending)
            pending = [
                key for key in pending if not (statuses[key].is_terminal or self.names_node_to_upgrade(statuses[key]))
            ]
        return statuses

    def export_results(self, site):
        """Export, with the previous release, the finished runs of a site that is about to be upgraded."""

        def export_result(run_id):
            path = self.directory / f"{run_id}-{site}.h5ad"
            self.run_command(
                "previous", "site", "export", run_id, "--directory", self.get_directory(site), "--output", path
            )
            self.exports[run_id, site] = path

        with ThreadPoolExecutor(4) as executor:
            list(executor.map(export_result, [run_id for run_id in self.versions if site in self.runs[run_id]]))

    def upgrade_node(self, name):
        is_site = self.cluster.processes[name].role == "site"
        if is_site:
            self.export_results(name)
        self.cluster.stop_processes([name])
        if is_site:
            upgrade_site_dataset(self.cluster, name)
        self.cluster.start_processes([name])
        self.releases[name] = "current"

    def submit_between_equal_sites(self):
        pairs = [sites for sites in PAIRS if self.releases[sites[0]] == self.releases[sites[1]]]
        return [self.submit_run(self.releases[sites[0]], sites, 0) for sites in pairs]

    def upgrade_under_load(self, names):
        is_recommended = names == ORDERS["recommended"]
        is_stopped = threading.Event()
        with ThreadPoolExecutor() as executor:
            loads = [executor.submit(self.submit_continuously, release, is_stopped) for release in self.environments]
            try:
                for name in names:
                    self.upgrade_node(name)
                    time.sleep(ROUND_DEADLINE_SECONDS)
                    matched_run_ids = self.submit_between_equal_sites() if is_recommended else []
                    print_statuses(f"upgraded {name}", self.wait_for_runs())
                    assert self.versions.keys() >= set(matched_run_ids), "sites of one release could not run"
                    self.cluster.check_processes()
            finally:
                is_stopped.set()
            for load in loads:
                load.result()

    def check_outcome(self, old_run_id):
        new_run_ids = [self.submit_run("current", sites, 0) for sites in PAIRS]
        statuses = self.wait_for_runs()
        print_statuses("at the end", statuses)
        assert all(run_id in self.versions for run_id in new_run_ids), f"a new run did not succeed: {self.refusals}"
        for status in statuses.values():
            assert status.state == "succeeded" or re.search("submit .*again", status.reason or "", re.I), status
        for run_id in self.versions:
            for site in self.runs[run_id]:
                result = load_result(self.get_directory(site), run_id)
                assert result.uns["match"]["version"] == self.versions[run_id]
                if path := self.exports.get((run_id, site)):
                    assert_same_export(result, anndata.read_h5ad(path))
        self.client.transfer_labels(old_run_id, "label")
        assert load_result(self.get_directory(self.runs[old_run_id][0]), old_run_id).obs["match_label"].notna().any()
        assert not list(self.cluster.directory.rglob("*.corrupt-*")), "a ledger was quarantined"
        for name in self.releases:
            assert "Traceback" not in (self.get_directory(name) / LOG_NAME).read_text(), f"see the log of {name}"


def print_statuses(title, statuses):
    print(f"{title}:", flush=True)
    for (state, reason), count in Counter((status.state, status.reason) for status in statuses.values()).most_common():
        print(f"  {count:4} {state}{f': {reason}' if reason else ''}", flush=True)


def order_nodes(cluster, order, seed):
    if order == "random":
        return random.Random(seed).sample(list(cluster.processes), len(cluster.processes))
    return ORDERS[order]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--order", choices=[*ORDERS, "random"], default="recommended")
    parser.add_argument("--seed", type=int, default=0, help="of the random order")
    parser.add_argument("--cells", type=int, default=8000)
    parser.add_argument("--directory", type=Path, help="a new directory to keep; default: a temporary one")
    arguments = parser.parse_args()
    warm_up_kernels()
    with tempfile.TemporaryDirectory(prefix="fedmatch-upgrade-") as temporary_name:
        upgrade = RollingUpgrade((arguments.directory or Path(temporary_name)).absolute(), arguments.cells)
        try:
            old_run_ids = [upgrade.submit_run("previous", sites, 0) for sites in PAIRS]
            print_statuses("before the upgrade", upgrade.wait_for_runs())
            assert upgrade.versions.keys() == set(old_run_ids)
            upgrade.upgrade_under_load(order_nodes(upgrade.cluster, arguments.order, arguments.seed))
            upgrade.check_outcome(old_run_ids[0])
        finally:
            upgrade.cluster.stop_processes()
    for (release, message), count in upgrade.refusals.items():
        print(f"{count} submissions of the {release} release were not confirmed: {message}")
    print(f"Passed: {len(upgrade.versions)} of {len(upgrade.runs)} runs succeeded, and none of those was lost.")
    print(f"{len(upgrade.exports)} exports of the previous release are unchanged.")


if __name__ == "__main__":
    main()
