"""Times an atlas of all sites, and repeats it with a site and a server killed. The last line is JSON.

Example: python -m benchmarks.atlas --directory .cache/burst
"""

import argparse
import hashlib
import json
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.burst import prepare_cluster
from benchmarks.sites import add_size_arguments
from fedmatch.client import Client
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.site.atlas_export import load_atlas
from fedmatch.system import count_cores


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    add_size_arguments(parser)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--shards", type=int, default=count_cores())
    parser.add_argument("--kills", action=argparse.BooleanOptionalAction, default=True, help="repeat it with kills")
    return parser.parse_args()


def hash_export(name: str, directory: Path) -> str:
    data = load_atlas(directory, name)
    arrays = (
        data.obs["atlas_label"].cat.codes.to_numpy(),
        data.obs["atlas_label_score"].to_numpy(),
        data.obsm["X_atlas"],
    )
    return hashlib.sha256(b"".join(array.tobytes() for array in arrays)).hexdigest()


def measure_atlas(cluster: LocalCluster, name: str, *, has_kills: bool) -> dict[str, object]:
    """Each time is in seconds since the start of the submit, except those of the exports."""
    start_time, figures = time.monotonic(), dict[str, object]()

    def note_time(event: str) -> None:
        figures.setdefault(event, round(time.monotonic() - start_time, 1))

    def follow_status(status: AtlasStatus) -> None:
        if has_kills and "killed" not in figures and any(run.rounds for run in status.runs):
            for node in (names := [cluster.list_names(role)[0] for role in ("site", "server")]):
                cluster.find_process(node).kill()
            cluster.stop_processes(names)
            cluster.start_processes(names)
            note_time("killed")
        if all(run.state == "transferring" or run.is_terminal for run in status.runs):
            note_time("matched")
        if all(run.is_terminal for run in status.runs):
            note_time("labelled")

    Client(cluster.directory).submit_atlas(name, "label")
    note_time("submitted")
    status = (client := Client(cluster.directory)).wait_for_atlas(name, on_progress=follow_status)
    note_time("ended")
    figures |= {"state": status.state, "runs": len(status.runs)}
    if status.state != "succeeded":
        return figures | {"reasons": sorted({run.reason for run in status.runs if run.reason})[:3]}
    start_time = time.monotonic()
    client.load_atlas_map(name)
    note_time("map")
    start_time, directories = (
        time.monotonic(),
        [get_node_directory(cluster.directory, s) for s in cluster.list_names("site")],
    )
    with ProcessPoolExecutor(max(count_cores() // 2, 1)) as executor:
        digests = "".join(executor.map(partial(hash_export, name), directories))
    note_time("all_site_exports")
    client.remove_atlas(name)
    return figures | {"digest": hashlib.sha256(digests.encode()).hexdigest()[:16]}


def main() -> bool:
    """Return whether an atlas has failed, or the kills have changed its result."""
    arguments, results = parse_arguments(), {}
    with tempfile.TemporaryDirectory() as temporary_name:
        start_cluster(cluster := prepare_cluster(arguments.directory or Path(temporary_name, "cluster"), arguments))
        try:
            for case in ("undisturbed", "killed")[: 1 + arguments.kills]:
                results[case] = measure_atlas(cluster, f"{case}-{int(time.time())}", has_kills=case == "killed")
                print(case, results[case], file=sys.stderr)
        finally:
            cluster.stop_processes()
    print(json.dumps(results))
    digests = {figures.get("digest") for figures in results.values()}
    return None in digests or len(digests) > 1


if __name__ == "__main__":
    sys.exit(main())
