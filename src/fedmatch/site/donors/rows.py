"""Which input rows of a prepared dataset each donor has."""

from collections.abc import Iterator

import numpy as np

from fedmatch.arrays import Array, list_ranges, sort_distinct
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import open_array
from fedmatch.site.donors.records import Attribution, ErasedCells, RowDonors
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones, write_tombstone

_BLOCK_CELL_COUNT = 2**18


def iterate_cell_donors(
    layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset
) -> Iterator[tuple[slice, Array]]:
    """Yield blocks of the stored order, with each cell's index into the donors of `attribution`, or -1."""
    key, tombstones = (attribution.dataset_name, attribution.digest), read_tombstones(layout, RowDonors).values()
    if stored := [item for item in tombstones if (item.dataset_name, item.digest) == key]:
        row_indices, names = stored[-1].indices, stored[-1].values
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


def _read_donor_cells(layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset, value: str) -> bytes:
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
            arrays = _read_donor_cells(
                layout, registry.attributions[item.dataset_name, digest], dataset, item.donors[0]
            )
            write_tombstone(layout, ErasedCells(item.donors, item.dataset_name, digest, item.token, arrays))
            tokens.add(item.token)
