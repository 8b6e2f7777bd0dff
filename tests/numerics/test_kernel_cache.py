import os
import subprocess
import sys

import pytest

DEPENDENCY = """
from typing import NamedTuple

from fedmatch.numerics.kernels import compile_inlined

OFFSET = 1
SCALE = 1
UNRELATED = 1


class Pair(NamedTuple):
    first: int; second: int


@compile_inlined
def add_offset(value):
    return value + OFFSET
"""
KERNEL = """
from fedmatch.numerics.kernels import compile_kernel
from package import dependency
from package.dependency import Pair, add_offset


@compile_kernel
def compute_value(pair):
    return add_offset(pair.first) * dependency.SCALE


print(compute_value(Pair(first=10, second=20)), sum(compute_value.stats.cache_hits.values()))
"""


@pytest.fixture
def package(tmp_path):
    (tmp_path / "package").mkdir()
    (tmp_path / "package/dependency.py").write_text(DEPENDENCY)
    (tmp_path / "package/kernel.py").write_text(KERNEL)
    return tmp_path / "package"


def run_kernel(package, prologue="", **variables):
    """Return the kernel's result in a new process, and whether it came from the cache."""
    environment = {name: value for name, value in os.environ.items() if name != "NUMBA_CACHE_DIR"} | variables
    command = [sys.executable, "-B", "-c", f"{prologue}\nimport package.kernel"]
    value, hit_count = subprocess.check_output(command, cwd=package.parent, env=environment).split()
    return int(value), hit_count == b"1"


def test_kernel_is_recompiled_exactly_when_a_dependency_in_another_file_changes(package):
    assert run_kernel(package) == (11, False)
    path = package / "dependency.py"
    for old, new, expected in [
        ("UNRELATED = 1", "# A comment.\nUNRELATED = 2", (11, True)),
        ("value + OFFSET", "value - OFFSET", (9, False)),
        ("OFFSET = 1", "OFFSET = 2", (8, False)),
        ("SCALE = 1", "SCALE = 3", (24, False)),
        ("first: int; second: int", "second: int; first: int", (24, False)),
    ]:
        path.write_text(path.read_text().replace(old, new))
        assert run_kernel(package) == expected, new


def test_full_disk_and_damaged_cache_file_cost_only_a_compilation(package):
    assert run_kernel(package, "import resource; resource.setrlimit(resource.RLIMIT_FSIZE, (99, 99))") == (11, False)
    assert [path.stat().st_size for path in (package / "__pycache__").iterdir()] == [99]
    assert run_kernel(package) == (11, False)


def test_kernel_runs_without_any_writable_cache_directory(package):
    # A file in place of each directory also stops root, whom permissions do not.
    (blocked_path := package / "__pycache__").touch()
    assert run_kernel(package, HOME=str(blocked_path), XDG_CACHE_HOME=str(blocked_path)) == (11, False)
