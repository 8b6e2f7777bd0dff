import csv
from pathlib import Path

import pytest

from fedmatch.links import table
from fedmatch.links.channels import find_marker
from fedmatch.links.table import get_linkable_genes, load_genes, load_markers, normalize_marker_name


@pytest.mark.parametrize(
    ("name", "expected_genes"),
    [
        ("HLA.DR", "HLA-DRA HLA-DRB1"),
        ("HLADR", "HLA-DRA HLA-DRB1"),
        ("HLA-DR__128", "HLA-DRA HLA-DRB1"),
        ("PD1", "PDCD1"),
        ("CD279 (PD-1)", "PDCD1"),
        ("PD-L1", "CD274"),
        ("Cd90", "THY1"),
        ("CD56-NCAM", "NCAM1"),
        ("CD56(NCAM)Recombinant", "NCAM1"),
        ("CD307c/FcRL3", "FCRL3"),
        ("CD3_TotalSeqB", "CD3D CD3E CD3G"),
        ("CD3-1", "CD3D CD3E CD3G"),
        ("CD4-1", "CD4"),
        ("CD31", "PECAM1"),
        ("CD11b-1", "ITGAM"),
        ("142Nd_CD19", "CD19"),
        ("Cd112Di_CD45", "PTPRC"),
        ("CD45_Cd111", "PTPRC"),
        ("Cd112", "NECTIN2"),
        ("collagen IV", "COL4A1 COL4A2"),
        ("\N{GREEK SMALL LETTER ALPHA}-SMA", "ACTA2"),
        ("TCR gamma/delta", "TRDC TRGC1 TRGC2"),
        ("anti-human CD8a", "CD8A"),
        ("CD40 ligand", "CD40LG"),
        ("P-selectin", "SELP"),
        ("IgM", "IGHM"),
        ("CD252", "TNFSF4"),
        ("NKG2D", "KLRK1"),
        ("Pr_141_CD38", "CD38"),
        ("CD45RO (UCHL1)", "PTPRC"),
        ("HLA-DR|CD74|AHS0035|pAbO", "HLA-DRA HLA-DRB1"),
        ("CD71 - transferrin R", "TFRC"),
        ("Hu.CD4_RPA.T4", "CD4"),
        ("Comp-BV421-A :: CD4", "CD4"),
        ("CD25 PerCP-Cy5.5", "IL2RA"),
        ("anti-mouse IgM", "IGHM"),
        ("Keratin 6", "KRT6A KRT6B"),
        ("Arginase-2", "ARG2"),
        ("Neuropilin-2", "NRP2"),
        ("TNF-beta", "LTA"),
        ("huCD45", "PTPRC"),
        ("hCD19 APC", "CD19"),
        ("msEpCAM", "EPCAM"),
    ],
)
def test_spellings_identify_the_marker(name, expected_genes):
    assert find_marker(name).genes == tuple(expected_genes.split())


@pytest.mark.parametrize(
    "name",
    [
        *("IgG1.K.Isotype.Control", "Mouse IgM", "Rb IgG", "IL-2 receptor", "GM-CSF Ra", "Keratin 9", "Perforin-2"),
        *("phospho-ZAP70", "ZAP70 (pY319)", "EGFR_pY1068", "EGFR_Y1068", "p-EGFR", "167_Er_pERK", "ER-TR7", "S100-P"),
        *("CD3_CD19", "CD16/56", "CD3|CD19", "CD999", "Opal 520", ""),
    ],
)
def test_controls_and_ambiguous_channels_have_no_marker(name):
    assert find_marker(name) is None


@pytest.mark.parametrize("species", ["human", "mouse"])
def test_table_is_consistent(species):
    rows = list(csv.DictReader(Path(table.__file__).with_name("markers.csv").read_text().splitlines()))
    names = [normalize_marker_name(name) for row in rows for name in row["names"].split("|")]
    assert len(rows) >= 200
    assert len(names) == len(set(names))
    assert {gene for marker in load_markers().values() for gene in marker.get_genes(species)} == get_linkable_genes(
        species
    )
    gene_names = [name for gene in load_genes(species) for name in (gene.symbol, gene.ensembl_id, *gene.former_symbols)]
    assert len(gene_names) == len(set(gene_names))
