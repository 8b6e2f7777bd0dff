"""Cell tables and the steward's own tables, in the forms that were once misread without an error."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pytest
from msgspec.structs import replace

from fedmatch.datasets.sources.base import Exclusion
from fedmatch.datasets.sources.donor_values import check_spellings
from fedmatch.datasets.sources.panel import PanelRequiredError, read_panel, write_panel
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.errors import InputError
from fedmatch.links.resolve import read_links, select_linkable_genes
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_columns,
    draw_intensities,
    write_h5ad,
    write_table,
)

VALUES = draw_intensities(MARKERS).astype(np.float32)
NAMES = [f"c{index}" for index in range(CELL_COUNT)]
ROWS = np.arange(CELL_COUNT)


def write_frame(directory, frame, suffix, index):
    getattr(frame, f"to_{suffix}")(directory / f"cells.{suffix}", index=index)
    return directory / f"cells.{suffix}"


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_row_without_features_shifts_no_names(tmp_path, suffix):
    table = VALUES.copy()
    table.iloc[10] = np.nan
    with open_files([write_frame(tmp_path, table, suffix, False)]) as source:
        assert source.read_cell_names().to_pylist() == [str(row) for row in ROWS if row != 10]
        assert "rows without any value" in source.warnings[0]
    with pytest.raises(InputError, match=r"all features of cell 11 .* 'Class'"):
        read_contents(write_frame(tmp_path, table.assign(Class="T"), suffix, False))


def test_row_names_are_told_from_a_trailing_delimiter(tmp_path):
    path, table = tmp_path / "cells.tsv", VALUES.set_axis(NAMES)
    table.assign(Class=np.where(ROWS < 300, "", "T")).to_csv(path, sep="\t", index_label=False)
    contents = read_contents(path)
    assert (contents["names"], contents["values"]) == (NAMES, VALUES.to_numpy().tolist())
    table.assign(Class="").to_csv(path, sep="\t", index_label=False)
    with pytest.raises(InputError, match="either start with a row name or end with a delimiter"):
        read_contents(path)


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_all_levels_of_an_unnamed_index_name_the_cells(tmp_path, suffix):
    table = VALUES.set_axis(pd.MultiIndex.from_product([["im0", "im1"], range(200)]))
    assert read_contents(write_frame(tmp_path, table, suffix, True))["names"][199:201] == ["im0_199", "im1_0"]


def test_id_column_is_preferred_to_a_repeating_index(tmp_path):
    table = VALUES.assign(CellID=NAMES, donor="P1").set_index("donor")
    assert read_contents(write_frame(tmp_path, table, "parquet", True))["names"] == NAMES


def test_row_number_is_no_coordinate(tmp_path):
    coordinates = draw_columns(["x", "y"], dtype=np.float32)
    path = write_table(tmp_path, pd.DataFrame({"X": ROWS + 1}), VALUES, coordinates)
    assert read_contents(path)["coordinates"] == coordinates.to_numpy().tolist()


@pytest.mark.parametrize("placeholder_count", [150, 300])
def test_marker_with_a_placeholder_is_refused(tmp_path, placeholder_count):
    path = write_table(tmp_path, VALUES.assign(CD4=VALUES["CD4"].astype(object).mask(placeholder_count > ROWS, "-")))
    with pytest.raises(InputError, match=r"column 'CD4'.*'-'"):
        read_contents(path)
    assert "CD4" not in read_contents(path, drop_features=("CD4",))["features"]


def test_unused_known_marker_is_reported(tmp_path):
    with open_files([write_table(tmp_path, VALUES.assign(CD4="-", **{"CD3+": ROWS % 2}))]) as source:
        (warning,) = source.get_interpretation().warnings
        assert warning.endswith("are not used: 'CD4' (text)")


def test_clone_is_no_sample_barcode(tmp_path):
    names = ["CD3_UCHT1", "CD25_BC96", "CD14_M5E2", "CD19_HIB19"]
    assert read_contents(write_table(tmp_path, draw_intensities([*names, "CD45_BC1"])))["features"] == names


@pytest.mark.parametrize("name", ["GEP18", "TIS18", "PAM50", "Iso", "FMO"])
def test_appended_symbol_of_no_gene_is_unknown(tmp_path, name):
    with pytest.raises(PanelRequiredError, match=f"are markers: '{name}'$"):
        read_contents(write_table(tmp_path, VALUES, draw_intensities([name])))


@pytest.mark.parametrize("name", ["feature_name", "target", "gene"])
def test_table_of_transcripts_is_refused(tmp_path, name):
    table = draw_columns(["x", "y", "qv"]).assign(cell_id=ROWS // 30, **{name: ["CD3E", "ACTB"] * 200})
    with pytest.raises(InputError, match="rows seem to be transcripts"):
        read_contents(write_table(tmp_path, table), "rna")


@pytest.mark.parametrize("id_type", [int, float])
def test_rows_of_unassigned_transcripts_must_be_excluded(tmp_path, id_type):
    counts = VALUES.round().mul(np.where(ROWS % 100, 1, 50), axis=0)
    path = write_table(
        tmp_path, pd.DataFrame({"fov": 1 + ROWS // 100, "cell_ID": (ROWS % 100).astype(id_type)}), counts
    )
    with pytest.raises(InputError, match="--exclude cell_ID=0"):
        read_contents(path, "rna")
    assert len(read_contents(path, "rna", exclusions=(Exclusion("cell_ID", ("0",)),))["names"]) == CELL_COUNT - 4


def test_exclusion_keeps_another_letter_case(tmp_path):
    path = write_table(tmp_path, VALUES.assign(cluster=np.where(ROWS < 100, "b", "B")))
    with open_files([path], exclusions=(Exclusion("cluster", ("b",)),)) as source:
        assert (source.cell_count, source.warnings) == (300, ("--exclude cluster=b keeps the cells with 'B'",))


def test_binary_column_of_fixed_size_is_skipped(tmp_path):
    table = pa.Table.from_pandas(VALUES).append_column("mask", pa.array([b"\xff\xfe"] * CELL_COUNT, pa.binary(2)))
    pyarrow.parquet.write_table(table, tmp_path / "cells.parquet")
    assert read_contents(tmp_path / "cells.parquet")["features"] == MARKERS
    with pytest.raises(InputError, match="directory of Parquet files"):
        read_contents(tmp_path)


def test_adjacent_letters_in_windows_1252(tmp_path):
    VALUES.assign(Class="Größe").to_csv(tmp_path / "cells.csv", encoding="cp1252")
    with open_files([tmp_path / "cells.csv"]) as source:
        assert list(source.read_column("Class").categories) == ["Größe"]


def test_unicode_forms_of_a_donor_are_refused():
    with pytest.raises(InputError, match="one donor in two spellings"):
        check_spellings("donor", ["M\u00fcller", "Mu\u0308ller"])


@pytest.mark.parametrize("missing", ["NA", "#N/A", "nan"])
def test_missing_values_in_panels_links_and_sample_sheets(tmp_path, missing):
    path = tmp_path / "table.csv"
    path.write_text(f'"","column","role","marker","genes"\n"1","CD3","marker",{missing},{missing}\n')
    assert [(row.marker, row.genes) for row in read_panel(path)] == [("CD3", None)]
    path.write_text(f"protein,gene\nCD3,{missing}\n")
    with pytest.raises(InputError, match="the gene field is empty"):
        read_links(path)
    path.write_text(f"file,treatment\na.csv,{missing}\n")
    assert collect_samples([], path)[1][0].annotations == {"treatment": ""}


def test_panel_draft_names_a_column_with_surrounding_spaces(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(VALUES.rename(columns={"CD14": "CD14 "})))
    with open_files([path]) as source:
        write_panel(tmp_path / "panel.csv", source.describe_columns(), {})
    assert read_contents(path, panel=read_panel(tmp_path / "panel.csv"))["features"] == MARKERS


@pytest.mark.parametrize("template", ["{}_GRCh38", "{}-hg38", "{} (human)", "{}__chr11"])
def test_genes_with_a_genome_suffix_are_linkable(template):
    genes = list(map(template.format, ["CD3E", "HLA-DRA", "MS4A1", "A1BG"]))
    assert select_linkable_genes(genes, ()) == genes[:3]


IMPUTED_NAMES = ["imputed_CD3E", "imputed_CD8A", "imputed_FCGR3A"]


@pytest.mark.parametrize("markers", [MARKERS, ["marker_1", "marker_2", "marker_3"]])
@pytest.mark.parametrize("index", [0, 2, 6])
def test_imputed_columns_of_an_export_are_no_markers(tmp_path, markers, index):
    values = draw_intensities([*markers[:index], *IMPUTED_NAMES, *markers[index:]])
    values.loc[3, IMPUTED_NAMES] = np.nan  # An unmatched cell.
    for path in (write_table(tmp_path, values), write_h5ad(tmp_path, create_anndata(values))):
        assert read_contents(path, "protein")["features"] == markers


def test_imputed_columns_alone_are_read_only_as_genes_or_on_request(tmp_path):
    path = write_table(tmp_path, draw_intensities(IMPUTED_NAMES))
    with pytest.raises(InputError, match=r"imputed, not measured.*--keep-feature 'imputed_\*'"):
        read_contents(path, "protein")
    assert read_contents(path, "protein", keep_features=("imputed_*",))["features"] == IMPUTED_NAMES
    assert read_contents(path, "rna")["features"] == IMPUTED_NAMES


def test_text_keeps_its_own_quotes(tmp_path):
    names = [f'cell "{index}"' for index in ROWS]
    path = write_table(tmp_path, VALUES.assign(cell_id=names))
    with open_files([path]) as source:
        assert source.read_cell_names().to_pylist() == names
        stored = replace(source.get_interpretation(), file_choices=({},))
    with open_files([path], stored=stored) as source:  # As release 0.4.0 read it.
        assert source.read_cell_names().to_pylist() == [name.rstrip('"') for name in names]
    path.write_text('CD3, CD4, cell_id\n1.5, 2, "a b"\n2.5, 3, c\n')
    assert read_contents(path)["names"] == ["a b", "c"]


def test_no_break_space_is_a_space(tmp_path):
    table = VALUES.assign(
        label=["T cell", "T\N{NO-BREAK SPACE}cell"] * 200, **{"Dye\N{NO-BREAK SPACE}A": VALUES["CD3"]}
    )
    (tmp_path / "panel.csv").write_text("column,role,marker\nDye A,marker,Opal\N{NO-BREAK SPACE}520\n", "utf-8")
    with open_files([write_table(tmp_path, table)], panel=read_panel(tmp_path / "panel.csv")) as source:
        assert (source.feature_names[-1], list(source.read_column("label").categories)) == ("Opal 520", ["T cell"])
