"""The built-in table of human markers and the genes that encode them."""

MARKER_GENES = {
    "CD3": ("CD3D", "CD3E", "CD3G"),
    "CD8": ("CD8A", "CD8B"),
    "CD11b": ("ITGAM",),
    "CD11c": ("ITGAX",),
    "CD16": ("FCGR3A",),
    "CD20": ("MS4A1",),
    "CD25": ("IL2RA",),
    "CD56": ("NCAM1",),
    "CD127": ("IL7R",),
    "HLA-DR": ("HLA-DRA", "HLA-DRB1"),
} | {name: (name,) for name in ("CD4", "CD14", "CD19", "CD27", "CD38")}


def get_linkable_genes() -> frozenset[str]:
    """Return the upper-case symbol of every gene in the table."""
    return frozenset(gene for genes in MARKER_GENES.values() for gene in genes)
