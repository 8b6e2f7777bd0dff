"""Writes a copy of a prepared dataset from which some cells are erased. Every other cell keeps its indices.

The arrays with a row for each cell are read and written in blocks.
"""

from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np

from fedmatch.arrays import Array, list_ranges, read_bits
from fedmatch.datasets.prepared import (
    INPUT_ORDER_ARRAYS,
    STORED_ORDER_ARRAYS,
    PreparedDataset,
    write_array_content,
    write_edited_manifest,
)
from fedmatch.datasets.verified import open_array
from fedmatch.lineages.names import UNKNOWN_INDEX
from fedmatch.lineages.stored import LineageMasks
from fedmatch.numerics.derived import DerivedArrays
from fedmatch.numerics.kernels import compile_borrowing
from fedmatch.numerics.vectors import freeze_array
from fedmatch.storage.files import create_directory, create_equal_files, sync_path

_BLOCK_ROW_COUNT = 2**14


@compile_borrowing
def _add_rows(rows: Array, offsets: Array, sums: Array) -> None:
    for group in range(len(sums)):
        total = sums[group]
        for row in rows[offsets[group] : offsets[group + 1]]:
            for column in range(len(total)):
                total[column] += row[column]


def _mask_rows(dataset: PreparedDataset, rows: Array) -> Array:
    is_row_erased = np.zeros(dataset.cell_count, bool)
    is_row_erased[rows] = True
    return is_row_erased


def find_erased_cells(dataset: PreparedDataset, rows: Array) -> Array:
    """Return the mask in stored order of the cells with the input `rows`."""
    bits, order = np.packbits(_mask_rows(dataset, rows), bitorder="little"), open_array(dataset, "cell_order")
    is_erased = np.empty(dataset.cell_count, bool)
    for cells in list_ranges(len(is_erased), _BLOCK_ROW_COUNT * 8):
        is_erased[cells] = read_bits(bits, order[cells])
    return is_erased


class _Redaction:
    def __init__(self, dataset: PreparedDataset, rows: Array) -> None:
        self._dataset, self._is_cell_erased = dataset, find_erased_cells(dataset, rows)
        self._is_row_erased = _mask_rows(dataset, rows)
        self._ranges = list_ranges(dataset.cell_count, _BLOCK_ROW_COUNT)
        self._offsets = np.array(dataset.metacell_offsets, np.int64)
        self._nonempty_offsets = np.minimum(self._offsets, dataset.cell_count - dataset.empty_cell_count)
        self._sums = np.zeros(open_array(dataset, "metacell_components").shape, np.int64)
        """The sums of the remaining cells' components, once those have been written."""
        self._name_byte_count = 0
        """The size of the remaining names, once their offsets have been written."""
        self._donor_counts = np.zeros(len(dataset.donor_names) + 1, np.int64)

    def _average_remaining_cells(self) -> Array:
        """Return the meta-cells' means without the erased cells, which subtracting the others would otherwise give."""
        means, erased_cells = np.array(self._dataset.metacell_components), np.flatnonzero(self._is_cell_erased)
        counts = np.diff(self._nonempty_offsets - np.searchsorted(erased_cells, self._nonempty_offsets))
        is_changed = np.diff(np.searchsorted(erased_cells, self._offsets)) > 0
        scales = self._dataset.component_scales.astype(float)
        means[is_changed] = (self._sums / np.maximum(counts, 1)[:, None] * scales)[is_changed]
        return means

    def _iterate_name_offsets(self) -> Iterator[Array]:
        all_offsets = open_array(self._dataset, "cell_name_offsets")
        yield (offsets := all_offsets[:1])
        for rows in self._ranges:
            lengths = np.diff(all_offsets[rows.start : rows.stop + 1]) * ~self._is_row_erased[rows]
            yield (offsets := offsets[-1] + np.cumsum(lengths, dtype=offsets.dtype))
        self._name_byte_count = int(offsets[-1])

    def _iterate_name_bytes(self) -> Iterator[Array]:
        for rows in self._ranges:
            names = self._dataset.read_cell_names(rows).filter(~self._is_row_erased[rows])
            _, offsets, data = names.buffers()
            yield np.frombuffer(data, np.uint8, np.frombuffer(offsets, np.int32)[len(names)])

    def _iterate_cell_blocks(self, name: str) -> Iterator[Array]:
        is_erased = self._is_row_erased if name in INPUT_ORDER_ARRAYS else self._is_cell_erased
        for rows in self._ranges:
            block = np.array(open_array(self._dataset, name)[rows])
            block[np.flatnonzero(is_erased[rows])] = -1 if name == "cell_donors" else 0
            if name == "cell_donors":
                self._donor_counts += np.bincount(block + 1, minlength=len(self._donor_counts))
            elif name == "cell_components":
                first, stop = np.searchsorted(self._offsets, [rows.start + 1, rows.stop]) - [1, 0]
                offsets = self._nonempty_offsets[first : stop + 1].clip(rows.start, rows.stop) - rows.start
                _add_rows(freeze_array(block, np.int16), offsets, self._sums[first:stop])
            yield block

    def _redact_metacells(self, name: str) -> Array:
        if name == "metacell_components":  # The embedding of the remaining cells includes their meta-cell's mean.
            return self._average_remaining_cells()
        values = np.array(open_array(self._dataset, name))
        is_emptied = np.logical_and.reduceat(self._is_cell_erased, self._offsets[:-1])
        if name == "metacell_lineages":
            values[is_emptied] = UNKNOWN_INDEX
        else:
            values[:, is_emptied] = 0
            values[len(LineageMasks._fields) :] = 0  # They describe single meta-cells, and only runs read them.
        return values

    def write_array(self, directories: Sequence[Path], name: str) -> str:
        """Return the checksum."""
        array = open_array(self._dataset, name)
        shape, ranges = array.shape, list_ranges(len(array), _BLOCK_ROW_COUNT)
        blocks: Iterator[Array] = (array[rows] for rows in ranges)
        if name in ("metacell_components", "metacell_lineages", "metacell_lineage_masks"):
            blocks = iter([self._redact_metacells(name)])
        elif name in (*INPUT_ORDER_ARRAYS, *STORED_ORDER_ARRAYS):
            blocks = self._iterate_cell_blocks(name)
        elif name == "cell_name_offsets":
            blocks = self._iterate_name_offsets()
        elif name == "cell_name_bytes":
            shape, blocks = (self._name_byte_count,), self._iterate_name_bytes()
        elif name == "cell_residuals":  # Only runs read these and the following ones.
            shape, blocks = (0, *shape[1:]), iter(())
        elif name in ("linkable_values", *DerivedArrays._fields):
            blocks = (np.zeros((rows.stop - rows.start, *shape[1:]), array.dtype) for rows in ranges)
        with create_equal_files(directory / f"{name}.npy" for directory in directories) as file:
            return write_array_content(file, array.dtype, shape, blocks, has_digest=False)

    def list_remaining_donors(self) -> tuple[str, ...]:
        """Return `donor_names` with an empty text for each donor without a remaining cell."""
        return tuple(name * bool(self._donor_counts[index]) for index, name in enumerate(self._dataset.donor_names, 1))


def measure_redacted_size(dataset: PreparedDataset) -> int:
    """Return about how many bytes `write_redacted_dataset` writes. This reads no array."""
    sizes = {path.stem: path.stat().st_size for path in dataset.directory.glob("*.npy")}
    return sum(sizes.values()) - sizes.get("cell_residuals", 0)


def write_redacted_dataset(dataset: PreparedDataset, rows: Array, *directories: Path) -> None:
    """Write `dataset` durably to the new `directories`, without the input `rows` and the donors with no other."""
    redaction = _Redaction(dataset, rows)
    for directory in directories:
        create_directory(directory)
    names = sorted(dataset.checksums, key=lambda name: name not in ("cell_components", "cell_name_offsets"))
    checksums = {name: redaction.write_array(directories, name) for name in names}
    for directory in directories:
        write_edited_manifest(dataset, directory, checksums=checksums, donor_names=redaction.list_remaining_donors())
        sync_path(directory.parent)
