import errno
import os

import pytest

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import remove_scratch_directories
from fedmatch.transport.config import NodeConfig


@pytest.fixture
def layout(tmp_path):
    for name in ("preparing-slides/scan.tif", "preparing-x1_y2z34/owner.lock", f"preparing-{'a' * 32}/source.h5ad"):
        (tmp_path / "mirror" / name).parent.mkdir(parents=True)
        (tmp_path / "mirror" / name).touch()
    return SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror"))


def test_directory_of_another_program_is_kept(layout):
    remove_scratch_directories(layout)
    assert [path.name for path in layout.mirror_directory.rglob("*")] == ["preparing-slides", "scan.tif"]


def test_failed_deletion_is_raised(layout, monkeypatch):
    def fail_deletion(*arguments, **options):
        raise OSError(errno.EROFS, "Read-only file system")

    with monkeypatch.context() as patch:
        patch.setattr(os, "unlink", fail_deletion)
        with pytest.raises(OSError, match="Read-only"):
            remove_scratch_directories(layout)


def test_partial_output_that_cannot_be_deleted_is_named_and_deleted_later(layout, tmp_path, caplog):
    (output := tmp_path / ".backup.zip.0.tmp").mkdir()  # Its deletion fails also for root.
    (directory := layout.data_directory / f"preparing-{'f' * 32}").mkdir(parents=True)
    (directory / "output").symlink_to(output)
    remove_scratch_directories(layout)
    assert f"cannot delete {output}" in caplog.text
    assert list(layout.directory.glob("*/preparing-[0-9a-f]*")) == [directory]
    output.rmdir()
    output.touch()
    remove_scratch_directories(layout)
    assert not output.exists() and not directory.exists()
