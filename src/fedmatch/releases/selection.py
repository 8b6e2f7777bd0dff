"""The genes, gene sets and markers that an export expands from the received profiles."""

import os
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from fedmatch.delimited import read_rows
from fedmatch.errors import InputError

ALL_FEATURES = "*"
GeneSets = Mapping[str, Iterable[str]] | str | os.PathLike[str]


class FeatureSelection(NamedTuple):
    genes: tuple[str, ...] = ()
    """Like `markers`, it may have `ALL_FEATURES`."""
    markers: tuple[str, ...] = ()
    gene_sets: tuple[tuple[str, tuple[str, ...]], ...] = ()
    """The name and the genes of each."""


NO_SELECTION = FeatureSelection()


def _list_names(names: str | Iterable[str]) -> tuple[str, ...]:
    return (names,) if isinstance(names, str) else tuple(dict.fromkeys(map(str, names)))


def read_gene_sets(path: Path) -> dict[str, list[str]]:
    """Read a GMT file, whose lines have a name, a description and the genes, separated by tabs."""
    gene_sets: dict[str, list[str]] = {}
    for line_number, (name, *fields) in read_rows(path, "\t"):
        if not (name and any(fields[1:])):
            raise InputError(f"{path}, line {line_number}: expected a name, a description and genes, separated by tabs")
        if name in gene_sets:
            raise InputError(f"{path}, line {line_number}: the gene set {name!r} is repeated")
        gene_sets[name] = list(filter(None, fields[1:]))
    if not gene_sets:
        raise InputError(f"{path} has no gene set")
    return gene_sets


def create_selection(
    genes: str | Iterable[str] = (), markers: str | Iterable[str] = (), gene_sets: GeneSets | None = None
) -> FeatureSelection:
    sets = read_gene_sets(Path(gene_sets)) if isinstance(gene_sets, str | os.PathLike) else gene_sets or {}
    named_sets = tuple((str(name), _list_names(members)) for name, members in sets.items())
    selection = FeatureSelection(_list_names(genes), _list_names(markers), named_sets)
    if not all((*selection.genes, *selection.markers, *(name and members for name, members in named_sets))):
        raise InputError("a gene, a marker or a gene set has an empty name, or a gene set has no genes")
    return selection
