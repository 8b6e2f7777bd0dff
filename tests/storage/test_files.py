import fcntl
import os
import threading

import pytest

from fedmatch.errors import InputError
from fedmatch.storage import files


def test_directory_lock_waits_for_an_exiting_holder_but_not_for_a_serving_one(tmp_path, monkeypatch):
    descriptor = os.open(tmp_path / files.LOCK_FILE_NAME, os.O_WRONLY | os.O_CREAT)
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    threading.Timer(0.3, os.close, [descriptor]).start()
    files.lock_directory(tmp_path)
    monkeypatch.setattr(files, "_LOCK_TIMEOUT_SECONDS", 0.1)
    with pytest.raises(InputError, match="already serving"):
        files.lock_directory(tmp_path)
