"""The population and the lineage mask of each row of the final round, as one byte that indexes their distinct pairs.

The meta-cells of a population have its mask or, if they are unshared, the full one. So there are under 256 pairs.
"""

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import FULL_MASK
from fedmatch.method.lineages import get_masks
from fedmatch.method.wire import encode_indices, get_indices


def encode_groups(populations: Array, lineages: Array) -> Arrays:
    keys = populations.astype(np.intp) * (FULL_MASK + 1) + lineages
    is_used = np.bincount(keys) > 0
    group_populations, group_lineages = np.divmod(np.flatnonzero(is_used), FULL_MASK + 1)
    return {
        "groups": encode_indices(np.cumsum(is_used) - 1, len(group_populations)).take(keys),
        "group_populations": group_populations.astype(np.int8),
        "group_lineages": group_lineages.astype(np.uint16),
    }


def decode_groups(arrays: Arrays, population_count: int, row_count: int) -> tuple[Array, Array]:
    """Return the population and the lineage mask of each row of the received `arrays`."""
    populations = get_indices(arrays, "group_populations", population_count, None, np.int8)
    lineages = get_masks(arrays, "group_lineages", len(populations))
    groups = get_indices(arrays, "groups", len(populations), row_count).astype(np.intp)
    return populations.take(groups), lineages.take(groups)
