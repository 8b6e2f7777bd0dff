"""Admission control at full size: 60,000 meta-cells a site, all of them in every round."""

import re
from pathlib import Path

import anndata
import numpy as np
import pandas as pd
from msgspec.structs import replace

from fedmatch.site.governance.policy import load_policy, write_policy
from fedmatch.synthetic.truth import get_links
from tests.faults.cluster import RecordedCluster
from tests.system.commands import wait_until

METACELL_COUNT = 60_000
METACELL_SIZE = 2
"""The smallest floor gives full-size messages from the fewest cells."""


def write_cells(path, feature_names):
    generator = np.random.default_rng(0)
    types = generator.integers(20, size=METACELL_COUNT * METACELL_SIZE)
    counts = generator.poisson(generator.gamma(1, 20, (20, len(feature_names)))[types]).astype(np.float32)
    anndata.AnnData(counts, var=pd.DataFrame(index=pd.Index(feature_names, dtype=object))).write_h5ad(path)
    return path


def read_peak_rss_bytes(cluster):
    statuses = {name: Path(f"/proc/{node.process.pid}/status").read_text() for name, node in cluster.nodes.items()}
    return {name: int(re.search(r"VmHWM:\s+(\d+) kB", status)[1]) << 10 for name, status in statuses.items()}


def test_concurrent_full_size_runs_queue_instead_of_exhausting_memory(tmp_path):
    with RecordedCluster(tmp_path, ["protein", "rna"], 1, 1, launcher="gate") as cluster:
        for side, names in zip(("protein", "rna"), zip(*get_links(), strict=True), strict=True):
            policy_path = cluster.nodes[side].directory / "policy.toml"
            policy = replace(load_policy(policy_path), min_metacell_size=METACELL_SIZE, min_metacell_donors=1)
            write_policy(policy_path, policy)
            path = write_cells(tmp_path / f"{side}.h5ad", sorted(set(names)))
            cluster.prepare_site(side, side, path, metacell_count=METACELL_COUNT, min_metacell_size=METACELL_SIZE)
        cluster.start_processes()

        def submit_runs(seeds):
            return [cluster.client.submit_run("protein", "rna", seed=seed, sample_size="all").run_id for seed in seeds]

        def list_admitted_runs():
            return {event["records"][0]["run"] for event in cluster.read_events("server-1", "send", "Open")}

        def list_started_runs(site):
            return {event["run"] for event in cluster.read_events(site, "send", "StepOutput")}

        # While no solve ends, every admitted run keeps its model at the sites and its summaries at the server.
        with cluster.nodes["shard-1"].hold_messages("request", "Solve", first_round_index=0) as list_held_runs:
            run_ids = submit_runs(range(40))
            wait_until(
                lambda: (
                    list_held_runs() and list_admitted_runs() == list_started_runs("protein") & list_started_runs("rna")
                )
            )
            initial_bytes = read_peak_rss_bytes(cluster)
            run_ids += submit_runs(range(40, 200))
            final_bytes, started_run_ids = read_peak_rss_bytes(cluster), list_started_runs("protein")
            states = {status.run_id: status.state for status in cluster.client.list_runs(200)}
            assert 2 <= len(started_run_ids) <= 16
            assert {states[run_id] for run_id in set(run_ids) - started_run_ids} == {"queued"}
            for name in cluster.nodes:
                assert final_bytes[name] < min(initial_bytes[name] + (64 << 20), 1 << 30), name

            for run_id in started_run_ids:
                cluster.client.cancel_run(run_id)
            wait_until(lambda: len(list_started_runs("protein") - started_run_ids) >= 2)
