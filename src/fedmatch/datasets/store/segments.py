"""The content of a segment, which is compressed with zstd."""

import struct

import pyarrow as pa

from fedmatch.datasets.preparation.packing import PackedRows, decode_rows, encode_rows

_LENGTH = struct.Struct("<Q")
VALUES_FIELD, NAMES_FIELD, ROWS_FIELD = "values", "names", "rows"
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


def encode_values(rows: PackedRows) -> bytes:
    """Return the length of the encoded `rows`, and their zstd frame."""
    data = encode_rows(rows)
    return _LENGTH.pack(len(data)) + bytes(pa.compress(data, "zstd", asbytes=True))


def decode_values(data: bytes) -> PackedRows:
    return decode_rows(
        pa.decompress(memoryview(data)[_LENGTH.size :], *_LENGTH.unpack_from(data), "zstd", asbytes=True)
    )
