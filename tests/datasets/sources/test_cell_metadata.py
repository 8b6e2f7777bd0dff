import csv

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.datasets.sources.formats import list_source_files, open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import write_matrix_market

CELLS = ["AAC-1", "ACG-1", "CCT-1"]
TABLE = pd.DataFrame(
    {"donor": ["Müller 1", "P2", None, "P4"], "x": [0.5, 1.5, 2.5, 3.5], "y": [4.0, 5, 6, 7]}, [*CELLS, "GGG-1"]
)[::-1]
WRITERS = {
    "pandas": lambda path: TABLE.to_csv(path),
    "write.csv": lambda path: TABLE.to_csv(path, na_rep="NA", quoting=csv.QUOTE_NONNUMERIC),
    "write.table": lambda path: TABLE.to_csv(path, sep=" ", na_rep="NA", index_label=False),
    "row numbers": lambda path: TABLE.reset_index(names="sample_barcode").to_csv(path),
    "last column": lambda path: TABLE.assign(barcode=TABLE.index, z=0).to_csv(path, index=False),
    "spreadsheet": lambda path: TABLE.to_csv(path, sep=";", decimal=",", lineterminator="\r\n", encoding="cp1252"),
    "unicode text": lambda path: TABLE.to_csv(path, sep="\t", encoding="utf-16"),
    "parquet": lambda path: TABLE.to_parquet(path),
}


def write_cells(directory):
    directory.mkdir(exist_ok=True)
    lists = {"genes.tsv": "CD3E\nCD4\n", "barcodes.tsv": "\n".join(CELLS)}
    return write_matrix_market(directory, [[1, 2], [3, 4], [5, 6]], lists)


@pytest.fixture
def table_path(tmp_path):
    write_cells(tmp_path)
    return tmp_path / "metadata.csv"


@pytest.mark.parametrize("writer", WRITERS)
def test_columns_and_coordinates_are_attached_by_name(tmp_path, table_path, writer):
    WRITERS[writer](table_path)
    options = SourceOptions(cell_metadata=str(table_path))
    with open_source(tmp_path, "rna", options) as source:
        assert list(source.read_column("donor").add_categories("").fillna("")) == ["Müller 1", "P2", ""]
        np.testing.assert_array_equal(source.read_coordinates(), [[0.5, 4], [1.5, 5], [2.5, 6]])
    assert table_path in list_source_files(tmp_path, options)


@pytest.mark.parametrize("header", ['"","donor"\n', '"donor"\n', "Donors\nbarcode,donor\n"])
@pytest.mark.parametrize("delimiter", ", \t")
def test_table_of_one_column(tmp_path, table_path, header, delimiter):
    rows = "".join(f'"{cell}","{donor}"\n' for cell, donor in zip(CELLS, "aba", strict=True))
    table_path.write_text((header + rows).replace(",", delimiter))
    with open_files([tmp_path], "rna", cell_metadata=str(table_path)) as source:
        assert list(source.read_column("donor")) == list("aba")


def test_cell_without_a_row_must_be_excluded(tmp_path, table_path):
    TABLE.drop(CELLS[0]).to_csv(table_path)
    with pytest.raises(InputError, match=r"metadata\.csv: it has no row for 1 cells, such as 'AAC-1'.*'donor=NA'"):
        read_contents(tmp_path, "rna", cell_metadata=str(table_path))
    contents = read_contents(tmp_path, "rna", cell_metadata=str(table_path), exclusions=(Exclusion("donor", ("NA",)),))
    assert (contents["names"], contents["coordinates"]) == (["ACG-1"], [[1.5, 5]])


@pytest.mark.parametrize(
    ("names", "message"),
    [
        ([*CELLS, CELLS[1]], "several rows for the cell 'ACG-1'"),
        (list("abcd"), r"its names are like \['a', 'b', 'c'\]"),
    ],
)
def test_repeated_or_other_names_are_refused(tmp_path, table_path, names, message):
    TABLE.set_axis(names).to_csv(table_path)
    with pytest.raises(InputError, match=message):
        read_contents(tmp_path, "rna", cell_metadata=str(table_path))


@pytest.mark.parametrize("ids", [CELLS[::-1], [CELLS[1], "GGG-1", "TTT-1"]])
def test_two_columns_of_cell_names_must_agree(tmp_path, table_path, ids):
    pd.DataFrame({"cell_id": ids, "donor": list("abc")}, CELLS).to_csv(table_path)
    with pytest.raises(InputError, match="different rows"):
        read_contents(tmp_path, "rna", cell_metadata=str(table_path))


def test_cells_of_several_files_have_their_prefixes(tmp_path, table_path):
    names = [f"{sample}_{cell}" for sample in "ba" for cell in CELLS]
    pd.DataFrame({"donor": range(6)}, names).to_csv(table_path)
    with open_files([write_cells(tmp_path / name) for name in "ab"], "rna", cell_metadata=str(table_path)) as source:
        assert list(source.read_column("donor")) == list("345012")
