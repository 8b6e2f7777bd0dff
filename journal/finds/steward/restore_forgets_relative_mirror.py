"""node.toml names the mirror by a relative path. The node directory is lost, and restored with another mirror.

A withdrawal must then erase the surviving mirror or name it. The control keeps the absolute path.
"""

from steward import DIRECTORY, OPTIONS, create_site, prepare_source, run_scenario, write_cells


def find_bug(consortium):
    prepare_source(consortium, write_cells(consortium, create_site(consortium), "cells.h5ad"))
    old_mirror, config_path = consortium.root / "north-mirror", consortium.root / "north/node.toml"
    if not OPTIONS.control:
        config_path.write_text(config_path.read_text().replace(str(old_mirror), "../north-mirror"))
    consortium.run_command("backup", *DIRECTORY, "--output", "north.zip")
    consortium.delete_directories("north")
    consortium.run_command("restore", "north.zip", *DIRECTORY, "--mirror", "new-mirror", is_shown=True)
    result = consortium.show_command(
        "site", "withdraw", *DIRECTORY, "--dataset", "tissue", "--donor", "P1", "--publish"
    )
    partition_count = len(list(old_mirror.glob("cells/tissue/*.values")))
    if partition_count == 12 and not result.returncode:
        return "the withdrawal has exited with 0, and the former mirror still has the raw values of all 12 donors"
    return None


run_scenario(find_bug)
