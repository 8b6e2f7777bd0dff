"""Opens the source of an old dataset as that release read it, and proves that it still has the dataset's cells."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.names import compute_source_hash
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.file_source import FileSource
from fedmatch.datasets.store.manifest import Origin
from fedmatch.errors import InputError
from fedmatch.site.donors.hashes import hash_cells
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.migration.stored_sources import SourceV1, open_stored_source
from fedmatch.site.migration.tombstones import list_old_withdrawals
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.datasets import read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout


class VerifiedSource(NamedTuple):
    cells: CellSource
    origin: Origin
    is_kept: Array
    """For each row of `cells`. The marked ones are the dataset's input rows without the withdrawn ones, in order."""


def select_existing_samples(origin: Origin) -> Origin:
    """Return it without the missing files, which may be those of withdrawn or excluded donors."""
    samples = origin.options.samples
    indices = [index for index, sample in enumerate(samples) if Path(origin.path or "", sample.path).exists()]
    if not indices:
        return origin
    options = replace(origin.options, samples=tuple(samples[index] for index in indices))
    interpretation = origin.interpretation and origin.interpretation.select_files(indices)
    return replace(origin, options=options, interpretation=interpretation)


def _list_readings(version: Registration, dataset: PreparedDataset) -> list[Origin]:
    """Without an interpretation of its own, try the dataset's, which may be another name's, and then today's rules."""
    origin, stored = version.list_origins()[0], dataset.interpretation
    origins = [origin]
    if origin.interpretation is None and stored and len(stored.file_choices) == max(len(origin.options.samples), 1):
        origins.insert(0, replace(origin, interpretation=stored))
    return list(map(select_existing_samples, origins))


def select_values(cells: CellSource, column: str, values: set[str]) -> Array:
    """Return whether each cell has one of `values` in `column`."""
    annotations = cells.read_column(column)
    return np.array([*(str(value) in values for value in annotations.categories), False])[annotations.codes]


def _select_remaining_rows(layout: SiteLayout, dataset: PreparedDataset, cells: CellSource) -> Array:
    """The steward may have deleted the rows of all withdrawn donors, of some, or of none."""
    is_kept, column = np.ones(cells.cell_count, bool), dataset.options.donor_column
    if cells.cell_count == dataset.cell_count:
        is_kept[read_withdrawn_rows(layout, dataset.digest)] = False
    elif column in cells.column_names:
        values = {value for item in list_withdrawals(layout, dataset.digest) for value in item.donors}
        values.update(*(item.dataset_ids for item in list_old_withdrawals(layout) if item.digest == dataset.digest))
        is_kept = ~select_values(cells, column, values)
    return is_kept


def _verify_cells(layout: SiteLayout, dataset: PreparedDataset, cells: CellSource, workers: Workers) -> Array:
    """Return `VerifiedSource.is_kept`. A deletion changes `source_hash` and can renumber the remaining cells' names."""
    is_kept, withdrawn_rows = (
        _select_remaining_rows(layout, dataset, cells),
        read_withdrawn_rows(layout, dataset.digest),
    )
    allows_deletion = len(withdrawn_rows) or any(item.is_withdrawal for item in dataset.options.source.exclusions)
    if allows_deletion and dataset.cell_hashes is not None:
        expected_hashes = np.delete(dataset.restore_input_order(dataset.cell_hashes), withdrawn_rows)
        is_equal = cells.feature_names == dataset.feature_names and np.array_equal(
            hash_cells(cells, dataset.feature_names, workers).hashes[is_kept], expected_hashes
        )
    else:
        is_equal = cells.cell_count == dataset.cell_count and compute_source_hash(cells, workers) == dataset.source_hash
    if not is_equal:
        raise InputError("it does not give the cells that were prepared")
    return is_kept


def _open_origin(path: Path, origin: Origin, dataset: PreparedDataset) -> FileSource:
    if dataset.format_version == 1:
        return SourceV1(path, dataset.side, origin.options, dataset.linkable_features, dataset.read_cell_names())
    return open_stored_source(path, dataset.side, origin.options, origin.interpretation)


@contextmanager
def open_verified_source(
    layout: SiteLayout, version: Registration, dataset: PreparedDataset, path: Path, workers: Workers
) -> Iterator[VerifiedSource]:
    """Raise `InputError` unless the source of `version`, which is in `path`, has the remaining cells of `dataset`."""
    errors = []
    for origin in _list_readings(version, dataset):
        with ExitStack() as stack:
            try:
                cells = stack.enter_context(_open_origin(path, origin, dataset))
                is_kept = _verify_cells(layout, dataset, cells, workers)
            except InputError as error:
                errors.append(error)
                continue
            if origin.interpretation is None and dataset.format_version > 1:
                origin = replace(origin, interpretation=cells.get_interpretation())
            yield VerifiedSource(cells, origin, is_kept)
            return
    raise errors[0]
