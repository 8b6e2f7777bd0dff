"""A site's result of a succeeded run: named arrays that, with the dataset, determine every exported field.

Arrays by cell are in the dataset's stored order, and usually encoded: `encoding.CellReader` reads them.

- `pair` (int32[cell], -1 if unmatched), `status` (uint8[cell], an index into `STATUS_NAMES`), `score` (float16[cell])
- `cell_reason` (uint8[cell], an index into `lineages.reasons.REASON_NAMES`), from algorithm version 3 on
- `pair_metacells` (int32[pair]): the local meta-cell of each pair
- `embedding_mean`, `embedding_loadings`, `embedding_metacell_weight`: see `numerics.embedding.CellEmbedder`
- `cell_NAME` and `metacell_NAME`: one number for each cell or meta-cell, exported as `match_NAME`

Any other array is stored unchanged.
"""

from dataclasses import dataclass, field

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.protocol.records import RunRecord
from fedmatch.results.encoding import CellReader

STATUS_NAMES = ("unmatched", "propagated", "pivot")


@dataclass(frozen=True)
class StoredResult:
    record: RunRecord
    dataset: PreparedDataset
    arrays: Arrays
    withdrawn_rows: Array = field(default_factory=lambda: np.zeros(0, np.int32))
    """The input rows of withdrawn donors. `dataset` and `arrays` keep their indices, but an export omits them."""

    def get_pair_metacells(self) -> Array:
        return self.arrays["pair_metacells"]

    def get_cell_metacells(self) -> Array:
        return np.repeat(np.arange(self.dataset.metacell_count, dtype=np.int32), np.diff(self.dataset.metacell_offsets))

    def read_pairs(self) -> Array:
        """Return the pair of every cell, in stored order."""
        return CellReader(self.arrays).read_pairs(slice(0, self.dataset.cell_count))
