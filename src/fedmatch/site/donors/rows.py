"""Which input rows of a prepared dataset each donor has."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.site.donors.records import Attribution, ErasedCells, RowDonors
from fedmatch.site.donors.registry import read_registry
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones, write_tombstone


def read_row_donors(
    layout: SiteLayout, attribution: Attribution, dataset: PreparedDataset
) -> tuple[Array, tuple[str, ...]]:
    """Return each input row's index into the donors of `attribution`, or -1, and the values of those donors."""
    values, key = tuple(attribution.donors), (attribution.dataset_name, attribution.digest)
    if stored := [
        item for item in read_tombstones(layout, RowDonors).values() if (item.dataset_name, item.digest) == key
    ]:
        indices, names = stored[-1].indices, stored[-1].values
        positions = {value: index for index, value in enumerate(values)}
    else:
        assert dataset.cell_donors is not None
        indices, names = dataset.restore_input_order(dataset.cell_donors), dataset.donor_names
        positions = {donor.person_key: index for index, donor in enumerate(attribution.donors.values())}
    return np.array([*(positions.get(name, -1) for name in names), -1], np.int32)[indices], values


def record_erased_cells(layout: SiteLayout, dataset: PreparedDataset) -> None:
    """Store the rows and hashes of each withdrawn donor that lacks them. Call it with `lock_datasets` held."""
    registry, digest = read_registry(layout), dataset.digest
    tokens = {cells.token for cells in read_tombstones(layout, ErasedCells).values() if cells.digest == digest}
    for item in registry.dataset_withdrawals:
        if item.digest == digest and item.token not in tokens:
            indices, values = read_row_donors(layout, registry.attributions[item.dataset_name, digest], dataset)
            is_erased, hashes = indices == values.index(item.donors[0]), np.zeros(0, np.uint64)
            if dataset.cell_hashes is not None:
                hashes = np.unique(dataset.cell_hashes[:][is_erased[dataset.cell_order]])
            arrays = ErasedCells.compress_arrays(np.flatnonzero(is_erased), hashes[hashes != 0], dataset.feature_names)
            write_tombstone(layout, ErasedCells(item.donors, item.dataset_name, digest, item.token, arrays))
            tokens.add(item.token)
