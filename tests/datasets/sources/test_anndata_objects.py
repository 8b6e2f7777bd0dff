import tracemalloc

import anndata
import h5py
import numpy as np
import pandas as pd
import pytest
from scipy.sparse import csr_matrix

from fedmatch.datasets.sources.anndata_objects import write_input
from tests.datasets.sources.reading import read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities


@pytest.mark.parametrize("convert_matrix", [np.asarray, csr_matrix])
def test_backed_matrices_are_copied_without_loading_them(tmp_path, convert_matrix):
    values = np.random.default_rng(0).random((2000, 1000), np.float32)
    data = anndata.AnnData(convert_matrix(values))
    data.raw = data
    data.write_h5ad(tmp_path / "source.h5ad")
    backed = anndata.read_h5ad(tmp_path / "source.h5ad", backed="r")
    tracemalloc.start()
    try:
        write_input(backed, tmp_path / "copy.h5ad", None)
        assert tracemalloc.get_traced_memory()[1] < values.nbytes / 2
    finally:
        tracemalloc.stop()
        backed.file.close()
    with h5py.File(tmp_path / "copy.h5ad") as file:
        for name in ("X", "raw/X"):
            np.testing.assert_array_equal(csr_matrix(anndata.io.read_elem(file[name])).toarray(), values)


@pytest.mark.parametrize("dtype", ["Int64", "Float64"])
def test_nullable_coordinates_are_read_as_from_the_file(tmp_path, dtype):
    data = create_anndata(draw_intensities(MARKERS))
    data.obs["x"] = pd.array(np.arange(data.n_obs) * 7 % 101, "Int64")
    data.obs["y"] = pd.array(np.arange(data.n_obs) * 5 % 89, "Int64")
    data.write_h5ad(tmp_path / "file.h5ad")
    data.obs = data.obs.astype({"x": dtype, "y": dtype})  # anndata cannot write Float64.
    write_input(data, tmp_path / "object.h5ad", None)
    expected = read_contents(tmp_path / "file.h5ad", "protein")
    assert expected["coordinates"] == data.obs[["x", "y"]].to_numpy(float).tolist()
    assert read_contents(tmp_path / "object.h5ad", "protein") == expected
