"""Finds, cell by cell, which cells of a source the site's datasets already have.

A stored cell is the source's cell if they have
1. the same name and the same informative values;
2. the same informative values, which no other cell of the source has, and their donors are a `Copy`;
3. the same name, if the source repeats the cell's batch and no values contradict the names.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from itertools import compress
from typing import NamedTuple

import numpy as np
import pyarrow.compute as pc
from msgspec.structs import replace

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.annotations import count_codes
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.cell_names import hash_names
from fedmatch.datasets.sources.matrices import collect_rows
from fedmatch.datasets.store.manifest import Batch, SourceFile
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.copies import Comparison, Copy
from fedmatch.site.donors.hashes import CellHashes, sum_name_hashes
from fedmatch.site.donors.rows import read_remaining_mask
from fedmatch.site.storage.catalog import Registration
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.datasets import open_dataset
from fedmatch.site.storage.layout import SiteLayout

_MAX_SLICE_SIZE = 2**22
"""Bounds the memory of a join, which takes the keys in slices by their remainder."""
_BLOCK_CELL_COUNT = 2**18


class JoinedSource(NamedTuple):
    dataset_name: str
    name_hashes: Array
    has_positional_names: bool
    donor_indices: Array
    values: Sequence[str]
    """The values of the donor column; empty without one."""
    is_addition: bool = False
    has_unrelated_names: bool = False
    """Whether the steward has stated that its cell names equal those of its own dataset only by chance."""
    has_same_files: Callable[[Batch], bool] = lambda batch: False
    other_batches: Sequence[Batch] = ()
    """The batches of the current version that it does not repeat."""
    replaced_files: Sequence[tuple[SourceFile, ...]] = ()
    """The files of the others."""

    def relate_to(self, join: "Join") -> "JoinedSource":
        """Return it with the batches that its `join` with the current version shows it to repeat."""
        batches = join.version.manifest.batches if join.version.manifest else ()
        is_repeated = [index in join.shared_batches or self.has_same_files(item) for index, item in enumerate(batches)]
        return self._replace(
            other_batches=[item for item, is_own in zip(batches, is_repeated, strict=True) if not is_own],
            replaced_files=[item.origin.files for item in compress(batches, is_repeated) if item.origin.files],
        )

    def is_attached_to(self, batch: Batch | None) -> bool:
        """Return whether `batch`, of any version, is compared with the source, or with the files that it replaces."""
        return batch is not None and (self.has_same_files(batch) or batch.origin.files in self.replaced_files)

    def is_other_batch(self, batch: Batch | None) -> bool:
        """Return whether `batch`, of any version, has a partition or the files of one of `other_batches`."""
        digests = {item.values_digest for item in batch.partitions} if batch else set()
        return any(
            (batch and batch.origin.files and batch.origin.files == other.origin.files)
            or not digests.isdisjoint(item.values_digest for item in other.partitions)
            for other in self.other_batches
        )


class Join(NamedTuple):
    """The arrays have an element for each cell of `version` that is not erased, in input order."""

    version: Registration
    stored_values: Sequence[str | None]
    stored_donors: Array
    source_donors: Array
    """The donor's index in the source, or -1 if the source lacks the cell."""
    batch_ranges: list[slice]
    shared_batches: dict[int, bool]
    """For each batch that the source repeats or shares a cell with, whether they share most of the smaller one."""

    def count_pairs(self, cells: slice = slice(None)) -> dict[tuple[int, int], int]:
        """Return the number of `cells` by their index in `stored_values` and their element of `source_donors`."""
        counts: dict[tuple[int, int], int] = {}
        stored, source = self.stored_donors[cells], self.source_donors[cells]
        for block in list_ranges(len(stored), _BLOCK_CELL_COUNT):
            codes = (stored[block].astype(np.int64) << 32) + source[block] + 1
            for code, count in zip(*(item.tolist() for item in np.unique(codes, return_counts=True)), strict=True):
                pair = code >> 32, (code & 0xFFFFFFFF) - 1
                counts[pair] = counts.get(pair, 0) + count
        return counts

    def list_copies(self) -> list[Copy]:
        info = self.version.info
        return [
            Copy(index, info.name, info.digest, self.stored_values[stored_index], count, False, False)
            for (stored_index, index), count in self.count_pairs().items()
            if min(index, stored_index) >= 0
        ]


def hash_cell_names(source: CellSource) -> Array:
    return collect_rows(map(hash_names, source.iterate_cell_names()), (source.cell_count,), np.uint64)


def join_keys(keys: Array, other_keys: Array) -> Array:
    """Return for each of `other_keys` the index of the only equal one of `keys`, or -1. The key 0 equals none."""
    indices = np.full(len(other_keys), -1, np.int32)
    slice_count = (len(keys) + len(other_keys)) // _MAX_SLICE_SIZE + 1
    for remainder in range(slice_count):
        rows, other_rows = (np.flatnonzero(item % np.uint64(slice_count) == remainder) for item in (keys, other_keys))
        rows, other_rows = rows[np.argsort(keys[rows])], other_rows[np.argsort(other_keys[other_rows])]
        sorted_keys, queries = keys[rows], other_keys[other_rows]
        starts = np.searchsorted(sorted_keys, queries)
        is_found = (np.searchsorted(sorted_keys, queries, side="right") - starts == 1) & (queries != 0)
        indices[other_rows[is_found]] = rows[starts[is_found]]
    return indices


class CellMatches(NamedTuple):
    """For each stored cell, the row of the source that has its name or its values, or -1."""

    by_name: Array
    by_values: Array
    is_equal: Array
    """Whether the row `by_name` has the cell's values."""

    @classmethod
    def find(cls, name_hashes: Array, hashes: CellHashes, stored_names: Array, stored_hashes: Array) -> "CellMatches":
        is_identical = np.array_equal(name_hashes, stored_names)
        by_name = np.arange(len(stored_names), dtype=np.int32) if is_identical else join_keys(name_hashes, stored_names)
        is_equal = (by_name >= 0) & (hashes.hashes[by_name] == stored_hashes)
        by_values = np.full(len(by_name), -1, np.int32)
        if not is_equal.all():
            by_values[~is_equal] = join_keys(hashes.hashes * hashes.is_informative, stored_hashes[~is_equal])
        return cls(by_name, by_values, is_equal)


def _list_batch_ranges(version: Registration, cell_count: int) -> list[tuple[slice, Batch | None]]:
    if version.manifest is None or version.manifest.cell_count != cell_count:
        return [(slice(0, cell_count), None)]
    ranges: list[tuple[slice, Batch | None]] = []
    for batch in version.manifest.batches:
        start = ranges[-1][0].stop if ranges else 0
        ranges.append((slice(start, start + sum(item.cell_count for item in batch.partitions)), batch))
    return ranges


def _iterate_name_hashes(
    layout: SiteLayout, version: Registration, is_remaining: Array, ranges: list[tuple[slice, Batch | None]]
) -> Iterator[Array]:
    """Yield the hashes of the names without their batch's prefix."""
    try:
        dataset = open_dataset(layout, version.info.digest)
    except DamagedDatasetError:
        if version.manifest is None:
            raise
        batches = tuple(replace(batch, name_prefix="") for batch in version.manifest.batches)
        with open_cells(layout, version.info.name, replace(version.manifest, batches=batches)) as cells:
            yield hash_cell_names(cells)
        return
    starts = [*np.flatnonzero(is_remaining)[[cells.start for cells, _ in ranges]].tolist(), len(is_remaining)]
    for start, stop, (_, batch) in zip(starts, starts[1:], ranges, strict=False):
        for first in range(start, stop, _BLOCK_CELL_COUNT):
            rows = slice(first, min(first + _BLOCK_CELL_COUNT, stop))
            names = dataset.read_cell_names(rows)
            names = pc.utf8_slice_codeunits(names, len(batch.name_prefix)) if batch and batch.name_prefix else names
            yield hash_names(names)[is_remaining[rows]]


class _VersionJoiner:
    def __init__(self, layout: SiteLayout, source: JoinedSource, version: Registration, comparison: Comparison) -> None:
        self._source, self._version, self._comparison = source, version, comparison
        self._is_own = version.info.name == source.dataset_name
        is_remaining, stored = read_remaining_mask(layout, version), comparison.stored
        cell_count = int(np.count_nonzero(is_remaining))
        if len(stored.hashes) not in (cell_count, len(is_remaining)):
            raise DamagedDatasetError(f"the imported cells of dataset {version.info.name} are incomplete")
        rows = slice(None) if len(stored.hashes) == cell_count else is_remaining
        self._donors, self._ranges = stored.donor_indices[rows], _list_batch_ranges(version, cell_count)
        blocks = _iterate_name_hashes(layout, version, is_remaining, self._ranges) if cell_count else ()
        self._names = collect_rows(blocks, (cell_count,), np.uint64)
        self._matches = CellMatches.find(source.name_hashes, comparison.hashes, self._names, stored.hashes[rows])

    def _select_copied_cells(self, cells: slice, source_rows: Array) -> Array:
        """Return whether each of `cells` and its element of `source_rows` have the two donors of a `Copy`.

        Of several batches, only one counts in which such donors share most cells. A returning donor has chance matches.
        """
        positions = {value: index for index, value in enumerate(self._comparison.stored.donors)}
        copies = [(positions[copy.stored_donor] << 32) + copy.donor_index for copy in self._comparison.copies]
        is_copied, donors, counts = source_rows >= 0, self._donors[cells], Counter[int]()
        for block in list_ranges(len(donors), _BLOCK_CELL_COUNT):
            pairs = (donors[block].astype(np.int64) << 32) + self._source.donor_indices[source_rows[block]]
            is_copied[block] &= np.isin(pairs, copies)
            distinct, pair_counts = np.unique(pairs[is_copied[block]], return_counts=True)
            counts.update(dict(zip(distinct.tolist(), pair_counts.tolist(), strict=True)))
        if len(self._ranges) > 1 and counts:
            sizes = count_codes(donors, len(positions))
            source_sizes = count_codes(self._source.donor_indices, len(self._source.values) + 1)
            is_copied &= any(
                2 * count > min(sizes[key >> 32], source_sizes[key & 0xFFFFFFFF]) for key, count in counts.items()
            )
        return is_copied

    def _has_donors_of_batch(self, cells: slice, source_rows: Array) -> bool:
        """Return whether most of the `source_rows` have an id that some of `cells` have."""
        if not self._source.values or self._comparison.stored.donors[0] is None:
            return True
        forms = {normalize_id(self._comparison.stored.donors[index]) for index in np.unique(self._donors[cells])}
        is_shared = np.array([*(normalize_id(value) in forms for value in self._source.values), False])
        return bool(2 * np.count_nonzero(is_shared[self._source.donor_indices[source_rows]]) > len(source_rows))

    def _select_renamed_donors(self, cells: slice) -> Array:
        """Return whether the donor of each of `cells` has exactly the cell names of one of the source's donors."""
        source, donors = self._source, self._donors[cells]
        sums = sum_name_hashes(self._names[cells], donors, len(self._comparison.stored.donors))
        source_sums = sum_name_hashes(source.name_hashes, source.donor_indices, max(len(source.values), 1))
        return np.append(np.isin(sums, source_sums), False)[donors]

    def _has_positions(self, batch: Batch | None) -> bool:
        return self._source.has_positional_names or bool(batch and batch.has_positional_names)

    def _join_by_values(self, cells: slice, batch: Batch | None) -> tuple[Array, bool]:
        """Return the source's row for each of `cells`, and whether two donors share most cells."""
        by_name, by_values, is_equal = (item[cells] for item in self._matches)
        is_copied = self._select_copied_cells(cells, rows := np.where(is_equal, by_name, by_values))
        if (has_copy := bool(is_copied.any())) and self._is_own:
            return rows, True
        is_named = is_equal & self._comparison.hashes.is_informative[by_name]
        is_named &= has_copy or not (self._has_positions(batch) or (self._is_own and self._source.has_unrelated_names))
        return np.where(is_copied | is_named, rows, -1), has_copy

    def _join_by_names(self, cells: slice, batch: Batch | None, rows: Array, is_repeated: bool) -> Array | None:
        """Complete the `rows` that the values give. Return None unless the names show a repetition of `cells`."""
        by_name, has_value_match = self._matches.by_name[cells], rows >= 0
        if self._has_positions(batch):  # Equal sets of row numbers are common, so they count only for the same file.
            is_same = is_repeated and not has_value_match.any()
            return np.where(self._select_renamed_donors(cells), by_name, -1) if is_same else None
        named_rows, is_contradicted = by_name[by_name >= 0], (has_value_match & (rows != by_name)).any()
        if is_contradicted or 2 * len(named_rows) <= min(len(by_name), len(self._source.name_hashes)):
            return None
        return (
            np.where(by_name >= 0, by_name, rows)
            if is_repeated or self._has_donors_of_batch(cells, named_rows)
            else None
        )

    def join_cells(self) -> tuple[Join, Array]:
        source, rows, repeated = self._source, np.empty(len(self._donors), np.int32), set()
        has_same_files = [source.is_attached_to(batch) for _, batch in self._ranges]
        for index, (cells, batch) in enumerate(self._ranges):
            rows[cells], has_copy = self._join_by_values(cells, batch)
            repeated.update([index] * has_copy)
        # Batches can number their cells alike, so names alone identify one only if no values or files do.
        known = repeated.union(index for index, is_same in enumerate(has_same_files) if is_same)
        named_rows = {
            index: self._join_by_names(cells, batch, rows[cells], index in known)
            for index, (cells, batch) in enumerate(self._ranges)
            if self._is_own and not source.has_unrelated_names
            if index in known or not (known or source.is_other_batch(batch))
        }
        found = {index: item for index, item in named_rows.items() if item is not None and (item >= 0).any()}
        if source.is_addition:
            repeated.update(found)
        elif known or len(found) == 1:
            for index, item in found.items():
                rows[self._ranges[index][0]] = item
        counts = [int(np.count_nonzero(rows[cells] >= 0)) for cells, _ in self._ranges]
        batches = {
            index: 2 * count > min(cells.stop - cells.start, len(source.name_hashes))
            for index, (count, (cells, _)) in enumerate(zip(counts, self._ranges, strict=True))
            if count or index in repeated
        }
        values = self._comparison.stored.donors
        source_donors = self._source.donor_indices.astype(np.min_scalar_type(-len(self._source.values) - 1))[rows]
        source_donors[rows < 0] = -1
        stored_donors = self._donors.astype(np.min_scalar_type(-len(values) - 1))
        ranges = [cells for cells, _ in self._ranges]
        return Join(self._version, values, stored_donors, source_donors, ranges, batches), rows


def join_version(
    layout: SiteLayout, source: JoinedSource, version: Registration, comparison: Comparison
) -> tuple[Join, Array]:
    """Also return the source's row of each cell, or -1. Raise `DamagedDatasetError` if `version` is unreadable."""
    return _VersionJoiner(layout, source, version, comparison).join_cells()
