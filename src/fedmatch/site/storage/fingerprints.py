"""Remembers that a source had the prepared content, so that it is hashed again only after a file has changed."""

import os
import time
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.datasets.sources.base import Interpretation, SourceOptions
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, open_descriptor, write_file
from fedmatch.synthetic.sites import SyntheticSite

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


class SourceState(msgspec.Struct, frozen=True):
    digest: str
    """Of the files' metadata, and of the options, which hold the sample sheet."""
    is_settled: bool
    """False if a file is unreadable, or so recent that a further write might not change its timestamps."""

    @property
    def fingerprint(self) -> str | None:
        """The key of what is cached about the source. None matches no key."""
        return self.digest if self.is_settled else None


def _read_status(path: Path) -> os.stat_result:
    """A network file system answers `stat` from its attribute cache, but validates that cache at an `open`."""
    with suppress(PermissionError), open_descriptor(path, os.O_RDONLY | os.O_NONBLOCK) as descriptor:
        return os.fstat(descriptor)
    return path.stat()


def read_source_state(source: str | SyntheticSite, options: SourceOptions) -> SourceState:
    """Programs can set a file's modification time but not its change time, so every write changes the state."""
    now, fields, is_settled = time.time_ns(), list[object]([source, options]), True
    try:
        for path in _list_files(Path(source), options) if isinstance(source, str) else ():
            status = _read_status(path)
            fields.append((str(path), status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns))
            resolution_ns = _FINE_RESOLUTION_NS if status.st_ctime_ns % 10**9 else _COARSE_RESOLUTION_NS
            is_settled &= now - status.st_ctime_ns >= resolution_ns
    except OSError:
        is_settled = False
    return SourceState(compute_digest(msgspec.json.encode(fields)), is_settled)


def _get_path(layout: SiteLayout, digest: str) -> Path:
    return layout.column_directories[0] / digest / "verified-source"


def _compute_key(state: SourceState, interpretation: Interpretation | None) -> bytes:
    return compute_digest(msgspec.json.encode([state.digest, interpretation])).encode()


def is_verified(layout: SiteLayout, digest: str, state: SourceState, interpretation: Interpretation | None) -> bool:
    with suppress(OSError):
        return state.is_settled and _get_path(layout, digest).read_bytes() == _compute_key(state, interpretation)
    return False


def mark_verified(layout: SiteLayout, digest: str, state: SourceState, interpretation: Interpretation | None) -> None:
    """`state` was read before the source was found to have the content of the dataset `digest`."""
    if not state.is_settled:
        return
    with suppress(OSError):  # A read-only or full disk costs only another verification.
        create_directory(_get_path(layout, digest).parent)
        write_file(_get_path(layout, digest), _compute_key(state, interpretation))
