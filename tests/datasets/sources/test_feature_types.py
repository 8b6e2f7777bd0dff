"""Matrices that hold several kinds of features, with complete, partial or no feature types."""

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.inspection import read_source_names
from fedmatch.datasets.options import PrepareOptions
from fedmatch.errors import InputError
from fedmatch.links.channels import find_marker
from fedmatch.links.resolve import GeneIndex
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_intensities, write_h5ad, write_matrix_market, write_table

GENES = ["NKG7", "MS4A1", "CD19", "CD22", "CD27-AS1", *(f"ZNF{index}" for index in range(100, 600))]
ANTIBODIES = ["CD3", "CD19-1", "CD24", "CD45RA", "CD56"]
GENE, ANTIBODY = "Gene Expression", "Antibody Capture"


def draw_counts(names):
    return np.random.default_rng(0).poisson(20, (40, len(names))).astype(np.float32)


def write_features(directory, names, **columns):
    return write_h5ad(directory, anndata.AnnData(draw_counts(names), var=pd.DataFrame(columns, names)))


def read_features(path, side, **options):
    return read_contents(path, side, **options)["features"]


@pytest.mark.parametrize(
    ("column", "types"),
    [("Type", (GENE, ANTIBODY)), ("Type", (GENE, "Protein Expression")), ("assay", ("RNA", "ADT"))],
)
def test_types_are_read_from_a_column_of_any_name(tmp_path, column, types):
    values = np.repeat(types, [len(GENES), len(ANTIBODIES)])
    path = write_features(tmp_path, GENES + ANTIBODIES, **{column: values})
    assert [read_features(path, side) for side in ("rna", "protein")] == [GENES, ANTIBODIES]


def test_biotypes_are_no_feature_types(tmp_path):
    path = write_features(tmp_path, GENES, type=["lncRNA"] + ["mRNA"] * (len(GENES) - 1))
    assert read_features(path, "rna") == GENES


def test_type_columns_of_concatenated_samples_complete_each_other(tmp_path):
    types = pd.Series([GENE] * len(GENES) + [ANTIBODY] * len(ANTIBODIES))
    columns = {f"feature_types-{index}": pd.Categorical(types.where(types.index % 2 == index)) for index in (0, 1)}
    path = write_features(tmp_path, GENES + ANTIBODIES, **columns)
    assert [read_features(path, side) for side in ("rna", "protein")] == [GENES, ANTIBODIES]


@pytest.mark.parametrize("missing_type", [None, "nan", "NA"])
def test_gene_without_a_type_is_kept(tmp_path, missing_type):
    types = pd.Categorical([missing_type] * 5 + [GENE] * (len(GENES) - 5))
    assert read_features(write_features(tmp_path, GENES, feature_types=types), "rna") == GENES


def test_untyped_name_of_a_gene_and_an_antibody_needs_a_declaration(tmp_path):
    """The gene CD19 is proved by the typed antibody CD19-1, and the antibody CD56 by its name."""
    types = pd.Categorical([None] * 5 + [GENE] * (len(GENES) - 5) + [ANTIBODY] * 4 + [None])
    path = write_features(tmp_path, GENES + ANTIBODIES, feature_types=types)
    with pytest.raises(InputError, match=r": 'CD22'($|[^,])"):
        read_features(path, "rna")
    assert read_features(path, "rna", keep_features=("CD22",)) == GENES
    assert read_features(path, "protein", drop_features=("CD22",)) == ANTIBODIES


def test_untyped_antibodies_among_genes_need_a_declaration(tmp_path):
    path = write_features(tmp_path, GENES + ANTIBODIES)
    with pytest.raises(InputError, match=r"antibodies 'CD3', 'CD45RA', 'CD56'.*feature_types.*--rna-drop-feature"):
        read_source_names(path, PrepareOptions("rna"), ())
    assert read_features(path, "rna", drop_features=tuple(ANTIBODIES)) == GENES


@pytest.mark.parametrize("name_format", ["ADT-{}", "ADT.{}", "{}-PTPRC-AHS0001-pAbO"])
def test_tagged_antibodies_are_no_genes(tmp_path, name_format):
    antibodies = list(map(name_format.format, MARKERS))
    path = write_features(tmp_path, GENES + antibodies)
    assert [read_features(path, side) for side in ("rna", "protein")] == [GENES, antibodies]


def test_peaks_are_no_genes(tmp_path):
    peaks = ["chr1:100-600", "chrX-100-600", "chr2_100_600", "GL000194.1:100-600", "7:100-600"]
    assert read_features(write_features(tmp_path, GENES + peaks), "rna") == GENES


@pytest.mark.parametrize(
    ("human", "mouse", "pattern"),
    [
        ("GRCh38_CD4", "mm10___Cd4", "mm10*"),
        ("ENSG00000010610", "ENSMUSG00000023274", "ENSMUS*"),
        ("CD4", "Cd4", "Cd*"),
    ],
)
def test_reference_of_two_species_needs_a_choice(tmp_path, human, mouse, pattern):
    path = write_features(tmp_path, [*GENES, human, mouse])
    with pytest.raises(InputError, match=r"human and mouse genes.*--drop-feature"):
        read_features(path, "rna")
    assert GeneIndex(read_features(path, "rna", drop_features=(pattern,))).find_genes("CD4") == [human]


@pytest.mark.parametrize("species", ["human", "mouse"])
def test_genes_of_one_species_are_accepted(tmp_path, species):
    genes = sorted(get_linkable_genes(species))
    assert read_features(write_features(tmp_path, genes), "rna") == genes


def write_cell_ranger_files(directory, names, ids):
    values, types = csr_matrix(draw_counts(names)), [ANTIBODY] * len(names)
    barcodes = [f"cell{index}" for index in range(values.shape[0])]
    with h5py.File(directory / "matrix.h5", "w") as file:
        file.create_group("matrix").update(data=values.data, indices=values.indices, indptr=values.indptr)
        lists = {"barcodes": barcodes, "features/id": ids, "features/name": names, "features/feature_type": types}
        file["matrix"].update({key: np.array(value, "S") for key, value in lists.items()})
    lists = {"features.tsv": map("\t".join, zip(ids, names, types, strict=True)), "barcodes.tsv": barcodes}
    write_matrix_market(directory, values, {name: "\n".join(rows) for name, rows in lists.items()})
    return directory / "matrix.h5", directory, write_features(directory, names, gene_ids=ids, feature_types=types)


@pytest.mark.parametrize(
    ("names", "ids"),
    [(["Donor1", "patient_B"], None), (["C0251_TotalSeqC", "B0302-TotalSeqB"], None), (["Tonsil"], ["HTO_1"])],
)
def test_hashtags_of_the_type_antibody_capture_are_no_markers(tmp_path, names, ids):
    for path in write_cell_ranger_files(tmp_path, MARKERS + names, MARKERS + (ids or names)):
        assert read_features(path, "protein") == MARKERS


def test_numbered_series_of_no_protein_needs_a_declaration(tmp_path):
    names = [*MARKERS, "ITLN1", "ITLN2", "HC_01", "HC_02"]
    path = write_cell_ranger_files(tmp_path, names, names)[0]
    with pytest.raises(InputError, match="'HC_01', 'HC_02'"):
        read_features(path, "protein")
    assert read_features(path, "protein", drop_features=("HC_*",)) == names[:-2]


def test_negative_controls_with_dyes_are_no_markers(tmp_path):
    markers = [f"{name} - Cy5" for name in MARKERS]
    path = write_table(tmp_path, draw_intensities(["TRITC_N1 - TRITC", "Cy5_N2 - Cy5", *markers]))
    assert read_features(path, "protein") == markers


@pytest.mark.parametrize("separator", "-._")
@pytest.mark.parametrize(
    "name",
    ["CD3:UCHT1|CD3E", "CD8:RPA-T8|CD8A", "CD56:NCAM16.2|NCAM1", "HLA-DR|CD74", "CD45RA:HI100|PTPRC", "IgD|IGHD"],
)
def test_abseq_name_keeps_its_marker_after_r_replaced_the_separator(name, separator):
    name += "|AHS0030|pAbO"
    assert find_marker(name.replace("|", separator)) == find_marker(name) is not None


@pytest.mark.parametrize(
    "name_format", ["{}|NM_000616.4|Reference_end", "{}-NM-000616.4-Reference-end", "{}|ENST00000011653.9|PolyA_1"]
)
def test_targeted_genes_with_transcripts_are_linkable(tmp_path, name_format):
    names = list(map(name_format.format, ["CD4", "HLA-DRA", "STIM1", "IDS"]))
    path = write_table(tmp_path, pd.DataFrame(draw_counts(names), columns=names))
    assert read_features(path, "rna") == names
    assert [GeneIndex(names).find_genes(gene) for gene in ("CD4", "HLA-DRA")] == [names[:1], names[1:2]]
