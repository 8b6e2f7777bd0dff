"""A withdrawal blocks a dataset without donors, whose donor column has doublets. The control has no doublets."""

from steward import (
    DIRECTORY,
    OPTIONS,
    create_site,
    prepare_source,
    run_scenario,
    select_donors,
    withdraw_donor,
    write_cells,
)


def find_bug(consortium):
    cells = create_site(consortium)
    consortium.write_policy("north", min_metacell_donors=1)
    prepare_source(consortium, write_cells(consortium, select_donors(cells, range(1, 7)), "tissue.h5ad"))
    other = select_donors(cells, range(7, 13))
    other.obs["donor"] = (
        other.obs["donor"].astype(str).replace({"P7": "P1", "P8": "P8" if OPTIONS.control else "doublet"})
    )
    options = "--side", "protein", "--name", "other", "--lineages", "T,NK,B,myeloid"
    consortium.run_command("site", "prepare", write_cells(consortium, other, "other.h5ad"), *DIRECTORY, *options)
    withdraw_donor(consortium, "P1")
    assignment = "site", "donors", "assign", "other", "--donor-column", "donor", "--cohort", "default", *DIRECTORY
    exclusion = "--exclude", "donor=doublet"
    if any(not consortium.show_command(*assignment, *words).returncode for words in ((), exclusion)):
        return None
    if not prepare_source(
        consortium, "other.h5ad", "--cohort", "default", *exclusion, name="other", check=False
    ).returncode:
        return None
    return "the assignment, its advised --exclude and a preparation with that exclusion are all refused"


run_scenario(find_bug)
