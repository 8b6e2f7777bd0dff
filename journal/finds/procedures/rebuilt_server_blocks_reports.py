"""A site has retired. One of three servers then loses its data directory, and catches up.

The run's researcher must still get its report, and a colleague its status. The control keeps the data directory. With
`--variant replaced`, a new server replaces that one. With `--old-python`, every node has that release.
"""

from consortium import OPTIONS, poll_condition, run_scenario, wait_until

SERVERS = "hub-1", "hub-2", "hub-3"


def retire_site(consortium, server):
    path = consortium.root / server / "node.toml"
    path.write_text('retired_sites = ["south"]\n' + path.read_text())


def find_bug(consortium):
    consortium.python = OPTIONS.old_python or consortium.python
    consortium.create_nodes(servers=SERVERS, policy={"researchers": ["analyst", "colleague"]})
    consortium.create_node("colleague", "researcher")
    consortium.start_nodes()
    run_id = consortium.complete_run()
    commands = (
        ("run", "report", run_id, "--cluster", "analyst", "--output", "report.html"),
        ("run", "status", run_id, "--cluster", "colleague"),
    )
    for command in commands:
        consortium.run_command(*command)
    consortium.stop_node("south")
    for server in SERVERS:
        consortium.stop_node(server)
        retire_site(consortium, server)
        if server == "hub-3" and not (OPTIONS.control or OPTIONS.variant):
            consortium.delete_directories("hub-3/data")
        consortium.start_node(server)
    if OPTIONS.variant == "replaced":
        consortium.create_node("hub-4", "server")
        retire_site(consortium, "hub-4")
        consortium.start_node("hub-4")
        options = "--add", consortium.get_address("hub-4"), "--remove", "hub-3", "--authority", "ca"
        change = "cluster", "change-servers", "--cluster", "analyst", *options
        wait_until(lambda: consortium.run_command(*change, check=False).returncode == 0, "the change of servers")
        consortium.stop_node("hub-3")
    consortium.wait_for_sites("north")
    poll_condition(lambda: consortium.run_command(*commands[0], check=False).returncode == 0, 45)
    consortium.show_command("run", "list", "--cluster", "colleague")
    exit_codes = [consortium.show_command(*command).returncode for command in commands]
    return f"the report and the colleague's status exit with {exit_codes}" if any(exit_codes) else None


run_scenario(find_bug)
