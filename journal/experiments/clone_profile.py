"""How well the arrays of round 0 show which features a local clone raises, as a mean over many cohorts.

Usage, in the repository: PYTHONPATH=. python journal/experiments/clone_profile.py [CASE ...]
"""

import itertools
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from unittest import mock

import numpy as np
import pandas as pd

from fedmatch.datasets.options import PrepareOptions
from fedmatch.datasets.preparation import fitting, prepare, scan
from fedmatch.datasets.preparation.sampling import plan_sampling
from fedmatch.method.site.model import SiteModel
from fedmatch.protocol.spec import SIDES, Link, Parameters, Spec
from fedmatch.system import count_cores
from tests.privacy.cohorts import COMMON_GENES, MARKER_GENES, create_rna_cells, get_donors, set_counts
from tests.privacy.figures import compute_auc

COHORT_COUNT = 32
GENES = COMMON_GENES[:29]
SPEC = Spec("", "", tuple(Link(gene, (gene,)) for gene in GENES + MARKER_GENES), Parameters(0, None))
SMALL_MODEL = scan, "_MAX_MODEL_CELLS", 1000
"""About 5 of these model cells belong to a clone of 80 in 16,000 cells."""
CASES = {
    "no-clone": (400, 0, []),
    "clone": (400, 300, []),
    "sampled": (571, 300, [(prepare, "plan_sampling", lambda sizes, _: plan_sampling(sizes, int(0.7 * sizes.sum())))]),
    "one-fit": (2000, 80, [SMALL_MODEL, (fitting, "_has_local_population", lambda *_: False)]),
    "two-fits": (2000, 80, [SMALL_MODEL, (fitting, "_has_local_population", lambda *_: True)]),
}
"""The cells of each donor, those of the clone, and the arguments of `mock.patch.object`."""


def measure_cohort(side, case, seed):
    """Return the AUC of each statistic of a link, and the number of the clone's cells in shared meta-cells."""
    cells_per_donor, clone_size, patches = CASES[case]
    random, cells = np.random.default_rng(seed), create_rna_cells(seed, 8, cells_per_donor)
    if side == "protein":
        cells = cells[:, MARKER_GENES + GENES].copy()
        cells.X = random.poisson(cells.X * 10 + 5).astype(np.float32)
    clone, is_raised = np.flatnonzero(get_donors(cells) == 0)[:clone_size], random.permutation(len(GENES)) % 2 == 0
    for gene in itertools.compress(GENES, is_raised):
        set_counts(cells, clone, gene, random.poisson(40 if side == "rna" else 400, len(clone)))
    extra_genes = tuple(GENES + MARKER_GENES) if side == "rna" else ()
    options = PrepareOptions(side, min_metacell_donors=3, donor_column="donor", extra_genes=extra_genes)
    with ExitStack() as stack:
        for arguments in patches:
            stack.enter_context(mock.patch.object(*arguments))
        cells.write_h5ad(path := Path(stack.enter_context(tempfile.TemporaryDirectory())) / "cells.h5ad")
        dataset = prepare.prepare_dataset(path, path.with_suffix(""), options, thread_count=1)
        steps = SiteModel(dataset, side, SPEC).run_round(0, {})
        arrays = steps.send(next(steps).arrays).arrays
        shared_count = np.count_nonzero(dataset.find_contributing_metacells()[clone] >= 0)
    return {"side": side, "case": case, "shared": shared_count} | {
        f"{name} {reduce.__name__}": compute_auc(reduce(arrays[name][:, : len(GENES)], axis=0), is_raised)
        for name, reduce in itertools.product(("links", "population_links"), (np.max, np.std, np.mean))
    }


if __name__ == "__main__":
    cases = itertools.product(SIDES, sys.argv[1:] or CASES, range(COHORT_COUNT))
    with ProcessPoolExecutor(count_cores()) as executor:
        table = pd.DataFrame(executor.map(measure_cohort, *zip(*cases, strict=True)))
    print(table.groupby(["side", "case"], sort=False).mean().round(2).to_string())
