"""Decides which cells and options the next version of a dataset has. `prepare.py` prepares and commits it."""

from collections.abc import Callable, Collection, Sequence
from fnmatch import fnmatchcase
from functools import partial
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.sources.annotations import InheritedExclusion
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.cell_file import list_names
from fedmatch.datasets.sources.scale import AmbiguousScaleError
from fedmatch.datasets.store.manifest import Batch, Manifest, Origin
from fedmatch.errors import InputError
from fedmatch.site.commands.declarations import (
    check_donor_exclusions,
    check_measurements,
    describe_exclusions,
    inherit_source_options,
    record_exclusions,
)
from fedmatch.site.commands.imports import Staging, restore_cells
from fedmatch.site.commands.stored_exclusions import (
    check_added_exclusions,
    describe_unchecked_batches,
    drop_excluded_cells,
    reread_batch,
)
from fedmatch.site.commands.versions import (
    check_added_persons,
    create_name_error,
    has_same_files,
    insert_batch,
    is_annotation_update,
    is_outdated,
    is_repetition,
    is_source_of,
    list_changed_options,
    list_omitted_options,
    list_values_digests,
)
from fedmatch.site.donors.imports import DonorAdmission, ImportKind
from fedmatch.site.storage.catalog import (
    Registration,
    Source,
    find_registration,
    read_registration,
)
from fedmatch.site.storage.cells import get_manifest
from fedmatch.site.storage.datasets import lock_datasets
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
    changes: tuple[str, ...] = ()
    """The options that prevent that."""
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


def _restore_other_batches(
    layout: SiteLayout, staging: Staging, current: Registration, earlier: Manifest, indices: Collection[int]
) -> None:
    """If the sources of several lost batches have moved, each import has to keep what it has read."""
    others = replace(earlier, batches=tuple(item for index, item in enumerate(earlier.batches) if index not in indices))
    try:
        restore_cells(layout, replace(current, manifest=others), thread_count=staging.workers.thread_count)
    except InputError as error:
        with lock_datasets(layout):
            if read_registration(layout, current.info.name) == current:
                staging.install_files(current.info.name, earlier)
        raise InputError(
            f"another batch needs its cells first: {error}. Repeat this command once the other batches are prepared"
        ) from error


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
    joined_indices = admission.repeated_batches.get(current.info.digest, {}) if batch.origin.path else {}
    if earlier is None:
        is_repeated = bool(joined_indices) or has_same_files(current.list_origins()[0], batch.origin)
        return replace(plan, may_replace=is_repeated or is_outdated(layout, current, plan.options))
    indices = [
        index for index, item in enumerate(earlier.batches) if index in joined_indices or is_repetition(item, batch)
    ]
    touched = [earlier.batches[index] for index in indices if len(indices) > 1 and not joined_indices.get(index, True)]
    if paths := [item.origin.path for item in touched if not (is_addition or is_source_of(batch.origin, item))]:
        raise InputError(
            f"the source has a few cells of another batch of dataset {name}, from {paths[0]}; delete them from "
            f"the source, or pass --unrelated-to {name} if they are equal by chance"
        )
    changes = []
    if is_addition or len(earlier.batches) > 1:
        _restore_other_batches(layout, staging, current, earlier, indices)
        manifest, index = insert_batch(staging, name, earlier, plan.manifest, indices, is_addition)
        replaced = replace(earlier, batches=tuple(earlier.batches[item] for item in indices))
        check_donor_exclusions(name, manifest, plan.options.source.exclusions, replaced)
        check_measurements(name, others := manifest.batches[:index] + manifest.batches[index + 1 :], batch)
        stated = [item for item in plan.options.source.exclusions if not isinstance(item, InheritedExclusion)]
        if is_addition:
            check_added_exclusions(staging, name, replace(manifest, batches=others), stated)
        rereadings = [reread_batch(layout, staging, current, item, stated, is_addition) for item in manifest.batches]
        results = [drop_excluded_cells(staging, name, manifest, item) for item, _ in rereadings]
        admission.notes += [note for _, notes in (*rereadings, *results) for note in notes]
        manifest = replace(manifest, batches=tuple(item for item, _ in results))
        admission.notes += (
            f"{text[0].upper()}{text[1:]}." for text in describe_unchecked_batches(name, manifest, manifest.exclusions)
        )
        imported = manifest.batches[index]
        plan = replace(plan, manifest=admission.label_partitions(manifest, [imported]), imported_batch=imported)
        if index:
            if indices and not is_addition:
                changes = list_omitted_options(earlier.batches[index].origin.options, plan.options.source)
            plan = replace(plan, source=current.source, options=replace(plan.options, source=current.options.source))
    changes = list_changed_options(current, plan.options, plan.manifest) + changes
    may_replace = (bool(indices or is_addition) and not changes) or is_outdated(layout, current, plan.options)
    plan = replace(plan, may_replace=may_replace, changes=tuple(changes if indices or is_addition else ()))
    if not may_replace and list_values_digests(earlier.batches) != list_values_digests(plan.manifest.batches):
        raise create_name_error(name, plan.changes)
    if indices or is_addition:
        floor = plan.options.min_metacell_donors
        check_added_persons(earlier, plan.manifest, floor, admission.added_values, is_new_batch=not indices)
    if lacking := admission.list_lacking_ids():
        admission.notes.append(f"The new version lacks the donors {list_names(item.text for item in lacking)}.")
    return replace(plan, keeps_dataset=is_annotation_update(layout, staging, current, plan.options, plan.manifest))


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
    origin = Origin(source if isinstance(source, str) else None, options.source)
    if current:
        options = replace(
            options,
            source=inherit_source_options(
                current, origin, is_addition=is_addition, drops_columns=bool(dropped_columns)
            ),
        )
    kind = ImportKind(is_addition, is_synthetic=origin.path is None, has_same_files=partial(is_source_of, origin))

    source_columns: list[str] = []

    def select_omitted(cells: CellSource) -> frozenset[str]:
        omitted = admission.examine_source(cells, options.donor_column, staging.workers, kind)
        admission.notes += describe_exclusions(options.source, cells)
        source_columns[:] = cells.column_names
        return omitted

    import_source = partial(
        staging.import_source,
        source,
        options,
        sheet_path=sheet_path,
        select_omitted=select_omitted,
        select_columns=partial(_select_columns, dropped_columns, earlier_patterns, kept_columns),
        feature_names=combined.feature_names if combined else None,
        earlier_cell_count=combined.cell_count if combined else 0,
    )
    imported = record_exclusions(_import_with_known_scale(current, import_source), current, options.source)
    imported = replace(imported, dropped_columns=tuple(sorted({*earlier_patterns, *dropped_columns})))
    (batch,) = imported.batches
    stored_columns = {*batch.column_names, *batch.unreadable_columns, options.donor_column}
    batch = replace(batch, dropped_column_names=tuple(item for item in source_columns if item not in stored_columns))
    imported = admission.label_partitions(replace(imported, batches=(batch,)), [batch])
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
    # A killed assignment can have given the partitions their donors, but not the options.
    return Plan(current.source, replace(options, donor_column=manifest.donor_column), manifest, is_successor=True)
