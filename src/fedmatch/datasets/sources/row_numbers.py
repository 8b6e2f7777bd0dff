"""Recognises cell names that are row numbers, and so name other cells once a row has been deleted."""

import re

import numpy as np
import pyarrow as pa

from fedmatch.arrays import Array

ROW_NUMBER_HEADER = re.compile(
    r"|x|v1|\.\.\.1|unnamed: 0(\.\d+)?|index|level_0|__index_level_0__|row([\W_]?(names?|number))?", re.IGNORECASE
)
"""What pandas and R call a column that holds an unnamed index."""


def are_row_numbers(names: pa.Array, rows: Array | None = None) -> bool:
    """Return whether each of `names` is its element of `rows`, by default its index, counted from 0 or from 1."""
    if not len(names):
        return False
    first_row = 0 if rows is None else int(rows[0])
    for start in (0, 1):
        if names[0].as_py() == str(first_row + start):
            numbers = (np.arange(len(names)) if rows is None else rows) + start
            return bool(names.equals(pa.array(numbers).cast(names.type)))
    return False
