import h5py
import numpy as np
import pyarrow as pa
import pytest

from fedmatch.datasets.sources.cell_names import encode_cell_names
from fedmatch.errors import InputError
from fedmatch.storage.hdf5 import write_hdf5_file
from fedmatch.storage.hdf5_strings import StringWriter


def write_strings(path, strings, block_size):
    def write_content(file):
        writer = StringWriter(file, "names", len(strings), block_size)
        for start in range(0, max(len(strings), 1), block_size):
            writer.write_block(start, *encode_cell_names(pa.array(strings, pa.string())[start : start + block_size]))
        file["later"] = ["written by", "the library"]

    write_hdf5_file(path, write_content, libver=("v108", "v108"))


def generate_strings(count):
    return [f"{index}é"[: index % 7] + "x" * (index % 19) + "y" * 70_000 * (index == 5) for index in range(count)]


@pytest.mark.parametrize(("count", "block_size"), [(0, 1), (1, 1), (10, 3), (1024, 1024), (5000, 2049)])
def test_library_reads_the_strings(tmp_path, count, block_size):
    write_strings(tmp_path / "file", strings := generate_strings(count), block_size)
    with h5py.File(tmp_path / "file") as file:
        assert list(file) == ["later", "names"]
        assert h5py.check_string_dtype(file["names"].dtype) == ("utf-8", None)
        assert file["names"].asstr()[:].tolist() == strings
        assert file["later"].asstr()[:].tolist() == ["written by", "the library"]


@pytest.mark.parametrize("byte_count", range(4048, 4088, 8))
def test_collection_near_the_minimum_size(tmp_path, byte_count):
    write_strings(tmp_path / "file", ["x" * byte_count], 1)
    with h5py.File(tmp_path / "file") as file:
        assert file["names"][0] == b"x" * byte_count


def test_string_that_a_reader_would_truncate_is_refused(tmp_path):
    with pytest.raises(InputError, match="NUL character in row 3 of /names"):
        write_strings(tmp_path / "file", ["a", "b", "c", "d\0e"], 2)


def test_library_can_edit_and_copy_the_strings(tmp_path):
    write_strings(tmp_path / "file", strings := generate_strings(3000), 2048)
    strings[:1500] = [f"new-{index}" for index in range(1500)]
    with h5py.File(tmp_path / "file", "r+") as file:
        file["names"][:1500] = strings[:1500]
        file["numbers"] = np.arange(100_000)
    with h5py.File(tmp_path / "file") as file, h5py.File(tmp_path / "copy", "w") as copy:
        file.copy("names", copy)
        assert file["names"].asstr()[:].tolist() == copy["names"].asstr()[:].tolist() == strings
        np.testing.assert_array_equal(file["numbers"], np.arange(100_000))
