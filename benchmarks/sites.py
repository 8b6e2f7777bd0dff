"""Prepares the burst's synthetic sites on separate machines, and scores their results without a shared disk.

At each site, before the runs:  python -m benchmarks.sites prepare --directory NODE
After the runs:                 python -m benchmarks.sites tabulate --directory NODE --output tables
                                python -m http.server --directory tables 8000
When all sites serve theirs:    python -m benchmarks.sites score --directory NODE --inventory inventory.toml
"""

import argparse
import io
import json
import random
import statistics
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import cache
from pathlib import Path
from urllib.request import urlopen

import numpy as np

from benchmarks.scoring import MIN_ACCURACY
from fedmatch.deploy.consortium import describe_sites, register_site
from fedmatch.deploy.deployment import load_inventory
from fedmatch.deploy.nodes import write_open_policy
from fedmatch.pki.signatures import read_identity
from fedmatch.results.stored import StoredResult
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.runs import RunStorage
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.truth import generate_labels
from fedmatch.system import count_cores

_TYPE_COUNTS_NAME = "type-counts"
_DOWNLOAD_THREAD_COUNT = 16


def add_size_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--min-cells", type=int, default=1_000_000)
    parser.add_argument("--max-cells", type=int, default=3_000_000)
    parser.add_argument("--metacells", type=int, default=60_000)


def draw_sites(arguments: argparse.Namespace) -> dict[str, SyntheticSite]:
    generator = random.Random(0)
    return describe_sites([generator.randint(arguments.min_cells, arguments.max_cells) for _ in range(arguments.sites)])


def prepare_site(arguments: argparse.Namespace) -> None:
    """Generate the cells of the site that the directory's certificate names, such as protein-1, and publish them."""
    site = draw_sites(arguments)[read_identity(arguments.directory).name]
    write_open_policy(arguments.directory)
    register_site(load_layout(arguments.directory), site, arguments.metacells, count_cores())


def generate_stored_labels(directory: Path, result: StoredResult) -> np.ndarray:
    """Return the planted type of each cell, in stored order."""
    (registration,) = list_registrations(load_layout(directory))
    return generate_labels(registration.source)[result.dataset.cell_order]


def tabulate_results(arguments: argparse.Namespace) -> None:
    """Write the number of cells by meta-cell and planted type, and for each result's version its pairs' meta-cells."""
    arguments.output.mkdir(parents=True, exist_ok=True)
    for index, run_id in enumerate(RunStorage(load_layout(arguments.directory)).list_results()):
        result = load_stored_result(arguments.directory, run_id)
        metacells = result.get_pair_metacells().astype(np.min_scalar_type(result.dataset.metacell_count))
        np.savez(arguments.output / result.record.commits[-1].version, metacells)
        if index == 0:
            labels = generate_stored_labels(arguments.directory, result)
            counts = np.zeros((result.dataset.metacell_count, labels.max() + 1), np.int32)
            np.add.at(counts, (result.get_cell_metacells(), labels), 1)
            np.savez_compressed(arguments.output / _TYPE_COUNTS_NAME, counts.astype(np.min_scalar_type(counts.max())))


def score_results(arguments: argparse.Namespace) -> bool:
    """Score every result of the site as `fedmatch.synthetic.scoring` does, and return whether any is wrong.

    Raises `HTTPError` if the partner has no result of the same version.
    """
    hosts = {node.name: node.host for node in load_inventory(arguments.inventory).nodes}
    directory = arguments.directory
    site, run_ids = read_identity(directory).name, list(RunStorage(load_layout(directory)).list_results())
    labels = generate_stored_labels(directory, load_stored_result(directory, run_ids[0])) if run_ids else None

    def read_table(partner: str, name: str) -> np.ndarray:
        with urlopen(f"{arguments.tables.format(host=hosts[partner])}/{name}.npz") as response:
            return np.load(io.BytesIO(response.read()))["arr_0"]

    read_cached_table = cache(read_table)

    def score_result(run_id: str) -> float:
        result = load_stored_result(directory, run_id)
        (partner,), pairs = set(result.record.request.sites) - {site}, result.read_pairs()
        counts = read_cached_table(partner, _TYPE_COUNTS_NAME)[read_table(partner, result.record.commits[-1].version)]
        return float(np.mean(counts[pairs, labels] / counts.sum(axis=1)[pairs] * (pairs >= 0)))

    with ThreadPoolExecutor(_DOWNLOAD_THREAD_COUNT) as executor:
        accuracies = list(executor.map(score_result, run_ids))
    violation_count = sum(accuracy < MIN_ACCURACY for accuracy in accuracies)
    figures = {"site": site, "runs": len(accuracies), "violations": violation_count}
    if accuracies:
        figures |= {"mean_accuracy": round(statistics.fmean(accuracies), 4), "min_accuracy": round(min(accuracies), 4)}
    print(json.dumps(figures))
    return violation_count > 0


def main() -> bool | None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    functions = {"prepare": prepare_site, "tabulate": tabulate_results, "score": score_results}
    prepare, tabulate, score = map(commands.add_parser, functions)
    for command in (prepare, tabulate, score):
        command.add_argument("--directory", type=Path, required=True, help="the site's node directory")
    add_size_arguments(prepare)
    tabulate.add_argument("--output", type=Path, required=True)
    score.add_argument("--inventory", type=Path, required=True)
    score.add_argument("--tables", default="http://{host}:8000", help="the URL of each site's tables")
    arguments = parser.parse_args()
    return functions[arguments.command](arguments)


if __name__ == "__main__":
    sys.exit(main())
