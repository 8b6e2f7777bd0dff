"""With several files, `sample` is not the file's name if the files have a column of that name."""

import numpy as np
from harness import load_cells, run_scenario

PATIENTS, VISITS = ("P1", "P2"), ("baseline", "week4", "week12")


def check_donors(consortium, is_control):
    consortium.create_nodes("south")
    cells = load_cells("teaseq", "rna")
    cells.obs["visit" if is_control else "sample"] = np.random.default_rng(0).choice(VISITS, len(cells))
    for index, patient in enumerate(PATIENTS):
        cells[index :: len(PATIENTS)].copy().write_h5ad(consortium.directory / f"{patient}.h5ad")
    files = [f"{patient}.h5ad" for patient in PATIENTS]
    result = consortium.prepare_dataset("south", "rna", *files, donor_column="sample", check=False)
    print(result.stdout or result.stderr)
    if result.returncode == 2:
        return None  # Two persons do not meet the floor of three.
    print(consortium.run_command("site", "donors", "--directory", "south").stdout)
    withdrawal = consortium.run_command(
        "site", "withdraw", "--dataset", "blood", "--donor", "P1", "--directory", "south", "--dry-run", check=False
    )
    return f"two persons meet the floor of three; a withdrawal of P1 gives: {withdrawal.stderr.strip()}"


if __name__ == "__main__":
    run_scenario(check_donors)
