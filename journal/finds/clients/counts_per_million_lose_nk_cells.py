"""RNA in counts per million has no NK lineage, so the partner's NK cells stay unmatched. The raw counts have one."""

import anndata
import numpy as np
from harness import load_cells, run_scenario
from scipy.sparse import csr_array

LINEAGES = "T,NK,B,myeloid"


def check_lineages(consortium, is_control):
    protein, rna = load_cells("teaseq", "protein"), load_cells("teaseq", "rna")
    counts = csr_array(rna.X).toarray()
    rna.X = csr_array(counts if is_control else counts / counts.sum(axis=1, keepdims=True) * 1e6, dtype=np.float32)
    protein.write_h5ad(consortium.directory / "protein.h5ad")
    rna.write_h5ad(consortium.directory / "rna.h5ad")
    files = ("--protein", "protein.h5ad", "--rna", "rna.h5ad", "--output", "matched")
    declarations = ("--protein-lineages", LINEAGES, "--rna-lineages", LINEAGES)
    process = consortium.run_command("match", *files, *declarations, "--transfer-label", "label")
    print(process.stdout, *(line for line in process.stderr.splitlines() if line.startswith("warning")), sep="\n")
    protein_cells, rna_cells = (
        anndata.read_h5ad(consortium.directory / f"matched/{side}.h5ad").obs[data.obs["label"] == "NK"]
        for side, data in (("protein", protein), ("rna", rna))
    )
    lineages, share = rna_cells["match_lineage"].value_counts().to_dict(), np.mean(protein_cells["match_label"] == "NK")
    description = f"{share:.0%} of the protein NK cells are labelled NK; the RNA NK cells have the lineages {lineages}"
    print(description)
    return description if share < 0.5 else None


if __name__ == "__main__":
    run_scenario(check_lineages)
