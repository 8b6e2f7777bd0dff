"""How well the arrays of round 0 show which features a local clone raises, as a mean over many cohorts.

PYTHONPATH=. python journal/experiments/clone_profile.py
"""

import itertools
import tempfile
from pathlib import Path

import numpy as np

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation.prepare import prepare_dataset
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec
from tests.privacy.cohorts import COMMON_GENES, MARKER_GENES, create_rna_cells, get_donors, set_counts
from tests.privacy.test_disclosure import compute_auc

COHORT_COUNT = 16
GENES = COMMON_GENES[:29]
SPEC = Spec("", "", tuple(Link(gene, (gene,)) for gene in GENES + MARKER_GENES), Parameters(0, None))


def measure_cohort(side, seed, has_clone, directory):
    """Return the AUC of each statistic of a link, and the number of the clone's cells in shared meta-cells."""
    random, cells = np.random.default_rng(seed), create_rna_cells(seed)
    if side == "protein":
        cells = cells[:, MARKER_GENES + GENES].copy()
        cells.X = random.poisson(cells.X * 10 + 5).astype(np.float32)
    clone, is_raised = np.flatnonzero(get_donors(cells) == 0)[:300], random.permutation(len(GENES)) % 2 == 0
    for gene in itertools.compress(GENES, is_raised & has_clone):
        set_counts(cells, clone, gene, random.poisson(40 if side == "rna" else 400, len(clone)))
    cells.write_h5ad(directory / "cells.h5ad")
    extra_genes = tuple(GENES + MARKER_GENES) if side == "rna" else ()
    options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor", extra_genes=extra_genes)
    dataset = prepare_dataset(directory / "cells.h5ad", directory / "dataset", options, thread_count=2)
    arrays = next(SiteModel(dataset, side, SPEC).run_round(0, {})).arrays
    tables = [arrays[name][:, : len(GENES)].astype(float) for name in ("links", "population_links")]
    aucs = [compute_auc(reduce(table, axis=0), is_raised) for table in tables for reduce in (np.max, np.std, np.mean)]
    return aucs, np.count_nonzero(dataset.find_contributing_metacells()[clone] >= 0)


for side, has_clone in itertools.product(SIDES, (True, False)):
    results = []
    for seed in range(COHORT_COUNT):
        with tempfile.TemporaryDirectory() as directory:
            results.append(measure_cohort(side, seed, has_clone, Path(directory)))
    aucs, shared_counts = zip(*results, strict=True)
    best_auc = 0.5 + np.abs(np.mean(aucs, axis=0) - 0.5).max()
    print(f"{side}, has_clone={has_clone}: best AUC {best_auc:.2f}, up to {max(shared_counts)} of its cells shared")
