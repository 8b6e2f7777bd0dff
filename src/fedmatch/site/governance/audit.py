"""The audit log: one JSON line for everything that leaves the site, durable in two places before it is sent.

It also has an entry for each removal and withdrawal.
"""

import os
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, BinaryIO, Literal

import msgspec

from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, sync_path, write_file

_MAX_SEGMENT_BYTES = 16 << 20
_TIME_FORMAT = "%Y%m%dT%H%M%S%f"
_ERASURE_KINDS = ("run-removal", "dataset-removal", "withdrawal")


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    kind: str
    """What left: `catalog`, `scores`, `summary`, `labels` or `genes`; or one of `_ERASURE_KINDS`."""
    server: str
    """The server that received it. Like `recipient`, it is empty for an erasure."""
    recipient: str
    """Where it is bound for: a partner site, `shards` or `researchers`."""
    run_id: str | None = None
    researcher: str | None = None
    """For the removal of a run, None means that the steward removed it."""
    round_index: int | None = None
    step_index: int | None = None
    content: dict[str, str]
    """The type and shape of each array, the digest of each published dataset, or the name of each erased digest."""
    names: tuple[str, ...] = ()
    """The genes of a release, its annotation column followed by the labels that left, or a withdrawal's runs."""
    byte_count: int
    digest: str
    format_version: Literal[1] = 1

    @property
    def is_erasure(self) -> bool:
        return self.kind in _ERASURE_KINDS

    def has_run(self, run_id: str) -> bool:
        return run_id == self.run_id or (self.kind == "withdrawal" and run_id in self.names)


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
    """Appends to a new segment after each start and each failed write, so no entry continues a torn line."""

    def __init__(self, layout: SiteLayout) -> None:
        self._layout = layout
        self._lock = threading.Lock()
        self._segment_paths: list[Path] = []
        self._segment_bytes = 0
        self._flush_executor = ThreadPoolExecutor()

    def restore_segments(self) -> None:
        """Copy to each directory what only the other one holds."""
        for paths in _list_segments(self._layout):
            if len({path.stat().st_size if path.exists() else 0 for path in paths}) > 1:
                content = b"".join(line + b"\n" for line in _read_lines(paths))
                for path in paths:
                    create_directory(path.parent)
                    write_file(path, content)

    def append_entry(self, entry: AuditEntry) -> None:
        """Return once both copies are durable. The flushes of both, and those of other threads' entries, overlap."""
        with ExitStack() as stack:
            data_file, mirror_file = self._write_line(msgspec.json.encode(entry) + b"\n", stack)
            mirror_flush = self._flush_executor.submit(os.fdatasync, mirror_file.fileno())
            stack.callback(wait, [mirror_flush])
            try:
                os.fdatasync(data_file.fileno())
                mirror_flush.result()
            except OSError:
                with self._lock:
                    self._segment_paths = []
                raise

    def _write_line(self, line: bytes, stack: ExitStack) -> list[BinaryIO]:
        """Append `line` to both copies, and return the files, which `stack` closes."""
        with self._lock:
            paths, self._segment_paths = self._segment_paths, []
            if not paths or self._segment_bytes > _MAX_SEGMENT_BYTES:
                paths, self._segment_bytes = self._create_segment(), 0
            files: list[BinaryIO] = [stack.enter_context(path.open("ab")) for path in paths]
            for file in files:
                file.write(line)
                file.flush()
            self._segment_paths = paths
            self._segment_bytes += len(line)
        return files

    def _create_segment(self) -> list[Path]:
        name = f"{datetime.now(UTC):{_TIME_FORMAT}}-{uuid.uuid4().hex[:8]}.jsonl"
        paths = [directory / name for directory in _get_directories(self._layout)]
        for path in paths:
            create_directory(path.parent)
            path.touch(mode=0o600)
            sync_path(path.parent)
        return paths


def list_audited_erasures(layout: SiteLayout) -> set[str]:
    """Return the `tombstone_id` of each entry that `write_erasure_entry` has stored in both directories."""
    data, mirror = (
        {path.stem.rpartition("-")[2] for path in root.glob("*.jsonl")} for root in _get_directories(layout)
    )
    return data & mirror


def write_erasure_entry(
    layout: SiteLayout,
    kind: str,
    tombstone_id: str,
    time: datetime,
    dataset_names: Mapping[str, str],
    **fields: Any,
) -> None:
    """Audit an erasure in a segment that is named after `tombstone_id`, so that a repetition adds no second entry."""
    directories, suffix = _get_directories(layout), f"-{tombstone_id}.jsonl"
    if path := next((path for directory in directories for path in directory.glob(f"*{suffix}")), None):
        name, line = path.name, path.read_bytes()
    else:
        fields |= {"server": "", "recipient": "", "content": dict(dataset_names), "byte_count": 0}
        entry = AuditEntry(time=time, kind=kind, digest=tombstone_id, **fields)
        name, line = f"{datetime.now(UTC):{_TIME_FORMAT}}{suffix}", msgspec.json.encode(entry) + b"\n"
    for directory in directories:
        create_directory(directory)
        write_file(directory / name, line)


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
