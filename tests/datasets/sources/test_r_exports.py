"""h5ad files as R's converters write them. The layout of factors is that of SeuratDisk 0.0.0.9019."""

import h5py
import msgspec
import numpy as np
import pytest

from fedmatch.datasets.sources.base import Exclusion
from tests.datasets.sources.reading import open_files, read_contents
from tests.datasets.sources.writing import MARKERS, create_anndata, draw_intensities, write_h5ad

MISSING_INTEGER = -(2**31)


@pytest.fixture
def path(tmp_path):
    codes = np.array([1, 0, MISSING_INTEGER], np.int32)
    data = create_anndata(draw_intensities(MARKERS)[:3], factor=codes, number=codes, text=["T", "B", "NA"])
    data.obs["empty"], data.obs["real"] = ["T", "B", ""], codes.astype(float)
    path = write_h5ad(tmp_path, data)
    with h5py.File(path, "r+") as file:
        file["obs/__categories/factor"] = np.array(["B", "T"], h5py.string_dtype())
    return path


@pytest.mark.parametrize(
    ("name", "expected"),
    [("factor", ["T", "B"]), ("text", ["T", "B"]), ("empty", ["T", "B"]), ("number", [1, 0]), ("real", [1, 0])],
)
def test_factors_and_missing_values(path, name, expected):
    with open_files([path]) as source:
        column = source.read_column(name)
    assert (list(column[:2]), column.codes[2], len(column.categories)) == (expected, -1, 2)
    assert read_contents(path, exclusions=(Exclusion(name, ("NA",)),))["names"] == ["0", "1"]


@pytest.mark.parametrize("has_current_rules", [False, True])
def test_stored_interpretation_keeps_the_values_of_its_release(path, has_current_rules):
    with open_files([path]) as source:
        stored = source.get_interpretation()
    if not has_current_rules:
        stored = msgspec.structs.replace(stored, file_choices=({"matrix": "X", "names": ""},))
    with open_files([path], stored=stored) as source:
        categories = [list(source.read_column(name).categories) for name in ("factor", "text")]
    assert categories == ([["B", "T"]] * 2 if has_current_rules else [[MISSING_INTEGER, 0, 1], ["B", "NA", "T"]])
