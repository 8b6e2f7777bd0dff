"""A site's result of a succeeded run: named arrays that, with the dataset, determine every exported field.

Arrays by cell are in the dataset's stored order.

- `pair` (int32[cell], -1 if unmatched), `status` (uint8[cell], an index into `STATUS_NAMES`), `score` (float16[cell])
- `cell_reason` (uint8[cell], an index into `lineages.reasons.REASON_NAMES`), from algorithm version 3 on
- `pair_metacells` (int32[pair]): the local meta-cell of each pair
- `embedding_mean`, `embedding_loadings`, `embedding_metacell_weight`: see `numerics.embedding.embed_cells`
- `cell_NAME` and `metacell_NAME`: one number for each cell or meta-cell, exported as `match_NAME`

Any other array is stored unchanged.
"""

from concurrent.futures import Executor
from dataclasses import dataclass, field

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.embedding import embed_cells
from fedmatch.protocol.records import RunRecord

STATUS_NAMES = ("unmatched", "propagated", "pivot")


@dataclass(frozen=True)
class StoredResult:
    record: RunRecord
    dataset: PreparedDataset
    arrays: Arrays
    withdrawn_rows: Array = field(default_factory=lambda: np.zeros(0, np.int32))
    """The input rows of withdrawn donors. `dataset` and `arrays` keep their indices, but an export omits them."""

    def drop_withdrawn_rows(self, values: Array) -> Array:
        """Return the rows that an export lists of `values`, which is in input order."""
        return np.delete(values, self.withdrawn_rows, axis=0) if len(self.withdrawn_rows) else values

    def get_pair_metacells(self) -> Array:
        return self.arrays["pair_metacells"]

    def get_cell_metacells(self) -> Array:
        return np.repeat(np.arange(self.dataset.metacell_count, dtype=np.int32), np.diff(self.dataset.metacell_offsets))

    def embed_cells(self, executor: Executor | None = None) -> Array:
        """Return the joint embedding in input order."""
        return embed_cells(self.dataset, self.arrays, self.dataset.cell_order, executor)
