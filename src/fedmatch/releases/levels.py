"""A random factor on each feature of a table of means, which hides a donor in the difference of two tables.

It is independent of the values, so the table stays a function of the pool means, and ratios within a feature are exact.
See journal/release-levels.md.
"""

import hmac
import math
from collections.abc import Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.donor_weights import compute_donor_weights
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.elementary import compute_exponential

_RANGE_MULTIPLE = 1.5
"""The largest logarithm of a factor, in weights of the largest donor."""
_MAX_WEIGHT = 0.25
_WEIGHT_STEP = math.sqrt(0.5)
_CELLS_PER_CHUNK = 2**20


def _bound_largest_weight(dataset: PreparedDataset) -> float:
    """Round it up to a step, because whoever also has a feature's pool means learns its factor."""
    assert dataset.cell_donors is not None and dataset.metacell_clusters is not None
    clusters, offsets = dataset.metacell_clusters[:], dataset.metacell_offsets[:]
    cells, counts = dataset.find_contributing_cells(), np.zeros((clusters.max() + 1, len(dataset.donor_names)), int)
    for chunk in list_ranges(dataset.shared_cell_count, _CELLS_PER_CHUNK):
        members = cells[slice(*np.searchsorted(cells, [chunk.start, chunk.stop]))]
        donors = dataset.cell_donors[chunk][members - chunk.start]
        np.add.at(counts, (clusters[np.searchsorted(offsets, members, "right") - 1], donors), 1)
    weight, bound = compute_donor_weights(counts, dataset.has_equal_weights).donors.max(), _MAX_WEIGHT
    while bound * _WEIGHT_STEP > weight:
        bound *= _WEIGHT_STEP
    return bound


def compute_level_factors(dataset: PreparedDataset, features: Sequence[str]) -> Array:
    """Return the float32 factor of each of `features`, which must be spelled as in `dataset`; 1 without a donor floor.

    The site's secret, the set of donors and the feature select it, so preparing the same donors again gives no new one.
    """
    if not dataset.noise_secret:
        return np.ones(len(features), np.float32)
    key = hmac.digest(dataset.noise_secret, msgspec.json.encode(["levels", dataset.donor_names]), "sha256")
    draws = np.array([int.from_bytes(hmac.digest(key, name.encode(), "sha256")[:2]) for name in features]) / 2**15 - 1
    return compute_exponential(draws * _RANGE_MULTIPLE * _bound_largest_weight(dataset))
