"""Two visits of the same donors are two batches, whose cells are named `cell_NUMBER`. The second has P1 and P2 swapped.

The steward corrects that file with `--reassign-donors`, and P5 withdraws. The control gives the second visit other cell
names. With `--old-python`, release 0.5.0 runs the same steps, and refuses the correction.
"""

import time

import numpy as np
from steward import (
    DIRECTORY,
    OPTIONS,
    add_source,
    prepare_source,
    read_cells,
    run_scenario,
    select_donors,
    withdraw_donor,
    write_cells,
)


def name_cells(cells, prefix):
    cells = cells[np.argsort(cells.obs["donor"].str[1:].astype(int).to_numpy(), kind="stable")].copy()
    cells.obs_names = [f"{prefix}_{index}" for index in range(cells.n_obs)]
    return cells


def find_bug(consortium):
    consortium.python = OPTIONS.old_python or consortium.python
    consortium.create_nodes()
    consortium.start_nodes()
    consortium.run_command("site", "remove-dataset", "blood", *DIRECTORY)
    cells = read_cells(consortium)
    first_visit = name_cells(select_donors(cells[:3000], range(1, 10)), "cell")
    second_visit = name_cells(cells[3000:], "other" if OPTIONS.control else "cell")
    swapped = second_visit.copy()
    swapped.obs["donor"] = second_visit.obs["donor"].replace({"P1": "P2", "P2": "P1"})
    prepare_source(consortium, write_cells(consortium, first_visit, "visit1.h5ad"), "--cohort", "study")
    time.sleep(3)
    run_id = consortium.complete_run()
    if add_source(consortium, write_cells(consortium, swapped, "visit2.h5ad"), check=False).returncode:
        add_source(consortium, "visit2.h5ad", "--unrelated-to", "tissue")
    prepare_source(consortium, write_cells(consortium, second_visit, "visit2.h5ad"), "--reassign-donors")
    result = withdraw_donor(consortium, "P5")
    exit_code, rows = consortium.export_rows("north", run_id, is_shown=True)
    is_exported = first_visit.obs_names.isin([next(iter(row.values())) for row in rows])
    is_withdrawn = (first_visit.obs["donor"] == "P5").to_numpy()
    kept_count, lost_count = (is_exported & is_withdrawn).sum(), (~is_exported & ~is_withdrawn).sum()
    if not (result.returncode or exit_code) and (kept_count or lost_count):
        return f"the first visit's run exports {kept_count} cells of P5, and has lost {lost_count} of other donors"
    return None


run_scenario(find_bug)
