"""Reads which donor each cell of an old dataset has."""

from collections.abc import Collection, Sequence

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.site.donors.registry import Registry
from fedmatch.site.migration.tokens import compute_old_token
from fedmatch.site.migration.tombstones import list_old_withdrawals
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import open_version_cells
from fedmatch.site.storage.datasets import read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout

RowValues = tuple[Array, tuple[str, ...]]
"""Each input row's index into the values of the donor column, or -1, and the values that some row has."""


def may_gain_donors(registry: Registry, version: Registration) -> bool:
    """Return whether `read_version_donors` may find donors that `registry` lacks. This opens no dataset."""
    if (version.info.name, version.info.digest) in registry.attributions:
        return version.manifest is None and (version.dataset_format_version == 1 or not version.options.donor_column)
    return version.manifest is None or version.options.donor_column is not None


def _drop_unused_values(indices: Array, values: Sequence[str | None]) -> RowValues:
    counts = np.bincount(indices + 1, minlength=len(values) + 1)[1:]
    used = {index: value for index, value in enumerate(values) if value is not None and counts[index]}
    positions = np.full(len(values) + 1, -1, np.int32)
    positions[list(used)] = np.arange(len(used))
    return positions[indices], tuple(used.values())


def read_dataset_donors(layout: SiteLayout, dataset: PreparedDataset) -> RowValues:
    """Release 0.3.0 also blanked the id that the steward had named where it was that of somebody else."""
    assert dataset.cell_donors is not None
    values: Sequence[str] = dataset.donor_names
    withdrawals = [item for item in list_old_withdrawals(layout) if item.digest == dataset.digest]
    all_values = sorted(set(filter(None, values)).union(*((item.donor, *item.aliases) for item in withdrawals)))
    values = all_values if len(all_values) == len(values) else values
    values = [value or f"unknown-{index}" for index, value in enumerate(values)]
    return _drop_unused_values(dataset.restore_input_order(dataset.cell_donors), values)


def read_version_donors(
    layout: SiteLayout, version: Registration, dataset: PreparedDataset, known_values: Collection[str]
) -> RowValues | None:
    """Return None if the donors are unknown.

    A dataset of format version 1 stores none. They come from its imported cells, or else from an earlier withdrawal,
    which has only their tokens and so gives those among `known_values`.
    """
    if dataset.cell_donors is not None:
        return read_dataset_donors(layout, dataset)
    indices, withdrawn_rows = np.full(dataset.cell_count, -1, np.int32), read_withdrawn_rows(layout, dataset.digest)
    if version.manifest and version.manifest.donor_column:
        with open_version_cells(layout, version) as cells:
            indices[np.delete(np.arange(len(indices)), withdrawn_rows)] = cells.get_partition_indices()
        return _drop_unused_values(indices, [partition.donor for partition in version.manifest.partitions])
    for item in list_old_withdrawals(layout):
        if item.digest == dataset.digest and item.donor_tokens:
            indices[:], values = item.row_donors, {compute_old_token(dataset.secret, key): key for key in known_values}
            indices[withdrawn_rows] = -1
            return _drop_unused_values(indices, list(map(values.get, item.donor_tokens)))
    return None
