"""The joint embedding of a site's meta-cells and cells."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.matching.dataset import SiteDataset
from fedmatch.matching.vectors import compute_norms, freeze_array, transform_rows
from fedmatch.matching.wire import COMPONENT_COUNT
from fedmatch.numerics import compile_kernel

_METACELL_WEIGHT = 0.5
_METACELLS_PER_CHUNK = 512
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


@compile_kernel
def _embed_cells(cells: Array, offsets: Array, loadings: Array, shifts: Array, directions: Array, norms: Array) -> None:
    """Normalise `cells @ loadings + shifts[metacell]`; `loadings` is padded to a multiple of `_TERM_COUNT` rows."""
    values = np.zeros(len(loadings) // COMPONENT_COUNT, np.float32)
    sums = np.empty(COMPONENT_COUNT, np.float32)
    for row in range(len(shifts)):
        for cell in range(offsets[row], offsets[row + 1]):
            source, target = cells[cell], directions[cell]
            for component in range(len(source)):
                values[component] = source[component]
            for column in range(COMPONENT_COUNT):
                sums[column] = shifts[row, column]
            for start in range(0, len(values), _TERM_COUNT):
                terms, factors = values[start:], loadings[start * COMPONENT_COUNT :]
                for column in range(COMPONENT_COUNT):
                    total = sums[column]
                    for term in range(_TERM_COUNT):
                        total += terms[term] * factors[term * COMPONENT_COUNT + column]
                    sums[column] = total
            square_sum = np.float32(0)
            for column in range(COMPONENT_COUNT):
                square_sum += sums[column] * sums[column]
            norms[cell] = np.sqrt(square_sum)
            scale = np.float32(1) / max(norms[cell], np.float32(1e-12))
            for column in range(COMPONENT_COUNT):
                target[column] = sums[column] * scale


@compile_kernel
def _sum_directions(directions: Array, offsets: Array, sums: Array) -> None:
    for row in range(len(sums)):
        target = sums[row]
        for source in directions[offsets[row] : offsets[row + 1]]:
            for column in range(COMPONENT_COUNT):
                target[column] += source[column]


class Embedding:
    """The affine map `(components - mean) @ loadings`."""

    def __init__(self, dataset: SiteDataset, mean: Array, loadings: Array) -> None:
        self._dataset, self._loadings = dataset, loadings
        self._intercept = transform_rows(mean[None], loadings)

    def embed_components(self, components: Array) -> Array:
        vectors = transform_rows(components, self._loadings)
        vectors -= self._intercept
        return vectors

    def embed_cells(self, metacell_weight: float = _METACELL_WEIGHT) -> Iterator[Chunk]:
        """Yield each cell's scores plus `metacell_weight` times its meta-cell's. Empty cells are left out."""
        dataset = self._dataset
        all_offsets = np.array(dataset.metacell_offsets, np.int64)
        all_offsets[-1] -= dataset.empty_cell_count
        loadings = (self._loadings * dataset.component_scales[:, None]).astype(np.float32)
        loadings = np.pad(loadings, ((0, -len(loadings) % _TERM_COUNT), (0, 0))).ravel()
        for start in range(0, len(all_offsets) - 1, _METACELLS_PER_CHUNK):
            offsets = all_offsets[start : start + _METACELLS_PER_CHUNK + 1]
            metacells, cells = slice(start, start + len(offsets) - 1), slice(offsets[0], offsets[-1])
            vectors = self.embed_components(dataset.metacell_components[metacells])
            components, offsets = freeze_array(dataset.cell_components[cells], np.int16), offsets - offsets[0]
            directions, norms = np.empty((offsets[-1], COMPONENT_COUNT), np.float32), np.empty(offsets[-1], np.float32)
            _embed_cells(components, offsets, loadings, metacell_weight * vectors - self._intercept, directions, norms)
            yield Chunk(metacells, cells, offsets, vectors, directions, norms)

    def compute_compactness(self) -> Array:
        """Return the length of the mean direction of each meta-cell's cells; it is lower if they are of mixed types."""
        compactness = np.empty(len(self._dataset.neighbors), np.float32)
        for chunk in self.embed_cells(0.0):
            sums = np.zeros_like(chunk.metacell_vectors)
            _sum_directions(chunk.directions, chunk.offsets, sums)
            compactness[chunk.metacells] = compute_norms(sums) / np.diff(chunk.offsets)
        return compactness
