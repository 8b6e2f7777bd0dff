"""Files in which a second column, table or rule suggests another reading."""

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
from anndata.io import write_elem

from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files, read_contents, read_dense
from tests.datasets.sources.test_fcs_misreads import SIGNALS, SPILLOVER, write_events
from tests.datasets.sources.writing import (
    CELL_COUNT,
    MARKERS,
    create_anndata,
    draw_intensities,
    write_h5ad,
    write_matrix_market,
)

GENES = ["CD3E", "CD4", "CD8A", "CD19", "CD14", "NCAM1"]


@pytest.fixture(autouse=True)
def allow_nullable_strings():
    with anndata.settings.override(allow_write_nullable_strings=True):
        yield


@pytest.mark.parametrize("genes", [GENES, [f"ENSG{index:011}" for index in range(6)]])
def test_genes_of_a_panel_do_not_replace_its_marker_names(tmp_path, genes):
    panel = pd.DataFrame({"marker_name": [f"{name}_TotalSeqB" for name in MARKERS]}, list("012345"))
    cells = anndata.AnnData(draw_intensities(MARKERS).to_numpy(), var=panel)
    expected = read_contents(write_h5ad(tmp_path, cells), "protein")["features"]
    cells.var["encoded_by"] = genes
    assert read_contents(write_h5ad(tmp_path, cells, "genes.h5ad"), "protein")["features"] == expected


@pytest.mark.parametrize(("header", "length"), [("cdr3_nt", 30), ("insert", 42)])
def test_sequences_do_not_replace_integer_cell_ids(tmp_path, header, length):
    generator = np.random.default_rng(0)
    cell_ids = generator.permutation(800_000)[:CELL_COUNT]
    table = pd.DataFrame({header: ["".join(generator.choice(list("ACGT"), length)) for _ in cell_ids]}, cell_ids)
    lists = {"barcodes.csv": table.to_csv(), "genes.tsv": "\n".join(GENES)}
    path = write_matrix_market(tmp_path, draw_intensities(GENES).round(), lists)
    assert read_contents(path, "rna")["names"] == list(map(str, cell_ids))


def test_linear_fractions_of_the_range_are_compensated(tmp_path):
    expected = np.random.default_rng(0).lognormal(6, 1.2, SIGNALS.shape) / 262_144
    path = write_events(tmp_path, expected @ SPILLOVER)
    with open_source(path, "protein", value_scale="intensities") as source:
        np.testing.assert_allclose(read_dense(source, 1000), expected, atol=1e-6)


def test_transformed_fractions_of_the_range_are_not_compensated(tmp_path):
    expected = (np.arcsinh(SIGNALS / 150) + 1) / 10
    np.testing.assert_allclose(read_contents(write_events(tmp_path, expected))["values"], expected, atol=1e-6)


def test_unrounded_channel_values_are_ambiguous_and_not_compensated(tmp_path):
    expected = np.random.default_rng(0).uniform(1000, 3500, SIGNALS.shape)
    path = write_events(tmp_path, expected)
    np.testing.assert_allclose(read_contents(path)["values"], expected, atol=1e-3)
    with open_files([path]) as source, pytest.raises(AmbiguousScaleError):
        infer_value_scale(source)


def test_zero_filled_batch_between_the_sampled_blocks_is_refused(tmp_path):
    values = np.random.default_rng(0).lognormal(2, 1, (32_000, 6))
    batches = np.repeat(["main", "pilot", "main"], [1000, 500, 30_500])
    values[batches == "pilot", :2] = 0
    path = write_h5ad(tmp_path, create_anndata(pd.DataFrame(values, columns=MARKERS), batch=batches))
    with pytest.raises(InputError, match="not measured there: 'CD3', 'CD4'"):
        open_files([path])


def test_serum_level_with_a_decimal_does_not_decide_the_scale(tmp_path):
    values = np.log1p(draw_intensities(GENES)).assign(CRP=np.repeat([3.2, 48.5, 112.7, 0.8], CELL_COUNT // 4))
    path = write_h5ad(tmp_path, create_anndata(values))
    with open_files([path], "rna") as source, pytest.raises(AmbiguousScaleError):
        infer_value_scale(source)


def test_genes_with_equal_totals_are_not_read_as_logarithms(tmp_path):
    values = draw_intensities(GENES)
    path = write_h5ad(tmp_path, create_anndata(values.div(values.sum(axis=1), axis=0)))
    with open_files([path], "rna") as source, pytest.raises(AmbiguousScaleError):
        infer_value_scale(source)


@pytest.mark.parametrize("side", ["rna", "protein"])
def test_derived_modality_is_not_selected(tmp_path, side):
    cells = create_anndata(draw_intensities(GENES))
    with h5py.File(tmp_path / "cells.h5mu", "w") as file:
        write_elem(file, "mod", dict.fromkeys(["SCT", "GeneActivity", "AB", "predicted_ADT"], cells))
    with pytest.raises(InputError, match="select one with --layer"):
        read_contents(tmp_path / "cells.h5mu", side)


def test_zero_filled_batch_among_many_small_ones_is_refused(tmp_path):
    values, batches = np.random.default_rng(0).lognormal(2, 1, (48_000, 6)), np.arange(48_000) // 120
    values[batches == 10, :2] = 0
    path = write_h5ad(tmp_path, create_anndata(pd.DataFrame(values, columns=MARKERS), batch=batches))
    with pytest.raises(InputError, match="not measured there: 'CD3', 'CD4'"):
        open_files([path])


@pytest.mark.parametrize("column", ["gene", "gene_symbol"])
def test_marker_column_takes_precedence_over_a_gene_column(tmp_path, column):
    panel = pd.DataFrame({"marker": MARKERS, column: [*GENES[:-1], ""]}, list("012345"))
    path = write_h5ad(tmp_path, anndata.AnnData(draw_intensities(MARKERS).to_numpy(), var=panel))
    assert read_contents(path, "protein")["features"] == MARKERS


@pytest.mark.parametrize(
    ("fields", "expected"),
    [([310, 25, 7, 112, 54, 9], GENES), (["Gene Expression"] * 5 + ["Antibody Capture"], GENES[:5])],
)
def test_annotation_in_a_list_without_a_header_does_not_name_the_genes(tmp_path, fields, expected):
    lists = {
        "barcodes.tsv": "\n".join(f"AAAC-{index}" for index in range(CELL_COUNT)),
        "features.tsv": pd.Series(fields, GENES).to_csv(sep="\t", header=False),
    }
    path = write_matrix_market(tmp_path, draw_intensities(GENES).round(), lists)
    assert read_contents(path, "rna")["features"] == expected
