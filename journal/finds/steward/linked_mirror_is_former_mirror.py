"""The steward moves the mirror to another directory, and leaves a symbolic link at the path that node.toml names.

The control edits node.toml instead of creating the link. With `--old-python`, release 0.5.0 runs the same steps.
"""

from steward import (
    DIRECTORY,
    OPTIONS,
    create_site,
    prepare_source,
    run_scenario,
    withdraw_donor,
    write_cells,
)


def find_bug(consortium):
    cells = create_site(consortium, python=OPTIONS.old_python)
    prepare_source(consortium, write_cells(consortium, cells, "cells.h5ad"))
    old_path, new_path = consortium.root / "north-mirror", consortium.root / "larger-disk"
    old_path.rename(new_path)
    if OPTIONS.control:
        config_path = consortium.root / "north/node.toml"
        config_path.write_text(config_path.read_text().replace(str(old_path), str(new_path)))
    else:
        old_path.symlink_to(new_path)
    outputs = consortium.show_command("check", *DIRECTORY), withdraw_donor(consortium, "P1")
    if any("has also used" in item.stdout + item.stderr for item in outputs):
        consortium.show_command("site", "serve", *DIRECTORY)
        return "the site takes its only mirror for a former one, and advises deleting the files in it"
    return None


run_scenario(find_bug)
