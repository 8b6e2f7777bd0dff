"""A column has the values `low` and `Low`, and the import excludes `low`. The control has `high` instead of `Low`."""

import numpy as np
from steward import DIRECTORY, OPTIONS, create_site, prepare_source, run_scenario, write_cells


def find_bug(consortium):
    cells = create_site(consortium, python=OPTIONS.old_python)
    values = np.array(["ok", "ok", "ok", "low", "high" if OPTIONS.control else "Low"])
    cells.obs["grade"] = values[np.arange(cells.n_obs) % len(values)]
    write_cells(consortium, cells, "cells.h5ad")
    for _ in range(2):  # The repetition is the remedy that `check` names.
        prepare_source(consortium, "cells.h5ad", "--exclude", "grade=low")
        output = consortium.show_command("check", *DIRECTORY).stdout
    return "`check` reports excluded cells that are not stored" if "although it excludes" in output else None


run_scenario(find_bug)
