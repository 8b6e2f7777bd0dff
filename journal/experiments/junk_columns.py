"""The accuracy lost to two unlinked columns that are no markers; see input-columns.md.

Usage: PYTHONPATH=. python journal/experiments/junk_columns.py DATA_DIRECTORY CACHE_DIRECTORY DATASET...
"""

import sys
from functools import partial
from pathlib import Path

import numpy as np
from anndata import AnnData

from benchmarks.accuracy.inputs import Input, InputCache
from benchmarks.accuracy.modifications import MODIFICATIONS
from benchmarks.accuracy.runs import Run, execute_run


def append_columns(kind, table, context):
    values, generator = table.to_df(), context.generator
    totals = np.maximum(values.to_numpy(), 0).sum(axis=1)
    for name in ("marker1", "marker2"):
        factors = {"noise": 1, "background": totals, "barcode": generator.choice([1, 30], len(totals))}[kind]
        column = factors * generator.lognormal(0, 0.5, len(totals))
        values[name] = column / column.mean() * totals.mean() / table.n_vars
    is_integral = (table.to_df() % 1 == 0).all(axis=None)
    return AnnData((values.round() if is_integral else values).astype(np.float32), obs=table.obs, obsm=table.obsm)


if __name__ == "__main__":
    kinds = ("noise", "background", "barcode")
    MODIFICATIONS.update({kind: partial(append_columns, kind) for kind in kinds})
    cache = InputCache(Path(sys.argv[1]), Path(sys.argv[2]))
    for dataset in sys.argv[3:]:
        cache.prepare_input(rna := Input(dataset, "rna"))
        for seed in range(3):
            for kind in (None, *kinds):
                cache.prepare_input(protein := Input(dataset, "protein", modification=kind, modification_seed=seed))
                record = execute_run(Run(protein, rna, seed), cache)
                scores = {name: value for name, value in record.items() if "accuracy" in name or name == "failure"}
                print(dataset, kind, seed, scores, flush=True)
