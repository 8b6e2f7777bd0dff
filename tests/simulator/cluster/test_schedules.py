from collections import Counter

from tests.simulator.cluster.schedule import simulate_seed


def test_promises_hold_under_faults_and_changes_of_servers():
    totals = sum(map(simulate_seed, range(16)), Counter())
    assert all(totals[name] >= 15 for name in ("succeeded", "cancelled", "remove_run", "list_runs", "errors"))
    assert min(totals["completed changes"], totals["lost disks"]) >= 2
