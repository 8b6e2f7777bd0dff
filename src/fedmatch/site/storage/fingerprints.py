"""Remembers that a source had the prepared content, so that it is hashed again only after a file has changed."""

import time
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.datasets.sources.base import SourceOptions
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, write_file

_FINE_RESOLUTION_NS = 20_000_000
_COARSE_RESOLUTION_NS = 2_000_000_000


def _list_files(path: Path, options: SourceOptions) -> list[Path]:
    files: list[Path] = []
    for sample in [path / sample.path for sample in options.samples] or [path]:
        if sample.is_dir():
            files += sorted(sample.rglob("*"))
        else:  # A Matrix Market file has its feature and cell names in the files next to it.
            files += (
                sorted(filter(Path.is_file, sample.parent.iterdir())) if ".mtx" in sample.name.lower() else [sample]
            )
    return files


def compute_fingerprint(path: Path, options: SourceOptions) -> str | None:
    """Return a digest of the source's file metadata that every later write changes, or None if there is none yet.

    Programs can set the modification time but not the change time. A write within the resolution of the last one's
    timestamp would go unnoticed, so a file that recent has no fingerprint.
    """
    now = time.time_ns()
    try:
        statuses = [(str(file), file.stat()) for file in _list_files(path, options)]
    except OSError:
        return None
    for _, status in statuses:
        if now - status.st_ctime_ns < (_FINE_RESOLUTION_NS if status.st_ctime_ns % 10**9 else _COARSE_RESOLUTION_NS):
            return None
    fields = [
        (name, status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns) for name, status in statuses
    ]
    return compute_digest(msgspec.json.encode(fields))


def _get_path(layout: SiteLayout, digest: str) -> Path:
    return layout.column_directories[0] / digest / "verified-source"


def is_verified(layout: SiteLayout, digest: str, fingerprint: str | None) -> bool:
    path = _get_path(layout, digest)
    return fingerprint is not None and path.exists() and path.read_bytes() == fingerprint.encode()


def mark_verified(layout: SiteLayout, digest: str, fingerprint: str | None) -> None:
    """`fingerprint` was computed before the source was found to have the content of the dataset `digest`."""
    if fingerprint is None:
        return
    with suppress(OSError):  # A read-only or full disk costs only another verification.
        create_directory(_get_path(layout, digest).parent)
        write_file(_get_path(layout, digest), fingerprint.encode())
