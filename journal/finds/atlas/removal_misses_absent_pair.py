"""A confirmed `atlas remove` does not remove the run of two absent sites, although both receive the removal.

Afterwards two servers are down, and the run releases genes. With `--lost-disks` they return with empty disks instead,
and the run stays for good. In the control, the third server is up during the removal.
"""

import signal
import sys
import time

from atlas_harness import (
    FOUR_SITES,
    create_atlas,
    delete_server_state,
    export_cells,
    print_result,
    run_atlas_command,
    run_scenario,
)

PAIR, FIRST_SERVERS, LAST_SERVER = ("protein-2", "rna-2"), ("server-1", "server-2"), "server-3"


def run_test(cluster, is_control):
    run_id = next(run.run_id for run in create_atlas(cluster).runs if run.pair == "protein-2/blood x rna-2/blood")
    absent_servers = () if is_control else (LAST_SERVER,)
    cluster.signal_nodes(signal.SIGSTOP, *PAIR)
    cluster.kill_nodes(*absent_servers)
    if run_atlas_command(cluster, "remove", "blood").returncode:
        return None
    cluster.kill_nodes(*FIRST_SERVERS)
    if has_lost_disks := "--lost-disks" in sys.argv:
        for server in FIRST_SERVERS:
            delete_server_state(cluster, server)
        cluster.start_nodes(*FIRST_SERVERS)
    cluster.start_nodes(*absent_servers)
    time.sleep(5)
    cluster.signal_nodes(signal.SIGCONT, *PAIR)
    cluster.wait_for_links()
    time.sleep(15)
    run_atlas_command(cluster, "status", "blood")
    print_result("site atlases", cluster.run_steward("rna-2", "atlases", check=False))
    release = cluster.run_researcher("run", "impute-genes", run_id, "--genes", "NCAM1", check=False)
    print_result("run impute-genes", release)
    export, _ = export_cells(cluster, "protein-2", run_id, *[] if has_lost_disks else ["--offline"])
    if not release.returncode or (has_lost_disks and not export.returncode):
        return f"after the removal, the release exits with {release.returncode} and the export with {export.returncode}"
    return None


if __name__ == "__main__":
    run_scenario(run_test, sites=FOUR_SITES, has_proxies=False, cell_count=3000)
