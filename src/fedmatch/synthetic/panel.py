"""The antibody panels, their links to genes, and the hierarchy of cell types.

The marker and gene levels are model-written from common conventions. They are meant for tests, not for annotation.
"""

from collections.abc import Mapping
from typing import NamedTuple

_MARKER_GENES = {
    "CD45": None, "CD3": "CD3E", "CD19": "CD19", "CD14": "CD14", "CD4": "CD4", "CD56": "NCAM1", "CD20": "MS4A1",
    "CD8": "CD8A", "CD11b": "ITGAM", "CD45RA": "PTPRC", "CD68": None, "CD45RO": None, "IgD": "IGHD", "CD57": None,
    "CCR7": "CCR7", "CD16": "FCGR3A", "CD62L": None, "CD163": "CD163", "CD27": "CD27", "CD11c": "ITGAX", "CD28": None,
    "CD21": "CR2", "CD127": "IL7R", "CD138": None, "CD25": "IL2RA", "CD1c": None, "FOXP3": None, "IgM": None,
    "PD-1": "PDCD1", "CD141": None, "CXCR5": "CXCR5", "CD94": None, "ICOS": "ICOS", "CD123": "IL3RA",
    "KLRG1": "KLRG1", "CD40": None, "CD161": "KLRB1", "CD86": "CD86", "TCRgd": None, "CD38": "CD38", "CD69": "CD69",
    "CD31": None, "CD103": None, "HLA-DR": "HLA-DRA", "GranzymeB": "GZMB", "Ki67": "MKI67",
}  # fmt: skip
_TISSUE_MARKER_GENES = {
    "CK8": "KRT8", "Vimentin": "VIM", "E-cadherin": "CDH1", "SMA": "ACTA2", "EGFR": "EGFR", "CD34": "CD34",
}  # fmt: skip
BASE_GENE_COUNT = 5000
"""The linked genes and those of the random programs. `LINEAGE_GENES` follow them."""
_CYTOTOXIC = "NKG7=2 GNLY=2 PRF1=1"
_GENE_LEVELS = {
    "leukocyte": "ALAS2=0 GYPA=0 AHSP=0 SPINK2=0 PRSS57=0 CRHBP=0",
    "T": "TRAC=3 CD5=2 CD6=2 BCL11B=2 THEMIS=1",
    "CD8 effector memory": "NKG7=2 PRF1=1",
    "CD8 TEMRA": _CYTOTOXIC,
    "gamma-delta T": _CYTOTOXIC,
    "NK": "NKG7=3 GNLY=3 PRF1=2 KLRF1=2 NCR1=1",
    "B": "CD79A=3 CD79B=2 BANK1=2 PAX5=1 IRF8=1",
    "Plasma": "MZB1=3 JCHAIN=3 DERL3=2 CD79A=2 CD79B=1 BANK1=0 PAX5=0 IRF8=0",
    "myeloid": "LYZ=3 AIF1=2 SPI1=2 LST1=2 CSF1R=1",
    "pDC": "LILRA4=3 IRF8=3 CLEC4C=2 JCHAIN=2 MZB1=1 LYZ=1 AIF1=1 LST1=0 CSF1R=0",
    "Fibroblast": "COL1A1=3 COL1A2=3 DCN=2 LUM=2",
    "Endothelial": "VWF=3 CLDN5=2 CDH5=2 PLVAP=2",
    "epithelium": "KRT18=3 KRT19=3 EPCAM=2 KRT7=2",
}
"""The levels, from 0 to 3, of the genes that identify lineages, by node of the hierarchy. No marker links to one."""
LINEAGE_GENES = tuple(dict.fromkeys(entry.split("=")[0] for text in _GENE_LEVELS.values() for entry in text.split()))


class CellType(NamedTuple):
    name: str
    parent: str
    percentage: float
    radius: float
    """Mean distance from the centre of a follicle, in units of the follicle spacing."""
    markers: str
    """Levels from 0 (negative) to 3 (bright) that override those of `parent`."""
    neighbor: str | None = None
    """The type towards which this type's trajectory extends."""
    is_clonal: bool = False
    """Whether each donor has a variant of its own."""


class Panel(NamedTuple):
    marker_names: tuple[str, ...]
    """The names in channel order: adjacent channels spill over into each other."""
    links: tuple[tuple[str, str], ...]
    gene_names: tuple[str, ...]
    cell_types: tuple[CellType, ...]
    """The types of a lineage are adjacent."""

    @property
    def type_names(self) -> tuple[str, ...]:
        return tuple(cell_type.name for cell_type in self.cell_types)


LINEAGES = {
    "leukocyte": (None, "CD45=3 Vimentin=1"),
    "T": ("leukocyte", "CD3=3 CD27=2 CD28=2 CD127=2 CD45RO=2"),
    "CD4 T": ("T", "CD4=3"),
    "CD8 T": ("T", "CD8=3"),
    "NK": ("leukocyte", "CD56=2 CD94=2 CD45RA=2 CD161=1 CD38=1 CD11b=1"),
    "B": ("leukocyte", "CD19=3 CD20=3 CD21=2 CD40=2 HLA-DR=2 CXCR5=2 CD45RA=3"),
    "myeloid": ("leukocyte", "HLA-DR=2 CD11c=2 CD86=2 CD4=1 CD31=2 CD45RO=1"),
    "monocyte": ("myeloid", "CD11b=3 CD68=2 CD14=2"),
    "dendritic": ("myeloid", "HLA-DR=3 CD38=1 CD40=1"),
    "resident": (None, ""),
    "stroma": ("resident", "Vimentin=3"),
    "epithelium": ("resident", "CK8=2 E-cadherin=2 EGFR=1"),
}
"""The parent and the marker levels of each inner node of the hierarchy."""

_NAIVE = "CD45RA=3 CD45RO=0 CCR7=3 CD62L=3 CD27=3 CD31=1"
_IMMUNE_TYPES = (
    CellType("CD4 naive", "CD4 T", 13, 0.33, f"{_NAIVE} CD38=1", "CD4 central memory"),
    CellType("CD4 central memory", "CD4 T", 9, 0.33, "CCR7=2 CD62L=2 CD127=3 CD25=1 ICOS=1", "CD4 effector memory"),
    CellType("CD4 effector memory", "CD4 T", 5, 0.4, "CD45RO=3 CD27=0 KLRG1=1 CD161=1 PD-1=1", "CD4 central memory"),
    CellType("Treg", "CD4 T", 2.5, 0.3, "CD25=3 FOXP3=3 CD127=0 ICOS=2 CD62L=2 CCR7=1"),
    CellType("Tfh", "CD4 T", 2, 0.1, "CXCR5=3 PD-1=3 ICOS=3 CD127=1 CD57=1 CD69=2", "CD4 central memory"),
    CellType("CD8 naive", "CD8 T", 7, 0.35, _NAIVE, "CD8 effector memory"),
    CellType("CD8 effector memory", "CD8 T", 6, 0.42, "KLRG1=2 PD-1=1 GranzymeB=1 CD27=1", "CD8 TEMRA"),
    CellType(
        "CD8 TEMRA", "CD8 T", 3, 0.48, "CD45RA=3 CD45RO=0 CD27=0 CD28=0 CD127=0 CD57=3 KLRG1=3 GranzymeB=3 CD16=1",
        "CD8 effector memory",
    ),
    CellType("CD8 resident memory", "CD8 T", 0.8, 0.55, "CD103=3 CD69=3 PD-1=2 CD127=1 CD27=1"),
    CellType("MAIT", "CD8 T", 1.5, 0.48, "CD8=2 CD161=3 CD127=3 KLRG1=2 CD69=1 CD56=1"),
    CellType("gamma-delta T", "T", 0.9, 0.5, "TCRgd=3 CD161=2 KLRG1=2 CD94=2 GranzymeB=2 CD56=1 CD27=1"),
    CellType("NK CD56dim", "NK", 6, 0.5, "CD16=3 GranzymeB=3 CD57=2 KLRG1=2 CD161=2", "NK CD56bright"),
    CellType("NK CD56bright", "NK", 0.7, 0.4, "CD56=3 CD94=3 CD62L=2 CD127=1 GranzymeB=1"),
    CellType("B naive", "B", 10, 0.19, "IgD=3 IgM=2 CD62L=2 CCR7=1 CD38=1", "B memory"),
    CellType("B memory", "B", 5, 0.24, "CD27=2 IgM=1 CD25=1 CD1c=1 CD86=1", "B naive"),
    CellType("B germinal centre", "B", 3, 0.07, "CD38=3 Ki67=3 CD86=2 CD27=1 CXCR5=3 HLA-DR=3", "Plasma"),
    CellType("B atypical", "B", 0.5, 0.26, "CD11c=2 CD21=0 CXCR5=0 CD86=1 PD-1=1 HLA-DR=3"),
    CellType("Plasma", "B", 0.9, 0.5, "CD38=3 CD138=3 CD27=3 CD19=1 CD20=0 CD21=0 CXCR5=0 HLA-DR=1 CD45=2 CD31=2"),
    CellType("Monocyte classical", "monocyte", 12, 0.5, "CD14=3 CD62L=2 CD163=1 CD38=2", "Monocyte non-classical"),
    CellType("Monocyte non-classical", "monocyte", 3, 0.52, "CD14=1 CD16=3 CD11c=3 CD11b=2 CD123=1 CD45RA=1"),
    CellType("Macrophage", "monocyte", 4, 0.45, "CD68=3 CD163=3 CD16=1 CD11c=1 CD40=1", "Monocyte classical"),
    CellType("cDC1", "dendritic", 0.35, 0.33, "CD141=3 CD103=1 CD62L=1"),
    CellType("cDC2", "dendritic", 2, 0.35, "CD1c=3 CD11c=3 CD11b=1 CD163=1 CD123=1", "Monocyte classical"),
    CellType("pDC", "dendritic", 0.6, 0.38, "CD123=3 CD11c=0 CD4=2 CD45RA=3 CD45RO=0 GranzymeB=2 CD86=1 HLA-DR=2"),
)  # fmt: skip
_RESIDENT_TYPES = (
    CellType("Fibroblast", "stroma", 5, 0, "SMA=3 EGFR=1 CD34=1"),
    CellType("Endothelial", "stroma", 3, 0, "CD31=3 CD34=3 CD141=2 HLA-DR=1"),
    CellType("Tumour", "epithelium", 20, 0, "Ki67=1 CD138=1", is_clonal=True),
    CellType("Normal epithelium", "epithelium", 0, 0, "CD138=1"),
)


def _create_panel(marker_genes: Mapping[str, str | None], cell_types: tuple[CellType, ...]) -> Panel:
    links = tuple((marker, gene) for marker, gene in marker_genes.items() if gene)
    program_genes = (f"GENE{index:04d}" for index in range(len(links), BASE_GENE_COUNT))
    gene_names = (*(gene for _, gene in links), *program_genes, *LINEAGE_GENES)
    return Panel(tuple(marker_genes), links, gene_names, cell_types)


IMMUNE_PANEL = _create_panel(_MARKER_GENES, _IMMUNE_TYPES)
TISSUE_PANEL = _create_panel(_MARKER_GENES | _TISSUE_MARKER_GENES, _IMMUNE_TYPES + _RESIDENT_TYPES)
"""Extends the markers, links and types of `IMMUNE_PANEL`, which keep their indices."""


def get_ancestry(cell_type: CellType) -> list[tuple[str, str]]:
    """Return the name and the marker levels of each node from the root to `cell_type`."""
    nodes = [(cell_type.name, cell_type.markers)]
    name: str | None = cell_type.parent
    while name is not None:
        parent, markers = LINEAGES[name]
        nodes.append((name, markers))
        name = parent
    return nodes[::-1]


def get_lineage(cell_type: CellType) -> str:
    return get_ancestry(cell_type)[1][0]


def get_declared_lineage(cell_type: CellType) -> str:
    """Return the name that `site prepare --lineages` has for the lineage of `cell_type`."""
    names = {"Fibroblast": "stromal", "Endothelial": "endothelial", "epithelium": "epithelial"}
    lineage = get_lineage(cell_type)
    return names.get(cell_type.name) or names.get(lineage, lineage)


def get_marker_levels(cell_type: CellType, panel: Panel) -> list[int]:
    return _parse_levels([markers for _, markers in get_ancestry(cell_type)], panel.marker_names)


def get_gene_levels(cell_type: CellType) -> list[int]:
    return _parse_levels([_GENE_LEVELS.get(name, "") for name, _ in get_ancestry(cell_type)], LINEAGE_GENES)


def _parse_levels(texts: list[str], feature_names: tuple[str, ...]) -> list[int]:
    """Return the level of each of `feature_names`. Later `texts` override earlier ones."""
    levels = dict(entry.split("=") for text in texts for entry in text.split())
    return [int(levels.get(name, 0)) for name in feature_names]
