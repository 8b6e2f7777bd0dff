"""A remote worker's view of a dataset. It reads blocks of rows from the site, and keeps them only in memory."""

import threading
from collections.abc import Callable, Sequence
from functools import cache, lru_cache, partial
from math import prod
from types import SimpleNamespace
from typing import Any, cast

import msgspec
import numpy as np
from xxhash import xxh3_64_intdigest

from fedmatch.arrays import Array
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.site.daemon.workers import messages
from fedmatch.site.daemon.workers.remote.fields import FIELD_TYPES

_BLOCK_BYTES = 1 << 20
"""A ping waits behind at most one block of each thread, which takes 84 ms at 100 Mbit/s."""


class _RemoteArray:
    """Has the interface of `ArrayFile`. `read_rows` takes the start and the stop of a block."""

    def __init__(self, header: messages.ArrayHeader, read_rows: Callable[[int, int], bytes]) -> None:
        self.dtype, self.shape, self._read_rows = np.dtype(header.data_type), header.shape, read_rows
        self._block_length = max(_BLOCK_BYTES // max(prod(self.shape[1:]) * self.dtype.itemsize, 1), 1)

    def __len__(self) -> int:
        return self.shape[0]

    def __getitem__(self, rows: slice | Sequence[int]) -> Array:
        if not isinstance(rows, slice):
            return np.concatenate([self[:0], *(self[row : row + 1] for row in rows)])
        start, stop, _ = rows.indices(len(self))
        values = np.empty((max(stop - start, 0), *self.shape[1:]), self.dtype)
        for origin in range(start - start % self._block_length, stop * (stop > start), self._block_length):
            end = min(origin + self._block_length, len(self))
            block = np.frombuffer(self._read_rows(origin, end), self.dtype).reshape(end - origin, *self.shape[1:])
            first, last = max(origin, start), min(end, stop)
            values[first - start : last - start] = block[first - origin : last - origin]
        values.flags.writeable = False
        return values


class RemoteDatasets:
    """`request_data` blocks until the site has answered. `cache_bytes` bounds the blocks that are kept."""

    def __init__(self, request_data: Callable[[messages.DataRequest], bytes], cache_bytes: int) -> None:
        self._request_data, self._lock = request_data, threading.Lock()
        self.digests: frozenset[str] = frozenset()
        """The datasets that have been requested. Freed memory may still hold their values."""
        self._get_block = lru_cache(max(cache_bytes // _BLOCK_BYTES, 1))(self._request_block)
        self._get_description = cache(self._request_description)

    def create_view(self, digest: str) -> CalledDataset:
        with self._lock:
            self.digests |= {digest}
        description = self._get_description(digest)
        fields: dict[str, Any] = {}
        for name, data in description.values.items():
            field_type = Any if data == msgspec.Raw(msgspec.msgpack.encode(None)) else FIELD_TYPES[name]
            fields[name] = msgspec.msgpack.decode(data, type=field_type)
        for name, header in description.arrays.items():
            array = _RemoteArray(header, partial(self._read_rows, digest, name))
            fields[name] = array if header.is_read_in_parts else array[:]
        return cast(CalledDataset, SimpleNamespace(**fields))

    def _request_description(self, digest: str) -> messages.DatasetDescription:
        data = self._request_data(messages.DescribeDataset(digest))
        return msgspec.msgpack.decode(data, type=messages.DatasetDescription)

    def _request_block(self, request: messages.ReadRows) -> tuple[bytes, int]:
        data = self._request_data(request)
        return data, xxh3_64_intdigest(data)

    def _read_rows(self, digest: str, name: str, start: int, stop: int) -> bytes:
        data, checksum = self._get_block(request := messages.ReadRows(digest, name, start, stop))
        if xxh3_64_intdigest(data) == checksum:
            return data
        self._get_block.cache_clear()  # The machine's memory has damaged the block.
        return self._get_block(request)[0]
