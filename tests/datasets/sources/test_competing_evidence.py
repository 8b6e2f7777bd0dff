"""Files in which a second column, table or rule suggests another reading."""

import anndata
import numpy as np
import pandas as pd
import pytest

from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.test_fcs_misreads import SIGNALS, SPILLOVER, write_events
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_intensities, write_h5ad, write_matrix_market

GENES = ["CD3E", "CD4", "CD8A", "CD19", "CD14", "NCAM1"]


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
    np.testing.assert_allclose(read_contents(path)["values"], expected, atol=1e-6)


def test_transformed_fractions_of_the_range_are_not_compensated(tmp_path):
    expected = (np.arcsinh(SIGNALS / 150) + 1) / 10
    np.testing.assert_allclose(read_contents(write_events(tmp_path, expected))["values"], expected, atol=1e-6)
