"""Changes to a real input that mislead the lineage calls: traces of a removed lineage, and dim markers."""

from typing import NamedTuple

import numpy as np
from anndata import AnnData
from scipy import sparse

from fedmatch.arrays import Array
from fedmatch.lineages.tables import DEFINING_MARKERS, find_markers


class LineageShare(NamedTuple):
    """Removes cells until `lineage` is `share` of the rest. Cells of unknown lineage are removed too."""

    lineage: str
    share: float
    as_doublets: bool = False
    """Whether each cell of `lineage` is merged into a cell of another, whose label the doublet keeps."""


class Dimming(NamedTuple):
    """Multiplies the defining markers of `lineages` by `gain`, and adds the background of other cells."""

    lineages: tuple[str, ...]
    gain: float


def set_lineage_share(table: AnnData, lineages: Array, target: LineageShare, seed: int) -> AnnData:
    """`lineages` has the lineage of each row of `table`, or an empty string."""
    generator = np.random.default_rng(seed)
    own, others = (
        generator.permutation(np.flatnonzero(mask))
        for mask in (lineages == target.lineage, (lineages != target.lineage) & (lineages != ""))
    )
    odds = target.share / (1 - target.share)
    own, others = own[: round(odds * len(others))], others[: round(len(own) / odds)]
    if not target.as_doublets:
        return table[np.sort(np.append(own, others))].copy()
    # The maximum suits every value scale, and is close to the sum in the features that distinguish the two cells.
    values = table.to_df().to_numpy(copy=True)
    values[others[: len(own)]] = np.maximum(values[others[: len(own)]], values[own])
    table.X = sparse.csr_matrix(values) if sparse.issparse(table.X) else values
    return table[np.sort(others)].copy()


def dim_markers(table: AnnData, dimming: Dimming, seed: int) -> AnnData:
    generator, values = np.random.default_rng(seed), table.to_df().to_numpy(np.float32, copy=True)
    channels = find_markers(list(table.var_names), DEFINING_MARKERS)
    for channel in sorted({channel for lineage in dimming.lineages for channel in channels[lineage]}):
        column = values[:, channel]
        background = generator.choice(np.sort(column)[: len(column) // 2], len(column))
        values[:, channel] = dimming.gain * column + (1 - dimming.gain) * background
    table.X = np.rint(values) if np.all(table.to_df().to_numpy() % 1 == 0) else values
    return table
