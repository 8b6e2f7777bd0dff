import tracemalloc

import numpy as np
import pytest

from fedmatch.datasets import redaction
from fedmatch.datasets.prepared import load_dataset, verify_dataset
from fedmatch.datasets.verified import VerifiedDataset
from tests.datasets.preparation.fixtures import generate_counts, prepare_file, write_matrix

CELL_COUNT = 20_000
ROWS = np.arange(1, CELL_COUNT, 4)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    counts = generate_counts(CELL_COUNT)[0]
    counts[::97] = 0
    path = write_matrix(tmp_path_factory.mktemp("source"), counts, donor=[f"P{row % 4}" for row in range(CELL_COUNT)])
    return prepare_file(path, donor_column="donor", metacell_count=50).directory


def test_blocks_do_not_change_the_result_and_bound_the_memory(directory, tmp_path, monkeypatch):
    original = load_dataset(directory)
    redaction.write_redacted_dataset(original, ROWS, tmp_path / "whole")
    monkeypatch.setattr(redaction, "_BLOCK_ROW_COUNT", 300)
    view = VerifiedDataset(directory, [directory]).create_view()
    tracemalloc.start()
    try:
        redaction.write_redacted_dataset(view, ROWS, tmp_path / "blocks")
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    verify_dataset(dataset := load_dataset(tmp_path / "blocks"))
    assert dataset.digest == load_dataset(tmp_path / "whole").digest
    assert dataset.donor_names == ("P0", "", "P2", "P3")
    assert dataset.read_cell_names().to_pylist() == [f"cell-{row}" * (row % 4 != 1) for row in range(CELL_COUNT)]
    assert peak_bytes < original.cell_components.nbytes
