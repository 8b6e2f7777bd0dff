"""A failed write of a dataset's array is never taken for a complete one."""

import errno
import subprocess
import sys

import numpy as np
import pytest

from fedmatch.datasets.prepared import write_array

WRITE_BEYOND_LIMIT = """
import pathlib, resource, sys
import numpy as np
from fedmatch.datasets.prepared import write_array

resource.setrlimit(resource.RLIMIT_FSIZE, (10_000, 10_000))
try:
    write_array(pathlib.Path(sys.argv[1]), "values", np.ones(10_000, np.int8))
except OSError as error:
    sys.exit(error.errno)
"""


def test_failed_write_of_the_last_bytes_raises(tmp_path):
    """Only as many bytes as the header has exceed the limit, and a C library would hold those in its buffer."""
    assert subprocess.run([sys.executable, "-c", WRITE_BEYOND_LIMIT, tmp_path], check=False).returncode == errno.EFBIG


@pytest.mark.parametrize("array", [np.zeros((0, 3)), np.eye(3, dtype=bool), np.arange(6, dtype="f2").reshape(2, 3).T])
def test_written_array_is_read_back(tmp_path, array):
    write_array(tmp_path, "values", array)
    np.testing.assert_array_equal(np.load(tmp_path / "values.npy"), array, strict=True)
