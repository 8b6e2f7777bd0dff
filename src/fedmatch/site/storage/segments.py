"""The files of the audit log. Each line of a segment is a JSON object whose last field is the CRC-32 of the rest.

A segment is written at once: for an erasure, or from the lines in one segment of the write-ahead log.
"""

from collections.abc import Container, Iterator
from pathlib import Path

import msgspec

from fedmatch.checksums import append_checksum, has_invalid_checksum, has_valid_checksum
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import MirroredStore, create_store
from fedmatch.site.state.log_segments import AuditLineEntry, LogSegments
from fedmatch.site.storage.layout import SiteLayout

Lines = tuple[bytes, ...]
LOG_SUFFIX = ".log.jsonl"
"""Follows the name of the segment of the write-ahead log."""


def encode_line(entry: msgspec.Struct) -> bytes:
    """Return the line of `entry`, without a line break."""
    return append_checksum(msgspec.json.encode(entry))


def _verify_line(line: bytes) -> bytes | None:
    """Return None for a corrupt line. One of release 0.1.0 or 0.2.0 gets the checksum that the migration stores."""
    if has_valid_checksum(line):
        return line
    if has_invalid_checksum(line):
        return None
    try:
        return append_checksum(line) if msgspec.json.decode(line, type=dict[str, object]) else None
    except (msgspec.DecodeError, UnicodeDecodeError):
        return None


def _read_lines(path: Path) -> Lines | None:
    """Return the intact lines, or None if there are none and the content is not a first line torn by a crash."""
    content = path.read_bytes()
    lines = tuple(dict.fromkeys(filter(None, map(_verify_line, content.splitlines()))))
    is_torn = b"\n" not in content and content[:1] in b"{\0"
    return lines if lines or is_torn else None


def _encode_lines(lines: Lines) -> tuple[bytes, ...]:
    return tuple(line + b"\n" for line in lines)


def _merge_lines(first: Lines, last: Lines) -> Lines:
    """Return the union, in the order of the more complete copy."""
    return tuple(dict.fromkeys(first + last if len(first) >= len(last) else last + first))


def create_audit_store(layout: SiteLayout) -> MirroredStore[Lines]:
    return create_store(layout, kinds.AUDIT, _read_lines, encode_copy=_encode_lines, merge_copies=_merge_lines)


def write_logged_lines(store: MirroredStore[Lines], log_segment_name: str, lines: Lines) -> None:
    """A restored backup can have an earlier state of the log's segment, so the stored lines are kept."""
    name = log_segment_name + LOG_SUFFIX
    store.write_file(name, _merge_lines(store.read_file(name) or (), lines))


def read_audit_segments(layout: SiteLayout, names: Container[str] | None = None) -> Iterator[tuple[str, Lines]]:
    """Yield the name and the intact lines of each segment, or of `names`, with those still in the log."""
    log, store = LogSegments(layout), create_audit_store(layout)
    logged_lines = {
        name + LOG_SUFFIX: tuple(entry.line for entry in entries)
        for name in log.list_names()
        if (entries := log.read_entries(name, AuditLineEntry))
    }
    for name in sorted({*store.list_names(), *logged_lines}):
        if names is None or name in names:
            yield name, _merge_lines(store.read_file(name) or (), logged_lines.get(name, ()))
