"""The audit log: one JSON line for everything that leaves the site, durable in two places before it is sent.

It also has an entry for each removal and withdrawal.
"""

import errno
import os
import threading
import uuid
from collections.abc import Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Literal

import msgspec

from fedmatch.errors import NotFoundError
from fedmatch.protocol.prefixes import expand_run_id
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.records import list_site_run_ids
from fedmatch.site.storage.segments import create_audit_store, encode_line
from fedmatch.storage.files import create_directory, inherit_owner, sync_path

_MAX_SEGMENT_BYTES = 16 << 20
_TIME_FORMAT = "%Y%m%dT%H%M%S%f"
_ERASURE_KINDS = ("run-removal", "dataset-removal", "withdrawal")


class AuditEntry(msgspec.Struct, frozen=True, kw_only=True):
    time: datetime = msgspec.field(default_factory=lambda: datetime.now(UTC))
    kind: str
    """What left: `catalog`, `scores`, `summary`, `labels`, `genes`, `alignment` or `populations`; or an erasure."""
    server: str
    """The server that received it. Like `recipient`, it is empty for an erasure."""
    recipient: str
    """Where it is bound for: a partner site, `shards`, `researchers`, or the researcher of `populations`."""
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


class AuditLog:
    """Appends to a new segment after each start and each failed write, so no entry continues a torn line."""

    def __init__(self, layout: SiteLayout) -> None:
        self._store = create_audit_store(layout)
        self._lock = threading.Lock()
        self._segment_paths: list[Path] = []
        self._segment_bytes = 0
        self._flush_executor = ThreadPoolExecutor()

    def append_entry(self, entry: AuditEntry) -> None:
        """Return once both copies are durable. The flushes of both, and those of other threads' entries, overlap."""
        try:
            with ExitStack() as stack:
                data_descriptor, mirror_descriptor = self._write_line(encode_line(entry) + b"\n", stack)
                mirror_flush = self._flush_executor.submit(os.fdatasync, mirror_descriptor)
                stack.callback(mirror_flush.result)
                os.fdatasync(data_descriptor)
        except OSError:
            with self._lock:
                self._segment_paths = []
            raise

    def _write_line(self, line: bytes, stack: ExitStack) -> list[int]:
        """Append `line` to both copies, and return their file descriptors, which `stack` closes."""
        with self._store.exclude_repairs():
            while True:
                # Each system call may wait for the GIL, so the files are opened without holding the lock.
                descriptors, paths = [], self._get_segment_paths()
                for path in paths:
                    descriptors.append(os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600))
                    stack.callback(os.close, descriptors[-1])
                with self._lock:
                    if paths is self._segment_paths:
                        self._segment_paths = []
                        if any(os.write(descriptor, line) < len(line) for descriptor in descriptors):
                            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
                        self._segment_paths = paths
                        self._segment_bytes += len(line)
                        return descriptors

    def _get_segment_paths(self) -> list[Path]:
        with self._lock:
            if not self._segment_paths or self._segment_bytes > _MAX_SEGMENT_BYTES:
                self._segment_paths, self._segment_bytes = self._create_segment(), 0
            return self._segment_paths

    def _create_segment(self) -> list[Path]:
        name = f"{datetime.now(UTC):{_TIME_FORMAT}}-{uuid.uuid4().hex[:8]}.jsonl"
        paths = self._store.get_paths(name)
        for path in paths:
            create_directory(path.parent)
            path.touch(mode=0o600)
            inherit_owner(path)
            sync_path(path.parent)
        return paths


def list_audited_erasures(layout: SiteLayout) -> set[str]:
    """Return the `tombstone_id` of each entry that `write_erasure_entry` has stored in both directories."""
    data, mirror = (
        {path.stem.rpartition("-")[2] for path in root.glob("*.jsonl")} for root in create_audit_store(layout).roots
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
    store, suffix = create_audit_store(layout), f"-{tombstone_id}.jsonl"
    name = next(iter(store.list_names(f"*{suffix}")), f"{datetime.now(UTC):{_TIME_FORMAT}}{suffix}")
    fields |= {"server": "", "recipient": "", "content": dict(dataset_names), "byte_count": 0}
    entry = AuditEntry(time=time, kind=kind, digest=tombstone_id, **fields)
    store.write_file(name, store.read_file(name) or (encode_line(entry),))


def read_audit_entries(layout: SiteLayout) -> Iterator[AuditEntry]:
    """Yield every entry of either copy. A line torn by a crash is skipped: what it describes was never sent."""
    store = create_audit_store(layout)
    for name in store.list_names():
        for line in store.read_file(name) or ():
            try:
                yield msgspec.json.decode(line, type=AuditEntry)
            except msgspec.DecodeError:
                continue


def expand_audited_run_id(layout: SiteLayout, prefix: str) -> str:
    """Return the run that `prefix` names. The audit log outlives a removed run, and even a lost record."""
    run_ids = {*list_site_run_ids(layout)}
    if not any(run_id.startswith(prefix) for run_id in run_ids):
        run_ids = {entry.run_id for entry in read_audit_entries(layout) if entry.run_id}
    if (run_id := expand_run_id(prefix, lambda: run_ids)) not in run_ids:
        raise NotFoundError(f"run {run_id} is unknown at this site; `fedmatch site audit` lists the audited runs")
    return run_id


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
