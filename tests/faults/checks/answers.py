"""No status or list that a client returns is stale."""

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, TERMINAL_STATES

NOTICE_SECONDS = 10.0
"""How long after one reply had a notice another may lack it. Outcomes and confirmed requests get no such time."""


def _is_overdue(history, first_status, status):
    return first_status and history.get_elapsed_seconds(first_status["time"], status["start_time"]) > NOTICE_SECONDS


def _was_confirmed(history, action, run_id, reply):
    confirmation = history.confirmations[action].get(run_id)
    is_earlier = confirmation and confirmation["time"] + CLOCK_TOLERANCE_SECONDS < reply["start_time"]
    return is_earlier and not history.was_lost_with_all_copies(action, run_id)


def check_answers_are_current(history):
    """A server that may be behind says which sites it has not heard from; it does not answer from stale records."""
    for status in history.client_statuses:
        outcome = history.outcomes.get(status["run"])
        has_ended = outcome and outcome["time"] + CLOCK_TOLERANCE_SECONDS < status["start_time"]
        if has_ended and status["state"] not in TERMINAL_STATES:
            yield f"{status['start_time'] - outcome['time']:.0f} s after run {status['run']} ended, it was {status}"
    for error in history.list_events("client", "error"):
        is_unknown = error["type"] == "NotFoundError" and not history.was_lost_with_all_copies("submit", error["run"])
        if is_unknown or error["type"] not in ("NotFoundError", "UnavailableError"):
            yield f"{error['operation']} of the confirmed run {error['run']} failed: {error['text']}"


def check_statuses_keep_cancellations_and_notices(history):
    first_notices = {status["run"]: status for status in reversed(history.statuses) if status["has_notice"]}
    for status in history.client_statuses:
        is_active = not status["is_cancel_requested"] and status["state"] not in TERMINAL_STATES
        if is_active and _was_confirmed(history, "cancel", status["run"], status):
            yield f"a status lacks the confirmed cancellation: {status}"
        if not status["has_notice"] and _is_overdue(history, first_notices.get(status["run"]), status):
            yield f"a status lacks the notice that an earlier one had: {status}"


def check_lists_are_complete(history):
    """A list has every confirmed run that is newer than its last entry, and none whose removal was confirmed."""
    removal_times = {event["run"]: event["time"] for event in history.list_events("client", "remove")}
    for reply in history.list_events("client", "list"):
        run_ids, time = {status["run"] for status in reply["statuses"]}, reply["time"]
        for run_id in history.confirmations["submit"].keys() - run_ids:
            is_expected = history.plans[run_id]["time"] > reply["oldest_time"] + CLOCK_TOLERANCE_SECONDS
            is_expected = is_expected and removal_times.get(run_id, time) >= time
            if is_expected and _was_confirmed(history, "submit", run_id, reply):
                yield f"the list at {time} lacks the confirmed run {run_id}"
        for run_id in run_ids:
            if _was_confirmed(history, "remove", run_id, reply):
                yield f"the list at {time} has the removed run {run_id}"
