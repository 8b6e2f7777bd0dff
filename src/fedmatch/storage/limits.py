"""Refuses work at its start if this machine lacks the memory or the disk space for it."""

import math
import resource
import shutil
from collections import Counter
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from fedmatch.errors import UnavailableError

_CGROUP_LIMIT_PATHS = Path("/sys/fs/cgroup/memory.max"), Path("/sys/fs/cgroup/memory/memory.limit_in_bytes")
"""The limit of a container, in cgroup versions 2 and 1."""


def format_size(byte_count: float) -> str:
    return f"{byte_count / 1e9:.1f} GB" if byte_count >= 1e9 else f"{math.ceil(byte_count / 1e6)} MB"


def read_memory_limit() -> int:
    """Return the bytes that this process may use: the lowest of the machine's, the container's and its own limits."""
    limits = [psutil.virtual_memory().total]
    limits += (resource.getrlimit(kind)[0] for kind in (resource.RLIMIT_DATA, resource.RLIMIT_AS))
    for path in _CGROUP_LIMIT_PATHS:
        with suppress(OSError, ValueError):  # It is absent, or says "max".
            limits.append(int(path.read_text()))
    return min(limit for limit in limits if limit != resource.RLIM_INFINITY)


def check_memory(byte_count: int, subject: str) -> None:
    """Raise `UnavailableError` if `subject`, such as "exporting 5,000 cells", cannot have `byte_count` bytes."""
    if byte_count > (limit := read_memory_limit()):
        raise UnavailableError(
            f"{subject} needs about {format_size(byte_count)} of memory, but this process may use {format_size(limit)}"
        )


def describe_memory_error(error: MemoryError) -> str:
    cause = f" ({error})" if str(error) else ""
    return f"the command ran out of memory{cause}; this process may use {format_size(read_memory_limit())}"


@contextmanager
def explain_memory_error() -> Iterator[None]:
    """Raise `UnavailableError` with the limit in place of a `MemoryError`."""
    try:
        yield
    except MemoryError as error:
        raise UnavailableError(describe_memory_error(error)) from error


def check_disk_space(byte_counts: Mapping[Path, int], subject: str) -> None:
    """Raise `UnavailableError` unless each file system has room for the `byte_counts` of all its directories."""
    totals, directories = Counter[int](), dict[int, Path]()
    for path, byte_count in byte_counts.items():
        directory = next(filter(Path.exists, (path, *path.absolute().parents)))
        totals[device := directory.stat().st_dev] += byte_count
        directories.setdefault(device, directory)
    for device, directory in directories.items():
        if totals[device] > (free_bytes := shutil.disk_usage(directory).free):
            raise UnavailableError(
                f"{subject} needs about {format_size(totals[device])} on the disk of {directory}, which has "
                f"{format_size(free_bytes)} free; free some space and repeat it"
            )
