"""Options and output that several commands share."""

import re
import sys
import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

import msgspec
import typer

from fedmatch.errors import InputError
from fedmatch.protocol.releases import MAX_GENE_COUNT
from fedmatch.protocol.text import escape_text

if TYPE_CHECKING:
    from fedmatch.links.resolve import ResolvedLinks
    from fedmatch.protocol.api import RunStatus

NodeDirectory = Annotated[Path, typer.Option("--directory", help="Directory of the node.")]
ClusterDirectory = Annotated[
    Path,
    typer.Option(
        "--cluster", envvar="FEDMATCH_CLUSTER", help="Directory with the server addresses and your certificate."
    ),
]
RunIdArgument = Annotated[
    str, typer.Argument(metavar="RUN_ID", help="The run's name, its id, or the id's first 8 or more characters.")
]
PublishFlag = Annotated[
    bool, typer.Option("--publish", help="In a stopped site that is not a copy: store the erasure at the servers.")
]
OfflineFlag = Annotated[
    bool, typer.Option("--offline", help="Read the result although too few servers confirm that this site is current.")
]
JsonFlag = Annotated[bool, typer.Option("--json", help="Print JSON.")]
Timeout = Annotated[float | None, typer.Option("--timeout", min=0, help="In seconds.")]
Seed = Annotated[int, typer.Option(min=0, max=2**63 - 1, help="Equal inputs and seeds give an identical result.")]
SampleSize = Annotated[str, typer.Option(metavar="N|all", help="The most meta-cells per site in an early round.")]
LinksPath = Annotated[
    Path | None, typer.Option("--links", help="CSV with the columns protein,gene. Default: the built-in table.")
]
MetacellCount = Annotated[int, typer.Option("--metacells", help="Upper limit of the number of meta-cells per site.")]
LabelColumn = Annotated[
    str | None, typer.Option("--transfer-label", metavar="COLUMN", help="An annotation column to transfer.")
]
GeneList = Annotated[
    str | None, typer.Option("--impute-genes", metavar="A,B", help="Genes to impute onto the protein cells.")
]
DEFAULT_METACELL_COUNT = 60_000
INCONCLUSIVE_SUFFIX = "  warning: inconclusive quality check"
"""Ends the line of a run with a warning in a list."""


def parse_sample_size(text: str) -> int | Literal["all"]:
    if text.lower() == "all":
        return "all"
    if not re.fullmatch(r"[0-9]{1,100}", text):
        raise InputError(f"--sample-size must be a number or 'all', got {text!r}")
    return int(text)


def split_names(texts: list[str] | None) -> tuple[str, ...]:
    """Return the distinct names in the values of a repeatable option, each of which separates them by commas."""
    return tuple(dict.fromkeys(filter(None, map(str.strip, ",".join(texts or ()).split(",")))))


def parse_genes(text: str) -> tuple[str, ...]:
    genes = split_names([text])
    if not 1 <= len(genes) <= MAX_GENE_COUNT:
        raise InputError(f"expected 1 to {MAX_GENE_COUNT} gene names separated by commas, got {len(genes)}")
    return genes


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def print_fields(fields: Mapping[str, object]) -> None:
    """Print a line for each field that has a value."""
    for name, value in fields.items():
        if value not in (None, ""):
            print(f"{name}: {value}")


def print_warning(warning: str | None) -> None:
    if warning:
        print(*map(escape_text, f"warning: {warning}".split("\n")), sep="\n", file=sys.stderr)


@contextmanager
def print_warnings() -> Iterator[None]:
    """Print the client's warnings without a source line."""
    with warnings.catch_warnings(action="always", category=UserWarning):
        warnings.showwarning = lambda message, *_: print_warning(str(message))
        yield


def print_links(resolved: "ResolvedLinks") -> None:
    links = ", ".join(f"{link.protein}={'+'.join(link.genes)}" for link in resolved.links)
    print(f"Links used ({len(resolved.links)}): {links}", file=sys.stderr)
    unlinked = ", ".join(resolved.unlinked_markers) or "none"
    print(f"Markers left unlinked ({len(resolved.unlinked_markers)}): {unlinked}", file=sys.stderr)


class RoundPrinter:
    """Prints a line to standard error whenever a run's state or round count changes."""

    def __init__(self) -> None:
        self._last_key: object = None

    def __call__(self, status: "RunStatus") -> None:
        key = (status.state, status.rounds, status.waiting_for)
        if key != self._last_key:
            self._last_key = key
            reason = f" ({status.reason})" if status.reason else ""
            line = f"{status.run_seconds:7.2f} s  {status.state}, {status.rounds} rounds committed{reason}"
            print(line, file=sys.stderr)
