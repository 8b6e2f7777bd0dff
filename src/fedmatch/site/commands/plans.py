"""Decides which cells and options the next version of a dataset has. `prepare.py` prepares and commits it."""

from collections.abc import Callable, Collection, Sequence
from fnmatch import fnmatchcase
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.scale import AmbiguousScaleError
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging, restore_cells
from fedmatch.site.commands.versions import (
    check_added_persons,
    create_name_error,
    has_equal_options,
    has_same_files,
    insert_batch,
    is_annotation_update,
    is_outdated,
    is_repetition,
    list_values_digests,
)
from fedmatch.site.donors.imports import DonorAdmission
from fedmatch.site.storage.catalog import (
    Registration,
    Source,
    find_registration,
)
from fedmatch.site.storage.cells import get_manifest
from fedmatch.site.storage.generations import is_superseded
from fedmatch.site.storage.layout import SiteLayout


class ImportRequest(NamedTuple):
    """The arguments of `register_dataset`."""

    name: str
    source: Source
    options: PrepareOptions
    sheet_path: str | None
    dropped_columns: Sequence[str]
    kept_columns: Collection[str] | None
    is_addition: bool


class Plan(msgspec.Struct, frozen=True):
    """The version that a command is about to prepare."""

    source: Source
    options: PrepareOptions
    manifest: Manifest
    imported_batch: Batch | None = None
    may_replace: bool = True
    """Whether it may take the name from a dataset with another digest."""
    is_successor: bool = False
    keeps_dataset: bool = False
    """Whether the name's prepared dataset already has these cells, so that only the manifest is replaced."""


def _import_with_known_scale(current: Registration | None, import_source: Callable[..., Manifest]) -> Manifest:
    """If the values do not determine their scale, the cells that `current` has keep the one that it has."""
    try:
        return import_source()
    except AmbiguousScaleError:
        if current is None or current.manifest is None:
            raise
        manifest = import_source(inferred_scale=current.value_scale)
        if not list_values_digests(manifest.batches) <= list_values_digests(current.manifest.batches):
            raise
        return manifest


def _select_columns(
    patterns: Sequence[str], earlier_patterns: Sequence[str], kept_columns: Collection[str] | None, names: Sequence[str]
) -> list[str]:
    for pattern in patterns:
        if not any(name == pattern or fnmatchcase(name, pattern) for name in names):
            raise InputError(f"--drop-annotation {pattern!r} matches no column; the annotations are {list(names)}")
    dropped = {
        name for name in names for item in (*patterns, *earlier_patterns) if name == item or fnmatchcase(name, item)
    }
    return [name for name in names if name not in dropped and (kept_columns is None or name in kept_columns)]


def _combine_with_current(
    layout: SiteLayout,
    staging: Staging,
    current: Registration,
    plan: Plan,
    admission: DonorAdmission,
    is_addition: bool,
) -> Plan:
    """Complete the `plan` for a source alone, or raise `InputError` if it does not belong to the name's dataset."""
    name, earlier, (batch,) = current.info.name, current.manifest, plan.manifest.batches
    if current.info.side != plan.options.side:
        raise create_name_error(name)
    if earlier is None:
        is_correction = has_same_files(current.list_origins()[0], batch.origin) and has_equal_options(
            current, plan.options, plan.manifest
        )
        return replace(plan, may_replace=is_correction or is_outdated(layout, current, plan.options))
    is_repeated = any(is_repetition(item, batch) for item in earlier.batches)
    if is_addition or len(earlier.batches) > 1:
        others = replace(earlier, batches=tuple(item for item in earlier.batches if not is_repetition(item, batch)))
        restore_cells(layout, replace(current, manifest=others), thread_count=staging.workers.thread_count)
        manifest, index = insert_batch(staging, name, earlier, plan.manifest, is_addition)
        plan = replace(plan, manifest=admission.label_partitions(manifest, [manifest.batches[index]]))
        if index:
            plan = replace(plan, source=current.source, options=replace(plan.options, source=current.options.source))
    is_correction = (is_repeated or is_addition) and has_equal_options(current, plan.options, plan.manifest)
    may_replace = is_correction or is_outdated(layout, current, plan.options)
    if not may_replace and list_values_digests(earlier.batches) != list_values_digests(plan.manifest.batches):
        raise create_name_error(name)
    if is_repeated or is_addition:
        check_added_persons(earlier, plan.manifest, plan.options.min_metacell_donors, is_new_batch=not is_repeated)
    keeps_dataset = is_annotation_update(layout, staging, current, plan.options, plan.manifest)
    return replace(plan, may_replace=may_replace, keeps_dataset=keeps_dataset)


def plan_import(
    layout: SiteLayout,
    request: ImportRequest,
    staging: Staging,
    current: Registration | None,
    admission: DonorAdmission,
) -> Plan:
    """Stage the source, and return the version that it makes of the name's `current` one."""
    name, source, options, sheet_path, dropped_columns, kept_columns, is_addition = request
    earlier = get_manifest(find_registration(layout, name)) if is_addition else current.manifest if current else None
    combined = earlier if earlier and (is_addition or len(earlier.batches) > 1) else None
    earlier_patterns = earlier.dropped_columns if earlier else ()
    import_source = partial(
        staging.import_source,
        source,
        options,
        sheet_path=sheet_path,
        select_omitted=lambda cells: admission.examine_source(cells, options.donor_column, staging.workers),
        select_columns=partial(_select_columns, dropped_columns, earlier_patterns, kept_columns),
        feature_names=combined.feature_names if combined else None,
        earlier_cell_count=combined.cell_count if combined else 0,
    )
    imported = _import_with_known_scale(current, import_source)
    imported = replace(imported, dropped_columns=tuple(sorted({*earlier_patterns, *dropped_columns})))
    imported = admission.label_partitions(imported, imported.batches)
    plan = Plan(source, options, imported, imported.batches[0])
    return _combine_with_current(layout, staging, current, plan, admission, is_addition) if current else plan


def plan_successor(
    layout: SiteLayout, staging: Staging, current: Registration, options: PrepareOptions, admission: DonorAdmission
) -> Plan:
    if is_superseded(layout, current):
        raise InputError(f"the source or the options of dataset {current.info.name} changed after the site's backup")
    if not (manifest := admission.label_partitions(get_manifest(current))).batches:
        raise InputError(f"dataset {current.info.name} has no cells left")
    restore_cells(layout, replace(current, manifest=manifest), thread_count=staging.workers.thread_count)
    return Plan(current.source, options, manifest, is_successor=True)
