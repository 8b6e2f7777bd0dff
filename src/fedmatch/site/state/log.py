"""The write-ahead log of a serving site, with group commit on both disks. See journal/site-log.md.

The entries of all requests that wait at one time form a group. Each disk gets one write and one flush for it, and the
two disks work concurrently. On a slow disk, several groups are in flight at once. Groups complete in order.
"""

import asyncio
import time
import uuid
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import NamedTuple

from prometheus_client import Summary

from fedmatch.site.state.log_segments import TIME_FORMAT, CheckpointEntry, Entry, LogSegments, encode_frame
from fedmatch.storage.files import delete_path, overwrite_ranges, sync_path, write_at_offset

_MAX_SEGMENT_BYTES = 16 << 20
_MAX_GROUPS_IN_FLIGHT = 8
_MIN_OVERLAP_SECONDS = 0.005
"""A group waits at least this long for the previous one, so a fast disk has one flush at a time."""
_GROUP_SECONDS = Summary("fedmatch_site_group_commit_seconds", "Time from the start of a group commit to its end.")


@dataclass(eq=False)
class Segment:
    name: str
    paths: list[Path]
    entries: list[Entry] = field(default_factory=list)
    """The entries that are committed."""
    checkpoint_run_ids: set[str] = field(default_factory=set)
    """The runs of which its files may have a checkpoint, committed or not."""
    byte_count: int = 0
    pending_group_count: int = 0
    create_time: float = field(default_factory=lambda: time.monotonic())
    errors: list[BaseException | None] = field(default_factory=lambda: [None, None])
    """The first error of each copy. It also fails the later groups, whose file may lack its directory entry."""


@dataclass
class _Request:
    entries: Sequence[Entry]
    needs_mirror: bool
    completion: asyncio.Future[None]
    segment_name: str = ""
    offset: int = 0
    byte_count: int = 0


class _Group(NamedTuple):
    segment: Segment
    requests: list[_Request]
    writes: list[asyncio.Future[None]]
    start_time: float


class WriteAheadLog:
    """Call it on the event loop, except for `recover_segments` and `delete_files`, which block."""

    def __init__(self, files: LogSegments, on_commit: Callable[[Sequence[Entry]], None]) -> None:
        """`on_commit` gets the entries of each request once they are durable, in the order of the log."""
        self.segments: list[Segment] = []
        """The segments that have not been deleted, oldest first."""
        self.open_segment: Segment | None = None
        """The one that the next group is appended to. Set it to None to seal it."""
        self.last_commit_time = time.monotonic()
        self._files, self._on_commit = files, on_commit
        self._executor = ThreadPoolExecutor(len(files.roots) * _MAX_GROUPS_IN_FLIGHT)
        self._requests: list[_Request] = []
        self._groups: deque[_Group] = deque()
        self._start_handle: asyncio.Handle | None = None
        self._last_group_seconds = 0.0
        self._name_time = datetime.now(UTC)

    def recover_segments(self) -> list[Entry]:
        """Return the entries of earlier processes. A killed one may have left them unflushed."""
        run_ids = self._files.list_checkpoint_run_ids()
        for name in self._files.list_names():
            self.segments.append(Segment(name, self._files.get_paths(name), self._files.read_entries(name), run_ids))
        paths = [path for segment in self.segments for path in segment.paths]
        for path in (*paths, *self._files.roots, *(root.parent for root in self._files.roots)):
            with suppress(OSError):  # It does not exist, or its disk is failing.
                sync_path(path)
        return [entry for segment in self.segments for entry in segment.entries]

    def get_flush_seconds(self) -> float:
        """Return for how long the oldest group has been in flight."""
        return time.monotonic() - self._groups[0].start_time if self._groups else 0.0

    async def commit_entries(self, entries: Sequence[Entry], *, needs_mirror: bool = True) -> None:
        """Return once `entries` are durable. After an `OSError` and a crash, a later process may still find them."""
        request = _Request(entries, needs_mirror, asyncio.get_running_loop().create_future())
        self._requests.append(request)
        if self._start_handle is None:
            self._schedule_group()
        try:
            await request.completion
        except OSError:
            await asyncio.get_running_loop().run_in_executor(self._executor, self._erase_frames, request)
            raise

    def _erase_frames(self, request: _Request) -> None:
        """One disk may have taken them, but neither a command nor the next process should use a single copy."""
        for path in self._files.get_paths(request.segment_name):
            with suppress(OSError):
                overwrite_ranges(path, [(request.offset, request.byte_count)])

    def _schedule_group(self) -> None:
        loop = asyncio.get_running_loop()
        if not self._groups:
            self._start_handle = loop.call_soon(self._start_group)
        elif len(self._groups) < _MAX_GROUPS_IN_FLIGHT:
            overlap_seconds = max(self._last_group_seconds / _MAX_GROUPS_IN_FLIGHT, _MIN_OVERLAP_SECONDS)
            delay_seconds = self._groups[-1].start_time + overlap_seconds - time.monotonic()
            self._start_handle = loop.call_later(max(delay_seconds, 0.0), self._start_group)

    def _create_segment(self) -> Segment:
        self._name_time = max(datetime.now(UTC), self._name_time + timedelta(microseconds=1))
        name = f"{self._name_time:{TIME_FORMAT}}-{uuid.uuid4().hex[:8]}"
        self.segments.append(Segment(name, self._files.get_paths(name)))
        return self.segments[-1]

    def _start_group(self) -> None:
        requests, self._requests, self._start_handle = self._requests, [], None
        if (segment := self.open_segment) is None or segment.byte_count >= _MAX_SEGMENT_BYTES:
            segment = self.open_segment = self._create_segment()
        offset, parts, loop = segment.byte_count, list[bytes](), asyncio.get_running_loop()
        for request in requests:
            frames = [part for entry in request.entries for part in encode_frame(segment.name, entry)]
            request.segment_name, request.offset = segment.name, segment.byte_count
            request.byte_count = sum(map(len, frames))
            segment.byte_count += request.byte_count
            segment.checkpoint_run_ids.update(e.run_id for e in request.entries if isinstance(e, CheckpointEntry))
            parts += frames
        data = b"".join(parts)
        writes = [loop.run_in_executor(self._executor, write_at_offset, path, data, offset) for path in segment.paths]
        segment.pending_group_count += 1
        self._groups.append(_Group(segment, requests, writes, time.monotonic()))
        for write in writes:
            write.add_done_callback(self._complete_groups)

    def _complete_groups(self, _: object) -> None:
        while self._groups and all(write.done() for write in self._groups[0].writes):
            self._complete_group(self._groups.popleft())
            if self._start_handle is not None:
                self._start_handle.cancel()
                self._start_handle = None
        if self._requests and self._start_handle is None:
            self._schedule_group()

    def _complete_group(self, group: _Group) -> None:
        segment, self.last_commit_time = group.segment, time.monotonic()
        self._last_group_seconds = self.last_commit_time - group.start_time
        _GROUP_SECONDS.observe(self._last_group_seconds)
        segment.pending_group_count -= 1
        segment.errors = [write.exception() or error for write, error in zip(group.writes, segment.errors, strict=True)]
        data_error, mirror_error = segment.errors
        if (data_error or mirror_error) and segment is self.open_segment:
            self.open_segment = None
        for request in group.requests:
            if (error := data_error or (mirror_error if request.needs_mirror else None)) is None:
                segment.entries += request.entries
                self._on_commit(request.entries)
            if not request.completion.done():
                request.completion.set_exception(error) if error else request.completion.set_result(None)

    def delete_files(self, segment: Segment) -> None:
        for path in segment.paths:
            delete_path(path)
