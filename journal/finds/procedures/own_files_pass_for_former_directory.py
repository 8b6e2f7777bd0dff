"""A site has always had an external `data_directory`. The steward keeps a source in `north/data/datasets/`.

The site must start. The control names the steward's directory `sources`. `--old-python` selects the release.
"""

import shutil

from consortium import OPTIONS, poll_condition, run_scenario


def find_bug(consortium):
    consortium.python = OPTIONS.old_python or consortium.python
    consortium.create_nodes(sides={})
    consortium.create_node("north", "site")
    consortium.sides, directory = {"north": "protein"}, consortium.root / "north"
    lines = [line for line in (directory / "node.toml").read_text().splitlines() if "data_directory" not in line]
    (directory / "node.toml").write_text("\n".join([f'data_directory = "{consortium.root / "state"}"', *lines, ""]))
    shutil.rmtree(directory / "data", ignore_errors=True)
    source_directory = directory / ("sources" if OPTIONS.control else "data") / "datasets"
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", source_directory)
    consortium.write_policy("north")
    consortium.prepare_dataset("north", source=source_directory / "protein.h5ad")
    for _ in range(2):
        consortium.start_node("north")
        if not poll_condition(consortium.processes["north"].poll, 15):
            return None
        (directory / "mount-points").unlink()
    return (consortium.root / "north.log").read_text().splitlines()[-1]


run_scenario(find_bug)
