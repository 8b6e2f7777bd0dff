"""Resolves a run's filter at a serving site."""

import asyncio

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.errors import InputError
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.daemon.release_jobs import FilterJob, JobQueues, QueueKey
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.sources import compute_source_fingerprint

_TIMEOUT_SECONDS = 5.0


class SelectionResolver:
    """Create it on the event loop, and call it on worker threads."""

    def __init__(self, layout: SiteLayout, jobs: JobQueues) -> None:
        self._layout, self._jobs, self._loop = layout, jobs, asyncio.get_running_loop()

    def _freeze_filter(self, dataset: PreparedDataset, cell_filter: CellFilter) -> None:
        poll = self._jobs.poll_job(FilterJob(dataset.digest, cell_filter), QueueKey("filters"))
        try:
            is_frozen = asyncio.run_coroutine_threadsafe(poll, self._loop).result(_TIMEOUT_SECONDS) is None
        except TimeoutError:
            is_frozen = False
        except RejectionError as error:
            raise RejectionError("refused" if error.kind == "failed" else error.kind, str(error)) from error
        if not is_frozen:
            raise RejectionError("busy", f"column {cell_filter.column!r} is being read")

    def check_filter(self, dataset: PreparedDataset, cell_filter: CellFilter) -> None:
        """Raise `RejectionError` for a new run if `cell_filter` now selects other cells than at its first use."""
        store = ColumnStore(self._layout, dataset.digest)
        try:
            # A poll can return the result of a job that ended before the edit.
            while not store.are_masks_current(cell_filter, compute_source_fingerprint(self._layout, dataset)):
                self._freeze_filter(dataset, cell_filter)
        except InputError as error:
            raise RejectionError("unavailable", "the registration of the dataset cannot be read") from error

    def resolve_filter(self, dataset: PreparedDataset, cell_filter: CellFilter) -> Selection:
        """Return what the authorized `cell_filter` selected at its first use, or raise `RejectionError`."""
        store = ColumnStore(self._layout, dataset.digest)
        while (masks := store.read_masks(cell_filter)) is None:
            self._freeze_filter(dataset, cell_filter)
        return Selection(*masks)
