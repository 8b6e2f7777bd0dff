"""A random factor on each feature of a table of means, which hides a donor in the difference of two tables.

It is independent of the values, so the table stays a function of the pool means, and ratios within a feature are exact.
See journal/release-levels.md.
"""

import hmac
from collections.abc import Sequence

import msgspec
import numpy as np

from fedmatch.arrays import Array, list_ranges
from fedmatch.datasets.prepared import PreparedDataset
from fedmatch.numerics.elementary import compute_exponential

_RANGE_MULTIPLE = 1.5
"""The largest logarithm of a factor, in shares of the largest donor."""
_MAX_SHARE = 0.25
_CELLS_PER_CHUNK = 2**20


def _bound_largest_share(dataset: PreparedDataset) -> float:
    """Return a power of two, because whoever also has a feature's pool means learns its factor."""
    assert dataset.cell_donors is not None
    chunks = (dataset.cell_donors[cells] for cells in list_ranges(dataset.shared_cell_count, _CELLS_PER_CHUNK))
    counts = np.sum([np.bincount(donors, minlength=len(dataset.donor_names)) for donors in chunks], axis=0)
    return min(_MAX_SHARE, 2.0 / (1 << int(dataset.shared_cell_count // counts.max()).bit_length()))


def compute_level_factors(dataset: PreparedDataset, features: Sequence[str]) -> Array:
    """Return the float32 factor of each of `features`, which must be spelled as in `dataset`; 1 without a donor floor.

    The site's secret, the set of donors and the feature select it, so preparing the same donors again gives no new one.
    """
    if not dataset.noise_secret:
        return np.ones(len(features), np.float32)
    key = hmac.digest(dataset.noise_secret, msgspec.json.encode(["levels", dataset.donor_names]), "sha256")
    draws = np.array([int.from_bytes(hmac.digest(key, name.encode(), "sha256")[:2]) for name in features]) / 2**15 - 1
    return compute_exponential(draws * _RANGE_MULTIPLE * _bound_largest_share(dataset))
