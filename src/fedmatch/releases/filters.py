"""A run's filter. The partner learns which meta-cells have one of its labels, which a label transfer also reveals."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.protocol.spec import CellFilter
from fedmatch.releases.interfaces import LabelledColumn, ReleaseError, describe_refusal


def select_cells(cell_filter: CellFilter, column: LabelledColumn, metacell_count: int) -> tuple[Array, Array]:
    """Return the boolean masks of the selected cells, in stored order, and of the meta-cells offered to the partner.

    A value below the floors is refused like an absent one, so that a filter cannot test for a name.
    """
    codes = [code for code, value in enumerate(column.values) if value in cell_filter.values]
    metacells = np.zeros(metacell_count, bool)
    metacells[: len(column.metacell_codes)] = np.isin(column.metacell_codes, codes)
    if not metacells.any() or np.count_nonzero(column.is_selectable[codes]) < len(set(cell_filter.values)):
        raise ReleaseError(describe_refusal(cell_filter.column))
    return np.isin(range(len(column.values) + 1), codes)[column.cell_codes], metacells
