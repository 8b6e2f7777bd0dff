"""Sources of several files, exclusions and panel files."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.panel import PanelRequiredError, read_panel, write_panel
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents, read_dense
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_columns, draw_intensities, write_fcs, write_table

VALUES = draw_intensities([*MARKERS, "CD20"]).astype(np.float32)


def open_files(paths, sheet_path=None, name_pattern=None, **options):
    path, samples = collect_samples(paths, sheet_path, name_pattern)
    return open_source(path, "protein", SourceOptions(samples=samples, **options))


@pytest.fixture
def paths(tmp_path):
    """Files that differ in the order of their columns, in their annotations and in having any cells."""
    first = VALUES.assign(CD20=1, X=1.0, Y=2.0, label="T", CellID=range(CELL_COUNT))
    return [
        write_table(tmp_path, first, name="P1_roi1.csv"),
        write_table(tmp_path, first[:0], name="P1_roi2.csv"),
        write_table(tmp_path, 2 * VALUES.iloc[:, ::-1], name="P2_roi1.csv"),
    ]


def test_files_are_stacked_in_the_order_of_their_names(paths):
    with open_files(paths[::-1], name_pattern="{donor}_*.csv") as source:
        assert source.feature_names == tuple(VALUES)
        np.testing.assert_allclose(read_dense(source, 64), pd.concat([VALUES.assign(CD20=1), 2 * VALUES]), rtol=1e-6)
        last_and_first = slice(CELL_COUNT - 1, CELL_COUNT + 1)
        assert source.read_cell_names()[last_and_first].to_pylist() == ["P1_roi1_399", "P2_roi1_0"]
        np.testing.assert_array_equal(source.read_coordinates()[last_and_first], [[1, 2], [np.nan, np.nan]])
        assert list(source.read_column("sample")[last_and_first]) == ["P1_roi1", "P2_roi1"]
        assert list(source.read_column("donor")[last_and_first]) == ["P1", "P2"]
        assert source.read_column("label").codes[last_and_first].tolist() == [0, -1]


@pytest.mark.parametrize("has_paths", [True, False])
def test_sample_sheet_annotates_and_lists_files(tmp_path, paths, has_paths):
    (tmp_path / "sheet.csv").write_text("File;donor\nP2_roi1.csv;b\nP1_roi1.csv;a\nP1_roi2.csv;a\n")
    with open_files(paths if has_paths else [], tmp_path / "sheet.csv") as source:
        assert list(source.read_column("donor")) == ["a"] * CELL_COUNT + ["b"] * CELL_COUNT


def test_samples_in_directories_are_named_after_them(tmp_path):
    _, samples = collect_samples([tmp_path / name / "outs/matrix.h5" for name in ("s1", "s2")])
    assert [(sample.path, sample.name) for sample in samples] == [
        ("s1/outs/matrix.h5", "s1"),
        ("s2/outs/matrix.h5", "s2"),
    ]


def test_inconsistent_files_are_refused(tmp_path, paths):
    (tmp_path / "sheet.csv").write_text("file,donor\nP1_roi1.csv,a\n")
    with pytest.raises(InputError, match=r"no row for .*P1_roi2\.csv"):
        open_files(paths, tmp_path / "sheet.csv")
    with pytest.raises(InputError, match="given twice"):
        open_files([*paths, paths[0]])
    with pytest.raises(InputError, match="does not match --name-pattern"):
        open_files(paths, name_pattern="{donor}.fcs")
    paths.append(write_fcs(tmp_path, VALUES.drop(columns=["CD14", "CD19"])))
    with pytest.raises(InputError, match="only one of them has 'CD14', 'CD19'"):
        open_files(paths)
    with open_files(paths, drop_features=("CD1?",)) as source:
        assert source.cell_count == 3 * CELL_COUNT


def test_excluded_cells_keep_the_names_of_the_others(tmp_path):
    rows = np.arange(CELL_COUNT)
    path = write_table(tmp_path, VALUES.assign(doublet=rows % 3 == 0, cluster=(rows // 100).astype(float), x=rows, y=0))
    kept = rows[(rows % 3 != 0) & ((rows < 100) | (rows >= 300))]
    contents = read_contents(path, exclusions=(Exclusion("doublet", ("TRUE",)), Exclusion("cluster", ("1", "2"))))
    assert contents["names"] == list(map(str, kept))
    assert contents["coordinates"] == [[row, 0] for row in kept]
    np.testing.assert_allclose(contents["values"], VALUES.iloc[kept], rtol=1e-6)
    with pytest.raises(InputError, match="has no value 'yes'; its values are 'False', 'True'"):
        read_contents(path, exclusions=(Exclusion("doublet", ("yes",)),))
    with pytest.raises(InputError, match="leave none"):
        read_contents(path, exclusions=(Exclusion("doublet", ("true", "false")),))


def test_corrected_panel_states_roles_names_and_genes(tmp_path):
    path = write_table(tmp_path, VALUES, draw_columns(["=wobble()", "east", "north"]))
    with pytest.raises(PanelRequiredError, match=r"'=wobble\(\)', 'east', 'north'") as error:
        read_contents(path)
    write_panel(tmp_path / "panel.csv", error.value.columns, {})
    text = (tmp_path / "panel.csv").read_text("utf-8-sig")
    assert "CD3,marker,CD3,CD3D/CD3E/CD3G," in text and "\n=" not in text and ",=" not in text
    with pytest.raises(InputError, match=r"line 9: the role of column '=wobble\(\)' is 'unknown'"):
        read_panel(tmp_path / "panel.csv")
    for old, new in {
        "unknown,'=wobble(),": "marker,Wobble,ACTB/VIM",
        "east,unknown": "east,x",
        "north,unknown": "north,y",
        "CD4,marker,CD4,CD4": "CD4,marker,CD4,none",
        "CD19,marker": "CD19,ignore",
    }.items():
        text = text.replace(old, new)
    (tmp_path / "panel.csv").write_text(text)
    options = SourceOptions(panel=read_panel(tmp_path / "panel.csv"))
    assert options.get_marker_genes() == {"CD4": (), "Wobble": ("ACTB", "VIM")}
    with open_source(path, "protein", options) as source:
        assert source.feature_names == ("CD3", "CD4", "CD8a", "CD14", "CD56", "CD20", "Wobble")
        assert source.details["coordinates"] == "'east', 'north'"
    with pytest.raises(InputError, match="the panel has unknown columns: '=wobble"):
        open_source(write_table(tmp_path, VALUES), "protein", options)


def test_stored_interpretation_survives_a_new_column(tmp_path):
    values = draw_intensities(MARKERS)
    with open_source(write_table(tmp_path, values), "protein") as source:
        stored = source.get_interpretation()
    with open_source(write_table(tmp_path, draw_intensities(["CD20"]), values), "protein", stored=stored) as source:
        assert (source.feature_names, source.column_names) == (tuple(MARKERS), ("CD20",))
    with pytest.raises(InputError, match=r"differs.*lacks 'CD3'"):
        open_source(write_table(tmp_path, values.iloc[:, 1:]), "protein", stored=stored)
