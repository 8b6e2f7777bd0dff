"""The exported cells of a result, in chunks of the dataset's stored order. A field is computed when it is read."""

from collections.abc import Callable, Iterator
from functools import cached_property
from typing import TypeVar

import numpy as np

from fedmatch.arrays import Array, Arrays, list_ranges, repeat_in_range
from fedmatch.datasets.preparation.workers import Workers
from fedmatch.numerics.embedding import CellEmbedder
from fedmatch.results.encoding import CellReader
from fedmatch.results.rows import ExportedRows
from fedmatch.results.stored import StoredResult
from fedmatch.system import count_cores

MAX_THREAD_COUNT = 4
"""Each thread takes about 40 MB."""
_CELLS_PER_CHUNK = 2**16
_Result = TypeVar("_Result")


class Cells:
    """A `releases.interfaces.CellChunk`: some of the cells in the range `span` of the stored order."""

    def __init__(self, source: "ResultCells", span: slice, selection: Array | slice) -> None:
        self._source, self._span, self._selection = source, span, selection

    def select_cells(self, selection: Array) -> "Cells":
        """`selection` is a mask or ascending indices."""
        return Cells(self._source, self._span, self.indices[selection] - self._span.start)

    def take_values(self, values: Array) -> Array:
        """`values` has an element for each cell of the dataset, in stored order."""
        return values[self._span][self._selection]

    @cached_property
    def indices(self) -> Array:
        return np.arange(self._span.start, self._span.stop)[self._selection]

    @cached_property
    def rows(self) -> Array:
        return self.take_values(self._source.rows.cell_rows)

    @cached_property
    def arrays(self) -> Arrays:
        """The result's arrays by cell."""
        return {name: values[self._selection] for name, values in self._source.reader.read_cells(self._span).items()}

    @cached_property
    def pairs(self) -> Array:
        return self._source.reader.read_pairs(self._span)[self._selection]

    @cached_property
    def scores(self) -> Array:
        return np.where(self.pairs < 0, np.float32("nan"), self.arrays["score"].astype(np.float32))

    @cached_property
    def metacells(self) -> Array:
        return repeat_in_range(self._source.metacell_offsets, self._span)[self._selection]

    @cached_property
    def embedding(self) -> Array:
        return self._source.embedder.embed_cells(self.indices)


class ResultCells:
    """A `releases.interfaces.ReceiverCells`."""

    def __init__(self, result: StoredResult) -> None:
        self._result = result
        self.rows = ExportedRows(result.dataset, result.withdrawn_rows)
        self.row_count, self.reader = self.rows.count, CellReader(result.arrays)
        self.metacell_offsets = np.array(result.dataset.metacell_offsets, np.int64)

    @property
    def neighbors(self) -> Array:
        return self._result.dataset.neighbors

    @cached_property
    def embedder(self) -> CellEmbedder:
        return CellEmbedder(self._result.dataset, self._result.arrays)

    @cached_property
    def pair_counts(self) -> Array:
        counts = np.zeros(len(self._result.get_pair_metacells()) + 1, np.int64)
        for cells in self.iterate_chunks():
            counts += np.bincount(cells.pairs + 1, minlength=len(counts))
        return counts[1:]

    def _create_chunk(self, span: slice) -> Cells:
        has_withdrawals = len(self._result.withdrawn_rows) > 0
        return Cells(self, span, np.flatnonzero(self.rows.cell_rows[span] >= 0) if has_withdrawals else slice(None))

    def _list_spans(self) -> list[slice]:
        return list_ranges(int(self.metacell_offsets[-1]), _CELLS_PER_CHUNK)

    def iterate_chunks(self) -> Iterator[Cells]:
        return map(self._create_chunk, self._list_spans())

    def map_chunks(
        self, function: Callable[[Cells], _Result], report_progress: Callable[[float], None] = lambda fraction: None
    ) -> Iterator[_Result]:
        """Yield the result for each chunk in order. `function` runs on several threads."""
        spans, workers = self._list_spans(), Workers(min(count_cores(), MAX_THREAD_COUNT))
        yield function(self._create_chunk(spans[0]))  # It fills the caches, which the threads then only read.
        results = workers.map_items(lambda span: function(self._create_chunk(span)), spans[1:])
        for count, result in enumerate(results, 2):
            yield result
            report_progress(count / len(spans))
