"""The writers, on fields that arrive in several chunks and leave in several blocks."""

import shutil
import subprocess
import sys
import tracemalloc
from pathlib import Path
from types import SimpleNamespace

import anndata
import numpy as np
import pandas as pd
import pytest

from fedmatch.arrays import list_ranges
from fedmatch.errors import UnavailableError
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.releases.interfaces import Imputer
from fedmatch.results import cells, export, rows
from fedmatch.results.export import write_result
from fedmatch.results.lookup import FieldsSource, load_cells
from fedmatch.results.table import Column, build_anndata
from tests.results.samples import create_cells


def compute_values(rows, columns):
    values = np.add.outer(np.array(rows), np.array(columns) / 8)
    return np.where(values % 11 == 0, np.nan, values).astype(np.float32)


def create_fields(cell_names, gene_count, imputer_size=100, withdrawn_rows=()):
    """The stored order is random. A cell's pair, its coordinates and its embedding follow from its input row."""

    def create_imputer(columns):
        return Imputer([f"G{index}" for index in columns], lambda pairs, _: compute_values(pairs, columns))

    order = np.random.default_rng(0).permutation(len(cell_names)).astype(np.int32)
    return SimpleNamespace(
        prefix="match",
        cells=create_cells(
            order,
            cell_names=cell_names,
            withdrawn_rows=withdrawn_rows,
            cell_order=order,
            cell_components=np.repeat(order[:, None], DIMENSION_COUNT, axis=1).astype(np.int16),
            coordinates=-np.repeat(np.arange(1, len(order) + 1, dtype=np.float32)[:, None], 2, axis=1),
        ),
        columns={
            "match_pair": Column(np.dtype(np.int32), lambda chunk: chunk.pairs),
            "match_label_type": Column.create_categorical(["=T", "B"], lambda chunk: chunk.pairs % 3 - 1),
        },
        description={"run_id": "0" * 24},
        warning=None,
        embed_cells=lambda chunk: chunk.embedding,
        imputers=[create_imputer(range(gene_count)[part]) for part in list_ranges(gene_count, imputer_size)],
    )


def name_cells(cell_count):
    return [f"cell-{index}" for index in range(cell_count)]


def test_h5ad_holds_more_genes_than_fit_an_object_header(tmp_path):
    fields = create_fields(name_cells(9), 4200)
    write_result(fields, tmp_path / "result", ".h5ad")
    expected = pd.DataFrame(compute_values(range(9), range(4200)), name_cells(9), [f"G{gene}" for gene in range(4200)])
    for data in (anndata.read_h5ad(tmp_path / "result"), build_anndata(fields)):
        pd.testing.assert_frame_equal(data.obsm["match_imputed"], expected, check_index_type=False)


def read_h5ad_table(path):
    data = anndata.read_h5ad(path)
    table = data.obs.join(data.obsm["match_imputed"].add_prefix("imputed_"))
    return table.assign(cell=data.obs_names, y=data.obsm["spatial"][:, 1], X_match=list(data.obsm["X_match"]))


@pytest.mark.parametrize("withdrawn_rows", [[], [0, 1, 7, *range(20, 45), 59]], ids=["all", "withdrawn"])
@pytest.mark.parametrize(
    ("suffix", "read_table"), [(".csv", pd.read_csv), (".parquet", pd.read_parquet), (".h5ad", read_h5ad_table)]
)
def test_blocks_form_one_table_in_input_order(tmp_path, monkeypatch, suffix, read_table, withdrawn_rows):
    monkeypatch.setattr(rows, "BLOCK_ROW_COUNT", 8)
    monkeypatch.setattr(cells, "_CELLS_PER_CHUNK", 7)
    monkeypatch.setattr(export, "_MAX_BATCH_BYTES", 2000)
    fields, progress = create_fields(name_cells(60), 150, withdrawn_rows=withdrawn_rows), {}
    write_result(fields, tmp_path / "result", suffix, progress.__setitem__)
    table, expected_rows = read_table(tmp_path / "result"), np.delete(np.arange(60), withdrawn_rows)
    assert table["cell"].tolist() == [f"cell-{row}" for row in expected_rows]
    assert table["match_label_type"].isna().tolist() == [row % 3 == 0 for row in expected_rows]
    np.testing.assert_array_equal(table["y"], -1 - expected_rows)
    np.testing.assert_array_equal(table.filter(like="imputed_"), compute_values(expected_rows, range(150)))
    if suffix != ".csv":
        np.testing.assert_allclose(np.stack(table["X_match"]).T, [expected_rows] * DIMENSION_COUNT, rtol=1e-6)
    assert [path.name for path in tmp_path.iterdir()] == ["result"]
    assert progress == {"Computing": 1, "Writing": 1}


@pytest.mark.parametrize("suffix", [".h5ad", ".csv", ".parquet"])
def test_memory_of_a_writer_does_not_grow_with_the_cells(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(rows, "BLOCK_ROW_COUNT", 2000)
    monkeypatch.setattr(cells, "_CELLS_PER_CHUNK", 2000)
    monkeypatch.setattr(cells, "MAX_THREAD_COUNT", 1)
    peak_bytes = []
    for cell_count in (4000, 4000, 64_000):  # The first export loads the kernels.
        fields = create_fields(name_cells(cell_count), 3)
        tracemalloc.start()
        try:
            write_result(fields, tmp_path / "result", suffix)
            peak_bytes.append(tracemalloc.get_traced_memory()[1])
        finally:
            tracemalloc.stop()
    assert peak_bytes[2] - peak_bytes[1] < 8 * 60_000


def test_export_that_cannot_fit_the_disk_is_refused_with_its_size(tmp_path, monkeypatch):
    fields = create_fields(name_cells(20_000), 0)
    write_result(fields, tmp_path / "result", ".h5ad")
    monkeypatch.setattr(shutil, "disk_usage", lambda path: SimpleNamespace(free=3 * 10**6))
    with pytest.raises(UnavailableError, match=r"export of 20,000 cells needs about 4 MB .* which has 3 MB free"):
        write_result(fields, tmp_path / "refused", ".h5ad")
    assert (tmp_path / "result").stat().st_size == pytest.approx(4e6, rel=0.1)
    assert not (tmp_path / "refused").exists()


@pytest.mark.parametrize("suffix", [".h5ad", ".csv", ".parquet"])
def test_writer_holds_a_fraction_of_the_imputed_values(tmp_path, monkeypatch, suffix):
    monkeypatch.setattr(export, "_MAX_BATCH_BYTES", 2**20)
    cell_count, gene_count = 10_000, 300
    fields = create_fields(name_cells(cell_count), gene_count, 5)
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
from functools import partial
from pathlib import Path
from tests.results.test_export import create_fields, name_cells, write_result

def limit_file_size(byte_count):
    resource.setrlimit(resource.RLIMIT_FSIZE, (byte_count, resource.RLIM_INFINITY))

fields, path = create_fields(name_cells(3000), 400, 40), Path(sys.argv[1])
write_result(fields, path, ".h5ad")
byte_count = path.stat().st_size

def impute_and_free_space(impute, *cells):
    if sys.argv[2] == "brief" and path.stat().st_size >= limit:
        limit_file_size(resource.RLIM_INFINITY)
    return impute(*cells)

fields.imputers = [item._replace(impute=partial(impute_and_free_space, item.impute)) for item in fields.imputers]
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


def test_anndata_shares_loaded_names_only_if_they_are_those_of_its_rows():
    source, names = FieldsSource(create_fields(name_cells(9), 2)), pd.Index(name_cells(9), dtype=object)
    assert load_cells(source, names).obs_names[0] is names[0]
    subset = load_cells(source, names[::-2])
    assert subset.obs["match_pair"].to_dict() == {f"cell-{row}": row for row in (8, 6, 4, 2, 0)}
    np.testing.assert_array_equal(subset.obsm["match_imputed"], compute_values([8, 6, 4, 2, 0], range(2)))
    np.testing.assert_array_equal(subset.obsm["spatial"][:, 0], [-9, -7, -5, -3, -1])
