"""Writes a copy of a prepared dataset from which some cells are erased. Every other cell keeps its indices.

The arrays with a row for each cell are read and written in blocks.
"""

from collections.abc import Iterator
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.prepared import (
    INPUT_ORDER_ARRAYS,
    STORED_ORDER_ARRAYS,
    PreparedDataset,
    write_array,
    write_blocks,
    write_edited_manifest,
)
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.lineages.stored import LineageMasks
from fedmatch.numerics.derived import DerivedArrays
from fedmatch.storage.files import create_directory, sync_path

_BLOCK_ROW_COUNT = 2**16


def _list_ranges(row_count: int) -> list[slice]:
    starts = range(0, row_count, _BLOCK_ROW_COUNT)
    return [slice(start, min(start + _BLOCK_ROW_COUNT, row_count)) for start in starts]


class _Redaction:
    def __init__(self, dataset: PreparedDataset, rows: Array) -> None:
        self._dataset = dataset
        self._arrays: dict[str, Array] = dict(vars(dataset))
        """Unlike the attributes of a verified dataset, they do not load and keep a whole array."""
        self._metacell_offsets = dataset.metacell_offsets
        self._is_row_erased = np.zeros(dataset.cell_count, bool)
        self._is_row_erased[rows] = True
        self._is_cell_erased = self._is_row_erased[self._arrays["cell_order"][:]]
        """In stored order."""

    def _average_remaining_cells(self) -> Array:
        """Return the meta-cells' means without the erased cells, which subtracting the others would otherwise give.

        The sums are of integers, and therefore exact.
        """
        means, offsets = np.array(self._arrays["metacell_components"][:]), self._metacell_offsets
        sums, counts = np.zeros(means.shape), np.zeros(len(means), np.int64)
        for cells in _list_ranges(self._dataset.cell_count - self._dataset.empty_cell_count):
            is_counted = ~self._is_cell_erased[cells]
            metacells = np.searchsorted(offsets, cells.start + np.flatnonzero(is_counted), side="right") - 1
            distinct, starts, sizes = np.unique(metacells, return_index=True, return_counts=True)
            sums[distinct] += np.add.reduceat(self._arrays["cell_components"][cells][is_counted], starts, dtype=float)
            counts[distinct] += sizes
        is_changed = np.logical_or.reduceat(self._is_cell_erased, offsets[:-1])
        scales = self._arrays["component_scales"][:].astype(float)
        means[is_changed] = (sums / np.maximum(counts, 1)[:, None] * scales)[is_changed]
        return means

    def _read_name_lengths(self, rows: slice) -> Array:
        return np.diff(self._arrays["cell_name_offsets"][rows.start : rows.stop + 1])

    def _iterate_name_offsets(self) -> Iterator[Array]:
        yield (offsets := self._arrays["cell_name_offsets"][:1])
        for rows in _list_ranges(len(self._is_row_erased)):
            lengths = self._read_name_lengths(rows) * ~self._is_row_erased[rows]
            yield (offsets := offsets[-1] + np.cumsum(lengths, dtype=offsets.dtype))

    def _iterate_name_bytes(self) -> Iterator[Array]:
        start = 0
        for rows in _list_ranges(len(self._is_row_erased)):
            is_kept = np.repeat(~self._is_row_erased[rows], self._read_name_lengths(rows))
            yield self._arrays["cell_name_bytes"][start : start + len(is_kept)][is_kept]
            start += len(is_kept)

    def _iterate_blocks(self, name: str) -> Iterator[Array]:
        for rows in _list_ranges(len(self._arrays[name])):
            block = np.array(self._arrays[name][rows])
            if name in INPUT_ORDER_ARRAYS:
                block[self._is_row_erased[rows]] = 0
            elif name in STORED_ORDER_ARRAYS:
                block[self._is_cell_erased[rows]] = -1 if name == "cell_donors" else 0
            elif name in ("metacell_lineages", "metacell_lineage_masks"):
                is_emptied = np.logical_and.reduceat(self._is_cell_erased, self._metacell_offsets[:-1])
                if name == "metacell_lineages":
                    block[is_emptied[rows]] = UNKNOWN_INDEX
                else:
                    block[:, is_emptied] = 0
                    block[len(LineageMasks._fields) :] = 0  # They describe single meta-cells, and only runs read them.
            elif name in ("linkable_values", *DerivedArrays._fields):  # Only runs read them.
                block[:] = 0
            yield block

    def write_array(self, directory: Path, name: str) -> str:
        """Return the checksum."""
        if name == "metacell_components":  # The embedding of the remaining cells includes their meta-cell's mean.
            return write_array(directory, name, self._average_remaining_cells())
        shape, blocks = self._arrays[name].shape, self._iterate_blocks(name)
        if name == "cell_name_offsets":
            blocks = self._iterate_name_offsets()
        elif name == "cell_name_bytes":
            shape, blocks = (sum(map(len, self._iterate_name_bytes())),), self._iterate_name_bytes()
        return write_blocks(directory, name, self._arrays[name].dtype, shape, blocks)

    def list_remaining_donors(self) -> tuple[str, ...]:
        """Return `donor_names` with an empty text for each donor without a remaining cell."""
        indices = set()
        for block in self._iterate_blocks("cell_donors") if self._dataset.donor_names else ():
            indices.update(np.unique(block).tolist())
        return tuple(name * (index in indices) for index, name in enumerate(self._dataset.donor_names))


def write_redacted_dataset(dataset: PreparedDataset, rows: Array, directory: Path) -> None:
    """Write `dataset` durably to the new `directory`, without the input `rows` and the donors who have no other."""
    redaction = _Redaction(dataset, rows)
    create_directory(directory)
    checksums = {name: redaction.write_array(directory, name) for name in dataset.checksums}
    write_edited_manifest(dataset, directory, checksums=checksums, donor_names=redaction.list_remaining_donors())
    sync_path(directory.parent)
