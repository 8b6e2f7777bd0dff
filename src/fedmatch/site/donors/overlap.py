"""Everything that a source has in common with the cells that a site stores or has erased."""

from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from functools import partial

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.copies import Comparison, Copy, iterate_comparisons
from fedmatch.site.donors.hashes import hash_cells
from fedmatch.site.donors.joins import Join, JoinedSource, join_version
from fedmatch.site.donors.reduced_copies import compare_feature_checksums, compare_reduced_hashes
from fedmatch.site.donors.registry import Registry
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.layout import SiteLayout


class Overlap:
    def __init__(self, source: JoinedSource) -> None:
        self.source = source
        self.copies: list[Copy] = []
        self.joins: dict[tuple[str, str], Join] = {}
        """The joins that the caller needs, by dataset name and digest."""
        self.repeated_batches: dict[str, dict[int, bool]] = {}
        """The `Join.shared_batches` for the digest of each readable version of its own name."""
        self.incomplete_digests: set[str] = set()
        """The versions of its own name that have a cell which the source lacks, in a batch that it shares."""
        self.added_indices: set[int] | None = None
        """The source's donors with a cell that the name's current version lacks. None if that is unknown."""


def _list_added_indices(donor_indices: Array, joined_rows: Array) -> set[int]:
    is_added = np.ones(len(donor_indices), bool)
    is_added[joined_rows[joined_rows >= 0]] = False
    return set(np.flatnonzero(np.bincount(donor_indices[is_added])).tolist())


def _list_reduced_copies(erased: Comparison, cells: CellSource, source: JoinedSource) -> list[Copy]:
    names = set(cells.feature_names)
    missing_indices = [index for index, name in enumerate(erased.feature_names) if name not in names]
    return [
        Copy(index, erased.dataset_name, erased.digest, erased.stored.donors[0], count, False, True)
        for index, count in compare_reduced_hashes(
            erased.hashes, source.donor_indices, erased.stored.hashes, missing_indices
        )
    ]


def find_overlap(
    layout: SiteLayout,
    registry: Registry,
    cells: CellSource,
    source: JoinedSource,
    current_digest: str | None,
    is_join_needed: Callable[[Registration], bool],
    workers: Workers,
) -> Overlap:
    """Compare `cells` with every dataset that can be read, and with the hashes of the withdrawn cells."""
    overlap, compute_hashes = Overlap(source), partial(hash_cells, cells, workers=workers)
    for comparison in iterate_comparisons(
        layout,
        registry,
        cells.side,
        cells.feature_names,
        compute_hashes,
        source.donor_indices,
        workers,
        source.dataset_name,
    ):
        overlap.copies += comparison.copies
        if (version := comparison.version) is None:
            overlap.copies += () if comparison.copies else _list_reduced_copies(comparison, cells, source)
            continue
        try:
            join, rows = join_version(layout, source, version, comparison)
        except DamagedDatasetError:
            continue
        found = {copy[:4] for copy in comparison.copies}
        overlap.copies += [copy for copy in join.list_copies() if copy[:4] not in found]
        if is_join_needed(version):
            overlap.joins[version.info.name, version.info.digest] = join
        if version.info.name == source.dataset_name:
            overlap.repeated_batches[version.info.digest] = join.shared_batches
            if any((rows[join.batch_ranges[index]] < 0).any() for index in join.shared_batches):
                overlap.incomplete_digests.add(version.info.digest)
            if version.info.digest == current_digest:
                overlap.added_indices = _list_added_indices(source.donor_indices, rows)
                source = overlap.source = source.relate_to(join)
    found = {copy[:4] for copy in overlap.copies}
    copies = compare_feature_checksums(registry, cells, source.donor_indices, workers)
    overlap.copies += [copy for copy in copies if copy[:4] not in found]
    return overlap


def join_own_versions(
    layout: SiteLayout,
    registry: Registry,
    cells: CellSource,
    source: JoinedSource,
    digests: Container[str],
    workers: Workers,
) -> Iterator[Join]:
    """Join `cells` with those versions `digests` of their own name that can be read."""

    def select_version(version: Registration | None) -> bool:
        return version is not None and version.info.name == source.dataset_name and version.info.digest in digests

    arguments = cells.side, cells.feature_names, partial(hash_cells, cells, workers=workers), source.donor_indices
    for comparison in iterate_comparisons(layout, registry, *arguments, workers, source.dataset_name, select_version):
        assert comparison.version is not None
        with suppress(DamagedDatasetError):
            yield join_version(layout, source, comparison.version, comparison)[0]
