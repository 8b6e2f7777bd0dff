"""The NaN values of an atlas's map still name genes of one donor, and for a few also the lineage.

The T cells of one of five donors express half of the candidate monocyte genes. All other counts are unchanged, so the
T cells of the other donors keep their ambient counts. With `--control`, no count changes.
"""

import numpy as np
from harness import complete_atlas, load_cells, run_scenario

CANDIDATE_COUNT, DONOR_COUNT, MAX_AMBIENT_RATIO, MAX_CORRELATION = 60, 5, 0.06, 0.6


def add_private_genes(rna, is_control):
    """Return the candidate genes, and a mask of those that the T cells of P1 express like monocytes."""
    generator, counts = np.random.default_rng(1), rna.to_df()
    is_t_cell, is_monocyte = (rna.obs["label"].str.startswith(prefix) for prefix in ("T.", "Mono.CD14"))
    is_specific = counts[is_t_cell].mean() < MAX_AMBIENT_RATIO * counts[is_monocyte].mean()
    genes = counts[is_monocyte].mean()[is_specific].nlargest(CANDIDATE_COUNT).index
    is_private = generator.permutation(len(genes)) < len(genes) // 2
    is_changed = is_t_cell & (rna.obs["donor"] == "P1")
    for gene in [] if is_control else genes[is_private]:
        counts.loc[is_changed, gene] = generator.choice(counts.loc[is_monocyte, gene], is_changed.sum())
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
    rows = rows[rows.obs["site"] == "south"]
    is_missing, is_t = rows.to_df()[genes].isna(), rows.obs["label"].astype(str).str.startswith("T.")
    t_shares, other_shares = is_missing[is_t].mean(), is_missing[~is_t].mean()
    is_located = (t_shares > 0.8) & (other_shares < 0.4)
    correlation = np.corrcoef(t_shares, is_private)[0, 1]
    print(f"{len(genes)} genes; NaN share in T populations: r = {correlation:.2f}")
    for name, mask in (("private", is_private), ("other", ~is_private)):
        print(f"  {name}: {is_missing.all()[mask].sum()} NaN everywhere; NaN in T: {list(genes[mask & is_located])}")
    if correlation > MAX_CORRELATION:
        return f"the map names one donor's genes at r = {correlation:.2f}, and locates {is_located[is_private].sum()}"
    return None


if __name__ == "__main__":
    run_scenario(locate_genes)
