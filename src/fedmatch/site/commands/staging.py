"""The scratch directories of one import on both disks: their space, and what a killed command has left in them."""

import errno
import os
import shutil
from contextlib import ExitStack, suppress
from functools import cached_property
from importlib.metadata import version
from pathlib import Path

import msgspec

from fedmatch.datasets.store.files import is_copy_intact
from fedmatch.datasets.store.manifest import Manifest
from fedmatch.protocol.versions import compute_digest
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_scratch_directory, write_resume_marker
from fedmatch.storage.files import create_directory, delete_path, write_file
from fedmatch.storage.limits import format_size

_DIGEST_LENGTH = 32
_MIN_RESUMABLE_CELL_COUNT = 1_000_000
"""Fewer cells take about a minute, which does not justify keeping their values after a kill."""


def _compute_key(*values: object) -> str:
    return compute_digest(msgspec.json.encode([version("fedmatch"), *values]))


def _find_existing_directory(path: Path) -> Path:
    return next(filter(Path.exists, (path, *path.parents)))


class RecordedImport(msgspec.Struct, frozen=True):
    manifest: Manifest
    omitted_donors: list[str]


class StagingArea:
    """With a resume `marker`, it takes over the directories of a killed command with the same one."""

    def __init__(self, layout: SiteLayout, resources: ExitStack, marker: str | None) -> None:
        self._layout, self._resources = layout, resources
        self._roots = layout.data_directory, layout.mirror_directory
        self._marker = marker
        self._required_bytes = self._temporary_bytes = 0

    @cached_property
    def cell_directories(self) -> list[Path]:
        """The directories are created after the first estimate, so that the error on a full disk can name a size."""
        directories = [
            self._resources.enter_context(create_scratch_directory(self._layout, root, self._marker))
            for root in self._roots
        ]
        for directory in directories:
            for path in [*directory.glob("*dataset*"), *directory.glob("*.h5ad*")]:
                delete_path(path)
            create_directory(directory / "cells")
            for path in list((directory / "cells").iterdir()):
                if len(path.stem) < _DIGEST_LENGTH:  # An unfinished file is named after its partition's index.
                    path.unlink()
        return [directory / "cells" for directory in directories]

    @property
    def scratch_directory(self) -> Path:
        """The directory for other temporary files in the data directory."""
        return self.cell_directories[0].parent

    @property
    def _shares_disk(self) -> bool:
        return len({_find_existing_directory(root).stat().st_dev for root in self._roots}) == 1

    def _measure_free_space(self) -> list[int]:
        """Return the bytes that each of the two copies may take."""
        return [
            shutil.disk_usage(_find_existing_directory(root)).free // (1 + self._shares_disk) for root in self._roots
        ]

    def require_space(self, byte_count: int, temporary_bytes: int = 0, dataset_bytes: int = 0) -> None:
        """Fail before a write can take the last space of a disk that the serving site uses too.

        The data directory is rid of `temporary_bytes` before the mirror gets `dataset_bytes` of its `byte_count`.
        """
        if self._shares_disk:
            byte_count, temporary_bytes = byte_count + max(temporary_bytes - dataset_bytes, 0) // 2, 0
        self._required_bytes = max(self._required_bytes, byte_count)
        self._temporary_bytes = max(self._temporary_bytes, temporary_bytes)
        first, second = self._measure_free_space()
        if min(first - temporary_bytes, second) < byte_count:
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def describe_full_disk(self, error: OSError) -> str:
        first, second = map(format_size, self._measure_free_space())
        size = f"about {format_size(self._required_bytes)}" if self._required_bytes else "space"
        further = f", and {format_size(self._temporary_bytes)} more in the first" if self._temporary_bytes else ""
        return (
            f"a disk is full ({error.strerror}), but nothing is lost. The command needs {size} in each of "
            f"{self._roots[0]} and {self._roots[1]}{further}. They have {first} and {second} for it; free some space "
            "and repeat it"
        )

    def find_import(self, *inputs: object) -> RecordedImport | None:
        """Return what `record_import` got for equal `inputs`, if both disks still have its files. Else delete those."""
        if not self._marker or not any(any(root.glob("*/import")) for root in self._roots):
            return None
        with suppress(OSError, msgspec.DecodeError):
            key, record = msgspec.json.decode(
                (self.scratch_directory / "import").read_bytes(), type=tuple[str, RecordedImport]
            )
            paths = (
                directory / name for directory in self.cell_directories for name in record.manifest.list_file_names()
            )
            if key == _compute_key(*inputs) and all(map(is_copy_intact, paths)):
                return record
        for path in [path for directory in self.cell_directories for path in directory.iterdir()]:
            path.unlink()
        return None

    def record_import(self, record: RecordedImport, *inputs: object) -> None:
        if self._marker and record.manifest.cell_count >= _MIN_RESUMABLE_CELL_COUNT:
            for directory in self.cell_directories:
                write_file(directory.parent / "import", msgspec.json.encode([_compute_key(*inputs), record]))
                write_resume_marker(directory.parent, self._marker)

    def open_checkpoints(self, cell_count: int, *inputs: object) -> Path:
        """Return the checkpoint directory of a preparation of `inputs`, and delete that of any other."""
        directory = self.scratch_directory / f"checkpoints-{_compute_key(*inputs)}"
        for path in set(self.scratch_directory.glob("checkpoints-*")) - {directory}:
            delete_path(path)
        if self._marker and cell_count >= _MIN_RESUMABLE_CELL_COUNT:
            write_resume_marker(self.scratch_directory, self._marker)
        return directory
