from types import SimpleNamespace

import numpy as np
import pytest

from fedmatch.datasets.preparation import transposition
from fedmatch.datasets.preparation.blocks import compress_matrix, split_range

ROW_COUNT, FEATURE_COUNT = 500, 40


@pytest.mark.parametrize("free_bytes", [2**30, 40_000, 0])
def test_columns_equal_the_matrix_and_no_file_takes_over_half_of_the_free_space(tmp_path, monkeypatch, free_bytes):
    random = np.random.default_rng(0)
    densities = np.linspace(0, 1, FEATURE_COUNT) * np.linspace(0.2, 1, ROW_COUNT)[:, None]  # Later rows have more.
    matrix = (random.normal(size=densities.shape) * (random.random(densities.shape) < densities)).astype(np.float32)
    indices, columns, file_count = random.permutation(FEATURE_COUNT), [], 0
    monkeypatch.setattr(transposition, "_ENTRIES_PER_CHUNK", 700)
    monkeypatch.setattr("shutil.disk_usage", lambda _: SimpleNamespace(free=free_bytes))

    def read_blocks(features):
        return (compress_matrix(matrix[rows, features]) for rows in split_range(ROW_COUNT, 30))

    for start, file in transposition.generate_column_files(read_blocks, indices, ROW_COUNT, tmp_path):
        assert start == len(columns) and not list(tmp_path.iterdir())
        assert file._file.tell() <= free_bytes // 2 or file.feature_count == 1
        columns += map(file.read_column, range(file.feature_count))
        file_count += 1
    assert all((np.diff(column.rows) > 0).all() for column in columns)
    np.testing.assert_array_equal([column.expand_values(ROW_COUNT) for column in columns], matrix.T[indices])
    assert (file_count == 1) == (free_bytes == 2**30)
