import gc
import gzip
import io
import weakref

import numpy as np
import pandas as pd
import pyarrow.csv
import pytest

from fedmatch.datasets.sources import cell_tables
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents

TABLE = """CellID,DAPI,CD3,CD4,Centroid X,Centroid Y,Area,cell_type
7,9.5,0.25,1200.5,1.5,2,30,T
8,8.5,3.125,0,3.5,4,31,
9,7.5,4,5.5,5.5,6,32,B
"""
EXPECTED = {
    "features": ["CD3", "CD4"],
    "values": [[0.25, 1200.5], [3.125, 0], [4, 5.5]],
    "names": ["7", "8", "9"],
    "coordinates": [[1.5, 2], [3.5, 4], [5.5, 6]],
}
VARIANTS = {
    "plain": TABLE,
    "tabs": TABLE.replace(",", "\t"),
    "semicolons": TABLE.replace(",", ";"),
    "decimal commas": TABLE.replace(",", ";").replace(".", ","),
    "quoted decimal commas": "\n".join(
        ",".join(f'"{field.replace(".", ",")}"' for field in line.split(",")) for line in TABLE.splitlines()
    ),
    "byte-order mark and CRLF": "\ufeff" + TABLE.replace("\n", "\r\n"),
    "empty rows": "\n" + TABLE.replace("\n", "\n,,,,,,,\n\n \n"),
    "title": "Tonsil, donor 2\n\n" + TABLE,
    "padded title": "Export,,,,,,,\n,,,,,,,\n" + TABLE,
    "spaces": TABLE.replace(",", ", "),
    "R write.table": TABLE.removeprefix("CellID,").replace(",\n", ",NA\n").replace("Centroid ", "").replace(",", " "),
    "trailing delimiter": TABLE.replace("\n", ",\n"),
    "R row names": TABLE.removeprefix("CellID,"),
}


def write_table(directory, text):
    (directory / "cells.csv").write_bytes(text.encode())
    return directory / "cells.csv"


def read_header(directory, header, **options):
    """Read a table whose column `index` holds `index + 0.5`."""
    row = "\t".join(str(index + 0.5) for index in range(header.count("|") + 1))
    return read_contents(write_table(directory, header.replace("|", "\t") + f"\n{row}\n"), **options)


@pytest.mark.parametrize("variant", VARIANTS)
def test_table_is_read_however_it_was_saved(tmp_path, variant):
    path = write_table(tmp_path, VARIANTS[variant])
    assert read_contents(path) == EXPECTED
    with open_source(path, "protein") as source:
        labels = source.read_column("cell_type")
    assert (list(labels.categories), labels.codes.tolist()) == (["B", "T"], [1, -1, 0])


def test_gzip_and_parquet_equal_plain_text(tmp_path):
    (tmp_path / "cells.tsv.gz").write_bytes(gzip.compress(VARIANTS["tabs"].encode()))
    frame = pd.read_csv(io.StringIO(TABLE), dtype={"cell_type": "category"})
    frame.to_parquet(tmp_path / "cells.parquet")
    frame.set_index("CellID").rename_axis(None).rename(index=str).to_parquet(tmp_path / "indexed.parquet")
    for path in tmp_path.iterdir():
        assert read_contents(path) == EXPECTED
        with open_source(path, "protein") as source:
            assert source.read_column("cell_type").codes.tolist() == [1, -1, 0]


def test_rows_of_many_batches_stay_aligned(tmp_path, monkeypatch):
    monkeypatch.setattr(cell_tables, "_TEXT_BLOCK_BYTES", 256)
    rows = "".join(f"c{index},{index}.5,1,L{index}\n" + ",,,\n" * (index % 7 == 0) for index in range(500))
    path = write_table(tmp_path, "cell,CD3,CD4,label\n" + rows)
    contents = read_contents(path)
    assert contents["values"] == [[index + 0.5, 1] for index in range(500)]
    assert contents["names"] == [f"c{index}" for index in range(500)]
    with open_source(path, "protein") as source:
        assert list(source.read_column("label")) == [f"L{index}" for index in range(500)]


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "is empty"),
        (TABLE.splitlines()[0], "no cells"),
        (TABLE.partition("\n")[2], "no header row"),
        (TABLE.replace("3.125", "NaN"), "'CD3' of cell 2 .* NaN"),
        (TABLE.replace("3.125", "#DIV/0!"), "column 'CD3'.*#DIV/0!"),
        (TABLE + "10,1,2\n", "line 5 has 3 fields"),
        (TABLE + "Total,1,2,3,4,5,6,\n", "'Total' is a summary"),
        (TABLE.replace("\n8,", "\n,"), "cell 2 .* no id"),
        ("id;CD3;CD4\na;1,5;2.5\n", "both points and commas"),
        ("id;CD3;CD4\na;1,234;17\n", "thousands separator"),
        ("id;CD3;CD4\na;1.234;17\n", "thousands separator"),
        ("gene,c1,c2\nCD3E,1,2\nCD4,3,4\n", "transpose"),
        ("CellID,Area,DAPI\n1,2,3\n", "no marker or gene columns"),
    ],
)
def test_invalid_table_names_the_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        read_contents(write_table(tmp_path, text))


def test_options_resolve_ambiguities(tmp_path):
    path = write_table(tmp_path, "key;CD3;Area;CD4\n5;1,250;17;\n")
    contents = read_contents(path, decimal_mark=",", id_column="key", keep_features=("Area",), drop_features=("CD4",))
    assert contents == {"features": ["CD3", "Area"], "values": [[1.25, 17]], "names": ["5"], "coordinates": None}


@pytest.mark.parametrize(
    "header",
    [
        "Centroid X µm|Centroid Y µm",
        "Centroid.X|Centroid.Y",
        "Centroid.X.µm|Centroid.Y.µm",
        "centroid_x_px|centroid_y_px",
        "X_centroid|Y_centroid",
        "Cell X Position|Cell Y Position",
        "CenterX_global_px|CenterY_global_px",
        "x:x|y:y",
        "centroid-1|centroid-0",
    ],
)
def test_centroid_headers(tmp_path, header):
    contents = read_header(tmp_path, f"{header}|CD3")
    assert (contents["features"], contents["coordinates"]) == (["CD3"], [[0.5, 1.5]])


@pytest.mark.parametrize(
    "templates",
    [
        ("{}: Nucleus: Mean", "{}: Cell: Mean", "{}: Cell: Median"),
        ("{}..Cell..Std.Dev.", "{}..Cell..Mean", "{}..Cell..Max"),
        ("Nucleus: {} mean", "Cell: {} mean", "Cell: {} std dev"),
        ("{}: Cytoplasm: Mean", "{}: Nucleus: Mean", "{}: Nucleus: Min"),
        ("{} Positive", "{} Cell Intensity", "{} Max Intensity"),
        ("Nucleus {} Mean (Raw Counts)", "ENTIRE CELL {} MEAN (NORMALIZED COUNTS, TOTAL WEIGHTING)", "{} Score"),
        ("{}_nucleiMask", "{}_cellMask", "{}_cytoMask"),
        ("Max.{}", "Mean.{}", "Min.{}"),
    ],
)
def test_one_measurement_is_selected_for_each_marker(tmp_path, templates):
    header = "|".join(template.format(name) for name in ("CD3", "PD-1", "Novel", "DAPI") for template in templates)
    contents = read_header(tmp_path, f"{header}|Nucleus: Area")
    assert (contents["features"], contents["values"]) == (["CD3", "PD-1", "Novel"], [[1.5, 4.5, 7.5]])


def test_compartment_can_be_selected(tmp_path):
    header = "CD3: Cell: Mean|CD3: Nucleus: Mean"
    assert read_header(tmp_path, header, compartment="nucleus")["values"] == [[1.5]]
    with pytest.raises(InputError, match="compartment 'membrane'"):
        read_header(tmp_path, header, compartment="membrane")


def test_codex_processor_channels(tmp_path):
    contents = read_header(tmp_path, "cell_id:cell_id|size:size|cyc001_ch001:DAPI1|cyc002_ch002:CD31|Empty:Cyc_2_ch_3")
    assert (contents["features"], contents["values"]) == (["CD31"], [[3.5]])


def test_ids_that_restart_in_each_image_are_prefixed(tmp_path):
    text = "Slide ID,Image,Cell ID,CD3\ns,a,1,1.5\ns,a,2,1.5\ns,b,1,1.5\n"
    assert read_contents(write_table(tmp_path, text))["names"] == ["a_1", "a_2", "b_1"]


def test_integer_codes_among_intensities_are_annotations(tmp_path):
    frame = pd.DataFrame(
        np.random.default_rng(0).random((60, 6)), columns=["CD14", "CD19", "CD20", "CD56", "CD3", "CD4"]
    )
    frame.assign(kmeans20=np.arange(60) % 20, CD8=0).to_csv(tmp_path / "cells.csv")
    with open_source(tmp_path / "cells.csv", "protein") as source:
        assert source.feature_names == (*frame.columns, "CD8")
        assert source.column_names == ("kmeans20",)


def test_genes_that_resemble_annotations_are_features(tmp_path):
    genes = ["IDS", "ID2", "MAX", "PC", "DNA2", "CD4"]
    assert read_header(tmp_path, "|".join(genes), side="rna")["features"] == genes


@pytest.mark.parametrize("convert_case", [str, str.upper])
def test_halo_dyes_are_named_by_the_analysis_settings(tmp_path, convert_case):
    header = convert_case("Analysis Inputs,Dye 1 Cell Intensity,Dye 2 Cell Intensity,Dye 3 Cell Intensity")
    contents = read_contents(write_table(tmp_path, f"{header}\nDye 1:DAPI;Dye 2:CD8;Dye 3:,1.5,2.5,0\n"))
    assert (contents["features"], contents["values"]) == (["CD8"], [[2.5]])


def test_index_of_a_parquet_data_frame_names_the_cells(tmp_path):
    frame = pd.read_csv(io.StringIO(TABLE))
    frame.rename(columns={"CellID": "key"}).set_index("key").to_parquet(tmp_path / "named.parquet")
    frame.drop(columns="CellID").set_axis(pd.RangeIndex(7, 10)).to_parquet(tmp_path / "range.parquet")
    for path in tmp_path.iterdir():
        assert read_contents(path) == EXPECTED


@pytest.mark.parametrize("encoding", ["utf-16", "cp1252"])
def test_windows_encodings_are_read(tmp_path, encoding):
    (tmp_path / "cells.txt").write_text("Cell ID\tArea µm²\tCD3\tCD4\nZürich\t9\t1\t2\nBern\t8\t3\t4\n", encoding)
    contents = read_contents(tmp_path / "cells.txt")
    assert (contents["names"], contents["values"]) == (["Zürich", "Bern"], [[1, 2], [3, 4]])


def test_group_names_distinguish_repeated_columns(tmp_path):
    (tmp_path / "cells.csv").write_text("Nuclei,Nuclei,Cells,Cells\nCD3,CD4,CD3,CD4\n1,2,3,4\n5,6,7,8\n")
    assert read_contents(tmp_path / "cells.csv")["values"] == [[3, 4], [7, 8]]


@pytest.mark.parametrize("encoding", ["utf-8", "cp1252", "utf-16"])
def test_arrow_gets_no_python_object_to_free(tmp_path, monkeypatch, encoding):
    """An Arrow thread that frees a row handler, a file object or a transcoder during Python's exit causes SIGABRT."""
    open_csv, handlers = pyarrow.csv.open_csv, []

    def open_checked_csv(path, read_options, parse_options, convert_options):
        assert type(path) is pyarrow.OSFile and read_options.encoding == "utf8"
        handlers.append(weakref.ref(parse_options.invalid_row_handler))
        return open_csv(path, read_options, parse_options, convert_options)

    monkeypatch.setattr(pyarrow.csv, "open_csv", open_checked_csv)
    path = tmp_path / "cells.csv"
    path.write_text(TABLE.replace("Area", "Area µm^2"), encoding=encoding)
    assert read_contents(path) == EXPECTED
    gc.collect()
    assert handlers and all(handler() is not None for handler in handlers)
