"""The joint embedding of a site's meta-cells and cells.

Results store the embedding's parameters and not its values, so the arithmetic here is part of their format.
"""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple, Protocol

import numpy as np

from fedmatch.arrays import Array, Arrays, release_pages
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing
from fedmatch.numerics.vectors import freeze_array, transform_rows

DIMENSION_COUNT = 32
_CELLS_PER_CHUNK = 80_000
"""With smaller chunks, threads mostly wait for the GIL; see journal/speed-sites.md."""
TERM_COUNT = 25
"""Components per pass of the kernel. A constant lets the compiler keep the sums in registers."""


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


class Chunk(NamedTuple):
    """Consecutive meta-cells and their cells; `offsets` start at 0."""

    metacells: slice
    cells: slice
    offsets: Array
    metacell_vectors: Array
    directions: Array
    """The unit vector of each cell."""
    norms: Array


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
    """Normalise `cells @ loadings + shifts[metacell]`; all but `shifts` are flat.

    `values` is scratch memory in which `add_scores` reads the cells of one meta-cell. Each step is a separate loop over
    cells, so that the CPU overlaps them.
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


class Embedding:
    """The affine map `(components - mean) @ loadings`. An `executor` processes chunks of cells in parallel."""

    def __init__(self, dataset: Components, mean: Array, loadings: Array, executor: Executor | None) -> None:
        self._dataset, self._loadings, self._executor = dataset, loadings, executor
        self._intercept = transform_rows(mean[None], loadings)

    def embed_components(self, components: Array) -> Array:
        vectors = transform_rows(components, self._loadings)
        vectors -= self._intercept
        return vectors

    def embed_cells(self, consume_chunk: Callable[[Chunk], None], metacell_weight: float) -> None:
        """Pass each cell's scores plus `metacell_weight` times its meta-cell's to `consume_chunk`.

        Chunks arrive in any order and on any thread. Empty cells are left out.
        """
        dataset = self._dataset
        all_offsets = np.array(dataset.metacell_offsets, np.int64)
        all_offsets[-1] -= dataset.empty_cell_count
        loadings = pad_loadings(self._loadings * dataset.component_scales[:, None])

        def embed_chunk(start: int, stop: int) -> None:
            offsets = all_offsets[start : stop + 1]
            metacells, cells = slice(start, stop), slice(offsets[0], offsets[-1])
            vectors = self.embed_components(dataset.metacell_components[metacells])
            components, offsets = freeze_array(dataset.cell_components[cells], np.int16), offsets - offsets[0]
            directions = allocate_aligned((len(components), DIMENSION_COUNT), np.float32)
            norms = np.empty(len(components), np.float32)
            values = np.zeros(np.diff(offsets).max() * components.shape[1] + TERM_COUNT, np.float32)
            shifts = metacell_weight * vectors - self._intercept
            _embed_cells(components.ravel(), offsets, loadings, shifts, values, directions.ravel(), norms)
            release_pages(components)
            consume_chunk(Chunk(metacells, cells, offsets, vectors, directions, norms))

        starts = np.unique(all_offsets[:-1] // _CELLS_PER_CHUNK, return_index=True)[1].tolist()
        stops = [*starts[1:], len(all_offsets) - 1]
        list(self._executor.map(embed_chunk, starts, stops) if self._executor else map(embed_chunk, starts, stops))


def embed_cells(dataset: Components, result: Arrays, cell_rows: Array | None, executor: Executor | None) -> Array:
    """Return each cell's float32 coordinates in the embedding of `result`, in row `cell_rows[cell]` or in stored order.

    With `scores(x) = (x - embedding_mean) @ embedding_loadings`, they are the scores of the cell's components plus
    `embedding_metacell_weight` times those of its meta-cell's. An empty cell is at the origin.
    """
    coordinates = np.zeros((len(dataset.cell_components), DIMENSION_COUNT), np.float32)

    def store_chunk(chunk: Chunk) -> None:
        rows = chunk.cells if cell_rows is None else cell_rows[chunk.cells]
        coordinates[rows] = np.multiply(chunk.directions, chunk.norms[:, None], out=chunk.directions)

    embedding = Embedding(dataset, result["embedding_mean"], result["embedding_loadings"], executor)
    embedding.embed_cells(store_chunk, float(result["embedding_metacell_weight"][0]))
    return coordinates
