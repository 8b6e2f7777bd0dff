"""P3 has cells in both batches. `--exclude donor=P3` is refused for each. In the control, only the first has P3."""

import numpy as np
from steward import OPTIONS, add_source, create_site, prepare_source, run_scenario, write_cells


def find_bug(consortium):
    cells = create_site(consortium, python=OPTIONS.old_python)
    is_first = cells.obs["donor"].isin([f"P{number}" for number in range(1, 7)]).to_numpy()
    if not OPTIONS.control:
        is_first = is_first & ~((cells.obs["donor"] == "P3").to_numpy() & (np.arange(cells.n_obs) < 2500))
    prepare_source(consortium, write_cells(consortium, cells[is_first], "first.h5ad"))
    add_source(consortium, write_cells(consortium, cells[~is_first], "second.h5ad"), "--cohort", "default")
    for file_name in ("first.h5ad", "second.h5ad"):
        if not prepare_source(consortium, file_name, "--exclude", "donor=P3", check=False).returncode:
            return None
    return "--exclude donor=P3 is refused with the source of either batch"


run_scenario(find_bug)
