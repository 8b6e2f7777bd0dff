"""The lineages, and their encoding as indices and bit masks. Stored datasets depend on their order."""

from collections.abc import Iterable

import numpy as np

from fedmatch.arrays import Array
from fedmatch.errors import InputError

LINEAGES = ("T", "NK", "B", "myeloid", "erythroid", "progenitor", "epithelial", "endothelial", "stromal")
GRANULOCYTE = "granulocyte"
"""A declarable part of `myeloid`, which it implies. Most RNA protocols lose these cells."""
DECLARABLE_NAMES = (*LINEAGES, GRANULOCYTE)
ELUSIVE_LINEAGES = ("myeloid", "stromal")
"""No marker is common to all their cells, so the tables miss some of their types, such as pDCs."""
SOLID_TISSUE_LINEAGES = frozenset({"epithelial", "stromal"})
"""These lineages indicate an image, whose meta-cells mix lineages.

In a suspension, cell-level calls mostly lose rare types.
"""
UNKNOWN_INDEX = len(LINEAGES)
CALL_NAMES = (*LINEAGES, "unknown")
"""The name of each value of `metacell_lineages`."""
FULL_MASK = (1 << len(LINEAGES)) - 1
"""Bit `i` of a mask stands for `LINEAGES[i]`."""
_BITS = (1 << np.arange(len(LINEAGES))).astype(np.uint16)


def normalize_declaration(names: Iterable[str]) -> tuple[str, ...]:
    """Return the distinct `names`, which may have any letter case, in the spelling and order of `DECLARABLE_NAMES`."""
    spellings = {name.strip().lower(): name for name in names}
    declaration = tuple(name for name in DECLARABLE_NAMES if spellings.pop(name.lower(), None))
    if spellings:
        raise InputError(
            f"unknown lineage {', '.join(map(repr, spellings.values()))}; expected any of {', '.join(DECLARABLE_NAMES)}"
        )
    return declaration


def normalize_lineages(names: Iterable[str]) -> tuple[str, ...]:
    """Return the `LINEAGES` that the declared `names` are or belong to."""
    lineages = {"myeloid" if name == GRANULOCYTE else name for name in normalize_declaration(names)}
    return tuple(name for name in LINEAGES if name in lineages)


def pack_masks(flags: Array) -> Array:
    """Return the uint16 masks of the boolean `flags`, whose last axis is the lineage."""
    return (flags * _BITS).sum(axis=-1, dtype=np.uint16)


def unpack_masks(masks: Array | int) -> Array:
    return np.asarray(masks)[..., None] & _BITS > 0


def encode_lineages(lineages: Iterable[str]) -> int:
    return sum(1 << LINEAGES.index(lineage) for lineage in set(lineages))


def decode_lineages(mask: int) -> tuple[str, ...]:
    return tuple(lineage for index, lineage in enumerate(LINEAGES) if mask >> index & 1)
