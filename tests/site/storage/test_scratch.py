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
