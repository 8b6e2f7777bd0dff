"""The content of a segment, which is compressed with zstd."""

import struct

import numpy as np
import pyarrow as pa

from fedmatch.arrays import Array
from fedmatch.datasets.preparation.packing import PackedRows, decode_rows, encode_rows

_LENGTH = struct.Struct("<Q")
VALUES_FIELD, NAMES_FIELD, ROWS_FIELD = "values", "names", "row differences"
COORDINATE_FIELDS = "x", "y"
COLUMN_BLOCK_ROW_COUNT = 2**20
"""The input rows in a block of any field but the values."""


def get_column_field(name: str) -> str:
    return f"column {name}"


def encode_array(values: pa.Array) -> bytes:
    """Return one Arrow IPC stream of one record batch."""
    batch, sink = pa.record_batch({"values": values}), pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression="zstd", use_threads=False)
    with pa.ipc.new_stream(sink, batch.schema, options=options) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def decode_array(data: bytes) -> pa.Array:
    return pa.ipc.open_stream(data, options=pa.ipc.IpcReadOptions(use_threads=False)).read_next_batch()["values"]


def encode_column(values: pa.Array) -> bytes:
    """Text gets a dictionary of its own, because the offsets of plain strings take 3 bytes each after compression."""
    return encode_array(values.dictionary_encode() if pa.types.is_string(values.type) else values)


def encode_row_numbers(rows: pa.Array) -> bytes:
    """Encode the differences of the ascending int32 `rows`."""
    return encode_array(pa.array(np.diff(rows.to_numpy(), prepend=np.int32(0))))


def decode_row_numbers(differences: pa.Array) -> Array:
    """`differences` are those of one whole segment."""
    return np.cumsum(differences.to_numpy(), dtype=np.int32)


def encode_values(rows: PackedRows) -> bytes:
    """Return the length of the encoded `rows`, and their zstd frame."""
    data = encode_rows(rows)
    return _LENGTH.pack(len(data)) + bytes(pa.compress(data, "zstd", asbytes=True))


def decode_values(data: bytes) -> PackedRows:
    return decode_rows(
        pa.decompress(memoryview(data)[_LENGTH.size :], *_LENGTH.unpack_from(data), "zstd", asbytes=True)
    )
