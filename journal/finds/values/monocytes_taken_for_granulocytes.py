"""A panel with CD15, but without CD14 and HLA-DR, loses all monocytes of both sites as granulocytes.

The protein cells are those of `cytof_blood` without granulocytes. With `--control`, the panel lacks CD15 too.
"""

from harness import load_cells, run_scenario

import fedmatch

LINEAGES, MIN_MATCHED_SHARE = "T,NK,B,myeloid", 0.8


def match_monocytes(_, is_control):
    protein, rna = (load_cells("cytof_blood", side) for side in ("protein", "rna"))
    is_granulocyte = protein.obs["label"].isin(["Neutrophils", "Eosinophils", "basophils", "unlabelled"])
    protein = protein[~is_granulocyte, ~protein.var_names.isin(["CD14", "HLA-DR", *["CD15"] * is_control])].copy()
    options = {"protein_lineages": LINEAGES, "rna_lineages": LINEAGES, "protein_scale": "scaled"}
    print(fedmatch.match(protein, rna, transfer_labels="label", **options))
    shares = [(data.obs["match_label"][data.obs["label"] == "Mono"] == "Mono").mean() for data in (protein, rna)]
    message = f"{shares[0]:.0%} of the protein monocytes and {shares[1]:.0%} of the RNA monocytes are labelled Mono"
    print(message)
    return message if min(shares) < MIN_MATCHED_SHARE else None


if __name__ == "__main__":
    run_scenario(match_monocytes)
