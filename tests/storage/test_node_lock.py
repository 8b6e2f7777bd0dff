import errno
import os
from unittest.mock import Mock

import pytest

from fedmatch.storage.files import LOCK_FILE_NAME, lock_directory, lock_file


def test_node_gets_its_lock_on_a_full_disk(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "pwrite", Mock(side_effect=OSError(errno.ENOSPC, "No space left on device")))
    lock_directory(tmp_path)
    with pytest.raises(BlockingIOError), lock_file(tmp_path / LOCK_FILE_NAME, is_blocking=False):
        pass
