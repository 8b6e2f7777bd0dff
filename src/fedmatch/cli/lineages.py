"""The options that declare lineages, and the output about them."""

from typing import TYPE_CHECKING, Annotated

import typer

from fedmatch.errors import InputError
from fedmatch.lineages.declarations import parse_lineages
from fedmatch.lineages.names import DECLARABLE_NAMES

if TYPE_CHECKING:
    from fedmatch.datasets.composition import LineageCount

Lineages = Annotated[
    list[str] | None,
    typer.Option(
        metavar="NAME,...|none",
        help=f"The lineages that the data contains: any of {', '.join(DECLARABLE_NAMES)}; or none, for other tissue.",
    ),
]


def parse_required_lineages(texts: list[str] | None) -> tuple[str, ...]:
    if (lineages := parse_lineages(texts, "--lineages")) is None:
        raise InputError(
            "--lineages is required, so that runs match only the lineages that both datasets contain. List those in "
            f"this data, as in --lineages T,B,myeloid. The names are {', '.join(DECLARABLE_NAMES)}. "
            "For tissue that they do not describe, pass --lineages none"
        )
    return lineages


def print_lineage_table(counts: "list[LineageCount]") -> None:
    cell_count = sum(row.cell_count for row in counts)
    local_heading = f"{'Local cells':>13}" if any(row.local_count for row in counts) else ""
    print(f"  {'Lineage':<12}{'Cells':>11}{'Share':>8}{local_heading}")
    for row in counts:
        local = f"{row.local_count:>13,} ({row.local_count / row.cell_count:.1%})" if row.local_count else ""
        print(f"  {row.lineage:<12}{row.cell_count:>11,}{row.cell_count / cell_count:>8.1%}{local}")
