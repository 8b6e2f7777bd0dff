"""The main job from start to finish: two synthetic sites, a server and shards, one run, and both exports."""

import argparse
import tempfile
from pathlib import Path

from benchmarks.scoring import ResultScorer
from fedmatch.cli.options import RoundPrinter
from fedmatch.cli.progress import show_progress
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, prepare_sites, start_cluster
from fedmatch.deploy.local import LocalCluster
from fedmatch.deploy.nodes import get_node_directory
from fedmatch.site.export import export_result
from fedmatch.synthetic.truth import get_links
from fedmatch.transport.config import NodeConfig

_METACELL_COUNT = 60_000


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cells", type=int, default=400_000, help="cells per site")
    parser.add_argument("--output", type=Path, default=Path("output"))
    arguments = parser.parse_args()
    sites = describe_sites([arguments.cells] * 2)
    with tempfile.TemporaryDirectory(prefix="fedmatch-") as directory:
        cluster = LocalCluster.create(Path(directory), list(sites), 1, 2, NodeConfig())
        print(f"Generating and preparing {' and '.join(sites)}, each with {arguments.cells:,} cells.", flush=True)
        with show_progress() as report_progress:
            prepare_sites(cluster, sites, _METACELL_COUNT, report_progress)
        print(f"Starting {', '.join(cluster.processes)}.", flush=True)
        start_cluster(cluster)
        try:
            client = Client(cluster.directory)
            run_id = client.submit_run(*sites, links=get_links()).run_id
            print(f"Submitted run {run_id}.", flush=True)
            status = client.wait_for_run(run_id, on_progress=RoundPrinter())
            record = client.get_record(run_id)
        finally:
            cluster.stop_processes()
        if status.state != "succeeded":
            raise SystemExit(f"The run is {status.state}: {status.reason}")
        arguments.output.mkdir(parents=True, exist_ok=True)
        paths = {site: arguments.output / f"{site}.h5ad" for site in sites}
        for site, path in paths.items():
            export_result(get_node_directory(cluster.directory, site), run_id, path)
        scores = ResultScorer(cluster.directory).score_run(record)["protein"]
    print(f"Matched in {status.run_seconds:.1f} s; version {status.version}.")
    print(
        f"Against the planted types: accuracy {scores.accuracy:.3f}, macro recall {scores.macro_recall:.3f}, "
        f"coverage {scores.coverage:.3f}."
    )
    print(f"Wrote {' and '.join(map(str, paths.values()))}.")


if __name__ == "__main__":
    main()
