"""Follows docs/upgrading.md on three servers, and then "To go back" for every node. Needs `--old-python` of 0.5.0."""

import sys
import time

from consortium import OPTIONS, map_concurrently, poll_condition, run_scenario

SERVERS = "hub-1", "hub-2", "hub-3"
SITES = "north", "south"


def find_bug(consortium):
    def expect_success(*arguments, **options):
        if exit_code := consortium.show_command(*arguments, **options).returncode:
            failures.append(f"{' '.join(arguments)} exits with {exit_code}")

    def compare_export(site):
        poll_condition(lambda: consortium.export_rows(site, run_id)[0] == 0, 30)
        if consortium.export_rows(site, run_id, is_shown=True) != exports[site]:
            failures.append(f"the export of {site} differs with {consortium.python}")

    def upgrade_node(name):
        consortium.stop_node(name)
        expect_success("backup", "--directory", name, "--output", f"{name}.zip", python=OPTIONS.old_python)
        (consortium.root / f"{name}-nightly.zip").write_bytes((consortium.root / f"{name}.zip").read_bytes())
        consortium.start_node(name)
        time.sleep(8)
        if name not in SITES:  # A site passes only once it has prepared its dataset again.
            expect_success("check", "--directory", name)

    def downgrade_node(name):
        consortium.stop_node(name)
        consortium.delete_directories(name)
        if name in SITES:
            consortium.delete_directories(f"{name}-mirror")
            consortium.restore_site(name, f"{name}.zip")
            expect_success("site", "confirm-withdrawals", "--directory", name, "--yes")
        else:
            consortium.run_command("restore", f"{name}.zip", "--directory", name)
        consortium.start_node(name)

    def run_and_impute():
        sites = "--protein-site", "north", "--rna-site", "south"
        result = consortium.show_command("run", "submit", "--cluster", "analyst", *sites)
        if result.returncode:
            return failures.append(f"no run starts with {consortium.python}")
        new_run_id = result.stdout.split("run_id: ")[1].split()[0]
        expect_success("run", "wait", new_run_id, "--cluster", "analyst", "--timeout", "60")
        expect_success("run", "impute-genes", new_run_id, "--cluster", "analyst", "--genes", "CD14")
        return None

    failures, consortium.python = [], OPTIONS.old_python
    consortium.create_nodes(servers=SERVERS)
    consortium.start_nodes()
    run_id = consortium.complete_run()
    consortium.run_command("run", "impute-genes", run_id, "--cluster", "analyst", "--genes", "CD14")
    exports = {site: consortium.export_rows(site, run_id) for site in SITES}

    consortium.python = sys.executable
    map_concurrently(upgrade_node, ("hub-1", "solver"))
    map_concurrently(upgrade_node, SITES)
    map_concurrently(compare_export, SITES)
    map_concurrently(lambda site: expect_success("site", "datasets", "--directory", site), SITES)
    map_concurrently(consortium.prepare_dataset, SITES)
    map_concurrently(lambda site: expect_success("check", "--directory", site), SITES)
    run_and_impute()
    map_concurrently(upgrade_node, SERVERS[1:])
    expect_success("run", "list", "--cluster", "analyst")
    map_concurrently(
        lambda name: expect_success("backup", "--directory", name, "--output", f"{name}-nightly.zip"), (*SITES, "hub-1")
    )

    print("Going back", flush=True)
    consortium.python = OPTIONS.old_python
    map_concurrently(downgrade_node, SITES)
    map_concurrently(compare_export, SITES)
    for name in (*SERVERS, "solver"):
        downgrade_node(name)
    map_concurrently(lambda site: consortium.prepare_dataset(site, is_shown=True, check=False), SITES)
    map_concurrently(compare_export, SITES)
    expect_success("run", "list", "--cluster", "analyst")
    run_and_impute()
    return "; ".join(failures) or None


run_scenario(find_bug)
