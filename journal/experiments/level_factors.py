"""Recovers single donors from tables of population means. See ../release-levels.md and ../donor-weights.md.

Usage, in the repository: PYTHONPATH=. python journal/experiments/level_factors.py [FIRST_SEED COHORT_COUNT]
"""

import contextlib
import io
import random
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

import numpy as np
import pandas as pd

from fedmatch.releases.levels import compute_level_factors
from fedmatch.site.storage.secret import load_site_secret
from fedmatch.system import count_cores
from tests.privacy.cohorts import COMMON_GENES, get_expression
from tests.privacy.planted_donors import ADDED_DONOR, AXIS_COUNT, GENES, WITHDRAWN_DONOR, create_cohort
from tests.privacy.test_profiles import Version, score_differences, score_donors
from tests.site.sites import create_site

SCORES = {"difference": score_differences, "row": score_donors}


def list_deviations(cells):
    expression, donors = get_expression(cells, COMMON_GENES), cells.obs["donor_index"].to_numpy()
    groups = [cells.obs["label"].to_numpy() == "tumour", *(donors == donor for donor in np.unique(donors))]
    return np.array([expression[rows].mean(axis=0) - expression[~rows].mean(axis=0) for rows in groups])


def score_best_row(version, deviations):
    """Return the best correlation over the 90 genes of the tests, and that of the same estimate in the other 170."""
    table, count = version.tables["profiles"].reindex(columns=COMMON_GENES, fill_value=0).to_numpy(), len(GENES)
    centered = table - table.mean(axis=0)
    axes = np.linalg.svd(centered[:, :count], full_matrices=False)[0][:, :AXIS_COUNT].T @ centered
    estimates = np.vstack([table, centered, axes])
    selected, others = (
        np.abs(np.corrcoef(estimates[:, genes], deviations[:, genes])[: len(estimates), len(estimates) :])
        for genes in (slice(count), slice(count, None))
    )
    return selected.max(), others.flat[selected.argmax()]


def measure_cohort(seed):
    cells = create_cohort(seed)
    with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
        layout = create_site(Path(directory))
        with mock.patch("secrets.token_bytes", random.Random(seed).randbytes):
            load_site_secret(layout)
        selections = [cells.obs["donor_index"] != donor for donor in (ADDED_DONOR, None, WITHDRAWN_DONOR)]
        versions = [Version(layout, f"v{i}", cells[rows], "rna", 3) for i, rows in enumerate(selections)]
        figures = {"withheld genes": sum(item.tables["metacells"][GENES].isna().any().sum() for item in versions)}
        for item in versions:  # A withheld gene counts as 0.
            item.tables = {name: table.reindex(columns=COMMON_GENES).fillna(0) for name, table in item.tables.items()}
        figures |= {f"metacells, {name}": score(versions, "metacells") for name, score in SCORES.items()}
        strangers = list_deviations(create_cohort(seed + 1000))
        for name, items in (("equal", versions), ("unequal", [item.copy_with_unequal_weights() for item in versions])):
            figures[f"{name}, difference"] = score_differences(items, "profiles")
            best_row = max(score_best_row(item, list_deviations(item.cells)) for item in items)
            figures[f"{name}, row"], figures[f"{name}, row in other genes"] = best_row
            best_row = max(score_best_row(item, strangers) for item in items)
            figures[f"{name}, strangers"], figures[f"{name}, strangers in other genes"] = best_row
            for item in items:
                item.tables["profiles"] /= compute_level_factors(item.dataset, list(item.tables["profiles"]))
            figures[f"{name}, difference without factors"] = score_differences(items, "profiles")
        return figures


if __name__ == "__main__":
    first_seed, count = map(int, sys.argv[1:] or (100, 64))
    with ProcessPoolExecutor(count_cores()) as executor:
        table = pd.DataFrame(executor.map(measure_cohort, range(first_seed, first_seed + count)))
    print(table.agg(["mean", "max"]).round(2).T.assign(above_limit=(table > 0.6).sum()))
