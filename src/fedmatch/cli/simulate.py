"""The `fedmatch simulate` command."""

from pathlib import Path
from typing import Annotated

import typer

from fedmatch.cli.progress import show_progress
from fedmatch.synthetic.sites import DONOR_COLUMN, SCENARIOS, describe_pair
from fedmatch.system import count_cores

_MAX_THREAD_COUNT = 8


def simulate(
    cell_count: Annotated[
        int, typer.Option("--cells", help="Cells per site. In the unequal scenario the RNA site has a tenth.")
    ],
    output_directory: Annotated[Path, typer.Option("--output", help="Directory for the five output files.")],
    seed: Annotated[int, typer.Option(help="Selects the biology and the cells. Equal seeds give equal data.")] = 0,
    scenario: Annotated[str, typer.Option(help=f"One of {', '.join(SCENARIOS)}.")] = "balanced",
) -> None:
    """Simulate a protein site and an RNA site with known cell types.

    Writes protein.h5ad, rna.h5ad, links.csv, protein_labels.csv and rna_labels.csv.
    Each site has 8 donors. The command prints the options that `site prepare` needs for each file.

    Examples:

        fedmatch simulate --cells 20000 --seed 1 --output data

        fedmatch simulate --cells 2000000 --scenario weak --output large
    """
    from fedmatch.synthetic.truth import list_lineages
    from fedmatch.synthetic.writer import simulate_pair

    thread_count = min(count_cores(), _MAX_THREAD_COUNT)
    with show_progress() as report_progress:
        simulate_pair(
            output_directory, cell_count, seed, scenario, thread_count=thread_count, report_progress=report_progress
        )
    typer.echo(f"Wrote the {scenario} scenario to {output_directory}")
    for site in describe_pair(cell_count, seed, scenario):
        options = f"--side {site.side} --donor-column {DONOR_COLUMN} --lineages {','.join(list_lineages(site))}"
        typer.echo(f"Prepare {site.side}.h5ad with: {options}")
