"""The expected features and columns are those that the reader of format version 1 selected."""

import anndata
import numpy as np
import pyarrow as pa
import pytest

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.errors import InputError
from fedmatch.site.migration.stored_sources import SourceV1
from tests.datasets.sources.reading import read_dense
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_intensities, write_fcs, write_table

CELL_NAMES = pa.array([f"old-{index}" for index in range(CELL_COUNT)])
MEDIANS = [f"{marker}_intensity_median" for marker in MARKERS]


def assert_columns_are_read(path, side, features, expected):
    with SourceV1(path, side, SourceOptions(), features if side == "protein" else (), CELL_NAMES) as source:
        assert list(source.feature_names) == features
        np.testing.assert_allclose(read_dense(source, 100), expected, rtol=1e-6)
        assert source.read_cell_names() == CELL_NAMES


@pytest.mark.parametrize(
    ("write_file", "side", "header", "columns", "features"),
    [
        (write_table, "protein", [*MARKERS, *MEDIANS], MEDIANS, MARKERS),
        (write_table, "protein", ["CD3 - T cells", "CD4", "wobble", "Au"], ["CD4", "wobble", "Au"], None),
        (write_fcs, "protein", ["cyc001_ch002:CD3", "Ki67", "beadDist"], ["cyc001_ch002:CD3", "beadDist"], None),
        (write_table, "rna", ["CD4", "Y_RNA", "NegPrb1", "nFeature_RNA"], ["CD4", "NegPrb1", "nFeature_RNA"], None),
    ],
)
def test_columns_are_selected_as_for_the_stored_dataset(tmp_path, write_file, side, header, columns, features):
    values = draw_intensities(header)
    assert_columns_are_read(write_file(tmp_path, values), side, features or columns, values[columns])


def test_x_is_read_although_raw_has_more_genes(tmp_path):
    values = draw_intensities(MARKERS).rename(index=str)
    cells = anndata.AnnData(values.iloc[:, :3])
    cells.raw = anndata.AnnData(values)
    cells.write_h5ad(tmp_path / "cells.h5ad")
    assert_columns_are_read(tmp_path / "cells.h5ad", "rna", MARKERS[:3], values.iloc[:, :3])


def test_missing_feature_is_reported(tmp_path):
    path = write_table(tmp_path, draw_intensities(MARKERS))
    with pytest.raises(InputError, match="no longer has the features"):
        SourceV1(path, "protein", SourceOptions(), ("CD3", "CD20"), CELL_NAMES)


def test_markers_added_to_the_table_later_have_no_effect(tmp_path):
    """Version 1 preferred columns with a statistic only if it knew three of their markers."""
    markers = ["F4/80", "Ly6G", "Siglec-F"]
    values = draw_intensities([*markers, *(f"{marker}_nucleus_mean" for marker in markers)])
    assert_columns_are_read(write_table(tmp_path, values), "protein", markers, values[markers])
