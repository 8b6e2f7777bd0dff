"""Which input rows of a prepared dataset each donor has."""

from collections import Counter
from collections.abc import Iterator

import numpy as np

from fedmatch.arrays import Array, list_ranges, sort_distinct
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError, open_array
from fedmatch.site.donors.records import Attribution, ErasedCells, RowDonors
from fedmatch.site.donors.registry import Registry, read_registry
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.datasets import open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones, write_tombstone

_BLOCK_CELL_COUNT = 2**18


def list_row_records(layout: SiteLayout, name: str, digest: str) -> list[RowDonors]:
    records = read_tombstones(layout, RowDonors).values()
    return [item for item in records if (item.dataset_name, item.digest) == (name, digest)]


def find_row_record(layout: SiteLayout, attribution: Attribution) -> RowDonors | None:
    """Release 0.5.0 could leave the record of an attribution with other donors, which then does not apply."""
    records = list_row_records(layout, attribution.dataset_name, attribution.digest)
    if attribution.rows_digest:
        if records := [item for item in records if item.content_digest == attribution.rows_digest]:
            return records[0]
        raise DamagedDatasetError(
            f"the registry has lost the donors of the cells of dataset {attribution.dataset_name}; restore the site "
            "from a backup"
        )
    for record in reversed(records):
        is_known = np.array([*(value in attribution.donors for value in record.values), True])
        if is_known.all() or is_known[record.indices].all():
            return record
    return None


def read_remaining_mask(layout: SiteLayout, version: Registration) -> Array:
    """Return whether each input row of `version` has a cell that is not erased."""
    withdrawn_rows = read_withdrawn_rows(layout, version.info.digest)
    try:
        row_count = open_dataset(layout, version.info.digest).cell_count
    except DamagedDatasetError:
        if version.manifest is None or version.info.digest in list_unredacted_digests(layout):
            raise
        row_count = version.manifest.cell_count + len(withdrawn_rows)
    return ~np.isin(np.arange(row_count, dtype=np.int32), withdrawn_rows, kind="table")


def list_unredacted_digests(layout: SiteLayout) -> set[str]:
    """Return the datasets with a withdrawn donor whose rows are not recorded yet."""
    recorded = {(cells.digest, cells.token) for cells in read_tombstones(layout, ErasedCells).values()}
    return {item.digest for item in read_registry(layout).dataset_withdrawals if item[:2] not in recorded}


def iterate_cell_donors(
    layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset
) -> Iterator[tuple[slice, Array]]:
    """Yield blocks of the stored order, with each cell's index into the donors of `attribution`, or -1."""
    if stored := find_row_record(layout, attribution):
        row_indices, names = stored.indices, stored.values
        positions = {value: index for index, value in enumerate(attribution.donors)}
    else:
        names = dataset.donor_names
        positions = {donor.person_key: index for index, donor in enumerate(attribution.donors.values())}
    donors = np.array([*(positions.get(name, -1) for name in names), -1], np.int32)
    for cells in list_ranges(dataset.cell_count, _BLOCK_CELL_COUNT):
        block = open_array(dataset, "cell_order" if stored else "cell_donors")[cells]
        yield cells, donors.take(row_indices[block] if stored else block)


def read_row_donors(
    layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset
) -> tuple[Array, tuple[str, ...]]:
    """Return each input row's index into the donors of `attribution`, or -1, and the values of those donors."""
    indices = np.empty(dataset.cell_count, np.int32)
    for cells, donors in iterate_cell_donors(layout, attribution, dataset):
        indices[open_array(dataset, "cell_order")[cells]] = donors
    return indices, tuple(attribution.donors)


def read_donor_cells(layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset, value: str) -> bytes:
    """Return the `ErasedCells.compressed_arrays` of the donor `value`."""
    index, rows, hashes = list(attribution.donors).index(value), [], [np.zeros(0, np.uint64)]
    for cells, donors in iterate_cell_donors(layout, attribution, dataset):
        erased_cells = np.flatnonzero(donors == index)
        rows.append(open_array(dataset, "cell_order")[cells][erased_cells])
        if (all_hashes := open_array(dataset, "cell_hashes")) is not None:
            hashes.append(all_hashes[cells][erased_cells])
    distinct_hashes = sort_distinct(np.concatenate(hashes))
    return ErasedCells.compress_arrays(
        np.sort(np.concatenate(rows)), distinct_hashes[distinct_hashes != 0], dataset.feature_names
    )


def record_erased_cells(layout: SiteLayout, dataset: PreparedDataset) -> None:
    """Store the rows and hashes of each withdrawn donor that lacks them. Call it with `lock_datasets` held."""
    registry, digest = read_registry(layout), dataset.digest
    tokens = {cells.token for cells in read_tombstones(layout, ErasedCells).values() if cells.digest == digest}
    for item in registry.dataset_withdrawals:
        if item.digest == digest and item.token not in tokens:
            arrays = read_donor_cells(layout, registry.attributions[item.dataset_name, digest], dataset, item.donors[0])
            write_tombstone(layout, ErasedCells(item.donors, item.dataset_name, digest, item.token, arrays))
            tokens.add(item.token)


def has_attributed_partitions(registry: Registry, version: Registration) -> bool:
    """Return whether each partition of `version` is all of one donor in its batch, by the registry. This opens no file.

    A correction changes the registry first, and `commands/partitions.py` then writes the partitions again.
    """
    if not (version.manifest and (attribution := registry.attributions.get((version.info.name, version.info.digest)))):
        return True
    counts = Counter[str | None]()
    for partition in version.manifest.partitions:
        counts[partition.donor] += partition.cell_count
    donors = attribution.donors
    return all(value in donors and donors[value].cell_count in (0, count) for value, count in counts.items())
