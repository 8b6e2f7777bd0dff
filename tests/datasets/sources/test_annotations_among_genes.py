"""A numeric annotation of unknown name must not decide the scale of the genes."""

import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.scale import AmbiguousScaleError, infer_value_scale
from fedmatch.links.table import get_linkable_genes
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.test_scale import COUNTS, NORMALIZED
from tests.datasets.sources.writing import create_anndata, draw_columns, write_h5ad, write_table

GENES = [*sorted(get_linkable_genes())[:198], "LINC00115", "AL627309.1"]
LOGARITHMS = pd.DataFrame(np.log1p(NORMALIZED), columns=GENES)


@pytest.mark.parametrize("gene_count", [30, 200])
@pytest.mark.parametrize("name", ["TCR_clonotype", "HbA1c"])
def test_integers_among_normalized_genes_are_an_annotation(tmp_path, name, gene_count):
    table = LOGARITHMS.iloc[:, -gene_count:].assign(**{name: np.arange(400) * 7 % 300})
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert (list(source.feature_names), infer_value_scale(source)) == (GENES[-gene_count:], "log")


@pytest.mark.parametrize("is_table", [False, True])
@pytest.mark.parametrize(
    ("genes", "maximum", "scale"),
    [(LOGARITHMS, 60, "log"), (pd.DataFrame(COUNTS.clip(0, 15), None, GENES), 9, "counts")],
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


def test_integers_named_like_a_gene_do_not_decide_the_scale(tmp_path):
    path = write_table(tmp_path, LOGARITHMS, draw_columns(["CRP", "Ki67"], 90, int))
    with open_files([path], "rna") as source, pytest.raises(AmbiguousScaleError):
        infer_value_scale(source)


@pytest.mark.parametrize(
    "levels",
    [
        np.repeat([3, 48, 0, 112], 100),
        np.repeat([0, 2, 1, 3, 0], 80),
        np.tile([3, 48, 0, 112], 100),
        np.full(400, 7),
    ],
)
def test_clinical_column_among_counts_is_an_annotation(tmp_path, levels):
    paths = [write_table(tmp_path, pd.DataFrame(COUNTS, columns=GENES).assign(LDHA=levels))]
    with open_files(paths, "rna") as source:
        assert (list(source.feature_names), infer_value_scale(source)) == (GENES, "counts")
        assert "read as annotations: 'LDHA'; pass --keep-feature" in source.warnings[-1]
    with open_files(paths, "rna", keep_features=("LDHA",)) as source:
        assert "LDHA" in source.feature_names


@pytest.mark.parametrize("rank", [0, 20, 100])
def test_gene_by_which_the_cells_are_sorted_is_kept(tmp_path, rank):
    table = pd.DataFrame(COUNTS, columns=GENES)
    table = table.sort_values(table.sum().sort_values(ascending=False).index[rank])
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="consecutive integers in shuffled rows resemble counts")
def test_clinical_score_of_shuffled_cells_is_an_annotation(tmp_path):
    table = pd.DataFrame(COUNTS, columns=GENES).assign(LDHA=np.tile([0, 2, 1, 3], 100))
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES


@pytest.mark.parametrize("decimal_count", [2, 6])
@pytest.mark.parametrize("levels", [[1.5, 3.2], [0, 3.2], [8.5, 6.1, 3.2, 1.5], [1.5, 3.2, 8.5, 2.2, 6.1]])
def test_clinical_column_among_logarithms_is_an_annotation_in_any_order(tmp_path, levels, decimal_count):
    table = LOGARITHMS.round(decimal_count).assign(LDHA=np.repeat(levels, 400 // len(levels)))
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES


@pytest.mark.parametrize("rank", [0, 20, 100])
@pytest.mark.parametrize("table", [LOGARITHMS.round(1), pd.DataFrame(np.log1p(COUNTS), columns=GENES)])
def test_logarithmic_gene_by_which_the_cells_are_sorted_is_kept(tmp_path, table, rank):
    table = table.iloc[:, :128]
    table = table.sort_values(table.sum().sort_values(ascending=False).index[rank])
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES[:128]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cells that are sorted by a gene's counts look the same")
def test_ascending_clinical_score_among_counts_is_an_annotation(tmp_path):
    table = pd.DataFrame(COUNTS, columns=GENES).assign(LDHA=np.repeat([0, 1, 2, 3], 100))
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES


@pytest.mark.parametrize("name", ["...1", "X.1"])
def test_row_numbers_of_r_are_no_gene(tmp_path, name):
    table = pd.DataFrame(COUNTS, columns=GENES)
    table.insert(0, name, np.arange(len(table)) + 1)
    with open_files([write_table(tmp_path, table)], "rna") as source:
        assert list(source.feature_names) == GENES
