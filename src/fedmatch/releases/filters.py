"""A run's filter. The partner learns which meta-cells have one of its labels, which a label transfer also reveals."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.interfaces import LabelledColumn, ReleaseError


def select_cells(cell_filter: CellFilter, column: LabelledColumn, metacell_count: int) -> tuple[Array, Array]:
    """Return the boolean masks of the selected cells, in stored order, and of the meta-cells offered to the partner.

    A value below the floors is refused like an absent one, so that a filter cannot test for a name.
    """
    if unknown_values := [value for value in cell_filter.values if value not in column.values]:
        labels = [column.values[code] for code in np.unique(column.metacell_codes) if 0 <= code < len(column.values)]
        raise ReleaseError(
            f"column {cell_filter.column!r} has no value {', '.join(map(repr, unknown_values))} that enough cells and "
            f"donors share; it has {len(labels)} label(s) that can be selected"
        )
    codes = [column.values.index(value) for value in cell_filter.values]
    metacells = np.zeros(metacell_count, bool)
    metacells[: len(column.metacell_codes)] = np.isin(column.metacell_codes, codes)
    if not metacells.any():
        raise ReleaseError(f"the filter {cell_filter} selects no meta-cell: its cells are a minority in each")
    return np.isin(column.cell_codes, codes), metacells
