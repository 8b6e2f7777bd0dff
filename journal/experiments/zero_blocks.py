"""Compare the blocks of exact zeros in real panels with those of zero-filled markers, and measure what the latter cost.

PYTHONPATH=. python journal/experiments/zero_blocks.py DATA. See journal/input-declared-columns.md.
"""

import shutil
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import anndata
import numpy as np
import pandas as pd

from benchmarks.accuracy.inputs import Input, InputCache
from benchmarks.accuracy.runs import Run, execute_run
from fedmatch.protocol.spec import SIDES

NAMES = ("mibi_breast", "mibi_dcis", "cytof_marrow", "cytof_blood", "codex_spleen_stvea", "teaseq", "mimitou")
DATA_DIRECTORY = Path(sys.argv[1])


def measure_block(is_zero):
    """Return the size of a greedy block of markers that a third of the cells lack, of those detected in a tenth."""
    is_member, columns = np.ones(len(is_zero), bool), list(np.flatnonzero(is_zero.mean(axis=0) <= 0.9))
    for marker_count in range(len(columns)):
        column = columns.pop(int(np.argmax(is_zero[is_member][:, columns].sum(axis=0))))
        if (is_member := is_member & is_zero[:, column]).mean() < 1 / 3:
            return marker_count
    return marker_count + 1


def measure_draw(case):
    """Draw 0 is unmodified. The others fill a quarter of the markers with zeros in a random third of the cells."""
    name, draw = case
    with tempfile.TemporaryDirectory() as directory:
        path = shutil.copytree(DATA_DIRECTORY / name, Path(directory, name), copy_function=shutil.copyfile)
        path.chmod(0o700)
        table, generator = anndata.read_h5ad(path / "protein.h5ad"), np.random.default_rng(draw)
        values = table.to_df().to_numpy(copy=True)
        if draw:
            markers = generator.choice(table.n_vars, table.n_vars // 4, replace=False)
            values[np.ix_(generator.random(table.n_obs) < 1 / 3, markers)] = 0
        table.X = values
        table.write_h5ad(path / "protein.h5ad")
        cache, inputs = InputCache(Path(directory), Path(directory, "cache")), [Input(name, side) for side in SIDES]
        for site_input in inputs:
            cache.prepare_input(site_input)
        record = execute_run(Run(*inputs), cache)
    return {
        "name": name,
        "is_filled": draw > 0,
        "zero_share": (values == 0).mean(),
        "markers": table.n_vars,
        "block": measure_block(values == 0),
        "refused": "not measured there" in record.get("failure", ""),
        "failed": record["failed"],
    } | {key: record.get(key) for key in ("protein_accuracy", "protein_wrong_lineage")}


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as executor:
        table = pd.DataFrame(executor.map(measure_draw, product(NAMES, range(9))))
    print(table.groupby(["name", "is_filled"], sort=False).mean().round(3).to_string())
    print(table[table["is_filled"] & ~table["failed"]].round(3).to_string())
