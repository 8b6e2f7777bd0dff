"""The log on real files: its groups, failed writes, damaged copies and erasures."""

import asyncio
import errno
import os
import threading
from pathlib import Path

import pytest

from fedmatch.errors import InputError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.site.state import log as log_module
from fedmatch.site.state import log_segments
from fedmatch.site.state.log import WriteAheadLog
from fedmatch.site.state.log_segments import AuditLineEntry, CheckpointEntry, LogSegments
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.transport.config import NodeConfig

RUN_IDS = "a" * 24, "b" * 24
LINES = [AuditLineEntry("", b"line %d" % index) for index in range(3)]
CHECKPOINTS = [
    CheckpointEntry(run_id, Checkpoint(0, "0" * 64, False, b"state of " + run_id.encode())) for run_id in RUN_IDS
]
TIMEOUT_SECONDS = 60


@pytest.fixture
def files(tmp_path):
    return LogSegments(SiteLayout(tmp_path, NodeConfig(mirror_directory="mirror")))


def write_segment(files, entries):
    """Return the segment's name."""
    asyncio.run(WriteAheadLog(files, len).commit_entries(entries))
    return files.list_names()[-1]


def test_concurrent_requests_share_one_flush_of_each_disk(files, monkeypatch):
    async def commit_concurrently():
        log = WriteAheadLog(files, len)
        await asyncio.gather(*(log.commit_entries([line]) for line in LINES))

    def flush_with_other_disk(descriptor):
        flushes.append(descriptor)
        both_disks.wait(TIMEOUT_SECONDS)

    flushes, both_disks = [], threading.Barrier(2)
    monkeypatch.setattr(os, "fdatasync", flush_with_other_disk)
    asyncio.run(commit_concurrently())
    assert len(flushes) == 2
    assert files.read_entries(*files.list_names()) == LINES


@pytest.mark.parametrize("is_failing", [False, True])
def test_group_is_written_during_a_slow_flush_but_completes_after_it(files, monkeypatch, is_failing):
    def write_second_group_first(path, data, offset):
        if offset == 0:
            assert second_writes.acquire(timeout=TIMEOUT_SECONDS)
            if is_failing:
                raise OSError(errno.EIO, "Input/output error")
        write_at_offset(path, data, offset)
        second_writes.release()

    async def commit_two_groups():
        first = asyncio.create_task((log := WriteAheadLog(files, committed.extend)).commit_entries(LINES[:1]))
        while log.open_segment is None:
            await asyncio.sleep(0)
        return await asyncio.gather(first, log.commit_entries(LINES[1:]), return_exceptions=True)

    second_writes, committed, write_at_offset = threading.Semaphore(0), [], log_module.write_at_offset
    monkeypatch.setattr(log_module, "write_at_offset", write_second_group_first)
    assert [isinstance(result, OSError) for result in asyncio.run(commit_two_groups())] == [is_failing] * 2
    assert committed == files.read_entries(*files.list_names()) == ([] if is_failing else LINES)


def test_first_write_flushes_the_directory_of_a_file_that_a_later_one_has_created(tmp_path, monkeypatch):
    (path := tmp_path / "segment.wal").touch()
    flushed_paths = []
    monkeypatch.setattr(
        os, "fsync", lambda descriptor: flushed_paths.append(Path(f"/proc/self/fd/{descriptor}").readlink())
    )
    log_module.write_at_offset(path, b"first group", 0)
    assert tmp_path in flushed_paths


def test_log_continues_in_both_directories_after_one_was_deleted(files):
    async def commit_around_deletion():
        await (log := WriteAheadLog(files, len)).commit_entries(LINES[:1])
        files.get_paths(*files.list_names())[1].unlink()
        await log.commit_entries(LINES[1:])

    asyncio.run(commit_around_deletion())
    files.get_paths(*files.list_names())[0].unlink()
    assert files.read_entries(*files.list_names()) == LINES[1:]


@pytest.mark.parametrize("copy_index", range(2))
def test_no_damage_of_one_copy_changes_an_entry(files, copy_index):
    path = files.get_paths(name := write_segment(files, entries := [*LINES, *CHECKPOINTS]))[copy_index]
    content = path.read_bytes()
    for offset in range(len(content)):
        for suffix in (b"", bytes([content[offset] ^ 1]) + content[offset + 1 :]):
            path.write_bytes(content[:offset] + suffix)
            assert files.read_entries(name) == entries


def test_copies_with_different_damage_complete_each_other(files):
    for path, line in zip(files.get_paths(name := write_segment(files, LINES)), LINES, strict=False):
        path.write_bytes(path.read_bytes().replace(line.line, b"damage").replace(b"FDML", b"....", line is LINES[0]))
    assert files.read_entries(name) == LINES


def test_frame_inside_a_body_is_no_entry(files):
    other_segment = files.get_paths(write_segment(files, LINES))[0].read_bytes()
    for path in files.get_paths(name := write_segment(files, [AuditLineEntry("", other_segment)])):
        path.write_bytes(b"\0" + path.read_bytes()[1:])
    assert files.read_entries(name) == []


@pytest.mark.parametrize("damage", [None, "header", "tail"])
def test_erasure_removes_every_byte_of_one_runs_checkpoints(files, damage):
    paths = files.get_paths(name := write_segment(files, [*LINES, *CHECKPOINTS]))
    if damage == "header":
        paths[0].write_bytes(paths[0].read_bytes().replace(b"FDML", b"...."))
    for path in paths if damage == "tail" else ():
        path.write_bytes(path.read_bytes()[:-1])
    sizes = [path.stat().st_size for path in paths]
    assert files.list_checkpoint_run_ids() == set(RUN_IDS)
    files.erase_checkpoints({RUN_IDS[1]})
    assert files.list_checkpoint_run_ids() == {RUN_IDS[0]}
    assert files.read_entries(name) == [*LINES, CHECKPOINTS[0]]
    assert not any(b"state of b" in path.read_bytes() for path in paths)
    assert [path.stat().st_size for path in paths] == sizes


def test_segment_of_a_later_release_is_refused(files, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(log_segments, "FORMAT_VERSION", 2)
        name = write_segment(files, LINES)
    with pytest.raises(InputError, match="format version 2"):
        files.read_entries(name)
