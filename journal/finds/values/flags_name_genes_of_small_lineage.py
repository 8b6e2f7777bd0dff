"""The NaN values of an atlas's map name one donor's genes, if the other donors express them in a small lineage.

The T cells of one of four donors express half of the candidate NK cell genes, at the NK cells' level. With `--control`,
no count changes.
"""

import numpy as np
from harness import complete_atlas, load_cells, run_scenario

CANDIDATE_COUNT, DONOR_COUNT, MAX_AMBIENT_RATIO, MAX_CORRELATION = 20, 4, 0.12, 0.6
LABEL_PREFIX = "NK"


def add_private_genes(rna, is_control):
    """Return the candidate genes, and a mask of those that the T cells of P1 express like the small lineage."""
    generator, counts = np.random.default_rng(1), rna.to_df()
    is_t_cell, is_source = (rna.obs["label"].str.startswith(prefix) for prefix in ("T.", LABEL_PREFIX))
    is_specific = counts[~is_source].mean() < MAX_AMBIENT_RATIO * counts[is_source].mean()
    genes = counts[is_source].mean()[is_specific].nlargest(CANDIDATE_COUNT).index
    is_private = generator.permutation(len(genes)) < len(genes) // 2
    is_changed = is_t_cell & (rna.obs["donor"] == "P1")
    print(f"{is_changed.sum()} T cells of P1, and {is_source.sum()} cells of {LABEL_PREFIX}")
    for gene in [] if is_control else genes[is_private]:
        counts.loc[is_changed, gene] = generator.choice(counts.loc[is_source, gene], is_changed.sum())
    rna.X = counts.to_numpy()
    return genes, is_private


def locate_genes(consortium, is_control):
    consortium.create_nodes("north", "south")
    rna = load_cells("teaseq", "rna", DONOR_COUNT)
    genes, is_private = add_private_genes(rna, is_control)
    consortium.prepare_cells("north", "protein", load_cells("teaseq", "protein", DONOR_COUNT))
    consortium.prepare_cells("south", "rna", rna)
    complete_atlas(client := consortium.start_nodes())
    rows = client.load_atlas_map("blood", genes=genes)
    is_missing = rows[rows.obs["site"] == "south"].to_df().reindex(columns=genes).isna()
    correlation = np.corrcoef(is_missing.mean(), is_private)[0, 1]
    counts = [is_missing.all()[mask].sum() for mask in (is_private, ~is_private)]
    print(f"{len(genes)} genes, r = {correlation:.2f}; NaN everywhere: {counts[0]} private and {counts[1]} other")
    return f"the map names one donor's genes at r = {correlation:.2f}" if correlation > MAX_CORRELATION else None


if __name__ == "__main__":
    run_scenario(locate_genes)
