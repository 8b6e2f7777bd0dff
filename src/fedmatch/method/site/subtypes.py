"""The subtype calls of a dataset's meta-cells. They read the stored means of its populations."""

from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.evidence import compute_divisors, convert_to_levels
from fedmatch.lineages.names import CALL_NAMES, UNKNOWN_INDEX
from fedmatch.lineages.subtypes import (
    SubtypeFeatures,
    call_coreceptors,
    find_granulocytes,
    find_mononuclear_cells,
    find_subtype_features,
)
from fedmatch.method.site.dataset import CalledDataset
from fedmatch.numerics.elementary import compute_exponential
from fedmatch.numerics.vectors import divide_safely

_MYELOID_INDEX, _T_INDEX = CALL_NAMES.index("myeloid"), CALL_NAMES.index("T")


class Subtypes(NamedTuple):
    """Each array has an element for each meta-cell."""

    is_granulocyte: Array
    is_mononuclear: Array
    coreceptors: Array
    """int8: `call_coreceptors` of the T cells, and 0 for the others."""


def _read_levels(dataset: CalledDataset, features: SubtypeFeatures) -> Array:
    """Return float32[population, linkable feature], from 0 to 1. Genes other than `features` are not read."""
    populations, is_protein = dataset.metacell_populations, dataset.side == "protein"
    count, shared_count = (int(populations[:stop].max()) + 1 for stop in (None, dataset.shared_metacell_count))
    means = np.zeros((count, len(dataset.linkable_features)), np.float32)
    for feature in range(means.shape[1]) if is_protein and any(features) else features.cd4 + features.cd8:
        means[:, feature] = dataset.denoised_values[feature : feature + 1][0, -count:]
    if is_protein:
        levels = convert_to_levels(means, dataset.feature_factors, dataset.feature_baselines)
        return divide_safely(levels, compute_divisors(levels[:shared_count].max(axis=0)))
    return 1 - compute_exponential(np.minimum(means[:shared_count].min(axis=0, initial=0) - means, 0))


def call_subtypes(dataset: CalledDataset, lineage_indices: Array) -> Subtypes:
    """`lineage_indices` has the index into `CALL_NAMES` of each meta-cell."""
    features, populations = find_subtype_features(dataset.linkable_features, dataset.side), dataset.metacell_populations
    levels = _read_levels(dataset, features)
    may_be_myeloid = (lineage_indices == _MYELOID_INDEX) | (lineage_indices == UNKNOWN_INDEX)
    return Subtypes(
        find_granulocytes(levels, features)[populations] & may_be_myeloid,
        find_mononuclear_cells(levels, features)[populations] & (lineage_indices == _MYELOID_INDEX),
        call_coreceptors(levels, features)[populations] * (lineage_indices == _T_INDEX),
    )
