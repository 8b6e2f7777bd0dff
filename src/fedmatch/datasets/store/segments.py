"""The content of a segment: one Arrow IPC stream of one record batch, compressed with zstd."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa
from scipy.sparse import csr_array

from fedmatch.arrays import Array

VALUES_FIELD, NAMES_FIELD, ROWS_FIELD = "values", "names", "rows"
COORDINATE_FIELDS = "x", "y"
COLUMN_BLOCK_ROW_COUNT = 2**20
"""The input rows in a block of any field but the values."""


def get_column_field(name: str) -> str:
    return f"column {name}"


def _encode_columns(**columns: pa.Array) -> bytes:
    batch, sink = pa.record_batch(columns), pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, batch.schema, options=options) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def _decode_columns(data: bytes) -> list[pa.Array]:
    return list(pa.ipc.open_stream(data, options=pa.ipc.IpcReadOptions(use_threads=False)).read_next_batch().columns)


def encode_array(values: pa.Array) -> bytes:
    return _encode_columns(values=values)


def decode_array(data: bytes) -> pa.Array:
    return _decode_columns(data)[0]


def encode_values(offsets: Array, features: Array, values: Array, feature_count: int) -> bytes:
    """Encode rows in CSR form. A feature is stored as its wrapping difference from the one before it."""
    deltas = features.astype(np.uint16 if feature_count <= 2**16 else np.uint32)
    deltas[1:] = np.diff(deltas)
    with np.errstate(invalid="ignore"):
        counts = values.astype(np.uint16)
    offsets = pa.array(offsets, pa.int32())
    return _encode_columns(
        feature_deltas=pa.ListArray.from_arrays(offsets, deltas),
        values=pa.ListArray.from_arrays(offsets, counts if np.array_equal(counts, values) else values),
    )


def decode_values(data: bytes) -> pa.StructArray:
    """Return an array with an element for each cell, so that it can be sliced like any other field."""
    deltas, values = _decode_columns(data)
    features = np.cumsum(flat_deltas := deltas.values.to_numpy(), dtype=flat_deltas.dtype)
    return pa.StructArray.from_arrays(
        [pa.ListArray.from_arrays(deltas.offsets, features), values], ["features", "values"]
    )


def stack_values(parts: Sequence[pa.StructArray], feature_count: int) -> csr_array:
    """Return the float32 matrix of `parts`, which are slices of results of `decode_values`."""
    features, values = ([part.field(index) for part in parts] for index in range(2))
    lengths = np.concatenate([np.diff(part.offsets.to_numpy()) for part in values])
    offsets = np.zeros(len(lengths) + 1, np.int32)
    np.cumsum(lengths, out=offsets[1:])
    data = np.concatenate([part.flatten().to_numpy() for part in values], dtype=np.float32)
    indices = np.concatenate([part.flatten().to_numpy() for part in features], dtype=np.int32, casting="unsafe")
    return csr_array((data, indices, offsets), (len(lengths), feature_count))
