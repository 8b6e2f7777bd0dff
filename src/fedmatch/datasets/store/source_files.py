"""Detects that the bytes of an imported file have changed. It compares metadata and hashes, and parses nothing."""

import hashlib
import os
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec
from xxhash import xxh3_128

from fedmatch.datasets.store.manifest import SourceFile
from fedmatch.storage.files import open_descriptor
from fedmatch.storage.mount_points import find_mount_point

_FINE_RESOLUTION_NS = 20_000_000
_COARSE_RESOLUTION_NS = 2_000_000_000
_ZARR_METADATA_NAMES = ".zgroup", "zarr.json"


class SourceState(msgspec.Struct, frozen=True):
    digest: str
    is_settled: bool
    """False if a file is so recent that a further write might not change its timestamps."""

    @property
    def fingerprint(self) -> str | None:
        """The key of what is cached about the files. None matches no key."""
        return self.digest if self.is_settled else None


def select_compared_paths(paths: Iterable[Path]) -> list[Path]:
    """Return the Zarr stores among `paths`, and the regular files outside those."""
    selected: dict[Path, None] = {}
    for path in paths:
        if not any(parent in selected for parent in path.parents) and (
            path.is_file() or any((path / name).is_file() for name in _ZARR_METADATA_NAMES)
        ):
            selected[path] = None
    return list(selected)


def _list_files(path: Path) -> list[Path]:
    return sorted(filter(Path.is_file, path.rglob("*"))) if path.is_dir() else [path]


def _read_status(path: Path) -> os.stat_result:
    """A network file system answers `stat` from its attribute cache, but validates that cache at an `open`."""
    with suppress(PermissionError), open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
        return os.fstat(descriptor)
    return path.stat()


def read_state(paths: Iterable[Path], context: object = None) -> SourceState:
    """Programs can set a file's modification time but not its change time, so every write changes the state."""
    now, fields, is_settled = time.time_ns(), [context], True
    for path in paths:
        try:
            for file in _list_files(path):
                status = _read_status(file)
                fields.append((str(file), status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns))
                resolution_ns = _FINE_RESOLUTION_NS if status.st_ctime_ns % 10**9 else _COARSE_RESOLUTION_NS
                is_settled &= now - status.st_ctime_ns >= resolution_ns
        except OSError as error:  # A deleted file and an unreachable one have different states.
            fields.append(error.errno)
    return SourceState(xxh3_128(msgspec.json.encode(fields)).hexdigest(), is_settled)


def compute_content_digest(path: Path) -> str:
    digests = []
    for file_path in _list_files(path):
        with file_path.open("rb") as file:
            digests.append((str(file_path.relative_to(path)), hashlib.file_digest(file, xxh3_128).hexdigest()))
    return xxh3_128(msgspec.json.encode(digests)).hexdigest()


def describe_file(path: Path) -> SourceFile:
    fingerprint = read_state([path]).fingerprint
    return SourceFile(str(path), compute_content_digest(path), fingerprint, str(find_mount_point(path.parent)))
