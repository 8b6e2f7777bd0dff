"""The protein myeloid cells of both tumour pairs lose half or more of their right and confident labels.

In release 0.5.0, over 0.4 of them have one. With `--control`, the script reads the epithelium, which is never capped.
"""

from harness import load_cells, run_scenario

import fedmatch

LINEAGES, MIN_CONFIDENT_SHARE = "T,NK,B,myeloid,epithelial,endothelial,stromal", 0.3


def measure_confident_shares(_, is_control):
    shares = {}
    for pair, scale, epithelium in (("mibi_breast", "intensities", "Tumour"), ("mibi_dcis", "log", "Epithelial")):
        protein, rna = (load_cells(pair, side) for side in ("protein", "rna"))
        options = {"protein_lineages": LINEAGES, "rna_lineages": LINEAGES, "protein_scale": scale}
        fedmatch.match(protein, rna, transfer_labels="label", **options)
        cells = protein.obs[protein.obs["label"] == (label := epithelium if is_control else "Myeloid")]
        is_right, is_confident = cells["match_label"] == label, cells["match_label_score"] >= 0.7
        shares[pair] = round(float((is_right & is_confident).mean()), 2)
        print(f"{pair}: {is_right.mean():.2f} of {label} are right, and {shares[pair]} are right and confident")
    return f"the right and confident shares are {shares}" if min(shares.values()) < MIN_CONFIDENT_SHARE else None


if __name__ == "__main__":
    run_scenario(measure_confident_shares)
