"""`uns["log1p"]` of `scanpy.pp.log1p(data, obsm="morphology")` is taken as proof that a linear X holds logarithms.

X has MCMICRO's intensities, divided by their 99th percentile. `--control` puts the logarithms into a layer.
"""

import json

import anndata
import numpy as np
import pandas as pd
from harness import DATA_DIRECTORY, run_scenario

MARKERS = ["ELANE", "CD57", "CD45", "CD11B", "SMA", "CD16", "ECAD", "FOXP3", "NCAM"]


def inspect_scale(consortium, is_control):
    table = pd.read_csv(DATA_DIRECTORY / "formats/mcmicro_exemplar-001--unmicst_cell.csv")
    cells, values = anndata.AnnData(table[MARKERS]), table[MARKERS].to_numpy()
    cells.X, cells.uns["log1p"] = values / np.quantile(values, 0.99, axis=0), {"base": None}
    if is_control:
        cells.layers["log"] = np.log1p(values)
    else:
        cells.obsm["morphology"] = np.log1p(table[["Area", "MajorAxisLength"]].to_numpy())
    cells.write_h5ad(consortium.directory / "cells.h5ad")
    options = ("cells.h5ad", "--side", "protein", "--json")
    report = json.loads(consortium.run_command("site", "inspect", *options).stdout)
    print(f"the linear values reach {cells.X.max():.1f}, and are read as {report['value_scale']}")
    return "linear values are read as logarithms without a question" if report["value_scale"] == "log" else None


if __name__ == "__main__":
    run_scenario(inspect_scale)
