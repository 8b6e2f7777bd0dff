"""Divides a real dataset among the sites of an atlas."""

from typing import NamedTuple

import numpy as np
import pandas as pd
from anndata import AnnData
from scipy import sparse

_CONCENTRATION = 2.0
_GAIN_DEVIATION = 0.3


class Split(NamedTuple):
    """One site's share of a dataset."""

    index: int
    site_count: int
    column: str | None = None
    """The column's values, such as donors, are dealt to the sites in turn.

    With None, each type is divided unevenly instead.
    """
    depth: float | None = None
    """The expected share of the counts that the site keeps. Each feature's share differs."""
    seed: int = 0


def split_table(table: AnnData, split: Split) -> AnnData:
    """Return the cells of `split`. `table` has the column `label`."""
    generator = np.random.default_rng([split.seed, split.site_count])
    if split.column:
        sites = pd.factorize(table.obs[split.column].astype(str), sort=True)[0] % split.site_count
    else:
        sites = np.zeros(table.n_obs, int)
        for rows in table.obs.groupby("label").indices.values():
            shares = generator.dirichlet(np.full(split.site_count, _CONCENTRATION))
            sites[rows] = generator.choice(split.site_count, len(rows), p=shares)
    table = table[sites == split.index].copy()
    if split.depth is not None:
        generator, counts = (
            np.random.default_rng([split.seed, split.site_count, split.index]),
            sparse.csr_matrix(table.X),
        )
        rates = np.minimum(split.depth * generator.lognormal(0, _GAIN_DEVIATION, table.n_vars), 1)
        counts.data = generator.binomial(counts.data.astype(int), rates[counts.indices]).astype(np.float32)
        counts.eliminate_zeros()
        table.X = counts
    return table
