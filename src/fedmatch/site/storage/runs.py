"""Checkpoints and cell-level results on a site's disk.

A file is a 4-byte magic number, a format version, a CRC-32 and a MessagePack body. A corrupt file reads as missing.
"""

import logging
import shutil
import struct
import zlib
from pathlib import Path
from typing import TypeVar

import msgspec

from fedmatch.arrays import Arrays, decode_arrays, encode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.records import OutcomeStage, RunRecord
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, sync_path, write_file

FORMAT_VERSION = 1
_MAGIC = b"FDMS"
_HEADER = struct.Struct("<4sII")
_LOGGER = logging.getLogger(__name__)
_Content = TypeVar("_Content")


class _Result(msgspec.Struct, frozen=True):
    version: str
    arrays: bytes


def _compute_checksum(format_version: int, body: bytes | memoryview) -> int:
    return zlib.crc32(body, zlib.crc32(format_version.to_bytes(4, "little")))


def write_content(path: Path, content: msgspec.Struct) -> None:
    body = msgspec.msgpack.encode(content)
    create_directory(path.parent)
    write_file(path, _HEADER.pack(_MAGIC, FORMAT_VERSION, _compute_checksum(FORMAT_VERSION, body)), body)


def read_content(path: Path, content_type: type[_Content]) -> _Content | None:
    try:
        data = memoryview(path.read_bytes())
    except FileNotFoundError:
        return None
    if len(data) >= _HEADER.size:
        magic, format_version, checksum = _HEADER.unpack_from(data)
        if magic == _MAGIC and checksum == _compute_checksum(format_version, data[_HEADER.size :]):
            if format_version > FORMAT_VERSION:
                raise InputError(f"{path} has format version {format_version}; this release reads {FORMAT_VERSION}")
            return msgspec.msgpack.decode(data[_HEADER.size :], type=content_type)
    _LOGGER.warning("ignoring the corrupt file %s", path)
    return None


class RunStorage:
    """The final checkpoint is also mirrored: with it and the dataset, a site can recompute its result alone."""

    def __init__(self, layout: SiteLayout) -> None:
        self._checkpoint_roots = (layout.data_directory / "checkpoints", layout.mirror_directory / "checkpoints")
        self._result_directory = layout.data_directory / "results"
        self._layout = layout
        self._replay_directory = layout.data_directory / "replay-requests"

    def recover_files(self) -> set[str]:
        """Sync the directory entries that a killed process left unsynced, and return the ids of the runs with files."""
        for path in self._result_directory.glob(".*.tmp"):
            path.unlink()
        directories = [
            path
            for path in (*self._checkpoint_roots, *self._layout.release_directories, self._result_directory)
            if path.is_dir()
        ]
        for directory in directories:
            sync_path(directory.parent)
            sync_path(directory)
        return {path.name for directory in directories for path in directory.glob("[0-9a-f]*")}

    def write_checkpoint(self, run_id: str, checkpoint: Checkpoint) -> None:
        for root in self._checkpoint_roots[: 2 if checkpoint.is_final else 1]:
            write_content(root / run_id / checkpoint.version, checkpoint)

    def read_checkpoint(self, run_id: str, version: str) -> Checkpoint | None:
        for root in self._checkpoint_roots:
            checkpoint = read_content(root / run_id / version, Checkpoint)
            if checkpoint is not None and checkpoint.version == version:
                return checkpoint
        return None

    def list_checkpoints(self, run_id: str) -> tuple[str, ...]:
        versions = {path.name for root in self._checkpoint_roots for path in (root / run_id).glob("[0-9a-f]*")}
        return tuple(version for version in sorted(versions) if self.read_checkpoint(run_id, version))

    def write_result(self, run_id: str, version: str, arrays: Arrays) -> None:
        write_content(self._result_directory / run_id, _Result(version, encode_arrays(arrays)))

    def read_result(self, run_id: str, version: str) -> Arrays | None:
        result = read_content(self._result_directory / run_id, _Result)
        return decode_arrays(result.arrays) if result is not None and result.version == version else None

    def has_result(self, run_id: str) -> bool:
        return (self._result_directory / run_id).exists()

    def list_results(self) -> set[str]:
        return {path.name for path in self._result_directory.glob("[0-9a-f]*")}

    def is_removed(self, run_id: str) -> bool:
        """Return whether the steward has removed the run from this site."""
        return self._layout.get_removal_path(run_id).exists()

    def request_replay(self, run_id: str) -> None:
        """Tell the serving process that both copies of the run's final checkpoint are lost."""
        (self._result_directory / run_id).unlink(missing_ok=True)
        create_directory(self._replay_directory)
        (self._replay_directory / run_id).touch()

    def pop_replay_requests(self) -> set[str]:
        paths = list(self._replay_directory.glob("*"))
        for path in paths:
            path.unlink()
        return {path.name for path in paths}

    def discard_obsolete_files(self, record: RunRecord) -> None:
        """Once both sites hold the outcome, keep only the final checkpoint and the result of a succeeded run."""
        if record.outcome_stage < OutcomeStage.COPIED:
            return
        if record.has_result and not self.is_removed(record.run_id):
            for path in (self._checkpoint_roots[0] / record.run_id).glob("[0-9a-f]*"):
                if path.name != record.commits[-1].version:
                    path.unlink(missing_ok=True)
        else:
            for root in (*self._layout.release_directories, *self._checkpoint_roots):
                shutil.rmtree(root / record.run_id, ignore_errors=True)
            (self._result_directory / record.run_id).unlink(missing_ok=True)
