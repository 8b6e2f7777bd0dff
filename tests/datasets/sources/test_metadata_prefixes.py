"""The check for renumbered ids in a metadata table applies to each of several files."""

import numpy as np
import pandas as pd
import pytest

from fedmatch.datasets.sources.base import Exclusion
from fedmatch.errors import InputError
from tests.datasets.sources.reading import open_files
from tests.datasets.sources.writing import CELL_COUNT, MARKERS, draw_intensities, write_table


@pytest.mark.parametrize("other_name", ["spleen", "tonsil_2"])
def test_renumbered_ids_of_one_file_are_refused(tmp_path, other_name):
    ids = pd.DataFrame({"CellID": np.arange(CELL_COUNT) + 1})
    row_counts = {"tonsil": CELL_COUNT - 5, other_name: CELL_COUNT}
    paths = [write_table(tmp_path, ids, draw_intensities(MARKERS), name=f"{name}.csv") for name in row_counts]
    names = [f"{name}_{index + 1}" for name, count in row_counts.items() for index in range(count)]
    table_path = write_table(tmp_path, pd.DataFrame({"CellID": names, "phenotype": "T"}), name="metadata.csv")
    options = {"cell_metadata": str(table_path), "exclusions": (Exclusion("phenotype", ("NA",)),)}
    with pytest.raises(InputError, match="denote other cells"), open_files(paths, **options) as source:
        source.read_cell_names()
