"""Rereads a dataset's source file, for the values and annotations that preparation does not keep.

The readers take a second to import, so they are imported only when a source is opened.
"""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from msgspec.structs import replace

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource, Interpretation, StoredNames
from fedmatch.errors import InputError, UnavailableError
from fedmatch.site.commands.imports import materialize_source
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import (
    Registration,
    ReportProgress,
)
from fedmatch.site.storage.fingerprints import is_verified, mark_verified, read_source_state
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.scratch import create_scratch_directory
from fedmatch.system import count_cores

if TYPE_CHECKING:
    pass

_MAX_THREAD_COUNT = 4


def get_source_thread_count() -> int:
    return min(count_cores(), _MAX_THREAD_COUNT)


def _verify_source(
    dataset: PreparedDataset, source: CellSource, report_progress: ReportProgress | None, is_redacted: bool
) -> None:
    from fedmatch.datasets.preparation.prepare import verify_source

    # Deleting a withdrawn donor's rows changes row numbers, and the suffixes and prefixes of repeated names.
    ignores_names = any(item.is_withdrawal for item in dataset.options.source.exclusions)
    verify_source(
        dataset,
        source,
        thread_count=get_source_thread_count(),
        report_progress=report_progress,
        ignores_names=ignores_names and not is_redacted,
    )


def _open_as_registered(
    layout: SiteLayout,
    registration: Registration,
    dataset: PreparedDataset,
    path: Path,
    report_progress: ReportProgress | None,
) -> CellSource:
    from fedmatch.datasets.sources.formats import open_source

    registration = registration.drop_deleted_samples()
    state = read_source_state(registration.source, registration.options.source)
    stored: Interpretation | StoredNames | None = registration.interpretation
    if stored is None and dataset.format_version == 1:
        stored = StoredNames(dataset.linkable_features, dataset.read_cell_names())
    with ExitStack() as stack:
        source = stack.enter_context(open_source(path, dataset.side, registration.options.source, stored=stored))
        if not is_verified(layout, dataset.digest, state, registration.interpretation):
            _verify_source(dataset, source, report_progress, bool(list_withdrawals(layout, dataset.digest)))
            mark_verified(layout, dataset.digest, state, registration.interpretation)
        stack.pop_all()
    return source


def list_interpretations(registration: Registration, dataset: PreparedDataset) -> list[Registration]:
    """Without an interpretation of its own, try the manifest's, which may be another name's, and then today's rules."""
    stored, file_count = dataset.interpretation, max(len(registration.options.source.samples), 1)
    if registration.interpretation is None and stored is not None and len(stored.file_choices) == file_count:
        return [replace(registration, interpretation=stored), registration]
    return [registration]


@contextmanager
def open_verified_source(
    layout: SiteLayout,
    registration: Registration,
    dataset: PreparedDataset,
    report_progress: ReportProgress | None = None,
) -> Iterator[CellSource]:
    """Open the source of `registration`; raise `InputError` unless it has the content of its `dataset`."""
    state = registration.read_source_state()

    def check_unchanged() -> None:
        if registration.read_source_state().digest != state.digest:
            raise UnavailableError(f"the source {registration.source} changed while it was being read")

    with ExitStack() as stack:
        stack.callback(check_unchanged)  # Also after an error, which a partly written file may have caused.
        if isinstance(registration.source, str):
            path = Path(registration.source)
        else:
            scratch_directory = stack.enter_context(create_scratch_directory(layout))
            path = materialize_source(registration.source, scratch_directory, get_source_thread_count())
        errors = []
        for candidate in list_interpretations(registration, dataset):
            try:
                source = _open_as_registered(layout, candidate, dataset, path, report_progress)
                break
            except InputError as error:
                errors.append(error)
        else:
            interpretation = registration.interpretation or dataset.interpretation
            if (interpretation is None or interpretation.is_legacy) and path.exists():
                remedy = "if it is unchanged, the release that prepared it misread it, so prepare it again"
                raise InputError(f"{errors[0]}; {remedy}") from errors[0]
            raise errors[0]
        yield stack.enter_context(source)
