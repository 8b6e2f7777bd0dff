"""`atlas fold-changes` divides the z-scores of a dataset with the value scale `scaled`."""

import numpy as np
import pandas as pd
from harness import SetupError, complete_atlas, load_cells, run_scenario
from scipy.sparse import csr_array

LABEL, REFERENCE, TOP_COUNT = "B.Naive", "Mono.CD14", 10


def check_fold_changes(consortium, is_control):
    rna = load_cells("teaseq", "rna", donor_count=8)
    counts = csr_array(rna.X).toarray()
    logarithms = np.log1p(counts / counts.sum(axis=1, keepdims=True) * 1e4)
    z_scores = np.minimum((logarithms - logarithms.mean(axis=0)) / np.maximum(logarithms.std(axis=0), 1e-9), 10)
    rna.X = (logarithms if is_control else z_scores).astype(np.float32)
    consortium.create_nodes("north", "south")
    consortium.prepare_cells("north", "protein", load_cells("teaseq", "protein", donor_count=8))
    consortium.prepare_cells("south", "rna", rna, "--not-batch-corrected")
    complete_atlas(consortium.start_nodes())

    values, is_label, failures = pd.DataFrame(logarithms, rna.obs_names, rna.var_names), rna.obs["label"] == LABEL, []
    for options, is_reference in (((), ~is_label), (("--reference", REFERENCE), rna.obs["label"] == REFERENCE)):
        arguments = ("blood", "--cluster", "analyst", "--genes", "*", "--output", f"{len(options)}.csv", *options)
        result = consortium.run_command("atlas", "fold-changes", *arguments, check=False)
        if result.returncode == 2 and not is_control:
            continue  # A refusal is right.
        if result.returncode:
            raise SetupError(result.stderr)
        table = pd.read_csv(consortium.directory / f"{len(options)}.csv", index_col="feature")
        table = table[table["label"] == LABEL].dropna(subset="log2_fold_change")
        table["measured"] = np.log2((values[is_label].mean() + 0.01) / (values[is_reference].mean() + 0.01))
        top = table.head(TOP_COUNT)[["log2_fold_change", "measured", "mean", "reference_mean"]]
        print(f"{options}: {len(table)} genes have a value; stderr: {result.stderr!r}\n{top.round(2)}")
        if (errors := (top["log2_fold_change"] - top["measured"]).abs()).max() > 2:
            failures.append(f"{errors.idxmax()} is wrong by {errors.max():.1f} log2 against {REFERENCE}")
        elif len(top) and top["measured"].median() < 1:
            failures.append(f"the top genes of {LABEL} do not differ: {', '.join(top.index[:3])}")
    return "; ".join(failures)


if __name__ == "__main__":
    run_scenario(check_fold_changes)
