"""No status or list that a client returns is stale."""

from collections import defaultdict

from tests.faults.history import CLOCK_TOLERANCE_SECONDS, TERMINAL_STATES


def _is_earlier(first, second):
    """Whether the reply `first` exists, and had arrived before the request of `second` was sent."""
    return first is not None and first["time"] + CLOCK_TOLERANCE_SECONDS < second["start_time"]


def _was_confirmed(history, action, run_id, reply):
    return _is_earlier(history.confirmations[action].get(run_id), reply)


def check_answers_are_current(history):
    """A server that may be behind says which sites it has not heard from; it does not answer from stale records."""
    for status in history.client_statuses:
        outcome = history.outcomes.get(status["run"])
        if _is_earlier(outcome, status) and status["state"] not in TERMINAL_STATES:
            yield f"{status['start_time'] - outcome['time']:.0f} s after run {status['run']} ended, it was {status}"
    for error in history.list_events("client", "error"):
        if error["type"] != "UnavailableError":
            yield f"{error['operation']} of the confirmed run {error['run']} failed: {error['text']}"


def check_statuses_keep_cancellations_and_notices(history):
    first_notices = {status["run"]: status for status in reversed(history.statuses) if status["has_notice"]}
    for status in history.client_statuses:
        is_active = not status["is_cancel_requested"] and status["state"] not in TERMINAL_STATES
        if is_active and _was_confirmed(history, "cancel", status["run"], status):
            yield f"a status lacks the confirmed cancellation: {status}"
        if not status["has_notice"] and _is_earlier(first_notices.get(status["run"]), status):
            yield f"a status lacks the notice that an earlier one had: {status}"


def check_round_counts_never_decrease(history):
    first_statuses = defaultdict(dict)
    for status in history.client_statuses:
        first_statuses[status["run"]].setdefault(status["rounds"], status)
        for round_count, first_status in first_statuses[status["run"]].items():
            if round_count > status["rounds"] and _is_earlier(first_status, status):
                yield f"a status has fewer than the {round_count} rounds of an earlier one: {status}"


def check_plans_never_return_to_a_superseded_dataset(history):
    first_plans = defaultdict(dict)
    for plan in history.list_events("client", "dataset-digests"):
        plans = first_plans[tuple(plan["job"])]
        first_time = plans.setdefault(tuple(plan["digests"]), plan)["time"]
        if any(other["time"] > first_time and _is_earlier(other, plan) for other in plans.values()):
            yield f"a plan of {plan['job']} has the datasets {plan['digests']}, after another had a successor"


def check_lists_are_complete(history):
    """A list has every confirmed run that is newer than its last entry, and none whose removal was confirmed.

    It may lack only those of the sites that it names as unknown.
    """
    removal_times = {event["run"]: event["time"] for event in history.list_events("client", "remove")}
    for reply in history.list_events("client", "list"):
        run_ids, time = {status["run"] for status in reply["statuses"]}, reply["time"]
        for run_id in history.confirmations["submit"].keys() - run_ids:
            is_expected = history.plans[run_id]["time"] > reply["oldest_time"] + CLOCK_TOLERANCE_SECONDS
            is_expected = is_expected and removal_times.get(run_id, time) >= time
            is_named = any(site in reply.get("unknown_sites", ()) for site in history.plans[run_id]["job"][:2])
            if is_expected and not is_named and _was_confirmed(history, "submit", run_id, reply):
                yield f"the list at {time} lacks the confirmed run {run_id}"
        for run_id in run_ids:
            if _was_confirmed(history, "remove", run_id, reply):
                yield f"the list at {time} has the removed run {run_id}"
