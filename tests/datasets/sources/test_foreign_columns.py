"""Columns that are no feature of the side, or no donor, although their names allow it."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.preparation.donors import read_donors
from fedmatch.datasets.sources.panel import PanelRequiredError
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_intensities,
    write_h5ad,
    write_table,
)

GENES = ["MS4A1", "CD3E", "NCAM1", "FCGR3A", "ITGAM", "PTPRC", "NKG7", "CD4", "CD14", "IL7R"]


@pytest.mark.parametrize("antibodies", [["CD3_TotalSeqB"], ["ADT-CD3", "ADT-CD20"], ["CD20", "CD45RA", "CD56"]])
def test_small_gene_panel_beside_antibodies_is_not_read_as_markers(tmp_path, antibodies):
    path = write_h5ad(tmp_path, create_anndata(draw_intensities(GENES + antibodies)))
    with pytest.raises(PanelRequiredError, match=f"are markers: {str(GENES)[1:-1]}$"):
        read_contents(path, "protein")
    assert read_contents(path, "protein", drop_features=tuple(GENES))["features"] == antibodies


def test_tagged_antibodies_are_no_genes_of_a_small_panel(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(draw_intensities([*GENES, "CD3_TotalSeqB"])))
    assert read_contents(path, "rna")["features"] == GENES


def test_markers_that_are_named_by_their_genes_need_no_panel(tmp_path):
    path = write_h5ad(tmp_path, create_anndata(draw_intensities([*GENES, "CD45RA", "CD45RO"])))
    assert read_contents(path, "protein")["features"] == [*GENES, "CD45RA", "CD45RO"]


def test_hashtags_with_the_names_of_tissues_need_a_decision(tmp_path):
    def write_cells():
        (cells := create_anndata(values.round())).var["feature_types"] = "Antibody Capture"
        return write_h5ad(tmp_path, cells)

    values = draw_intensities([*MARKERS, "Novel", *(tissues := ["Tonsil", "Blood", "Spleen"])])
    assert read_contents(write_cells(), "protein")["features"] == list(values)
    values[tissues] += 400 * (np.arange(CELL_COUNT)[:, None] % 3 == np.arange(3))
    with pytest.raises(PanelRequiredError, match=r"markers: 'Tonsil', 'Blood', 'Spleen'$"):
        read_contents(write_cells(), "protein")


def write_genes_with_score(directory, scores, donors):
    generator = np.random.default_rng(0)
    genes = pd.DataFrame(generator.poisson(30, (CELL_COUNT, len(GENES))), columns=GENES)
    return write_table(directory, pd.DataFrame({"patient": donors, "LDHA": scores}), genes)


def test_clinical_score_with_many_levels_is_no_gene(tmp_path):
    donors = np.random.default_rng(0).integers(0, 40, CELL_COUNT)
    path = write_genes_with_score(tmp_path, 10 + donors, [f"P{donor}" for donor in donors])
    with pytest.raises(InputError, match=r"one value for each patient.*: 'LDHA'\. Pass --drop-feature"):
        read_contents(path, "rna")
    assert read_contents(path, "rna", drop_features=("LDHA",))["features"] == GENES
    assert read_contents(path, "rna", keep_features=("LDHA",))["features"] == ["LDHA", *GENES]


@pytest.mark.xfail(strict=True, reason="without a column of donors, a score has the name and the values of a gene")
def test_clinical_score_is_no_gene_without_a_column_of_donors(tmp_path):
    scores = np.random.default_rng(0).poisson(30, 40)[np.random.default_rng(1).integers(0, 40, CELL_COUNT)]
    with pytest.raises(InputError):
        read_contents(write_genes_with_score(tmp_path, scores, None), "rna")


@pytest.mark.parametrize(
    ("samples", "is_refused"),
    [
        ([["baseline", "week4"], ["baseline", "week4"]], True),
        ([["baseline"], ["baseline"]], True),
        ([["baseline", "week4"], None], True),
        ([["first"], ["second"]], False),
        ([None, None], False),
    ],
)
def test_own_column_sample_is_no_donor_column_unless_it_follows_the_files(tmp_path, samples, is_refused):
    columns = [{"sample": np.resize(values, CELL_COUNT)} if values else {} for values in samples]
    objects = [create_anndata(draw_intensities(MARKERS), **column) for column in columns]
    with open_files([write_h5ad(tmp_path, cells, f"P{index}.h5ad") for index, cells in enumerate(objects)]) as source:
        if is_refused:
            with pytest.raises(InputError, match=r"'sample' is ambiguous.*--name-pattern"):
                read_donors(source, "sample")
        else:
            assert len(read_donors(source, "sample").names) == 2
