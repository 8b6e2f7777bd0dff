"""An MCMICRO export and a table of the cells that passed a quality check are refused, although both have `CellID`.

With `--control`, the table lists every cell.
"""

import json

import numpy as np
import pandas as pd
from harness import DATA_DIRECTORY, run_scenario

SOURCE_PATH = DATA_DIRECTORY / "formats/mcmicro_exemplar-001--unmicst_cell.csv"


def join_table(consortium, is_control):
    table = pd.read_csv(SOURCE_PATH, usecols=["CellID"])
    table["phenotype"] = np.where(table["CellID"] % 10 == 3, None, "T")
    (table if is_control else table.dropna()).to_csv(consortium.directory / "phenotypes.csv", index=False)
    options = ("--id-column", "CellID", "--cell-metadata", "phenotypes.csv", "--exclude", "phenotype=NA", "--json")
    result = consortium.run_command("site", "inspect", SOURCE_PATH, *options, check=False)
    if result.returncode:
        return result.stderr.strip()
    return None if json.loads(result.stdout)["cell_count"] == len(table.dropna()) else "the cell count is wrong"


if __name__ == "__main__":
    run_scenario(join_table)
