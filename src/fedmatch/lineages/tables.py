"""The genes and markers of each lineage. Both tables are model-written and have not been reviewed by a biologist.

ensembl_ids.csv is from Ensembl release 100. It is separate from the link table, whose genes are linkable.
"""

import csv
from collections.abc import Mapping, Sequence
from functools import cache, lru_cache
from pathlib import Path
from typing import NamedTuple

from fedmatch.links.channels import identify_channels
from fedmatch.links.resolve import GeneIndex
from fedmatch.links.table import get_marker, normalize_marker_name


class GeneProgram(NamedTuple):
    """Genes that one kind of cell of `lineage` expresses together."""

    name: str
    lineage: str
    genes: tuple[str, ...]
    """Human symbols. Lookups ignore the letter case, so most are also mouse symbols."""
    mouse_genes: tuple[str, ...]
    """The mouse symbols that differ by more than their letter case."""


def _define_program(name: str, lineage: str, genes: str, mouse_genes: str = "") -> GeneProgram:
    return GeneProgram(name, lineage, tuple(genes.split()), tuple(mouse_genes.split()))


GENE_PROGRAMS = (
    _define_program("T", "T", "BCL11B CD3D CD3E CD3G CD5 CD6 CD8B IL7R LEF1 THEMIS TRAC", "Cd8b1"),
    _define_program("NK", "NK", "GNLY KLRD1 KLRF1 NCAM1 NCR1 NKG7 PRF1", "Klrb1c"),
    _define_program("B", "B", "BANK1 CD19 CD22 CD79A CD79B EBF1 MS4A1 PAX5 VPREB3"),
    _define_program("plasma", "B", "DERL3 JCHAIN MZB1 SDC1 TNFRSF17"),
    _define_program(
        "mononuclear phagocyte",
        "myeloid",
        "AIF1 C1QA CD14 CD163 CD68 CLEC10A CLEC9A CSF1R FCN1 ITGAX LST1 LYZ SPI1 VCAN",
        "Lyz2",
    ),
    _define_program("neutrophil", "myeloid", "AZU1 CSF3R CXCR2 ELANE FCGR3B MMP9 MPO", "Ly6g"),
    _define_program("pDC", "myeloid", "CLEC4C IL3RA IRF8 LILRA4", "Siglech"),
    _define_program("mast", "myeloid", "CPA3 HDC MS4A2 TPSAB1 TPSB2"),
    _define_program("erythroid", "erythroid", "AHSP ALAS2 CA1 GYPA GYPB HBD KLF1 SLC4A1", "Car1"),
    _define_program("progenitor", "progenitor", "AVP CD34 CRHBP CYTL1 PRSS57 SPINK2"),
    _define_program("epithelial", "epithelial", "CDH1 EPCAM KRT14 KRT17 KRT18 KRT19 KRT5 KRT7 KRT8"),
    _define_program("endothelial", "endothelial", "CDH5 CLDN5 PECAM1 PLVAP RAMP2 VWF"),
    _define_program("stromal", "stromal", "ACTA2 COL1A1 COL1A2 COL3A1 DCN LUM PDGFRB RGS5"),
)
_PRIMARY_GRANULE_GENES = ("AZU1", "ELANE", "MPO")
"""The part of the neutrophil program that granulocyte-monocyte progenitors transcribe, and mature cells do not."""

DEFINING_MARKERS = {
    "T": ("CD2", "CD3", "CD3d", "CD3e", "CD3g", "CD4", "CD5", "CD7", "CD8", "CD8a", "CD8b", "TCRab", "TCRb"),
    "NK": ("CD2", "CD7", "CD16", "CD16a", "CD56", "CD94", "NK1.1", "NKp46"),
    "B": ("B220", "CD19", "CD20", "CD22", "CD79", "CD79a", "CD79b", "CD138", "IgD", "PAX5"),
    "myeloid": (
        *("CD11b", "CD11c", "CD14", "CD15", "CD16", "CD33", "CD64", "CD66b", "CD68", "CD123", "CD163", "CD303"),
        *("CD16a", "CD16b", "F4/80", "Iba1", "Ly6G", "MPO", "Siglec-H", "Tryptase"),
    ),
    "erythroid": ("CD235a", "CD235ab", "Ter119"),
    "progenitor": ("CD34",),
    "epithelial": (
        *("CD138", "E-cadherin", "EpCAM", "Pan-cytokeratin"),
        *(f"Cytokeratin {number}" for number in (5, 6, 7, 8, 14, 17, 18, 19, "8/18")),
    ),
    "endothelial": ("CD31", "CD34", "CD144", "vWF"),
    "stromal": ("aSMA", "CD140a", "CD140b", "FAP"),
}
TOLERATED_MARKERS = {
    "T": ("CD31", "CD56", "CD90", "CD94", "NK1.1"),
    "NK": ("CD8", "CD8a", "CD11b", "CD11c", "CD31", "CD90"),
    "B": ("CD5", "CD11b", "CD11c", "CD31", "CD34", "CD123"),
    "myeloid": ("CD4", "CD31"),
    "progenitor": ("CD31", "CD33", "CD90", "CD123"),
    "endothelial": ("CD90",),
    "stromal": ("CD34", "CD90"),
}
"""Markers that a lineage can express, but that are no evidence for it. Any other listed marker is evidence against."""
PAN_MARKERS = {
    "T": ("CD3", "CD3d", "CD3e", "CD3g", "TCRab", "TCRb"),
    "NK": ("CD56", "NK1.1", "NKp46"),
    "B": ("B220", "CD19", "CD20", "CD22", "CD79", "CD79a", "CD79b", "PAX5"),
    "erythroid": DEFINING_MARKERS["erythroid"],
    "progenitor": DEFINING_MARKERS["progenitor"],
    "epithelial": ("E-cadherin", "EpCAM", "Pan-cytokeratin"),
    "endothelial": ("CD31", "CD144"),
}
"""The defining markers that nearly every cell of a lineage has. Myeloid and stromal cells have none."""
_ISOFORM_MARKERS = ("B220",)
"""The genes of these markers do not identify them."""


@cache
def _load_ensembl_ids() -> dict[str, list[str]]:
    """Return the human and mouse ids of each symbol in upper case."""
    ids: dict[str, list[str]] = {}
    for row in csv.DictReader(Path(__file__).with_name("ensembl_ids.csv").read_text("utf-8").splitlines()):
        ids.setdefault(row["symbol"].upper(), []).append(row["ensembl_id"])
    return ids


def _find_gene(index: GeneIndex, symbol: str) -> list[str]:
    names = [symbol, *_load_ensembl_ids()[symbol.upper()]]
    return [gene for name in names for gene in index.find_genes(name)][:1]


def find_program_genes(genes: Sequence[str]) -> list[list[str]]:
    """Return, for each of `GENE_PROGRAMS`, those of a dataset's `genes` that belong to it: one for each symbol."""
    index = GeneIndex(genes)
    return [
        sorted({gene for symbol in program.genes + program.mouse_genes for gene in _find_gene(index, symbol)})
        for program in GENE_PROGRAMS
    ]


def find_primary_granule_genes(genes: Sequence[str]) -> list[str]:
    index = GeneIndex(genes)
    return [gene for symbol in _PRIMARY_GRANULE_GENES for gene in _find_gene(index, symbol)]


@cache
def _get_marker_key(name: str) -> str:
    marker = get_marker(name)
    return normalize_marker_name(marker.name if marker else name)


def resolve_marker_names(channel_names: Sequence[str], marker_genes: Mapping[str, Sequence[str]]) -> list[str]:
    """Replace each unknown name by a marker of the tables that has all the genes that a panel file gives it."""
    names = [name for table in (DEFINING_MARKERS, TOLERATED_MARKERS) for row in table.values() for name in row]
    markers = [marker for name in names if name not in _ISOFORM_MARKERS and (marker := get_marker(name))]
    resolved_names = []
    for name, channel in zip(channel_names, identify_channels(channel_names), strict=True):
        genes = set() if channel.marker else {gene.upper() for gene in marker_genes.get(name, ())}
        resolved_names.append(next((marker.name for marker in markers if genes and genes <= set(marker.genes)), name))
    return resolved_names


def find_markers(channel_names: Sequence[str], table: dict[str, tuple[str, ...]]) -> dict[str, list[int]]:
    """Return, for each lineage of `table`, the indices of the `channel_names` that measure one of its markers."""
    channels = identify_channels(channel_names)
    keys = [_get_marker_key(channel.marker.name if channel.marker else channel.core) for channel in channels]
    return {
        lineage: [index for index, key in enumerate(keys) if key in map(_get_marker_key, markers)]
        for lineage, markers in table.items()
    }


@lru_cache(256)
def find_partly_marked_lineages(
    channel_names: tuple[str, ...], marker_genes: tuple[tuple[str, tuple[str, ...]], ...]
) -> tuple[str, ...]:
    """Return the lineages for which a panel has a defining marker, but none that nearly all their cells have."""
    names = resolve_marker_names(channel_names, dict(marker_genes))
    defining, pan = (find_markers(names, table) for table in (DEFINING_MARKERS, PAN_MARKERS))
    return tuple(lineage for lineage, channels in pan.items() if defining[lineage] and not channels)
