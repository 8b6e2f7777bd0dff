"""The NaN values of an atlas's map name the genes that the T cells of one donor express, and no other donor's.

Twenty monocyte genes are zero in all lymphocytes, except that one of five donors has five of them in T cells.
The floors withhold those means, so the flags are the only channel. With `--control`, no donor has them.
"""

import numpy as np
from harness import complete_atlas, load_cells, run_scenario

CANDIDATE_COUNT, PRIVATE_COUNT, DONOR_COUNT, MAX_CORRELATION = 20, 5, 5, 0.6


def add_private_genes(rna, is_control):
    """Return the candidate genes, and a mask of those that the T cells of P1 express like monocytes."""
    generator, counts = np.random.default_rng(1), rna.to_df()
    is_t_cell, is_monocyte = (rna.obs["label"].str.startswith(prefix) for prefix in ("T.", "Mono.CD14"))
    is_specific = counts[is_t_cell].mean() < 0.05 * counts[is_monocyte].mean()
    genes = counts[is_monocyte].mean()[is_specific].nlargest(CANDIDATE_COUNT).index
    is_private = generator.permutation(len(genes)) < PRIVATE_COUNT
    counts.loc[~rna.obs["label"].str.startswith(("Mono", "DC")), genes] = 0
    is_changed = is_t_cell & (rna.obs["donor"] == "P1")
    for gene in [] if is_control else genes[is_private]:
        counts.loc[is_changed, gene] = generator.choice(counts.loc[is_monocyte, gene], is_changed.sum())
    rna.X = counts.to_numpy()
    return genes, is_private


def compare_flags(consortium, is_control):
    consortium.create_nodes("north", "south")
    rna = load_cells("teaseq", "rna", DONOR_COUNT)
    genes, is_private = add_private_genes(rna, is_control)
    consortium.prepare_cells("north", "protein", load_cells("teaseq", "protein", DONOR_COUNT))
    consortium.prepare_cells("south", "rna", rna)
    complete_atlas(client := consortium.start_nodes())
    rows = client.load_atlas_map("blood", genes=genes)
    values = rows[(rows.obs["site"] == "south") & rows.obs["label"].astype(str).str.startswith("T.")].to_df()[genes]
    nan_counts, levels = values.isna().sum(), values.median().fillna(0)
    print(f"NaN values in {len(values)} T populations")
    print(f"  private genes: {nan_counts[is_private].to_dict()}\n  other genes: {nan_counts[~is_private].tolist()}")
    correlation = np.nan_to_num(np.corrcoef(nan_counts, is_private)[0, 1])
    print(f"highest median of a gene's released means: {levels.max():.3f}")
    if correlation > MAX_CORRELATION:
        return f"the NaN counts name the genes of one donor at r = {correlation:.2f}"
    return None


if __name__ == "__main__":
    run_scenario(compare_flags)
