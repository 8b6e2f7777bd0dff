"""Prepares the burst's synthetic sites on separate machines, and scores their results without a shared disk.

At each site:       python -m benchmarks.sites prepare --directory NODE
After the runs:     python -m benchmarks.sites tabulate --directory NODE --output tables
                    python -m http.server --directory tables 8000
At the researcher:  python -m benchmarks.sites score --cluster RESEARCHER --inventory inventory.toml
"""

import argparse
import io
import json
import random
import sys
from pathlib import Path
from urllib.request import urlopen

import numpy as np

from benchmarks.scoring import MIN_ACCURACY
from fedmatch.client import Client
from fedmatch.deploy.consortium import describe_sites, register_site
from fedmatch.deploy.deployment import load_inventory
from fedmatch.deploy.nodes import write_open_policy
from fedmatch.pki.signatures import read_identity
from fedmatch.protocol.spec import SIDES
from fedmatch.site.storage.catalog import list_registrations
from fedmatch.site.storage.layout import load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.runs import RunStorage
from fedmatch.synthetic.sites import SyntheticSite
from fedmatch.synthetic.truth import generate_labels
from fedmatch.system import count_cores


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


def count_types(groups: np.ndarray, labels: np.ndarray, shape: tuple[int, int]) -> np.ndarray:
    """Return the number of cells by group and type."""
    indices = np.ravel_multi_index((groups, labels), shape)
    return np.bincount(indices, minlength=shape[0] * shape[1]).astype(np.int32).reshape(shape)


def tabulate_results(arguments: argparse.Namespace) -> None:
    """For each new result, count the planted types among each pair's cells, and in the pair's own meta-cell."""
    layout = load_layout(arguments.directory)
    (registration,) = list_registrations(layout)
    input_labels = generate_labels(registration.source)
    type_count = int(input_labels.max()) + 1
    arguments.output.mkdir(exist_ok=True)
    for run_id in set(RunStorage(layout).list_results()) - {path.stem for path in arguments.output.iterdir()}:
        result = load_stored_result(arguments.directory, run_id)
        labels, pairs = input_labels[result.dataset.cell_order], result.arrays["pair"]
        pair_metacells = result.get_pair_metacells()
        members = count_types(result.get_cell_metacells(), labels, (result.dataset.metacell_count, type_count))
        matched = count_types(pairs + 1, labels, (len(pair_metacells) + 1, type_count))
        np.savez_compressed(
            arguments.output / run_id, members=members[pair_metacells], matched=matched[1:], cell_count=len(labels)
        )


def compute_table_accuracy(own: dict, partner: dict) -> float:
    """Return the mean share of a cell's partner meta-cell that has its type. An unmatched cell counts as 0."""
    shares = partner["members"] / partner["members"].sum(axis=1, keepdims=True)
    return float((own["matched"] * shares).sum() / own["cell_count"])


def score_results(arguments: argparse.Namespace) -> bool:
    """Score the newest runs, and return whether any is wrong. A run without a table raises an exception."""
    hosts = {node.name: node.host for node in load_inventory(arguments.inventory).nodes}

    def read_table(site: str, run_id: str) -> dict:
        with urlopen(f"{arguments.tables.format(host=hosts[site])}/{run_id}.npz") as response:
            return dict(np.load(io.BytesIO(response.read())))

    accuracies = []
    for status in Client(arguments.cluster).list_runs(arguments.runs):
        protein, rna = (read_table(site, status.run_id) for site in (status.protein_site, status.rna_site))
        accuracies.append((compute_table_accuracy(protein, rna), compute_table_accuracy(rna, protein)))
    violation_count = sum(min(pair) < MIN_ACCURACY for pair in accuracies)
    figures = {
        f"{name}_accuracy": dict(zip(SIDES, function(accuracies, axis=0).round(4).tolist(), strict=True))
        for name, function in (("mean", np.mean), ("min", np.min))
    }
    print(json.dumps({"runs": len(accuracies), "violations": violation_count} | figures))
    return violation_count > 0


def main() -> bool | None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    functions = {"prepare": prepare_site, "tabulate": tabulate_results, "score": score_results}
    prepare, tabulate, score = map(commands.add_parser, functions)
    for command in (prepare, tabulate):
        command.add_argument("--directory", type=Path, required=True, help="the site's node directory")
    add_size_arguments(prepare)
    tabulate.add_argument("--output", type=Path, required=True)
    score.add_argument("--cluster", type=Path, required=True, help="the researcher's directory")
    score.add_argument("--inventory", type=Path, required=True)
    score.add_argument("--tables", default="http://{host}:8000", help="the URL of each site's tables")
    score.add_argument("--runs", type=int, default=1000, help="the number of newest runs to score")
    arguments = parser.parse_args()
    return functions[arguments.command](arguments)


if __name__ == "__main__":
    sys.exit(main())
