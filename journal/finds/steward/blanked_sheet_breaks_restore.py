"""A sample sheet has a consent column, which the import excludes by (`no` or missing) but does not store.

The site is backed up, loses both disks and is restored, with every source unchanged. The control stores the column.
With `--old-python`, release 0.5.0 runs the same steps.
"""

from steward import DIRECTORY, OPTIONS, create_site, run_scenario, select_donors, write_cells


def find_bug(consortium):
    cells, lines = create_site(consortium, donor_count=8, python=OPTIONS.old_python), ["file,donor,consent"]
    for number, consent in enumerate([*["yes"] * 6, "no", "NA"], start=1):
        donor_cells = select_donors(cells, [number])
        del donor_cells.obs["donor"]
        lines.append(f"{write_cells(consortium, donor_cells, f'sample{number}.h5ad')},P{number},{consent}")
    (consortium.root / "sheet.csv").write_text("\n".join(lines) + "\n")
    options = "--side", "protein", "--name", "tissue", "--donor-column", "donor", "--lineages", "T,NK,B,myeloid"
    options += "--exclude", "consent=no,NA", *(() if OPTIONS.control else ("--drop-annotation", "consent"))
    consortium.run_command("site", "prepare", "--samples", "sheet.csv", *DIRECTORY, *options, is_shown=True)
    consortium.run_command("backup", *DIRECTORY, "--output", "north.zip", is_shown=True)
    consortium.delete_directories("north", "north-mirror")
    consortium.restore_site("north", "north.zip", is_shown=True, check=False)
    consortium.show_command("check", *DIRECTORY)
    if not list(consortium.root.glob("north-mirror/**/*.values")):
        return "the backup and the unchanged files that it lists do not restore the imported cells"
    return None


run_scenario(find_bug)
