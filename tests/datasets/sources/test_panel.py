import pytest

from fedmatch.datasets.sources.panel import ColumnReport, read_panel, write_panel
from fedmatch.errors import InputError


def read_genes(directory, *lines):
    (directory / "edited.csv").write_text("\n".join(lines))
    return [row.genes for row in read_panel(directory / "edited.csv")]


@pytest.mark.parametrize("column", ["CD3", "CD3: Cell: Mean", "Dye 2 Nucleus Intensity"])
@pytest.mark.parametrize("marker", ["CD20", "ITLN1"])
def test_renamed_marker_does_not_keep_the_genes_of_the_draft(tmp_path, column, marker):
    write_panel(tmp_path / "draft.csv", [ColumnReport(column, "feature", "CD3", "known marker")], {})
    text = (tmp_path / "draft.csv").read_text("utf-8-sig")
    assert read_genes(tmp_path, text.replace(",marker,CD3,", f",marker,{marker},")) == [None]


@pytest.mark.parametrize("header", ["marker,gene", "Protein,Gene symbols"])
def test_stated_genes_are_read_under_other_headers(tmp_path, header):
    lines = f"column,role,{header},clone", "CD3,marker,CD3,CD3E,UCHT1", "CD4,marker,CD4,none", "CD19,marker,M7,CD19"
    assert read_genes(tmp_path, *lines) == [("CD3E",), (), ("CD19",)]


def test_misspelled_header_is_refused(tmp_path):
    with pytest.raises(InputError, match="'gnees' is unknown; rename it to genes"):
        read_genes(tmp_path, "column,role,marker,gnees", "CD3,marker,CD3,CD3E")
