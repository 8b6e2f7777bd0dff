"""A table exempts a dataset from `retention_days = 30`, but misspells its name. 40 days pass on every clock.

The site must reject the policy or keep the run. The control spells the name correctly. This takes 12 minutes, because
a site's first retention pass follows its start by 600 s.
"""

import time

from consortium import OPTIONS, run_scenario

FIRST_PASS_SECONDS = 600


def find_bug(consortium):
    consortium.create_nodes(policy={"retention_days": 30})
    for site, name in (("north", "blood" if OPTIONS.control else "bloood"), ("south", "blood")):
        with (consortium.root / site / "policy.toml").open("a") as file:
            file.write(f"[dataset.{name}]\nretention_days = inf\n")
    environment = consortium.create_clock("all")
    for name in consortium.list_nodes("server", "shard", "site"):
        consortium.start_node(name, environment=environment)
    if "policy file is missing or invalid" in consortium.show_command("check", "--directory", "north").stdout:
        return None
    consortium.wait_for_sites("north", "south")
    deadline = time.monotonic() + FIRST_PASS_SECONDS + 30
    run_id = consortium.complete_run()
    consortium.show_command("check", "--directory", "north")
    consortium.set_clock("all", 40 * 86_400)
    time.sleep(deadline - time.monotonic())
    for site in ("south", "north"):
        if exit_code := consortium.export_rows(site, run_id, is_shown=True, environment=environment)[0]:
            return f"the export of {site} exits with {exit_code}"
    return None


run_scenario(find_bug)
