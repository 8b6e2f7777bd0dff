"""Recovers single donors from tables of population means, with and without the level factors. See ../release-levels.md.

Usage, in the repository: PYTHONPATH=. python journal/experiments/level_factors.py [COHORT_COUNT]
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
from tests.privacy.cohorts import COMMON_GENES, get_expression
from tests.privacy.planted_donors import ADDED_DONOR, AXIS_COUNT, GENES, WITHDRAWN_DONOR, create_cohort
from tests.privacy.test_profiles import Version, score_differences
from tests.site.sites import create_site


def list_deviations(cells):
    expression, donors = get_expression(cells, COMMON_GENES), cells.obs["donor_index"].to_numpy()
    groups = [cells.obs["label"].to_numpy() == "tumour", *(donors == donor for donor in np.unique(donors))]
    return np.array([expression[rows].mean(axis=0) - expression[~rows].mean(axis=0) for rows in groups])


def score_best_row(version, deviations):
    """Return the best correlation over the 90 genes of the tests, and that of the same estimate in the other 170."""
    table, count = version.tables["profiles"][COMMON_GENES].to_numpy(), len(GENES)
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
        figures = {table: score_differences(versions, table) for table in ("profiles", "metacells")}
        figures["row"], figures["row, other genes"] = max(score_best_row(v, list_deviations(v.cells)) for v in versions)
        strangers = list_deviations(create_cohort(seed + 1000))
        figures["row, strangers"] = max(score_best_row(version, strangers)[0] for version in versions)
        for version in versions:
            version.tables["profiles"] /= compute_level_factors(version.dataset, list(version.tables["profiles"]))
        return figures | {"profiles without factors": score_differences(versions, "profiles")}


if __name__ == "__main__":
    with ProcessPoolExecutor(4) as executor:
        table = pd.DataFrame(executor.map(measure_cohort, range(100, 100 + int((sys.argv[1:] or [64])[0]))))
    print(table.agg(["mean", "max"]).round(2).T.assign(above_limit=(table > 0.6).sum()))
