"""Promise 3: a run resumes from its last committed round and ends, everywhere, as an uninterrupted run does."""

from tests.faults.history import TERMINAL_STATES, get_position


def check_runs_equal_their_references(history):
    versions = {(run_id, round_index): version for run_id, round_index, version in history.acknowledgements}
    for run_id, round_index, version in history.acknowledgements:
        if version != versions.get((history.get_reference(run_id), round_index)):
            yield f"round {round_index} of run {run_id} has version {version}, unlike its reference"
    cancelled_run_ids = {event["run"] for event in history.list_events("client", "cancel")}
    for run_id, status in history.outcomes.items():
        reference_status = history.outcomes.get(history.get_reference(run_id), {})
        is_equal = all(status[name] == reference_status.get(name) for name in ("state", "rounds", "version"))
        is_cancelled = status["state"] == "cancelled" and run_id in cancelled_run_ids
        is_removed = status["state"] == "failed" and run_id in history.removals and "removed" in status["reason"]
        is_rejected = status["state"] in ("failed", "refused") and "withdrawn" in (status["reason"] or "")
        is_withdrawn = is_rejected and history.was_dataset_changed("withdrawal", run_id, status["time"])
        is_refused = (status["state"], status["rounds"]) == ("refused", 0) and "has been edited" in status["reason"]
        is_edited = is_refused and history.was_dataset_changed("filter-edit", run_id, status["time"])
        if not (is_equal or is_cancelled or is_removed or is_withdrawn or is_edited):
            yield f"run {run_id} ended as {status}, but its reference as {reference_status}"


def check_edited_filters_are_refused(history):
    """A run with the earlier cells of an edited filter would equal its reference, but not what its researcher asked."""
    for run_id, status in history.outcomes.items():
        if history.was_dataset_changed("filter-edit", run_id, history.plans[run_id]["time"]) and status["rounds"]:
            yield f"run {run_id} was computed after the edit of its filter's column: {status}"


def check_runs_resume_from_the_last_commit(history):
    """A committed round is computed again only for a site that lost files."""
    for process in history.list_processes("server"):
        round_counts = {}
        for event in (event for event in process.events if event["event"] == "send"):
            if event["type"] == "Open":
                round_counts[event["records"][0]["run"]] = event["records"][0]["rounds"]
            elif event["type"] == "Solve" and event["round"] < round_counts.get(event["run"], 0):
                period = history.plans[event["run"]]["time"], event["time"]
                if not any(history.was_disk_damaged(site, *period) for site in history.get_sites(event["run"])):
                    yield f"{process.node} repeated {get_position(event)} after {round_counts[event['run']]} commits"


def check_outcomes_never_change(history):
    for status in history.statuses:
        outcome = history.outcomes.get(status["run"])
        if status["state"] in TERMINAL_STATES and status["state"] != outcome["state"]:
            yield f"run {status['run']} was {outcome['state']}, and later {status['state']}"
    for event in history.list_events("site", "send") + history.list_events("server", "send"):
        for record in event.get("records", ()):
            outcome = history.outcomes.get(record["run"])
            if outcome and record.get("is_settled") and record["outcome"] != outcome["state"]:
                yield f"{event['node']} holds {record}, but a client was told {outcome['state']}"


def check_every_run_ends(history):
    """No confirmed run is lost, and all runs end once the faults have ended."""
    for run_id in history.plans.keys() - history.outcomes.keys():
        is_abandoned = history.plans[run_id]["node"] == "injector" and run_id not in history.confirmations["submit"]
        if not is_abandoned:
            yield f"run {run_id} did not end"
    for event in history.list_events("client", "abandoned"):
        if event["node"] != "injector":
            yield f"job {event['job']} could not be planned"


def check_servers_agree_in_the_end(history):
    """Every server lists each of its runs with its outcome, and none that its researcher has removed."""
    for server in history.final_memberships[-1]["servers"]:
        statuses = history.final_lists.get(server, {})
        for run_id in history.outcomes:
            state = statuses.get(run_id, {}).get("state")
            is_held = server in history.get_servers(run_id, history.final_memberships[-1])
            is_listed = is_held and not history.is_removed_by_researcher(run_id)
            expected = history.outcomes[run_id]["state"] if is_listed else None
            if state != expected:
                yield f"in the end {server} lists run {run_id} as {state}, expected {expected}"


def check_processes_keep_running(history):
    for event in history.list_events("injector", "exit"):
        yield f"{event['target']} exited by itself with code {event['code']}"
    for event in history.list_events("collector", "export-crash"):
        yield f"the export of run {event['run']} at {event['site']} raised {event['text']}"
    for event in history.list_events("injector", "command"):
        if event["is_crashed"]:
            yield f"`{event['name']}` at {event['site']} crashed with code {event['code']}: {event['text']}"
