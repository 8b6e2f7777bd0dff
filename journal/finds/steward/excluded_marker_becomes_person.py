"""The steward overwrites the id of P2 with `consent revoked` in the source, excludes that value, and withdraws P2.

Each refusal is answered as it advises. The control deletes the rows of P2 instead. `--variant` gives another
value.
"""

import time

from steward import DIRECTORY, OPTIONS, prepare_source, read_cells, run_scenario, write_cells

MARKER = OPTIONS.variant or "consent revoked"


def find_bug(consortium):
    consortium.python = OPTIONS.old_python or consortium.python
    consortium.create_nodes()
    cells = read_cells(consortium)
    consortium.start_nodes()
    consortium.run_command("site", "remove-dataset", "blood", *DIRECTORY)
    prepare_source(consortium, write_cells(consortium, cells, "cells.h5ad"), "--cohort", "study")
    time.sleep(3)
    run_id = consortium.complete_run()
    is_withdrawn, options = cells.obs["donor"] == "P2", ["--cohort", "study"]
    edited = cells[~is_withdrawn] if OPTIONS.control else cells.copy()
    if not OPTIONS.control:
        edited.obs["donor"] = cells.obs["donor"].astype(str).replace({"P2": MARKER})
        options += ["--exclude", f"donor={MARKER}"]
    result = prepare_source(consortium, write_cells(consortium, edited, "cells.h5ad"), *options, check=False)
    if result.returncode and "--reassign-donors" in result.stderr:
        prepare_source(consortium, "cells.h5ad", *options, "--reassign-donors")
    result = consortium.show_command("site", "withdraw", *DIRECTORY, "--cohort", "study", "--donor", "P2")
    _, rows = consortium.export_rows("north", run_id, is_shown=True)
    count = len({next(iter(row.values())) for row in rows}.intersection(cells.obs_names[is_withdrawn]))
    if count and not result.returncode:
        return f"the withdrawal of P2 has exited with 0, and the run exports {count} cells of P2"
    return None


run_scenario(find_bug)
