"""The built-in table of human markers and their genes, and the spellings under which both are recognised.

markers.csv is model-written. The Ensembl ids and former symbols in genes.csv are from Ensembl release 100 and HGNC.
"""

import csv
import re
from functools import cache
from pathlib import Path
from typing import NamedTuple

_GREEK_LETTERS = {
    "ALPHA": "A",
    "BETA": "B",
    "GAMMA": "G",
    "DELTA": "D",
    "EPSILON": "E",
    "ZETA": "Z",
    "\N{GREEK CAPITAL LETTER ALPHA}": "A",
    "\N{GREEK CAPITAL LETTER BETA}": "B",
    "\N{GREEK CAPITAL LETTER GAMMA}": "G",
    "\N{GREEK CAPITAL LETTER DELTA}": "D",
    "\N{GREEK CAPITAL LETTER EPSILON}": "E",
    "\N{GREEK CAPITAL LETTER ZETA}": "Z",
    "\N{GREEK CAPITAL LETTER KAPPA}": "KAPPA",
    "\N{GREEK CAPITAL LETTER LAMDA}": "LAMBDA",
}
_GREEK_LETTER = re.compile("|".join(_GREEK_LETTERS))
# Beside a known name, these words mean that the antibody binds something else, or a state that RNA does not show.
_EXCLUDING_WORDS = frozenset(
    {"ISOTYPE", "ISO", "CONTROL", "CTRL", "P", "PHOSPHO", "CLEAVED", "RECEPTOR", "R", "LIGAND", "L", "TETRAMER"}
)
_ISOTYPE_CONTROL = re.compile(r"(mouse|rat|hamster|rabbit|goat)[\W_]*Ig", re.IGNORECASE)
# Cadmium and erbium tags would otherwise be read as CD111 or ER.
_METAL_TAG = re.compile(r"(?<![A-Za-z0-9])(Cd1(06|1[0-46])|Er[\W_]?1[67]\d)(Di|Dd)?(?=[\W_]+\w)|[\W_]Cd1(06|1[0-46])$")
_GENE_DECORATION = re.compile(r"^(GRCH3[78]|HG19|HG38)[-_]+| \(\d+\)$")
_ENSEMBL_ID = re.compile(r"(ENS[A-Z]*G\d{11})(\.\d+)?")


class Marker(NamedTuple):
    name: str
    genes: tuple[str, ...]


class Gene(NamedTuple):
    symbol: str
    ensembl_id: str
    former_symbols: tuple[str, ...]


def _read_table(file_name: str) -> list[list[str]]:
    return list(csv.reader(Path(__file__).with_name(file_name).read_text("utf-8").splitlines()[1:]))


def _split_words(name: str) -> list[str]:
    return re.findall(r"[A-Z0-9]+", _GREEK_LETTER.sub(lambda match: _GREEK_LETTERS[match[0]], name.upper()))


def _join_words(words: list[str]) -> str:
    # Only a separator between digits is significant: CD3-1 is a CD3 clone, not CD31.
    return re.sub(r"(?<!\d)\.|\.(?!\d)", "", ".".join(words))


def normalize_marker_name(name: str) -> str:
    """Return `name` without differences in case, punctuation and the spelling of Greek letters."""
    return _join_words(_split_words(name))


def normalize_gene_name(name: str) -> str:
    """Return `name` in upper case, without a genome prefix, an Ensembl version or the suffix of a duplicate."""
    name = _GENE_DECORATION.sub("", name.strip().upper())
    match = _ENSEMBL_ID.fullmatch(name)
    return match[1] if match else re.sub(r"[._]", "-", name)


def is_ensembl_id(name: str) -> bool:
    return _ENSEMBL_ID.fullmatch(normalize_gene_name(name)) is not None


@cache
def load_genes() -> tuple[Gene, ...]:
    return tuple(
        Gene(symbol, ensembl_id, tuple(filter(None, former_symbols.split("|"))))
        for symbol, ensembl_id, former_symbols in _read_table("genes.csv")
    )


@cache
def load_markers() -> dict[str, Marker]:
    """Return the marker of each normalised name. A gene symbol is a name of its own product."""
    markers: dict[str, Marker] = {}
    for names, genes in _read_table("markers.csv"):
        marker = Marker(names.split("|")[0], tuple(genes.split("|")))
        markers.update((normalize_marker_name(name), marker) for name in names.split("|"))
    single_gene_markers = {marker.genes: marker for marker in reversed(markers.values())}
    for gene in load_genes():
        marker = single_gene_markers.get((gene.symbol,), Marker(gene.symbol, (gene.symbol,)))
        markers.setdefault(normalize_marker_name(gene.symbol), marker)
    return markers


def get_linkable_genes() -> frozenset[str]:
    """Return the upper-case symbol of every gene in the table."""
    return frozenset(gene.symbol for gene in load_genes())


def get_marker(name: str) -> Marker | None:
    """Return the marker of which the whole of `name` is a spelling."""
    return load_markers().get(normalize_marker_name(name))


def find_marker(channel_name: str) -> Marker | None:
    """Return the marker in `channel_name`, which may also hold a tag, a clone or a second name of the marker.

    Returns None for unknown markers, for controls and for channels that name several different markers.
    """
    if marker := get_marker(channel_name):
        return marker
    if _ISOTYPE_CONTROL.search(channel_name):
        return None
    words, markers = _split_words(_METAL_TAG.sub("", channel_name)), []
    while words:
        for word_count in range(len(words), 0, -1):
            if marker := load_markers().get(_join_words(words[:word_count])):
                markers.append(marker)
                break
        if marker is None and words[0] in _EXCLUDING_WORDS:
            return None
        words = words[word_count:]
    is_consistent = all(set(marker.genes) & set(markers[0].genes) for marker in markers)
    return markers[0] if markers and is_consistent else None
