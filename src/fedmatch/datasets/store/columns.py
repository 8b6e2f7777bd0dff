"""Collects the segments of an annotation column as codes, so that no cell's text is kept."""

from collections.abc import Iterable

import numpy as np
import pandas as pd
import pyarrow as pa

from fedmatch.arrays import Array, list_ranges
from fedmatch.errors import InputError

MAX_VALUE_COUNT = 2_000_000
"""Each distinct value of a column takes about 200 bytes."""
_ABSENT_CODE, _BLOCK_ROW_COUNT = -2, 2**20


class TooManyValuesError(InputError):
    """A column has more distinct values than its reader accepts."""


def collect_column(
    name: str, segments: Iterable[tuple[Array, pa.Array]], row_count: int, max_value_count: int
) -> pd.Categorical:
    """Return the rows that `segments` have, in ascending order and with sorted categories.

    Each segment has rows below `row_count`, and their values.
    """
    codes, numbers, cell_count = np.full(row_count, _ABSENT_CODE, np.int8), dict[object, int](), 0
    for rows, values in segments:
        encoded = values.dictionary_encode()
        table = [*(numbers.setdefault(value, len(numbers)) for value in encoded.dictionary.to_pylist()), -1]
        if len(numbers) > max_value_count:
            raise TooManyValuesError(f"column {name!r} has more than {max_value_count:,} distinct values")
        codes = codes.astype(np.min_scalar_type(-len(numbers) - 2), copy=False)
        codes[rows] = np.array(table, codes.dtype).take(encoded.indices.cast(pa.int32()).fill_null(-1).to_numpy())
        cell_count += len(rows)
    codes = codes if cell_count == row_count else codes[codes != _ABSENT_CODE]
    categories, order = pd.Index(pa.array(list(numbers), encoded.dictionary.type).to_pandas()).sort_values(
        return_indexer=True
    )
    ranks = np.append(np.argsort(order), -1).astype(codes.dtype)
    for block in list_ranges(len(codes), _BLOCK_ROW_COUNT):
        codes[block] = ranks.take(codes[block])
    return pd.Categorical.from_codes(codes, categories, validate=False)
