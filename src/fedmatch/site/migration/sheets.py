"""Removes the rows of sample sheets from the files of old datasets, so that a withdrawal leaves no copy of them."""

from collections.abc import Iterator
from contextlib import suppress

from msgspec.structs import replace

from fedmatch.datasets.prepared import write_edited_manifest
from fedmatch.datasets.sources.base import Sample
from fedmatch.datasets.store.manifest import erase_sample
from fedmatch.datasets.verified import DamagedDatasetError, VerifiedDataset
from fedmatch.errors import InputError
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, list_registrations, omit_samples, write_registration
from fedmatch.site.storage.datasets import list_stored_directories, lock_datasets, open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.system import LAZY_IMPORT_LOCK


def _list_datasets_with_samples(layout: SiteLayout) -> Iterator[VerifiedDataset]:
    for directory in (path for paths in list_stored_directories(layout).values() for path in paths):
        with suppress(InputError):  # A repair copies the other manifest.
            if (dataset := VerifiedDataset(directory, [directory])).create_view().options.source.samples:
                yield dataset


def remove_samples_from_datasets(layout: SiteLayout) -> None:
    """The catalog has the same rows, and no digest covers them."""
    if any(_list_datasets_with_samples(layout)):
        with lock_datasets(layout):
            for view in (dataset.create_view() for dataset in _list_datasets_with_samples(layout)):
                write_edited_manifest(view, view.directory, omit_samples(view.options))


def _erase_rows(layout: SiteLayout, version: Registration) -> Registration:
    """Blank the rows of the files without a remaining cell, except for the values that select the cells."""
    options, digest = version.options.source, version.info.digest
    version = replace(version, predecessors=tuple(_erase_rows(layout, item) for item in version.predecessors))
    if not (any(sample.annotations for sample in options.samples) and list_withdrawals(layout, digest)):
        return version
    with LAZY_IMPORT_LOCK:
        import pyarrow.compute as pc  # A serving site does not need it otherwise.

    def erase_row(sample: Sample) -> Sample:
        if len(options.samples) == 1 or pc.any(pc.starts_with(names, f"{sample.name}_")).as_py():
            return sample
        return erase_sample(sample, {version.options.donor_column}, options.exclusions)

    with suppress(DamagedDatasetError):
        names = open_dataset(layout, digest).read_cell_names()
        options = replace(options, samples=tuple(map(erase_row, options.samples)))
    return replace(version, options=replace(version.options, source=options))


def erase_withdrawn_rows(layout: SiteLayout) -> None:
    """Only a version without imported cells has its sample sheet in its registration. Call it after the redaction."""

    def list_edits() -> list[Registration]:
        return [edited for item in list_registrations(layout) if (edited := _erase_rows(layout, item)) != item]

    if list_withdrawals(layout) and list_edits():
        with lock_datasets(layout):
            for registration in list_edits():
                write_registration(layout, registration)
