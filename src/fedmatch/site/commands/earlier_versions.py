"""How the earlier versions of a name follow an import. Their runs never get an annotation that it has corrected."""

from collections.abc import Collection
from contextlib import suppress

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.names import compute_source_hash
from fedmatch.datasets.store.columns import TooManyValuesError
from fedmatch.datasets.store.manifest import Batch, Manifest, erase_sample_annotations
from fedmatch.datasets.store.reader import StoredCells
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.commands.imports import Staging
from fedmatch.site.commands.versions import has_order_of_dataset, is_repetition, is_source_of
from fedmatch.site.donors.hashes import hash_cells
from fedmatch.site.donors.joins import CellMatches, hash_cell_names
from fedmatch.site.donors.registry import list_withdrawals
from fedmatch.site.storage.catalog import Registration, attach_manifest
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import detach_batch

OUTDATED_COLUMN = "the source has corrected it, and this version has other cells or another order"
_MAX_LABEL_COUNT = 100_000
"""A column with more values is a measurement, which no release or filter can use."""


def _take_over_batch(old: Batch, new: Batch) -> Batch | None:
    """Return the part of `new` that has the cells of `old`. Their ids and keys stay, as the dataset needs them."""
    earlier = {item.values_digest: item for item in old.partitions}
    pairs = [(item, earlier[item.values_digest]) for item in new.partitions if item.values_digest in earlier]
    if len(pairs) < len(earlier):
        return None
    partitions = tuple(replace(item, donor=stored.donor, person_key=stored.person_key) for item, stored in pairs)
    has_same_ids = all(item.donor == stored.donor for item, stored in pairs)
    origin = new.origin if has_same_ids else replace(new.origin, interpretation=None)
    return replace(new, origin=origin, partitions=partitions, name_prefix=old.name_prefix)


def _join_rows(staging: Staging, old: StoredCells, new: StoredCells) -> Array:
    """Return the row in `new` of each cell of `old`, or -1. Equal values count before equal names."""
    old_hashes, hashes = (hash_cells(cells, old.feature_names, staging.workers) for cells in (old, new))
    matches = CellMatches.find(hash_cell_names(new), hashes, hash_cell_names(old), old_hashes.hashes)
    rows = np.where(matches.is_equal, matches.by_name, matches.by_values)
    is_renumbered = 2 * np.count_nonzero(matches.by_values >= 0) > np.count_nonzero(matches.is_equal) > 0
    is_renumbered |= (old.has_positional_names or new.has_positional_names) and old.cell_count != new.cell_count
    return rows if is_renumbered else np.where(rows >= 0, rows, matches.by_name)


def _has_changed_values(old: StoredCells, new: StoredCells, rows: Array, column: str) -> bool:
    with suppress(TooManyValuesError):
        first, second = (cells.read_column(column, _MAX_LABEL_COUNT) for cells in (old, new))
        positions = {str(value): index for index, value in enumerate(second.categories)}
        table = np.array([*(positions.get(str(value), -2) for value in first.categories), -1], np.int32)
        return bool(((table[first.codes] != second.codes[rows]) & (rows >= 0)).any())
    return False


def _list_outdated_columns(staging: Staging, name: str, old: Manifest, new: Manifest) -> list[str]:
    """Compare two manifests of one batch. What cannot be compared is outdated."""
    columns = [item for item in old.batches[0].column_names if item in new.batches[0].column_names]
    columns = [item for item in columns if item not in old.batches[0].unreadable_columns]
    if not columns or old.list_file_names() == new.list_file_names():
        return []
    with suppress(DamagedDatasetError), staging.open_cells(name, old) as first, staging.open_cells(name, new) as second:
        rows = _join_rows(staging, first, second)
        return [column for column in columns if _has_changed_values(first, second, rows, column)]
    return columns


def _follow_batch(staging: Staging, name: str, old: Manifest, batch: Batch, imported: Manifest) -> Batch:
    """Return `batch` with its own cells. It is compared with the files of `imported`, but never read from them."""
    new = replace(imported.batches[0], name_prefix="")
    pair = replace(old, batches=(replace(batch, name_prefix=""),)), replace(imported, batches=(new,))
    errors = batch.unreadable_columns | dict.fromkeys(_list_outdated_columns(staging, name, *pair), OUTDATED_COLUMN)
    origin = replace(batch.origin, interpretation=None, files=new.origin.files)
    return replace(batch, origin=origin, unreadable_columns=errors)


def _update_manifest(
    layout: SiteLayout,
    staging: Staging,
    version: Registration,
    old: Manifest,
    imported: Manifest,
    repeated_indices: Collection[int],
) -> Manifest:
    (new,), name = imported.batches, version.info.name
    new_paths = {file.path for file in new.origin.files} - {new.origin.sheet_path, new.origin.options.cell_metadata}

    def keep_cells(index: int, batch: Batch) -> Batch:
        if index in repeated_indices or is_repetition(batch, new):
            return _follow_batch(staging, name, old, batch, imported)
        # A batch that has followed a moved source is compared with other files than it was read from.
        has_new_file = any(file.path in new_paths for file in batch.origin.files)
        return detach_batch(batch) if has_new_file or is_source_of(new.origin, batch) else batch

    if old.donor_column == imported.donor_column and any(
        taken := [_take_over_batch(item, new) for item in old.batches]
    ):
        batches = [item or keep_cells(index, old.batches[index]) for index, item in enumerate(taken)]
        manifest = replace(old, batches=tuple(erase_sample_annotations(item, old.donor_column) for item in batches))
        if manifest.list_file_names() == old.list_file_names() or has_order_of_dataset(
            layout, staging, version, manifest
        ):
            return manifest
    return replace(old, batches=tuple(keep_cells(*item) for item in enumerate(old.batches)))


def update_version(
    layout: SiteLayout,
    staging: Staging,
    version: Registration,
    manifest: Manifest,
    batch: Batch,
    repeated_indices: Collection[int],
) -> Registration:
    """Let an earlier `version` follow the import of `batch`, which is part of the `manifest` of the new version.

    It takes the new annotations and the new path if the import has its cells in their order. Otherwise it keeps its
    own, and loses the use of those that have changed. `repeated_indices` are its batches that share cells with `batch`.
    """
    if version.manifest is None or version.manifest.donor_column != manifest.donor_column:
        with suppress(DamagedDatasetError):
            has_donors = version.options.donor_column in (None, manifest.donor_column)
            if has_donors and not list_withdrawals(layout, version.info.digest):
                source_hash = compute_source_hash(staging.open_cells(version.info.name, manifest), staging.workers)
                if open_dataset(layout, version.info.digest).source_hash == source_hash:
                    return attach_manifest(version, manifest)
    if (old := version.manifest) is None:
        return version
    imported = replace(manifest, batches=(batch,))
    return replace(version, manifest=_update_manifest(layout, staging, version, old, imported, repeated_indices))
