"""Cells whose names have been numbered again."""

import anndata
import pandas as pd
import pytest

import fedmatch
from fedmatch.errors import InputError
from tests.results.test_annotate import create_result


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the names equal those of the result")
def test_rows_that_were_sorted_and_numbered_again_are_refused(tmp_path):
    create_result(names := [f"cell-{row}" for row in range(4)]).write_h5ad(path := tmp_path / "result.h5ad")
    data = anndata.AnnData(obs=pd.DataFrame({"row": range(4)}, names))[::-1].copy()
    data.obs_names = names
    with pytest.raises(InputError):
        fedmatch.annotate(data, path)


@pytest.mark.parametrize("keys", ["ab", "01"])
def test_concatenated_row_numbers_that_end_early_are_refused(tmp_path, keys):
    create_result([f"{row}-{key}" for key in keys for row in range(4)]).write_h5ad(path := tmp_path / "result.h5ad")
    data = anndata.AnnData(obs=pd.DataFrame(index=[f"{row}-{key}" for key in keys for row in range(3)]))
    with pytest.raises(InputError, match="numbered without a gap"):
        fedmatch.annotate(data, path)
