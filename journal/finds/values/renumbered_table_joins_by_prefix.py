"""A table whose ids were numbered again is joined, if its file's name is a prefix of another file's name.

The files are `tonsil.csv` and `tonsil_2.csv`. With `--control`, the second is `spleen.csv`.
"""

import numpy as np
import pandas as pd
from harness import DATA_DIRECTORY, SetupError, run_scenario


def join_table(consortium, is_control):
    cells = pd.read_csv(DATA_DIRECTORY / "formats/mcmicro_exemplar-001--unmicst_cell.csv")
    other = "spleen" if is_control else "tonsil_2"
    for name in ("tonsil", other):
        cells.to_csv(consortium.directory / f"{name}.csv", index=False)
    renumbered_ids = np.arange((cells["CellID"] % 10 != 3).sum()) + 1
    names = [*(f"tonsil_{item}" for item in renumbered_ids), *(f"{other}_{item}" for item in cells["CellID"])]
    pd.DataFrame({"CellID": names, "phenotype": "T"}).to_csv(consortium.directory / "phenotypes.csv", index=False)
    options = ("--id-column", "CellID", "--cell-metadata", "phenotypes.csv", "--exclude", "phenotype=NA")
    result = consortium.run_command("site", "inspect", "tonsil.csv", f"{other}.csv", *options, check=False)
    if result.returncode and "denote other cells" not in result.stderr:
        raise SetupError(result.stderr)
    return None if result.returncode else "the renumbered rows of tonsil.csv are joined to other cells"


if __name__ == "__main__":
    run_scenario(join_table)
