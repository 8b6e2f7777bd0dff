"""A cohort with planted facts about single donors, and the scores of estimates from a table of its means."""

import numpy as np
import pandas as pd

from tests.privacy.cohorts import (
    COMMON_GENES,
    MARKER_GENES,
    create_rna_cells,
    create_unequal_cell_counts,
    get_donors,
    get_expression,
    set_counts,
)

MAX_CORRELATION = 0.6
"""The correlation of a donor with the mean of three donors, which the floors permit."""
MIN_CELL_COUNT, MIN_DONOR_COUNT = 10, 3
AXIS_COUNT = 5
GENES, LINKED_GENES = COMMON_GENES[:90], MARKER_GENES[:4]
PRIVATE_GENES = ["ONECELLG", "TWOCELLSG", "ONEDONORG", "TWODONORSG"]
ABSENT_GENES = ["ZEROG", "UNKNOWNG"]
"""The source has only the first, and no cell expresses it."""
CLONE_DONOR, WITHDRAWN_DONOR, ADDED_DONOR = 0, 7, 8
"""The last two have the most cells."""


def create_cohort(seed):
    """Return 9 unequal donors. `CLONE_DONOR` has 200 cells with the label "tumour" and a random profile."""
    cell_counts = np.sort(create_unequal_cell_counts(9, 2700))
    cell_counts[CLONE_DONOR] += 200
    cells, random = create_rna_cells(seed, 9, cell_counts, [*PRIVATE_GENES, "ZEROG"]), np.random.default_rng(seed)
    donors = get_donors(cells)
    clone = np.flatnonzero(donors == CLONE_DONOR)[:200]
    for gene in GENES:
        set_counts(cells, clone, gene, random.poisson(random.lognormal(1, 1.2), len(clone)))
    for gene, rows in zip(PRIVATE_GENES, ([2], [3, 4], donors == 2, np.isin(donors, (2, 3))), strict=True):
        set_counts(cells, rows, gene, 30)
    cells.obs["label"] = cells.obs["label"].cat.add_categories(["tumour", "rare"])
    cells.obs.loc[cells.obs_names[clone], "label"] = "tumour"
    cells.obs.loc[cells.obs_names[2:8], "label"] = "rare"
    cells.obs["diagnosis"] = pd.Categorical(np.where(donors % 2, "case", "control"))
    cells.obs["donor_index"] = donors
    return cells


def compute_deviation(cells, is_selected):
    expression = get_expression(cells, GENES)
    return expression[np.asarray(is_selected)].mean(axis=0) - expression[~np.asarray(is_selected)].mean(axis=0)


def score_rows(table, profiles):
    """Return the highest correlation of a profile with a row, a centred row or a principal axis of `table`."""
    centered = table - table.mean(axis=0)
    estimates = np.vstack([table, centered, np.linalg.svd(centered, full_matrices=False)[2][:AXIS_COUNT]])
    return np.abs(np.corrcoef(estimates, profiles)[: len(estimates), len(estimates) :]).max()
