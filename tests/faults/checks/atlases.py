"""The checks of the cluster `atlases`. No client plans its runs, so the checks that need a run's job do not apply."""

from tests.atlas.load import find_atlas_violations
from tests.faults.checks import commits, outcomes
from tests.faults.history import _LOSS_OF_BOTH_COPIES


def list_atlas_events(history):
    processes = history.list_processes("client")
    return [event for process in processes for event in process.events if event["event"].startswith("atlas-")]


def check_atlases_keep_their_promises(history):
    losses = [f for f in history.faults if f["role"] == "site" and _LOSS_OF_BOTH_COPIES.search(f["kind"])]

    def is_reference_lost(plan, export):
        return any(plan["time"] <= fault["end_time"] and fault["start_time"] <= export["time"] for fault in losses)

    return find_atlas_violations(list_atlas_events(history), is_reference_lost)


ATLAS_CHECKS = (
    check_atlases_keep_their_promises,
    commits.check_servers_store_commits_before_using_them,
    commits.check_each_round_has_one_version,
    commits.check_checkpoints_are_flushed,
    commits.check_results_and_releases_are_flushed,
    commits.check_ledgers_are_flushed,
    outcomes.check_processes_keep_running,
)
