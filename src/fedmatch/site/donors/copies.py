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
from fedmatch.datasets.store.manifest import Manifest
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.protocol.spec import Side
from fedmatch.site.donors.hashes import MIN_VALUE_COUNT, CellHashes, hash_cells
from fedmatch.site.donors.records import ErasedCells
from fedmatch.site.donors.registry import Registry
from fedmatch.site.donors.rows import read_row_donors
from fedmatch.site.storage.catalog import Registration, list_all_registrations
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout
from fedmatch.site.storage.tombstones import read_tombstones

_MAX_SLICE_SIZE = 2**21
"""Bounds the memory of a comparison, which takes the hashes in slices by their remainder."""


class Copy(NamedTuple):
    """Two donors with over half of the smaller one's distinct cells in common, or with a cell that `joins.py` joins.

    If a source and a dataset are nested, one cell suffices that no other donor of either has: it is the same cell.
    """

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
    version: Registration | None = None
    """None for erased cells."""


class Comparison(NamedTuple):
    dataset_name: str
    digest: str
    version: Registration | None
    """None for erased cells."""
    feature_names: tuple[str, ...]
    hashes: CellHashes
    """The source's cells, over `feature_names`."""
    stored: _StoredCells
    copies: list[Copy]


def _create_incidence(hash_indices: Array, donor_indices: Array, shape: tuple[int, int]) -> csr_array:
    """Return the matrix that is 1 where a donor has a hash."""
    matrix = csr_array((np.ones(len(hash_indices), bool), (donor_indices, hash_indices)), shape)
    return matrix.astype(np.int64)


def compare_hashes(
    cells: CellHashes, donor_indices: Array, other_hashes: Array, other_donor_indices: Array
) -> Iterator[tuple[int, int, int, bool]]:
    """Yield both donor indices, `Copy.cell_count` and `Copy.is_exact` of each copy. Hash 0 and donor -1 are skipped."""
    if not other_hashes.any() or other_donor_indices.max() < 0:
        return
    shape = int(donor_indices.max()) + 1, int(other_donor_indices.max()) + 1
    shared, informative_shared, exclusive_shared = (csr_array(shape, dtype=np.int64) for _ in range(3))
    sizes, informative_sizes, other_sizes = (np.zeros(count, np.int64) for count in (shape[0], *shape))
    is_subset = is_superset = True
    slice_count = (len(donor_indices) + len(other_hashes)) // _MAX_SLICE_SIZE + 1
    for remainder in range(slice_count):
        rows, other_rows = (
            np.flatnonzero((hashes % np.uint64(slice_count) == remainder) & (hashes != 0) & (donors >= 0))
            for hashes, donors in ((cells.hashes, donor_indices), (other_hashes, other_donor_indices))
        )
        distinct, indices = np.unique(np.append(cells.hashes[rows], other_hashes[other_rows]), return_inverse=True)
        indices, other_indices = np.split(indices, [len(rows)])
        own = _create_incidence(indices, donor_indices[rows], (shape[0], len(distinct)))
        other = _create_incidence(other_indices, other_donor_indices[other_rows], (shape[1], len(distinct)))
        is_informative = np.zeros(len(distinct), bool)
        is_informative[indices] = cells.is_informative[rows]
        donor_counts, other_donor_counts = own.sum(axis=0), other.sum(axis=0)
        is_exclusive, transposed = is_informative & (donor_counts == 1) & (other_donor_counts == 1), other.T.tocsr()
        shared = shared + own @ transposed
        informative_shared = informative_shared + own.multiply(is_informative) @ transposed
        exclusive_shared = exclusive_shared + own.multiply(is_exclusive) @ transposed
        sizes += own.sum(axis=1)
        informative_sizes += own @ is_informative
        other_sizes += other.sum(axis=1)
        is_subset, is_superset = is_subset and other_donor_counts.all(), is_superset and donor_counts.all()
    pairs = coo_array(informative_shared)
    is_copy = 2 * pairs.data > np.minimum(informative_sizes[pairs.row], other_sizes[pairs.col])
    copies = set(zip(pairs.row[is_copy].tolist(), pairs.col[is_copy].tolist(), strict=True))
    if is_subset or is_superset:
        copies.update(zip(*(indices.tolist() for indices in exclusive_shared.nonzero()), strict=True))
    for index, other_index in sorted(copies):
        count = int(shared[index, other_index])
        yield index, other_index, count, bool(sizes[index] == other_sizes[other_index] == count)


def _read_prepared_cells(layout: SiteLayout, registry: Registry, version: Registration) -> _StoredCells:
    dataset = open_dataset(layout, version.info.digest)
    hashes = np.zeros(dataset.cell_count, np.uint64)
    if dataset.cell_hashes is not None:
        hashes = dataset.restore_input_order(dataset.cell_hashes)
    if (attribution := registry.attributions.get((version.info.name, version.info.digest))) is None:
        return _StoredCells(hashes, np.zeros(len(hashes), np.int32), [None])
    return _StoredCells(hashes, *read_row_donors(layout, attribution, dataset))


def _read_erased_cells(cells: ErasedCells) -> _StoredCells:
    hashes = cells.cell_hashes
    return _StoredCells(hashes, np.zeros(len(hashes), np.int32), cells.aliases[:1] or [None])


def _read_imported_cells(
    layout: SiteLayout, name: str, manifest: Manifest, feature_names: tuple[str, ...], workers: Workers
) -> _StoredCells:
    donors = list(dict.fromkeys(partition.donor for partition in manifest.partitions))
    donor_indices = np.array([donors.index(partition.donor) for partition in manifest.partitions], np.int32)
    with open_cells(layout, name, manifest) as cells:
        hashes = hash_cells(cells, feature_names, workers).hashes
        return _StoredCells(hashes, donor_indices[cells.get_partition_indices()], donors)


def _read_prepared_features(layout: SiteLayout, digest: str) -> tuple[str, ...]:
    """Return the features of the dataset's `cell_hashes`; none if it has no hashes or is lost."""
    with suppress(DamagedDatasetError):
        return open_dataset(layout, digest).feature_names
    return ()


def _list_candidates(
    layout: SiteLayout, registry: Registry, side: Side, source_features: set[str], workers: Workers, own_name: str
) -> dict[tuple[str, ...], list[_Candidate]]:
    """Return the site's cells by the features on which they can be compared. Stored hashes save reading the values.

    The versions of `own_name` are included however few, because their cell names count too. The current one
    comes first.
    """
    candidates = defaultdict(list)
    versions = [item for item in list_all_registrations(layout) if item.info.side == side]
    own_versions = [item for item in versions if item.info.name == own_name]
    for version in (*own_versions[::-1], *(item for item in versions if item.info.name != own_name)):
        name, digest, manifest = version.info.name, version.info.digest, version.manifest
        features = _read_prepared_features(layout, digest)
        read_cells = partial(_read_prepared_cells, layout, registry, version)
        if manifest and not (features and source_features.issuperset(features)):
            features = tuple(sorted(source_features.intersection(manifest.feature_names)))
            read_cells = partial(_read_imported_cells, layout, name, manifest, features, workers)
        candidates[features].append(_Candidate(name, digest, read_cells, version))
    for cells in read_tombstones(layout, ErasedCells).values():
        candidate = _Candidate(cells.dataset_name, cells.digest, partial(_read_erased_cells, cells))
        candidates[cells.feature_names or _read_prepared_features(layout, cells.digest)].append(candidate)
    for features, items in candidates.items():
        if len(source_features.intersection(features)) < MIN_VALUE_COUNT:
            items[:] = [item for item in items if item.version and item.dataset_name == own_name]
    return {features: items for features, items in candidates.items() if items}


def iterate_comparisons(
    layout: SiteLayout,
    registry: Registry,
    side: Side,
    feature_names: Sequence[str],
    compute_hashes: Callable[[tuple[str, ...]], CellHashes | None],
    donor_indices: Array,
    workers: Workers,
    own_name: str = "",
    select_version: Callable[[Registration | None], bool] = lambda version: True,
) -> Iterator[Comparison]:
    """`compute_hashes` returns the hashes of the cells over the given features, or None if they are unknown.

    `select_version` gets None for erased cells.
    """
    for features, candidates in _list_candidates(layout, registry, side, set(feature_names), workers, own_name).items():
        candidates = [item for item in candidates if select_version(item.version)]
        if not candidates or (cells := compute_hashes(features)) is None:
            continue
        for name, digest, read_cells, version in candidates:
            try:
                stored = read_cells()
            except DamagedDatasetError:
                continue
            copies = [
                Copy(index, name, digest, stored.donors[stored_index], count, is_exact, version is None)
                for index, stored_index, count, is_exact in compare_hashes(cells, donor_indices, *stored[:2])
            ]
            yield Comparison(name, digest, version, features, cells, stored, copies)


def compare_with_site(
    layout: SiteLayout,
    registry: Registry,
    side: Side,
    feature_names: Sequence[str],
    compute_hashes: Callable[[tuple[str, ...]], CellHashes | None],
    donor_indices: Array,
    workers: Workers,
) -> list[Copy]:
    comparisons = iterate_comparisons(layout, registry, side, feature_names, compute_hashes, donor_indices, workers)
    return [copy for comparison in comparisons for copy in comparison.copies]


def find_copies(
    layout: SiteLayout, registry: Registry, source: CellSource, donor_indices: Array, workers: Workers
) -> list[Copy]:
    """Compare `source` with every dataset that can be read, and with the hashes of the withdrawn cells."""
    compute_hashes = partial(hash_cells, source, workers=workers)
    return compare_with_site(
        layout, registry, source.side, source.feature_names, compute_hashes, donor_indices, workers
    )
