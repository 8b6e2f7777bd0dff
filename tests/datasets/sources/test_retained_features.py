"""Markers and genes whose names or values resemble those of other columns."""

import numpy as np
import pandas as pd
import pytest

from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import (
    MARKERS,
    create_anndata,
    draw_columns,
    draw_intensities,
    write_fcs,
    write_h5ad,
    write_table,
)

GENES = ["PTPRC", "EPCAM", "HOTAIR", "IDS", "MAX", "HLA-A", *(f"ZNF{number}" for number in range(500, 600))]


@pytest.mark.parametrize("write_file", [write_table, write_fcs])
@pytest.mark.parametrize("template", ["Mean.{}", "{}: Cell: Mean", "152Sm_{}"])
def test_markers_with_plain_words_for_names_are_kept(tmp_path, write_file, template):
    names = [*MARKERS[:3], "Tau", "Bim", "Snail", "Brachyury", "Amyloid", "CS", *MARKERS[3:]]
    expected = draw_intensities(map(template.format, names))
    np.testing.assert_allclose(read_contents(write_file(tmp_path, expected))["values"], expected, rtol=1e-6)


@pytest.mark.parametrize(
    "template", ["GRCh38_{1}", "mm10___{1}", "human.{1}", "ENSG{0:011}_{1}", "{1}_ENSG{0:011}", "{1}_HUMAN"]
)
def test_genes_with_an_affix_are_kept(tmp_path, template):
    genes = [template.format(*item) for item in enumerate(GENES)]
    path = write_table(tmp_path, draw_columns([*genes, "nCount_RNA"], 5, int), draw_columns(["HALLMARK_HYPOXIA"]))
    assert read_contents(path, "rna")["features"] == genes


@pytest.mark.parametrize("transform", [np.asarray, np.log1p])
def test_compound_gene_names_are_kept_or_reported(tmp_path, transform):
    genes = [*GENES, "PMF1.BGLAP"]
    counts = (draw_columns([*genes, "CAR_transgene", "egfp"], 9, int) - 5).clip(lower=0)
    path = write_table(tmp_path, counts.apply(transform), draw_columns(["HALLMARK_HYPOXIA"]))
    with open_files([path], "rna") as source:
        assert list(source.feature_names) == genes
        assert "'CAR_transgene', 'egfp', 'HALLMARK_HYPOXIA'; pass --keep-feature" in source.warnings[0]


@pytest.mark.parametrize("separator", [" ", "-", "_"])
def test_proteins_that_end_like_pulse_parameters_are_kept(tmp_path, separator):
    proteins = ["Granzyme A", "Granzyme H", "Cyclin A", "Cyclin H", "Cathepsin A", "Cathepsin W"]
    names = [*MARKERS[:2], *(name.replace(" ", separator) for name in proteins), *MARKERS[2:]]
    assert read_contents(write_h5ad(tmp_path, create_anndata(draw_intensities(names))))["features"] == names


@pytest.mark.parametrize("offset", [0, 1])
@pytest.mark.parametrize("positive_share", [0.005, 0.03])
def test_rare_marker_that_is_standardized_in_each_image_is_kept(tmp_path, positive_share, offset):
    generator, images = np.random.default_rng(0), np.arange(8000) // 1000
    table = pd.DataFrame(generator.lognormal(3, 1, (8000, len(MARKERS) + 1)), columns=[*MARKERS, "FoxP3"])
    table["FoxP3"] *= generator.random(8000) < positive_share
    table = table.groupby(images).transform(lambda values: (values - values.mean()) / values.std()) + offset
    with open_files([write_table(tmp_path, table)]) as source:
        assert source.feature_names == tuple(table)
