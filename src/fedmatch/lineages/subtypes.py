"""The types within a lineage that samples often lack, and that a few features identify. The tables are model-written.

See journal/site-only-types.md.
"""

from functools import lru_cache
from typing import NamedTuple

import numpy as np

from fedmatch.arrays import Array
from fedmatch.lineages.evidence import EVIDENT_RATIO, divide_levels
from fedmatch.lineages.tables import find_markers
from fedmatch.links.resolve import GeneIndex
from fedmatch.protocol.spec import Side

_MARKERS = {
    "granulocyte": ("CD15", "CD16b", "CD66b", "Ly6G", "MPO", "Tryptase"),
    "mononuclear": ("CD14", "CD163", "F4/80", "HLA-DR", "MHCII"),
    "cd4": ("CD4",),
    "cd8": ("CD8", "CD8a", "CD8b"),
}
_CORECEPTOR_GENES = ("CD4",), ("CD8A", "CD8B", "Cd8b1")
"""No gene identifies granulocytes, because monocytes express the program of neutrophils."""


class SubtypeFeatures(NamedTuple):
    """Indices of a dataset's features."""

    granulocyte: list[int]
    mononuclear: list[int]
    cd4: list[int]
    cd8: list[int]


@lru_cache(256)
def find_subtype_features(names: tuple[str, ...], side: Side) -> SubtypeFeatures:
    if side == "protein":
        return SubtypeFeatures(**find_markers(names, _MARKERS))
    index = GeneIndex(names)
    cd4, cd8 = ([names.index(gene) for symbol in row for gene in index.find_genes(symbol)] for row in _CORECEPTOR_GENES)
    return SubtypeFeatures([], [], cd4, cd8)


def _is_evident(levels: Array, features: list[int], foreign_features: list[int]) -> Array:
    own, foreign = (levels[:, columns].max(axis=1, initial=0) for columns in (features, foreign_features))
    return np.greater_equal(divide_levels(own, foreign), EVIDENT_RATIO)


def find_granulocytes(levels: Array, features: SubtypeFeatures) -> Array:
    """Return whether each population has the markers of neutrophils or mast cells. `levels` are from 0 to 1.

    Without a mononuclear marker to compare with, the background of a granulocyte marker would be evident.
    """
    return _is_evident(levels, features.granulocyte, features.mononuclear) & bool(features.mononuclear)


def find_mononuclear_cells(levels: Array, features: SubtypeFeatures) -> Array:
    """Return whether each population may be of monocytes, macrophages or dendritic cells."""
    if not features.mononuclear:
        return np.ones(len(levels), bool)
    return _is_evident(levels, features.mononuclear, features.granulocyte)


def call_coreceptors(levels: Array, features: SubtypeFeatures) -> Array:
    """Return 1 for each population in which CD8 is evident against CD4, -1 for the reverse, and otherwise 0."""
    cd4, cd8 = features.cd4, features.cd8
    return (_is_evident(levels, cd8, cd4).astype(np.int8) - _is_evident(levels, cd4, cd8)) * bool(cd4 and cd8)
