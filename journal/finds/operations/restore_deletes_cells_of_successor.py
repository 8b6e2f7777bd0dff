"""A withdrawal follows the backup of a detached dataset, and the superseded version is removed. Both disks then fail.

The backup holds the only copy of the other donors' cells, so the restored site must keep them. The control keeps the
superseded version. With `--variant automatic`, the serving site removes it by itself, which takes 11 minutes.
"""

import time

from harness import OPTIONS, run_scenario, wait_until


def list_datasets(consortium):
    return consortium.read_json("site", "datasets", "--directory", "south")


def find_bug(consortium):
    consortium.create_nodes()
    consortium.start_node("south", environment=consortium.create_clock("south"))
    consortium.start_nodes()
    donor = min(consortium.list_donors("rna").values())
    consortium.run_command("site", "detach-source", "blood", "--directory", "south")
    (consortium.root / "data/rna.h5ad").unlink()
    consortium.run_command("backup", "--directory", "south", "--output", "south.zip", "--include-cells", is_shown=True)
    (first_version,) = list_datasets(consortium)
    withdrawal = "site", "withdraw", "--directory", "south", "--dataset", "blood", "--donor", donor
    consortium.run_command(*withdrawal)
    time.sleep(3)
    run_id = consortium.complete_run()
    expected = consortium.export_rows("south", run_id)
    if OPTIONS.variant == "automatic":
        consortium.set_clock("south", 3700)  # This only shortens the wait of one hour.
        wait_until(lambda: len(list_datasets(consortium)) == 1, "the removal of the superseded version", 700)
        time.sleep(5)
    elif not OPTIONS.control:
        consortium.run_command("site", "remove-dataset", first_version["digest"], "--directory", "south", is_shown=True)

    consortium.stop_node("south", is_killed=True)
    consortium.delete_directories("south", "south-mirror")
    consortium.restore_site("south", "south.zip", is_shown=True)
    consortium.start_node("south")
    time.sleep(20)
    consortium.show_command("site", "datasets", "--directory", "south")
    consortium.show_command(*withdrawal)
    file_count = sum(path.is_file() for path in consortium.root.glob("south*/**/cells/blood/*"))
    if not file_count:
        consortium.export_rows("south", run_id, is_shown=True)
        return "the restored site has deleted the cells of all donors, so the successor and its run cannot return"
    wait_until(lambda: consortium.export_rows("south", run_id) == expected, "the replay of the successor's run")
    return None


run_scenario(find_bug)
