"""The columns x and y of `--cell-metadata`, here a plot's axes, replace the source's `X_centroid` and `Y_centroid`.

With `--control`, the table calls them UMAP_1 and UMAP_2.
"""

import anndata
import numpy as np
import pandas as pd
from harness import complete_run, load_cells, run_scenario

import fedmatch


def compare_coordinates(consortium, is_control):
    consortium.create_nodes("north", "south")
    protein, generator = load_cells("teaseq", "protein", 5), np.random.default_rng(0)
    centroids = generator.uniform(0, 4000, (len(protein), 2)).round(1)
    source = protein.to_df().assign(X_centroid=centroids[:, 0], Y_centroid=centroids[:, 1])
    source.rename_axis("CellID").to_csv(consortium.directory / "cells.csv")
    names = ["UMAP_1", "UMAP_2"] if is_control else ["x", "y"]
    table = pd.DataFrame(generator.normal(size=centroids.shape), protein.obs_names, names).join(protein.obs)
    table.rename_axis("CellID").to_csv(consortium.directory / "clusters.csv")
    consortium.prepare_dataset("north", "protein", "cells.csv", "--cell-metadata", "clusters.csv")
    consortium.prepare_cells("south", "rna", load_cells("teaseq", "rna", 5))
    run_id = complete_run(consortium.start_nodes(), "north", "south")
    fedmatch.annotate(cells := anndata.AnnData(obs=protein.obs), consortium.directory / "north", run_id)
    if not np.allclose(cells.obsm["spatial"], centroids, atol=0.01):
        return f"the first cell is at {cells.obsm['spatial'][0]}, but its centroid is {centroids[0]}"
    return None


if __name__ == "__main__":
    run_scenario(compare_coordinates)
