"""The checks of the cluster `atlases`. No client plans its runs, so the checks that need a run's job do not apply."""

from tests.atlas.load import find_atlas_violations
from tests.atlas.rivals import find_rival_violations
from tests.faults.checks import commits, outcomes, privacy, rounds
from tests.faults.history import _LOSS_OF_BOTH_COPIES, CLOCK_TOLERANCE_SECONDS
from tests.faults.recorder import ATLAS_AUDIT_KINDS


def list_atlas_events(history):
    processes = history.list_processes("client")
    return [event for process in processes for event in process.events if event["event"].startswith("atlas-")]


def check_atlases_keep_their_promises(history):
    losses = [f for f in history.faults if f["role"] == "site" and _LOSS_OF_BOTH_COPIES.search(f["kind"])]

    def is_reference_lost(plan, export):
        return any(plan["time"] <= fault["end_time"] and fault["start_time"] <= export["time"] for fault in losses)

    return find_atlas_violations(list_atlas_events(history), is_reference_lost)


def check_competing_commands_give_one_history(history):
    return find_rival_violations([event for process in history.list_processes("client") for event in process.events])


def check_atlases_outlast_later_faults(history):
    """After the last fault, each export is the one from the atlas's end, and nothing remains of a removed atlas."""
    exports = {(event["atlas"], event["site"]): event for event in history.list_events("client", "atlas-export")}
    for state in history.list_events("client", "final-atlas-state"):
        name, site = state["atlas"], state["site"]
        export = None if state["is_removed"] else exports.get((name, site))
        expected = export and [export["version"], export["digest"], export["axes"]]
        if state["export"] != expected:
            yield f"in the end {site} of atlas {name} gives {state['export'] or state['text']}, expected {expected}"
        if state["files"]:
            yield f"{site} holds {state['files']} of the removed atlas {name}"


def check_audit_logs_list_every_atlas_release(history):
    """Each summary and each table of populations has an entry from between its request and its reply."""
    for process in history.list_processes("site"):
        request_times = {event["call"]: event["time"] for event in process.events if event["event"] == "receive"}
        entries = [entry for entry in history.audit_entries if entry["site"] == process.node]
        for event in (e for e in process.events if e["event"] == "send" and e["type"] in ATLAS_AUDIT_KINDS):
            start_time, kinds = request_times[event["call"]] - CLOCK_TOLERANCE_SECONDS, ATLAS_AUDIT_KINDS[event["type"]]
            times = (e["logged_time"] for e in entries if e["kind"] in kinds and e["key"][0] == event["peer"])
            if not any(start_time <= time <= event["time"] for time in times):
                yield f"the audit log of {process.node} has no entry for the {event['type']} at {event['time']}"


ATLAS_CHECKS = (
    check_atlases_keep_their_promises,
    check_competing_commands_give_one_history,
    check_atlases_outlast_later_faults,
    check_audit_logs_list_every_atlas_release,
    privacy.check_sites_send_only_aggregates,
    privacy.check_only_participants_hear_of_a_run,
    privacy.check_audit_logs_list_every_message,
    rounds.check_solves_use_one_round,
    rounds.check_sites_get_scores_of_their_round,
    rounds.check_sites_hold_parts_of_one_solution,
    commits.check_commits_are_acknowledged,
    commits.check_servers_commit_after_both_acknowledgements,
    commits.check_results_come_from_the_last_commit,
    commits.check_logged_records_are_flushed,
    commits.check_announced_records_survive_restarts,
    commits.check_checkpoints_are_flushed,
    commits.check_servers_store_commits_before_using_them,
    commits.check_each_round_has_one_version,
    commits.check_results_and_releases_are_flushed,
    commits.check_ledgers_are_flushed,
    outcomes.check_processes_keep_running,
)
