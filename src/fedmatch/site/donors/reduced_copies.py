"""Recognizes the erased cells of a withdrawn person in a source that lacks some of their features.

The values are gone, and a cell's hash covers all its features. Two exact tests remain.
"""

from collections.abc import Iterator, Sequence
from contextlib import suppress

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.blocks import Block, map_blocks
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.verified import DamagedDatasetError
from fedmatch.site.donors.copies import Copy
from fedmatch.site.donors.hashes import MIN_VALUE_COUNT, CellHashes
from fedmatch.site.donors.records import DonorId, FeatureChecksums
from fedmatch.site.donors.registry import Registry
from fedmatch.site.storage.catalog import list_all_registrations
from fedmatch.site.storage.cells import open_cells
from fedmatch.site.storage.layout import SiteLayout

_SAMPLE_CELL_COUNT = 16
_MAX_MISSING_FEATURE_COUNT = 8
"""With more, few cells lack only one nonzero value."""
_CHECKSUM_MODULUS, _MAX_CHECKSUM_COUNT, _MIN_NONZERO_COUNT = 2**16, 128, 10
"""A checksum is too short, and covers too many values, to give those."""


def _invert_hash_term(terms: Array) -> Array:
    """Return the feature index and the bits of the value that `hash_rows` turns into each of the uint64 `terms`."""
    state = terms ^ terms >> np.uint64(31) ^ terms >> np.uint64(62)
    state *= np.uint64(pow(0x94D049BB133111EB, -1, 2**64))
    state ^= state >> np.uint64(27) ^ state >> np.uint64(54)
    state *= np.uint64(pow(0xBF58476D1CE4E5B9, -1, 2**64))
    return np.asarray(state ^ state >> np.uint64(30) ^ state >> np.uint64(60))


def _has_one_further_value(differences: Array, missing_indices: Sequence[int]) -> bool:
    is_further = np.isin(_invert_hash_term(differences) >> np.uint64(32), np.array(missing_indices, np.uint64))
    return bool(is_further.any() or not differences.all())


def compare_reduced_hashes(
    cells: CellHashes, donor_indices: Array, erased_hashes: Array, missing_indices: Sequence[int]
) -> Iterator[tuple[int, int]]:
    """Yield each donor who shares most of a sample with the erased cells, up to one value, and the smaller cell count.

    A hash is a sum with an invertible term for each value. `missing_indices` are the features that `cells` lack.
    """
    if not (0 < len(missing_indices) <= _MAX_MISSING_FEATURE_COUNT and len(erased_hashes)):
        return
    rows = np.flatnonzero(cells.is_informative)
    rows = rows[np.argsort(donor_indices[rows], kind="stable")]
    for donor_rows in filter(len, np.split(rows, np.flatnonzero(np.diff(donor_indices[rows])) + 1)):
        own = np.unique(cells.hashes[donor_rows])
        if len(own) < len(erased_hashes):
            differences = (erased_hashes - item for item in own[:_SAMPLE_CELL_COUNT])
        else:
            differences = (item - own for item in erased_hashes[:_SAMPLE_CELL_COUNT])
        found = [_has_one_further_value(item, missing_indices) for item in differences]
        if 2 * sum(found) > len(found):
            yield int(donor_indices[donor_rows[0]]), min(len(own), len(erased_hashes))


def _sum_features(
    cells: CellSource, groups: Array, group_count: int, feature_names: Sequence[str], workers: Workers
) -> tuple[Array, Array]:
    """Return the checksum and the nonzero count of each group and feature. Rows of the group -1 are skipped."""
    shape, positions = (group_count, len(feature_names)), {name: index for index, name in enumerate(feature_names)}
    columns = np.array([positions.get(name, -1) for name in cells.feature_names])

    def sum_block(rows: slice, block: Block) -> Array:
        entry_groups, entry_columns = np.repeat(groups[rows], np.diff(block.offsets)), columns[block.features]
        is_kept = (entry_groups >= 0) & (entry_columns >= 0)
        keys = entry_groups[is_kept].astype(np.int64) * shape[1] + entry_columns[is_kept]
        bits = block.values[is_kept].view(np.uint32)
        mixed = bits * np.uint64(0x9E3779B97F4A7C15)
        terms = (mixed ^ mixed >> np.uint64(32)) * np.uint64(0xBF58476D1CE4E5B9) >> np.uint64(48)
        return np.array([np.bincount(keys, item, shape[0] * shape[1]) for item in (terms, None)], np.int64)

    totals = sum(map_blocks(cells, sum_block, workers, "Comparing"), np.zeros((2, shape[0] * shape[1]), np.int64))
    return totals[0].reshape(shape) % _CHECKSUM_MODULUS, totals[1].reshape(shape)


def compute_feature_checksums(layout: SiteLayout, registry: Registry, person: DonorId) -> tuple[FeatureChecksums, ...]:
    """Describe each readable partition of `person`, before a withdrawal deletes it."""
    records: dict[str, FeatureChecksums] = {}
    for version in list_all_registrations(layout):
        name, digest, manifest = version.info.name, version.info.digest, version.manifest
        if not (manifest and (attribution := registry.attributions.get((name, digest)))):
            continue
        values = registry.select_donors(attribution, frozenset([person]))
        for item in (
            item for item in manifest.partitions if item.donor in values and item.values_digest not in records
        ):
            with (
                suppress(DamagedDatasetError),
                open_cells(layout, name, manifest.select_partitions(item.__eq__)) as cells,
            ):
                (sums,), (counts,) = _sum_features(
                    cells, np.zeros(cells.cell_count, np.int8), 1, cells.feature_names, Workers()
                )
                indices = np.argsort(-counts, kind="stable")[:_MAX_CHECKSUM_COUNT].tolist()
                checksums = {
                    cells.feature_names[key]: int(sums[key]) for key in indices if counts[key] >= _MIN_NONZERO_COUNT
                }
                records[item.values_digest] = FeatureChecksums(
                    name, digest, item.donor or "", item.cell_count, checksums
                )
    return tuple(records.values())


def compare_feature_checksums(
    registry: Registry, cells: CellSource, donor_indices: Array, workers: Workers
) -> list[Copy]:
    """Return the donors who have exactly an erased partition's values in every feature that both have."""
    records = [item for withdrawal in registry.withdrawals for item in withdrawal.feature_checksums]
    names = sorted({name for item in records for name in item.checksums}.intersection(cells.feature_names))
    positions = {name: index for index, name in enumerate(names)}
    records = [item for item in records if len(item.checksums.keys() & positions.keys()) >= MIN_VALUE_COUNT]
    sizes = np.bincount(donor_indices) if records else np.zeros(0, np.int64)
    if not (indices := np.flatnonzero(np.isin(sizes, [item.cell_count for item in records])).tolist()):
        return []
    groups = np.full(len(sizes), -1, np.int32)
    groups[indices] = np.arange(len(indices))
    sums = _sum_features(cells, groups[donor_indices], len(indices), names, workers)[0]
    return [
        Copy(index, item.dataset_name, item.digest, item.donor, item.cell_count, False, True)
        for item in records
        for index, row in zip(indices, sums, strict=True)
        if sizes[index] == item.cell_count
        and all(row[positions[name]] == value for name, value in item.checksums.items() if name in positions)
    ]
