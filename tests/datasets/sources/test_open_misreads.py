"""Ordinary files that are still misread or refused."""

import numpy as np
import pytest
import zarr

from fedmatch.datasets.sources.zarr_chunks import check_column_chunks
from fedmatch.errors import InputError
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, draw_intensities


@pytest.mark.xfail(strict=True, raises=InputError, reason="an omitted chunk of zeros looks like a lost one")
def test_first_donor_may_fill_a_chunk_of_a_zarr_column(tmp_path):
    donor_codes = zarr.open_group(tmp_path, mode="w").create_array("codes", shape=(800,), chunks=(200,), dtype="int8")
    donor_codes[:] = np.repeat(np.arange(4), 200)
    check_column_chunks(tmp_path, donor_codes, may_be_constant=False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the imputed columns of an export are read as markers")
def test_imputed_columns_of_an_export_are_no_markers(tmp_path):
    path = tmp_path / "cells.csv"
    draw_intensities([*MARKERS, "imputed_CD3E", "imputed_CD8A", "imputed_FCGR3A"]).to_csv(path, index=False)
    assert read_contents(path, "protein")["features"] == list(MARKERS)
