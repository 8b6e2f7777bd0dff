"""Checkpoints and cell-level results on a site's disk."""

import logging
import os
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from fedmatch.arrays import Array, Arrays, decode_arrays, encode_arrays
from fedmatch.errors import InputError
from fedmatch.protocol.instructions import Checkpoint
from fedmatch.protocol.records import OutcomeStage, RunRecord
from fedmatch.results.encoding import count_redactable_values, decode_result, encode_result, redact_cells
from fedmatch.results.version_1 import merge_final_state
from fedmatch.site.state import kinds
from fedmatch.site.state.blobs import create_content_store, create_store
from fedmatch.site.state.content import encode_content, read_content, write_content, write_copies
from fedmatch.site.state.log_segments import LogSegments
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.storage.files import create_directory, delete_link, delete_path, inherit_owner, sync_path

_LOGGER = logging.getLogger(__name__)


class _Result(msgspec.Struct, frozen=True):
    version: str
    arrays: bytes
    is_self_contained: bool = False
    """False in format version 1, which left the pairs and the embedding in the final checkpoint."""


class _Selection(msgspec.Struct, frozen=True):
    arrays: bytes


def create_result(version: str, encoded_arrays: bytes) -> _Result:
    """Return the content of a result's file. `encoded_arrays` is the output of `encode_result`."""
    return _Result(version, encoded_arrays, is_self_contained=True)


def _select_redacted_copy(first: _Result, last: _Result) -> _Result:
    """Return the `last` copy, unless it has missed a redaction of the `first`, as a mirror that was absent has."""
    if first.version != last.version or first == last:
        return last
    return min(last, first, key=lambda result: count_redactable_values(result.arrays))


class RunStorage:
    """A result and the final checkpoint are also mirrored. A later release of the method cannot recompute a result."""

    def __init__(self, layout: SiteLayout) -> None:
        self.checkpoint_roots = kinds.CHECKPOINTS.get_roots(layout)
        self._admission_roots = kinds.ADMISSION_MARKS.get_roots(layout)
        self.result_store = create_store(
            layout, kinds.RESULTS, self._read_copy, merge_copies=_select_redacted_copy, restore_copy=self._convert_copy
        )
        self.selection_store = create_content_store(layout, kinds.SELECTIONS, _Selection)
        self._run_stores = {kind: create_store(layout, kind, Path.read_bytes) for kind in kinds.RUN_KINDS}
        """Stores that serve only for listing and deletion."""
        self.computing_run_ids: set[str] = set()
        """The runs whose newest checkpoint from this process is not the final one."""
        self.may_be_logged: Callable[[str], bool] = lambda run_id: True
        """Whether the log can have a checkpoint of a run. Only the serving process can tell without reading it."""
        self._log = LogSegments(layout)
        self._layout = layout
        self._replay_directory = layout.data_directory / kinds.REPLAY_REQUESTS.name

    def recover_files(self) -> None:
        """Complete what a killed process or a lost disk left incomplete.

        This also migrates the results of format version 1, because they have no copy in the mirror.
        """
        disks = self._layout.data_directory, self._layout.mirror_directory
        own_kinds = [kind for kind in kinds.KINDS if kind.owner == "site"]
        roots = [disk / kind.name for kind in own_kinds for disk in disks]
        roots += [self._layout.directory / kind.name for kind in own_kinds if "node" in kind.copies]
        paths = [path for disk in disks for path in disk.glob(".*.tmp") if not path.is_dir()]
        for path in paths + [path for root in roots for path in root.rglob(".*.tmp")]:
            with _log_disk_error(path):
                delete_link(path)
                path.unlink(missing_ok=True)
        for root in roots:
            with _log_disk_error(root):
                if root.is_dir():
                    sync_path(root.parent)
                    sync_path(root)
        for run_id in self.result_store.list_incomplete_names():
            self._migrate_result(run_id)
            self._repair_result(run_id)

    def list_run_ids(self) -> set[str]:
        """Return the runs that have any file or logged checkpoint in the data directory or the mirror."""
        return self._log.list_checkpoint_run_ids() | _list_names(
            root for store in self._run_stores.values() for root in store.roots
        )

    def is_admitted(self, run_id: str) -> bool:
        """Return whether the unfinished run has passed the checks that apply only to a new one."""
        return any((root / run_id).exists() for root in self._admission_roots)

    def mark_admitted(self, run_id: str) -> None:
        write_copies([root / run_id for root in self._admission_roots if not (root / run_id).exists()], ())

    def write_metacell_mask(self, run_id: str, mask: Array) -> None:
        self.selection_store.write_file(run_id, _Selection(encode_arrays({"metacells": mask})))

    def read_metacell_mask(self, run_id: str) -> Array | None:
        selection = self.selection_store.read_file(run_id)
        return None if selection is None else decode_arrays(selection.arrays)["metacells"]

    def write_checkpoint(self, run_id: str, checkpoint: Checkpoint) -> None:
        roots = self.checkpoint_roots[: 2 if checkpoint.is_final else 1]
        write_copies([root / run_id / checkpoint.version for root in roots], encode_content(checkpoint))

    def read_checkpoint(self, run_id: str, version: str) -> Checkpoint | None:
        """A read error is raised only if no copy is intact."""
        errors = []
        for root in self.checkpoint_roots:
            try:
                checkpoint = read_content(root / run_id / version, Checkpoint)
            except OSError as error:
                errors.append(error)
                continue
            if checkpoint is not None and checkpoint.version == version:
                return checkpoint
        if errors:
            raise errors[0]
        return None

    def list_checkpoints(self, run_id: str) -> tuple[str, ...]:
        versions = _list_names([root / run_id for root in self.checkpoint_roots])
        return tuple(version for version in sorted(versions) if self.read_checkpoint(run_id, version))

    def write_result(self, run_id: str, version: str, encoded_arrays: bytes) -> None:
        self.result_store.write_file(run_id, create_result(version, encoded_arrays))

    def _read_copy(self, path: Path) -> _Result | None:
        """Return a copy of a result in the current format."""
        result = read_content(path, _Result)
        if result is None or result.is_self_contained:
            return result
        if (checkpoint := self.read_checkpoint(path.name, result.version)) is None:
            return None
        arrays = merge_final_state(decode_arrays(result.arrays), decode_arrays(checkpoint.state))
        return create_result(result.version, encode_result(arrays))

    def _convert_copy(self, source: Path, target: Path) -> None:
        if (result := self._read_copy(source)) is not None:
            write_content(target, result)

    def _migrate_result(self, run_id: str) -> None:
        """Convert the data directory's copy. If that fails, the copy stays readable through its checkpoint."""
        path = self.result_store.get_paths(run_id)[0]
        with suppress(OSError, InputError):
            if (result := read_content(path, _Result)) and not result.is_self_contained:
                self._convert_copy(path, path)

    def read_result(self, run_id: str, version: str) -> Arrays | None:
        """Return the result from either copy. If only one is intact, ask the serving process to repair the other."""
        status = self.result_store.verify_file(run_id)
        if status.content is None or status.content.version != version:
            return None
        if status.damaged_paths:
            with suppress(OSError):
                self._request_recovery(run_id)
        return decode_result(status.content.arrays)

    def _repair_result(self, run_id: str) -> bool:
        """Return False if no copy of the result is intact."""
        try:
            status = self.result_store.repair_file(run_id)
            if self.is_removed(run_id):  # A deletion may have been interrupted between the copies.
                self.result_store.delete_file(run_id)
        except (OSError, InputError) as error:
            _LOGGER.error("cannot restore the second copy of the result of run %s: %s", run_id, error)
            return True
        return status.content is not None

    def redact_result(self, run_id: str, is_erased: Array) -> None:
        """Make the cells with `is_erased`, in stored order, unmatched in both copies of a result."""
        status = self.result_store.verify_file(run_id)
        if status.content is None:
            self.result_store.delete_file(run_id)
            return
        encoded_arrays = redact_cells(status.content.arrays, is_erased)
        may_need_checkpoint = any((root / run_id).exists() for root in self.checkpoint_roots)  # In format version 1.
        if encoded_arrays != status.content.arrays or status.damaged_paths or may_need_checkpoint:
            use_time = self.read_use_time(run_id)
            self.write_result(run_id, status.content.version, encoded_arrays)
            self._write_use_time(run_id, use_time)

    def read_use_time(self, run_id: str) -> float:
        """Return the modification time of the run's result, which each release advances, or 0 without a result."""
        times = [0.0]
        for path in self.result_store.get_paths(run_id):
            with suppress(FileNotFoundError):
                times.append(path.stat().st_mtime)
        return max(times)

    def _write_use_time(self, run_id: str, use_time: float) -> None:
        for path in self.result_store.get_paths(run_id):
            with suppress(FileNotFoundError):
                os.utime(path, (use_time, use_time))
                sync_path(path)

    def renew_result(self, run_id: str, now: float) -> None:
        """Durably start the run's retention period again."""
        self._write_use_time(run_id, max(now, self.read_use_time(run_id)))

    def _erase_logged_checkpoints(self, run_id: str) -> None:
        if self.may_be_logged(run_id):
            self._log.erase_checkpoints({run_id})

    def delete_checkpoints(self, run_id: str) -> None:
        self._erase_logged_checkpoints(run_id)
        for root in self.checkpoint_roots:
            delete_path(root / run_id)

    def has_result(self, run_id: str) -> bool:
        return self.result_store.has_file(run_id)

    def list_results(self) -> set[str]:
        return set(self.result_store.list_names())

    def is_removed(self, run_id: str) -> bool:
        """Return whether the steward has removed the run from this site."""
        return self._layout.is_run_removed(run_id)

    def _request_recovery(self, run_id: str) -> None:
        create_directory(self._replay_directory)
        (path := self._replay_directory / run_id).touch()
        inherit_owner(path)

    def request_replay(self, run_id: str) -> None:
        """Tell the serving process that neither copy of the run's result is usable."""
        self.result_store.delete_file(run_id)
        self._request_recovery(run_id)

    def pop_replay_requests(self) -> set[str]:
        """Return the runs whose result a reader found lost. Those that still have one intact copy are repaired."""
        run_ids = _list_names([self._replay_directory])
        for run_id in sorted(run_ids):
            (self._replay_directory / run_id).unlink(missing_ok=True)
        return {run_id for run_id in sorted(run_ids) if not self._repair_result(run_id)}

    def delete_run_files(self, run_id: str) -> None:
        """Durably delete every file of the run, and its checkpoints in the log."""
        (self._replay_directory / run_id).unlink(missing_ok=True)
        self.computing_run_ids.discard(run_id)
        for kind, store in self._run_stores.items():
            if kind.is_scrubbed:  # A repair would restore the deleted copy.
                store.delete_file(run_id)
            else:
                for path in store.get_paths(run_id):
                    delete_path(path)
        self._erase_logged_checkpoints(run_id)

    def is_checkpoint_needed(self, record: RunRecord, version: str) -> bool:
        """Once both sites hold the outcome, only the final checkpoint of a succeeded run is.

        A replay keeps its checkpoints until it has written the final one, or a notice has ended it.
        """
        if not record.has_result:
            return record.outcome_stage < OutcomeStage.COPIED
        is_replaying = record.run_id in self.computing_run_ids and not record.signed_notices
        return is_replaying or version == record.commits[-1].version

    def discard_obsolete_files(self, record: RunRecord) -> None:
        """Once both sites hold the outcome, keep only the result and the needed checkpoints of a succeeded run."""
        if self.is_removed(record.run_id) or (record.outcome_stage >= OutcomeStage.COPIED and not record.has_result):
            self.delete_run_files(record.run_id)
        elif record.has_result:
            for root in self._admission_roots:
                delete_path(root / record.run_id)
            for path in list((self.checkpoint_roots[0] / record.run_id).glob("[0-9a-f]*")):
                if not self.is_checkpoint_needed(record, path.name):
                    delete_link(path)
                    path.unlink(missing_ok=True)


@contextmanager
def _log_disk_error(path: Path) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        _LOGGER.error("cannot recover %s: %s", path, error)


def _list_names(directories: Iterable[Path]) -> set[str]:
    """Return the run ids or versions in `directories`. The name of a temporary file starts with a dot."""
    return {path.name for directory in directories for path in directory.glob("[0-9a-f]*")}
