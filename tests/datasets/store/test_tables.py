"""The annotations of a text table are imported in one pass, with the values that its reader gives."""

from unittest.mock import patch

import numpy as np
import pandas as pd
import pyarrow.csv
import pytest

from fedmatch.datasets.sources import cell_tables
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.samples import collect_samples
from fedmatch.datasets.store.reader import StoredCells
from tests.datasets.store.test_round_trip import format_values, write_cells

ROW_COUNT = 400


def write_table(path, seed):
    generator = np.random.default_rng(seed)
    table = pd.DataFrame({name: generator.lognormal(3, 1, ROW_COUNT) for name in ("CD3", "CD4", "CD8", "CD20", "CD45")})
    table.insert(0, "CellID", range(1, ROW_COUNT + 1))
    table["cell_type"] = generator.choice(["T", "B, naive", "é", "", "NA", "<NA>", "None", "debris"], ROW_COUNT)
    table["cluster"] = generator.integers(0, 5, ROW_COUNT).astype([int, float][seed])
    table["is_border"] = generator.choice([["TRUE", "FALSE"], ["true", "false"]][seed], ROW_COUNT)
    for index in range(6):
        table[f"Area {index}"] = generator.random(ROW_COUNT)
    lines = table.to_csv(index=False).splitlines()
    path.write_text("\n".join([*lines[:50], "," * (table.shape[1] - 1), *lines[50:], ""]))
    return path


@pytest.mark.parametrize("file_count", [1, 2])
def test_each_file_is_parsed_once_for_all_annotations(tmp_path, monkeypatch, file_count):
    monkeypatch.setattr(cell_tables, "_TEXT_BLOCK_BYTES", 2**13)
    path, samples = collect_samples([write_table(tmp_path / f"{seed}.csv", seed) for seed in range(file_count)])
    options = SourceOptions(samples=samples, exclusions=(Exclusion("cell_type", ("debris",)),))
    with open_source(path, "protein", options) as source:
        expected = {name: format_values(source.read_column(name)) for name in source.column_names}
    with open_source(path, "protein", options) as source:
        source.read_cell_names()
        with patch.object(pyarrow.csv, "open_csv", wraps=pyarrow.csv.open_csv) as open_csv:
            stored = StoredCells(*write_cells(tmp_path, source, np.arange(source.cell_count) % 3))
    assert len(expected) >= 9 and open_csv.call_count == file_count
    assert {name: format_values(stored.read_column(name)) for name in expected} == expected
