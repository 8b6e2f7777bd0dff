"""Per-cell annotations of a run's source file, for use at the site."""

import tempfile
from pathlib import Path

import pandas as pd

from fedmatch.datasets.prepare import verify_source
from fedmatch.datasets.sources.formats import open_source
from fedmatch.errors import InputError
from fedmatch.site.catalog import list_registrations, materialize_source
from fedmatch.site.half import load_half
from fedmatch.site.layout import load_layout
from fedmatch.system import count_cores


def read_source_column(directory: Path, run_id: str, column: str) -> pd.Series:
    """Return the categorical `column` of the source that this site used in the run, in input order."""
    layout, dataset = load_layout(directory), load_half(directory, run_id).dataset
    sources = {registration.info.digest: registration.source for registration in list_registrations(layout)}
    if dataset.digest not in sources:
        raise InputError(f"dataset {dataset.digest} is no longer registered at this site")
    with tempfile.TemporaryDirectory(prefix="source-", dir=layout.data_directory) as scratch_directory:
        path = materialize_source(sources[dataset.digest], Path(scratch_directory), count_cores())
        with open_source(path, dataset.side, dataset.options.source) as source:
            values = source.read_column(column)
            verify_source(dataset, source, thread_count=count_cores())
    return pd.Series(values, name=column)
