"""Applies a name's exclusions to the batches that were imported before those were stated."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from fnmatch import fnmatchcase
from functools import partial

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import count_codes, find_excluded_codes
from fedmatch.datasets.sources.base import Exclusion
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.datasets.store.reader import StoredCells
from fedmatch.datasets.store.writer import Donors
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging
from fedmatch.site.commands.partitions import repartition_batch
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import get_manifest
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.source_check import check_source_is_unchanged


def format_exclusions(exclusions: Iterable[Exclusion]) -> str:
    return " ".join(f"--exclude {item.column}={','.join(item.values)}" for item in exclusions)


def find_excluded_cells(
    open_cells: Callable[[Manifest], StoredCells], manifest: Manifest, batch: Batch, exclusions: Iterable[Exclusion]
) -> dict[Exclusion, Array]:
    """Return a mask of the cells of `batch` for each exclusion that its import lacked, and that names some."""
    applied = {(item.column, value) for item in batch.origin.options.exclusions for value in item.values}
    partitions, masks = tuple(replace(item, person_key=None) for item in batch.partitions), {}
    for item in exclusions:
        if values := tuple(value for value in item.values if (item.column, value) not in applied):
            exclusion = Exclusion(item.column, values)
            with (
                suppress(InputError),
                open_cells(replace(manifest, batches=(replace(batch, partitions=partitions),))) as cells,
            ):
                column = cells.read_column(item.column)  # It raises if the batch has not stored the column.
                masks[exclusion] = np.isin(column.codes, find_excluded_codes(column, exclusion, allows_absent=True))
    return {exclusion: mask for exclusion, mask in masks.items() if mask.any()}


def _list_unchecked_exclusions(manifest: Manifest, batch: Batch, exclusions: Iterable[Exclusion]) -> list[Exclusion]:
    """Return those that the import of `batch` lacked, and whose column only its source has."""
    applied = {(item.column, value) for item in batch.origin.options.exclusions for value in item.values}

    def is_dropped(column: str) -> bool:
        if batch.dropped_column_names is not None:
            return column in batch.dropped_column_names
        is_matched = any(column == pattern or fnmatchcase(column, pattern) for pattern in manifest.dropped_columns)
        return is_matched and column not in batch.column_names

    unapplied = (item for item in exclusions if not applied.issuperset((item.column, key) for key in item.values))
    return [item for item in unapplied if is_dropped(item.column)]


def describe_unchecked_batches(name: str, manifest: Manifest, exclusions: Sequence[Exclusion]) -> list[str]:
    return [
        f"dataset {name} has not applied {format_exclusions(unchecked)} to {batch.origin.path}, because that column is "
        "not stored; repeat `fedmatch site prepare` for that source"
        for batch in manifest.batches
        if (unchecked := _list_unchecked_exclusions(manifest, batch, exclusions))
    ]


def reread_batch(
    layout: SiteLayout,
    staging: Staging,
    current: Registration,
    batch: Batch,
    stated: Sequence[Exclusion],
    is_addition: bool,
) -> tuple[Batch, list[str]]:
    """Import `batch` of `current` again if only its source shows which cells the newly `stated` exclusions name."""
    name, manifest, origin = current.info.name, get_manifest(current), batch.origin
    if not (unchecked := _list_unchecked_exclusions(manifest, batch, stated)):
        return batch, []
    options = replace(origin.options, exclusions=(*origin.options.exclusions, *unchecked))
    try:
        check_source_is_unchanged(layout, replace(current, manifest=replace(manifest, batches=(batch,))))
        if not {item.column for item in unchecked}.isdisjoint(
            key for item in options.samples for key in item.annotations
        ):
            raise InputError("the site has not kept that column of its sample sheet")
        reread = staging.repeat_import(current, replace(batch, origin=replace(origin, options=options)))
    except InputError as error:
        raise InputError(
            f"{format_exclusions(unchecked)} also applies to the batch of dataset {name} from {origin.path}, which has "
            f"not stored that column and cannot be read again: {error}. Delete those rows from each source instead"
        ) from error
    count = sum(item.cell_count for item in batch.partitions) - sum(item.cell_count for item in reread.partitions)
    if count and is_addition:
        raise _create_addition_error(name, batch, unchecked)
    notes = [f"Left out {count:,} cell(s) of {origin.path} by {format_exclusions(unchecked)}."]
    return replace(reread, dropped_column_names=batch.dropped_column_names), notes


def _create_addition_error(name: str, batch: Batch, exclusions: Iterable[Exclusion]) -> InputError:
    return InputError(
        f"{format_exclusions(exclusions)} would also apply to the cells that dataset {name} has from "
        f"{batch.origin.path}. To leave them out, first repeat `fedmatch site prepare` for that source with this "
        "option. To keep them, delete the rows from the added files instead"
    )


def check_added_exclusions(staging: Staging, name: str, earlier: Manifest, exclusions: Iterable[Exclusion]) -> None:
    """An addition drops no cell by an option that may have been meant for its own files."""
    for batch in earlier.batches:
        if masks := find_excluded_cells(partial(staging.open_cells, name), earlier, batch, exclusions):
            raise _create_addition_error(name, batch, masks)


def drop_excluded_cells(staging: Staging, name: str, manifest: Manifest, batch: Batch) -> tuple[Batch, list[str]]:
    """Return `batch` without the cells that `manifest` excludes, and a note if it had any."""
    if not (masks := find_excluded_cells(partial(staging.open_cells, name), manifest, batch, manifest.exclusions)):
        return batch, []
    is_excluded = np.logical_or.reduce(list(masks.values()))
    note = f"Left out {np.count_nonzero(is_excluded):,} cell(s) of {batch.origin.path} by {format_exclusions(masks)}."
    if is_excluded.all():
        raise InputError(f"{format_exclusions(masks)} leaves no cell of {batch.origin.path}, a batch of dataset {name}")
    with staging.open_cells(name, replace(manifest, batches=(batch,))) as cells:
        indices = np.where(is_excluded, -1, cells.get_partition_indices())
    is_kept = count_codes(indices, len(batch.partitions)) > 0
    values = [item.donor for item, has_cells in zip(batch.partitions, is_kept, strict=True) if has_cells]
    positions = np.append(np.cumsum(is_kept) - 1, -1).astype(np.int32)
    reduced = repartition_batch(staging, name, manifest, batch, Donors(values, positions[indices]))
    origin = replace(reduced.origin, interpretation=None)
    return replace(reduced, origin=origin, dropped_column_names=batch.dropped_column_names), [note]
