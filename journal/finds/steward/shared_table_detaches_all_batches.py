"""Two batches read one `--cell-metadata` table, which is edited.

The first is repeated, and the advised detachment follows. A later correction of ids in its file must then delay a
withdrawal. In the control, each batch has its own table.
"""

import re
import shlex

import pandas as pd
from steward import (
    DIRECTORY,
    OPTIONS,
    SetupError,
    add_source,
    create_site,
    prepare_source,
    run_scenario,
    select_donors,
    withdraw_donor,
    write_cells,
)


def find_bug(consortium):
    cells = create_site(consortium)
    first, second = select_donors(cells, range(1, 7)), select_donors(cells, range(7, 13))
    table_names = "grades.csv", "other-grades.csv" if OPTIONS.control else "grades.csv"

    def write_tables(grade):
        for name in table_names:
            pd.DataFrame({"cell_id": cells.obs_names, "grade": grade}).to_csv(consortium.root / name, index=False)

    write_tables("draft")
    prepare_source(consortium, write_cells(consortium, first, "first.h5ad"), "--cell-metadata", table_names[0])
    add_source(consortium, write_cells(consortium, second, "second.h5ad"), "--cell-metadata", table_names[1])
    write_tables("final")
    prepare_source(consortium, "first.h5ad", "--cell-metadata", table_names[0])
    if not (match := re.search(r"`fedmatch (site detach-source .*?)`", withdraw_donor(consortium, "P1").stderr)):
        raise SetupError("the withdrawal has advised no detachment")
    consortium.run_command(*shlex.split(match[1]), *DIRECTORY, is_shown=True)
    first.obs["donor"] = first.obs["donor"].astype(str).replace({"P2": "P3", "P3": "P2"})
    write_cells(consortium, first, "first.h5ad")
    if "Deleted" in withdraw_donor(consortium, "P2").stdout:
        return "the withdrawal of P2 has ignored the correction in first.h5ad, and erased the cells of P3"
    return None


run_scenario(find_bug)
