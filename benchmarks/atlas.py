"""Times an atlas of all sites, and repeats it with a site, a server and the client killed. The last line is JSON.

Examples: python -m benchmarks.atlas --directory .cache/burst
          python -m benchmarks.atlas --sites 100 --min-cells 5000 --max-cells 5000 --smaller-atlases 10 32
"""

import argparse
import hashlib
import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import pairwise
from pathlib import Path

from benchmarks.burst import prepare_cluster, read_node_core_seconds
from benchmarks.sites import add_size_arguments
from fedmatch.client import Client
from fedmatch.deploy.consortium import start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.protocol.atlas_api import AtlasStatus
from fedmatch.site.atlas_export import load_atlas
from fedmatch.site.storage.columns import create_column_store
from fedmatch.site.storage.layout import load_layout
from fedmatch.system import count_cores

_CLIENT_SCRIPT = """
import sys, fedmatch
(client := fedmatch.Client(sys.argv[1])).submit_atlas(sys.argv[2], "label")
print(flush=True)
client.wait_for_atlas(sys.argv[2])
"""


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--directory", type=Path, help="keeps the prepared cluster, whose sizes later calls reuse")
    add_size_arguments(parser)
    parser.add_argument("--servers", type=int, default=1)
    parser.add_argument("--shards", type=int, default=count_cores())
    parser.add_argument("--kills", action=argparse.BooleanOptionalAction, default=True, help="repeat it with kills")
    parser.add_argument(
        "--smaller-atlases", type=int, nargs="+", default=(), metavar="SITES", help="also time the first SITES sites"
    )
    return parser.parse_args()


def hash_export(name: str, directory: Path) -> str:
    data = load_atlas(directory, name)
    arrays = (
        data.obs["atlas_label"].cat.codes.to_numpy(),
        data.obs["atlas_label_score"].to_numpy(),
        data.obsm["X_atlas"],
    )
    return hashlib.sha256(b"".join(array.tobytes() for array in arrays)).hexdigest()


def restart_cluster(cluster: LocalCluster) -> None:
    """Also delete the labels that the sites have cached, so that every atlas is like the first."""
    cluster.stop_processes()
    for site in cluster.list_names("site"):
        for path in (
            create_column_store(load_layout(get_node_directory(cluster.directory, site))).roots[0].glob("*/_labels*")
        ):
            path.unlink()
    start_cluster(cluster)


def read_core_seconds(cluster: LocalCluster, sites: list[str]) -> dict[str, float]:
    roles = {"site": sites, "server": cluster.list_names("server"), "shard": cluster.list_names("shard")}
    return {role: sum(read_node_core_seconds(cluster.find_process(name)) for name in roles[role]) for role in roles}


def measure_atlas(cluster: LocalCluster, name: str, sites: list[str]) -> dict[str, object]:
    """Each time is in seconds since the start of the submit."""
    client, figures, initial_seconds = Client(cluster.directory), dict[str, object](), read_core_seconds(cluster, sites)
    start_time = time.monotonic()

    def note_time(event: str) -> None:
        figures.setdefault(event, round(time.monotonic() - start_time, 1))

    def follow_status(status: AtlasStatus) -> None:
        if all(run.state == "transferring" or run.is_terminal for run in status.runs):
            note_time("matched")
        if all(run.is_terminal for run in status.runs):
            note_time("labelled")

    client.submit_atlas(name, "label", datasets=sites)
    note_time("submitted")
    run_count = len(client.wait_for_atlas(name, on_progress=follow_status).runs)
    note_time("ended")
    figures["core_seconds_per_run"] = {
        role: round((seconds - initial_seconds[role]) / run_count, 3)
        for role, seconds in read_core_seconds(cluster, sites).items()
    }
    return figures


def measure_kills(cluster: LocalCluster, name: str) -> dict[str, object]:
    """Kill the client, a site and a server once a third of the runs have a result."""
    client, start_time = Client(cluster.directory), time.monotonic()
    names, command = (
        [cluster.list_names(role)[0] for role in ("site", "server")],
        (sys.executable, "-c", _CLIENT_SCRIPT),
    )
    with subprocess.Popen([*command, cluster.directory, name], stdout=subprocess.PIPE) as submitter:
        submitter.stdout.readline()
        runs = client.get_atlas_status(name).runs
        while 3 * (count := sum(run.state == "transferring" or run.is_terminal for run in runs)) < len(runs):
            time.sleep(0.03 * (time.monotonic() - start_time))
            runs = client.get_atlas_status(name).runs
        for process in (submitter, *map(cluster.find_process, names)):
            process.kill()
    cluster.stop_processes(names)
    cluster.start_processes(names)
    client.wait_for_atlas(name)
    return {"runs_matched_before_the_kills": count, "ended": round(time.monotonic() - start_time, 1)}


def measure_exports(cluster: LocalCluster, name: str, sites: list[str]) -> dict[str, object]:
    """Return the duration of each export, and a digest of the map and of all sites' cells."""
    client, times = Client(cluster.directory), [time.monotonic()]
    if (status := client.get_atlas_status(name)).state != "succeeded":
        return {"state": status.state, "reasons": sorted({run.reason for run in status.runs if run.reason})[:3]}
    times.append(time.monotonic())
    report = client.load_atlas_report(name)
    report.render_html()
    times.append(time.monotonic())
    with ProcessPoolExecutor(max(count_cores() // 2, 1)) as executor:
        digests = "".join(
            executor.map(partial(hash_export, name), (get_node_directory(cluster.directory, s) for s in sites))
        )
    times.append(time.monotonic())
    digest = hashlib.sha256(digests.encode() + report.map.obsm["X_atlas"].tobytes()).hexdigest()[:16]
    seconds = (round(end - start, 2) for start, end in pairwise(times))
    return dict(zip(("status", "report", "all_site_exports"), seconds, strict=True)) | {"digest": digest}


def main() -> bool:
    """Return whether an atlas has failed, or the kills have changed its result."""
    arguments, results = parse_arguments(), {}
    with tempfile.TemporaryDirectory() as temporary_name:
        cluster = prepare_cluster(arguments.directory or Path(temporary_name, "cluster"), arguments)
        cases = {f"{count}-sites": count for count in arguments.smaller_atlases}
        cases |= dict.fromkeys(("undisturbed", "killed")[: 1 + arguments.kills])
        try:
            for case, site_count in cases.items():
                name, sites = f"{case}-{int(time.time())}", cluster.list_names("site")[:site_count]
                restart_cluster(cluster)
                figures = measure_kills(cluster, name) if case == "killed" else measure_atlas(cluster, name, sites)
                results[case] = figures | measure_exports(cluster, name, sites)
                print(case, results[case], file=sys.stderr)
        finally:
            cluster.stop_processes()
    print(json.dumps(results))
    digests = {case: figures.get("digest") for case, figures in results.items()}
    return None in digests.values() or digests.get("killed", digests["undisturbed"]) != digests["undisturbed"]


if __name__ == "__main__":
    sys.exit(main())
