"""Ordinary files that are still misread or refused."""

import pytest

from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_intensities


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the imputed columns of an export are read as markers")
def test_imputed_columns_of_an_export_are_no_markers(tmp_path):
    path = tmp_path / "cells.csv"
    draw_intensities([*MARKERS, "imputed_CD3E", "imputed_CD8A", "imputed_FCGR3A"]).to_csv(path, index=False)
    assert read_contents(path, "protein")["features"] == list(MARKERS)
