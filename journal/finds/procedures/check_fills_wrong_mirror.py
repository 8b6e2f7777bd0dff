"""`node.toml` names another mirror by mistake. The steward runs `check`, and follows its remedy of setting that back.

The site must then start. The control has a refused `site serve` instead of `check`, and `--variant backup` a backup.
"""

from consortium import OPTIONS, poll_condition, run_scenario


def find_bug(consortium):
    consortium.create_nodes(sides={"north": "protein"})
    consortium.start_nodes()
    consortium.stop_node("north")
    config_path = consortium.root / "north/node.toml"
    config = config_path.read_text()
    config_path.write_text(config.replace(str(consortium.root / "north-mirror"), "mirror"))
    command = ("backup", "--output", "north.zip") if OPTIONS.variant == "backup" else ("check",)
    consortium.show_command(*(("site", "serve") if OPTIONS.control else command), "--directory", "north")
    config_path.write_text(config)
    consortium.start_node("north")
    if exit_code := poll_condition(consortium.processes["north"].poll, 20):
        message = (consortium.root / "north.log").read_text().splitlines()[-1]
        return f"with the original node.toml, the site exits with {exit_code}: {message}"
    consortium.wait_for_sites("north")
    return None


run_scenario(find_bug)
