"""A new annotation column that no policy releases blocks the map of a succeeded atlas, and fails an unfinished one.

The control repeats `site prepare` without the column.
"""

import time

from atlas_harness import create_atlas, edit_source, export_map, require_value, run_scenario, wait_until

SITE = "rna-1"


def add_column(cells):
    cells.obs["freezer"] = ["north" if index % 2 else "south" for index in range(cells.n_obs)]


def run_test(cluster, is_control):
    client = cluster.create_client()
    create_atlas(cluster, "finished")
    cluster.write_policy(SITE, released_labels=[])
    time.sleep(2)
    client.submit_atlas("unfinished", "label")
    require_value(wait_until(lambda: client.get_atlas_status("unfinished").state == "paused", 120), "no pause")
    edit_source(cluster, SITE, (lambda cells: None) if is_control else add_column)
    cluster.write_policy(SITE, released_labels=["label"])
    status = client.wait_for_atlas("unfinished", timeout_seconds=120)
    print(f"atlas unfinished: {status.state}: {status.runs[0].reason}")
    exit_code = export_map(cluster, "finished").returncode
    if exit_code or status.state != "succeeded":
        return f"no label has changed, but the map exits with {exit_code}, and the other atlas is {status.state}"
    return None


if __name__ == "__main__":
    run_scenario(run_test, has_proxies=False)
