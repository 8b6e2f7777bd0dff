"""The joint embedding of a site's cells.

Results store the embedding's parameters and not its values, so the arithmetic here is part of their format.
"""

from typing import Protocol

import numpy as np

from fedmatch.arrays import Array, Arrays, release_pages
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing
from fedmatch.numerics.vectors import freeze_array, transform_rows

DIMENSION_COUNT = 32
_CELLS_PER_CHUNK = 80_000
"""With smaller chunks, threads mostly wait for the GIL; see journal/speed-sites.md."""
_MAX_SKIPPED_CELL_COUNT = 1000
"""Cells that are farther apart are read one by one."""
TERM_COUNT = 10
"""Components per pass of the kernel. That many stay in AVX2's registers; 25 take 40% longer."""


class Components(Protocol):
    """The parts of a prepared dataset that an embedding reads."""

    @property
    def metacell_components(self) -> Array: ...
    @property
    def metacell_offsets(self) -> Array: ...
    @property
    def cell_components(self) -> Array: ...
    @property
    def component_scales(self) -> Array: ...
    @property
    def empty_cell_count(self) -> int: ...


@compile_borrowing
def normalize_scores(directions: Array, norms: Array) -> None:
    """Scale each cell of the flat `directions` to unit length, and write its previous length to `norms`."""
    for cell in range(len(norms)):
        square_sum = np.float32(0)
        for column in range(DIMENSION_COUNT):
            value = directions[cell * DIMENSION_COUNT + column]
            square_sum += value * value
        norms[cell] = np.sqrt(square_sum)
    for cell in range(len(norms)):
        scale = np.float32(1) / max(norms[cell], np.float32(1e-12))
        for column in range(DIMENSION_COUNT):
            directions[cell * DIMENSION_COUNT + column] *= scale


def pad_loadings(loadings: Array) -> Array:
    """Return `loadings` as `add_scores` requires them: flat, and followed by `TERM_COUNT` rows of zeros."""
    padded = allocate_aligned(((len(loadings) + TERM_COUNT) * DIMENSION_COUNT,), np.float32)
    padded[: loadings.size], padded[loadings.size :] = loadings.ravel(), 0
    return padded


@compile_borrowing
def add_scores(values: Array, row_count: int, width: int, loadings: Array, sums: Array) -> None:
    """Add `values @ loadings` to `sums`; all are flat. `TERM_COUNT` finite elements follow the rows of `values`."""
    for start in range(0, width, TERM_COUNT):
        factors = loadings[start * DIMENSION_COUNT :]
        for row in range(row_count):
            terms, totals = values[row * width + start :], sums[row * DIMENSION_COUNT :]
            for column in range(DIMENSION_COUNT):
                total = totals[column]
                for term in range(TERM_COUNT):
                    total += terms[term] * factors[term * DIMENSION_COUNT + column]
                totals[column] = total


@compile_borrowing
def _embed_cells(
    cells: Array, offsets: Array, loadings: Array, shifts: Array, values: Array, directions: Array, norms: Array
) -> None:
    """Write `cells @ loadings + shifts[metacell]`, rounded as its direction times its norm.

    All arrays but `shifts` are flat. `values` is scratch memory in which `add_scores` reads the cells of one meta-cell.
    Each step is a separate loop over cells, so that the CPU overlaps them.
    """
    width = len(cells) // max(len(norms), 1)
    for row in range(len(shifts)):
        first, stop = offsets[row], offsets[row + 1]
        source, sums = cells[first * width : stop * width], directions[first * DIMENSION_COUNT :]
        for index in range(len(source)):
            values[index] = source[index]
        for cell in range(stop - first):
            for column in range(DIMENSION_COUNT):
                sums[cell * DIMENSION_COUNT + column] = shifts[row, column]
        add_scores(values, stop - first, width, loadings, sums)
        normalize_scores(sums, norms[first:stop])
        for cell in range(stop - first):
            norm, coordinates = norms[first + cell], sums[cell * DIMENSION_COUNT :]
            for column in range(DIMENSION_COUNT):
                coordinates[column] *= norm


def split_metacells(first_cells: Array) -> list[slice]:
    """Return chunks of consecutive meta-cells, given the index of each one's first cell."""
    starts = np.flatnonzero(np.diff(first_cells // _CELLS_PER_CHUNK, prepend=-1)).tolist()
    return list(map(slice, starts, [*starts[1:], len(first_cells)]))


class CellEmbedder:
    """The embedding of `result`.

    With `scores(x) = (x - embedding_mean) @ embedding_loadings`, a cell's coordinates are the scores of its components
    plus `embedding_metacell_weight` times those of its meta-cell's. An empty cell is at the origin.
    """

    def __init__(self, dataset: Components, result: Arrays) -> None:
        loadings, metacell_weight = result["embedding_loadings"], float(result["embedding_metacell_weight"][0])
        intercept = transform_rows(result["embedding_mean"][None], loadings)
        self._shifts = metacell_weight * (transform_rows(dataset.metacell_components, loadings) - intercept) - intercept
        self._loadings = pad_loadings(loadings * dataset.component_scales[:, None])
        self._components, self._offsets = dataset.cell_components, np.array(dataset.metacell_offsets, np.int64)
        self._offsets[-1] -= dataset.empty_cell_count

    def _read_components(self, cells: Array) -> Array:
        if len(cells) * _MAX_SKIPPED_CELL_COUNT < cells[-1] - cells[0]:
            return self._components[cells]
        components = self._components[cells[0] : cells[-1] + 1]
        return components if len(components) == len(cells) else components.take(cells - cells[0], axis=0)

    def embed_cells(self, indices: Array) -> Array:
        """Return the float32 coordinates of the cells with the ascending `indices` into the stored order."""
        coordinates = allocate_aligned((len(indices), DIMENSION_COUNT), np.float32)
        cells = indices[: np.searchsorted(indices, self._offsets[-1])]
        directions, coordinates[len(cells) :] = coordinates[: len(cells)], 0
        if len(cells):
            first, stop = np.searchsorted(self._offsets, cells[[0, -1]], "right") - [1, 0]
            offsets = np.searchsorted(cells, self._offsets[first : stop + 1])
            components, norms = freeze_array(self._read_components(cells), np.int16), np.empty(len(cells), np.float32)
            values = np.zeros(np.diff(offsets).max() * components.shape[1] + TERM_COUNT, np.float32)
            shifts = self._shifts[first:stop]
            _embed_cells(components.ravel(), offsets, self._loadings, shifts, values, directions.ravel(), norms)
            release_pages(components)
        return coordinates
