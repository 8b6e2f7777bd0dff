"""A fold change takes a reference whose highest populations are NaN for zero, and reports a top marker.

Four genes are low in B cells and, on average, four times higher in NK cells, where two of five donors have them. With
`--control`, all donors' NK cells have them, at the same average.
"""

import numpy as np
from harness import complete_atlas, load_cells, run_scenario

GENES, LABEL, MAX_ERROR = ["NOVEL1", "NOVEL2", "NOVEL3", "NOVEL4"], "B", 1.0


def create_cells(side):
    cells = load_cells("teaseq", side, 5)
    cells.obs["label"] = cells.obs["label"].str.split(".").str[0]
    return cells


def add_genes(rna, is_control):
    """Replace the last genes, and return the normalised values of the new ones."""
    generator, counts = np.random.default_rng(0), rna.to_df()
    rna.var_names = counts.columns = [*counts.columns[: -len(GENES)], *GENES]
    is_carrier = generator.random(len(rna)) < 0.4 if is_control else rna.obs["donor"].isin(["P1", "P2"])
    rates = 0.25 * (rna.obs["label"] == LABEL) + 7 * (is_carrier & (rna.obs["label"] == "NK"))
    for gene in GENES:
        counts[gene] = generator.poisson(rates).astype(np.float32)
    rna.X, totals = counts.to_numpy(), counts.sum(axis=1)
    return np.log1p(2 * counts[GENES].div(totals / totals.mean(), axis=0))


def compare_fold_changes(consortium, is_control):
    consortium.create_nodes("north", "south")
    values = add_genes(rna := create_cells("rna"), is_control)
    consortium.prepare_cells("north", "protein", create_cells("protein"))
    consortium.prepare_cells("south", "rna", rna)
    complete_atlas(client := consortium.start_nodes())
    table = client.load_atlas_fold_changes("blood", genes="*").loc[LABEL]
    table = table.assign(rank=np.arange(len(table)) + 1).reindex(GENES)
    is_selected, label_means = rna.obs["label"] == LABEL, values.groupby(rna.obs["label"]).mean()
    table["measured_mean"], table["measured_reference"] = values[is_selected].mean(), values[~is_selected].mean()
    pseudocounts = 0.01 + 0.1 * label_means.max()
    table["expected"] = np.log2((table["measured_mean"] + pseudocounts) / (table["measured_reference"] + pseudocounts))
    print(table.drop(columns=["min_log2_fold_change", "max_log2_fold_change"]).round(3).to_string())
    print(f"measured means in NK cells: {label_means.loc['NK'].round(2).tolist()}")
    if len(wrong := table[table["log2_fold_change"] - table["expected"] > MAX_ERROR]):
        return (
            f"{len(wrong)} genes that are highest in NK cells are markers of B cells, from rank {wrong['rank'].min()}"
        )
    return None


if __name__ == "__main__":
    run_scenario(compare_fold_changes)
