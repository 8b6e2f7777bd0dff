"""Checkpoints and cell-level results on a site's disk."""

import logging
import shutil
import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import msgspec

from fedmatch.arrays import Array, Arrays, decode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.records import OutcomeStage, RunRecord
from fedmatch.results.encoding import decode_result, encode_result, redact_cells
from fedmatch.results.version_1 import merge_final_state
from fedmatch.site.storage.content import read_content, write_content
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, sync_path

_LOGGER = logging.getLogger(__name__)


class _Result(msgspec.Struct, frozen=True):
    version: str
    arrays: bytes
    is_self_contained: bool = False
    """False in format version 1, which left the pairs and the embedding in the final checkpoint."""


class RunStorage:
    """A result and the final checkpoint are also mirrored. A later release of the method cannot recompute a result."""

    def __init__(self, layout: SiteLayout) -> None:
        directories = (layout.data_directory, layout.mirror_directory)
        self._checkpoint_roots = [directory / "checkpoints" for directory in directories]
        self._result_roots = [directory / "results" for directory in directories]
        self._run_roots = (*layout.release_directories, *self._checkpoint_roots)
        """The directories that have a subdirectory for each run."""
        self._layout = layout
        self._replay_directory = layout.data_directory / "replay-requests"
        self._deletion_lock = threading.Lock()
        """Keeps a repair from writing back a result that another thread has deleted."""

    def recover_files(self) -> set[str]:
        """Complete what a killed process or a lost disk left incomplete, and return the ids of the runs with files.

        This also migrates the results of format version 1, because they have no copy in the mirror.
        """
        for root in (*self._run_roots, *self._result_roots):
            for path in root.rglob(".*.tmp"):
                path.unlink(missing_ok=True)
            if root.is_dir():
                sync_path(root.parent)
                sync_path(root)
        for run_id in sorted(_list_names(self._result_roots[:1]) ^ _list_names(self._result_roots[1:])):
            self._repair_result(run_id)
        return self.list_run_ids()

    def list_run_ids(self) -> set[str]:
        """Return the runs that have any file in the data directory or the mirror."""
        return _list_names((*self._run_roots, *self._result_roots))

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
        versions = _list_names([root / run_id for root in self._checkpoint_roots])
        return tuple(version for version in sorted(versions) if self.read_checkpoint(run_id, version))

    def write_result(self, run_id: str, version: str, arrays: Arrays) -> None:
        self._write_copies(run_id, _Result(version, encode_result(arrays), is_self_contained=True))

    def _write_copies(self, run_id: str, result: _Result) -> None:
        for root in self._result_roots:  # The mirror is last, so its copy marks a completed migration.
            write_content(root / run_id, result)

    def _read_copy(self, root: Path, run_id: str) -> _Result | None:
        result = read_content(root / run_id, _Result)
        if result is None or result.is_self_contained:
            return result
        if (checkpoint := self.read_checkpoint(run_id, result.version)) is None:
            return None
        arrays = merge_final_state(decode_arrays(result.arrays), decode_arrays(checkpoint.state))
        return _Result(result.version, encode_result(arrays), is_self_contained=True)

    def _read_copies(self, run_id: str) -> list[_Result]:
        """Return the intact copies of a result, in the current format. A read error never counts as a total loss."""
        copies, errors = list[_Result](), list[OSError]()
        for root in self._result_roots:
            try:
                copies += filter(None, [self._read_copy(root, run_id)])
            except OSError as error:
                errors.append(error)
        if errors and not copies:
            raise errors[0]
        return copies

    def read_result(self, run_id: str, version: str) -> Arrays | None:
        """Return the result from either copy. If only one is intact, ask the serving process to repair the other."""
        copies = [copy for copy in self._read_copies(run_id) if copy.version == version]
        if len(copies) == 1:
            with suppress(OSError):
                self._request_recovery(run_id)
        return decode_result(copies[0].arrays) if copies else None

    def _repair_result(self, run_id: str) -> bool:
        """Write both copies of a result again if only one is intact. Return False if neither is."""
        try:
            with self._deletion_lock:
                if len(copies := self._read_copies(run_id)) == 1:
                    self._write_copies(run_id, copies[0])
                if self.is_removed(run_id):  # The steward's process may have missed the new files.
                    self._delete_result(run_id)
        except (OSError, InputError) as error:
            _LOGGER.error("cannot restore the second copy of the result of run %s: %s", run_id, error)
            return True
        return bool(copies)

    def redact_result(self, run_id: str, cell_indices: Array) -> None:
        """Make the cells at `cell_indices`, in stored order, unmatched in both copies of a result."""
        if copies := self._read_copies(run_id):
            arrays = decode_result(copies[0].arrays)
            redact_cells(arrays, cell_indices)
            redacted = _Result(copies[0].version, encode_result(arrays), is_self_contained=True)
            if copies != [redacted, redacted]:
                self._write_copies(run_id, redacted)
        else:
            self._delete_result(run_id)

    def has_result(self, run_id: str) -> bool:
        return any((root / run_id).exists() for root in self._result_roots)

    def list_results(self) -> set[str]:
        return _list_names(self._result_roots)

    def is_removed(self, run_id: str) -> bool:
        """Return whether the steward has removed the run from this site."""
        return self._layout.is_run_removed(run_id)

    def _request_recovery(self, run_id: str) -> None:
        create_directory(self._replay_directory)
        (self._replay_directory / run_id).touch()

    def request_replay(self, run_id: str) -> None:
        """Tell the serving process that neither copy of the run's result is usable."""
        self._delete_result(run_id)
        self._request_recovery(run_id)

    def pop_replay_requests(self) -> set[str]:
        """Return the runs whose result a reader found lost. Those that still have one intact copy are repaired."""
        run_ids = _list_names([self._replay_directory])
        for run_id in sorted(run_ids):
            (self._replay_directory / run_id).unlink(missing_ok=True)
        return {run_id for run_id in sorted(run_ids) if not self._repair_result(run_id)}

    def _delete_result(self, run_id: str) -> None:
        for root in self._result_roots:
            if paths := [*root.glob(run_id), *root.glob(f".{run_id}.*")]:
                for path in paths:
                    path.unlink(missing_ok=True)
                sync_path(root)

    def delete_run_files(self, run_id: str) -> None:
        """Durably delete the run's result, releases and checkpoints from the data directory and the mirror."""
        (self._replay_directory / run_id).unlink(missing_ok=True)
        with self._deletion_lock:
            self._delete_result(run_id)
        for root in self._run_roots:
            while (root / run_id).exists():
                with suppress(FileNotFoundError):  # Another thread or process is deleting the same files.
                    shutil.rmtree(root / run_id)
                sync_path(root)

    def discard_obsolete_files(self, record: RunRecord) -> None:
        """Once both sites hold the outcome, keep only the final checkpoint and the result of a succeeded run."""
        if self.is_removed(record.run_id) or (record.outcome_stage >= OutcomeStage.COPIED and not record.has_result):
            self.delete_run_files(record.run_id)
        elif record.has_result:
            for path in (self._checkpoint_roots[0] / record.run_id).glob("[0-9a-f]*"):
                if path.name != record.commits[-1].version:
                    path.unlink(missing_ok=True)


def _list_names(directories: Iterable[Path]) -> set[str]:
    """Return the run ids or versions in `directories`. The name of a temporary file starts with a dot."""
    return {path.name for directory in directories for path in directory.glob("[0-9a-f]*")}
