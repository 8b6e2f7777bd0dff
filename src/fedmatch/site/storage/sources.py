"""Rereads a dataset's source file, for the values and annotations that preparation does not keep.

The readers take a second to import, so they are imported only when a source is opened.
"""

from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource, StoredNames
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.storage.catalog import ReportProgress, Source, list_all_registrations, materialize_source
from fedmatch.site.storage.fingerprints import compute_fingerprint, is_verified, mark_verified
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.system import count_cores

if TYPE_CHECKING:
    import pandas as pd

_MAX_THREAD_COUNT = 4


def get_source_thread_count() -> int:
    return min(count_cores(), _MAX_THREAD_COUNT)


def _find_source(layout: SiteLayout, dataset: PreparedDataset) -> Source:
    sources = {registration.info.digest: registration.source for registration in list_all_registrations(layout)}
    if dataset.digest not in sources:
        raise InputError(f"dataset {dataset.digest} is no longer registered at this site")
    return sources[dataset.digest]


def compute_source_fingerprint(layout: SiteLayout, dataset: PreparedDataset) -> str | None:
    """Return a text that changes whenever the source of `dataset` does, or None if there is none yet."""
    source = _find_source(layout, dataset)
    return compute_fingerprint(Path(source), dataset.options.source) if isinstance(source, str) else "synthetic"


def _verify_source(dataset: PreparedDataset, source: CellSource, report_progress: ReportProgress | None) -> None:
    from fedmatch.datasets.preparation.prepare import verify_source

    verify_source(dataset, source, thread_count=get_source_thread_count(), report_progress=report_progress)


@contextmanager
def open_verified_source(
    layout: SiteLayout, dataset: PreparedDataset, report_progress: ReportProgress | None = None
) -> Iterator[CellSource]:
    """Open the source of `dataset`; raise `InputError` unless it has the content that was prepared."""
    from fedmatch.datasets.sources.formats import open_source

    options = dataset.options.source
    stored = dataset.interpretation or StoredNames(dataset.linkable_features, dataset.read_cell_names())
    with create_scratch_directory(layout) as scratch_directory:
        path = materialize_source(_find_source(layout, dataset), scratch_directory, get_source_thread_count())
        fingerprint = compute_fingerprint(path, options)
        with open_source(path, dataset.side, options, stored=stored) as source:
            if not is_verified(layout, dataset.digest, fingerprint):
                _verify_source(dataset, source, report_progress)
                mark_verified(layout, dataset.digest, fingerprint)
            yield source
        if fingerprint not in (None, compute_fingerprint(path, options)):
            raise UnavailableError(f"the source {path} changed while it was being read")


def read_source_columns(
    directory: Path,
    run_id: str,
    select_columns: Callable[[Iterable[str]], Iterable[str]],
    report_progress: ReportProgress,
) -> dict[str, "pd.Series"]:
    """Return categorical columns of the source that this site used in the run, for the rows of its export."""
    import pandas as pd

    result = load_stored_result(directory, run_id)
    with open_verified_source(load_layout(directory), result.dataset, report_progress) as source:
        columns = {name: source.read_column(name) for name in select_columns(source.column_names)}
    return {
        name: pd.Series(pd.Categorical.from_codes(result.drop_withdrawn_rows(item.codes), dtype=item.dtype), name=name)
        for name, item in columns.items()
    }
