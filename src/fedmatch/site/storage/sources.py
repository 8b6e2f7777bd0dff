"""Rereads a dataset's source file, for the values and annotations that preparation does not keep."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pandas as pd

from fedmatch.datasets.preparation.prepare import verify_source
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource, StoredNames
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from fedmatch.site.storage.catalog import (
    ReportProgress,
    create_scratch_directory,
    list_registrations,
    materialize_source,
)
from fedmatch.site.storage.layout import SiteLayout, load_layout
from fedmatch.site.storage.results import load_stored_result
from fedmatch.system import count_cores

_MAX_THREAD_COUNT = 4


@contextmanager
def open_verified_source(
    layout: SiteLayout, dataset: PreparedDataset, report_progress: ReportProgress | None = None
) -> Iterator[CellSource]:
    """Open the source of `dataset`; raise `InputError` unless it has the content that was prepared."""
    sources = {registration.info.digest: registration.source for registration in list_registrations(layout)}
    if dataset.digest not in sources:
        raise InputError(f"dataset {dataset.digest} is no longer registered at this site")
    thread_count = min(count_cores(), _MAX_THREAD_COUNT)
    with create_scratch_directory(layout) as scratch_directory:
        path = materialize_source(sources[dataset.digest], scratch_directory, thread_count)
        stored = (
            StoredNames(dataset.linkable_features, dataset.read_cell_names()) if dataset.format_version == 1 else None
        )
        with open_source(path, dataset.side, dataset.options.source, stored=stored) as source:
            verify_source(dataset, source, thread_count=thread_count, report_progress=report_progress)
            yield source


def read_source_column(directory: Path, run_id: str, column: str, report_progress: ReportProgress) -> pd.Series:
    """Return the categorical `column` of the source that this site used in the run, in input order."""
    with open_verified_source(
        load_layout(directory), load_stored_result(directory, run_id).dataset, report_progress
    ) as source:
        return pd.Series(source.read_column(column), name=column)
