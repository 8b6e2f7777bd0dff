import errno
import fcntl
import os

import numpy as np
import pytest

from fedmatch.storage import direct
from fedmatch.storage.files import copy_file, create_equal_files
from fedmatch.storage.hdf5 import write_hdf5_file

BUFFER_BYTES = 8192
SIZES = [0, 1, BUFFER_BYTES - 1, BUFFER_BYTES, 3 * BUFFER_BYTES, 3 * BUFFER_BYTES + 5]


@pytest.fixture(params=["supported", "refused", "short"], autouse=True)
def file_system(request, monkeypatch):
    """`refused` fails each direct transfer, and `short` transfers 1,000 bytes at a time."""

    def wrap_operation(operation):
        def transfer_bytes(descriptor, buffers):
            if request.param == "refused" and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
                raise OSError(errno.EINVAL, "Invalid argument")
            return operation(descriptor, [buffers[0][:1000]] if request.param == "short" else buffers)

        return transfer_bytes

    monkeypatch.setattr(direct, "_BUFFER_BYTES", BUFFER_BYTES)
    for name in ("readv", "writev"):
        monkeypatch.setattr(os, name, wrap_operation(getattr(os, name)))


@pytest.mark.parametrize("size", SIZES)
def test_files_and_their_copy_have_the_written_bytes(tmp_path, size):
    content, paths = np.random.default_rng(0).bytes(size), [tmp_path / name for name in "abc"]
    with create_equal_files(paths[:2]) as writer:
        for part in (content[:3], np.zeros((0, 4)).data, content[3:]):
            writer.write(part)
    copy_file(paths[0], paths[2])
    assert [(path.read_bytes(), path.stat().st_mode & 0o777) for path in paths] == [(content, 0o600)] * 3


@pytest.mark.parametrize("size", SIZES)
def test_all_blocks_but_the_last_are_full(tmp_path, size):
    (path := tmp_path / "file").write_bytes(content := np.random.default_rng(0).bytes(size))
    with path.open("rb") as file:
        blocks = list(map(bytes, direct.read_direct_blocks(file.fileno())))
    assert blocks == [content[start : start + BUFFER_BYTES] for start in range(0, size + 1, BUFFER_BYTES)]


def test_writer_continues_at_any_position(tmp_path):
    generator, expected = np.random.default_rng(0), bytearray(20 * BUFFER_BYTES)
    (path := tmp_path / "file").write_bytes(expected)
    with path.open("r+b", buffering=0) as file:
        writer = direct.DirectWriter([file.fileno()])
        for start, size in generator.integers(0, [10 * BUFFER_BYTES, 3 * BUFFER_BYTES], (50, 2)).tolist():
            expected[start : start + size] = generator.bytes(size)
            file.seek(start)
            writer.write(expected[start : start + size])
            writer.finish()
            assert file.tell() == start + size
    assert path.read_bytes() == expected


def test_hdf5_file_has_the_same_bytes(tmp_path):
    def write_content(file):
        for name in "abc":
            file.create_dataset(name, data=np.arange(150_001), track_times=False)

    write_hdf5_file(tmp_path / "direct", write_content, is_direct=True)
    write_hdf5_file(tmp_path / "cached", write_content)
    assert (tmp_path / "direct").read_bytes() == (tmp_path / "cached").read_bytes()


def test_failed_write_is_raised(tmp_path, monkeypatch):
    def write_buffers(descriptor, buffers):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(os, "writev", write_buffers)
    with pytest.raises(OSError, match="No space"), create_equal_files([tmp_path / "file"]) as writer:
        writer.write(b"x")
    with pytest.raises(OSError, match="No space"):
        write_hdf5_file(tmp_path / "hdf5", lambda file: file.create_dataset("a", data=np.ones(2**18)), is_direct=True)
