"""Whether two filters name the same cell types. The sites' labels then count for more than the model's doubts."""

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.names import CALL_NAMES, UNKNOWN_INDEX
from fedmatch.protocol.spec import PARTNER_SIDES, Side, Spec

_MIN_MATCHED_SHARE = 1 / 3
"""Equal values can denote different cells, as cluster numbers do. The model then matches fewer of them."""
_MIN_LINEAGE_SHARE = 0.75
"""Of the paired meta-cells, in one lineage for each value. A value such as a tissue spans several lineages."""


def selects_same_types(spec: Spec, side: Side, is_matched: Array, pair_lineages: Array) -> bool:
    """`is_matched` has an element for each selected cell, and `pair_lineages` the call of each paired meta-cell."""
    own, partner = (
        {value.casefold() for value in cell_filter.values} if cell_filter else set()
        for cell_filter in (spec.get_filter(side), spec.get_filter(PARTNER_SIDES[side]))
    )
    if not own or not own <= partner or np.count_nonzero(is_matched) < _MIN_MATCHED_SHARE * len(is_matched):
        return False
    counts = np.sort(np.bincount(pair_lineages, minlength=len(CALL_NAMES))[:UNKNOWN_INDEX])
    return bool(counts[-len(own) :].sum() > _MIN_LINEAGE_SHARE * counts.sum())
