"""Resolution of links against the features of two datasets."""

import difflib
import re
from collections.abc import Iterable, Sequence
from functools import cache
from pathlib import Path

import msgspec

from fedmatch.delimited import detect_layout, read_rows
from fedmatch.errors import InputError
from fedmatch.links.table import (
    Gene,
    find_marker,
    get_linkable_genes,
    get_marker,
    load_genes,
    normalize_gene_name,
    normalize_marker_name,
)
from fedmatch.protocol.spec import Link

_COLUMNS = ("protein", "gene")
_MAX_REPORTED_NAMES = 10


class ResolvedLinks(msgspec.Struct, frozen=True):
    links: tuple[Link, ...]
    unlinked_markers: tuple[str, ...]


def read_links(path: Path) -> list[tuple[str, str]]:
    """Return the (protein, gene) rows of a links file. A field that lists several genes yields a row for each."""
    layout = detect_layout(path, _COLUMNS)
    header = [name.lower() for name in layout.header.fields]
    links = []
    for line_number, fields in read_rows(path, layout.delimiter):
        if line_number <= layout.header.line_number or fields == layout.header.fields or fields[0].startswith("#"):
            continue
        if any(fields[len(header) :]):
            raise InputError(f"{path}, line {line_number}: {len(fields)} fields, but the header has {len(header)}")
        record = dict(zip(header, fields, strict=False))
        protein = record.get("protein", "")
        genes = [gene.strip() for gene in re.split(r"[/|;,]", record.get("gene", "")) if gene.strip()]
        if not (protein and genes):
            raise InputError(f"{path}, line {line_number}: the {'gene' if protein else 'protein'} field is empty")
        links += [(protein, gene) for gene in genes]
    if not links:
        raise InputError(f"{path} has no links below its header")
    return links


@cache
def _index_table_genes() -> dict[str, Gene]:
    return {
        normalize_gene_name(name): gene
        for gene in load_genes()
        for name in (gene.symbol, gene.ensembl_id, *gene.former_symbols)
    }


class GeneIndex:
    """Looks up a dataset's genes by any spelling and, for genes of the table, by Ensembl id or former symbol."""

    def __init__(self, genes: Iterable[str]) -> None:
        self._genes: dict[str, list[str]] = {}
        for gene in genes:
            self._genes.setdefault(normalize_gene_name(gene), []).append(gene)

    def find_genes(self, name: str) -> list[str]:
        """Return the features that measure the gene `name`; there are several if its symbol is duplicated."""
        names = [name]
        if gene := _index_table_genes().get(normalize_gene_name(name)):
            names += [gene.symbol, gene.ensembl_id, *gene.former_symbols]
        return next(filter(None, (self._genes.get(normalize_gene_name(name)) for name in names)), [])


def _find_markers(markers: Sequence[str], name: str) -> list[str]:
    """Return the features that `name` denotes, by the strictest comparison that finds any."""
    if name in markers:
        return [name]
    if spellings := [marker for marker in markers if normalize_marker_name(marker) == normalize_marker_name(name)]:
        return spellings
    table_marker = get_marker(name)
    return [marker for marker in markers if find_marker(marker) == table_marker] if table_marker else []


def _describe_unknown_names(kind: str, names: Iterable[str], features: Sequence[str]) -> str:
    unknown_names = list(dict.fromkeys(names))
    descriptions = [
        repr(name)
        + "".join(f" (did you mean {match!r}?)" for match in difflib.get_close_matches(name, features, 1, 0.8))
        for name in unknown_names[:_MAX_REPORTED_NAMES]
    ]
    if len(unknown_names) > _MAX_REPORTED_NAMES:
        descriptions.append(f"and {len(unknown_names) - _MAX_REPORTED_NAMES} more")
    return f"unknown {kind}: {', '.join(descriptions)}" if descriptions else ""


def _link_requested(
    markers: Sequence[str], genes: Sequence[str], requested: list[tuple[str, str]]
) -> dict[str, set[str]]:
    gene_index = GeneIndex(genes)
    found_markers = {name: _find_markers(markers, name) for name in dict(requested)}
    causes = [
        _describe_unknown_names("markers", (name for name, found in found_markers.items() if not found), markers),
        _describe_unknown_names("genes", (name for _, name in requested if not gene_index.find_genes(name)), genes),
    ]
    if any(causes):
        raise InputError(f"the links name features that the datasets do not offer; {'; '.join(filter(None, causes))}")
    linked_genes: dict[str, set[str]] = {}
    for marker_name, gene_name in requested:
        for marker in found_markers[marker_name]:
            linked_genes.setdefault(marker, set()).update(gene_index.find_genes(gene_name))
    return linked_genes


def _link_built_in(markers: Sequence[str], genes: Sequence[str]) -> dict[str, set[str]]:
    gene_index, linked_genes = GeneIndex(genes), {}
    for name in markers:
        marker = find_marker(name)
        # A marker outside the table is often named after its gene, but a former symbol may be a coincidence.
        symbols = marker.genes if marker else [name] if normalize_gene_name(name) not in _index_table_genes() else []
        if found_genes := {gene for symbol in symbols for gene in gene_index.find_genes(symbol)}:
            linked_genes[name] = found_genes
    return linked_genes


def resolve_links(
    markers: Sequence[str], genes: Sequence[str], requested: list[tuple[str, str]] | None
) -> ResolvedLinks:
    """Link `markers` to `genes` as `requested`, or by the built-in table if it is None."""
    linked_genes = _link_built_in(markers, genes) if requested is None else _link_requested(markers, genes, requested)
    links = []
    for marker in sorted(linked_genes):
        try:
            links.append(msgspec.convert((marker, sorted(linked_genes[marker])), Link))
        except msgspec.ValidationError as error:
            raise InputError(f"marker {marker!r} is linked to too many genes: {error}") from error
    return ResolvedLinks(tuple(links), tuple(marker for marker in markers if marker not in linked_genes))


def select_linkable_genes(genes: Sequence[str], extra_genes: Iterable[str]) -> list[str]:
    """Return those of `genes` that are in the built-in table or in `extra_genes`, in their original order."""
    gene_index = GeneIndex(genes)
    selected = {gene for name in (*get_linkable_genes(), *extra_genes) for gene in gene_index.find_genes(name)}
    return [gene for gene in genes if gene in selected]
