"""A site of 0.5.0 starts with the default mirror, and later sets `mirror_directory`. Needs `--old-python` of 0.5.0.

After the upgrade, a withdrawal must not exit with 0 while `north/mirror` holds the donor's cells. The control changes
the setting after the upgrade.
"""

import re
import sys

from consortium import OPTIONS, poll_condition, run_scenario


def set_mirror(consortium, path):
    config_path = consortium.root / "north/node.toml"
    config_path.write_text(re.sub(r"mirror_directory = .*", f'mirror_directory = "{path}"', config_path.read_text()))


def list_cell_files(consortium):
    return sorted(path for path in consortium.root.glob("north/mirror/cells/**/*") if path.is_file())


def find_bug(consortium):
    consortium.python = OPTIONS.old_python
    consortium.create_nodes(sides={})
    consortium.roles["north"], consortium.sides = "site", {"north": "protein"}
    options = "--directory", "north", "--name", "north", "--server", consortium.get_address("hub")
    consortium.run_command("init", "site", *options)
    consortium.sign_request("north")
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data")
    consortium.write_policy("north")
    consortium.prepare_dataset("north")
    set_mirror(consortium, consortium.root / "north-mirror" if not OPTIONS.control else "mirror")
    consortium.start_nodes()
    for name in list(consortium.processes):
        consortium.stop_node(name)

    consortium.python, cell_files = sys.executable, list_cell_files(consortium)
    set_mirror(consortium, consortium.root / "north-mirror")
    for name in ("hub", "north"):
        consortium.start_node(name)
    poll_condition(lambda: consortium.run_command("check", "--directory", "north", check=False).returncode == 0, 30)
    consortium.show_command("check", "--directory", "north")
    donor = min(consortium.list_donors("protein").values())
    result = consortium.show_command("site", "withdraw", "--directory", "north", "--dataset", "blood", "--donor", donor)
    if result.returncode == 0 and list_cell_files(consortium) == cell_files != []:
        return f"the withdrawal exits with 0, but north/mirror keeps all {len(cell_files)} files of cells"
    return None


run_scenario(find_bug)
