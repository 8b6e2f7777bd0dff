"""The files of the audit log. Each line of a segment is a JSON object whose last field is the CRC-32 of the rest.

A segment is written at once: for an erasure, or from the lines in one segment of the write-ahead log.
"""

from collections.abc import Container, Iterator
from pathlib import Path

import msgspec

from fedmatch.checksums import append_checksum, has_invalid_checksum, has_valid_checksum
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import FileStatus, MirroredStore, create_store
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
    """Return the lines, with the corrupt ones as they are, or None if all are corrupt.

    Releases up to 0.4.0 appended to a segment, so its last line may be torn. What that line describes was never sent.
    """
    *lines, tail = path.read_bytes().split(b"\n")
    is_torn = not path.name.endswith(LOG_SUFFIX) and tail[:1] in b"{\0" and not _verify_line(tail[:-1])
    if tail and (_verify_line(tail) or not is_torn):
        lines.append(tail)
    verified = tuple(dict.fromkeys(_verify_line(line) or line for line in lines))
    return verified if _select_intact_lines(verified) or (is_torn and not lines) else None


def _select_intact_lines(lines: Lines) -> Lines:
    return tuple(filter(has_valid_checksum, lines))


def _encode_lines(lines: Lines) -> tuple[bytes, ...]:
    return tuple(line + b"\n" for line in lines)


def _merge_lines(first: Lines, last: Lines) -> Lines:
    """Return the union, in the order of the more complete copy. It keeps corrupt lines that may be further entries."""

    def count_bytes(lines: Lines) -> int:
        """The result is one too high for a copy whose last line break is damaged."""
        return sum(map(len, _encode_lines(lines)))

    copies = sorted((first, last), key=lambda lines: -len(_select_intact_lines(lines)))
    union = _select_intact_lines(tuple(dict.fromkeys(copies[0] + copies[1])))
    if (union and union in copies) or count_bytes(union) + 1 >= max(map(count_bytes, copies)):
        return union
    return tuple(dict.fromkeys(copies[0] + copies[1]))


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
            yield name, _select_intact_lines(_merge_lines(store.read_file(name) or (), logged_lines.get(name, ())))


def has_lost_lines(status: FileStatus[Lines]) -> bool:
    return status.is_lost or not all(map(has_valid_checksum, status.content or ()))


def list_incomplete_segments(layout: SiteLayout) -> list[Path]:
    """Return the first copy of each segment with an entry that no copy has intact."""
    store = create_audit_store(layout)
    return [store.get_paths(name)[0] for name in store.list_names() if has_lost_lines(store.verify_file(name))]
