"""The writers, on fields that arrive in several tiles and leave in several batches."""

import subprocess
import sys
import tracemalloc
from pathlib import Path
from types import SimpleNamespace

import anndata
import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from fedmatch.releases.interfaces import Tile
from fedmatch.results import export
from fedmatch.results.export import build_anndata, write_result


def compute_values(rows, columns):
    values = np.add.outer(np.arange(rows.start, rows.stop), np.arange(columns.start, columns.stop) / 8)
    return np.where(values % 11 == 0, np.nan, values).astype(np.float32)


def create_fields(cell_names, gene_count, tile_shape=(7, 100)):
    def generate_tiles():
        for column in range(0, gene_count, tile_shape[1]):
            for row in range(0, cell_count, tile_shape[0]):
                rows = slice(row, min(row + tile_shape[0], cell_count))
                columns = slice(column, min(column + tile_shape[1], gene_count))
                yield Tile(rows, columns, compute_values(rows, columns))

    cell_count = len(cell_names)
    return SimpleNamespace(
        prefix="match",
        cell_names=pa.array(cell_names),
        columns={"match_label_type": pd.Categorical.from_codes(np.arange(cell_count) % 3 - 1, ["=T", "B"])},
        coordinates=-np.ones((cell_count, 2), np.float32),
        description={"run_id": "0" * 24},
        warning=None,
        embedding=np.arange(2 * cell_count, dtype=np.float32).reshape(-1, 2),
        imputed_names=[f"G{index}" for index in range(gene_count)],
        generate_imputed_tiles=generate_tiles,
    )


def name_cells(cell_count):
    return [f"cell-{index}" for index in range(cell_count)]


def test_h5ad_holds_more_genes_than_fit_an_object_header(tmp_path):
    fields = create_fields(name_cells(9), 4200)
    write_result(fields, tmp_path / "result", ".h5ad")
    expected = pd.DataFrame(compute_values(slice(0, 9), slice(0, 4200)), name_cells(9), fields.imputed_names)
    for data in (anndata.read_h5ad(tmp_path / "result"), build_anndata(fields)):
        pd.testing.assert_frame_equal(data.obsm["match_imputed"], expected, check_index_type=False)


@pytest.mark.parametrize(("suffix", "read_table"), [(".csv", pd.read_csv), (".parquet", pd.read_parquet)])
def test_batches_form_one_table(tmp_path, monkeypatch, suffix, read_table):
    monkeypatch.setattr(export, "_MAX_BATCH_ROW_COUNT", 8)
    fields = create_fields(name_cells(20), 150)
    write_result(fields, tmp_path / "result", suffix)
    table = read_table(tmp_path / "result")
    assert table["cell"].tolist() == name_cells(20)
    assert table["match_label_type"].isna().tolist() == [index % 3 == 0 for index in range(20)]
    np.testing.assert_array_equal(table.filter(like="imputed_"), compute_values(slice(0, 20), slice(0, 150)))
    if suffix == ".parquet":
        np.testing.assert_array_equal(np.stack(table["X_match"]), fields.embedding)
    assert [path.name for path in tmp_path.iterdir()] == ["result"]


@pytest.mark.parametrize("suffix", [".h5ad", ".csv", ".parquet"])
def test_writer_holds_a_fraction_of_the_imputed_values(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(export, "_MAX_BATCH_BYTES", 2**20)
    cell_count, gene_count = 10_000, 300
    fields = create_fields(name_cells(cell_count), gene_count, (cell_count, 5))
    tracemalloc.start()
    try:
        write_result(fields, tmp_path / "result", suffix)
        _, peak_bytes = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak_bytes < 4 * cell_count * gene_count / 2


def test_csv_keeps_cell_names_and_labels_as_text(tmp_path):
    write_result(create_fields(["=A1", "+1", "-1", "@x", "\tx", " =x", 'a,"b"', "a-1"], 0), tmp_path / "result", ".csv")
    table = pd.read_csv(tmp_path / "result")
    assert table["cell"].tolist() == ["'=A1", "'+1", "'-1", "'@x", "'\tx", "' =x", 'a,"b"', "a-1"]
    assert table["match_label_type"].iloc[1] == "'=T"
    assert table["y"].iloc[0] == -1


FULL_DISK_SCRIPT = """
import errno, resource, sys
from pathlib import Path
from tests.results.test_export import create_fields, name_cells, write_result

def limit_file_size(byte_count):
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

fields, path = create_fields(name_cells(3000), 40, (3000, 4)), Path(sys.argv[1])
write_result(fields, path, ".h5ad")
byte_count, generate_tiles = path.stat().st_size, fields.generate_imputed_tiles

def generate_tiles_and_free_space():
    for tile in generate_tiles():
        if sys.argv[2] == "brief" and path.stat().st_size >= limit:
            limit_file_size(resource.RLIM_INFINITY)
        yield tile

fields.generate_imputed_tiles = generate_tiles_and_free_space
for limit in range(1001, byte_count, byte_count // 20 * 2):
    limit_file_size(limit)
    try:
        write_result(fields, path, ".h5ad")
    except OSError as error:
        assert error.errno == errno.EFBIG
    else:
        sys.exit(f"no error with a limit of {limit} bytes")
"""


@pytest.mark.parametrize("duration", ["brief", "permanent"])
def test_h5ad_writer_raises_the_error_of_a_full_disk(tmp_path, duration):
    command = [sys.executable, "-c", FULL_DISK_SCRIPT, tmp_path / "result", duration]
    result = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (0, "")


def test_anndata_shares_loaded_names_only_if_they_are_equal():
    fields, names = create_fields(name_cells(9), 2), pd.Index(name_cells(9), dtype=object)
    assert build_anndata(fields, names).obs_names[0] is names[0]
    assert build_anndata(fields, names[::-1]).obs_names.tolist() == name_cells(9)
