"""A serving site's wall clock steps back by two minutes. Its steward forbids labels, and allows them again.

The audit log must have an entry for each of the edits. The control leaves the clock alone.
"""

import time

from harness import OPTIONS, run_scenario


def list_policy_entries(consortium):
    entries = consortium.read_json("site", "audit", "--directory", "south")
    return [entry for entry in entries if entry["kind"] == "policy"]


def find_bug(consortium):
    consortium.create_nodes()
    consortium.start_node("south", environment=consortium.create_clock("south"))
    consortium.start_nodes()
    time.sleep(3)
    if not OPTIONS.control:
        consortium.set_clock("south", -120)
    time.sleep(3)
    consortium.write_policy("south", released_labels=[])
    time.sleep(5)
    consortium.write_policy("south")
    time.sleep(5)
    run_id = consortium.complete_run()
    consortium.run_command("run", "transfer-labels", run_id, "--cluster", "analyst", "--column", "label", is_shown=True)
    time.sleep(5)
    for entry in (entries := list_policy_entries(consortium)):
        print(entry["time"], "released_labels =", entry["content"]["released_labels"])
    if len(entries) < 3:
        return "the audit log lacks the edit that allowed the labels again, and the labels have left"
    return None


run_scenario(find_bug)
