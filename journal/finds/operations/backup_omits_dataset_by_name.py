"""A detached dataset is called `preparing-trial`, and its site is restored from a backup with `--include-cells`.

The restored site must have its cells. The control calls it `pilot-trial`.
"""

from harness import OPTIONS, run_scenario


def find_bug(consortium):
    name = "pilot-trial" if OPTIONS.control else "preparing-trial"
    consortium.create_nodes(sides={})
    consortium.create_node("south", "site")
    consortium.sides = {"south": "rna"}
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data")
    consortium.write_policy("south")
    consortium.prepare_dataset("south", name=name)
    consortium.run_command("site", "detach-source", name, "--directory", "south")
    consortium.run_command("backup", "--directory", "south", "--output", "south.zip", "--include-cells", is_shown=True)
    consortium.delete_directories("south", "south-mirror")
    consortium.restore_site("south", "south.zip", is_shown=True)
    consortium.show_command("check", "--directory", "south")
    if not any(consortium.root.glob(f"south/data/cells/{name}/*")):
        return "the backup has reported the raw values of all cells, but has neither those nor the annotations"
    return None


run_scenario(find_bug)
