"""Makes the stored partitions follow the registry, after a correction or an assignment has divided their cells."""

from contextlib import suppress
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from fedmatch.arrays import Array
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.store.manifest import Batch, Manifest
from fedmatch.datasets.store.writer import Donors
from fedmatch.errors import InputError
from fedmatch.site.commands.imports import Staging, restore_cells, stage_import
from fedmatch.site.donors.records import Attribution, RegistryEntry
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.donors.rows import find_row_record, read_row_donors
from fedmatch.site.storage.catalog import Registration, read_registration, write_registration
from fedmatch.site.storage.cells import delete_unreferenced_cells, get_manifest
from fedmatch.site.storage.datasets import lock_datasets_and_withdrawals, open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import write_tombstone


def repartition_batch(staging: Staging, name: str, manifest: Manifest, batch: Batch, donors: Donors) -> Batch:
    """Stage the cells of `batch` as the partitions of `donors`. `manifest` has their new donor column."""
    stored = replace(manifest, donor_column=None, batches=(replace(batch, name_prefix=""),))
    with staging.open_cells(name, stored) as cells:
        imported = staging.import_cells(cells, batch.origin, manifest.value_scale, manifest.donor_column, donors=donors)
    errors = {key: text for key, text in batch.unreadable_columns.items() if key != manifest.donor_column}
    return replace(imported.batches[0], name_prefix=batch.name_prefix, unreadable_columns=errors)


def _read_cell_values(layout: SiteLayout, version: Registration, attribution: Attribution) -> tuple[Array, list[str]]:
    """Return each stored cell's index into the keys of the attribution's donors, or -1, and those keys."""
    if record := find_row_record(layout, attribution):
        indices, values = record.indices, record.values
    else:
        indices, values = read_row_donors(layout, attribution, open_dataset(layout, attribution.digest))
    cell_count = get_manifest(version).cell_count
    with suppress(IndexError):
        for rows in indices[indices >= 0], indices, np.delete(indices, read_withdrawn_rows(layout, attribution.digest)):
            if len(rows) == cell_count:
                return rows, list(values)
    raise InputError("its imported cells are not those of its prepared dataset")


def _stage_partitions(layout: SiteLayout, staging: Staging, registry: Registry, version: Registration) -> Manifest:
    name, manifest = version.info.name, get_manifest(version)
    attribution = registry.attributions[name, version.info.digest]
    indices, values = _read_cell_values(layout, version, attribution)
    erased = {item.donors[0] for item in registry.dataset_withdrawals if item[::2] == (attribution.digest, name)}
    result, batches = replace(manifest, donor_column=attribution.donor_column or manifest.donor_column), []
    bounds = np.cumsum([0, *(sum(item.cell_count for item in batch.partitions) for batch in manifest.batches)])
    for batch, (start, stop) in zip(manifest.batches, pairwise(bounds), strict=True):
        counts = dict(zip(values, count_codes(indices[start:stop], len(values)).tolist(), strict=True))
        if all(counts.get(item.donor or "") == item.cell_count for item in batch.partitions):
            batches.append(batch)
        elif kept := [value for value in values if counts[value] and value not in erased]:
            positions = {value: index for index, value in enumerate(kept)}
            table = np.array([*(positions.get(value, -1) for value in values), -1], np.int32)
            batch = repartition_batch(staging, name, result, batch, Donors(kept, table[indices[start:stop]]))
            # Reading the source again would not give these partitions.
            batch = replace(batch, origin=replace(batch.origin, interpretation=None))
            keys = [attribution.donors[value].person_key for value in kept]
            partitions = (replace(item, person_key=key) for item, key in zip(batch.partitions, keys, strict=True))
            batches.append(replace(batch, partitions=tuple(partitions)))
    return replace(result, batches=tuple(batches))


def align_partitions(layout: SiteLayout, version: Registration, thread_count: int) -> None:
    """Divide the stored cells of `version` as its attribution does. It does nothing if either changes meanwhile."""
    name, registry = version.info.name, read_registry(layout)
    restore_cells(layout, version, thread_count=thread_count)
    with stage_import(layout, thread_count=thread_count) as staging:
        manifest = _stage_partitions(layout, staging, registry, version)
        attribution = registry.attributions[name, version.info.digest]
        with lock_datasets_and_withdrawals(layout):
            registration, registry = read_registration(layout, name), read_registry(layout)
            versions = registration.list_versions() if registration else []
            if version not in versions or registry.attributions[name, version.info.digest] != attribution:
                return
            file_names, donors = manifest.group_file_names(), dict(attribution.donors)
            donors |= {value: replace(donors[value], file_names=names) for value, names in file_names.items()}
            entry = RegistryEntry(registry.next_serial_number, attributions=(replace(attribution, donors=donors),))
            write_tombstone(layout, entry)
            staging.install_files(name, manifest)
            *predecessors, current = (
                replace(item, manifest=manifest) if item == version else item for item in versions
            )
            write_registration(layout, replace(current, predecessors=tuple(predecessors)))
    delete_unreferenced_cells(layout)
