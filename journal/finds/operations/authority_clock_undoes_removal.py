"""`run remove` is confirmed while a site is down. Afterwards, a CA whose clock is behind revokes the researcher.

The site must delete its result when it returns. The control gives the CA the right time. With `--variant restore`, both
sites delete their results at once, and one is later restored from a backup without its mirror.
"""

import time

from harness import OPTIONS, poll_condition, run_scenario


def find_bug(consortium):
    consortium.create_nodes()
    consortium.start_nodes()
    run_id = consortium.complete_run()
    if OPTIONS.variant == "restore":
        consortium.run_command("backup", "--directory", "south", "--output", "south.zip")
    else:
        consortium.stop_node("south")
    consortium.run_command("run", "remove", run_id, "--cluster", "analyst", is_shown=True)
    time.sleep(10)
    consortium.revoke_name("analyst", environment=consortium.create_clock("ca", 0 if OPTIONS.control else -120))
    time.sleep(3)
    if OPTIONS.variant == "restore":
        consortium.stop_node("south")
        consortium.delete_directories("south", "south-mirror")
        consortium.restore_site("south", "south.zip")
    consortium.start_node("south")
    if poll_condition(lambda: not any(consortium.root.glob(f"south*/**/results/{run_id}")), 40):
        return None
    exit_code, rows = consortium.export_rows("south", run_id, is_shown=True)
    return f"the site keeps the removed run: its export exits with {exit_code} and has {len(rows)} cells"


run_scenario(find_bug)
