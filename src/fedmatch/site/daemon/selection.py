"""Resolves a run's filter at a serving site."""

import asyncio

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import Selection
from fedmatch.protocol.instructions import RejectionError
from fedmatch.protocol.spec import CellFilter
from fedmatch.site.daemon.release_jobs import JobQueues, QueueKey
from fedmatch.site.daemon.workers.jobs import FilterJob
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.layout import SiteLayout

_TIMEOUT_SECONDS = 5.0


class SelectionResolver:
    """Create it on the event loop, and call it on worker threads."""

    def __init__(self, layout: SiteLayout, jobs: JobQueues) -> None:
        self._layout, self._jobs, self._loop = layout, jobs, asyncio.get_running_loop()

    def _freeze_filter(self, registration: Registration, cell_filter: CellFilter, is_cell_column: bool) -> None:
        job = FilterJob(registration.info.name, registration.info.digest, cell_filter, is_cell_column)
        poll = self._jobs.poll_job(job, QueueKey("filters"))
        try:
            is_frozen = asyncio.run_coroutine_threadsafe(poll, self._loop).result(_TIMEOUT_SECONDS) is None
        except TimeoutError:
            is_frozen = False
        except RejectionError as error:
            raise RejectionError("refused" if error.kind == "failed" else error.kind, str(error)) from error
        if not is_frozen:
            raise RejectionError("busy", f"column {cell_filter.column!r} is being read")

    def check_filter(self, registration: Registration, cell_filter: CellFilter, is_cell_column: bool) -> Array:
        """Return a new run's meta-cell mask; raise `RejectionError` unless the filter's cells are still its first."""
        store = ColumnStore(self._layout, registration.info.digest, registration.info.name, is_cell_column)
        if not store.are_masks_current(cell_filter, registration.read_source_state().fingerprint):
            self._freeze_filter(registration, cell_filter, is_cell_column)
        while (metacells := store.read_current_metacells(cell_filter)) is None:
            self._freeze_filter(registration, cell_filter, is_cell_column)
        return metacells

    def resolve_filter(self, registration: Registration, cell_filter: CellFilter, is_cell_column: bool) -> Selection:
        """Return what the authorized `cell_filter` selected at its first use, or raise `RejectionError`."""
        store = ColumnStore(self._layout, registration.info.digest, registration.info.name)
        while (masks := store.read_masks(cell_filter)) is None:
            self._freeze_filter(registration, cell_filter, is_cell_column)
        return Selection(*masks)
