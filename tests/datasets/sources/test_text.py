"""A table's text columns are read in blocks."""

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fedmatch.datasets.sources import annotations, cell_names, cell_tables
from fedmatch.datasets.sources.base import Exclusion, SourceOptions
from fedmatch.datasets.sources.formats import open_source
from fedmatch.datasets.sources.text import resize_blocks

CELL_COUNT = 40_000


@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_ids_and_annotations_of_a_table_are_never_in_memory_as_a_whole(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(cell_tables, "_TEXT_BLOCK_BYTES", 2**16)
    monkeypatch.setattr(cell_tables, "_PARQUET_BATCH_ENTRIES", 500)
    monkeypatch.setattr(cell_names, "_NAMES_PER_JOIN", 700)
    monkeypatch.setattr(annotations, "_CODES_PER_COUNT", 900)
    generator, rows = np.random.default_rng(0), np.arange(CELL_COUNT)
    table = pd.DataFrame(generator.poisson(20, (CELL_COUNT, 4)), columns=["CD3", "CD4", "CD8", "CD20"])
    table["Image"], table["Cell ID"] = [f"{'slide' * 60}-{row // 9000}" for row in rows], rows % 9000 + 1
    table["donor"], table["x"], table["y"] = [f"{'patient' * 40}-{row % 7}" for row in rows], rows / 2, -rows / 2
    getattr(table, f"to_{suffix}")(path := tmp_path / f"cells.{suffix}", index=False)
    table = table[rows % 7 != 3]
    options = SourceOptions(exclusions=(Exclusion("donor", (f"{'patient' * 40}-3",)),))
    with open_source(path, "protein", options) as source:
        names, donors = list(source.iterate_cell_names()), list(source.read_column_values("donor"))
        assert max(map(len, names + donors)) < 1000
        assert pa.chunked_array(names).to_pylist() == list(table["Image"] + "_" + table["Cell ID"].astype(str))
        assert pa.chunked_array(donors).to_pylist() == list(source.read_column("donor")) == list(table["donor"])
        assert np.array_equal(source.read_coordinates(), table[["x", "y"]])
        assert np.array_equal(source.read_rows(123, 4567), table.iloc[123:4567, :4])


def test_blocks_are_joined_and_split():
    blocks = [pa.array(values, pa.int8()) for values in ([1], [], [2, 3, 4, 5, 6, 7], [8])]
    assert [block.to_pylist() for block in resize_blocks(blocks, 3)] == [[1, 2, 3], [4, 5, 6], [7, 8]]
