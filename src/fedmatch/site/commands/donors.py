"""Preparations from the stored cells alone that change a dataset's donors."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

import numpy as np
from msgspec.structs import replace

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging, restore_cells, stage_import
from fedmatch.site.commands.plans import Plan, plan_successor
from fedmatch.site.commands.prepare import prepare_cells, register_version
from fedmatch.site.donors.assignment import assign_cells
from fedmatch.site.donors.declaration import Declaration
from fedmatch.site.donors.imports import DonorAdmission
from fedmatch.site.donors.joins import JoinedSource, hash_cell_names
from fedmatch.site.donors.overlap import join_own_versions
from fedmatch.site.donors.records import DonorId, RegistryEntry
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.catalog import Registration, ReportProgress, find_registration
from fedmatch.site.storage.cells import get_manifest, open_cells
from fedmatch.site.storage.datasets import lock_withdrawals
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


def _repartition_batch(
    staging: Staging, name: str, manifest: Manifest, batch: Batch, donor_column: str, omitted: frozenset[str]
) -> Batch:
    with staging.open_cells(name, replace(manifest, batches=(replace(batch, name_prefix=""),))) as cells:
        imported = staging.import_cells(cells, batch.origin, manifest.value_scale, donor_column, omitted_donors=omitted)
    return replace(imported.batches[0], name_prefix=batch.name_prefix)


def assign_donors(
    layout: SiteLayout,
    name: str,
    donor_column: str,
    declaration: Declaration,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
    report_note: Callable[[str], None] = lambda note: None,
) -> Registration:
    """Partition the dataset `name`, which has no donors, by its stored annotation `donor_column`."""

    def create_plan(staging: Staging, _: Registration | None, admission: DonorAdmission) -> Plan:
        current = find_registration(layout, name)
        if (manifest := get_manifest(current)).donor_column == donor_column:
            return plan_successor(layout, staging, current, current.options, admission)
        if manifest.donor_column is not None:
            raise InputError(f"dataset {name} already has the donors of its column {manifest.donor_column!r}")
        restore_cells(layout, current, thread_count=thread_count)
        with staging.open_cells(name, manifest) as cells:
            omitted = admission.examine_source(cells, donor_column, staging.workers)
        batches = tuple(
            _repartition_batch(staging, name, manifest, item, donor_column, omitted) for item in manifest.batches
        )
        manifest = admission.label_partitions(replace(manifest, donor_column=donor_column, batches=batches), batches)
        return Plan(current.source, replace(current.options, donor_column=donor_column), manifest)

    return register_version(layout, name, create_plan, thread_count, report_progress, declaration, report_note)


def assign_earlier_versions(layout: SiteLayout, current: Registration, thread_count: int) -> list[str]:
    """Give the donors of `current` to the versions of its name that lack any, and return notes for the steward."""
    name, registry, workers = current.info.name, read_registry(layout), Workers(thread_count)
    attribution, manifest = registry.attributions[name, current.info.digest], get_manifest(current)
    owners = [attribution.donors[item.donor or ""].owner_ids for item in manifest.partitions]
    ids = list(dict.fromkeys(items[0] for items in owners))
    restore_cells(layout, current, thread_count=thread_count)

    digests = {
        item.info.digest for item in current.predecessors if (name, item.info.digest) not in registry.attributions
    }
    with open_cells(layout, name, manifest) as cells:
        indices = np.array([ids.index(items[0]) for items in owners], np.int32)[cells.get_partition_indices()]
        values = [item.text for item in ids]
        source = JoinedSource(name, hash_cell_names(cells), cells.has_positional_names, indices, values)
        joins = list(join_own_versions(layout, registry, cells, source, digests, workers))
    # The cells of a pool that a correction has left do not show whose an earlier version's are.
    pools = [ids.index(items[0]) for items in owners if len(items) > 1]
    joins_of_persons = (
        item._replace(source_donors=np.where(np.isin(item.source_donors, pools), -1, item.source_donors))
        for item in joins
    )
    withdrawn_ids = (item for item in attribution.list_ids() if registry.has_withdrawn_person([item]))
    newer = replace(attribution, omitted_ids=tuple(dict.fromkeys(withdrawn_ids)), rows_digest="")
    assignments = list(filter(None, (assign_cells(layout, registry, newer, join, ids) for join in joins_of_persons)))
    with lock_withdrawals(layout):
        if assignments and (stored := read_registry(layout)).entries == registry.entries:
            for item in assignments:
                write_tombstone(layout, item.row_donors)
            attributions = tuple(item.attribution for item in assignments)
            write_tombstone(layout, RegistryEntry(stored.next_serial_number, attributions=attributions))
    return [note for item in assignments for note in item.notes]


@contextmanager
def preview_successor(
    layout: SiteLayout,
    current: Registration,
    options: PrepareOptions,
    person: DonorId,
    *,
    thread_count: int,
    report_progress: ReportProgress | None = None,
) -> Iterator[PreparedDataset]:
    """Yield the dataset that would follow `current` after the withdrawal of `person`, from a scratch directory."""
    registry, name = read_registry(layout), current.info.name
    values = registry.select_donors(registry.attributions[name, current.info.digest], frozenset([person]))
    remaining = replace(
        current, manifest=get_manifest(current).select_partitions(lambda item: item.donor not in values)
    )
    with stage_import(layout, thread_count=thread_count, report_progress=report_progress) as staging:
        plan = plan_successor(layout, staging, remaining, options, DonorAdmission(layout, name, current))
        yield prepare_cells(layout, staging, name, plan)
