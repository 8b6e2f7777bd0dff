"""`atlas remove` is confirmed while two of four sites are down. The researcher is revoked before they return.

The two sites must delete the run between them. The control revokes nobody. With `--variant new-key`, the researcher
gets a new key and repeats the removal.
"""

import time

from harness import OPTIONS, poll_condition, run_scenario

ABSENT_SITES = "north", "south"


def count_results(consortium, site):
    return len(list((consortium.root / site / "data/results").glob("[0-9a-f]*")))


def find_bug(consortium):
    sides = {"north": "protein", "south": "rna", "east": "protein", "west": "rna"}
    consortium.create_nodes(servers=("hub-1", "hub-2", "hub-3"), sides=sides)
    consortium.start_nodes()
    consortium.run_command("atlas", "submit", "immune", "--cluster", "analyst", "--label-column", "label")
    consortium.run_command("atlas", "wait", "immune", "--cluster", "analyst", "--timeout", 250)
    for site in ABSENT_SITES:
        consortium.stop_node(site)
    consortium.run_command("atlas", "remove", "immune", "--cluster", "analyst", is_shown=True)
    time.sleep(3)
    if OPTIONS.variant == "new-key":
        consortium.replace_key("analyst")
    elif not OPTIONS.control:
        consortium.revoke_name("analyst", is_shown=True)
    time.sleep(3)
    for site in ABSENT_SITES:
        consortium.start_node(site)
    if OPTIONS.variant == "new-key":
        consortium.wait_for_sites(*ABSENT_SITES)
        time.sleep(5)
        consortium.show_command("atlas", "remove", "immune", "--cluster", "analyst")
    if poll_condition(lambda: not any(count_results(consortium, site) for site in sides), 45):
        return None
    print({site: count_results(consortium, site) for site in sides})
    consortium.show_command("site", "atlases", "--directory", "north")
    run_id = consortium.show_command("site", "runs", "--directory", "north").stdout.split()[0]
    exit_code, rows = consortium.export_rows("north", run_id, is_shown=True)
    label_count = sum(bool(row.get("match_label")) for row in rows)
    return f"a run of the removed atlas stays: its export exits with {exit_code}, and has {label_count} received labels"


run_scenario(find_bug)
