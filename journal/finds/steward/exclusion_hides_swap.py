"""The ids P1 and P2 were swapped. P2 withdraws, and the corrected source has the right ids and `consent=no` for P2.

The dataset has `--exclude consent=no` from its first import. The control leaves the consent of P2 unchanged.
"""

import time

import numpy as np
from steward import DIRECTORY, OPTIONS, prepare_source, read_cells, run_scenario, withdraw_donor, write_cells


def find_bug(consortium):
    consortium.create_nodes()
    cells = read_cells(consortium)
    cells.obs["consent"] = np.where(cells.obs["donor"] == "P12", "no", "yes")
    swapped = cells.copy()
    swapped.obs["donor"] = cells.obs["donor"].replace({"P1": "P2", "P2": "P1"})
    options = "--cohort", "study", "--exclude", "consent=no"
    consortium.start_nodes()
    consortium.run_command("site", "remove-dataset", "blood", "--directory", "north")
    prepare_source(consortium, write_cells(consortium, swapped, "cells.h5ad"), *options)
    time.sleep(3)
    run_id = consortium.complete_run()
    is_withdrawn = cells.obs["donor"] == "P2"
    if not OPTIONS.control:
        cells.obs.loc[is_withdrawn, "consent"] = "no"
    prepare_source(consortium, write_cells(consortium, cells, "cells.h5ad"), "--reassign-donors", *options)
    result = withdraw_donor(consortium, "P2")
    if result.returncode:
        result = consortium.show_command("site", "withdraw", *DIRECTORY, "--cohort", "study", "--donor", "P2")
    _, rows = consortium.export_rows("north", run_id, is_shown=True)
    count = len({next(iter(row.values())) for row in rows}.intersection(cells.obs_names[is_withdrawn]))
    if count and not result.returncode:
        return f"the withdrawal of P2 has exited with 0, and the run still exports {count} cells of P2"
    return None


run_scenario(find_bug)
