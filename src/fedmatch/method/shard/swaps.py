"""Compares the final matching with the lineage calls, which do not depend on the links."""

from collections.abc import Sequence

import numpy as np

from fedmatch.arrays import Array, Arrays
from fedmatch.lineages.names import decode_lineages, pack_masks, unpack_masks


def _find_misdirected_lineages(masks: Array, sizes: Array, partner_masks: Array, partners: Array) -> Array:
    """Return the mask of the lineages of which most meta-cells have `partners` that rule the lineage out."""
    flags = unpack_masks(masks)
    counts = sizes[:, None] * (flags & (flags.sum(axis=1, keepdims=True) == 1))
    conflict_counts = counts[masks & partner_masks[partners] == 0].sum(axis=0)
    return pack_masks(2 * conflict_counts > counts.sum(axis=0))


def find_swapped_lineages(summaries: Sequence[Arrays], partners: Sequence[Array]) -> tuple[str, ...]:
    """Return the lineages that are matched to others at both sites, if there are at least two. One can be miscalled.

    `partners` has, for each of the final `summaries`, the index of each population's best partner.
    """
    masks, sizes = [np.zeros(len(indices), np.uint16) for indices in partners], []
    for summary, own_masks in zip(summaries, masks, strict=True):
        own_masks[summary["populations"]] = summary["lineages"]  # The meta-cells of a population have one mask.
        sizes.append(np.bincount(summary["populations"], minlength=len(own_masks)))
    protein, rna = map(_find_misdirected_lineages, masks, sizes, masks[::-1], partners)
    lineages = decode_lineages(int(protein & rna))
    return lineages if len(lineages) > 1 else ()
