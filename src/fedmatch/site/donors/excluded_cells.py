"""The rows that an import leaves out can still correct the ids of cells that an earlier version stores."""

from collections.abc import Container, Sequence
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.datasets.donor_ids import normalize_id
from fedmatch.datasets.sources.base import CellSource
from fedmatch.datasets.sources.file_source import FileSource


class UnfilteredSource(NamedTuple):
    cells: CellSource
    donor_indices: Array
    """-1 for a row without the id of a person, such as a doublet."""
    values: list[str]


def read_unfiltered_source(
    source: CellSource, donor_column: str, values: Sequence[str], known_forms: Container[str]
) -> UnfilteredSource | None:
    """Return `source` with its excluded rows, whose further ids follow `values`. Return None if it has no such row.

    A further value is an id only if its normal form is among `known_forms`. Any other may be a remark.
    """
    if not isinstance(source, FileSource) or (cells := source.include_excluded_cells()).cell_count == source.cell_count:
        return None
    column = cells.read_column(donor_column)
    texts, all_values = list(map(str, column.categories)), list(values)
    positions = {normalize_id(value): index for index, value in enumerate(values)}
    for text in (text for text in texts if normalize_id(text) in known_forms):
        if positions.setdefault(normalize_id(text), len(all_values)) == len(all_values):
            all_values.append(text)
    table = np.array([*(positions.get(normalize_id(text), -1) for text in texts), -1], np.int32)
    return UnfilteredSource(cells, table[column.codes], all_values)
