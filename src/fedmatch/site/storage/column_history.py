"""The columns that a dataset's cells have had in the site's other datasets.

Preparing the same cells again, for example with one more linkable gene, gives another digest but the same meta-cells.
An edit between the two datasets' releases has to stay hidden too.
"""

from contextlib import suppress

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.releases.columns import Voters, label_metacells
from fedmatch.releases.interfaces import LabelledColumn
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.columns import ColumnStore
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout


def _find_cells(dataset: PreparedDataset, other: PreparedDataset) -> Array:
    """Return the stored index in `other` of each stored cell of `dataset`, or -1."""
    if dataset.source_hash == other.source_hash and dataset.cell_count == other.cell_count:
        return other.restore_input_order(np.arange(other.cell_count))[dataset.cell_order[:]]
    if dataset.cell_hashes is None or other.cell_hashes is None:
        return np.full(dataset.cell_count, -1)
    hashes, other_hashes = dataset.cell_hashes[:], other.cell_hashes[:]
    order = np.argsort(other_hashes, kind="stable")
    indices = order[np.searchsorted(other_hashes[order], hashes).clip(max=len(order) - 1)]
    return np.where(other_hashes[indices] == hashes, indices, -1)


def _convert_columns(
    voters: Voters, dataset: PreparedDataset, other: PreparedDataset, columns: list[LabelledColumn]
) -> list[LabelledColumn]:
    """Return the `columns` of `other`, oldest first, as if they had been released from `dataset`."""
    indices = _find_cells(dataset, other)
    if indices.max() < 0:
        return []
    has_same_metacells = dataset.shared_metacell_count == other.shared_metacell_count and (
        np.array_equal(dataset.metacell_offsets[:], other.metacell_offsets[:])
        and np.array_equal(indices, np.arange(dataset.cell_count))
    )
    if has_same_metacells:
        return columns
    converted: list[LabelledColumn] = []
    for column in columns:
        codes = np.append(column.cell_codes, len(column.values))[indices]
        converted.append(label_metacells(voters, column.values, codes, converted))
    return converted


def list_earlier_columns(layout: SiteLayout, dataset: PreparedDataset, voters: Voters) -> list[LabelledColumn]:
    """Return every column of the cells of `dataset` whose labels may have left the site."""
    earlier_columns = ColumnStore(layout, dataset.digest).list_revisions()
    digests = {item.info.digest for item in list_all_registrations(layout) if item.info.side == dataset.side}
    for digest in sorted(digests - {dataset.digest}):
        if columns := ColumnStore(layout, digest).list_revisions():
            with suppress(DamagedDatasetError):  # A lost dataset must not stop the releases of all others.
                earlier_columns += _convert_columns(voters, dataset, open_dataset(layout, digest), columns)
    return earlier_columns
