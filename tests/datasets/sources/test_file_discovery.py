"""The files that a path denotes, and formats that differ from a file's name."""

import gzip
import zipfile

import pytest

from fedmatch.datasets.sources.formats import list_source_files
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.test_matrix_formats import write_tenx_hdf5
from tests.datasets.sources.writing import (
    MARKERS,
    create_anndata,
    draw_intensities,
    write_fcs,
    write_h5ad,
    write_matrix_market,
    write_table,
)

COUNTS = [[1, 2], [3, 4], [5, 6]]
GENES, CELLS = "CD3E\nCD4\n", "a\nb\nc\n"
EXPECTED = {"features": GENES.split(), "values": COUNTS, "names": CELLS.split(), "coordinates": None}
VALUES = draw_intensities(MARKERS)


@pytest.mark.parametrize(
    "names",
    [
        ("count_matrix_sparse.mtx", "count_matrix_genes.tsv", "count_matrix_barcodes.tsv"),
        ("study_counts.mtx", "study_genes.tsv", "study_barcodes.tsv"),
        ("matrix_P1.mtx", "features_P1.tsv", "barcodes_P1.tsv"),
        ("GSM1_P1.counts.mtx", "GSE9_features.tsv", "GSM1_P1.cell_names.txt"),
        ("P1_matrix.mtx", "genes.tsv", "P1_barcodes.tsv"),
    ],
)
def test_lists_are_found_beside_those_of_another_sample(tmp_path, names):
    write_matrix_market(tmp_path, COUNTS, {"P2_genes.tsv": "CD19\nCD14\n", "P2_barcodes.tsv": "x\ny\nz"}, "P2.mtx")
    write_matrix_market(tmp_path, COUNTS, {names[1]: GENES, names[2]: CELLS}, names[0])
    assert read_contents(tmp_path / names[0], "rna") == EXPECTED
    assert {path.name for path in list_source_files(tmp_path / names[0])} == set(names)


@pytest.mark.parametrize(
    ("lists", "message"),
    [
        ({"P1_barcodes.tsv": CELLS, "P2_barcodes.tsv": CELLS, "P2_genes.tsv": GENES}, "no P1_features.tsv"),
        ({"P1_genes.tsv": GENES, "P2_barcodes.tsv": CELLS}, "no P1_barcodes.tsv"),
        ({"P1_barcodes.tsv": CELLS, "hg19_genes.tsv": GENES, "hg38_genes.tsv": GENES}, "'hg19_genes.tsv', 'hg38"),
    ],
)
def test_list_that_may_be_another_samples_is_not_used(tmp_path, lists, message):
    with pytest.raises(InputError, match=message):
        read_contents(write_matrix_market(tmp_path, COUNTS, lists, "P1_matrix.mtx"), "rna")


def test_hidden_files_of_macos_are_skipped(tmp_path):
    lists = {"genes.tsv": GENES, "barcodes.tsv": CELLS, "._matrix.mtx": "\0", "._genes.tsv": "\0"}
    assert read_contents(write_matrix_market(tmp_path, COUNTS, lists), "rna") == EXPECTED


@pytest.mark.parametrize("name", ["cell_feature_matrix.h5", "outs/filtered_feature_bc_matrix.h5"])
def test_output_directory_denotes_its_matrix(tmp_path, name):
    (tmp_path / "outs").mkdir()
    VALUES.to_parquet(tmp_path / "cells.parquet")
    path = write_tenx_hdf5(tmp_path).rename(tmp_path / name)
    assert read_contents(tmp_path, "rna") == read_contents(path, "rna")
    assert path in list_source_files(tmp_path)


def write_parquet(directory):
    VALUES.to_parquet(directory / "cells.parquet")
    return directory / "cells.parquet"


@pytest.mark.parametrize("name", ["other.csv", "other.h5", "other.h5ad", "dataset_17.dat"])
@pytest.mark.parametrize(
    "write_file",
    [write_parquet, lambda path: write_fcs(path, VALUES), lambda path: write_h5ad(path, create_anndata(VALUES))],
)
def test_signature_overrides_the_suffix(tmp_path, write_file, name):
    expected = read_contents(path := write_file(tmp_path), "protein")
    assert read_contents(path.rename(tmp_path / name), "protein") == expected


def test_compression_is_independent_of_the_suffix(tmp_path):
    path = write_table(tmp_path, draw_intensities(["PAR1", *MARKERS]))  # It starts like a Parquet file.
    expected = read_contents(path, "rna")
    (tmp_path / "plain.csv.gz").write_bytes(path.read_bytes())
    write_matrix_market(tmp_path, COUNTS, {"genes.tsv": GENES, "barcodes.tsv": CELLS})
    for name in (path.name, "matrix.mtx", "genes.tsv"):
        (tmp_path / name).write_bytes(gzip.compress((tmp_path / name).read_bytes()))
    assert read_contents(path, "rna") == read_contents(tmp_path / "plain.csv.gz", "rna") == expected
    assert read_contents(tmp_path, "rna") == EXPECTED


def test_unreadable_content_gets_its_own_remedy(tmp_path):
    path = tmp_path / "cells.csv"
    with zipfile.ZipFile(path, "w") as archive:
        archive.writestr("xl/workbook.xml", "")
    hdf5_content = write_h5ad(tmp_path, create_anndata(VALUES)).read_bytes()
    contents = {
        "workbook": path.read_bytes(),
        "decompress": gzip.compress(hdf5_content),
        "docs/r.md": gzip.compress(b"X\n\0\0\0\3"),
    }
    for message, content in contents.items():
        path.write_bytes(content)
        with pytest.raises(InputError, match=message):
            read_contents(path)
