"""The built-in table of markers and their human and mouse genes, and the spellings under which both are recognised.

markers.csv is model-written. The Ensembl ids, the former human symbols and gene_symbols.txt are from Ensembl release
100 and HGNC.
"""

import csv
import re
from collections.abc import Iterable, Sequence
from functools import cache, lru_cache
from itertools import filterfalse
from pathlib import Path
from typing import Literal, NamedTuple

Species = Literal["human", "mouse"]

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
# BD Rhapsody names a targeted gene SYMBOL|TRANSCRIPT|PRIMER, and R replaces those separators.
TRANSCRIPT_SUFFIX = re.compile(r"[\W_](?:[NX][MR][\W_]\d{6}|ENS[A-Z]*T\d{11}).*")
_GENE_DECORATION = re.compile(
    rf"^(GRCH3[78]|HG19|HG38|MM10|MM39|GRCM3[89])[-_]+| \(\d+\)$|[-_]{{2}}CHR\w+$|{TRANSCRIPT_SUFFIX.pattern}"
)
_ENSEMBL_ID = re.compile(r"(ENS[A-Z]*G\d{11})(\.\d+)?")
_MOUSE_GENE = re.compile(r"(mm\d\d|GRCm3\d)[-_]|ENSMUSG|H2[-.]|(?!GRCh|.*orf\d)[A-Z][A-Z\d]*[a-z]")
_GENE_FILES: dict[Species, str] = {"human": "genes.csv", "mouse": "mouse_genes.csv"}


class Marker(NamedTuple):
    name: str
    genes: tuple[str, ...]
    mouse_genes: tuple[str, ...]

    def get_genes(self, species: Species) -> tuple[str, ...]:
        return self.genes if species == "human" else self.mouse_genes


class Gene(NamedTuple):
    symbol: str
    ensembl_id: str
    former_symbols: tuple[str, ...]


def _read_table(file_name: str) -> list[list[str]]:
    return list(csv.reader(Path(__file__).with_name(file_name).read_text("utf-8").splitlines()[1:]))


def _split_field(field: str) -> tuple[str, ...]:
    return tuple(filter(None, field.split("|")))


def normalize_letters(name: str) -> str:
    """Return `name` in upper case, with one Latin letter for each Greek one."""
    return _GREEK_LETTER.sub(lambda match: _GREEK_LETTERS[match[0]], name.upper())


def join_words(words: Iterable[str]) -> str:
    # Only a separator between digits is significant: CD3-1 is a CD3 clone, not CD31.
    return re.sub(r"(?<!\d)\.|\.(?!\d)", "", ".".join(words))


def normalize_marker_name(name: str) -> str:
    """Return `name` without differences in case, punctuation and the spelling of Greek letters."""
    return join_words(re.findall(r"[A-Z0-9]+", normalize_letters(name)))


@lru_cache(maxsize=2**16)  # Classifying a file looks each gene up several times.
def normalize_gene_name(name: str) -> str:
    """Return `name` in upper case, without a genome prefix, a transcript, an id's version or a duplicate's suffix."""
    name = _GENE_DECORATION.sub("", name.strip().upper())
    match = _ENSEMBL_ID.fullmatch(name)
    return match[1] if match else re.sub(r"[._]", "-", name)


def is_ensembl_id(name: str) -> bool:
    return _ENSEMBL_ID.fullmatch(normalize_gene_name(name)) is not None


def infer_species(genes: Iterable[str]) -> Species:
    """Mouse symbols are capitalised (Cd4), and human ones are in upper case (CD4)."""
    return "mouse" if sum(1 if _MOUSE_GENE.match(gene) else -1 for gene in genes) > 0 else "human"


@cache
def load_genes(species: Species = "human") -> tuple[Gene, ...]:
    return tuple(
        Gene(symbol, ensembl_id, _split_field(former_symbols))
        for symbol, ensembl_id, former_symbols in _read_table(_GENE_FILES[species])
    )


@cache
def index_genes(species: Species) -> dict[str, Gene]:
    """Return the gene of each normalised symbol, former symbol and Ensembl id."""
    return {
        normalize_gene_name(name): gene
        for gene in load_genes(species)
        for name in (gene.symbol, gene.ensembl_id, *gene.former_symbols)
    }


def find_homologous_pair(names: Sequence[str]) -> tuple[str, str] | None:
    """Return a human and a mouse name among `names` for one gene of the table, as a reference of both species has."""
    mouse_names = {
        gene.symbol.upper(): name
        for name in filter(_MOUSE_GENE.match, names)
        if (gene := index_genes("mouse").get(normalize_gene_name(name)))
    }
    for name in filterfalse(_MOUSE_GENE.match, names if mouse_names else ()):
        if (gene := index_genes("human").get(normalize_gene_name(name))) and gene.symbol in mouse_names:
            return name, mouse_names[gene.symbol]
    return None


@cache
def load_markers() -> dict[str, Marker]:
    """Return the marker of each normalised name. A gene symbol is a name of its own product."""
    markers: dict[str, Marker] = {}
    for names, genes, mouse_genes in _read_table("markers.csv"):
        marker = Marker(names.split("|")[0], _split_field(genes), _split_field(mouse_genes))
        markers.update((normalize_marker_name(name), marker) for name in names.split("|"))
    rows = list(reversed(markers.values()))
    mouse_symbols = {gene.symbol.upper(): (gene.symbol,) for gene in load_genes("mouse")}
    for species in _GENE_FILES:
        single_gene_markers = {marker.get_genes(species): marker for marker in rows}
        for symbol, _, _ in load_genes(species):
            product = Marker(symbol, (symbol,) if species == "human" else (), mouse_symbols.get(symbol.upper(), ()))
            markers.setdefault(normalize_marker_name(symbol), single_gene_markers.get((symbol,), product))
    return markers


def get_linkable_genes(species: Species = "human") -> frozenset[str]:
    """Return the symbol of every gene of `species` in the table."""
    return frozenset(gene.symbol for gene in load_genes(species))


@lru_cache(maxsize=2**16)
def get_marker(name: str) -> Marker | None:
    """Return the marker of which the whole of `name` is a spelling."""
    return load_markers().get(normalize_marker_name(name))


@cache
def _load_gene_symbols() -> frozenset[str]:
    return frozenset(Path(__file__).with_name("gene_symbols.txt").read_text("utf-8").upper().replace("-", "").split())


def is_gene_symbol(name: str) -> bool:
    """Whether `name` is the symbol of a human protein-coding gene, apart from letter case and hyphens."""
    return normalize_gene_name(name).replace("-", "") in _load_gene_symbols()
