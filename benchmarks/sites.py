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
from collections.abc import Iterator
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


def iterate_results(directory: Path) -> Iterator[tuple[StoredResult, np.ndarray]]:
    """Yield each result of the site, with the planted type of each cell in stored order."""
    layout, labels = load_layout(directory), None
    (registration,) = list_registrations(layout)
    for run_id in RunStorage(layout).list_results():
        result = load_stored_result(directory, run_id)
        if labels is None:
            labels = generate_labels(registration.source)[result.dataset.cell_order]
        yield result, labels


def tabulate_results(arguments: argparse.Namespace) -> None:
    """Write the number of cells by meta-cell and planted type, and the meta-cell of each pair of each run."""
    arguments.output.mkdir(exist_ok=True)
    for index, (result, labels) in enumerate(iterate_results(arguments.directory)):
        np.savez(arguments.output / result.record.run_id, result.get_pair_metacells())
        if index == 0:
            counts = np.zeros((result.dataset.metacell_count, labels.max() + 1), np.int32)
            np.add.at(counts, (result.get_cell_metacells(), labels), 1)
            np.savez_compressed(arguments.output / _TYPE_COUNTS_NAME, counts)


def score_results(arguments: argparse.Namespace) -> bool:
    """Score every result of the site as `fedmatch.synthetic.scoring` does, and return whether any is wrong."""
    hosts = {node.name: node.host for node in load_inventory(arguments.inventory).nodes}
    site, accuracies = read_identity(arguments.directory).name, []

    def read_table(partner: str, name: str) -> np.ndarray:
        with urlopen(f"{arguments.tables.format(host=hosts[partner])}/{name}.npz") as response:
            return np.load(io.BytesIO(response.read()))["arr_0"]

    for result, labels in iterate_results(arguments.directory):
        (partner,), pairs = set(result.record.request.sites) - {site}, result.arrays["pair"]
        counts = read_table(partner, _TYPE_COUNTS_NAME)[read_table(partner, result.record.run_id)]
        shares = counts / counts.sum(axis=1, keepdims=True)
        accuracies.append(float(np.mean(shares[pairs, labels] * (pairs >= 0))))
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
