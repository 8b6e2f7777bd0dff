"""Results on datasets that exist only in memory."""

import numpy as np
import pyarrow as pa

from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.embedding import DIMENSION_COUNT
from fedmatch.results.cells import ResultCells
from fedmatch.results.stored import StoredResult


def create_cells(pairs, *, scores=0.5, cell_names=(), withdrawn_rows=(), **dataset_fields):
    """The embedding is a cell's components plus half of its meta-cell's. By default, one meta-cell has all cells."""
    cell_count, names = len(pairs), pa.array(cell_names, pa.large_string())
    offsets = dataset_fields.get("metacell_offsets", np.array([0, cell_count]))
    dataset = object.__new__(PreparedDataset)
    vars(dataset).update(
        cell_order=np.arange(cell_count, dtype=np.int32),
        cell_components=np.zeros((cell_count, DIMENSION_COUNT), np.int16),
        metacell_components=np.zeros((len(offsets) - 1, DIMENSION_COUNT), np.float32),
        metacell_offsets=offsets,
        component_scales=np.ones(DIMENSION_COUNT, np.float32),
        empty_cell_count=0,
        cell_name_offsets=np.frombuffer(names.buffers()[1], np.int64),
        cell_name_bytes=np.frombuffer("".join(cell_names).encode(), np.uint8),
        coordinates=None,
    )
    vars(dataset).update(dataset_fields)
    arrays = {
        "pair": np.asarray(pairs, np.int32),
        "score": np.full(cell_count, scores, np.float16),
        "pair_metacells": np.zeros(max(max(pairs) + 1, dataset_fields.get("pair_count", 0)), np.int32),
        "embedding_mean": np.zeros(DIMENSION_COUNT, np.float32),
        "embedding_loadings": np.eye(DIMENSION_COUNT, dtype=np.float32),
        "embedding_metacell_weight": np.array([0.5], np.float32),
    }
    return ResultCells(StoredResult(None, dataset, arrays, np.array(withdrawn_rows, np.int32)))


def read_all_cells(cells, read_values):
    """Return `read_values` of every chunk, in stored order."""
    return np.concatenate(list(cells.map_chunks(read_values)))
