"""The audit log: one JSON line for everything that leaves the site, durable in two places before it is sent."""

import os
import threading
import uuid
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, sync_path, write_file

_MAX_SEGMENT_BYTES = 16 << 20


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    kind: str
    """What left: `catalog`, `scores`, `summary`, `labels` or `genes`."""
    server: str
    """The server that received it."""
    recipient: str
    """Where it is bound for: a partner site, `shards` or `researchers`."""
    run_id: str | None = None
    researcher: str | None = None
    round_index: int | None = None
    step_index: int | None = None
    content: dict[str, str]
    """The data type and shape of each array, or the digest of each published dataset."""
    names: tuple[str, ...] = ()
    """The genes of a release, or its annotation column followed by the labels that left."""
    byte_count: int
    digest: str
    format_version: Literal[1] = 1


def _get_directories(layout: SiteLayout) -> tuple[Path, Path]:
    return layout.data_directory / "audit", layout.mirror_directory / "audit"


def _list_segments(layout: SiteLayout) -> Iterator[list[Path]]:
    """Yield the paths of both copies of each segment, oldest first. One of the two may not exist."""
    directories = _get_directories(layout)
    for name in sorted({path.name for directory in directories for path in directory.glob("*.jsonl")}):
        yield [directory / name for directory in directories]


def _read_lines(paths: list[Path]) -> list[bytes]:
    """Return the distinct lines of the copies of a segment, in order."""
    return list(dict.fromkeys(line for path in paths if path.exists() for line in path.read_bytes().splitlines()))


class AuditLog:
    """Appends to a new segment after each start and each failed write, so a torn line is always a segment's last."""

    def __init__(self, layout: SiteLayout) -> None:
        self._layout = layout
        self._lock = threading.Lock()
        self._segment_paths: list[Path] = []
        self._segment_bytes = 0

    def restore_segments(self) -> None:
        """Copy to each directory what only the other one holds."""
        for paths in _list_segments(self._layout):
            if len({path.stat().st_size if path.exists() else 0 for path in paths}) > 1:
                content = b"".join(line + b"\n" for line in _read_lines(paths))
                for path in paths:
                    create_directory(path.parent)
                    write_file(path, content)

    def append_entry(self, entry: AuditEntry) -> None:
        line = msgspec.json.encode(entry) + b"\n"
        with self._lock:
            paths, self._segment_paths = self._segment_paths, []
            if not paths or self._segment_bytes > _MAX_SEGMENT_BYTES:
                paths, self._segment_bytes = self._create_segment(), 0
            for path in paths:
                with path.open("ab") as file:
                    file.write(line)
                    file.flush()
                    os.fdatasync(file.fileno())
            self._segment_paths = paths
            self._segment_bytes += len(line)

    def _create_segment(self) -> list[Path]:
        name = f"{datetime.now(UTC):%Y%m%dT%H%M%S%f}-{uuid.uuid4().hex[:8]}.jsonl"
        paths = [directory / name for directory in _get_directories(self._layout)]
        for path in paths:
            create_directory(path.parent)
            path.touch(mode=0o600)
            sync_path(path.parent)
        return paths


def read_audit_entries(layout: SiteLayout) -> Iterator[AuditEntry]:
    """Yield every entry of either copy. A line torn by a crash is skipped: what it describes was never sent."""
    for paths in _list_segments(layout):
        for line in _read_lines(paths):
            try:
                yield msgspec.json.decode(line, type=AuditEntry)
            except msgspec.DecodeError:
                continue


class AuditSummary(msgspec.Struct):
    """Everything of one kind that left for one run and recipient."""

    run_id: str | None
    researcher: str | None
    kind: str
    recipient: str
    first_time: datetime
    last_time: datetime
    message_count: int = 0
    byte_count: int = 0
    names: tuple[str, ...] = ()


def summarize_entries(entries: Iterable[AuditEntry]) -> list[AuditSummary]:
    """Return the totals of `entries`, grouped by run in the order of each run's first entry."""
    runs: dict[str | None, dict[tuple[str, str], AuditSummary]] = {}
    for entry in entries:
        summary = runs.setdefault(entry.run_id, {}).setdefault(
            (entry.kind, entry.recipient),
            AuditSummary(entry.run_id, entry.researcher, entry.kind, entry.recipient, entry.time, entry.time),
        )
        summary.last_time = entry.time
        summary.message_count += 1
        summary.byte_count += entry.byte_count
        if names := tuple(entry.content) if entry.kind == "catalog" else entry.names:
            summary.names = tuple(dict.fromkeys(summary.names + names))
    return [summary for summaries in runs.values() for summary in summaries.values()]
