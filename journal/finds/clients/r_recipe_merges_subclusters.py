"""The import of docs/r.md reads labels as numbers, so the subclusters 1.1 and 1.10 become one. It needs Rscript."""

import re
import subprocess
from pathlib import Path

import anndata
from harness import SetupError, load_cells, run_scenario

MANUAL_PATH = Path(__file__).resolve().parents[3] / "docs/r.md"


def check_labels(consortium, is_control):
    directory, rna = consortium.directory, load_cells("teaseq", "rna")
    labels = sorted(set(rna.obs["label"]) - {"B.Naive", "T.CD4.Naive"})
    labels = ["B.Naive", *labels[:8], "T.CD4.Naive", *labels[8:]]
    names = {label: f"1{'_' if is_control else '.'}{number}" for number, label in enumerate(labels, 1)}
    rna.obs["subcluster"] = rna.obs["label"].map(names)
    rna.write_h5ad(directory / "rna.h5ad")
    load_cells("teaseq", "protein").write_h5ad(directory / "protein.h5ad")
    files = ("--protein", "protein.h5ad", "--rna", "rna.h5ad")
    consortium.run_command("match", *files, "--transfer-label", "subcluster", "--output", "matched")
    result = anndata.read_h5ad(directory / "matched/protein.h5ad").obs
    result.to_csv(directory / "protein.csv", index_label="cell")
    (directory / "cells.txt").write_text("\n".join(result.index) + "\n")

    blocks = re.findall(r"```r\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)
    program = next(block for block in blocks if "read_result <-" in block)
    program += 'writeLines(as.character(read_result("protein.csv", readLines("cells.txt"))$match_label))\n'
    (directory / "import.R").write_text(program)
    process = subprocess.run(["Rscript", "import.R"], cwd=directory, capture_output=True, text=True, timeout=120)
    if process.returncode:
        raise SetupError(process.stderr)
    result = result.assign(imported=process.stdout.split()).dropna(subset="match_label")
    changed = result[result["imported"] != result["match_label"].astype(str)]
    if len(changed):
        return f"{len(changed)} cells with {changed['match_label'].iloc[0]} have {changed['imported'].iloc[0]} in R"
    return None


if __name__ == "__main__":
    run_scenario(check_labels)
