"""The files of the write-ahead log, as every process reads them. Only `fedmatch.site.state.log` appends.

A segment has one copy in the data directory and one in the mirror, with the same frames at the same offsets. Its
content is the union of the intact frames of both, so neither a torn write nor one damaged copy hides another frame.
The serving site deletes a segment once the other stores have its entries: read the log before those stores.
"""

import struct
import zlib
from collections.abc import Collection, Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple, TypeVar

import msgspec

from fedmatch.errors import InputError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.records import RUN_ID_LENGTH, RunRecord, merge_records
from fedmatch.site.state import kinds
from fedmatch.site.state.kinds import Directories
from fedmatch.storage.files import overwrite_ranges

FORMAT_VERSION = 1
TIME_FORMAT = "%Y%m%dT%H%M%S%f"
"""Starts the name of each segment, also of the audit log."""
_SUFFIX = ".wal"
_MAGIC = b"FDML"
_FIELDS = struct.Struct(f"<4sBB{RUN_ID_LENGTH}sII")
"""The magic number, the format version, the index in `_ENTRY_TYPES`, the run id, and the body's length and CRC-32."""
_HEADER_BYTES = _FIELDS.size + 4


class RecordEntry(msgspec.Struct, frozen=True, array_like=True):
    run_id: str
    record: RunRecord
    """The whole record, so that no entry depends on another."""


class CheckpointEntry(msgspec.Struct, frozen=True, array_like=True):
    run_id: str
    checkpoint: Checkpoint


class AdmissionEntry(msgspec.Struct, frozen=True, array_like=True):
    """The run has passed the checks that apply only to a new one."""

    run_id: str


class AuditLineEntry(msgspec.Struct, frozen=True, array_like=True):
    run_id: str
    """Empty if the message belongs to no run."""
    line: bytes


Entry = RecordEntry | CheckpointEntry | AdmissionEntry | AuditLineEntry
_ENTRY_TYPES: tuple[type[Entry], ...] = RecordEntry, CheckpointEntry, AdmissionEntry, AuditLineEntry
_Entry = TypeVar("_Entry", bound=Entry)


class Frame(NamedTuple):
    """A frame with an intact header."""

    entry_type: type[Entry]
    run_id: str
    body_offset: int
    body: memoryview
    """Shorter than it was written if the copy is truncated."""
    checksum: int

    def decode_entry(self) -> Entry | None:
        """Return None if the body is torn, damaged or erased."""
        is_intact = zlib.crc32(self.body) == self.checksum
        return msgspec.msgpack.decode(self.body, type=self.entry_type) if is_intact else None


def _compute_header_checksum(segment_name: str, fields: bytes) -> bytes:
    """The name is random, so bytes inside a body or from a deleted segment never pass for a header."""
    return zlib.crc32(fields, zlib.crc32(segment_name.encode())).to_bytes(4, "little")


def encode_frame(segment_name: str, entry: Entry) -> tuple[bytes, bytes]:
    """Return the header and the body."""
    body, type_index = msgspec.msgpack.encode(entry), _ENTRY_TYPES.index(type(entry))
    fields = _FIELDS.pack(_MAGIC, FORMAT_VERSION, type_index, entry.run_id.encode(), len(body), zlib.crc32(body))
    return fields + _compute_header_checksum(segment_name, fields), body


def iterate_frames(segment_name: str, data: bytes) -> Iterator[Frame]:
    offset = 0
    while 0 <= (offset := data.find(_MAGIC, offset)) <= len(data) - _HEADER_BYTES:
        fields, start = data[offset : offset + _FIELDS.size], offset + _HEADER_BYTES
        if data[offset + _FIELDS.size : start] != _compute_header_checksum(segment_name, fields):
            offset += 1
            continue
        _, format_version, type_index, run_id, length, checksum = _FIELDS.unpack(fields)
        if format_version > FORMAT_VERSION:
            raise InputError(
                f"the log segment {segment_name} has format version {format_version}, but this release reads up to "
                f"{FORMAT_VERSION}; install the release that wrote it"
            )
        offset = start + length
        body = memoryview(data)[start:offset]
        yield Frame(_ENTRY_TYPES[type_index], run_id.rstrip(b"\0").decode(), start, body, checksum)


def merge_entries(entries: Iterable[Entry]) -> dict[str, RunRecord]:
    """Of two outcomes of one stage, the later entry wins: the site has written it because the earlier write failed."""
    records: dict[str, RunRecord] = {}
    for entry in entries:
        if isinstance(entry, RecordEntry):
            records[entry.run_id] = merge_records(entry.record, records.get(entry.run_id, entry.record))
    return records


class LogSegments:
    def __init__(self, layout: Directories) -> None:
        self.roots = kinds.LOG.get_roots(layout)

    def get_paths(self, name: str) -> list[Path]:
        return [root / f"{name}{_SUFFIX}" for root in self.roots]

    def list_names(self) -> list[str]:
        """Return the segments, oldest first. An unreadable mirror counts as empty."""
        paths = list(self.roots[0].glob(kinds.LOG.pattern))
        with suppress(OSError):
            paths += self.roots[1].glob(kinds.LOG.pattern)
        return sorted({path.name.removesuffix(_SUFFIX) for path in paths})

    def _read_frames(self, name: str) -> list[Frame]:
        """Return the frames of both copies. A read error is raised unless the other copy is readable."""
        copies, errors = [], []
        for path in self.get_paths(name):
            try:
                copies.append(path.read_bytes())
            except FileNotFoundError:
                continue
            except OSError as error:
                errors.append(error)
        if errors and not copies:
            raise errors[0]
        is_identical = len(copies) > 1 and copies[0] == copies[1]
        return [frame for data in copies[is_identical:] for frame in iterate_frames(name, data)]

    def read_entries(
        self, name: str, entry_type: type[_Entry] | None = None, run_id: str | None = None
    ) -> list[_Entry]:
        """Return the segment's intact entries in the order of their writes: all, or those of one type and run."""
        entries = {}
        for frame in self._read_frames(name):
            is_selected = entry_type in (None, frame.entry_type) and run_id in (None, frame.run_id)
            if is_selected and frame.body_offset not in entries and (entry := frame.decode_entry()):
                entries[frame.body_offset] = entry
        return [entries[offset] for offset in sorted(entries)]  # type: ignore[misc]

    def read_records(self, run_id: str | None = None) -> dict[str, RunRecord]:
        """Return the logged record of every run, or of one."""
        return merge_entries(
            entry for name in self.list_names() for entry in self.read_entries(name, RecordEntry, run_id)
        )

    def _list_checkpoint_frames(self, name: str) -> list[Frame]:
        """Return those that have not been erased. A torn or damaged one still holds a part of its checkpoint."""
        frames = (frame for frame in self._read_frames(name) if frame.entry_type is CheckpointEntry)
        return [frame for frame in frames if frame.body.tobytes() != bytes(len(frame.body))]

    def list_checkpoint_run_ids(self) -> set[str]:
        return {frame.run_id for name in self.list_names() for frame in self._list_checkpoint_frames(name)}

    def erase_checkpoints(self, run_ids: Collection[str]) -> None:
        """Durably overwrite the runs' checkpoints with zeros. This needs no free space, and no lock against appends."""
        for name in self.list_names():
            frames = [frame for frame in self._list_checkpoint_frames(name) if frame.run_id in run_ids]
            ranges = {(frame.body_offset, len(frame.body)) for frame in frames}
            for path in self.get_paths(name) if ranges else ():
                with suppress(FileNotFoundError):
                    overwrite_ranges(path, sorted(ranges))
