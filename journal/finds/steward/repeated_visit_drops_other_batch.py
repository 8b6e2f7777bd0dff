"""Two visits of the same donors are two batches, whose cells are named DONOR_NUMBER. The second file gets a label edit.

The control gives the second visit other cell names. With `--old-python`, release 0.5.0 runs the same steps. With
`--variant upgrade`, it only imports the two batches.
"""

import sys

from steward import (
    OPTIONS,
    add_source,
    create_site,
    list_datasets,
    prepare_source,
    run_scenario,
    select_donors,
    write_cells,
)


def name_cells(cells, infix):
    numbers = cells.obs.groupby("donor").cumcount() + 1
    cells.obs_names = [f"{donor}_{infix}{number}" for donor, number in zip(cells.obs["donor"], numbers, strict=True)]
    return cells


def find_bug(consortium):
    cells = create_site(consortium, python=OPTIONS.old_python)
    first_visit = name_cells(select_donors(cells[:2400], range(1, 10)), "")
    second_visit = name_cells(cells[2400:].copy(), "v2_" * OPTIONS.control)
    prepare_source(consortium, write_cells(consortium, first_visit, "visit1.h5ad"))
    write_cells(consortium, second_visit, "visit2.h5ad")
    if add_source(consortium, "visit2.h5ad", "--cohort", "default", check=False).returncode:
        add_source(consortium, "visit2.h5ad", "--cohort", "default", "--unrelated-to", "tissue")
    if OPTIONS.variant == "upgrade":
        consortium.python = sys.executable
    old_count = list_datasets(consortium)[0]["cell_count"]
    second_visit.obs["note"] = "reviewed"
    result = prepare_source(consortium, write_cells(consortium, second_visit, "visit2.h5ad"), check=False)
    new_count = list_datasets(consortium)[0]["cell_count"]
    if not result.returncode and new_count < old_count:
        return f"an edit of an annotation has reduced the current version from {old_count} to {new_count} cells"
    return None


run_scenario(find_bug)
