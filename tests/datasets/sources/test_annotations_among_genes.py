"""A numeric annotation must neither count as a gene nor decide the scale of the genes."""

import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.base import PanelRow
from fedmatch.datasets.sources.panel import PanelRequiredError
from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import COUNTS, NORMALIZED
from tests.datasets.sources.writing import create_anndata, draw_columns, write_h5ad, write_table

GENES = [*sorted(get_linkable_genes())[:198], "LINC00115", "AL627309.1"]
LOGARITHMS = pd.DataFrame(np.log1p(NORMALIZED), columns=GENES)


@pytest.mark.parametrize("gene_count", [30, 200])
def test_integers_among_normalized_genes_require_a_role(tmp_path, gene_count):
    numbers = np.arange(400) * 7 % 300
    paths = [write_table(tmp_path, LOGARITHMS.iloc[:, -gene_count:].assign(HbA1c=numbers, TCR_clonotype=numbers))]
    with pytest.raises(PanelRequiredError, match=r"are genes: 'HbA1c'$"):
        open_files(paths, "rna")
    with open_files(paths, "rna", panel=(PanelRow("HbA1c", "annotation"),)) as source:
        assert (list(source.feature_names), infer_value_scale(source)) == (GENES[-gene_count:], "log")


@pytest.mark.parametrize(
    ("genes", "maximum", "scale", "is_table"),
    [
        (LOGARITHMS, 60, "log", False),
        (LOGARITHMS, 60, "log", True),
        (pd.DataFrame(COUNTS.clip(0, 15), None, GENES), 9, "counts", False),
    ],
)
def test_unknown_column_does_not_decide_the_scale(tmp_path, genes, maximum, scale, is_table):
    table = genes.join(draw_columns(["HbA1c"], maximum) * (np.arange(400) % 3 == 0)[:, None])
    data = create_anndata(table)
    data.X = csr_matrix(data.X)
    paths = [write_table(tmp_path, table) if is_table else write_h5ad(tmp_path, data)]
    with open_files(paths, "rna") as source, pytest.raises(AmbiguousScaleError, match="--value-scale"):
        infer_value_scale(source)
    with open_files(paths, "rna", drop_features=("HbA1c",)) as source:
        assert infer_value_scale(source) == scale


@pytest.mark.parametrize("values", [COUNTS, np.log2(COUNTS + 1), NORMALIZED.round(1), LOGARITHMS.round(1)])
def test_genes_of_unknown_name_are_kept(tmp_path, values):
    table = pd.DataFrame(np.asarray(values)).add_prefix("LINC0")
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == list(table)


def assert_panel_is_required(directory, table, names):
    with pytest.raises(PanelRequiredError, match="are genes") as error:
        open_files([write_table(directory, table)], "rna")
    assert [report.column for report in error.value.columns if report.role == "unknown"] == names
    for role, expected in (("annotation", GENES), ("feature", [*GENES, *names])):
        panel = tuple(PanelRow(name, role) for name in names)
        with open_files([directory / "cells.csv"], "rna", panel=panel) as source:
            assert sorted(source.feature_names) == sorted(expected)


def test_integers_named_like_a_gene_require_a_panel(tmp_path):
    assert_panel_is_required(tmp_path, LOGARITHMS.join(draw_columns(["CRP", "Ki67"], 90, int)), ["CRP", "Ki67"])


@pytest.mark.parametrize("table", [pd.DataFrame(COUNTS, columns=GENES), LOGARITHMS.round(1), LOGARITHMS])
@pytest.mark.parametrize(
    "levels",
    [
        np.repeat([3, 48, 0, 112], 100),
        np.repeat([0, 2, 1, 3, 0], 80),
        np.repeat([0, 1, 2, 3], 100),
        np.tile([3, 48, 0, 112], 100),
        np.tile([0, 2, 1, 3], 100),
        np.full(400, 7),
        np.repeat([0, 3.2], 200),
        np.repeat([1.5, 3.2, 8.5, 2.2, 6.1, 0.4, 7.7, 1.1], 50),
    ],
)
def test_clinical_score_named_like_a_gene_requires_a_panel(tmp_path, table, levels):
    assert_panel_is_required(tmp_path, table.assign(LDHA=levels), ["LDHA"])


@pytest.mark.parametrize("annotation", ["P1", 41])
def test_gene_beyond_an_annotation_requires_a_panel(tmp_path, annotation):
    table = pd.DataFrame(COUNTS, columns=GENES)
    assert_panel_is_required(tmp_path, table.assign(patient=annotation, LDHA=COUNTS[::-1, 0]), ["LDHA"])


def test_annotation_between_large_blocks_of_genes_requires_no_panel(tmp_path):
    table = pd.DataFrame(COUNTS, columns=GENES)
    table.insert(90, "patient", "P1")
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES


@pytest.mark.parametrize("name", ["...1", "X.1", "V1"])
def test_row_numbers_of_r_are_no_gene(tmp_path, name):
    table = pd.DataFrame(COUNTS, columns=GENES)
    table.insert(0, name, np.arange(len(table)) + 1)
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES
