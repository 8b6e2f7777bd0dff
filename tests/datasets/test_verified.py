import errno
import os
import shutil
from pathlib import Path

import numpy as np
import psutil
import pytest

from fedmatch.datasets.prepared import write_array
from fedmatch.datasets.verified import ArrayFile, DamagedDatasetError, VerifiedDataset
from tests.datasets.preparation.fixtures import generate_counts, prepare_matrix

VALUES = np.random.default_rng(0).integers(1, 1000, (9000, 50), dtype=np.int16)
"""Several chunks, whose boundaries are inside rows."""


def overwrite_bytes(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


DAMAGES = {
    "zeroed": lambda path: overwrite_bytes(path, 300_000, bytes(4)),
    "truncated": lambda path: os.truncate(path, 4096),
    "emptied": lambda path: os.truncate(path, 0),
    "deleted": lambda path: path.unlink(),
    "replaced": lambda path: np.save(path, VALUES[::-1]),
}


@pytest.fixture
def reports():
    return []


@pytest.fixture
def file(tmp_path, reports):
    checksum = write_array(tmp_path, "first", VALUES)
    shutil.copyfile(tmp_path / "first.npy", tmp_path / "second.npy")
    return ArrayFile([tmp_path / "first.npy", tmp_path / "second.npy"], checksum, lambda: reports.append("damage"))


@pytest.mark.parametrize(
    "rows",
    [0, -1, 2621, slice(None), slice(2600, 5300), slice(8999, 10**6), slice(5, 5), [8999, 2621, 0], np.arange(0)],
    ids=str,
)
def test_rows_equal_those_of_the_array(file, reports, rows):
    np.testing.assert_array_equal(file[rows], VALUES[rows], strict=True)
    assert not file[rows].flags.writeable
    assert not reports


@pytest.mark.parametrize("rows", [slice(None, None, 2), (0, 1), VALUES[:, 0] > 0], ids=["step", "tuple", "mask"])
def test_unsupported_index_is_refused(file, rows):
    with pytest.raises(TypeError):
        file[rows]


@pytest.mark.parametrize("is_used_before", [False, True])
@pytest.mark.parametrize("damage", DAMAGES)
def test_damage_is_reported_and_never_returned(file, reports, damage, is_used_before):
    earlier_values = file[:] if is_used_before else VALUES
    DAMAGES[damage](file.paths[0])
    np.testing.assert_array_equal(file[:], VALUES)
    assert reports
    assert [file.is_copy_intact(path) for path in file.paths] == [False, True]
    assert [file.is_copy_on_disk(path) for path in file.paths] == [False, True]
    DAMAGES[damage](file.paths[1])
    with pytest.raises(DamagedDatasetError, match=r"first\.npy.*second\.npy"):
        file[:]
    np.testing.assert_array_equal(earlier_values, VALUES)


@pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::SyntaxWarning", "ignore::UserWarning")
def test_no_change_of_a_header_byte_changes_the_values(tmp_path):
    values, path = VALUES[:4, :4].copy(), tmp_path / "values.npy"
    checksum = write_array(tmp_path, "values", values)
    content = path.read_bytes()
    for offset in range(len(content) - values.nbytes):
        for byte in b"\0(',>T1O\xff":
            path.write_bytes(content[:offset] + bytes([byte]) + content[offset + 1 :])
            try:
                np.testing.assert_array_equal(ArrayFile([path], checksum, lambda: None)[:], values, strict=True)
            except DamagedDatasetError:
                continue


def test_lack_of_descriptors_is_not_reported_as_damage(file, reports, monkeypatch):
    def fail_to_open(*arguments):
        raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))

    monkeypatch.setattr(Path, "open", fail_to_open)
    with pytest.raises(OSError, match="open files"):
        file[0]
    assert not reports


def test_views_share_their_arrays_and_keep_no_file_open(tmp_path):
    expected = prepare_matrix(tmp_path, generate_counts(300)[0])
    descriptor_count = psutil.Process().num_fds()
    dataset = VerifiedDataset(expected.directory, [expected.directory])
    view = dataset.create_view()
    for name in expected.checksums:
        np.testing.assert_array_equal(getattr(view, name)[:], getattr(expected, name), strict=True)
    assert (view.cell_count, view.metacell_count) == (expected.cell_count, expected.metacell_count)
    assert dataset.create_view().neighbors is view.neighbors
    assert psutil.Process().num_fds() <= descriptor_count
