"""Resolution of links against the features of two datasets."""

import csv
from collections.abc import Iterable, Sequence
from pathlib import Path

import msgspec

from fedmatch.errors import InputError
from fedmatch.links.table import MARKER_GENES, get_linkable_genes
from fedmatch.protocol.spec import Link


class ResolvedLinks(msgspec.Struct, frozen=True):
    links: tuple[Link, ...]
    unlinked_markers: tuple[str, ...]


def read_links(path: Path) -> list[tuple[str, str]]:
    """Return the (protein, gene) rows of a links file."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        return [(row["protein"], row["gene"]) for row in csv.DictReader(file)]


def resolve_links(
    markers: Sequence[str], genes: Sequence[str], requested: list[tuple[str, str]] | None
) -> ResolvedLinks:
    """Link `markers` to `genes` as `requested`, or by the built-in table if it is None."""
    if requested is None:
        requested = [(marker, gene) for marker in markers for gene in MARKER_GENES.get(marker, ()) if gene in genes]
    linked: dict[str, set[str]] = {}
    for marker, gene in requested:
        if marker not in markers or gene not in genes:
            raise InputError(f"the link {marker},{gene} names an unknown feature")
        linked.setdefault(marker, set()).add(gene)
    links = tuple(Link(marker, tuple(sorted(linked[marker]))) for marker in sorted(linked))
    return ResolvedLinks(links, tuple(marker for marker in markers if marker not in linked))


def select_linkable_genes(genes: Sequence[str], extra_genes: Iterable[str]) -> list[str]:
    """Return those of `genes` that are in the built-in table or in `extra_genes`."""
    symbols = get_linkable_genes() | {gene.upper() for gene in extra_genes}
    return [gene for gene in genes if gene.upper() in symbols]
