"""Sorts the cells' arrays by meta-cell on disk: sorted runs, and then one merge for each array."""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise
from math import prod
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.preparation.blocks import compute_offsets
from fedmatch.datasets.preparation.checkpoints import Checkpoints

_HEADER_BYTES = 16
_BYTES_PER_CHUNK = 2**25
_CELLS_PER_MERGE = 2**20
_KEY_NAME = "metacells"
_SORTED_COLUMNS = "cell_donors", "cell_hashes"


class Column(NamedTuple):
    data_type: np.dtype[Any]
    row_shape: tuple[int, ...]

    @property
    def row_bytes(self) -> int:
        return self.data_type.itemsize * prod(self.row_shape)


def describe_columns(arrays: Arrays) -> dict[str, Column]:
    return {name: Column(array.dtype, array.shape[1:]) for name, array in sorted(arrays.items())}


def write_run(checkpoints: Checkpoints, name: str, metacells: Array, arrays: Arrays, stop_row: int) -> Path:
    """Write cells in the order of their int32 `metacells`. `stop_row` is the first input row of the next run."""
    columns = np.array([len(metacells), stop_row]), metacells, *(arrays[name] for name in sorted(arrays))
    return checkpoints.write_file(name, (np.ascontiguousarray(array).reshape(-1).view(np.uint8) for array in columns))


class Run:
    """A file of `write_run`."""

    def __init__(self, path: Path, columns: Mapping[str, Column]) -> None:
        self._path, self.columns = path, {_KEY_NAME: Column(np.dtype(np.int32), ()), **columns}
        self.cell_count, self.stop_row = np.fromfile(path, np.int64, 2).tolist()
        sizes = np.array([column.row_bytes for column in self.columns.values()]) * self.cell_count
        self._offsets = dict(zip(self.columns, (_HEADER_BYTES + compute_offsets(sizes)).tolist(), strict=False))

    def read_rows(self, name: str, start: int, stop: int) -> Array:
        """Return one opaque element for each row."""
        row_bytes = self.columns[name].row_bytes
        return np.fromfile(self._path, f"V{row_bytes}", stop - start, offset=self._offsets[name] + start * row_bytes)

    def read_metacells(self) -> Array:
        return self.read_rows(_KEY_NAME, 0, self.cell_count).view(np.int32)


def sort_cells(metacells: Array, arrays: Arrays) -> Array:
    """Return the order of cells by meta-cell, hash and donor. Only equal cells keep the order of their rows."""
    return np.lexsort([*(arrays[name] for name in _SORTED_COLUMNS if name in arrays), metacells])


class StoredOrder:
    """The cells of `runs` by meta-cell, and within each in the order of `runs`. It holds 4 bytes for each cell.

    With `is_sorted`, the runs after the first must have the order of `sort_cells`, and are merged into that order.
    """

    def __init__(self, runs: Sequence[Run], metacell_count: int, *, is_sorted: bool) -> None:
        self.sizes = np.zeros(metacell_count, np.int64)
        for run in runs:
            self.sizes += np.bincount(run.read_metacells(), minlength=metacell_count)
        self._runs, self._indices, cursors = runs, list[Array](), compute_offsets(self.sizes)[:-1]
        for run in runs:
            counts = np.bincount(metacells := run.read_metacells(), minlength=metacell_count)
            shifts = cursors - compute_offsets(counts)[:-1]
            self._indices.append((np.arange(len(metacells)) + shifts[metacells]).astype(np.int32))
            cursors += counts
        if is_sorted and len(runs) > 2:
            offsets = compute_offsets(self.sizes)
            firsts = offsets[np.searchsorted(offsets, range(0, offsets[-1], _CELLS_PER_MERGE))]
            for start, stop in pairwise(np.union1d(firsts, offsets[-1:]).tolist()):
                self._merge_runs(start, stop)

    def _merge_runs(self, start: int, stop: int) -> None:
        """Permute the indices from `start` to `stop`, which bound whole meta-cells. They stay ascending in each run."""
        runs, bounds = self._runs[1:], np.array([start, stop], np.int32)
        ranges = [indices.searchsorted(bounds).tolist() for indices in self._indices[1:]]
        views = [indices[slice(*rows)] for indices, rows in zip(self._indices[1:], ranges, strict=True)]
        keys = {
            name: np.concatenate([run.read_rows(name, *rows) for run, rows in zip(runs, ranges, strict=True)]).view(
                column.data_type
            )
            for name, column in runs[0].columns.items()
            if name in (_KEY_NAME, *_SORTED_COLUMNS)
        }
        merged = np.concatenate(views)
        merged[sort_cells(keys[_KEY_NAME], keys)] = np.sort(merged)
        for view, part in zip(views, np.split(merged, np.cumsum(list(map(len, views)))[:-1]), strict=True):
            view[:] = part

    def iterate_blocks(self, name: str, column: Column) -> Iterator[Array]:
        """Yield the consecutive blocks of the array `name`."""
        cell_count = int(self.sizes.sum())
        for bounds in pairwise([*range(0, cell_count, _BYTES_PER_CHUNK // column.row_bytes), cell_count]):
            block = np.empty(bounds[1] - bounds[0], f"V{column.row_bytes}")
            for run, indices in zip(self._runs, self._indices, strict=True):
                start, stop = indices.searchsorted(np.array(bounds, np.int32)).tolist()
                block[indices[start:stop] - bounds[0]] = run.read_rows(name, start, stop)
            yield block.view(column.data_type).reshape(-1, *column.row_shape)
