"""Resolution of links against the features of two datasets."""

import difflib
import re
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

import msgspec

from fedmatch.delimited import read_records
from fedmatch.errors import InputError
from fedmatch.links.channels import identify_channels
from fedmatch.links.measurements import parse_measurement
from fedmatch.links.table import (
    get_linkable_genes,
    get_marker,
    index_genes,
    infer_species,
    normalize_gene_name,
    normalize_marker_name,
)
from fedmatch.protocol.spec import MAX_LINK_COUNT, Link

_COLUMNS = ("protein", "gene")
_MAX_REPORTED_NAMES = 10
_MAX_GENES_PER_LINK = 16
_EMBEDDED_ENSEMBL_ID = re.compile(r"[-|: (]*(ENS[A-Z]*G\d{11})(-\d+)?[-|: )]*")


class ResolvedLinks(msgspec.Struct, frozen=True):
    links: tuple[Link, ...]
    unlinked_markers: tuple[str, ...]


def split_genes(field: str) -> tuple[str, ...]:
    return tuple(gene.strip() for gene in re.split(r"[/|;,]", field) if gene.strip())


def read_links(path: Path) -> list[tuple[str, str]]:
    """Return the (protein, gene) rows of a links file. A field that lists several genes yields a row for each."""
    links = []
    for line_number, fields in read_records(path, _COLUMNS):
        if next(iter(fields.values())).startswith("#"):
            continue
        record = {name.lower(): field for name, field in fields.items()}
        protein = record.get("protein", "")
        genes = split_genes(record.get("gene", ""))
        if not (protein and genes):
            raise InputError(f"{path}, line {line_number}: the {'gene' if protein else 'protein'} field is empty")
        links += [(protein, gene) for gene in genes]
    if not links:
        raise InputError(f"{path} has no links below its header")
    return links


def _remove_reference_name(genes: Sequence[str]) -> Sequence[str]:
    """Return `genes` without the prefix or suffix, such as "GRCh38premrna-", that a third of their symbols have."""
    counts = Counter(
        affixes
        for gene in genes
        for match in re.finditer(r"[\W_]+", gene)
        for affixes in ((gene[: match.end()], ""), ("", gene[match.start() :]))
    )
    # HLA-F-AS1 is another gene than HLA-F, so a suffix must be more than a coincidence in a short list.
    shared = sorted(pair for pair, count in counts.items() if count > max(len(genes) / 3, 2 if pair[1] else 0))
    if not shared:
        return genes
    symbols = index_genes("human").keys() | index_genes("mouse").keys()
    candidates = (
        [gene.removeprefix(prefix).removesuffix(suffix) for gene in genes] for prefix, suffix in [("", ""), *shared]
    )
    return max(candidates, key=lambda names: sum(normalize_gene_name(name) in symbols for name in names))


class GeneIndex:
    """Looks up a dataset's genes by any spelling and, for genes of the table, by Ensembl id or former symbol."""

    def __init__(self, genes: Sequence[str]) -> None:
        symbols = _remove_reference_name(genes)
        self.species = infer_species(symbols)
        self._table = index_genes(self.species)
        self._genes: dict[str, list[str]] = {}
        for gene, symbol in zip(genes, symbols, strict=True):
            for key in {key for name in {gene, symbol} for key in self._get_keys(normalize_gene_name(name))}:
                self._genes.setdefault(key, []).append(gene)

    def _get_keys(self, name: str) -> set[str]:
        """Return `name` and, if it was made unique by an Ensembl id or by a number (CD4-1), the original names."""
        if match := _EMBEDDED_ENSEMBL_ID.search(name):
            return {name, match[1], _EMBEDDED_ENSEMBL_ID.sub("", name)} - {""}
        symbol = re.sub(r"-\d$", "", name)
        return {name, symbol} if name not in self._table and symbol in self._table else {name}

    def find_genes(self, name: str) -> list[str]:
        """Return the features that measure the gene `name`; there are several if its symbol is duplicated."""
        names = [name]
        if gene := self._table.get(normalize_gene_name(name)):
            names += [gene.symbol, gene.ensembl_id, *gene.former_symbols]
        return next(filter(None, (self._genes.get(normalize_gene_name(name)) for name in names)), [])


def find_markers(markers: Sequence[str], name: str) -> list[str]:
    """Return the features that `name` denotes, by the strictest comparison that finds any."""
    if name in markers:
        return [name]
    for spelling in map(normalize_marker_name, (name, parse_measurement(name).channel)):
        if matches := [marker for marker in markers if normalize_marker_name(marker) == spelling]:
            return matches
    table_marker = get_marker(name)
    channels = zip(markers, identify_channels(markers), strict=True)
    return [marker for marker, channel in channels if channel.marker == table_marker] if table_marker else []


def describe_unknown_names(kind: str, names: Iterable[str], features: Sequence[str]) -> str:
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
    markers: Sequence[str], genes: Sequence[str], gene_index: GeneIndex, requested: list[tuple[str, str]]
) -> dict[str, set[str]]:
    found_markers = {name: find_markers(markers, name) for name in dict(requested)}
    causes = [
        describe_unknown_names("markers", (name for name, found in found_markers.items() if not found), markers),
        describe_unknown_names("genes", (name for _, name in requested if not gene_index.find_genes(name)), genes),
    ]
    if any(causes):
        raise InputError(f"the links name features that the datasets do not offer; {'; '.join(filter(None, causes))}")
    linked_genes: dict[str, set[str]] = {}
    for marker_name, gene_name in requested:
        for marker in found_markers[marker_name]:
            linked_genes.setdefault(marker, set()).update(gene_index.find_genes(gene_name))
    return linked_genes


def _check_no_conflicts(
    linked_genes: Mapping[str, set[str]], gene_index: GeneIndex, marker_genes: Mapping[str, Sequence[str]]
) -> None:
    """Raise InputError if a marker of the table has none of its own genes, but a gene of another marker.

    Such links can exchange two lineages and still agree with each other, so that no test of the data detects them.
    """
    names, conflicts = sorted(linked_genes), []
    table_genes = {gene for symbol in get_linkable_genes(gene_index.species) for gene in gene_index.find_genes(symbol)}
    for name, (marker, _, _) in zip(names, identify_channels(names), strict=True):
        symbols = (*marker_genes.get(name, ()), *(marker.get_genes(gene_index.species) if marker else ()))
        own_genes = {gene for symbol in symbols for gene in gene_index.find_genes(symbol)}
        if symbols and linked_genes[name].isdisjoint(own_genes) and linked_genes[name] & table_genes:
            expected = " or ".join(dict.fromkeys(symbols))
            conflicts.append(f"{name} is linked to {', '.join(sorted(linked_genes[name]))} instead of {expected}")
    if len(conflicts) > _MAX_REPORTED_NAMES:
        conflicts[_MAX_REPORTED_NAMES:] = [f"and {len(conflicts) - _MAX_REPORTED_NAMES} more"]
    if conflicts:
        raise InputError(
            f"the links contradict the built-in table: {'; '.join(conflicts)}. Correct them, or pass "
            "--accept-conflicting-links if they are intended"
        )


def _link_built_in(
    markers: Sequence[str], genes: Sequence[str], marker_genes: Mapping[str, Sequence[str]]
) -> dict[str, set[str]]:
    gene_index, linked_genes = GeneIndex(genes), {}
    for name, (marker, _, _) in zip(markers, identify_channels(markers), strict=True):
        if name in marker_genes:
            symbols = marker_genes[name]
        elif marker:
            symbols = marker.get_genes(gene_index.species)
        else:
            # A marker outside the table is often named after its gene, but a former symbol may be a coincidence.
            symbols = () if normalize_gene_name(name) in index_genes(gene_index.species) else (name,)
        if found_genes := {gene for symbol in symbols for gene in gene_index.find_genes(symbol)}:
            linked_genes[name] = found_genes
    return linked_genes


def resolve_links(
    markers: Sequence[str],
    genes: Sequence[str],
    requested: list[tuple[str, str]] | None,
    marker_genes: Mapping[str, Sequence[str]] | None = None,
    *,
    accept_conflicts: bool = False,
) -> ResolvedLinks:
    """Link `markers` to `genes` as `requested`; if it is None, by `marker_genes` and then by the built-in table."""
    if requested is None:
        linked_genes = _link_built_in(markers, genes, marker_genes or {})
    else:
        gene_index = GeneIndex(genes)
        linked_genes = _link_requested(markers, genes, gene_index, requested)
        if not accept_conflicts:
            _check_no_conflicts(linked_genes, gene_index, marker_genes or {})
    if len(linked_genes) > MAX_LINK_COUNT:
        raise InputError(
            f"too many links: {len(linked_genes)} markers are linked, but a run takes at most {MAX_LINK_COUNT}; "
            "list fewer with --links"
        )
    for marker, found_genes in linked_genes.items():
        if len(found_genes) > _MAX_GENES_PER_LINK:
            raise InputError(
                f"marker {marker!r} is linked to too many genes: {len(found_genes)}, but the limit is "
                f"{_MAX_GENES_PER_LINK}"
            )
    return ResolvedLinks(
        tuple(Link(marker, tuple(sorted(linked_genes[marker]))) for marker in sorted(linked_genes)),
        tuple(marker for marker in markers if marker not in linked_genes),
    )


def select_linkable_genes(genes: Sequence[str], extra_genes: Iterable[str]) -> list[str]:
    """Return those of `genes` that are in the built-in table or in `extra_genes`, in their original order."""
    gene_index = GeneIndex(genes)
    names = (*get_linkable_genes(gene_index.species), *extra_genes)
    selected = {gene for name in names for gene in gene_index.find_genes(name)}
    return [gene for gene in genes if gene in selected]
