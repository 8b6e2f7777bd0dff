"""Reduces any number of cells to the groups that have equal values in some columns of small integers."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pandas as pd

from fedmatch.arrays import Array, Arrays

_MIN_MERGED_GROUP_COUNT = 2**18


class Groups(NamedTuple):
    columns: Arrays
    cell_counts: Array
    score_sums: Array
    """NaN if a cell has no score."""


def _combine_rows(columns: Arrays, cell_counts: Array | None, scores: Array) -> Groups:
    keys = np.zeros(len(scores), np.int64)
    for values in columns.values():  # The lowest value is -1.
        keys *= int(values.max(initial=0)) + 2
        keys += values
    indices, distinct_keys = pd.factorize(keys, size_hint=1024)
    rows = np.empty(len(distinct_keys), np.intp)
    rows[indices] = np.arange(len(indices))
    counts = np.bincount(indices, cell_counts).astype(np.int64)
    return Groups({name: values[rows] for name, values in columns.items()}, counts, np.bincount(indices, scores))


def tabulate_cells(columns: Arrays, scores: Array) -> Groups:
    return _combine_rows(columns, None, scores)


def _merge_parts(parts: list[Groups]) -> Groups:
    columns = {name: np.concatenate([part.columns[name] for part in parts]) for name in parts[0].columns}
    cell_counts, score_sums = (np.concatenate([part[index] for part in parts]) for index in (1, 2))
    return _combine_rows(columns, cell_counts, score_sums)


def merge_groups(chunks: Iterable[Groups]) -> Groups:
    """Hold at most about twice the groups of the result."""
    parts, added_count = list[Groups](), 0
    for groups in chunks:
        parts.append(groups)
        added_count += len(groups.cell_counts)
        if added_count > max(len(parts[0].cell_counts), _MIN_MERGED_GROUP_COUNT):
            parts, added_count = [_merge_parts(parts)], 0
    return _merge_parts(parts)
