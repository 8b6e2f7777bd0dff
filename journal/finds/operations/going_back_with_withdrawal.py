"""Follows "To go back" of docs/upgrading.md after a withdrawal. Needs `--old-python` of an earlier release.

The site must then export the other donors' cells. `--variant one-confirmation` leaves out that of step 4.
"""

import sys
import time

from harness import OPTIONS, poll_condition, run_scenario


def find_bug(consortium):
    consortium.python = OPTIONS.old_python
    consortium.create_nodes(policy={"format_version": 2, "atlas_embedding": None, "atlas_populations": None})
    consortium.start_nodes()
    run_id, donors = consortium.complete_run(), consortium.list_donors("protein")
    for name in list(consortium.processes):
        consortium.stop_node(name)
    consortium.run_command("backup", "--directory", "north", "--output", "north.zip")

    consortium.python, donor = sys.executable, min(donors.values())
    for name in ("hub", "north"):
        consortium.start_node(name)
    withdrawal = "site", "withdraw", "--directory", "north", "--dataset", "blood", "--donor", donor
    if not poll_condition(lambda: consortium.run_command(*withdrawal, check=False).returncode == 0, 120):
        consortium.run_command(*withdrawal)
    consortium.stop_node("north")

    consortium.python = OPTIONS.old_python
    consortium.delete_directories("north", "north-mirror")
    consortium.restore_site("north", "north.zip")
    consortium.show_command(*withdrawal)
    confirmation = "site", "confirm-withdrawals", "--directory", "north", "--yes"
    consortium.run_command(*confirmation)
    consortium.start_node("north")
    time.sleep(20)
    if OPTIONS.variant != "one-confirmation":
        consortium.run_command(*confirmation)
    poll_condition(lambda: consortium.export_rows("north", run_id)[0] == 0, 40)
    exit_code, rows = consortium.export_rows("north", run_id, is_shown=True)
    if exit_code or not rows:
        return f"the export exits with {exit_code}"
    return "the export has the withdrawn donor" if any(donors[row["cell"]] == donor for row in rows) else None


run_scenario(find_bug)
