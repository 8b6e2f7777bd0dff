"""Columns of text as consecutive blocks, so that no step holds the text of every cell."""

from array import array as compact_array
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass

import numpy as np
import pyarrow as pa

from fedmatch.arrays import Array
from fedmatch.datasets.sources.matrices import StoredArray, TemporaryArrays

Text = Iterable[pa.Array]
"""The blocks of a column of strings. They can be iterated repeatedly."""


class TemporaryText:
    """A `Text` in a temporary file."""

    def __init__(self, arrays: TemporaryArrays) -> None:
        self._arrays, self._schema = arrays, pa.schema({"text": pa.string()})
        self._ranges = compact_array("q")
        """The position and the length of each block."""
        self.value_count = 0

    def append_values(self, values: pa.Array) -> None:
        data = np.frombuffer(pa.record_batch([values], self._schema).serialize(), np.uint8)
        self._ranges.extend((self._arrays.append(data).position, len(data)))
        self.value_count += len(values)

    def __iter__(self) -> Iterator[pa.Array]:
        for position, length in zip(self._ranges[::2], self._ranges[1::2], strict=True):
            data = self._arrays.read(StoredArray(position, np.dtype(np.uint8)), 0, length)
            yield pa.ipc.read_record_batch(pa.py_buffer(data), self._schema)["text"]


@dataclass(frozen=True)
class MappedText:
    """A `Text` with the result of `function` for each block of `text`."""

    function: Callable[[pa.Array], pa.Array]
    text: Text

    def __iter__(self) -> Iterator[pa.Array]:
        return map(self.function, self.text)


def resize_blocks(blocks: Iterable[pa.Array], row_count: int) -> Iterator[pa.Array]:
    """Yield the values of `blocks` in blocks of `row_count`, of which the last may be shorter."""
    parts, missing_count = [], row_count
    for block in blocks:
        while len(block):
            parts.append(block[:missing_count])
            block, missing_count = block[missing_count:], missing_count - len(parts[-1])
            if missing_count == 0:
                yield parts[0] if len(parts) == 1 else pa.concat_arrays(parts)
                parts, missing_count = [], row_count
    if parts:
        yield pa.concat_arrays(parts)


def take_rows(blocks: Iterable[pa.Array], rows: Array | None) -> Iterator[pa.Array]:
    """Yield the part of each of `blocks` that has the ascending `rows`; all of it for None."""
    start = 0
    for block in blocks:
        yield (
            block if rows is None else block.take(rows[slice(*rows.searchsorted([start, start + len(block)]))] - start)
        )
        start += len(block)
