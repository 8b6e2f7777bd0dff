import csv

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.datasets.sources.formats import list_source_files, open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_columns,
    draw_intensities,
    write_h5ad,
    write_matrix_market,
    write_table,
)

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


IDS = np.arange(1, CELL_COUNT + 1)
DONORS = [f"P{number % 7}" for number in IDS]


def read_donors(directory, source_columns, metadata, **options):
    path = write_table(directory, pd.DataFrame(source_columns), draw_intensities(MARKERS))
    metadata.to_csv(directory / "metadata.csv", index=metadata.index.name != "omitted")
    with open_files([path], cell_metadata=str(directory / "metadata.csv"), **options) as source:
        return list(source.read_column("donor"))


@pytest.mark.parametrize("header", [None, "cell"])
@pytest.mark.parametrize("keys", [range(CELL_COUNT + 20), IDS, IDS[:-1]], ids=["more", "from 1", "fewer"])
def test_row_numbers_join_only_the_same_numbers_despite_an_exclusion(tmp_path, keys, header):
    metadata = pd.DataFrame({"donor": np.resize([None, "P1", "P2"], len(keys))}, pd.Index(keys, name=header))
    with pytest.raises(InputError, match=r"may denote another cell|denote other cells"):
        read_donors(tmp_path, {}, metadata, exclusions=(Exclusion("donor", ("NA",)),))


def test_row_numbers_join_in_any_order(tmp_path):
    assert read_donors(tmp_path, {}, pd.DataFrame({"donor": DONORS}).sort_values("donor")) == DONORS


def test_row_numbers_of_the_table_are_no_ids_of_a_filtered_source(tmp_path):
    metadata = pd.DataFrame({"donor": np.resize(DONORS, 3 * CELL_COUNT)})
    with pytest.raises(InputError, match="column cell_id"):
        read_donors(tmp_path, {"CellID": 2 * IDS}, metadata)
    assert read_donors(tmp_path, {"CellID": 2 * IDS}, metadata.rename_axis("cell_id"))[:2] == [DONORS[2], DONORS[4]]


def test_numbered_repetitions_join_only_the_same_names(tmp_path):
    names = [f"c{number % 300}{'-1' * (number >= 300)}" for number in range(CELL_COUNT + 1)]
    barcodes = {"barcode": [name.removesuffix("-1") for name in names[:-1]]}
    assert read_donors(tmp_path, barcodes, pd.DataFrame({"donor": DONORS}, names[:-1])) == DONORS
    with pytest.raises(InputError, match="a further row for 'c100-1'"):
        read_donors(tmp_path, barcodes, pd.DataFrame({"donor": [*DONORS, "P1"]}, names))


def test_rows_of_other_files_do_not_affect_row_numbers(tmp_path):
    paths = [write_table(tmp_path, draw_intensities(MARKERS), name=f"{name}.csv") for name in "ab"]
    names = [f"{name}_{number}" for name in "abc" for number in range(CELL_COUNT)]
    pd.DataFrame({"donor": 3 * DONORS}, names).to_csv(path := tmp_path / "metadata.csv")
    with open_files(paths, cell_metadata=str(path)) as source:
        assert list(source.read_column("donor")) == 2 * DONORS
    pd.DataFrame({"donor": 3 * DONORS}, [*names[:-1], "b_400"]).to_csv(path)
    with pytest.raises(InputError, match="a further row for 'b_400'"):
        open_files(paths, cell_metadata=str(path))


@pytest.mark.parametrize("start", [0, 1])
@pytest.mark.parametrize("data_type", [int, float])
def test_id_column_of_the_source_is_the_key_beside_row_numbers(tmp_path, start, data_type):
    metadata = pd.DataFrame({"tissue": "blood", "mask": IDS.astype(data_type), "donor": DONORS}).sort_values("donor")
    assert read_donors(tmp_path, {"mask": IDS}, metadata.set_axis(IDS - 1 + start), id_column="mask") == DONORS


def test_row_numbers_do_not_win_against_an_unusual_column_of_ids(tmp_path):
    metadata = pd.DataFrame({"tissue": "blood", "mask": IDS, "donor": DONORS}).sort_values("donor")
    with pytest.raises(InputError, match="columns '', 'mask' list cell names in different rows"):
        read_donors(tmp_path, {"CellID": IDS}, metadata.set_axis(IDS))
    assert read_donors(tmp_path, {"CellID": IDS}, metadata.set_axis(IDS - 1)) == DONORS


def test_ids_that_restart_in_each_image_join_with_the_image(tmp_path):
    ids = {"fov": 1 + IDS // 150, "cell_ID": 1 + IDS % 150}
    assert read_donors(tmp_path, ids, pd.DataFrame(ids | {"donor": DONORS})[::-1].rename_axis("omitted")) == DONORS


def test_table_without_any_name_gets_no_advice_to_exclude(tmp_path, table_path):
    TABLE.set_axis(list("abcd")).to_csv(table_path)
    with pytest.raises(InputError, match=r"Correct the names, and put them in the first column$"):
        read_contents(tmp_path, "rna", cell_metadata=str(table_path))


@pytest.mark.parametrize(
    "text",
    [
        "cell,x,y,0,1,2,3\n" + "".join(f"{cell},{row},1,0.1,0.2,0.3,0.4\n" for row, cell in enumerate(CELLS)),
        "NAME,x,y\nTYPE,numeric,numeric\n" + "".join(f"{cell},{row},1\n" for row, cell in enumerate(CELLS)),
        "cell,x,y\n"
        + "".join(f"other{row},,\n" for row in range(300))
        + "".join(f"{cell},{row},1\n" for row, cell in enumerate(CELLS)),
    ],
    ids=["numeric headers", "row of types", "late coordinates"],
)
def test_coordinates_of_unusual_tables(tmp_path, table_path, text):
    table_path.write_text(text)
    assert read_contents(tmp_path, "rna", cell_metadata=str(table_path))["coordinates"] == [[0, 1], [1, 1], [2, 1]]


def test_coordinates_of_the_table_replace_those_of_the_source(tmp_path):
    path = write_table(tmp_path, draw_intensities(MARKERS), draw_columns(["x", "y"]))
    pd.DataFrame({"x": IDS, "y": -IDS}).to_csv(tmp_path / "metadata.csv")
    coordinates = read_contents(path, cell_metadata=str(tmp_path / "metadata.csv"))["coordinates"]
    assert coordinates == np.column_stack([IDS, -IDS]).tolist()


def test_round_ids_that_r_writes_with_an_exponent_are_joined(tmp_path):
    keys = [{100_000: "1e+05", 12_000_000: "1.2e+07"}.get(number, str(number)) for number in 100_000 * IDS]
    metadata = pd.DataFrame({"donor": DONORS}, pd.Index(keys, name="CellID"))
    assert read_donors(tmp_path, {"CellID": 100_000 * IDS}, metadata) == DONORS


@pytest.mark.parametrize("location", ["table", "obs", "obsm"])
@pytest.mark.parametrize("has_centroids", [False, True])
def test_only_columns_of_the_same_names_replace_coordinates(tmp_path, location, has_centroids):
    centroids = pd.DataFrame({"X_centroid": IDS + 0.5, "Y_centroid": IDS + 1.5})
    if location == "table":
        path = write_table(tmp_path, draw_intensities(MARKERS), centroids)
    else:
        cells = create_anndata(draw_intensities(MARKERS))
        cells.obs_names = centroids.index.astype(str)
        if location == "obs":
            cells.obs[list(centroids)] = centroids.to_numpy()
        else:
            cells.obsm["spatial"] = centroids.to_numpy()
        path = write_h5ad(tmp_path, cells)
    metadata = pd.DataFrame({"x": -IDS / 8, "y": IDS / 8})
    (metadata.join(centroids + 500) if has_centroids else metadata).to_csv(tmp_path / "metadata.csv")
    expected = centroids + 500 * (has_centroids and location != "obsm")
    assert read_contents(path, cell_metadata=str(tmp_path / "metadata.csv"))["coordinates"] == expected.values.tolist()


@pytest.mark.parametrize("header", ["CellID", "cell_id"])
def test_table_with_gaps_in_the_id_column_joins_consecutive_ids(tmp_path, header):
    metadata = pd.DataFrame({"donor": DONORS}, pd.Index(IDS, name=header))[IDS % 10 != 3]
    donors = read_donors(tmp_path, {"CellID": IDS}, metadata[::-1], exclusions=(Exclusion("donor", ("NA",)),))
    assert donors == metadata["donor"].tolist()


@pytest.mark.parametrize(
    ("source_ids", "header", "keys"),
    [
        (IDS, "CellID", IDS[:-5]),
        (IDS - 1, "CellID", IDS[:-5]),
        (IDS, "CellID", IDS[::2] - 1),
        (IDS, "CellID", 2 * IDS),
        (IDS, "event", IDS[::2]),
    ],
    ids=["renumbered", "renumbered from 1", "from 0", "source renumbered", "other column"],
)
def test_filtered_table_that_may_have_other_numbers_is_refused(tmp_path, source_ids, header, keys):
    metadata = pd.DataFrame({"donor": "P1"}, pd.Index(keys, name=header))
    with pytest.raises(InputError, match="denote other cells"):
        read_donors(tmp_path, {"CellID": source_ids}, metadata, exclusions=(Exclusion("donor", ("NA",)),))


@pytest.mark.parametrize(("header", "offset"), [("CELLID", 1000.5), (None, 1000.5), ("CELLID", 1000)])
def test_measurement_that_equals_a_cell_name_is_no_key(tmp_path, header, offset):
    metadata = pd.DataFrame({"donor": DONORS, "Y_centroid": IDS + offset}, pd.Index(IDS, name=header))
    metadata.iloc[100, 1] = 12
    assert read_donors(tmp_path, {"CellID": IDS}, metadata) == DONORS
