"""Synthetic cohorts, into which the tests plant facts about single cells and single donors."""

import anndata
import numpy as np
import pandas as pd

TYPE_COUNT, MARKER_COUNT, PROBE_COUNT = 6, 40, 30
MARKER_GENES = [f"MARKER{index}G" for index in range(MARKER_COUNT)]
COMMON_GENES = [f"COMMON{index}G" for index in range(260)]
"""Every type expresses them alike. With them a cohort has over 256 genes, like a real one."""
PROBES = [f"Probe{index}x" for index in range(PROBE_COUNT)]
"""Further channels that measure the first marker, so that a run can link each to genes of the researcher's choice."""
LINKS = [(f"Marker{index}x", gene) for index, gene in enumerate(MARKER_GENES)]
DONOR_DEVIATION = 0.6
PANEL_CELL_COUNT = 5000
"""With more meta-cells than the sender, the partner gets a pair, and so a value, for nearly all of the sender's."""

_RANDOM = np.random.default_rng(0)
_IS_POSITIVE = _RANDOM.permuted(np.tile(np.arange(TYPE_COUNT) < 2, (MARKER_COUNT, 1)), axis=1).T


def _create_cells(random, means, features, seed, types, donors):
    counts = random.poisson(means * random.lognormal(0, 0.2, (len(means), 1))).astype(np.float32)
    annotations = pd.DataFrame(
        {"donor": [f"record-{seed}-{donor}" for donor in donors], "label": [f"lineage-{kind}" for kind in types]},
        index=pd.Index([f"cell-{seed}-{index}" for index in range(len(means))], dtype=object),
        dtype="category",
    )
    return anndata.AnnData(counts, annotations, pd.DataFrame(index=pd.Index(features, dtype=object)))


def _assign_donors(cell_counts):
    """Return each cell's donor. The donors alternate until donor `i` has `cell_counts[i]` cells."""
    return np.nonzero(np.arange(max(cell_counts))[:, None] < cell_counts)[1]


def create_unequal_cell_counts(donor_count, cell_count):
    """Return each donor's share of about `cell_count` cells, in random order. The extremes differ fourfold."""
    weights = np.random.default_rng(donor_count).permutation(np.geomspace(1, 4, donor_count))
    return np.rint(cell_count * weights / weights.sum()).astype(int)


def create_protein_cells(cell_count, *, has_unequal_donors=False):
    random = np.random.default_rng(1)
    donors = _assign_donors(create_unequal_cell_counts(8, cell_count) if has_unequal_donors else [cell_count // 8] * 8)
    types = random.integers(TYPE_COUNT, size=len(donors))
    means = np.where(_IS_POSITIVE, 100, 10)[types][:, [*range(MARKER_COUNT), *[0] * PROBE_COUNT]]
    markers = [marker for marker, _ in LINKS] + PROBES
    return _create_cells(random, means * random.lognormal(0, 0.3, means.shape), markers, 1, types, donors)


def create_rna_cells(seed, donor_count=8, cells_per_donor=400, extra_genes=()):
    """Return cells with a log-normal factor for each donor and gene. No cell expresses `extra_genes` yet.

    `cells_per_donor` is one number, or one for each donor.
    """
    random, donors = np.random.default_rng(seed), _assign_donors(np.broadcast_to(cells_per_donor, donor_count))
    types = random.integers(TYPE_COUNT, size=len(donors))
    means = np.hstack([np.where(_IS_POSITIVE, 8, 0.3), np.full((TYPE_COUNT, len(COMMON_GENES)), 2)])
    means = means[types] * random.lognormal(0, DONOR_DEVIATION, (donor_count, means.shape[1]))[donors]
    means = np.pad(means, ((0, 0), (0, len(extra_genes))))
    return _create_cells(random, means, [*MARKER_GENES, *COMMON_GENES, *extra_genes], seed, types, donors)


def get_donors(cells):
    return cells.obs["donor"].cat.codes.to_numpy()


def set_counts(cells, rows, gene, counts):
    cells.X[rows, cells.var_names.get_loc(gene)] = counts


def get_expression(cells, genes):
    """Return float[cell, gene]: the logarithm of size-normalised counts."""
    totals = cells.X.sum(axis=1, keepdims=True)
    return np.log1p(2 * cells.X[:, cells.var_names.get_indexer(genes)] * totals.mean() / totals).astype(float)


_LINEAGE_GENES = (
    ("EPCAM", "KRT7", "KRT18", "KRT19"),
    ("CD5", "CD6", "TRAC", "BCL11B"),
    ("CD79A", "CD79B", "BANK1", "PAX5"),
    ("LYZ", "AIF1", "SPI1", "LST1"),
    ("COL1A1", "COL1A2", "DCN", "LUM"),
    ("VWF", "CLDN5", "CDH5", "PLVAP"),
)
"""The genes of each type. Type 0 is epithelial."""


def create_tumour_cells(seed, clone_count, clonal_genes):
    """Return cells of 8 unequal donors. In the first `clone_count`, type 0 is a clone with `obs["is_tumour"]`."""
    cells = create_rna_cells(seed, 8, create_unequal_cell_counts(8, 4800), sum(_LINEAGE_GENES, ()))
    random, types, donors = np.random.default_rng(seed), cells.obs["label"].cat.codes.to_numpy(), get_donors(cells)
    for index, genes in enumerate(_LINEAGE_GENES):
        for gene in genes:
            set_counts(cells, types == index, gene, random.poisson(10, np.count_nonzero(types == index)))
    cells.obs["is_tumour"] = is_tumour = (types == 0) & (donors < clone_count)
    for gene in clonal_genes:
        set_counts(cells, is_tumour, gene, random.poisson(random.lognormal(1.5, 1.2, 8)[donors[is_tumour]]))
    return cells
