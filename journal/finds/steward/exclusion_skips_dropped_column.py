"""An exclusion by a column that `--drop-annotation` keeps out of the store does not reach the other batch.

Both batches have `consent=no` for a tenth of their cells. The first is repeated with `--exclude consent=no`.
`--variant new-column`: the first batch gets the column later, and is repeated with `--drop-annotation consent` under
the exclusion of the second. The control stores the column.
"""

import numpy as np
from steward import (
    DIRECTORY,
    OPTIONS,
    add_source,
    create_site,
    list_datasets,
    prepare_source,
    run_scenario,
    select_donors,
    write_cells,
)


def find_bug(consortium):
    cells = create_site(consortium, python=OPTIONS.old_python)
    cells.obs["consent"] = np.where(np.arange(cells.n_obs) // 12 % 10 == 0, "no", "yes")
    first, second = select_donors(cells, range(1, 7)), select_donors(cells, range(7, 13))
    dropping, exclusion = () if OPTIONS.control else ("--drop-annotation", "consent"), ("--exclude", "consent=no")
    write_cells(consortium, second, "second.h5ad")
    if OPTIONS.variant == "new-column":
        unannotated = first.copy()
        del unannotated.obs["consent"]
        prepare_source(consortium, write_cells(consortium, unannotated, "first.h5ad"))
        add_source(consortium, "second.h5ad", *exclusion)
        result = prepare_source(consortium, write_cells(consortium, first, "first.h5ad"), *dropping, check=False)
    else:
        prepare_source(consortium, write_cells(consortium, first, "first.h5ad"), *dropping)
        add_source(consortium, "second.h5ad")
        result = prepare_source(consortium, "first.h5ad", *exclusion, check=False)
    consortium.show_command("check", *DIRECTORY)
    dataset = list_datasets(consortium)[0]
    count, expected_count = dataset["cell_count"], int((cells.obs["consent"] == "yes").sum())
    if not result.returncode and count > expected_count and "consent" not in result.stderr:
        return f"the command has exited with 0, and the dataset has {count} cells, but {expected_count} have consent"
    return None


run_scenario(find_bug)
