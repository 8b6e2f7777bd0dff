"""The store returns what it was given, in the input order, whatever the donors and the blocks are."""

import os
import resource
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from scipy.sparse import csr_array

from fedmatch.datasets.preparation import blocks
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource, SourceOptions
from fedmatch.datasets.store import reader, writer
from fedmatch.datasets.store.files import DamagedPartitionError, FileReader, is_copy_intact
from fedmatch.datasets.store.manifest import Manifest, Origin
from fedmatch.datasets.store.reader import StoredCells
from fedmatch.datasets.store.segments import decode_array, get_column_field
from fedmatch.datasets.store.writer import Donors, estimate_batch_size, write_batch
from fedmatch.errors import InputError

CELL_COUNT = 600


class MemoryCells(CellSource):
    def __init__(self, matrix, columns=None, coordinates=None):
        super().__init__()
        self.matrix, self.columns, self.coordinates = matrix, columns or {}, coordinates
        self.side, self.cell_count, self.column_names = "rna", matrix.shape[0], tuple(self.columns)
        self.feature_names = tuple(f"gene{index}" for index in range(matrix.shape[1]))

    def read_rows(self, start, stop):
        return self.matrix[start:stop]

    def read_cell_names(self):
        return pa.array([f"céll-{row}" for row in range(self.cell_count)])

    def read_column(self, name):
        if self.columns[name] is None:
            raise InputError("unreadable")
        return pd.Categorical(self.columns[name])

    def read_coordinates(self):
        return self.coordinates


def create_cells(seed=0, feature_count=20):
    generator = np.random.default_rng(seed)
    matrix = generator.poisson(0.7, (CELL_COUNT, feature_count)).astype(np.float32)
    matrix[5], matrix[300:320, 3], matrix[400, 0], matrix[401, 1] = 0, -1.25, 70_000, np.nan
    columns = {
        "text": generator.choice(np.array(["b", "a", "", "ü", None]), CELL_COUNT),
        "integer": pd.array(generator.choice(np.array([10, 9, 2**60 + 1, None]), CELL_COUNT), "Int64"),
        "float": generator.choice(np.float32([0.1, 2.5, np.nan]), CELL_COUNT),
        "flag": generator.random(CELL_COUNT) < 0.5,
        "missing": [None] * CELL_COUNT,
        "unreadable": None,
    }
    return MemoryCells(matrix, columns, generator.random((CELL_COUNT, 2), np.float32))


def write_cells(directory, cells, indices, thread_count=1, feature_names=None):
    directories = [directory / "data", directory / "mirror"]
    for path in directories:
        path.mkdir(parents=True)
    feature_names = feature_names or cells.feature_names
    batch = write_batch(
        cells,
        Origin(None, SourceOptions()),
        Donors([f"P{index}" for index in range(indices.max() + 1)], indices.astype(np.int32)),
        directories,
        Workers(thread_count),
        feature_names=feature_names,
        column_names=cells.column_names,
    )
    return Manifest("rna", feature_names, "counts", "donor", (batch,)), directories


def format_values(column):
    return [None if code < 0 else str(column.categories[code]) for code in column.codes]


@pytest.fixture
def small_blocks(monkeypatch):
    monkeypatch.setattr(blocks, "_MAX_BLOCK_ROWS", 37)
    monkeypatch.setattr(writer, "_BLOCK_ENTRY_COUNT", 700)
    for module in (reader, writer):
        monkeypatch.setattr(module, "COLUMN_BLOCK_ROW_COUNT", 128)


DONOR_INDICES = {
    "one": np.zeros(CELL_COUNT, int),
    "contiguous": np.arange(CELL_COUNT)[::-1] // 100,
    "interleaved": np.random.default_rng(1).integers(-1, 7, CELL_COUNT),
}


@pytest.mark.parametrize("thread_count", [1, 4])
@pytest.mark.parametrize("removed_donors", [(), ("P1", "P2", "P4")])
@pytest.mark.parametrize("arrangement", DONOR_INDICES)
def test_selected_partitions_give_their_cells_in_input_order(
    tmp_path, small_blocks, arrangement, removed_donors, thread_count
):
    cells, indices = create_cells(), DONOR_INDICES[arrangement]
    manifest, directories = write_cells(tmp_path, cells, indices, thread_count)
    donors = np.array([f"P{index}" for index in indices])
    rows = np.flatnonzero((indices >= 0) & ~np.isin(donors, removed_donors))
    with StoredCells(manifest.select_partitions(lambda item: item.donor not in removed_donors), directories) as stored:
        with ThreadPoolExecutor(thread_count) as executor:
            parts = executor.map(lambda start: stored.read_rows(start, start + 23).toarray(), range(0, len(rows), 23))
            np.testing.assert_array_equal(np.concatenate(list(parts)), cells.matrix[rows], strict=True)
        np.testing.assert_array_equal(stored.read_rows(3, 10**6).toarray(), cells.matrix[rows[3:]])
        assert stored.read_cell_names().equals(cells.read_cell_names().take(rows))
        np.testing.assert_array_equal(stored.read_coordinates(), cells.coordinates[rows], strict=True)
        assert stored.column_names == ("donor", *cells.column_names[:-1])
        assert list(stored.read_column("donor")) == donors[rows].tolist()
        for name in cells.column_names[:-1]:
            assert format_values(stored.read_column(name)) == format_values(cells.read_column(name)[rows])
        with pytest.raises(InputError, match="'unreadable' was not imported: unreadable"):
            stored.read_column("unreadable")
        assert list(stored.read_column("integer").categories) == [9, 10, 2**60 + 1]


def test_features_beyond_16_bits_and_in_another_order(tmp_path):
    matrix = csr_array((np.float32([1, 2, 3, 4]), ([0, 0, 1, 2], [5, 69_999, 0, 66_000])), (3, 70_000))
    cells = MemoryCells(matrix)
    manifest, directories = write_cells(tmp_path, cells, np.array([0, 1, 0]), feature_names=cells.feature_names[::-1])
    np.testing.assert_array_equal(
        StoredCells(manifest, directories).read_rows(0, 3).toarray(), matrix.toarray()[:, ::-1]
    )


def test_digests_cover_the_content_and_not_the_blocks(tmp_path, request):
    def get_digests(name, cells, indices=DONOR_INDICES["interleaved"]):
        partition = write_cells(tmp_path / name, cells, indices)[0].partitions[0]
        return np.array([partition.values_digest, partition.annotations_digest])

    expected, row = get_digests("whole", create_cells()), np.argmax(DONOR_INDICES["interleaved"] == 0)
    request.getfixturevalue("small_blocks")
    sparse = create_cells()
    sparse.matrix = csr_array(sparse.matrix)
    assert (get_digests("sparse", sparse) == expected).all()
    assert (get_digests("alone", create_cells(), -np.abs(np.sign(DONOR_INDICES["interleaved"]))) == expected).all()
    for name, is_equal in {"matrix": [False, True], "coordinates": [False, True], "flag": [True, False]}.items():
        cells = create_cells()
        array = cells.columns[name] if name == "flag" else getattr(cells, name)
        array[row] = array[row] == 0
        assert (get_digests(name, cells) == expected).tolist() == is_equal


def test_partition_holds_no_value_of_another_donor(tmp_path):
    indices = np.arange(CELL_COUNT) % 2
    cells = MemoryCells(create_cells().matrix, {"diagnosis": np.array(["common", "rare"])[indices]})
    manifest, directories = write_cells(tmp_path, cells, indices)
    file = FileReader([directories[0] / manifest.partitions[0].annotations_name])
    values = decode_array(file.read_segment(get_column_field("diagnosis"), 0).data)
    assert len(values) == CELL_COUNT // 2 and values.dictionary.buffers()[2].to_pybytes() == b"common"


def read_everything(manifest, directories):
    stored = StoredCells(manifest, directories)
    columns = [format_values(stored.read_column(name)) for name in stored.column_names]
    values = stored.read_rows(0, stored.cell_count).toarray().tobytes()
    return values, stored.read_cell_names().to_pylist(), stored.read_coordinates().tobytes(), columns


def test_no_damage_changes_a_value(tmp_path, small_blocks):
    manifest, directories = write_cells(tmp_path, create_cells(), DONOR_INDICES["contiguous"] // 3)
    expected, generator, names = (
        read_everything(manifest, directories),
        np.random.default_rng(0),
        manifest.list_file_names(),
    )
    for name in names[:2]:
        first, second = (directory / name for directory in directories)
        content = first.read_bytes()
        damaged_contents = [b"", content[:-1], content[: len(content) // 2], (directories[0] / names[2]).read_bytes()]
        for offset in [*generator.integers(len(content), size=12), *range(-17, 0, 2)]:
            damaged_contents.append(bytearray(content))
            damaged_contents[-1][offset] ^= 1 << generator.integers(8)
        for damaged in damaged_contents:
            first.write_bytes(damaged)
            assert not is_copy_intact(first) and is_copy_intact(second)
            assert read_everything(manifest, directories) == expected
            with pytest.raises(DamagedPartitionError):
                read_everything(manifest, directories[:1])
        first.write_bytes(content)


def test_copies_with_different_segments_replace_each_other(tmp_path, request):
    manifest, directories = write_cells(tmp_path / "whole", create_cells(), DONOR_INDICES["interleaved"])
    stored, expected = StoredCells(manifest, directories[:1]), read_everything(manifest, directories)
    stored.read_cell_names()
    request.getfixturevalue("small_blocks")
    for path in write_cells(tmp_path / "cut", create_cells(), DONOR_INDICES["interleaved"])[1][0].iterdir():
        assert path.read_bytes() != (directories[0] / path.name).read_bytes()
        path.replace(directories[0] / path.name)
    assert stored.read_rows(0, CELL_COUNT).toarray().tobytes() == expected[0]


def test_more_donors_than_file_descriptors(tmp_path):
    cells, limits = MemoryCells(create_cells().matrix), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max(map(int, os.listdir("/proc/self/fd"))) + 20, limits[1]))  # noqa: PTH208
    try:
        stored = StoredCells(*write_cells(tmp_path, cells, np.arange(CELL_COUNT) % 150))
        np.testing.assert_array_equal(stored.read_rows(0, CELL_COUNT).toarray(), cells.matrix)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_memory_is_a_fraction_of_the_matrix_with_interleaved_donors(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "_MAX_BLOCK_ROWS", 100)
    monkeypatch.setattr(writer, "_BLOCK_ENTRY_COUNT", 100_000)
    cells = MemoryCells(np.random.default_rng(0).integers(1, 9, (20_000, 500)).astype(np.float32))
    blocks.read_block(cells, slice(0, 1))
    tracemalloc.start()
    try:
        manifest, directories = write_cells(tmp_path, cells, np.arange(cells.cell_count) % 10)
        stored = StoredCells(manifest, directories)
        total = sum(
            stored.read_rows(start, start + 100).sum(dtype=np.float64) for start in range(0, cells.cell_count, 100)
        )
        peak_bytes = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    assert total == cells.matrix.sum(dtype=np.float64)
    assert peak_bytes < cells.matrix.nbytes / 4
    assert 0.7 < estimate_batch_size(cells, 0) / sum(path.stat().st_size for path in directories[0].iterdir()) < 1.3


def test_row_number_and_label_of_a_cell_take_about_a_byte(tmp_path):
    generator, cell_count = np.random.default_rng(0), 50_000
    labels = generator.choice(["B cell", "CD4 T cell", "classical monocyte"], cell_count)
    cells = MemoryCells(np.ones((cell_count, 2), np.float32), {"label": labels})
    _, (directory, _) = write_cells(tmp_path, cells, generator.integers(4, size=cell_count))
    assert sum(path.stat().st_size for path in directory.glob("*.annotations")) < 1.5 * cell_count
