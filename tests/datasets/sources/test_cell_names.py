import tempfile

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from anndata.utils import make_index_unique

from fedmatch.datasets.sources import cell_names
from fedmatch.datasets.sources.matrices import TemporaryArrays
from fedmatch.datasets.sources.text import TemporaryText

REPEATED = [f"ü{number}" for number in np.random.default_rng(0).integers(40, size=100)]


def make_unique(names):
    with tempfile.TemporaryFile() as file:
        text = TemporaryText(arrays := TemporaryArrays(file))
        for start in range(0, len(names), 7):
            text.append_values(pa.array(names[start : start + 7]))
        result = cell_names.make_names_unique(text, arrays)
        return pa.chunked_array(result).to_pylist(), result is not text


@pytest.mark.filterwarnings("ignore:Suffix used")
@pytest.mark.parametrize("names", [REPEATED, ["a", "b", ""], ["a", "a-1", "a", "a", "a-1"]])
def test_repeated_names_get_the_suffixes_of_anndata(names):
    expected = list(make_index_unique(pd.Index(names, dtype=object)))
    assert make_unique(names) == (expected, expected != names)


def test_usual_repeats_need_no_python_strings(monkeypatch):
    monkeypatch.delattr(cell_names, "make_index_unique")
    assert len(set(make_unique(REPEATED)[0])) == len(REPEATED)


def test_different_names_with_one_hash_stay(monkeypatch):
    hash_names = cell_names.hash_names
    monkeypatch.setattr(cell_names, "hash_names", lambda names, seed: hash_names(names, seed) * np.uint64(seed == 1))
    assert make_unique(["a", "b", "c"]) == (["a", "b", "c"], False)
    with tempfile.TemporaryFile() as file:
        assert not cell_names.has_duplicates(
            cell_names.join_texts([[pa.array(["a", "b", "c"])]], TemporaryArrays(file))
        )
