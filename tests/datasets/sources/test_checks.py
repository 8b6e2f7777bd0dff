import anndata
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_intensities, write_table

SYMBOLS = [*(f"GENE{index}" for index in range(1200)), *sorted(get_linkable_genes())[:20]]
GENERATOR = np.random.default_rng(0)


def write_counts(directory, totals):
    counts = GENERATOR.poisson(np.outer(totals, np.full(len(SYMBOLS), 1 / len(SYMBOLS))))
    anndata.AnnData(csr_matrix(counts), var=pd.DataFrame(index=SYMBOLS)).write_h5ad(directory / "cells.h5ad")
    return directory / "cells.h5ad"


@pytest.mark.parametrize("suffix", ["csv", "parquet", "h5ad"])
@pytest.mark.parametrize("genes", [SYMBOLS, [f"ENSG{index:011d}" for index in range(50)]])
def test_transposed_matrix_is_refused(tmp_path, suffix, genes):
    frame = pd.DataFrame(1.0, genes, [f"{marker}_Tcell_{index}" for marker in ("CD4", "CD8") for index in range(9)])
    path = tmp_path / f"genes.{suffix}"
    {"csv": frame.to_csv, "parquet": frame.to_parquet, "h5ad": anndata.AnnData(frame).write_h5ad}[suffix](path)
    with pytest.raises(InputError, match="transpose"):
        read_contents(path, "rna")


def test_genes_are_refused_on_the_protein_side(tmp_path):
    with pytest.raises(InputError, match="genes rather than the markers"):
        read_contents(write_counts(tmp_path, [1000] * 5), "protein")


def test_empty_droplets_are_refused_unless_a_threshold_is_given(tmp_path):
    path = write_counts(tmp_path, [3000] * 100 + [30] * 900)
    with pytest.raises(InputError, match=r"empty droplets: 90%.*--min-counts"):
        read_contents(path, "rna")
    assert read_contents(path, "rna", min_counts=300)["names"] == [str(index) for index in range(100)]
    assert len(read_contents(path, "rna", min_counts=0)["names"]) == 1000


def test_small_cells_beside_large_ones_are_accepted(tmp_path):
    assert len(read_contents(write_counts(tmp_path, [30_000] * 100 + [500] * 200), "rna")["names"]) == 300


@pytest.mark.parametrize("has_barcodes", [False, True])
def test_transposed_antibody_table_is_refused(tmp_path, has_barcodes):
    barcodes = list(map("".join, GENERATOR.choice(list("ACGT"), (99, 16))))
    names = ["ITLN1", "Foo", "Bar"] if has_barcodes else ["Hu.CD3_UCHT1", "Hu.CD19", "Hu.CD14_M5E2"]
    pd.DataFrame(1.0, names, barcodes if has_barcodes else [f"c{index}" for index in range(99)]).to_csv(
        tmp_path / "a.csv"
    )
    with pytest.raises(InputError, match="transpose"):
        read_contents(tmp_path / "a.csv", "protein")


@pytest.mark.parametrize(
    ("column", "cell", "other"),
    [("mask_type", "whole_cell", "nuclear"), ("Object type", "Cell", "Annotation"), ("part", "Nuclei", "Cytoplasm")],
)
def test_rows_of_other_objects_must_be_excluded(tmp_path, column, cell, other):
    cells = draw_intensities(MARKERS).assign(label=np.arange(1, CELL_COUNT + 1))
    path = write_table(tmp_path, pd.concat([cells.assign(**{column: value}) for value in (other, cell)]))
    with pytest.raises(InputError, match=f"--exclude '?{column}={other}"):
        read_contents(path)
    assert len(read_contents(path, exclusions=(Exclusion(column, (other,)),))["names"]) == CELL_COUNT


@pytest.mark.parametrize(("rows", "marker_count"), [(slice(None, None, 2), 3), (slice(150), 2)])
def test_zero_filled_markers_must_be_dropped_or_kept(tmp_path, rows, marker_count):
    cells, names = draw_intensities(MARKERS).round(), tuple(MARKERS[:marker_count])
    cells.iloc[rows, :marker_count] = 0
    path = write_table(tmp_path, cells)
    with pytest.raises(InputError, match=f"not measured there: {', '.join(map(repr, names))}. Pass"):
        read_contents(path)
    assert read_contents(path, drop_features=names)["features"] == MARKERS[marker_count:]
    assert read_contents(path, keep_features=names)["features"] == MARKERS
