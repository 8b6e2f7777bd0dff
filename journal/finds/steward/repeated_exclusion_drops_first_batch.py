"""Release 0.5.0 adds a grown file with `--exclude` of the stored donors, as its refusal advises. The site is upgraded.

The steward then edits an annotation in both files, and repeats each import with its own options, without `--add`.
The control repeats only the first import, and `--variant old` omits the upgrade. `--old-python` is release 0.5.0.
"""

import sys

from steward import (
    DIRECTORY,
    OPTIONS,
    SetupError,
    add_source,
    create_site,
    prepare_source,
    run_scenario,
    select_donors,
    write_cells,
)


def find_bug(consortium):
    if not OPTIONS.old_python:
        raise SetupError("--old-python is required")
    cells = create_site(consortium, python=OPTIONS.old_python)
    first_cells, exclusion = select_donors(cells, range(1, 7)), ("--exclude", "donor=P1,P2,P3,P4,P5,P6")
    prepare_source(consortium, write_cells(consortium, first_cells, "first.h5ad"))
    add_source(consortium, write_cells(consortium, cells, "all.h5ad"), check=False)
    add_source(consortium, "all.h5ad", *exclusion)
    if OPTIONS.variant != "old":
        consortium.python = sys.executable
    cells.obs["note"] = first_cells.obs["note"] = "reviewed"
    if not OPTIONS.control:
        prepare_source(consortium, write_cells(consortium, cells, "all.h5ad"), *exclusion, check=False)
    result = prepare_source(consortium, write_cells(consortium, first_cells, "first.h5ad"), check=False)
    consortium.show_command("check", *DIRECTORY)
    return "the first batch can no longer be imported" if result.returncode else None


run_scenario(find_bug)
