"""The cells of a result, as the releases that a site has received read them."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np

from fedmatch.arrays import Array, Arrays, release_pages
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.embedding import embed_cells
from fedmatch.releases.interfaces import ReceiverCells
from fedmatch.results.stored import StoredResult
from fedmatch.system import count_cores

MAX_THREAD_COUNT = 4
"""Each thread of the embedding takes 25 MB."""
_CELLS_PER_CHUNK = 50_000
_Result = TypeVar("_Result")


class _SelectedComponents(NamedTuple):
    """The `numerics.embedding.Components` of some non-empty cells."""

    metacell_components: Array
    metacell_offsets: Array
    cell_components: Array
    component_scales: Array
    empty_cell_count: int = 0


def _map_embedding(
    dataset: PreparedDataset,
    arrays: Arrays,
    stored_rows: Array,
    is_selected: Array,
    function: Callable[[Array, Array], _Result],
) -> list[_Result]:
    """Only one chunk of the embedding for each thread is in memory. `stored_rows` is -1 for a withdrawn cell."""
    offsets, metacell_components = dataset.metacell_offsets[:], dataset.metacell_components[:]

    def map_chunk(start: int) -> list[_Result]:
        rows = stored_rows[start : start + _CELLS_PER_CHUNK]
        if not len(cells := np.flatnonzero((rows >= 0) & is_selected[rows])):
            return []
        components = dataset.cell_components[start : start + _CELLS_PER_CHUNK]
        first, last = np.searchsorted(offsets, start + cells[[0, -1]], "right") - 1
        cell_offsets = np.searchsorted(start + cells, offsets[first : last + 2])
        selected = _SelectedComponents(
            metacell_components[first : last + 1], cell_offsets, components[cells], dataset.component_scales
        )
        release_pages(components)
        return [function(rows[cells], embed_cells(selected, arrays, None, None))]

    with ThreadPoolExecutor(min(count_cores(), MAX_THREAD_COUNT)) as executor:
        chunks = executor.map(map_chunk, range(0, len(stored_rows), _CELLS_PER_CHUNK))
        return [result for chunk in chunks for result in chunk]


def create_receiver_cells(result: StoredResult, indices: Array, get_embedding: Callable[[], Array]) -> ReceiverCells:
    """`indices` has the index in stored order of each exported cell."""
    dataset, arrays = result.dataset, result.arrays
    pairs = arrays["pair"][indices]
    scores = np.where(pairs < 0, np.float32("nan"), arrays["score"][indices].astype(np.float32))
    metacells = result.get_cell_metacells()[indices]
    stored_rows = np.full(dataset.cell_count, -1, np.int32)
    stored_rows[indices] = np.arange(len(indices), dtype=np.int32)
    map_embedding = partial(_map_embedding, dataset, arrays, stored_rows)
    stored_order = stored_rows[stored_rows >= 0]
    return ReceiverCells(pairs, scores, metacells, dataset.neighbors, get_embedding, stored_order, map_embedding)
