"""The joint embedding of a site's meta-cells and cells."""

from collections.abc import Callable
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array, release_pages
from fedmatch.method.site.dataset import SiteDataset
from fedmatch.method.wire import COMPONENT_COUNT
from fedmatch.numerics.kernels import allocate_aligned, compile_borrowing
from fedmatch.numerics.vectors import compute_norms, freeze_array, transform_rows

_METACELL_WEIGHT = 0.5
_CELLS_PER_CHUNK = 80_000
"""With smaller chunks, threads mostly wait for the GIL; see journal/speed-sites.md."""
_TERM_COUNT = 25
"""Components per pass of the kernel. A constant lets the compiler keep the sums in registers."""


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
def _normalize_cells(directions: Array, norms: Array) -> None:
    """Scale each cell of the flat `directions` to unit length, and write its previous length to `norms`."""
    for cell in range(len(norms)):
        square_sum = np.float32(0)
        for column in range(COMPONENT_COUNT):
            value = directions[cell * COMPONENT_COUNT + column]
            square_sum += value * value
        norms[cell] = np.sqrt(square_sum)
    for cell in range(len(norms)):
        scale = np.float32(1) / max(norms[cell], np.float32(1e-12))
        for column in range(COMPONENT_COUNT):
            directions[cell * COMPONENT_COUNT + column] *= scale


@compile_borrowing
def _embed_cells(
    cells: Array, offsets: Array, loadings: Array, shifts: Array, values: Array, directions: Array, norms: Array
) -> None:
    """Normalise `cells @ loadings + shifts[metacell]`; all but `shifts` are flat.

    `loadings` is padded with zeros to a multiple of `_TERM_COUNT` rows. `values` is finite scratch memory for the
    cells of one meta-cell and that padding. Each step is a separate loop over cells, so that the CPU overlaps them.
    """
    width = len(cells) // max(len(norms), 1)
    for row in range(len(shifts)):
        first, stop = offsets[row], offsets[row + 1]
        source, sums = cells[first * width : stop * width], directions[first * COMPONENT_COUNT :]
        for index in range(len(source)):
            values[index] = source[index]
        for cell in range(stop - first):
            for column in range(COMPONENT_COUNT):
                sums[cell * COMPONENT_COUNT + column] = shifts[row, column]
        for start in range(0, width, _TERM_COUNT):
            factors = loadings[start * COMPONENT_COUNT :]
            for cell in range(stop - first):
                terms, totals = values[cell * width + start :], sums[cell * COMPONENT_COUNT :]
                for column in range(COMPONENT_COUNT):
                    total = totals[column]
                    for term in range(_TERM_COUNT):
                        total += terms[term] * factors[term * COMPONENT_COUNT + column]
                    totals[column] = total
        _normalize_cells(sums, norms[first:stop])


@compile_borrowing
def _sum_directions(directions: Array, offsets: Array, sums: Array) -> None:
    for row in range(len(sums)):
        target = sums[row]
        for source in directions[offsets[row] : offsets[row + 1]]:
            for column in range(COMPONENT_COUNT):
                target[column] += source[column]


class Embedding:
    """The affine map `(components - mean) @ loadings`. An `executor` processes chunks of cells in parallel."""

    def __init__(self, dataset: SiteDataset, mean: Array, loadings: Array, executor: Executor | None) -> None:
        self._dataset, self._loadings, self._executor = dataset, loadings, executor
        self._intercept = transform_rows(mean[None], loadings)

    def embed_components(self, components: Array) -> Array:
        vectors = transform_rows(components, self._loadings)
        vectors -= self._intercept
        return vectors

    def embed_cells(self, consume_chunk: Callable[[Chunk], None], metacell_weight: float = _METACELL_WEIGHT) -> None:
        """Pass each cell's scores plus `metacell_weight` times its meta-cell's to `consume_chunk`.

        Chunks arrive in any order and on any thread. Empty cells are left out.
        """
        dataset = self._dataset
        all_offsets = np.array(dataset.metacell_offsets, np.int64)
        all_offsets[-1] -= dataset.empty_cell_count
        padded = np.pad(self._loadings * dataset.component_scales[:, None], ((0, _TERM_COUNT), (0, 0)))
        loadings = allocate_aligned((padded.size,), np.float32)
        loadings[:] = padded.ravel()

        def embed_chunk(start: int, stop: int) -> None:
            offsets = all_offsets[start : stop + 1]
            metacells, cells = slice(start, stop), slice(offsets[0], offsets[-1])
            vectors = self.embed_components(dataset.metacell_components[metacells])
            components, offsets = freeze_array(dataset.cell_components[cells], np.int16), offsets - offsets[0]
            directions = allocate_aligned((len(components), COMPONENT_COUNT), np.float32)
            norms = np.empty(len(components), np.float32)
            values = np.zeros(np.diff(offsets).max() * components.shape[1] + _TERM_COUNT, np.float32)
            shifts = metacell_weight * vectors - self._intercept
            _embed_cells(components.ravel(), offsets, loadings, shifts, values, directions.ravel(), norms)
            release_pages(components)
            consume_chunk(Chunk(metacells, cells, offsets, vectors, directions, norms))

        starts = np.unique(all_offsets[:-1] // _CELLS_PER_CHUNK, return_index=True)[1].tolist()
        stops = [*starts[1:], len(all_offsets) - 1]
        list(self._executor.map(embed_chunk, starts, stops) if self._executor else map(embed_chunk, starts, stops))

    def compute_compactness(self) -> Array:
        """Return the length of the mean direction of each meta-cell's cells; it is lower if they are of mixed types."""
        compactness = np.empty(len(self._dataset.neighbors), np.float32)

        def measure_chunk(chunk: Chunk) -> None:
            sums = np.zeros_like(chunk.metacell_vectors)
            _sum_directions(chunk.directions, chunk.offsets, sums)
            compactness[chunk.metacells] = compute_norms(sums) / np.diff(chunk.offsets)

        self.embed_cells(measure_chunk, 0.0)
        return compactness
