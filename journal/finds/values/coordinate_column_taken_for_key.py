"""A table of cell ids and centroids is refused, because one centroid, such as 412.0, is also a cell's id.

With `--control`, no centroid is a whole number.
"""

import numpy as np
import pandas as pd
from harness import load_cells, run_scenario


def join_table(consortium, is_control):
    cells, generator = load_cells("teaseq", "protein"), np.random.default_rng(0)
    cells.obs_names = (np.arange(len(cells)) + 1).astype(str)
    cells.write_h5ad(consortium.directory / "cells.h5ad")
    table = pd.DataFrame(generator.uniform(0, 4000, (len(cells), 2)), cells.obs_names, ["X_centroid", "Y_centroid"])
    table.iloc[100, 1] = 412.5 if is_control else 412.0
    table.rename_axis("CellID").to_csv(consortium.directory / "centroids.csv")
    result = consortium.run_command("site", "inspect", "cells.h5ad", "--cell-metadata", "centroids.csv", check=False)
    return result.stderr.strip() if result.returncode else None


if __name__ == "__main__":
    run_scenario(join_table)
