"""The policy has a table that only widens access, for a dataset that is not prepared yet. Runs of `blood` must go on.

The table has the wildcard. The control names the researchers instead. With `--old-python`, every node has that release.
"""

from consortium import OPTIONS, poll_condition, run_scenario


def find_bug(consortium):
    consortium.python = OPTIONS.old_python or consortium.python
    consortium.create_nodes()
    researchers = '["analyst", "ada"]' if OPTIONS.control else '["*"]'
    with (consortium.root / "north/policy.toml").open("a") as file:
        file.write(f"[dataset.public]\nresearchers = {researchers}\n")
    for name in consortium.list_nodes("server", "shard", "site"):
        consortium.start_node(name)
    submission = "run", "submit", "--cluster", "analyst", "--protein-site", "north", "--rna-site", "south"
    if poll_condition(lambda: consortium.run_command(*submission, check=False).returncode == 0, 40):
        return None
    consortium.show_command("check", "--directory", "north")
    return f"a run of blood is refused with {consortium.show_command(*submission).returncode}"


run_scenario(find_bug)
