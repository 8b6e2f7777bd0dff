"""Finds the donors of a source whose cells a site already has. A finding only raises a question; it erases nothing."""

from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import numpy as np
from scipy.sparse import coo_array, csr_array

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.protocol.spec import Side
from fedmatch.site.donors.hashes import MIN_VALUE_COUNT, CellHashes, hash_cells
from fedmatch.site.donors.records import ErasedCells
from fedmatch.site.donors.registry import Registry
from fedmatch.site.donors.rows import read_row_donors
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones

_MAX_SLICE_SIZE = 2**21
"""Bounds the memory of a comparison, which takes the hashes in slices by their remainder."""


class Copy(NamedTuple):
    """Over half of the smaller of two donors' distinct cells have the exact values of one of the other's."""

    donor_index: int
    dataset_name: str
    digest: str
    stored_donor: str | None
    """None if the stored cells have no donor."""
    cell_count: int
    is_exact: bool
    """Whether neither donor has another cell."""
    is_erased: bool


class _StoredCells(NamedTuple):
    hashes: Array
    donor_indices: Array
    donors: Sequence[str | None]


class _Candidate(NamedTuple):
    dataset_name: str
    digest: str
    read_cells: Callable[[], _StoredCells]
    is_erased: bool = False


def _create_incidence(hash_indices: Array, donor_indices: Array, shape: tuple[int, int]) -> csr_array:
    """Return the matrix that is 1 where a donor has a hash."""
    matrix = csr_array((np.ones(len(hash_indices), bool), (donor_indices, hash_indices)), shape)
    return matrix.astype(np.int64)


def compare_hashes(
    cells: CellHashes, donor_indices: Array, other_hashes: Array, other_donor_indices: Array
) -> Iterator[tuple[int, int, int, bool]]:
    """Yield both donor indices, `Copy.cell_count` and `Copy.is_exact` of each copy. Hash 0 and donor -1 are skipped."""
    counts = int(donor_indices.max()) + 1, int(other_donor_indices.max(initial=-1)) + 1
    shared, informative_shared = csr_array(counts, dtype=np.int64), csr_array(counts, dtype=np.int64)
    sizes, informative_sizes, other_sizes = (np.zeros(count, np.int64) for count in (counts[0], *counts))
    slice_count = (len(donor_indices) + len(other_hashes)) // _MAX_SLICE_SIZE + 1
    for remainder in range(slice_count):
        rows, other_rows = (
            np.flatnonzero((hashes % np.uint64(slice_count) == remainder) & (hashes != 0) & (donors >= 0))
            for hashes, donors in ((cells.hashes, donor_indices), (other_hashes, other_donor_indices))
        )
        distinct, indices = np.unique(np.append(cells.hashes[rows], other_hashes[other_rows]), return_inverse=True)
        indices, other_indices, is_informative = *np.split(indices, [len(rows)]), cells.is_informative[rows]
        own = _create_incidence(indices, donor_indices[rows], (counts[0], len(distinct)))
        informative = _create_incidence(indices[is_informative], donor_indices[rows][is_informative], own.shape)
        other = _create_incidence(other_indices, other_donor_indices[other_rows], (counts[1], len(distinct)))
        shared, informative_shared = shared + own @ other.T, informative_shared + informative @ other.T
        for totals, matrix in ((sizes, own), (informative_sizes, informative), (other_sizes, other)):
            totals += np.diff(matrix.indptr)
    pairs = coo_array(informative_shared)
    is_copy = 2 * pairs.data > np.minimum(informative_sizes[pairs.row], other_sizes[pairs.col])
    for index, other_index in zip(pairs.row[is_copy].tolist(), pairs.col[is_copy].tolist(), strict=True):
        count = int(shared[index, other_index])
        yield index, other_index, count, bool(sizes[index] == other_sizes[other_index] == count)


def _read_prepared_cells(layout: SiteLayout, registry: Registry, version: Registration) -> _StoredCells:
    dataset = open_dataset(layout, version.info.digest)
    assert dataset.cell_hashes is not None
    hashes = dataset.restore_input_order(dataset.cell_hashes)
    if (attribution := registry.attributions.get((version.info.name, version.info.digest))) is None:
        return _StoredCells(hashes, np.zeros(len(hashes), np.int32), [None])
    return _StoredCells(hashes, *read_row_donors(layout, attribution, dataset))


def _read_erased_cells(cells: ErasedCells) -> _StoredCells:
    hashes = cells.cell_hashes
    return _StoredCells(hashes, np.zeros(len(hashes), np.int32), cells.aliases[:1] or [None])


def _list_candidates(
    layout: SiteLayout, registry: Registry, side: Side, feature_names: set[str], workers: Workers
) -> dict[tuple[str, ...], list[_Candidate]]:
    """Return the site's cells by the features on which they can be compared."""
    candidates, dataset_features = defaultdict(list), {}
    for version in list_all_registrations(layout):
        name, digest = version.info.name, version.info.digest
        with suppress(DamagedDatasetError):
            if version.info.side == side and (dataset := open_dataset(layout, digest)).cell_hashes is not None:
                dataset_features[digest] = dataset.feature_names
                read_cells = partial(_read_prepared_cells, layout, registry, version)
                candidates[dataset.feature_names].append(_Candidate(name, digest, read_cells))
    for cells in read_tombstones(layout, ErasedCells).values():
        candidate = _Candidate(cells.dataset_name, cells.digest, partial(_read_erased_cells, cells), is_erased=True)
        candidates[cells.feature_names or dataset_features.get(cells.digest, ())].append(candidate)
    return {key: items for key, items in candidates.items() if len(feature_names.intersection(key)) >= MIN_VALUE_COUNT}


def find_copies(
    layout: SiteLayout, registry: Registry, source: CellSource, donor_indices: Array, workers: Workers
) -> list[Copy]:
    """Compare `source` with every dataset that can be read, and with the hashes of the withdrawn cells."""
    copies = []
    for features, candidates in _list_candidates(
        layout, registry, source.side, set(source.feature_names), workers
    ).items():
        cells = hash_cells(source, features, workers)
        for name, digest, read_cells, is_erased in candidates:
            with suppress(DamagedDatasetError):
                stored = read_cells()
                for index, stored_index, *finding in compare_hashes(cells, donor_indices, *stored[:2]):
                    count, is_exact = finding[0], bool(finding[1])
                    copies.append(Copy(index, name, digest, stored.donors[stored_index], count, is_exact, is_erased))
    return copies
