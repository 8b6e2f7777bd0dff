"""Gives the donors of an import to the earlier versions of its name that were prepared without any."""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.hashes import hash_cells
from fedmatch.site.donors.records import RowDonors
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.datasets import open_dataset, read_withdrawn_rows
from fedmatch.site.storage.layout import SiteLayout


def _read_hashes(
    layout: SiteLayout, version: Registration, workers: Workers
) -> tuple[tuple[str, ...], Array, Array] | None:
    """Return the features of `version`, the hashes of its remaining cells, and whether each input row remains."""
    dataset = open_dataset(layout, version.info.digest)
    is_remaining = np.ones(dataset.cell_count, bool)
    is_remaining[read_withdrawn_rows(layout, dataset.digest)] = False
    if manifest := version.manifest:
        with open_cells(layout, version.info.name, manifest) as cells, suppress(DamagedDatasetError):
            hashes = hash_cells(cells, manifest.feature_names, workers).hashes
            # Another name with the same digest may have had the withdrawals.
            return manifest.feature_names, hashes, is_remaining | (len(hashes) == len(is_remaining))
    if dataset.cell_hashes is None:
        return None
    return dataset.feature_names, dataset.restore_input_order(dataset.cell_hashes)[is_remaining], is_remaining


def assign_rows(
    layout: SiteLayout,
    versions: Iterable[Registration],
    source: CellSource,
    donor_indices: Array,
    values: Sequence[str],
    workers: Workers,
) -> Iterator[RowDonors]:
    """Yield the donors of each of `versions` whose cells are exactly the first ones of `source`, in its order."""
    for version in versions:
        with suppress(DamagedDatasetError):
            if stored := _read_hashes(layout, version, workers):
                feature_names, hashes, is_remaining = stored
                if np.array_equal(hash_cells(source, feature_names, workers).hashes[: len(hashes)], hashes):
                    indices = np.full(len(is_remaining), -1, np.int32)
                    indices[is_remaining] = donor_indices[: len(hashes)]
                    yield RowDonors.create(version.info.name, version.info.digest, indices, values)
