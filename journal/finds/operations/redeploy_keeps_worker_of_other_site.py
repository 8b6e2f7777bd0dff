"""An inventory gives a worker to the wrong site. The operator corrects that before any directory is installed.

Only the site that the corrected inventory names may use the worker. The control starts with the right inventory.
"""

import shutil

from harness import OPTIONS, map_concurrently, poll_condition, reserve_port, run_scenario

ROLES = {"hub": "server", "solver": "shard", "north": "site", "south": "site"}


def deploy_inventory(consortium, worker_site):
    text = 'listen_host = "127.0.0.1"\n'
    for name, role in ROLES.items():
        text += f'[[nodes]]\nname = "{name}"\nrole = "{role}"\nhost = "127.0.0.1"\n'
        text += f"port = {consortium.ports[name]}\n" if role == "server" else ""
    text += f'[[workers]]\nname = "w1"\nsite = "{worker_site}"\nhost = "127.0.0.1"\nport = {consortium.ports["w1"]}\n'
    (consortium.root / "inventory.toml").write_text(text)
    consortium.run_command("cluster", "deploy", "--inventory", "inventory.toml", "--directory", "out", is_shown=True)


def list_users(consortium):
    return [site for site in consortium.sides if "w1 is ready" in (consortium.root / f"{site}.log").read_text()]


def find_bug(consortium):
    root = consortium.root
    consortium.ports = {"hub": reserve_port(), "w1": reserve_port()}
    consortium.roles, consortium.sides = ROLES | {"w1": "worker"}, {"north": "protein", "south": "rna"}
    deploy_inventory(consortium, "south" if OPTIONS.control else "north")
    deploy_inventory(consortium, "south")
    for name in consortium.roles:
        shutil.copytree(root / "out/nodes" / name, root / name)
    shutil.copytree(root / "out/researcher", root / "analyst")
    consortium.run_command("simulate", "--cells", 5000, "--seed", 1, "--output", "data")
    for site in consortium.sides:
        consortium.write_policy(site, researchers=["researcher"])
    map_concurrently(consortium.prepare_dataset, consortium.sides)
    consortium.start_nodes()
    poll_condition(lambda: list_users(consortium), 60)
    consortium.complete_run()
    if (users := list_users(consortium)) != ["south"]:
        return f"the inventory gives w1 to south, but its users are {users}"
    return None


run_scenario(find_bug)
